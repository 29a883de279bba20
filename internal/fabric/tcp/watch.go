package tcp

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"shoal/internal/fabric"
)

// Silence is counted in ticks that this process was running for, not by the
// clock, so a front-end that wakes from a pause blames nobody for it. Pings are
// answered by the enclosure without touching a drive, so a slow drive is not
// silence. A path is given up early only for another that answers: when all are
// quiet, the likelier cause is a busy enclosure, and resending would add to it.
const (
	tick = 50 * time.Millisecond

	pingAfter        = 2   // ticks
	failOverAfter    = 8   // if another path answers
	unreachableAfter = 22  // if none does, and the link has been steady: see patience.go
	laneStuckAfter   = 600 // one lane alone; longer than an enclosure waits for a drive

	// Hearing from another path is not enough. On a congested network, that may be the
	// answer to something sent long before; and when a stalled enclosure resumes, one path
	// is bound to be heard first. So other paths must answer failOverEchoes pings, one after
	// another, during the silence. That takes longer the longer a round trip is.
	failOverEchoes = 4
)

// briefSilence is the least that Options.OnSilence hears of. It may be only a slow drive.
const briefSilence = 40 * time.Millisecond

var errSilent = errors.New("no answer")

var processStart = time.Now()

func uptime() time.Duration { return time.Since(processStart) }

func (l *link) startWatch() {
	if !l.watching.Load() && l.watching.CompareAndSwap(false, true) {
		go l.watch()
	}
}

// watch runs while any call is outstanding, and acts on silence.
func (l *link) watch() {
	silence := 0 // of all paths together
	for {
		// All links tick at the same moments, so that one wake-up serves them all.
		time.Sleep(tick - uptime()%tick)
		runtime.Gosched() // queue for a processor as the lanes' readers must

		if l.listen() {
			l.patience.note(silence, uptime())
			silence = 0
		} else {
			silence++
		}
		if silence >= pingAfter && l.onSilence != nil {
			l.onSilence(time.Duration(silence-1) * tick) // Its calls may be parked, and so on no lane.
		}
		if silence >= l.patience.limit(uptime()) {
			l.patience.note(silence, uptime())
			l.giveUp()
			silence = 0
		}
		if l.busy() {
			continue
		}
		// A call that arrives now either sees the flag clear, or is seen here.
		l.watching.Store(false)
		if !l.busy() || !l.watching.CompareAndSwap(false, true) {
			return
		}
	}
}

// listen accounts for one tick, and reports whether any path was heard in it.
func (l *link) listen() (heard bool) {
	var quietest *path
	for i := range l.paths {
		p := l.paths[i].Load()
		if p == nil {
			continue
		}
		heard = p.listen() || heard
		p.lookForCrawl()
		if quietest == nil || p.silence > quietest.silence {
			quietest = p
		}
	}
	switch {
	case quietest == nil || quietest.silence < pingAfter:
	case quietest.silence >= failOverAfter && l.echoes.Load()-quietest.echoesBefore >= failOverEchoes:
		quietest.fail(errSilent)
	default:
		l.pingAll()
	}
	return heard
}

func (p *path) listen() (heard bool) {
	waiting := false
	for i := range p.lanes {
		ln := &p.lanes[i]
		laneHeard, laneWaiting := ln.heard.Swap(false), ln.outstanding.Load() > 0
		heard, waiting = heard || laneHeard, waiting || laneWaiting
		if laneWaiting {
			ln.reportSilence(uptime())
		}
		if ln.silence++; laneHeard || !laneWaiting {
			ln.silence = 0
		} else if ln.silence >= laneStuckAfter {
			p.fail(errSilent)
		} else if ln.silence >= laneDoubtedAfter {
			p.startExamination()
		}
	}
	if heard {
		p.heardAt.Store(int64(uptime()))
	}
	if p.silence++; heard || !waiting {
		p.silence = 0
		p.echoesBefore = p.link.echoes.Load()
	}
	return heard
}

// reportSilence is called for a lane that awaits an answer, or has until now.
func (ln *lane) reportSilence(now time.Duration) {
	report := ln.path.link.onSilence
	length := now - time.Duration(ln.quietFrom.Load())
	if report != nil && length >= briefSilence {
		report(length)
	}
}

func (l *link) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.paths {
		if p := l.paths[i].Load(); p != nil {
			for kind := range p.lanes {
				if p.lanes[kind].outstanding.Load() > 0 {
					return true
				}
			}
		}
	}
	return len(l.parked) > 0
}

func (l *link) giveUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.condemnForCause()
}

// condemnForCause needs l.mu.
func (l *link) condemnForCause() {
	if l.cause == nil {
		l.condemn(fabric.ErrUnreachable)
	} else {
		l.condemn(fmt.Errorf("%w: %w", fabric.ErrUnreachable, l.cause))
	}
}
