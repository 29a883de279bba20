package lock_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/lock"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// forEachPause runs a scenario with the held front-end paused at each step of its call, once
// with the records in one leaf and once with them apart. Each run has a file of its own.
func forEachPause(t *testing.T, scenario func(w *world, held, other *frontend, file lock.File, pause stack.Pause)) {
	for _, apart := range []bool{false, true} {
		t.Run(fmt.Sprint("apart=", apart), func(t *testing.T) {
			t.Parallel()
			run(t, 1, func(w *world) {
				held, other := w.start(), w.start()
				if apart {
					w.set(other, whole(1<<40, w.lease(other), lock.Shared), true)
					w.scatter(other)
				}
				for step, pause := range stack.EveryPause() {
					held = w.revive(held)
					scenario(w, held, other, lock.File(1+step), pause)
				}
				w.wantClean(other)
			})
		})
	}
}

// holdUp starts a call, pauses it, and waits until its client gives up.
func (w *world) holdUp(f *frontend, pause stack.Pause, l lock.Lock) (*stack.Sleeper, lock.Request) {
	call := w.call()
	sleeper := pause(f.Host, func() error {
		_, err := f.locks.Set(ctx, call, l)
		return err
	})
	time.Sleep(txn.Patience)
	return sleeper, call
}

// pushOutIDs makes so many calls that only the stamps can stop a copy of an earlier one.
func (w *world) pushOutIDs(f *frontend, l lock.Lock) {
	l.Owner.Number++
	for range 50 {
		w.set(f, released(l), true)
	}
}

func TestALateLockTakesNothing(t *testing.T) {
	forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
		l := whole(file, host(0), lock.Exclusive)
		sleeper, call := w.holdUp(held, pause, l)
		w.send(other, resent(call), l, true)
		w.set(other, released(l), true)
		w.pushOutIDs(other, l)
		sleeper.Wake()
		w.wantHeld(other, file, 0)
	})
}

func TestALateUnlockReleasesNothing(t *testing.T) {
	forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
		l := whole(file, host(0), lock.Exclusive)
		w.set(other, l, true)
		sleeper, call := w.holdUp(held, pause, released(l))
		w.send(other, resent(call), released(l), true)
		w.set(other, l, true)
		w.pushOutIDs(other, l)
		sleeper.Wake()
		w.wantHeld(other, file, 1)
	})
}

func TestALockThatWasDeniedStaysDenied(t *testing.T) {
	forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
		l, rival := whole(file, host(0), lock.Exclusive), whole(file, host(1), lock.Shared)
		w.set(other, rival, true)
		sleeper, call := w.holdUp(held, pause, l)
		w.send(other, resent(call), l, false)
		w.set(other, released(rival), true)
		w.send(other, resent(call), l, false)
		w.pushOutIDs(other, l)
		sleeper.Wake()
		w.wantHeld(other, file, 0)
	})
}

func TestAPausedGrantMeetsTheRivalThatCameMeanwhile(t *testing.T) {
	forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
		// A lock on another range makes the grant rest on a read of the holdings.
		bystander, l := whole(file, host(2), lock.Exclusive), whole(file, host(0), lock.Exclusive)
		bystander.End, l.Start = 1, 1
		rival := l
		rival.Owner.Client = host(1)
		w.set(other, bystander, true)
		sleeper, _ := w.holdUp(held, pause, l)
		_, err := other.locks.Set(ctx, w.call(), rival)
		w.Must(err)
		sleeper.Wake()
		w.wantHeld(other, file, 2)
	})
}

func TestNoLockOutlivesItsLease(t *testing.T) {
	forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
		lease := w.lease(other)
		sleeper, _ := w.holdUp(held, pause, whole(file, lease, lock.Exclusive))
		w.Must(other.locks.EndLease(ctx, lease))
		sleeper.Wake()
		w.wantHeld(other, file, 0)
		if err := other.locks.Renew(ctx, lease); !errors.Is(err, lock.ErrLeaseEnded) {
			w.Fatalf("renewal: %v", err)
		}
	})
}

