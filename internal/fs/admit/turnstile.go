package admit

import (
	"context"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
)

// A Turnstile grants turns to long reads, to each client in turn. It has enough turns to
// keep the way to the drives full, which is its bandwidth times its delay. Any more
// would only make a queue there, for short reads to wait in.
//
// Both are measured, in rounds. Reads that queue take longer, so the delay is taken
// only from a probe: a round with the least number of turns. The front-end's own
// queue then drains, but not that of other front-ends, and each would answer the
// others' growth with its own. So no delay counts for more than MaxReadDelay.
//
// A checkpoint makes a queue of its own, which the last probe may not have met, and long reads get
// a share in proportion to their turns. So while there are long writes, the whole MaxReadDelay counts.
type Turnstile struct {
	// Writes, if not nil, is the gate of those. It is set before the first read.
	Writes *Gate

	free *semaphore.Weighted
	// Only one read of each client waits for a turn, and holds the client's token here
	// meanwhile. So a client with hundreds of reads is ahead of another by only one.
	heads [clientQueues]chan struct{}

	mu     sync.Mutex
	limit  int // the turns that there should be
	turns  int // the turns that there are, free or taken; it follows limit
	round  *readRound
	delay  time.Duration // the mean time of a turn in the last probe
	probed time.Time     // when that ended
}

const (
	MinReadTurns, MaxReadTurns = 16, 128
	// clientQueues bounds the clients that a turnstile tells apart.
	clientQueues = 1021

	// Turns are allowed for readHeadroom times the delay. While that is more than
	// reads take, each round therefore has more turns than the last.
	readHeadroom = 1.5
	MaxReadDelay = 20 * time.Millisecond
	ReadProbeGap = 5 * time.Second

	// A turn lapses, so that a silent drive cannot hold up the reads of others.
	ReadLapse = 500 * time.Millisecond
)

var readTurns = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "shoal_fs_read_turns",
	Help: "Long reads that this front-end lets be in flight, as last worked out from bandwidth and delay.",
})

// A readRound lasts until as many of the turns that it granted have ended as there are turns.
type readRound struct {
	began   time.Time
	isProbe bool
	ended   int // turns, whichever round granted them
	// own counts those of them that this round granted, and ownTime adds up their times.
	own     int
	ownTime time.Duration
}

// A Turn ends by itself when it lapses. The zero turn has ended.
type Turn struct {
	of      *Turnstile
	round   *readRound
	granted time.Time
	lapse   *time.Timer
}

func NewTurnstile() *Turnstile {
	t := &Turnstile{
		free:  semaphore.NewWeighted(MaxReadTurns),
		limit: MinReadTurns,
		turns: MinReadTurns,
		round: &readRound{began: time.Now(), isProbe: true},
	}
	for i := range t.heads {
		t.heads[i] = make(chan struct{}, 1)
	}
	t.free.TryAcquire(MaxReadTurns - MinReadTurns)
	readTurns.Set(MinReadTurns)
	return t
}

// Enter waits for a turn, if a transfer of the given length needs one.
func (t *Turnstile) Enter(ctx context.Context, length int64) (Turn, error) {
	if length < LongTransfer {
		return Turn{}, nil
	}
	head := t.heads[xxhash.Sum64String(clientOf(ctx))%clientQueues]
	select {
	case head <- struct{}{}:
		defer func() { <-head }()
	case <-ctx.Done():
		return Turn{}, context.Cause(ctx)
	}
	if t.free.Acquire(ctx, 1) != nil {
		return Turn{}, context.Cause(ctx)
	}
	return t.grant(), nil
}

// TryEnter takes a turn only if nobody has to wait for it.
func (t *Turnstile) TryEnter() (_ Turn, ok bool) {
	if !t.free.TryAcquire(1) {
		return Turn{}, false
	}
	return t.grant(), true
}

func (t *Turnstile) grant() Turn {
	t.mu.Lock()
	round := t.round
	t.mu.Unlock()
	granted := time.Now()
	return Turn{t, round, granted, time.AfterFunc(ReadLapse, func() { t.leave(round, granted) })}
}

func (t Turn) End() {
	if t.lapse != nil && t.lapse.Stop() {
		t.of.leave(t.round, t.granted)
	}
}

func (t *Turnstile) leave(grantedBy *readRound, granted time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.round.ended++
	if grantedBy == t.round {
		t.round.own++
		t.round.ownTime += time.Since(granted)
	}
	if t.round.own >= t.limit {
		t.nextRound()
	}

	// If there are too many turns, this one is not handed on.
	t.turns--
	if missing := t.limit - t.turns; missing > 0 {
		t.turns += missing
		t.free.Release(int64(missing))
	}
}

func (t *Turnstile) nextRound() {
	now, last := time.Now(), t.round
	if last.isProbe {
		t.delay = last.ownTime / time.Duration(last.own)
		t.probed = now
	}
	t.round = &readRound{began: now, isProbe: now.Sub(t.probed) >= ReadProbeGap}
	t.limit = MinReadTurns
	if elapsed := now.Sub(last.began); !t.round.isProbe && elapsed > 0 {
		turnsPerSecond := float64(last.ended) / elapsed.Seconds()
		allowedSeconds := min(readHeadroom*t.delay.Seconds(), MaxReadDelay.Seconds())
		if t.Writes != nil && t.Writes.isInUse() {
			allowedSeconds = MaxReadDelay.Seconds()
		}
		t.limit = min(max(int(turnsPerSecond*allowedSeconds), MinReadTurns), MaxReadTurns)
	}
	readTurns.Set(float64(t.limit))
}
