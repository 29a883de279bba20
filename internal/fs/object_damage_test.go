package fs_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/openbug"
)

// loseAPart uploads the given parts and one more for the key "f". More of the last one rots than parity can restore.
func (s *scene) loseAPart(before ...string) (complete request) {
	s.build("f=old")
	complete = s.complete("f", append(before, string(bytes.Repeat([]byte("part"), 2<<20)))...)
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

func TestASearchForDamageThatRunsOutOfTimeIsContinuedElsewhere(t *testing.T) {
	play(t, func(s *scene) {
		s.a.HurryDamageSearch()
		s.b.HurryDamageSearch()
		s.a.WithUpkeep()
		s.b.WithUpkeep()
		tinyParts := slices.Repeat([]string{"inline"}, 20)
		damaged, sound := s.loseAPart(tinyParts...), s.complete("sound", tinyParts...)
		_, err := s.b.Fsck(s.Context(), false)
		s.Must(err)
		time.Sleep(time.Minute) // for upkeep to judge its segment, and to report
		expect := func(complete request, want error) {
			if err := complete(s.a, s.caller()); !errors.Is(err, fs.ErrPartsUnchecked) {
				s.Fatalf("the completion got %v", err)
			}
			if err := complete(s.b, s.caller()); !errors.Is(err, want) {
				s.Fatalf("the repetition got %v, want %v", err, want)
			}
		}
		expect(damaged, fs.ErrDamaged)
		expect(sound, nil)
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