func TestNoLockOutlivesAReboot(t *testing.T) {
	forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
		before := whole(file, host(int(file)), lock.Shared)
		before.Boot = 3
		after := before
		after.Owner.Number, after.Boot = 2, 5
		sleeper, _ := w.holdUp(held, pause, before)
		if file%2 == 0 {
			w.set(other, after, true) // It comes before the news of the reboot.
		}
		w.Must(other.locks.Rebooted(ctx, before.Owner.Client, after.Boot))
		sleeper.Wake()
		if file%2 != 0 {
			w.set(other, after, true)
			w.Must(other.locks.Rebooted(ctx, before.Owner.Client, after.Boot)) // The news comes again.
		}
		if got := w.held(other, file); len(got) != 1 || got[0].Boot != after.Boot {
			w.Fatalf("got %+v", got)
		}
	})
}

func TestAnOwnerInheritsNothingFromItsNamesakeOfAnEarlierBoot(t *testing.T) {
	run(t, 1, func(w *world) {
		f := w.start()
		part := func(client lock.ClientID, start uint64, boot uint32) lock.Lock {
			l := whole(1, client, lock.Exclusive)
			l.Start, l.End, l.Boot = start, start+1, boot
			return l
		}
		held, awaited, rival, fresh := part(host(0), 0, 3), part(host(0), 10, 3), part(host(1), 10, 1), part(host(0), 20, 5)
		w.set(f, held, true)
		w.set(f, rival, true)
		_, err := f.locks.SetOrReserve(ctx, w.call(), awaited)
		w.Must(err)

		// All this comes before the news of the reboot.
		w.set(f, fresh, true)
		w.set(f, released(rival), true)
		if granted, _ := f.locks.Claim(ctx, awaited); granted {
			w.Error("a waiter of the earlier boot has been given its lock")
		}
		w.Must(f.locks.Rebooted(ctx, host(0), fresh.Boot))
		if got := w.held(f, 1); len(got) != 1 || got[0].Range != fresh.Range {
			w.Fatalf("got %+v", got)
		}
	})
}

func TestACancelledWaiterIsNeverGrantedUnawares(t *testing.T) {
	forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
		l, rival := whole(file, host(0), lock.Exclusive), whole(file, host(1), lock.Shared)
		w.set(other, rival, true)
		_, err := other.locks.SetOrReserve(ctx, w.call(), l)
		w.Must(err)
		w.set(other, released(rival), true)
		sleeper := pause(held.Host, func() error {
			_, err := held.locks.Claim(ctx, l)
			return err
		})
		inTime, err := other.locks.Cancel(ctx, w.call(), l)
		w.Must(err)
		sleeper.Wake()
		if isHeld := len(w.held(other, file)) > 0; isHeld == inTime {
			w.Fatalf("cancelled in time: %v; held: %v", inTime, isHeld)
		}
	})
}

func (w *world) create(f *frontend, name string) fs.Ino {
	attr, _, err := f.Create(ctx, fs.Caller{}, fs.Root, name, fs.Spec{Kind: fs.Regular})
	w.Must(err)
	return attr.Ino
}

func (w *world) contents(f *frontend, ino fs.Ino) []byte {
	buffer := make([]byte, 1<<16)
	n, _, err := f.Read(ctx, fs.Caller{}, ino, 0, buffer)
	w.Must(err)
	return buffer[:n]
}

// plenty is an fs.Memory that never runs out.
type plenty struct{}

func (plenty) TryAcquire(int64) bool { return true }
func (plenty) Release(int64)         {}

