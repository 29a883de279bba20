package fs_test

import (
	"errors"
	"testing"

	"shoal/internal/fs"
)

func TestNoTransactionCanGoRoundAMutation(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=data")
		for _, inMutation := range []bool{false, true} {
			if err := s.b.DropBehindTheBack(s.Context(), s.ino("."), "f", inMutation); !errors.Is(err, fs.ErrBypassesMutation) {
				s.Errorf("deleting an entry directly returned %v", err)
			}
			if err := s.b.DropBehindTheBack(s.Context(), s.ino("f"), "", inMutation); !errors.Is(err, fs.ErrBypassesMutation) {
				s.Errorf("deleting a chunk directly returned %v", err)
			}
		}
		s.expect("f=data")
	})
}
