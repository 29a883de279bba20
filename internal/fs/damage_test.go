package fs_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/openbug"
)

// loseAPart uploads a part for the key "f", and has more of it rot than parity can restore.
func (s *scene) loseAPart() (complete request) {
	s.build("f=old")
	complete = s.complete("f", string(bytes.Repeat([]byte("part"), 2<<20)))
	time.Sleep(5 * time.Second) // for it to leave the buffer
	for _, e := range s.Enclosures() {
		for slot := range 3 {
			e.Drive(slot).Rot(fabric.Bulk, 201)
		}
	}
	return complete
}

func TestAnUploadIsNotCompletedWithAPartThatIsKnownToBeLost(t *testing.T) {
	play(t, func(s *scene) {
		s.a.WithUpkeep()
		s.b.WithUpkeep()
		complete := s.loseAPart()
		_, err := s.b.Fsck(s.Context(), false)
		s.Must(err)
		time.Sleep(time.Minute) // for upkeep to judge its segment, and to report
		if err := complete(s.b, s.caller()); !errors.Is(err, fs.ErrDamaged) {
			s.Fatalf("the completion got %v", err)
		}
		s.expect("f=old")

		// Damage elsewhere refuses nothing.
		s.do(s.complete("sound", string(bytes.Repeat([]byte("part"), 2<<20))))
	})
}

func TestAnUploadIsNotCompletedWithAPartThatHasRottedUnseen(t *testing.T) {
	openbug.Certain(t, "HELM4", "the completion got <nil>")
	stage(t, func(s *scene) {
		if err := s.loseAPart()(s.b, s.caller()); !errors.Is(err, fs.ErrDamaged) {
			s.Errorf("the completion got %v", err)
		}
	})
}