// The changes never age, so no stamp can refuse them. That is how they look when it is
// the mount that was paused, and sends them late.
func TestNoChangeLandsAfterItsLeaseHasEnded(t *testing.T) {
	old, stale := bytes.Repeat([]byte("o"), 8192), bytes.Repeat([]byte("s"), 8192)
	changes := map[string]func(f *frontend, c fs.Caller, ino fs.Ino, name string) error{
		"write": func(f *frontend, c fs.Caller, ino fs.Ino, _ string) error {
			_, err := f.Write(ctx, c, ino, 0, stale)
			return err
		},
		"unstable write": func(f *frontend, c fs.Caller, ino fs.Ino, _ string) error {
			f.AllowShortUnstableWrites()
			end := int64(len(old))
			wrote, err := f.WriteUnstable(ctx, c, ino, end, stale, plenty{})
			if err != nil {
				return err
			}
			if _, verifier, err := f.Commit(ctx, fs.Caller{}, ino); err != nil || verifier == wrote.Verifier {
				return err
			}
			_, err = f.Write(ctx, c, ino, end, stale) // As a client must, it sends the bytes again.
			return err
		},
		"truncate": func(f *frontend, c fs.Caller, ino fs.Ino, _ string) error {
			_, err := f.SetAttr(ctx, c, ino, fs.Change{Size: new(int64(1))})
			return err
		},
		"remove": func(f *frontend, c fs.Caller, _ fs.Ino, name string) error {
			_, err := f.Remove(ctx, c, fs.Root, name)
			return err
		},
	}
	for kind, change := range changes {
		t.Run(kind, func(t *testing.T) {
			forEachPause(t, func(w *world, held, other *frontend, file lock.File, pause stack.Pause) {
				name := fmt.Sprint(file)
				ino := w.create(other, name)
				_, err := other.Write(ctx, fs.Caller{}, ino, 0, old)
				w.Must(err)
				observe := func() []byte {
					if _, _, err := other.Lookup(ctx, fs.Caller{}, fs.Root, name); errors.Is(err, fs.ErrNotFound) {
						return nil
					}
					return w.contents(other, ino)
				}
				lease := w.lease(other)
				caller := fs.Caller{Guard: lock.Guard(lease)}
				sleeper := pause(held.Host, func() error { return change(held, caller, ino, name) })

				w.Must(other.locks.EndLease(ctx, lease))
				atTheEnd := observe()
				err = sleeper.Wake()
				if !bytes.Equal(observe(), atTheEnd) {
					w.Fatalf("step %d: the file changed after the lease had ended; the call returned %v", file, err)
				}
				if bytes.Equal(atTheEnd, old) && !errors.Is(err, lock.ErrLeaseEnded) {
					w.Fatalf("step %d: a change that did not land returned %v", file, err)
				}
			})
		})
	}
}

func TestGuardedWritesArePublishedInBatchesOfTheirOwn(t *testing.T) {
	run(t, 1, func(w *world) {
		const writes = 300
		f := w.start()
		lease, lost := w.lease(f), w.lease(f)
		w.scatter(f)
		w.Must(f.locks.EndLease(ctx, lost))
		ino, data := w.create(f, "file"), bytes.Repeat([]byte("g"), 64<<10)
		verifier := f.Verifier(ino)
		for n := range int64(writes) {
			wrote, err := f.WriteUnstable(ctx, fs.Caller{Guard: lock.Guard(lease)}, ino, n<<20, data, plenty{})
			if err != nil || !wrote.Unstable {
				w.Fatalf("write %d: %+v, %v", n, wrote, err)
			}
		}
		_, err := f.WriteUnstable(ctx, fs.Caller{Guard: lock.Guard(lost)}, ino, writes<<20, data, plenty{})
		if !errors.Is(err, lock.ErrLeaseEnded) {
			w.Fatalf("a write under a lost lease joins the others: %v", err)
		}
		attr, committed, err := f.Commit(ctx, fs.Caller{}, ino)
		if err != nil || committed != verifier || attr.Size != (writes-1)<<20+int64(len(data)) {
			w.Fatalf("size %d, verifier %v for %v, %v", attr.Size, committed, verifier, err)
		}
		w.wantClean(f)
	})
}

