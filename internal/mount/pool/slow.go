package pool

import (
	"slices"
	"time"

	"shoal/internal/nfsclient"
)

// A front-end may answer too often to be given up, and still hold up a whole job: it stutters, or its link is throttled.
// So one whose calls are late for long is avoided for a while, unless too many others are late too. Reads, writes and pings
// are each compared with their own kind, since a checkpoint makes all writes late and no reads.
//
// An avoided link takes no new calls, but ends those that it has. To give it up would be quicker. But its changes would all
// be sent again, and a wrong verdict would then add to an overload.

// A call is late if it takes over lateAfter.
const lateAfter = 250 * time.Millisecond

const (
	// A link is slow once late calls have been waiting for slowAfter in all, with no break of over lateGap.
	slowAfter = 750 * time.Millisecond
	lateGap   = time.Second
	// Another link that is late too counts as better if the slow one takes slowerBy times as long.
	slowerBy = 4
)

// avoidFor is how long a verdict lasts.
const avoidFor = 30 * time.Second

// A lateness is the record of one kind of call on one link. It is under the pool's lock.
type lateness struct {
	// waited is the time in which some late call has been waiting, since the last break. The latest ended at lateUntil.
	waited    time.Duration
	lateUntil time.Time
	took      time.Duration // by that call
	// slowAt is when the link was last found slow.
	slowAt time.Time
}

// add takes in a late call, and reports whether the link is slow.
func (l *lateness) add(began, ended time.Time) (isSlow bool) {
	if began.Sub(l.lateUntil) > lateGap {
		l.waited = 0
	}
	l.took = ended.Sub(began)
	l.waited += min(l.took, ended.Sub(l.lateUntil))
	l.lateUntil = ended
	if l.waited < slowAfter {
		return false
	}
	l.waited = 0
	l.slowAt = ended
	return true
}

func (l *lateness) isRecent() bool {
	return time.Since(l.lateUntil) < lateGap || time.Since(l.slowAt) < avoidFor
}

// noteAnswerTo is for each call that a link has answered. An append may have waited for other mounts' appends, as it would anywhere.
func (l *Link) noteAnswerTo(call *nfsclient.Call, began time.Time) {
	if !call.IsAppend {
		l.noteAnswer(l.channelFor(call), began)
	}
}

// noteAnswer is for each answer whose time says something of the link.
func (l *Link) noteAnswer(c *channel, began time.Time) {
	if time.Since(began) <= lateAfter {
		c.promptAt.Store(&began)
		return
	}
	if c == &l.calls || c == &l.upkeep {
		return // Many of those wait for their file, and would do so anywhere.
	}
	p := l.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.late.add(began, time.Now()) {
		p.judge(l, slices.Index(l.channels(), c))
	}
}

// judge is for a link that has been found slow at the kind of call whose channel has that index. It needs p.mu.
func (p *Pool) judge(suspect *Link, kind int) {
	slow := suspect.channels()[kind]
	var alike []*channel
	var better int
	for _, other := range p.links {
		switch c := other.channels()[kind]; {
		case c == slow:
		case c.late.isRecent() && c.late.took*slowerBy > slow.late.took:
			alike = append(alike, c)
		case c.late.isRecent() || isWithinVerdict(c.promptAt.Load()):
			better++
		}
	}
	if isOverload := 2*len(alike) > better; isOverload {
		for _, c := range append(alike, slow) {
			c.avoidedAt.Store(nil)
		}
		return
	}
	if len(p.links) == 1 {
		return
	}
	if !suspect.isAvoided() {
		p.options.Logger.Warn("a front-end is slow; new calls go to the others", "frontend", suspect.address, "for", avoidFor)
	}
	slow.avoidedAt.Store(new(time.Now()))
}

func isWithinVerdict(t *time.Time) bool { return t != nil && time.Since(*t) < avoidFor }

func (l *Link) isAvoided() bool {
	return slices.ContainsFunc(l.channels(), func(c *channel) bool { return isWithinVerdict(c.avoidedAt.Load()) })
}

// TakesNewCalls is false for a link that has ended, or that is slow while there is a better one.
func (l *Link) TakesNewCalls() bool {
	if l.life.Err() != nil {
		return false
	}
	if !l.isAvoided() {
		return true
	}
	links, _ := l.pool.current()
	return !slices.ContainsFunc(links, (*Link).isWanted)
}

func (l *Link) isWanted() bool { return l.life.Err() == nil && !l.isAvoided() }
