package fs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A slowStore stores one block after another.
type slowStore struct{ busy chan struct{} }

const blockTime = 50 * time.Millisecond

func newSlowStore() slowStore { return slowStore{make(chan struct{}, 1)} }

func (s slowStore) store(blocks int) {
	s.busy <- struct{}{}
	time.Sleep(time.Duration(blocks) * blockTime)
	<-s.busy
}

func TestUploadsFinishThoughTheQueueOutlastsTheirClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, timeout = 100, 3 * time.Second
		g, s, start := &gate{patience: uploadPatience}, newSlowStore(), time.Now()
		var all sync.WaitGroup
		var wasted atomic.Int32
		for i := range clients {
			all.Go(func() {
				time.Sleep(time.Duration(i) * timeout / clients)
				for done := false; !done && wasted.Load() <= clients; {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					if g.enter(ctx, blocksAhead) == nil {
						s.store(blocksAhead)
						g.leave(blocksAhead)
						if done = ctx.Err() == nil; !done {
							wasted.Add(1)
						}
					}
					cancel()
				}
			})
		}
		if all.Wait(); wasted.Load() > clients/3 || g.taken != 0 {
			t.Errorf("after %v, %d uploads were stored for nothing, and %d turns are out", time.Since(start), wasted.Load(), g.taken)
		}
	})
}

func TestFilesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, depth = 20, 8
		g, s := newFairGate(), newSlowStore()
		var all sync.WaitGroup
		order := make(chan Ino, files*depth)
		for i := range files * depth {
			all.Go(func() {
				if file := Ino(i / depth); g.enterFor(t.Context(), file) == nil {
					s.store(1)
					order <- file
					g.leave(1)
				}
			})
			synctest.Wait()
		}
		all.Wait()
		var early []Ino
		for range minTurns + files {
			early = append(early, <-order)
		}
		if !slices.Contains(early, files-1) {
			t.Errorf("the last file waited behind the whole of others: %v", early)
		}
	})
}

func TestAGateWidensWhileTurnsComeBackQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		var all sync.WaitGroup
		for range 100 * maxTurns {
			all.Go(func() {
				if g.enter(t.Context(), 1) == nil {
					time.Sleep(gateTime / 10)
					g.leave(1)
				}
			})
		}
		time.Sleep(gateTime)
		synctest.Wait()
		g.mu.Lock()
		taken := g.taken
		if g.mu.Unlock(); taken != maxTurns {
			t.Errorf("%d turns are out", taken)
		}
		all.Wait()
	})
}