func TestGuardedWritesToDifferentFilesDoNotHoldEachOtherUp(t *testing.T) {
	run(t, 1, func(w *world) {
		const writers, writes = 16, 10
		f := w.start()
		lease := w.lease(f)
		w.scatter(f)
		timeOf := func(name string, c fs.Caller) time.Duration {
			var files []fs.Ino
			for i := range writers {
				files = append(files, w.create(f, fmt.Sprint(name, i)))
			}
			start := time.Now()
			var running sync.WaitGroup
			for _, ino := range files {
				running.Go(func() {
					for range writes {
						if _, err := f.Write(ctx, c, ino, 0, make([]byte, 8192)); err != nil {
							w.Error(err)
						}
					}
				})
			}
			running.Wait()
			return time.Since(start)
		}
		timeOf("warm", fs.Caller{})
		plain, guarded := timeOf("plain", fs.Caller{}), timeOf("guarded", fs.Caller{Guard: lock.Guard(lease)})
		w.Logf("%d writes take %v, or %v under a lease", writers*writes, plain, guarded)
		if guarded > 6*plain {
			w.Fail()
		}
	})
}

func TestALeaseEndsOnlyIfItIsNotRenewed(t *testing.T) {
	run(t, 1, func(w *world) {
		a, b := w.start().tending(), w.start().tending()
		dead, alive := w.lease(a), w.lease(a)
		w.set(a, whole(1, dead, lock.Exclusive), true)
		w.set(a, whole(2, alive, lock.Exclusive), true)
		start := time.Now()
		for len(w.held(b, 1)) > 0 {
			time.Sleep(time.Second / 2)
			w.Must(b.locks.Renew(ctx, alive))
		}
		if took := time.Since(start); took < lock.LeaseTerm || took > lock.LeaseTerm+5*time.Second {
			w.Errorf("the locks of a dead mount went after %v", took)
		}

		// While no front-end runs, no mount can renew.
		a.Host.Kill()
		b.Host.Kill()
		time.Sleep(3 * lock.LeaseTerm)
		c := w.start().tending()
		time.Sleep(lock.LeaseTerm / 2)
		w.Must(c.locks.Renew(ctx, alive))
		w.wantHeld(c, 2, 1)

		w.Within(5*time.Minute, func() error {
			if left := w.keys(c); len(left) > 0 {
				return fmt.Errorf("records are left: %q", left)
			}
			return nil
		})
	})
}

func TestAWaiterHearsOfAReleaseElsewhereSoon(t *testing.T) {
	run(t, 1, func(w *world) {
		a, b := w.start(), w.start()
		l := whole(1, host(0), lock.Exclusive)
		for _, heldFor := range []time.Duration{10 * time.Millisecond, time.Second, 10 * time.Second} {
			w.set(a, l, true)
			woken := make(chan error)
			go func() { woken <- b.locks.Await(ctx, whole(1, host(1), lock.Shared)) }()
			select {
			case err := <-woken:
				w.Fatalf("woken while the lock is held: %v", err)
			case <-time.After(heldFor):
			}
			w.set(a, released(l), true)
			start := time.Now()
			w.Must(<-woken)
			w.Logf("held for %v, heard after %v", heldFor, time.Since(start))
			if time.Since(start) > min(heldFor, 60*time.Millisecond) {
				w.Fail()
			}
		}
	})
}

func TestWaitersAreBounded(t *testing.T) {
	run(t, 1, func(w *world) {
		f := w.start()
		w.set(f, whole(1, host(0), lock.Exclusive), true)
		waiting, giveUp := context.WithCancel(ctx)
		defer giveUp()
		const perAddress = 1024
		want := whole(1, host(1), lock.Shared)
		for range perAddress {
			go f.locks.Await(waiting, want)
		}
		time.Sleep(time.Second)
		if err := f.locks.Await(ctx, want); !errors.Is(err, lock.ErrTooManyWaiters) {
			w.Fatal(err)
		}
	})
}

