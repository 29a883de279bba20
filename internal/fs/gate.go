package fs

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"
)

// A gate admits long writes, a turn for each block, at the pace at which they
// are being stored. Once through it, bytes cost the fabric whether or not their
// client still waits. So the queue is kept on this side, where giving up is free,
// and the time beyond is kept to about gateTime.
type gate struct {
	// When the queue outlasts clients' patience, first come, first served serves
	// only those who are about to give up, and finishes nothing. So while the
	// oldest has waited for patience, if that is set, the newest goes first, but
	// for one time in oldestOneIn, lest anyone starve.
	patience time.Duration

	mu      sync.Mutex
	taken   int
	recent  float64   // turns given back, each fading over gateTime
	faded   time.Time // up to when they have
	waiting list.List // of *applicant, oldest first; bounded by the callers
	passed  int       // times in a row that the oldest has been passed over
}

const (
	gateTime           = 400 * time.Millisecond
	minTurns, maxTurns = 2 * blocksAhead, 128

	uploadPatience = 750 * time.Millisecond
	oldestOneIn    = 8
)

type applicant struct {
	turns    int
	since    time.Time
	admitted chan struct{}
}

// enter waits for turns, which the caller must give back to leave.
func (g *gate) enter(ctx context.Context, turns int) error {
	a := &applicant{turns, time.Now(), make(chan struct{})}
	g.mu.Lock()
	place := g.waiting.PushBack(a)
	g.admit()
	g.mu.Unlock()

	select {
	case <-a.admitted:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-a.admitted:
		g.taken -= turns
	default:
		g.waiting.Remove(place)
	}
	g.admit()
	return context.Cause(ctx)
}

func (g *gate) leave(turns int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fade()
	g.taken, g.recent = g.taken-turns, g.recent+float64(turns)
	g.admit()
}

func (g *gate) fade() {
	now := time.Now()
	g.recent, g.faded = g.recent*math.Exp(-float64(now.Sub(g.faded))/float64(gateTime)), now
}

func (g *gate) admit() {
	g.fade()
	for limit := min(max(int(g.recent), minTurns), maxTurns); g.waiting.Len() > 0; {
		next, passed := g.waiting.Front(), 0
		if g.patience > 0 && g.passed+1 < oldestOneIn && time.Since(next.Value.(*applicant).since) >= g.patience {
			next, passed = g.waiting.Back(), g.passed+1
		}
		a := next.Value.(*applicant)
		if g.taken+a.turns > limit {
			return
		}
		g.waiting.Remove(next)
		g.taken, g.passed = g.taken+a.turns, passed
		close(a.admitted)
	}
}

// fileQueues bounds the files that a fairGate tells apart.
const fileQueues = 1021

// A fairGate lets only one write of each file wait at its gate. So the files
// take turns, and every client keeps hearing from its front-end.
type fairGate struct {
	gate
	heads [fileQueues]chan struct{} // each holds a token while a write waits
}

func newFairGate() *fairGate {
	g := new(fairGate)
	for i := range g.heads {
		g.heads[i] = make(chan struct{}, 1)
	}
	return g
}

// enterFor waits for one turn.
func (g *fairGate) enterFor(ctx context.Context, file Ino) error {
	head := g.heads[file%fileQueues]
	select {
	case head <- struct{}{}:
		defer func() { <-head }()
		return g.enter(ctx, 1)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// clientLapse is how long an upload's turns wait for its client to send a block.
const clientLapse = 20 * time.Millisecond

// A pass holds an upload's unused turns. It takes them many at a time, so that a
// part goes through in one piece, rather than all parts crawling side by side.
type pass struct {
	gate  *gate
	turns int
	left  int64 // bytes that are expected yet; if it runs out, no limit is known
}

// read calls a reader of one block, and reports whether the caller now owns a
// turn for it. A client that is slow to send gives up its turns meanwhile.
func (p *pass) read(ctx context.Context, read func() (int, error)) (hasTurn bool, err error) {
	if p.turns == 0 && p.left != 0 {
		wanted := blocksAhead
		if p.left > 0 {
			wanted = int(min((p.left+largeBlock-1)/largeBlock, blocksAhead))
		}
		if err := p.gate.enter(ctx, wanted); err != nil {
			return false, err
		}
		p.turns = wanted
	}
	held := p.turns
	lapse := time.AfterFunc(clientLapse, func() { p.gate.leave(held) })
	n, err := read()
	if p.left -= int64(n); !lapse.Stop() {
		p.turns = 0
	}
	switch {
	case err != nil || n == 0:
		return false, err
	case p.turns > 0:
		p.turns--
		return true, nil
	}
	err = p.gate.enter(ctx, 1)
	return err == nil, err
}

func (p *pass) close() {
	if p.turns > 0 {
		p.gate.leave(p.turns)
		p.turns = 0
	}
}
