package fs_test

// Slow changes of a busy directory's mtime. See mayPinMtime.

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

const pinnedMtime = fs.Time(1_000_000_000)

func (s *scene) pinMtime(p string) request {
	ino := s.ino(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.SetAttr(s.Context(), c, ino, fs.Change{Mtime: new(pinnedMtime)})
		return err
	}
}

// The slow change may have found no newer entry when it is paused. A create then takes
// its flag off, or finds that a slow mkdir has. A rival may put the flag back.
func TestASlowChangeOfMtimePausedAtAnyStepKeepsThatOfANewerCreate(t *testing.T) {
	for name, story := range map[string]struct{ hasMkdir, hasRival bool }{
		"alone":                     {},
		"with a rival":              {hasRival: true},
		"with a mkdir, and a rival": {hasMkdir: true, hasRival: true},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
				pin := s.pinMtime("d")
				slow := s.receivedCaller()
				rival := s.receivedCaller()
				maker := s.receivedCaller()
				time.Sleep(200 * time.Millisecond)
				s.makeBusy("d")
				time.Sleep(200 * time.Millisecond)
				sleeper := s.interrupt(pause, pin, slow)
				time.Sleep(100 * time.Millisecond)
				if story.hasMkdir {
					s.either(s.mkdir("d/e")(s.b, maker), fs.ErrTooOld)
				}
				s.do(s.create("d/f"))
				if story.hasRival {
					s.expectError(pin(s.b, rival), fs.ErrTooOld)
				}
				s.either(sleeper.Wake(), fs.ErrTooOld)
				if s.stat("d").Mtime == pinnedMtime {
					s.Fatalf("the mtime is from before the create")
				}
			})
		})
	}
}

func TestASlowChangeOfMtimeMeetsANewerEntryInALane(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.do(s.widen("d"))
		s.makeBusy("d")
		held := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.create("d/f"))
		s.expectError(s.pinMtime("d")(s.a, held), fs.ErrTooOld)
	})
}

// A request that has not met every entry has no proof. It needs none if the storm
// was over when it arrived.
func TestASlowChangeOfMtimeIsRefusedIfItMustMeetTooManyEntries(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/f=1 d/g=2 d/h=3")
		s.a.LimitEntriesMet(2)
		s.makeBusy("d")
		justAfter := s.receivedCaller()
		time.Sleep(time.Second)
		wellAfter := s.receivedCaller()
		time.Sleep(patience)
		s.expectError(s.pinMtime("d")(s.a, justAfter), fs.ErrTooOld)
		s.Must(s.pinMtime("d")(s.a, wellAfter))
	})
}