func TestACrowdOfReadersNeedNotReadEachOther(t *testing.T) {
	run(t, 1, func(w *world) {
		const readers = 2000
		f := w.start()
		timeOfNext := func(n int) time.Duration {
			start := time.Now()
			w.set(f, whole(1, host(n), lock.Shared), true)
			return time.Since(start)
		}
		var times []time.Duration
		for n := range readers {
			times = append(times, timeOfNext(n))
		}
		median := func(of []time.Duration) time.Duration { return slices.Sorted(slices.Values(of))[len(of)/2] }
		early, late := median(times[200:300]), median(times[readers-100:])
		w.Logf("the first lock takes %v, the 250th %v and the %dth %v", median(times[:9]), early, readers, late)
		if late > 2*early {
			w.Fail()
		}
		w.set(f, whole(1, host(readers), lock.Exclusive), false)
		w.wantHeld(f, 1, readers)
	})
}

func TestLimits(t *testing.T) {
	run(t, 1, func(w *world) {
		f := w.start()
		fill := func(next func(n uint64) lock.Lock) (n uint64) {
			for ; ; n++ {
				_, err := f.locks.Set(ctx, w.call(), next(n))
				if errors.Is(err, lock.ErrTooMany) {
					return n
				}
				w.Must(err)
			}
		}
		l := whole(1, host(0), lock.Shared)
		l.Host, l.Address = string(make([]byte, 255)), string(make([]byte, 45))
		ranges := fill(func(n uint64) lock.Lock {
			l.Start, l.End = (2*n+1)<<55, (2*n+2)<<55
			return l
		})
		if ranges < 60 {
			w.Errorf("an owner can hold only %d ranges", ranges)
		}
		w.set(f, whole(1, host(0), lock.Unlocked), true)
		owners := fill(func(n uint64) lock.Lock {
			l.Owner.Number = n
			return l
		})
		if owners != lock.MaxOwnersPerFileAndClient {
			w.Errorf("a client can have %d owners", owners)
		}

		full := &frontend{f.Frontend, lock.Open(f.Session, f.DB, func() bool { return false })}
		records := len(w.keys(f))
		if _, err := full.locks.Set(ctx, w.call(), whole(2, host(0), lock.Shared)); !errors.Is(err, lock.ErrTooMany) {
			w.Errorf("a lock with no room: %v", err)
		}
		w.set(full, whole(2, host(1), lock.Unlocked), true)
		w.set(full, whole(1, host(0), lock.Unlocked), true)
		if now := len(w.keys(f)); now != records-1 {
			w.Errorf("%d records have become %d", records, now)
		}

		w.Must(f.locks.Break(ctx, host(0), 1))
		w.wantHeld(f, 0, 0)
	})
}

func TestOneAddressCannotTakeAllTheRoomForLocks(t *testing.T) {
	run(t, 1, func(w *world) {
		const limit, leastSize = 4000, 40
		frontends := []*frontend{w.start(), w.start()}
		for _, f := range frontends {
			f.locks.SetBytesPerAddress(limit)
		}
		from := func(address string, n int) lock.Lock {
			l := whole(lock.File(1+n), host(n), lock.Shared) // A client can name itself as it likes.
			l.Address = address
			return l
		}
		var taken []lock.Lock
		for n := range 500 {
			time.Sleep(100 * time.Millisecond)
			l := from("10.0.0.66", n)
			if _, err := frontends[n%2].locks.Set(ctx, w.call(), l); !errors.Is(err, lock.ErrTooMany) {
				w.Must(err)
				taken = append(taken, l)
			}
		}
		if len(taken) > 2*limit/leastSize {
			w.Fatalf("one address has %d locks", len(taken))
		}
		w.set(frontends[0], from("10.0.0.1", 1000), true)

		for _, l := range taken {
			w.set(frontends[0], released(l), true)
		}
		time.Sleep(2 * time.Second)
		w.set(frontends[1], taken[0], true)
	})
}

