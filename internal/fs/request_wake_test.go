package fs_test

// A front-end that wakes. journal/design/simulation.md says which rule each test needs.

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// patience is how long a client waits before it sends its request elsewhere.
const patience = 600 * time.Millisecond

// long is too long to be kept in the tree.
var long = strings.Repeat("x", 600)

// In a story a client's request is held up in a. The client sends it again to
// b, gets an answer, and moves on. Then a wakes, and must change nothing.
type story struct {
	name, before string
	held         func(*scene) request
	answer       error
	then         func(*scene)
	after        string
}

var stories = []story{
	{"create, then remove", "", func(s *scene) request { return s.create("f") }, nil,
		func(s *scene) { s.do(s.remove("f")) }, ""},
	{"refused create, then remove", "f=old", func(s *scene) request { return s.create("f") }, fs.ErrExists,
		func(s *scene) { s.do(s.remove("f")) }, ""},
	{"truncating create, then write", "f=old",
		func(s *scene) request {
			return s.making("f", fs.Spec{Kind: fs.Regular, Reuse: true, Attrs: fs.Change{Size: new(int64)}})
		}, nil,
		func(s *scene) { s.do(s.write("f", 0, "new")) }, "f=new"},
	{"write, then write", "f=old", func(s *scene) request { return s.write("f", 0, long) }, nil,
		func(s *scene) { s.do(s.write("f", 0, "new")) }, "f=new" + long[3:]},
	{"write, then truncate", "f=old", func(s *scene) request { return s.write("f", 3, "more") }, nil,
		func(s *scene) { s.do(s.truncate("f", 0), s.truncate("f", 5)) }, "f=....."},
	{"truncate, then write", "f=older", func(s *scene) request { return s.truncate("f", 2) }, nil,
		func(s *scene) { s.do(s.write("f", 3, "new")) }, "f=ol.new"},
	{"rename, then create", "f=old g=older", func(s *scene) request { return s.rename("f", "g") }, nil,
		func(s *scene) { s.do(s.put("f", "new")) }, "f=new g=old"},
	{"refused move, then move the target out", "d/ d/e/ x/", func(s *scene) request { return s.rename("d", "d/e/d") }, fs.ErrInvalid,
		func(s *scene) { s.do(s.rename("d/e", "x/e")) }, "d/ x/ x/e/"},
	{"link, then remove", "f=old", func(s *scene) request { return s.link("f", "g") }, nil,
		func(s *scene) { s.do(s.remove("g")) }, "f=old"},
	{"remove, then create", "f=old", func(s *scene) request { return s.remove("f") }, nil,
		func(s *scene) { s.do(s.put("f", "new")) }, "f=new"},
	{"rmdir, then mkdir", "d/", func(s *scene) request { return s.rmdir("d") }, nil,
		func(s *scene) { s.do(s.mkdir("d")) }, "d/"},
	{"refused rmdir, then empty it", "d/ d/f=old", func(s *scene) request { return s.rmdir("d") }, fs.ErrNotEmpty,
		func(s *scene) { s.do(s.remove("d/f")) }, "d/"},
	{"put, then put", "f=older", func(s *scene) request { return s.put("f", long) }, nil,
		func(s *scene) { s.do(s.put("f", "new")) }, "f=new"},
	{"put, then replace the directory", "d/", func(s *scene) request { return s.put("d/f", "old") }, nil,
		func(s *scene) { s.do(s.rename("d", "e"), s.mkdir("d")) }, "d/ e/ e/f=old"},
	{"put over empty directories, then delete", "d/e/f=old",
		func(s *scene) request { s.do(s.remove("d/e/f")); return s.put("d", "old") }, nil,
		func(s *scene) { s.do(s.delete("d")) }, ""},
	{"refused put, then empty the directory", "d/e/f=old", func(s *scene) request { return s.put("d", "old") }, fs.ErrIsDir,
		func(s *scene) { s.do(s.remove("d/e/f")) }, "d/ d/e/"},
	{"refused put, then delete the last key", "d/e/f=old", func(s *scene) request { return s.put("d", "old") }, fs.ErrIsDir,
		func(s *scene) { s.do(s.delete("d/e/f")) }, ""},
	{"delete, then put", "f=old", func(s *scene) request { return s.delete("f") }, nil,
		func(s *scene) { s.do(s.put("f", "new")) }, "f=new"},
	{"delete, then move a directory into place", "e/ e/f=new", func(s *scene) request { return s.delete("d/f") }, nil,
		func(s *scene) { s.do(s.rename("e", "d")) }, "d/ d/f=new"},
	{"complete, then put", "f=older", func(s *scene) request { return s.complete("f", "o", "ld") }, nil,
		func(s *scene) { s.expect("f=old"); s.do(s.put("f", "new")) }, "f=new"},
}

