package fs_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fsck"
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

func TestBytesThatAreKnownToBeLostAreNotCloned(t *testing.T) {
	play(t, func(s *scene) {
		ctx := s.Context()
		s.a.WithUpkeep()
		s.b.WithUpkeep()
		s.b.CloneObjectsFrom(0)
		s.do(s.put("source", string(bytes.Repeat([]byte("lost"), 2<<20))), s.create("target"))
		stage := func() (*fs.Draft, error) {
			o, body, err := s.b.Get(ctx, s.caller(), bucket, "source", func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil })
			s.Must(err)
			return s.b.StageClone(ctx, o, body)
		}
		upload, err := s.b.StartUpload(ctx, s.caller(), bucket, "f", nil)
		s.Must(err)
		draft, err := stage()
		s.Must(err)
		_, err = s.b.PutPart(ctx, s.caller(), bucket, "f", upload.ID, 1, draft, nil)
		s.Must(err)
		draft.Discard()
		s.loseAPart()
		_, err = s.b.Fsck(ctx, false)
		s.Must(err)
		time.Sleep(time.Minute) // for upkeep to judge its segment, and to report

		refusals := map[string]error{"the command": s.clone("source", "f", true)}
		_, refusals["CopyObject"] = stage()
		_, _, refusals["cp"] = s.b.CloneRange(ctx, s.caller(), fs.Realm{}, s.ino("source"), s.ino("target"), 0, 8<<20)
		refusals["a completion"] = s.completing("f", upload)(s.b, s.caller())
		for way, err := range refusals {
			if !errors.Is(err, fs.ErrDamaged) {
				s.Errorf("%s got %v", way, err)
			}
		}
	})
}

// No upkeep runs, as if its verification had not yet come to the part.
func TestAnUploadIsNotCompletedWithAPartThatFsckHasFoundDamaged(t *testing.T) {
	stage(t, func(s *scene) {
		complete := s.loseAPart()
		report, err := s.b.Fsck(s.Context(), false)
		if s.Must(err); report.Verdict != fsck.Damaged {
			s.Fatalf("%+v", report)
		}
		if err := complete(s.b, s.caller()); !errors.Is(err, fs.ErrDamaged) {
			s.Errorf("fsck has found damage, and the completion got %v", err)
		}
	})
}