func TestOneAddressCannotFillTheRoomForLocksWithRequests(t *testing.T) {
	run(t, 1, func(w *world) {
		const bytesPerSecond, leastSize, siege = 100, 40, 2 * time.Minute
		f := w.start()
		f.locks.SetAccountBytesPerSecond(bytesPerSecond)
		from := func(address string, n int) lock.Lock {
			l := whole(lock.File(1+n), host(n), lock.Exclusive)
			l.Address = address
			return l
		}
		for n, start := 1, time.Now(); time.Since(start) < siege; n++ {
			w.set(f, released(from("10.0.0.66", n)), true)
			time.Sleep(50 * time.Millisecond)
		}
		const saved = time.Minute
		if accounts, most := len(w.keys(f)), int((siege+saved).Seconds())*bytesPerSecond/leastSize; accounts > most {
			w.Fatalf("one address has left %d accounts, and may leave %d", accounts, most)
		}
		start := time.Now()
		w.set(f, from("10.0.0.1", 0), true)
		if waited := time.Since(start); waited > 100*time.Millisecond {
			w.Fatalf("another address waited for %v", waited)
		}
	})
}

func TestFsckFindsBrokenLocks(t *testing.T) {
	// The keys are those of two accounts, the summary and two holdings, in that order.
	const summary, firstHolding, secondHolding = 2, 3, 4
	for name, damage := range map[string]func(tx *txn.Tx, keys [][]byte){
		"no summary": func(tx *txn.Tx, keys [][]byte) { tx.Put(keys[summary], nil) },
		"no holding": func(tx *txn.Tx, keys [][]byte) { tx.Put(keys[firstHolding], nil) },
		"conflict":   func(tx *txn.Tx, keys [][]byte) { tx.Put(keys[firstHolding], tx.Get(keys[secondHolding])) },
		"malformed":  func(tx *txn.Tx, keys [][]byte) { tx.Put(keys[firstHolding], []byte{1, 2, 3}) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(w *world) {
				f := w.start()
				for n := range uint64(2) {
					l := whole(1, host(int(n)), lock.Exclusive)
					l.Start, l.End = n, n+1
					w.set(f, l, true)
				}
				w.wantClean(f)
				keys := w.keys(f)
				w.Must(f.DB.Run(ctx, func(tx *txn.Tx) error { damage(tx, keys); return nil }))
				report, err := f.Fsck(ctx, false)
				if err != nil || report.Verdict != fsck.Damaged {
					w.Fatalf("%+v, %v", report, err)
				}
			})
		})
	}
}

func TestOneAddressCannotFillTheRoomForLocksThroughManyFrontends(t *testing.T) {
	for name, count := range map[string]int{"control": 1, "many front-ends": 8} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(w *world) {
				const bytesPerSecond, leastSize, siege, saved = 100, 40, time.Minute, time.Minute
				var sieges sync.WaitGroup
				for i := range count {
					f := w.start()
					f.locks.SetAccountBytesPerSecond(bytesPerSecond)
					sieges.Go(func() {
						for n, start := 1+i, time.Now(); time.Since(start) < siege; n += count {
							l := whole(lock.File(1+n), host(n), lock.Exclusive)
							l.Address = "10.0.0.66"
							w.set(f, released(l), true)
							time.Sleep(50 * time.Millisecond)
						}
					})
				}
				sieges.Wait()
				if accounts, most := len(w.keys(w.start())), int((siege+saved).Seconds())*bytesPerSecond/leastSize; accounts > most {
					w.Errorf("one address has left %d accounts, and may leave %d", accounts, most)
				}
			})
		})
	}
}
