package fs_test

// Requests that their clients have given up on, each of which once undid an acked change.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func swapsOnly(op *fabric.Op) bool { return len(op.Patches) > 0 }

// One client: PUT f=stale is held up in a, and is given up. PUT f=new goes to b,
// and is acked. a wakes while b is at work. The only fault is a's pause.
func TestAnAckedPutIsNotLostToAnAbandonedOne(t *testing.T) {
	t.Parallel()
	for _, wakeAfter := range []time.Duration{2, 5, 20, 40} {
		for step, pause := range pausesBefore(swapsOnly) {
			t.Run(fmt.Sprint(wakeAfter*time.Millisecond, "/", step), func(t *testing.T) {
				stage(t, func(s *scene) {
					s.build("f=oldest")
					s.scatter()
					s.makeBusy(".")
					time.Sleep(3 * time.Second)
					s.Must(s.put("f", "older")(s.a, s.caller())) // b's hints are now stale, as is usual
					time.Sleep(time.Second)
					sleeper := s.interrupt(pause, s.put("f", "stale"), s.caller())
					time.Sleep(patience)
					woken := make(chan error, 1)
					time.AfterFunc(wakeAfter*time.Millisecond, func() { woken <- sleeper.Wake() })
					s.do(s.put("f", "new")) // acked
					s.either(<-woken, fs.ErrTooOld)
					s.expect("f=new")
				})
			})
		}
	}
}

// The same, made certain: a wakes before each of b's swaps in turn.
func TestAnAckedPutIsNotLostAtAnyPairOfSteps(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for i, stale := range pausesBefore(swapsOnly) {
		for j, fresh := range pausesBefore(swapsOnly) {
			t.Run(fmt.Sprint(i, "/", j), func(t *testing.T) {
				stage(t, func(s *scene) {
					s.build("f=oldest")
					s.scatter()
					s.Must(s.put("f", "older")(s.a, s.caller()))
					sleeper := s.interrupt(stale, s.put("f", "stale"), s.caller())
					time.Sleep(patience)
					newer := fresh(s.b.Host, func() error { return s.put("f", "new")(s.b, s.caller()) })
					s.either(sleeper.Wake(), fs.ErrTooOld)
					s.Must(newer.Wake())
					s.expect("f=new")
				})
			})
		}
	}
}

// cp -p, rsync, tar: WRITE, sent again elsewhere, and then SETATTR.
func TestAWokenWriteKeepsANewerMtimeAndMode(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		ino, user, mtime, mode := s.ino("f"), uint32(7), fs.Time(1_000_000_000), uint32(0o4755)
		_, err := s.b.SetAttr(s.Context(), root, ino, fs.Change{UID: &user})
		s.Must(err)
		write := s.write("f", 3, "more")
		sleeper := s.interrupt(pause, write, fs.Caller{UID: user, Arrived: time.Now()})
		time.Sleep(patience)
		s.Must(write(s.b, fs.Caller{UID: user, Arrived: time.Now()}))
		_, err = s.b.SetAttr(s.Context(), fs.Caller{UID: user, Arrived: time.Now()}, ino, fs.Change{Mtime: &mtime, Mode: &mode})
		s.Must(err)
		s.either(sleeper.Wake(), fs.ErrTooOld)
		if attr, _ := s.b.GetAttr(s.Context(), ino); attr.Mtime != mtime || attr.Mode != mode {
			s.Fatalf("acked mtime %d and mode %o are now %d and %o", mtime, mode, attr.Mtime, attr.Mode)
		}
	})
}

func TestAWokenCreateKeepsANewerDirectoryMtime(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.busyElsewhere("d")
		dir, mtime, create, first := s.ino("d"), fs.Time(1_000_000_000), s.create("d/f"), s.caller()
		sleeper := s.interrupt(pause, create, first)
		time.Sleep(2 * time.Second)
		s.Must(create(s.b, fs.Caller{Arrived: time.Now(), OpID: first.OpID}))
		_, err := s.b.SetAttr(s.Context(), s.caller(), dir, fs.Change{Mtime: &mtime})
		s.Must(err)
		s.either(sleeper.Wake(), fs.ErrTooOld)
		if attr, _ := s.b.GetAttr(s.Context(), dir); attr.Mtime != mtime {
			s.Fatalf("acked mtime %d is now %d", mtime, attr.Mtime)
		}
	})
}

