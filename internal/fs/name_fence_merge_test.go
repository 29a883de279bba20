package fs_test

import (
	"fmt"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
)

// An rmdir fences the directory's first leaf, which absorbs its neighbour before the
// rmdir hears the outcome. The neighbour's barrier was the higher, so the merge does
// not change it. If the rmdir took the merged leaf as fenced, a create that was under
// way in the neighbour would still commit, and its file would be unreachable.
func TestSafetyRmdirAndCreateDoNotBothSucceedAcrossAMerge(t *testing.T) {
	t.Parallel()
	isSwap := func(op *fabric.Op) bool { return len(op.Patches) > 0 }
	for i, creating := range pausesBefore(isSwap) {
		for j, removing := range pausesBefore(isSwap) {
			t.Run(fmt.Sprint(i, "/", j), func(t *testing.T) {
				stage(t, func(s *scene) {
					s.build("d/ e/")
					s.makeBusy("d")
					s.do(s.create("d/f"), s.remove("d/f"))
					d := s.ino("d")
					s.Must(s.b.Scatter(s.Context(), func(key []byte) bool { // a leaf begins at d's entry for f
						return len(key) == 13 && key[0] == keyspace.Inodes && key[9] == 'e' && key[12] == 'f' && key[8] == byte(d)
					}))
					s.do(s.rmdir("e")) // its neighbour; this raises that leaf's barrier
					c, create, rmdir := s.Start(), s.create("d/f"), s.rmdir("d")
					creator := creating(c.Host, func() error { return create(c, s.caller()) })
					remover := s.interrupt(removing, rmdir, s.caller())
					s.sweep()
					removed := s.either(remover.Wake(), fs.ErrNotEmpty, fs.ErrTooOld)
					if created := s.either(creator.Wake(), fs.ErrStale, fs.ErrTooOld); created && removed {
						census, _ := s.b.Check(s.Context(), func() {})
						s.Fatalf("both were acked; the bucket holds %q; fsck: %+v", s.picture(), census.Problems)
					}
				})
			})
		}
	}
}