// tell plays a story. hold leaves the first copy in a, and returns what wakes it.
func (story story) tell(s *scene, hold func(request, fs.Caller) (wake func() error)) {
	held, first := story.held(s), s.caller()
	wake := hold(held, first)
	time.Sleep(patience)
	again := fs.Caller{Arrived: time.Now(), OpID: first.OpID}
	if err := held(s.b, again); !errors.Is(err, story.answer) {
		s.Fatalf("the second copy got %v", err)
	}
	if story.then(s); time.Since(again.Arrived) > time.Second {
		s.Fatal("b waited for the sleeper")
	}
	s.either(wake(), story.answer, fs.ErrTooOld, fs.ErrNoUpload)
	s.expect(story.after)
}

func TestARequestPausedAtAnyStepChangesNothingLater(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			atEveryStep(t, story.before, func(s *scene, pause stack.Pause) {
				story.tell(s, func(r request, c fs.Caller) func() error { return s.interrupt(pause, r, c).Wake })
			})
		})
	}
}

func TestARequestUnreadInItsSocketChangesNothingLater(t *testing.T) {
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build(story.before)
				story.tell(s, func(r request, c fs.Caller) func() error { return func() error { return r(s.a, c) } })
			})
		})
	}
}

// A create is held up, and meanwhile a remove of its name is refused. A copy of
// that remove wakes after the create is acked, but the create's entry was dated
// before the remove arrived.
func TestASlowChangeIsNotTakenForAnOldOne(t *testing.T) {
	for _, ackedBy := range []string{"the first copy", "the second copy"} {
		t.Run(ackedBy, func(t *testing.T) {
			atEveryStep(t, "", func(s *scene, pause stack.Pause) {
				create, creator, remove := s.create("f"), s.caller(), s.remove("f")
				sleeper, unread := s.interrupt(pause, create, creator), s.caller()
				time.Sleep(patience)
				if s.either(remove(s.b, fs.Caller{Arrived: time.Now(), OpID: unread.OpID}), fs.ErrNotFound) {
					return // the create had already taken effect
				}
				// The refused remove may have been the creator's next request, so the first
				// copy may be refused for it. Its client then sends the create again.
				if ackedBy == "the second copy" || !s.either(sleeper.Wake(), fs.ErrTooOld) {
					s.Must(create(s.b, fs.Caller{Arrived: time.Now(), OpID: creator.OpID}))
				}
				s.either(remove(s.b, unread), fs.ErrTooOld)
				s.expect("f=")
			})
		})
	}
}

// The same, but the create arrives between the two copies of the remove. Once it is acked, it must stay.
func TestASlowChangeKeepsTheTraceOfARefusal(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		create := s.create("f")
		remove := s.remove("f")
		unread := s.caller()
		time.Sleep(halfPatience)
		creator := s.receivedCaller()
		sleeper := s.interrupt(pause, create, creator)
		time.Sleep(time.Until(unread.Arrived.Add(patience)))
		if s.either(remove(s.b, fs.Caller{Arrived: time.Now(), OpID: unread.OpID}), fs.ErrNotFound) {
			return // The create had already taken effect.
		}
		time.Sleep(patience)
		s.orAgain(sleeper.Wake(), create)
		s.either(remove(s.b, unread), fs.ErrTooOld)
		s.expect("f=")
	})
}

// A refusal leaves no trace, so this copy may take effect: a documented limit.
// Even then it replaces nothing newer.
func TestARefusedRequestThatWakesAfterAChmodReplacesNothingNewer(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		chmod := func(mode uint32) {
			_, err := s.b.SetAttr(s.Context(), root, s.ino("f"), fs.Change{Mode: &mode})
			s.Must(err)
		}
		chmod(0o644)
		write, unread := s.write("f", 0, "refused"), fs.Caller{UID: 1, GID: 1, Arrived: time.Now()}
		time.Sleep(patience)
		if err := write(s.b, fs.Caller{UID: 1, GID: 1, Arrived: time.Now()}); !errors.Is(err, fs.ErrAccess) {
			s.Fatalf("the second copy got %v", err)
		}
		chmod(0o666)
		s.do(s.write("f", 0, "new"))
		s.either(write(s.a, unread), fs.ErrTooOld)
		s.expect("f=new")
	})
}

func TestAnOldRequestThatReplacesNothingNewerIsServed(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		write, slow := s.write("f", 0, "new"), s.caller()
		s.do(s.write("f", 3, "er"), s.create("g"))
		time.Sleep(patience)
		s.Must(write(s.a, slow))
		s.expect("f=newer g=")
	})
}

func TestARequestOlderThanTheTombstonesIsRefused(t *testing.T) {
	play(t, func(s *scene) {
		create, unread := s.create("f"), s.caller()
		s.Must(create(s.b, unread))
		s.do(s.remove("f"))
		s.a.Session.Close()
		s.b.Session.Close()
		time.Sleep(130 * time.Second)
		s.b = s.Start().WithUpkeep()
		time.Sleep(30 * time.Second) // the tombstone is swept away
		if err := create(s.b, unread); !errors.Is(err, fs.ErrTooOld) {
			s.Errorf("got %v", err)
		}
	})
}

