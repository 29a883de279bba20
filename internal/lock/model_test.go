package lock_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"shoal/internal/fabric/sim"
	"shoal/internal/lock"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var seeds = flag.Uint64("seeds", 8, "how many seeds each random test tries")

func forEachSeed(t *testing.T, test func(*world, *rand.Rand)) {
	for seed := range *seeds {
		if testtier.Quick() && seed == 2 {
			break
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed+1, func(w *world) { test(w, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// modelBytes is the size of a file in the model. Its last byte stands for all the rest.
const modelBytes = 8

// A model keeps the mode in which each owner holds each byte.
type model map[heldByte]lock.Mode

type heldByte struct {
	file   lock.File
	owner  lock.Owner
	offset uint64
}

func (m model) conflicts(want lock.Lock) bool {
	for b, mode := range m {
		isRival := b.file == want.File && b.owner != want.Owner && want.Start <= b.offset && b.offset < want.End
		if isRival && want.Mode != lock.Unlocked && (mode == lock.Exclusive || want.Mode == lock.Exclusive) {
			return true
		}
	}
	return false
}

func (m model) put(l lock.Lock) {
	for offset := l.Start; offset < min(l.End, modelBytes); offset++ {
		m[heldByte{l.File, l.Owner, offset}] = l.Mode
		if l.Mode == lock.Unlocked {
			delete(m, heldByte{l.File, l.Owner, offset})
		}
	}
}

func randomRange(random *rand.Rand) lock.Range {
	r := lock.Range{Start: random.Uint64N(modelBytes), Mode: lock.Mode(random.IntN(3))}
	r.End = r.Start + 1 + random.Uint64N(modelBytes-r.Start)
	if r.End == modelBytes {
		r.End = lock.ToEnd
	}
	return r
}

// Calls come one at a time. Often the front-end is paused or killed in the middle of one,
// and the client sends it to another. Paused front-ends wake some calls later.
func TestAgainstAModel(t *testing.T) {
	forEachSeed(t, func(w *world, random *rand.Rand) {
		const calls, files = 250, 2
		steady := w.start()
		shaky := []*frontend{w.start(), w.start()}
		sleepers := make([]*stack.Sleeper, len(shaky))
		clients := []lock.ClientID{host(0), host(1), w.lease(steady)}
		want := model{}

		for step := range calls {
			if step%50 == 25 && random.IntN(2) == 0 {
				w.scatter(steady)
			}
			l := lock.Lock{
				File:  lock.File(1 + random.IntN(files)),
				Owner: lock.Owner{Client: clients[random.IntN(len(clients))], Number: random.Uint64N(2)},
				Range: randomRange(random),
			}
			isFree := !want.conflicts(l)
			conflict, err := steady.locks.Test(ctx, l)
			w.Must(err)
			if (conflict == nil) != isFree {
				w.Fatalf("step %d: the test of %+v finds %+v", step, l, conflict)
			}

			call := w.call()
			i := random.IntN(len(shaky))
			if sleepers[i] == nil {
				f := w.revive(shaky[i])
				shaky[i] = f
				trap := f.Host.PauseBefore
				if random.IntN(2) == 0 {
					trap = f.Host.PauseAfter
				}
				call = resent(call)
				first := call
				sleepers[i] = stack.Interrupt(f.Host, trap(sim.Nth(1+random.IntN(12))), func() error {
					_, err := f.locks.Set(ctx, first, l)
					return err
				})
				switch random.IntN(8) {
				case 0:
					f.Host.Kill()
				case 1, 2: // The client is impatient, so only the call's id can stop its copy.
				default:
					time.Sleep(txn.Patience)
				}
			}
			w.send(steady, resent(call), l, isFree)
			if isFree {
				want.put(l)
			}

			if i := random.IntN(2 * len(shaky)); i < len(shaky) && sleepers[i] != nil {
				sleepers[i].Wake() // Nobody hears its answer.
				sleepers[i] = nil
			}
			got := model{}
			for _, l := range w.held(steady, 0) {
				got.put(l)
			}
			if !maps.Equal(got, want) {
				w.Fatalf("step %d, after %+v:\n got %v\nwant %v", step, l, got, want)
			}
		}
		w.wantClean(steady)
	})
}

// Clients wait for random ranges at once, through front-ends that are paused and killed.
// Each enters its lock in the model for as long as it believes that it holds it.
func TestConcurrentClientsExcludeEachOther(t *testing.T) {
	forEachSeed(t, func(w *world, random *rand.Rand) {
		const clients, rounds = 8, 25
		var mu sync.Mutex
		frontends := []*frontend{w.start(), w.start(), w.start()}
		believed := model{}

		// ask sends a call to one front-end after another, until one answers in time.
		ask := func(random *rand.Rand, do func(*frontend, lock.Request) (bool, error)) bool {
			for call := w.call(); ; {
				mu.Lock()
				f := frontends[random.IntN(len(frontends))]
				mu.Unlock()
				answers := make(chan bool, 1)
				go func(call lock.Request) {
					if verdict, err := do(f, call); err == nil {
						answers <- verdict
					}
				}(resent(call))
				select {
				case verdict := <-answers:
					return verdict
				case <-time.After(txn.Patience):
				}
			}
		}
		var running sync.WaitGroup
		for n := range clients {
			random := rand.New(rand.NewPCG(random.Uint64(), 0))
			running.Go(func() {
				for range rounds {
					l := lock.Lock{File: 1, Owner: lock.Owner{Client: host(n / 2), Number: uint64(n)}, Range: randomRange(random)}
					l.Mode = max(l.Mode, lock.Shared)
					for !ask(random, func(f *frontend, r lock.Request) (bool, error) { return f.locks.Set(ctx, r, l) }) {
						ask(random, func(f *frontend, _ lock.Request) (bool, error) { return true, f.locks.Await(ctx, l) })
					}
					mu.Lock()
					if believed.conflicts(l) {
						w.Errorf("%+v was granted beside %v", l, believed)
					}
					believed.put(l)
					mu.Unlock()
					time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
					mu.Lock()
					believed.put(released(l))
					mu.Unlock()
					ask(random, func(f *frontend, r lock.Request) (bool, error) { return f.locks.Set(ctx, r, released(l)) })
				}
			})
		}

		for range 6 {
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
			w.scatter(frontends[0])
			i := 1 + random.IntN(len(frontends)-1)
			victim := frontends[i]
			victim.Host.Pause()
			time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond)
			if random.IntN(3) == 0 {
				victim.Host.Kill()
			}
			victim.Host.Resume()
			successor := w.revive(victim)
			mu.Lock()
			frontends[i] = successor
			mu.Unlock()
		}
		running.Wait()
		time.Sleep(time.Second) // Copies that were given up may still be running.
		w.wantHeld(frontends[0], 0, 0)
		w.wantClean(frontends[0])
	})
}
