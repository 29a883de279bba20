package flow

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// withBudget runs a test in virtual time, on a budget in which each part is 8 bytes.
func withBudget(t *testing.T, test func(*testing.T, *Budget)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, NewBudget(8*budgetParts))
		time.Sleep(2 * stallTick)
	})
}

func TestLimitsHoldAndEveryRequestIsServed(t *testing.T) {
	withBudget(t, func(t *testing.T, b *Budget) {
		var clients sync.WaitGroup
		for i := range 200 {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(i)))
				h := b.Join(fmt.Sprint(i%7), func(error) { t.Error("a holder that never stalled was dropped") })
				defer h.Leave()
				for range 50 {
					share := Share(random.IntN(int(shareCount)))
					bytes := 1 + random.Int64N(30)
					patience := time.Hour
					if random.IntN(4) == 0 {
						patience = time.Duration(random.IntN(100)) * time.Millisecond
					}
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					err := h.Acquire(ctx, share, bytes)
					cancel()
					if err != nil {
						if patience == time.Hour {
							t.Error("a request starved")
						}
						continue
					}
					b.mu.Lock()
					if s := &b.shares[share]; b.used > b.limit || s.used > s.limit || h.client.queues[share].used > s.clientLimit {
						t.Errorf("a limit is broken: %d bytes are in use, %d of them in share %d", b.used, s.used, share)
					}
					b.mu.Unlock()
					time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
					h.Release(share, bytes)
				}
			})
		}
		clients.Wait()
		if b.Used() != 0 || len(b.clients) != 0 || len(b.holders) != 0 {
			t.Errorf("%d bytes, %d clients and %d holders are left", b.Used(), len(b.clients), len(b.holders))
		}
	})
}

// crowd starts requests that each hold 4 bytes for a second. It returns a function
// that waits for them, and gives the order in which they were served.
func crowd(t *testing.T, b *Budget, name string, share Share, size int) func() []int {
	var order []int
	var mu sync.Mutex
	var requests sync.WaitGroup
	for i := range size {
		requests.Go(func() {
			h := b.Join(name, nil)
			h.Acquire(t.Context(), share, 4)
			mu.Lock()
			order = append(order, i)
			mu.Unlock()
			time.Sleep(time.Second)
			h.Release(share, 4)
		})
		time.Sleep(time.Microsecond)
	}
	return func() []int {
		requests.Wait()
		return order
	}
}

func TestCrowdsDoNotHoldUpOtherClients(t *testing.T) {
	for crowds, longestWait := range map[int]time.Duration{1: 0, 3: time.Second} {
		withBudget(t, func(t *testing.T, b *Budget) {
			for i := range crowds {
				defer crowd(t, b, fmt.Sprint(i), LargeCalls, 200)()
			}
			start := time.Now()
			h := b.Join("another", nil)
			h.Acquire(t.Context(), LargeCalls, 4)
			h.Release(LargeCalls, 4)
			if waited := time.Since(start); waited > longestWait {
				t.Errorf("behind %d crowds, a client waited for %v", crowds, waited)
			}
		})
	}
}

func TestNewestUploadGoesFirstWhenTheQueueIsLong(t *testing.T) {
	withBudget(t, func(t *testing.T, b *Budget) {
		const size = 200
		order := crowd(t, b, "job", Uploads, size)()
		admittedAtOnce := int(b.ClientLimit(Uploads) / 4)
		next := order[admittedAtOnce:][:oldestOneIn]
		if next[0] != size-1 || !slices.Contains(next, admittedAtOnce) {
			t.Errorf("want the newest first, and the oldest soon; got %v", next)
		}
	})
}

func TestOnlyAStalledHolderThatIsInTheWayIsDropped(t *testing.T) {
	withBudget(t, func(t *testing.T, b *Budget) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		// Each of these waits for its client nearly always, a second at a time.
		hold := func(share Share, makesProgress bool) context.Context {
			holding, drop := context.WithCancelCause(ctx)
			h := b.Join("client", drop)
			h.Acquire(ctx, share, 4)
			go func() {
				for holding.Err() == nil {
					h.Receiving.Begin()
					select {
					case <-time.After(time.Second):
					case <-holding.Done():
					}
					h.Receiving.End(makesProgress)
				}
				h.Release(share, 4)
			}()
			return holding
		}
		trickling := hold(Uploads, false)
		slow := hold(Uploads, true)
		elsewhere := hold(Downloads, false)
		time.Sleep(time.Minute)
		if trickling.Err() != nil {
			t.Error("a holder was dropped while memory was plentiful")
		}
		go b.Join("client", nil).Acquire(ctx, Uploads, b.ClientLimit(Uploads))
		time.Sleep(time.Minute)
		if context.Cause(trickling) != ErrStalled || slow.Err() != nil || elsewhere.Err() != nil {
			t.Errorf("trickling: %v; slow: %v; in another share: %v", trickling.Err(), slow.Err(), elsewhere.Err())
		}
	})
}

func TestOneClientLeavesRoomForAnothersLargestDocument(t *testing.T) {
	b := NewBudget(DefaultBudget)
	const largest = 27 << 20
	greedy, honest := b.Join("greedy", nil), b.Join("honest", nil)
	for greedy.TryAcquire(Documents, 1<<20) {
	}
	if !honest.TryAcquire(Documents, largest) {
		t.Errorf("one client holds %d MiB, and keeps out another", b.Used()>>20)
	}
}

func TestTwoClientsLeaveRoomInAShareForAThird(t *testing.T) {
	withBudget(t, func(t *testing.T, b *Budget) {
		for _, name := range []string{"first", "second"} {
			h := b.Join(name, func(error) {})
			defer h.Leave()
			for h.TryAcquire(Downloads, 1) {
				defer h.Release(Downloads, 1)
			}
		}
		third := b.Join("third", func(error) {})
		defer third.Leave()
		if !third.TryAcquire(Downloads, 1) {
			t.Fatal("two clients have left no room")
		}
		third.Release(Downloads, 1)
	})
}

func TestProjectsAtTheirLimitsLeaveRoomForOthers(t *testing.T) {
	b := NewBudget(DefaultBudget)
	fill := func(name string, l Limit) (held int64) {
		for host := range 20 {
			account := b.Join(fmt.Sprint(name, host), nil).Under(l)
			for account.TryAcquire(Downloads, 64<<10) {
				held += 64 << 10
			}
		}
		return held
	}
	whole := b.shares[Downloads].limit
	for i := range 6 {
		held, want := fill("limited", Limit{uint64(i + 1), true}), whole*3/8>>i
		if held > want*11/10 || held < want*9/10 {
			t.Errorf("project %d holds %d bytes, want about %d", i, held, want)
		}
	}
	if held := fill("free", Limit{}); held < whole/4 {
		t.Errorf("the others get %d bytes of %d", held, whole)
	}
}
