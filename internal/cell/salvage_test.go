package cell_test

import (
	"errors"
	"testing"

	"shoal/internal/cell"
	"shoal/internal/fabric"
)

// The third member is behind and suspect, as it is if the power fails during an
// update. Here it is an old disk, so taking its version would lose an acked one.
func TestTwoRottenCopiesOfTheNewestVersionArePiecedTogether(t *testing.T) {
	const entry = cell.Size - cell.BodySize // where the two versions differ
	for name, c := range map[string]struct {
		flips [2][]int64
		want  error
	}{
		"in different places": {[2][]int64{{30, entry, entry + 8, 5000}, {entry + 2, entry + 4, 6000, cell.Size - 1}}, nil},
		"side by side":        {[2][]int64{{5000}, {5001}}, nil},
		"in the same place":   {[2][]int64{{5000}, {5000}}, cell.ErrDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.add(s.a, 1)
				old := s.members[2].Snapshot()
				s.add(s.a, 2)
				for i, flips := range c.flips {
					for _, at := range flips {
						s.members[i].Flip(fabric.Fast, s.members[i].offset+at)
					}
				}
				s.members[2].RollBack(old)
				letTheMapNotice()

				reader := join(s.World)
				if _, bad, err := reader.Audit(s.Context(), s.addr); !errors.Is(err, c.want) || err == nil && bad != 2 {
					s.Errorf("the audit finds %d bad copies: %v", bad, err)
				}
				if _, err := reader.Read(s.Context(), s.addr); !errors.Is(err, c.want) {
					s.Fatalf("got %v", err)
				} else if err != nil {
					return
				}
				s.expect(reader, 1, 2)
				if _, bad, err := reader.Audit(s.Context(), s.addr); bad > 0 || err != nil {
					s.Errorf("after a read, %d copies are bad: %v", bad, err)
				}
			})
		})
	}
}
