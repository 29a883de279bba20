package fs_test

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/openbug"
)

// No front-end can tell so short a stop from a wait for a processor.
func TestAFrontendThatIsStoppedForAMomentOverwritesNothing(t *testing.T) {
	openbug.Certain(t, "KNOWN1", `the bucket holds "f=stale"`)
	play(t, func(s *scene) {
		s.build("f=old")
		s.either(s.stopWith(s.put("f", "stale"), 30*time.Millisecond, func() {
			time.Sleep(10 * time.Millisecond)
			s.do(s.put("f", "new"))
		}), fs.ErrTooOld)
		s.expect("f=new")
	})
}

func TestACreateThatWasRefusedForSpaceMakesNothingLater(t *testing.T) {
	openbug.OnRequest(t, "KNOWN9", `the held copy has made the file`)
	playFull(t, func(s *fullScene) {
		s.fillWith(fs.Spec{Kind: fs.Regular})
		s.a, s.b = s.b, s.a // The one that is stopped has yet to find that space is short.
		create := s.create("refused")
		err := s.stopWith(create, time.Second, func() {
			time.Sleep(patience)
			if err := create(s.b, s.caller()); !errors.Is(err, fs.ErrNoSpace) {
				s.Fatalf("the second copy got: %v", err)
			}
		})
		if err == nil {
			s.Error("the held copy has made the file")
		}
	})
}

// Linux's client sleeps for 5 s after each refusal.
func TestRenamesOntoOneNameDoNotStarveClientsThatSleep(t *testing.T) {
	openbug.OnRequest(t, "PULSE5", `the slowest rename took [1-9]\d\.`)
	renameOntoOneName(t, 5*time.Second, 10*time.Second)
}
