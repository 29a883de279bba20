package tcp

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

const (
	// The pause between attempts to bring a path up doubles between these.
	minRedialPause = 10 * time.Millisecond
	maxRedialPause = 200 * time.Millisecond
	// trialTimeout bounds one such attempt. It is short because after a
	// partition a fresh connection succeeds sooner than the kernel's retries.
	trialTimeout = 2 * time.Second
	// A probe checks the paths that it does not take, unless they have been heard
	// from within recentlyHeard. Otherwise each probe would cost three messages.
	recentlyHeard = 500 * time.Millisecond
)

// A path is one spell of using a server. Once down, it stays down.
type path struct {
	link   *link
	server int
	lanes  [laneKinds]lane
	ctx    context.Context // ends when the path goes down
	stop   context.CancelFunc

	pinging   atomic.Bool
	examining atomic.Bool  // see trial.go
	timing    atomic.Bool  // see crawl.go
	heardAt   atomic.Int64 // the uptime of the last tick in which bytes arrived; 0 for never

	// The watch's own.
	silence      int    // ticks spent waiting without hearing anything
	echoesBefore uint64 // the link's echoes when this silence began
}

func (l *link) newPath(server int) *path {
	p := &path{link: l, server: server, echoesBefore: l.echoes.Load()}
	p.ctx, p.stop = context.WithCancel(context.Background())
	for kind := range p.lanes {
		p.lanes[kind].init(p, laneKind(kind))
	}
	return p
}

// ping sends a request that the enclosure answers at once, and waits for it.
func (p *path) ping() error {
	op := fabric.Op{Verb: wire.Ping, Urgent: true}
	var done sync.WaitGroup
	done.Add(1)
	if !p.lanes[urgentLane].enqueue(call{op: &op, done: &done}) {
		return fabric.ErrUnreachable
	}
	p.link.startWatch()
	done.Wait()
	return op.Err
}

// pingAll makes sure that a ping is outstanding on every path that is up.
func (l *link) pingAll() {
	for i := range l.paths {
		if p := l.paths[i].Load(); p != nil {
			p.startPing()
		}
	}
}

// pingUnused pings the paths that have not been heard from lately, since a server
// that nobody uses could otherwise freeze unnoticed.
func (l *link) pingUnused() {
	for i := range l.paths {
		p := l.paths[i].Load()
		if p == nil {
			continue
		}
		heardAt := time.Duration(p.heardAt.Load())
		if heardAt == 0 || uptime()-heardAt > recentlyHeard {
			p.startPing()
		}
	}
}

// startPing sends a ping, unless one is outstanding.
func (p *path) startPing() {
	if p.pinging.CompareAndSwap(false, true) {
		go func() {
			if p.ping() == nil {
				p.link.echoes.Add(1)
			}
			p.pinging.Store(false)
		}()
	}
}

// fail takes p down, if it is not down yet.
func (p *path) fail(cause error) {
	l := p.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.ctx.Err() != nil {
		return
	}
	if !incurable(l.cause) || incurable(cause) {
		l.cause = fmt.Errorf("server %s: %w", l.servers[p.server], cause)
	}
	l.takeDown(p)
}

func incurable(err error) bool {
	return errors.Is(err, fabric.ErrWrongKey) || errors.Is(err, fabric.ErrVersion)
}

// takeDown stops p's lanes, which then reroute their calls. It needs l.mu.
func (l *link) takeDown(p *path) {
	p.stop()
	if l.paths[p.server].CompareAndSwap(p, nil) && !l.isClosed() {
		failovers.Inc()
		clear(l.refused) // A server that refused earlier may be back by now.
		go l.revive(p.server)
	}
}

// revive tries new paths through a server until the enclosure answers on one.
func (l *link) revive(server int) {
	wentDown := uptime()
	for pause := minRedialPause; ; pause = min(2*pause, maxRedialPause) {
		select {
		case <-l.closed:
			return
		case <-time.After(pause):
		}
		p := l.newPath(server)
		timeout := time.AfterFunc(trialTimeout, func() { p.fail(errSilent) })
		err := p.ping()
		if isPrompt := timeout.Stop(); err != nil && isPrompt && uptime()-wentDown >= restartTime {
			l.noteRefusal(server)
		}
		if err == nil && l.isFitToReturn(server) && l.admit(p) {
			return
		}
		p.stop()
	}
}

func (l *link) bringUp(p *path) bool {
	l.mu.Lock()
	if l.isClosed() || p.ctx.Err() != nil {
		l.mu.Unlock()
		return false
	}
	l.paths[p.server].Store(p)
	clear(l.refused)
	parked := l.parked
	l.parked, l.cause, l.verdict = nil, nil, nil
	l.mu.Unlock()
	for _, c := range parked {
		l.route(c)
	}
	return true
}