func (s *scene) marker(key, meta string) request {
	return func(f *stack.Frontend, c fs.Caller) error {
		return withDraft(f, nil, func(d *fs.Draft) error {
			_, err := f.Put(s.Context(), c, bucket, key, d, fs.Label{Meta: []byte(meta)}, nil)
			return err
		})
	}
}

// unread leaves a request in a's socket for 15 s, in which then runs.
func (s *scene) unread(r request, retried bool, then ...request) {
	first := s.caller()
	time.Sleep(time.Second)
	if retried {
		s.do(r)
	}
	s.do(then...)
	time.Sleep(14 * time.Second)
	s.either(r(s.a, first), fs.ErrTooOld)
}

func TestAStaleMarkerPutKeepsNewerMetadata(t *testing.T) {
	play(t, func(s *scene) {
		s.unread(s.marker("d/", "old"), true, s.marker("d/", "new"))
		if o, err := s.b.Head(s.Context(), root, bucket, "d/"); err != nil || string(o.Meta) != "new" {
			s.Fatalf("d/ has the metadata %q: %v", o.Meta, err)
		}
	})
}

func TestAStaleMarkerPutDoesNotUndoADelete(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/f=x")
		s.unread(s.marker("d/", "old"), true, s.delete("d/"))
		if _, err := s.b.Head(s.Context(), root, bucket, "d/"); !errors.Is(err, fs.ErrNotFound) {
			s.Fatalf("the deleted key d/ is back: %v", err)
		}
	})
}

func TestAStaleMarkerDeleteKeepsANewerDirectory(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.marker("d/", ""))
		s.unread(s.delete("d/"), true, s.mkdir("d"))
		s.expect("d/")
	})
}

// "A request over half a second old may replace only what was written before it arrived."
func TestAStaleRequestKeepsBytesWrittenAfterItArrived(t *testing.T) {
	for name, held := range map[string]func(*scene) request{
		"put":    func(s *scene) request { return s.put("f", "stale") },
		"delete": func(s *scene) request { return s.delete("f") },
		"remove": func(s *scene) request { return s.remove("f") },
		"rename": func(s *scene) request { return s.rename("g", "f") },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("f=old g=stale")
				s.unread(held(s), false, s.truncate("f", 0), s.write("f", 0, "new"))
				s.expect("f=new g=stale")
			})
		})
	}
}

// The same after a refusal: "It still replaces nothing that was written after it arrived."
func TestARefusedRemoveKeepsBytesWrittenAfterItArrived(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/f=old")
		remove, unread, mode := s.remove("d/f"), fs.Caller{UID: 1, GID: 1, Arrived: time.Now(), OpID: 99}, uint32(0o777)
		time.Sleep(patience)
		if err := remove(s.b, fs.Caller{UID: 1, GID: 1, Arrived: time.Now(), OpID: 99}); !errors.Is(err, fs.ErrAccess) {
			s.Fatalf("the second copy got %v", err)
		}
		_, err := s.b.SetAttr(s.Context(), root, s.ino("d"), fs.Change{Mode: &mode})
		s.Must(err)
		s.do(s.write("d/f", 0, "new"))
		s.either(remove(s.a, unread), fs.ErrTooOld)
		s.expect("d/ d/f=new")
	})
}

func TestAStalePutDoesNotUndoADeleteOfAMissingKey(t *testing.T) {
	play(t, func(s *scene) {
		s.unread(s.put("f", "stale"), false, s.delete("f"))
		s.expect("")
	})
}

// Delete has a rule for this. Put has none.
func TestAStalePutKeepsAFileThatWasMovedIntoPlace(t *testing.T) {
	play(t, func(s *scene) {
		s.build("tmp/ tmp/f=new")
		s.unread(s.put("d/f", "stale"), false, s.rename("tmp", "d"))
		s.expect("d/ d/f=new")
	})
}

