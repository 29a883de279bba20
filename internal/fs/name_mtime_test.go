package fs_test

// Slow changes of a busy directory's mtime. See mayPinMtime.

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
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

// The create is paused at each step, for longer than its directory's term. Somebody looks meanwhile.
func TestALateChangeOfABusyDirectoryMovesBothItsTimes(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("hangs up: ", hangsUp), func(t *testing.T) {
			atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
				s.makeBusy("d")
				dir := s.ino("d")
				exists := func() bool {
					_, _, err := s.b.Lookup(s.Context(), root, dir, "late")
					return s.either(err, fs.ErrNotFound)
				}
				ctx, hangUp := context.WithCancel(s.Context())
				defer hangUp()
				create := func(f *stack.Frontend, c fs.Caller) error {
					_, _, err := f.Create(ctx, c, dir, "late", fs.Spec{Kind: fs.Regular})
					return err
				}
				c := s.receivedCaller()
				c.FirstSent = time.Now().Add(-114 * time.Second) // So it is too old when it wakes, as after a stop.
				sleeper := s.interrupt(pause, create, c)
				time.Sleep(2 * time.Second)
				before, existed := s.stat("d"), exists()
				if hangsUp {
					hangUp()
				}
				_ = sleeper.Wake() // Whatever it answers, the times must tell of what it has done.
				if after := s.stat("d"); exists() && !existed && (after.Ctime == before.Ctime || after.Mtime == before.Mtime) {
					s.Errorf("the name has appeared, and the times were %+v and are %+v", before, after)
				}
			})
		})
	}
}

// Its first copy may have landed late, and its front-end have died before it could move them.
func TestARepeatedDeleteMovesTheTimesOfADirectoryThatWasBusy(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/f=old d/stays=old")
		s.makeBusy("d")
		s.do(s.delete("d/f"))
		time.Sleep(2 * time.Second)
		before := s.stat("d")
		s.do(s.delete("d/f"))
		if after := s.stat("d"); after.Ctime == before.Ctime || after.Mtime == before.Mtime {
			s.Errorf("the times were %+v and are %+v", before, after)
		}
	})
}

func TestTheMtimeOfADirectoryCanBeSetWhileOthersCreateThere(t *testing.T) {
	stage(t, (*scene).setMtimeAmongCreates)
}

func (s *scene) setMtimeAmongCreates() {
	s.build("d/")
	s.do(s.widen("d"))
	dir, made := s.ino("d"), 0
	create := func(f *stack.Frontend, c fs.Caller) error {
		made++
		_, _, err := f.Create(s.Context(), c, dir, fmt.Sprint(made), fs.Spec{Kind: fs.Regular})
		s.either(err, fs.ErrTooOld)
		return nil
	}
	defer s.keepDoing(create, 20*time.Millisecond)()
	if tries := s.triesOf(s.pinMtime("d"), 50*time.Millisecond, time.Millisecond); tries > 5 {
		s.Errorf("it took %d tries or more", tries)
	}
}

func TestTheTimesOfADirectoryStandStillAfterItsLastChange(t *testing.T) {
	openbug.OnRequest(t, "WEEK6", "the ctime has moved with no change")
	stage(t, func(s *scene) {
		s.build("d/")
		s.makeBusy("d")
		before := s.stat("d")
		if time.Sleep(10 * time.Millisecond); s.stat("d").Ctime != before.Ctime {
			s.Error("the ctime has moved with no change")
		}
	})
}

func TestTheMtimeOfAHugeDirectoryCanBeSetWhileOthersCreateThere(t *testing.T) {
	openbug.OnRequest(t, "NAMES2", `it took \d+ tries or more`)
	stage(t, func(s *scene) {
		s.a.LimitEntriesMet(2)
		s.setMtimeAmongCreates()
	})
}

func TestABuilderFinishesAHugeDirectoryThatItHasJustFilled(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/f=1 d/g=2 d/h=3")
		s.a.LimitEntriesMet(2)
		builder, err := s.a.NewBuilder(s.Context())
		s.Must(err)
		defer builder.Close()
		s.makeBusy("d")
		s.Must(builder.Finish(s.ino("d"), &fs.Description{Kind: fs.Directory, Mode: 0o755, Mtime: 7}, 0))
		if got, err := s.b.GetAttr(s.Context(), s.ino("d")); err != nil || got.Mtime != 7 {
			s.Errorf("its mtime is %v: %v", got.Mtime, err)
		}
	})
}

func TestACloneFinishesAHugeDirectoryThatItHasJustFilled(t *testing.T) {
	play(t, func(s *scene) {
		s.build("p/ p/d/")
		for i := range 400 {
			s.do(s.create(fmt.Sprint("p/d/", i)))
		}
		top, err := s.a.PathOf(s.Context(), s.ino("p"))
		s.Must(err)
		_, err = s.a.AddProject(s.Context(), top, func(*project.Settings) {})
		s.Must(err)
		s.a.LimitEntriesMet(2)
		s.b.LimitEntriesMet(2)
		_, err = s.a.ClonePath(s.Context(), top+"/d", s.ino("p"), "e", false)
		s.Must(err)
	})
}
