package tcp

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const stripBytes = 256 << 10

// write passes a strip through w. carry takes as long as the write does, and returns
// the time that it spent in the network's queues.
func write(w *window, carry func() (queued time.Duration)) {
	sent := make(chan struct{})
	s := &share{bytes: stripBytes, send: func() { close(sent) }}
	w.enter(s)
	<-sent
	queued := carry()
	s.answered(queued, queued)
	s.end()
}

// A bottleneck carries one strip after another.
type bottleneck struct {
	mu      sync.Mutex
	freeAt  time.Time
	carried int
	queued  time.Duration // in all
}

const stripTime = 2 * time.Millisecond

func (b *bottleneck) carry() time.Duration {
	b.mu.Lock()
	queued := max(time.Until(b.freeAt), 0)
	b.freeAt = time.Now().Add(queued + stripTime)
	b.carried++
	b.queued += queued
	b.mu.Unlock()
	time.Sleep(queued + stripTime)
	return queued
}

func TestACrowdKeepsAnEnclosureBusyBehindAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frontends, stripes, duration = 80, 3, 10 * time.Second
		var network bottleneck
		var all sync.WaitGroup
		start := time.Now()
		for range frontends {
			w := newWindow()
			for range stripes {
				all.Go(func() {
					for time.Since(start) < duration {
						write(w, network.carry)
					}
				})
			}
		}
		all.Wait()
		busy := float64(network.carried) * stripTime.Seconds() / time.Since(start).Seconds()
		queued := network.queued / time.Duration(network.carried)
		t.Logf("the network was busy for %.0f%% of the time, and a strip queued for %v", 100*busy, queued)
		// One strip from each front-end would queue for 160 ms, and three for 480.
		if busy < 0.9 || queued > 80*time.Millisecond {
			t.Fail()
		}
	})
}

func TestAWindowWidensForSlowDrivesOnAnIdleNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, driveTime = 32, 100 * time.Millisecond
		w := newWindow()
		var all sync.WaitGroup
		var late atomic.Int32
		start := time.Now()
		for range writers {
			all.Go(func() {
				for time.Since(start) < 5*time.Second {
					began := time.Now()
					write(w, func() time.Duration {
						time.Sleep(driveTime)
						return rand.N(targetQueue)
					})
					if began.Sub(start) > 3*time.Second && time.Since(began) > driveTime {
						late.Add(1)
					}
				}
			})
		}
		all.Wait()
		if late.Load() > 0 {
			t.Errorf("%d writes still waited for the window", late.Load())
		}
	})
}

func TestASilentDriveHoldsUpItsNeighboursOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		for range 12 {
			w.enter(&share{bytes: stripBytes, send: func() {}})
		}
		start := time.Now()
		write(w, func() time.Duration { return 0 })
		if waited := time.Since(start); waited > 2*shareLapse {
			t.Errorf("a write waited for %v", waited)
		}
	})
}

func TestALinkRestsOnlyIfSmallRequestsShareItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queued = 5 * targetQueue
		for _, smallQueued := range []time.Duration{0, queued} {
			s := &share{bytes: stripBytes, send: func() {}}
			newWindow().enter(s)
			time.Sleep(queued)
			s.answered(queued, smallQueued)
			if (s.rest > 0) != (smallQueued > 0) {
				t.Errorf("it rests for %v when small requests wait for %v", s.rest, smallQueued)
			}
		}
	})
}