// Their deaths keep the tombstone, with the id of the copy that has taken effect. They keep no stamp.
func TestARequestOlderThanTheStampsChangesNothingAfterFrontendsHaveDied(t *testing.T) {
	play(t, func(s *scene) {
		create, neverServed, unread := s.create("f"), s.caller(), s.caller()
		s.Must(create(s.b, unread))
		s.do(s.remove("f"))
		s.a.Host.Kill()
		s.b.Host.Kill()
		time.Sleep(130 * time.Second)
		s.b = s.Start().WithUpkeep()
		time.Sleep(30 * time.Second)
		s.Must(create(s.b, unread))
		s.expectError(create(s.b, neverServed), fs.ErrTooOld)
		s.expect("")
	})
}

func TestFlushingDoesNotMakeDataLookNew(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=" + long)
		time.Sleep(time.Second)
		write, slow := s.write("f", 0, "new"), s.caller()
		s.b.WithUpkeep()
		s.a.WithUpkeep()
		time.Sleep(time.Minute)
		s.Must(write(s.a, slow))
	})
}

func TestARepeatedRequestGetsItsFirstAnswer(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old g=older")
		for _, r := range []request{s.create("c"), s.mkdir("d"), s.link("g", "l"), s.rename("g", "h"), s.remove("f"), s.rmdir("d")} {
			id := s.caller().OpID
			s.Must(r(s.a, fs.Caller{OpID: id}))
			s.Must(r(s.b, fs.Caller{OpID: id}))
		}
		s.expect("c= h=older l=older")
	})
}

func TestAnIdOutlivesLaterChangesToItsName(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		remove, id := s.remove("f"), s.caller().OpID
		s.Must(remove(s.a, fs.Caller{OpID: id}))
		for range 20 { // more than an entry has room for
			s.do(s.put("f", "new"))
			s.Must(remove(s.a, fs.Caller{Arrived: time.Now(), OpID: id}))
			s.expect("f=new")
		}
	})
}

// The fault test of this resends as soon as it can, which is within seconds.
func TestAnIdIsRememberedForNearlyTwoMinutes(t *testing.T) {
	play(t, func(s *scene) {
		s.a.WithUpkeep()
		s.build("f=old")
		create, createID := s.create("g"), s.caller().OpID
		remove, removeID := s.remove("f"), s.caller().OpID
		sendBoth := func() {
			s.Must(create(s.b, fs.Caller{Arrived: time.Now(), OpID: createID}))
			s.Must(remove(s.b, fs.Caller{Arrived: time.Now(), OpID: removeID}))
		}
		sendBoth()
		for range 11 {
			time.Sleep(10 * time.Second)
			s.do(s.put("f", "new"), s.put("g", "new"), s.remove("g"))
		}
		sendBoth()
		s.expect("f=new")
	})
}

// An inode has room for the ids of eight touches.
func TestAResentTouchTakesEffectOnceHoweverManyFollow(t *testing.T) {
	for _, before := range []int{0, 7, 8, 20} {
		for _, after := range []int{0, 7, 8, 20} {
			t.Run(fmt.Sprint(before, " before, ", after, " after"), func(t *testing.T) { resendTouch(t, before, after) })
		}
	}
}

func resendTouch(t *testing.T, before, after int) {
	play(t, func(s *scene) {
		s.build("f=old")
		ino := s.ino("f")
		change := func(c fs.Caller, change fs.Change) {
			_, err := s.b.SetAttr(s.Context(), c, ino, change)
			s.Must(err)
		}
		touch := fs.Change{AtimeNow: true, MtimeNow: true}
		for range before {
			change(s.caller(), touch)
		}
		first := s.caller()
		change(first, touch) // Its reply is lost.
		for range after {
			change(s.caller(), touch)
		}
		mtime := fs.Time(1_000_000_000)
		change(s.caller(), fs.Change{Mtime: &mtime})
		change(fs.Caller{Arrived: time.Now(), OpID: first.OpID}, touch)
		if attr, _ := s.b.GetAttr(s.Context(), ino); attr.Mtime != mtime {
			s.Fatalf("acked mtime %d is now %d", mtime, attr.Mtime)
		}
	})
}

func TestAResentTouchKeepsItsAnswerThoughTheRightHasGone(t *testing.T) {
	for _, before := range []int{0, 8} {
		t.Run(fmt.Sprint(before, " before"), func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("f=old")
				ino := s.ino("f")
				change := func(c fs.Caller, change fs.Change) {
					s.Helper()
					_, err := s.b.SetAttr(s.Context(), c, ino, change)
					s.Must(err)
				}
				touch := fs.Change{AtimeNow: true, MtimeNow: true}
				change(s.caller(), fs.Change{Mode: new(uint32(0o666))})
				for range before {
					change(s.caller(), touch)
				}
				user := s.caller()
				user.UID = 1000
				user.GID = 1000
				change(user, touch) // Its reply is lost.
				change(s.caller(), fs.Change{Mode: new(uint32(0o600))})
				user.Arrived = time.Now()
				change(user, touch)
			})
		})
	}
}