// An abandoned truncate wakes between the two steps of a newer write.
func TestAnAckedWriteIsNotLostToAnAbandonedTruncate(t *testing.T) {
	t.Parallel()
	for lead := time.Duration(0); lead < 4*time.Millisecond; lead += 50 * time.Microsecond {
		t.Run(lead.String(), func(t *testing.T) {
			stage(t, func(s *scene) {
				s.build("f=old")
				s.scatter()
				truncate, first, write := s.truncate("f", 0), s.caller(), s.write("f", 0, "new")
				time.Sleep(2 * time.Second)
				woken := make(chan error, 1)
				go func() { woken <- truncate(s.a, first) }()
				time.Sleep(lead)
				s.do(write)
				s.either(<-woken, fs.ErrTooOld)
				s.expect("f=new")
			})
		})
	}
}

func TestAHeldChangeOfMtimeKeepsThatOfANewerCreateInABusyDirectory(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.busyElsewhere("d")
		create := s.create("d/f")
		dir := s.ino("d")
		mtime := fs.Time(1_000_000_000)
		sleeper := s.interrupt(pause, func(f *stack.Frontend, c fs.Caller) error {
			_, err := f.SetAttr(s.Context(), c, dir, fs.Change{Mtime: &mtime})
			return err
		}, s.caller())
		time.Sleep(patience)
		s.do(create)
		s.either(sleeper.Wake(), fs.ErrTooOld)
		if attr, _ := s.b.GetAttr(s.Context(), dir); attr.Mtime == mtime {
			s.Fatal("the directory has an mtime from before the acked create")
		}
	})
}

// A copy is refused because its source is missing. Then the source appears, and a
// front-end that has held the same request goes on to put the destination.
func TestARefusedCopyIsFinal(t *testing.T) {
	for _, key := range []string{"d/f", "d/absent", "absent/f", "d/", "absent/"} {
		t.Run(key, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/ d/f=old")
				held := s.receivedCaller()
				time.Sleep(patience)
				s.Must(s.b.RefusePut(s.Context(), s.caller(), bucket, key))
				s.expectError(s.put(key, "")(s.a, held), fs.ErrTooOld)
			})
		})
	}
}

func TestAHeldRenameOverAnEmptyDirectoryDoesNotBringBackADeletedKey(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"d/f", "d/e/g"} {
		t.Run(key, func(t *testing.T) {
			atEveryStep(t, "d/ x/ x/f=old x/e/g=old", func(s *scene, pause stack.Pause) {
				sleeper := s.interrupt(pause, s.rename("x", "d"), s.caller())
				time.Sleep(patience)
				s.do(s.delete(key))
				s.either(sleeper.Wake(), fs.ErrTooOld)
				_, err := s.b.Head(s.Context(), root, bucket, key)
				s.expectError(err, fs.ErrNotFound)
			})
		})
	}
}

func TestAHeldPutDoesNotBringBackTheDirectoryOfADeletedKey(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		sleeper := s.interrupt(pause, s.marker("d/", ""), s.caller())
		time.Sleep(patience)
		s.do(s.delete("d/"))
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.expect("")
	})
}

// The rename wakes while the put is paused. Whichever comes first, the key that was
// put later must exist.
func TestAHeldRenameDoesNotCarryAwayANewerKeyOfItsDirectory(t *testing.T) {
	atEveryStep(t, "d/ d/f=old", func(s *scene, pause stack.Pause) {
		rename := s.rename("d", "x")
		renamer := s.receivedCaller()
		time.Sleep(patience)
		putter := s.interrupt(pause, s.put("d/", ""), s.caller())
		s.either(rename(s.b, renamer), fs.ErrTooOld)
		s.Must(putter.Wake())
		_, err := s.b.Head(s.Context(), root, bucket, "d/")
		s.Must(err)
	})
}

// Whichever comes first, the put must succeed: it makes the directories that it needs.
func TestThePutOfADirectorysKeyOutlivesItsDirectory(t *testing.T) {
	for name, rival := range map[string]func(*scene) request{
		"removed":  func(s *scene) request { return s.rmdir("d") },
		"replaced": func(s *scene) request { return s.rename("e", "d") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/ e/", func(s *scene, pause stack.Pause) {
				remove := rival(s)
				putter := s.interrupt(pause, s.put("d/", ""), s.caller())
				s.Must(remove(s.b, s.caller()))
				s.orAgain(putter.Wake(), s.put("d/", ""))
			})
		})
	}
}
