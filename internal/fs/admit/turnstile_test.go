package admit

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A readPath serves one read every spacing, and each then takes about delay more.
type readPath struct {
	spacing, delay time.Duration

	mu      sync.Mutex
	freeAt  time.Time
	reads   int
	waiting time.Duration // of all reads, for the path
}

func (p *readPath) read() {
	p.mu.Lock()
	wait := max(time.Until(p.freeAt), 0)
	p.freeAt = time.Now().Add(wait + p.spacing)
	p.reads++
	p.waiting += wait
	p.mu.Unlock()
	time.Sleep(wait + p.delay*3/4 + rand.N(p.delay/2))
}

// load has eager readers on some front-ends use the path for a while.
func (p *readPath) load(t *testing.T, frontends int, duration time.Duration) (utilization float64, meanWait time.Duration) {
	var readers sync.WaitGroup
	began := time.Now()
	for range frontends {
		gate := NewTurnstile()
		for range 2 * MaxReadTurns {
			readers.Go(func() {
				for time.Since(began) < duration {
					turn, err := gate.Enter(t.Context(), LongTransfer)
					if err != nil {
						t.Error(err)
						return
					}
					p.read()
					turn.End()
				}
			})
		}
	}
	readers.Wait()
	return float64(p.reads) * p.spacing.Seconds() / time.Since(began).Seconds(), p.waiting / time.Duration(p.reads)
}

func TestReadTurnsFollowBandwidthAndDelay(t *testing.T) {
	const fiveGBPerSecond = 210 * time.Microsecond // for each MiB
	for name, c := range map[string]struct {
		frontends      int
		spacing, delay time.Duration
		maxWait        time.Duration
	}{
		// Sixteen turns would use a third of this path.
		"a long path is filled":               {1, fiveGBPerSecond, 10 * time.Millisecond, 8 * time.Millisecond},
		"a short path gets a short queue":     {1, fiveGBPerSecond, time.Millisecond, 6 * time.Millisecond},
		"a slow path gets no more turns":      {1, 5 * time.Millisecond, time.Millisecond, MinReadTurns * 5 * time.Millisecond},
		"front-ends do not outbid each other": {4, fiveGBPerSecond, time.Millisecond, MaxReadDelay + 2*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := &readPath{spacing: c.spacing, delay: c.delay}
				utilization, wait := path.load(t, c.frontends, 4*ReadProbeGap)
				t.Logf("%.0f%% of the bandwidth is used, and a read waits for %v", 100*utilization, wait)
				if utilization < 0.85 || wait > c.maxWait {
					t.Error("that is too little, or too long")
				}
			})
		})
	}
}

func TestReadTurnsLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewTurnstile()
		var stuck []Turn
		for turn, ok := gate.TryEnter(); ok; turn, ok = gate.TryEnter() {
			stuck = append(stuck, turn)
		}
		time.Sleep(2 * ReadLapse)
		for _, turn := range stuck {
			turn.End()
		}
		free := 0
		for _, ok := gate.TryEnter(); ok; _, ok = gate.TryEnter() {
			free++
		}
		if len(stuck) != MinReadTurns || free != MinReadTurns {
			t.Errorf("there were %d turns, and %d after they lapsed", len(stuck), free)
		}
		time.Sleep(2 * ReadLapse)
	})
}

func TestOneClientsReadsLeaveAnotherItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readTime = 100 * time.Millisecond
		gate := NewTurnstile()
		read := func(client string) {
			turn, _ := gate.Enter(WithClient(t.Context(), client), LongTransfer)
			time.Sleep(readTime)
			turn.End()
		}
		var greedy sync.WaitGroup
		defer greedy.Wait()
		for range 500 {
			greedy.Go(func() { read("greedy") })
		}
		synctest.Wait()

		began := time.Now()
		read("honest")
		if took := time.Since(began); took > 3*readTime {
			t.Errorf("a read of %v took %v", readTime, took)
		}
	})
}

func TestLongReadsGetMoreTurnsWhileACheckpointSlowsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := NewTurnstile()
		reads.Writes = new(Gate)
		readFor := func(each time.Duration) {
			var readers sync.WaitGroup
			for range 20 * MaxReadTurns {
				turn, _ := reads.Enter(t.Context(), LongTransfer)
				readers.Go(func() {
					time.Sleep(each)
					turn.End()
				})
			}
			readers.Wait()
		}
		readFor(time.Millisecond)
		readFor(MaxReadDelay / 2)
		alone := reads.limit
		reads.Writes.Enter(t.Context(), 1)
		readFor(MaxReadDelay / 2)
		if alone != MinReadTurns || reads.limit < MaxReadTurns/2 {
			t.Errorf("reads had %d turns alone, and %d beside writes", alone, reads.limit)
		}
	})
}
