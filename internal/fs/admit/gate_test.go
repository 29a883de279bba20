package admit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/fs/schema"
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
		g, s, start := &Gate{Patience: UploadPatience}, newSlowStore(), time.Now()
		var all sync.WaitGroup
		var wasted atomic.Int32
		for i := range clients {
			all.Go(func() {
				time.Sleep(time.Duration(i) * timeout / clients)
				for done := false; !done && wasted.Load() <= clients; {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					if g.Enter(ctx, BlocksAhead) == nil {
						s.store(BlocksAhead)
						g.Leave(BlocksAhead)
						if done = ctx.Err() == nil; !done {
							wasted.Add(1)
						}
					}
					cancel()
				}
			})
		}
		if all.Wait(); wasted.Load() > clients/3 || g.Taken != 0 {
			t.Errorf("after %v, %d uploads were stored for nothing, and %v turns are out", time.Since(start), wasted.Load(), g.Taken)
		}
	})
}

func TestFilesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, depth = 20, 8
		g, s := NewFairGate(), newSlowStore()
		var all sync.WaitGroup
		order := make(chan schema.Ino, files*depth)
		for i := range files * depth {
			all.Go(func() {
				if file := schema.Ino(i / depth); g.EnterFor(t.Context(), file, 1) == nil {
					s.store(1)
					order <- file
					g.Leave(1)
				}
			})
			synctest.Wait()
		}
		all.Wait()
		var early []schema.Ino
		for range MinTurns + files {
			early = append(early, <-order)
		}
		if !slices.Contains(early, files-1) {
			t.Errorf("the last file waited behind the whole of others: %v", early)
		}
	})
}

func TestAGateWidensWhileTurnsComeBackQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		var all sync.WaitGroup
		for range 100 * MaxTurns {
			all.Go(func() {
				if g.Enter(t.Context(), 1) == nil {
					time.Sleep(GateTime / 10)
					g.Leave(1)
				}
			})
		}
		time.Sleep(GateTime)
		synctest.Wait()
		g.Mu.Lock()
		taken := g.Taken
		if g.Mu.Unlock(); taken != MaxTurns {
			t.Errorf("%v turns are out", taken)
		}
		all.Wait()
	})
}

// uploadPart takes a part through the gates. receive and store each take a block's time.
func uploadPart(ctx context.Context, uploads, writes *Gate, receive, store func()) {
	p := &Pass{Uploads: uploads, Writes: writes, Left: BlocksAhead * LargeBlock}
	var storing sync.WaitGroup
	for range BlocksAhead {
		hasTurn, _ := p.Read(ctx, func() (int, error) {
			receive()
			return LargeBlock, nil
		})
		if !hasTurn {
			break
		}
		storing.Go(func() {
			store()
			writes.Leave(1)
		})
	}
	p.Close()
	storing.Wait()
}

func TestFewUploadsOfACrowdAreReadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := NewUploadGate()
		var writes Gate
		s := newSlowStore()
		var receiving, tooMany atomic.Int32
		receive := func() {
			if receiving.Add(1) > MinUploads {
				tooMany.Add(1)
			}
			time.Sleep(30 * time.Millisecond)
			receiving.Add(-1)
		}
		var all sync.WaitGroup
		for range 50 {
			all.Go(func() { uploadPart(t.Context(), uploads, &writes, receive, func() { s.store(1) }) })
		}
		all.Wait()
		if tooMany.Load() > 0 || uploads.Taken != 0 || writes.Taken != 0 {
			t.Errorf("%d blocks were read in a crowd; %v places and %v turns are out", tooMany.Load(), uploads.Taken, writes.Taken)
		}
	})
}

func TestSlowClientsDoNotLimitWhatQuickDrivesTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, blockTime = 100, 200 * time.Millisecond
		uploads := NewUploadGate()
		var writes Gate
		var all sync.WaitGroup
		start := time.Now()
		for range clients {
			all.Go(func() { uploadPart(t.Context(), uploads, &writes, func() { time.Sleep(blockTime) }, func() {}) })
		}
		all.Wait()
		fewAtOnce := clients / MinUploads * BlocksAhead * blockTime
		if took := time.Since(start); took > fewAtOnce/3 || uploads.Taken != 0 {
			t.Errorf("they took %v, and %v places are out", took, uploads.Taken)
		}
	})
}

func TestAClientWhoseUploadsStallDelaysAnotherLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := NewUploadGate()
		var writes Gate
		hostile, stop := context.WithCancel(WithClient(t.Context(), "hostile"))
		var all sync.WaitGroup
		stall := func() {
			for range 100 {
				all.Go(func() { uploadPart(hostile, uploads, &writes, func() { <-hostile.Done() }, func() {}) })
			}
			synctest.Wait()
		}
		// The honest upload is neither the oldest nor the newest.
		stall()
		done := make(chan struct{})
		go func() {
			uploadPart(WithClient(t.Context(), "honest"), uploads, &writes, func() {}, func() {})
			close(done)
		}()
		synctest.Wait()
		stall()

		start := time.Now()
		<-done
		if took := time.Since(start); took > BlocksAhead*BlockPatience {
			t.Errorf("it took %v", took)
		}
		stop()
		all.Wait()
	})
}

func TestStragglersWidenAGateWithinItsBounds(t *testing.T) {
	for _, c := range []struct{ most, stragglers, want int }{
		{MaxTurns, 0, MinTurns},
		{MaxTurns, 10, MinTurns + 10},
		{MaxTurns, 1000, maxStretch * MinTurns},
		{40, 1000, 40},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := Gate{most: c.most}
			for range 2 * MaxTurns {
				go g.Enter(t.Context(), 1)
			}
			synctest.Wait()
			g.SetStragglers(c.stragglers * LargeBlock)
			if g.Taken != float64(c.want) {
				t.Errorf("%+v: %v turns are out", c, g.Taken)
			}
		})
	}
}

func TestManyFrontEndsShareTheLeastTurns(t *testing.T) {
	for sessions, want := range map[int]int{1: MinTurns, 8: MinTurns, 16: 8, 80: crowdMinTurns} {
		g := Gate{Sessions: func() int { return sessions }}
		if got := g.limit(); got != want {
			t.Errorf("one of %d front-ends has %d turns, and should have %d", sessions, got, want)
		}
	}
}
