package projects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/arrival"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// stillHolds reports whether a file can still be read, and holds the given bytes.
func stillHolds(l *lab, ino fs.Ino, data string) bool {
	into := make([]byte, len(data)+1)
	n, _, err := l.b.Read(l.Context(), root, ino, 0, into)
	return err == nil && string(into[:n]) == data
}

// The file is seen in its old place after the removal has been acked, so its rename did not come first.
func TestAFrozenRenameDestroysNoFileOutsideARemovedTree(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", checkpoint+" safe/ safe/f=precious"))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		ino := l.attr("/p/safe/f").Ino
		moving := pause(l.a.Host, func() error { return l.a.rename("/p/safe/f", "/p/ckpt/d/f") })
		time.Sleep(time.Second) // Its client gives up.
		l.Must(l.b.removeTree("/p/ckpt"))
		wasOutside := l.either(errorOf(l.b.find("/p/safe/f")), fs.ErrNotFound)
		l.either(moving.Wake(), fs.ErrStale, fs.ErrTooOld, fs.ErrNotFound)
		l.Must(l.b.finishRemovals())
		if wasOutside && !stillHolds(l, ino, "precious") {
			l.Fatalf("the file was outside the tree after the removal, and has been deleted; /p holds %q", l.picture("/p"))
		}
	})
}

// The client gives up a move into the drop box, finds the tree in its place, and saves a file there.
func TestAHeldRemovalHidesNoNewerWrite(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", checkpoint))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		removing := pause(l.a.Host, func() error { return l.a.rename("/p/ckpt", "/p/.trash/ckpt") })
		time.Sleep(time.Second)
		saved := l.either(l.b.write("/p/ckpt/d/new", "acked"), fs.ErrNotFound)
		l.either(removing.Wake(), fs.ErrTooOld)
		if !saved {
			return
		}
		if _, err := l.b.find("/p/ckpt/d/new"); err != nil {
			l.Errorf("after the front-end has woken, the acked file gives: %v", err)
		}
		l.either(l.b.put("/p/ckpt/next", "1"), fs.ErrTooOld)
		l.Must(l.b.finishRemovals())
		if _, err := l.b.find("/p/ckpt/d/new"); err != nil {
			l.Errorf("the acked file never returns to its path; /p holds %q", l.picture("/p"))
		}
	})
}

// As above, but the move has been refused before, and is held by a cut from the enclosures.
func TestARepeatedRemovalThatACutHoldsHidesNoNewerWrite(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", checkpoint)))
		top, trash := l.attr("/p").Ino, l.attr("/p/.trash").Ino
		ctx, stop := context.WithCancel(l.Context())
		defer stop()
		watchdog := arrival.NewWatchdog(ctx)
		l.a.DB.Watch(watchdog)
		c := fs.Caller{Arrived: time.Now(), Received: time.Now(), InsistsSince: time.Now().Add(-5 * time.Second)}
		removing := pause(l.a.Host, func() error {
			_, _, err := l.a.Rename(l.Context(), c, top, "ckpt", trash, "ckpt")
			return err
		})
		time.Sleep(txn.Patience)
		saved := l.either(l.b.write("/p/ckpt/d/b", "acked"), fs.ErrNotFound, fs.ErrStale)
		watchdog.NoteSilence(txn.Patience)
		l.either(removing.Wake(), fs.ErrTooOld)
		if _, err := l.b.find("/p/ckpt/d/b"); saved && err != nil {
			l.Errorf("after the cut, the acked file gives: %v", err)
		}
	})
}

// The removal is still young when it commits. The write leaves it no stamp to meet.
func TestABrieflyHeldRemovalSparesWhatCameAfterIt(t *testing.T) {
	writeDuringHeldRemoval(t, 110*time.Millisecond)
}

func TestAHeldRemovalSparesWhatCameAMomentAfterIt(t *testing.T) {
	writeDuringHeldRemoval(t, 20*time.Millisecond)
	writeDuringHeldRemoval(t, time.Millisecond)
}

