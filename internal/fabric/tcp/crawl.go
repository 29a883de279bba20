package tcp

// New transfers avoid a server whose link crawls (choice.go), but those that it has been given
// would still take seconds. So it is given up, as a silent one is, and they go through the other.
//
// A slow transfer does not show that the server is to blame: it may wait for a drive, or for a link
// that both servers share. So both are put to a trial (trial.go), which waits for no drive.

import (
	"errors"
	"time"
)

const (
	// A server is suspected once a transfer has taken crawlTime, and crawls if its trial does too.
	crawlTime = 3 * quickTransfer
	// For crawlMemory after that, it gets large transfers only if no other server is up.
	crawlMemory = 30 * time.Second
)

var errCrawls = errors.New("it carries large transfers far more slowly than the other server does")

// slowness returns how long the lane's outstanding transfers seem to take.
func (load *laneLoad) slowness() time.Duration {
	if load.bytes.Load() == 0 {
		return 0
	}
	ended, busyFrom := time.Duration(load.lastEnded.Load()), time.Duration(load.busyFrom.Load())
	if ended < busyFrom {
		return uptime() - busyFrom
	}
	return max(uptime()-ended, time.Duration(load.lastTook.Load()))
}

func (load *laneLoad) isQuick() bool {
	return load.slowness() < quickTransfer && time.Duration(load.lastTook.Load()) < quickTransfer
}

// lookForCrawl is called at each tick.
func (p *path) lookForCrawl() {
	l := p.link
	server, found := l.otherServer(p.server)
	other := l.paths[server].Load()
	if !found || other == nil {
		return
	}
	for _, kind := range [...]laneKind{bulkWriteLane, bulkReadLane} {
		isSuspect := p.lanes[kind].load.slowness() >= crawlTime && other.lanes[kind].load.isQuick()
		if !isSuspect || !p.timing.CompareAndSwap(false, true) {
			continue
		}
		go func() {
			if p.crawlsBeside(server, kind) {
				l.crawlsUntil[p.server].Store(int64(uptime() + crawlMemory))
				l.favourite.Store(uint32(server))
				p.fail(errCrawls)
			}
			time.AfterFunc(raceRest, func() { p.timing.Store(false) })
		}()
	}
}

// crawlsBeside blames a server only if the other is quick both before and after its trial.
func (p *path) crawlsBeside(other int, kind laneKind) bool {
	l := p.link
	crawlTrials.Inc()
	if !l.passesTrialOn(kind, other, quickTransfer) {
		return false
	}
	if l.hasLatelyCrawled(uint32(other)) {
		l.crawlsUntil[other].Store(0) // This server may be slow only because it has had the work of both.
		return false
	}
	return !l.passesTrialOn(kind, p.server, crawlTime) && l.passesTrialOn(kind, other, quickTransfer)
}

func (l *link) hasLatelyCrawled(server uint32) bool {
	until := time.Duration(l.crawlsUntil[server].Load())
	return until != 0 && uptime() < until
}
