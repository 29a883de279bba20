package fs_test

import (
	"bytes"
	"fmt"
	"testing"

	"shoal/internal/fabric/sim"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Each record has a leaf of its own, and one read is paused for each of four edits.
func TestMetaThatGoesBackAndForthIsReadWhole(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for name, length := range map[string]int{"of one length": 3 * txn.MaxValue, "of two lengths": 2 * txn.MaxValue} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				versions := [][]byte{bytes.Repeat([]byte("x"), 3*txn.MaxValue), bytes.Repeat([]byte("z"), length)}
				edit := func(i int) error {
					return s.b.EditMeta(s.Context(), root, bucket, "f", func([]byte) []byte { return versions[i%2] })
				}
				s.build("f=1")
				s.Must(edit(0))
				s.scatter()
				read := func() error {
					o, err := s.a.Head(s.Context(), root, bucket, "f")
					if err == nil && !bytes.Equal(o.Meta, versions[0]) && !bytes.Equal(o.Meta, versions[1]) {
						return fmt.Errorf("read %d bytes, of which %d are the first version's", len(o.Meta), bytes.Count(o.Meta, []byte("x")))
					}
					return err
				}
				for first := 1; first <= 30; first++ {
					for second := 1; second <= 30; second++ {
						s.Must(read())
						next := read
						for i, ops := range []int{first, second, first, second} {
							next = stack.Interrupt(s.a.Host, s.a.Host.PauseAfter(sim.Nth(ops)), next).Wake
							s.Must(edit(i + 1))
						}
						s.Must(next())
					}
				}
			})
		})
	}
}