// The removal must not take the last file of a checkpoint for one that came after it.
func TestARemovalTakesWhatWasAckedJustBeforeIt(t *testing.T) {
	const lag = 60 * time.Millisecond
	starved := func(out, back time.Duration) func(*lab) *stack.Frontend {
		return func(l *lab) *stack.Frontend {
			host := l.NewHost()
			host.Delay(out, back)
			defer host.Delay(0, 0)
			f, err := l.StartOn(l.Context(), host, 1<<20)
			l.Must(err)
			return f
		}
	}
	// This front-end never hears the third clock. So it follows the fastest, and the others the middle one.
	ahead := func(l *lab) *stack.Frontend {
		l.Enclosure(0).SkewClock(lag)
		time.Sleep(10 * time.Second)
		l.Enclosure(2).Kill()
		time.Sleep(10 * time.Second)
		return l.Start()
	}
	for name, start := range map[string]func(*lab) *stack.Frontend{
		"slow to send": starved(lag, 0), "slow to hear": starved(0, lag), "follows another clock": ahead,
	} {
		for _, isWriter := range []bool{true, false} {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", checkpoint)))
				top, box := l.attr("/p").Ino, l.attr("/p/.trash").Ino
				writer, mover := user{start(l), root}, l.b
				if !isWriter {
					writer, mover = mover, writer
				}
				l.Must(writer.write("/p/ckpt/d/last", "acked"))
				_, _, err := mover.Rename(l.Context(), mover.caller(), top, "ckpt", box, "ckpt")
				l.Must(err)
				l.Must(l.b.finishRemovals())
				if _, err := l.b.find("/p/ckpt"); !errors.Is(err, fs.ErrNotFound) {
					l.Errorf("%s, is the writer: %t: /p holds %q", name, isWriter, l.picture("/p"))
				}
			})
		}
	}
}

func writeDuringHeldRemoval(t *testing.T, sinceArrival time.Duration) {
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", checkpoint)))
		top, box := l.attr("/p").Ino, l.attr("/p/.trash").Ino
		held := l.a.caller()
		held.Received = held.Arrived
		time.Sleep(sinceArrival)
		l.Must(l.b.write("/p/ckpt/d/new", "acked"))
		_, _, err := l.a.Rename(l.Context(), held, top, "ckpt", box, "ckpt")
		l.Must(err)
		l.Must(l.b.finishRemovals())
		if _, err := l.b.find("/p/ckpt/d/new"); err != nil {
			l.Errorf("the acked file has gone; /p holds %q", l.picture("/p"))
		}
	})
}

// The client has a handle below the top, and looks nothing up.
func TestAHeldRemovalHidesNothingThatWasMadeThroughAHandle(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", checkpoint))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		inside := l.attr("/p/ckpt/d").Ino
		removing := pause(l.a.Host, func() error { return l.a.rename("/p/ckpt", "/p/.trash/ckpt") })
		time.Sleep(time.Second)
		_, _, err := l.b.Create(l.Context(), l.b.caller(), inside, "new", fs.Spec{Kind: fs.Regular})
		saved := l.either(err, fs.ErrStale)
		l.either(removing.Wake(), fs.ErrTooOld)
		if _, err := l.b.find("/p/ckpt/d/new"); saved && err != nil {
			l.Errorf("after the front-end has woken, the acked file gives: %v", err)
		}
	})
}

// The tree is too deep to be flagged in time. Upkeep may come by before the client does.
func TestAHeldRemovalOfALargeTreeHidesNothingThatWasMadeThroughAHandle(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	const flagging = 50 * time.Millisecond
	var began time.Time
	for _, isTidied := range []bool{false, true} {
		for _, pause := range stack.PausesAt(func(op *fabric.Op) bool { return isWrite(op) && time.Since(began) >= flagging }) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "ckpt/")))
				top, inside := l.attr("/p").Ino, l.dig("/p/ckpt", "d", 100)
				began = time.Now()
				removing := pause(l.a.Host, func() error { return l.a.rename("/p/ckpt", "/p/.trash/ckpt") })
				time.Sleep(time.Second)
				if isTidied {
					l.Must(l.b.EndForewarning(l.Context(), top))
				}
				_, _, err := l.b.Create(l.Context(), l.b.caller(), inside, "new", fs.Spec{Kind: fs.Regular})
				saved := l.either(err, fs.ErrStale)
				l.either(removing.Wake(), fs.ErrTooOld)
				if _, err := l.b.find("/p/ckpt"); saved && err != nil {
					l.Errorf("after the front-end has woken, the acked file's tree gives: %v", err)
				}
			})
		}
	}
}

