package fs_test

import (
	"testing"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/lane"
	"shoal/test/stack"
)

func (s *scene) viewOfCrowdedDir() fs.DirView {
	s.build("d/")
	s.Must(s.b.Widen(s.Context(), s.ino("d")))
	s.do(s.create("d/a"), s.create("d/b"), s.create("d/b.tmp"))
	return s.view(s.ino("d"))
}

func TestTheKeyThatMountsGetTellsOnlyLanes(t *testing.T) {
	play(t, func(s *scene) {
		key := s.viewOfCrowdedDir().LaneKey
		page, err := s.b.ReadDir(s.Context(), root, s.ino("d"), 0, 3)
		s.Must(err)
		for _, e := range page.Entries[:3] {
			if uint16(e.Cookie>>(63-lane.Bits)) != key.Of(e.Name) || uint32(e.Cookie) == uint32(key.Hash(e.Name)>>1) {
				t.Errorf("%s has the cookie %x, and the key gives %x", e.Name, e.Cookie, key.Hash(e.Name)>>1)
			}
		}
	})
}

// There the same key makes the cookies of listings.
func TestAnOlderClusterKeepsItsLaneKey(t *testing.T) {
	stack.Run(t, clustertest.Options{Enclosures: 3, Without: []cluster.Feature{"directory-leases"}}, func(w *stack.World) {
		operator := w.Observe(w.T)
		for _, step := range []cluster.Change{cluster.EnableFeatures(), cluster.NoteMigrated()} {
			_, err := operator.Apply(w.Context(), step)
			w.Must(err)
		}
		s := newScene(w)
		if s.viewOfCrowdedDir().LaneKey != nil {
			t.Error("a mount is told the key")
		}
	})
}
