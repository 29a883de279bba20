package fsck_test

import (
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// An NFS client keeps a directory's listing for as long as its times stand still.
func TestARepairMovesTheTimesOfTheDirectoriesThatItChanges(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		s := newScene(w)
		private := fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: new(uint32(0o700))}}
		gaining, _, err := s.Create(s.Context(), root, fs.Root, "lost+found", private)
		s.Must(err)
		doomed, _, err := s.Create(s.Context(), root, s.other, "doomed", fs.Spec{Kind: fs.Regular})
		s.Must(err)
		losing, err := s.GetAttr(s.Context(), s.other)
		s.Must(err)

		s.drop(s.entry(s.d, "f"), s.inode(doomed.Ino))
		if repaired := s.check(true).Repaired; repaired != 2 {
			s.Fatalf("%d problems were repaired", repaired)
		}
		for name, before := range map[string]fs.Attr{"gained": gaining, "lost": losing} {
			after, err := s.GetAttr(s.Context(), before.Ino)
			s.Must(err)
			if after.Mtime <= before.Mtime || after.Ctime <= before.Ctime {
				s.Errorf("a directory has %s a name, and its times have not moved", name)
			}
		}
	})
}
