package fsck_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/project"
	"shoal/internal/stripe"
	"shoal/test/stack"
)

func (s *scene) clone(from, name string) {
	source, err := s.FindAcross(s.Context(), root, fs.Root, from)
	s.Must(err)
	_, err = s.Clone(s.Context(), source, fs.Root, name, false)
	s.Must(err)
}

func TestEveryCloneOfDamagedBytesIsNamed(t *testing.T) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		s := newScene(w)
		for _, size := range []int64{0, int64(len(content))} {
			_, err := s.SetAttr(s.Context(), root, s.f, fs.Change{Size: &size})
			s.Must(err)
		}
		s.clone("/d/f", "of zeros")
		_, err := s.Write(s.Context(), root, s.f, 0, content)
		s.Must(err)
		s.clone("/d/f", "first")
		s.clone("/d/f", "second")
		s.clone("/second", "third")
		time.Sleep(5 * time.Second) // for the segment to close
		m := s.Session.Map()
		for id := range cluster.DriveID(len(m.Drives)) {
			s.Drive(m, id).Rot(fabric.Bulk, 200)
		}

		report, err := s.Fsck(s.Context(), false)
		s.Must(err)
		named := map[string]bool{}
		for _, p := range report.Problems {
			if p.Severity == fsck.Damaged && p.Path != "" {
				named[p.Path] = true
			}
		}
		if got := slices.Sorted(maps.Keys(named)); !slices.Equal(got, []string{"/d/f", "/first", "/second", "/third"}) {
			t.Errorf("fsck names %q", got)
		}
	})
}

func TestAFileThatHasBeenWrittenAgainIsNotNamedAsDamaged(t *testing.T) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		s := newScene(w)
		expectNamed := func(want ...string) {
			t.Helper()
			report, err := s.Fsck(s.Context(), false)
			s.Must(err)
			named := map[string]bool{}
			for _, p := range report.Problems {
				if p.Fault == string(stripe.Damaged) {
					named[p.Path] = true
				}
			}
			if got := slices.Sorted(maps.Keys(named)); !slices.Equal(got, want) {
				t.Errorf("fsck names %q, want %q", got, want)
			}
		}
		p, err := s.AddProject(s.Context(), "/d", func(*project.Settings) {})
		s.Must(err)
		_, err = s.CreateSnapshot(s.Context(), fs.Ino(p.ID), "v1")
		s.Must(err)
		s.clone("/d/f", "clone")
		time.Sleep(5 * time.Second) // for the segment to close
		m := s.Session.Map()
		for id := range cluster.DriveID(len(m.Drives)) {
			s.Drive(m, id).Rot(fabric.Bulk, 200)
		}
		expectNamed("/clone", "/d/f")

		_, err = s.SetAttr(s.Context(), root, s.f, fs.Change{Size: new(int64(0))})
		s.Must(err)
		_, err = s.Write(s.Context(), root, s.f, 0, []byte("sound"))
		s.Must(err)
		expectNamed("/clone", "/d/f (in a snapshot)")
		s.Must(s.DeleteSnapshot(s.Context(), fs.Ino(p.ID), "v1"))
		expectNamed("/clone")
	})
}