func TestCreatesStopClimbingOnceALargeTreeHasBeenTakenApart(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "ckpt/")))
		l.dig("/p/ckpt", "d", 100)
		top, box := l.attr("/p").Ino, l.attr("/p/.trash").Ino
		before := l.inodeRecord(box)
		l.Must(errors.Join(l.b.rename("/p/ckpt", "/p/.trash/ckpt"), l.b.EndForewarning(l.Context(), top)))
		if bytes.Equal(l.inodeRecord(box), before) {
			l.Error("the drop box has no flag while the tree is there")
		}
		l.Must(errors.Join(l.b.finishRemovals(), l.b.EndForewarning(l.Context(), top)))
		if !bytes.Equal(l.inodeRecord(box), before) {
			l.Error("the drop box has kept its flag")
		}
	})
}

// A front-end is paused with one copy of a request. The other refuses the next, and the quota is then lifted.
func TestARefusalByAQuotaIsFinal(t *testing.T) {
	for name, request := range map[string]func(user) error{
		"create": func(u user) error { return u.mkdir("/p/new", 0o755) },
		"write": func(u user) error {
			file, err := u.find("/p/f")
			return cmp.Or(err, errorOf(u.Write(u.Session.Context(), u.caller(), file.Ino, 1, []byte("more"))))
		},
		"truncate": func(u user) error { return u.change("/p/f", fs.Change{Size: new(int64(5))}) },
		"rename":   func(u user) error { return u.rename("/q/g", "/p/g") },
		"put":      func(u user) error { return u.put("/p/key", "1") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 100}), l.b.addProject("/q", project.Settings{})))
				l.Must(errors.Join(l.b.write("/p/f", "1"), l.b.write("/q/g", "1")))
				l.learnUsage()
				held := pause(l.a.Host, func() error { return request(l.a) })
				l.Must(l.b.write("/p/large", strings.Repeat("x", 100)))
				time.Sleep(time.Second)
				l.recount(l.b)
				l.Must(errorOf(l.b.Projects(l.Context())))
				refusal := request(l.b)
				l.Must(l.b.remove("/p/large"))
				before := l.picture("/p")
				l.either(held.Wake(), fs.ErrTooOld)
				if after := l.picture("/p"); errors.Is(refusal, fs.ErrQuota) && after != before {
					l.Errorf("after the refusal, %q became %q", before, after)
				}
			})
		})
	}
}

// No claim is made while the request is young, and readers keep meeting it. The client waits as Linux does.
func TestATreeCanBeMovedIntoTheTrashOnSlowDrives(t *testing.T) {
	t.Parallel()
	prices := sim.Direct
	prices.Sync = 400 * time.Millisecond
	stack.Run(t, clustertest.Options{Prices: &prices}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start(), root}}
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", "ckpt/ ckpt/f=1"))
		top, trash := l.attr("/p").Ino, l.attr("/p/.trash").Ino
		var reading sync.WaitGroup
		defer reading.Wait()
		ctx, stop := context.WithCancel(l.Context())
		defer stop()
		reading.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_, err := l.b.find("/p/ckpt/f")
				l.either(err, fs.ErrNotFound, fs.ErrStale)
			}
		})
		var c fs.Caller
		for range 3 {
			c.Arrived, c.Received = time.Now(), time.Now()
			_, _, err := l.a.Rename(l.Context(), c, top, "ckpt", trash, "ckpt")
			if l.either(err, fs.ErrTooOld) {
				return
			}
			c.InsistsSince = cmp.Or(c.InsistsSince, c.Received)
			time.Sleep(5 * time.Second)
		}
		l.Error("it was refused three times")
	})
}

// A user regrets a removal, and stops it with a chmod from inside the tree. What is left comes back, and she writes to it.
func TestAPausedRemovalLeavesATreeThatWasPutBackAlone(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.mkdir("/p", 0o777), l.b.addProject("/p", project.Settings{})))
		asAlice := l.b.as(alice)
		l.Must(asAlice.build("/p", "run/ run/d/ run/d/e/ run/d/e/f=old"))
		inside := l.attr("/p/run/d").Ino
		chmod := func(mode uint32) error {
			return errorOf(asAlice.SetAttr(l.Context(), asAlice.caller(), inside, fs.Change{Mode: &mode}))
		}
		l.Must(asAlice.rename("/p/run", "/p/.trash/run"))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		finishing := pause(l.a.Host, l.a.finishRemovals)
		l.either(chmod(0), fs.ErrStale)
		l.Must(l.b.finishRemovals())
		l.either(chmod(0o755), fs.ErrStale)
		time.Sleep(time.Second)
		saved := l.either(asAlice.write("/p/run/d/e/f", "new"), fs.ErrNotFound)
		l.Must(finishing.Wake())
		if saved {
			l.expect("/p/run/d", "e/ e/f=new")
		}
	})
}
