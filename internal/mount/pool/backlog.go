package pool

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"shoal/internal/nfsclient"
)

// A bulk call is a long READ or WRITE. While a front-end is prompt, it gets those whose affinity prefers it.
// Otherwise they go wherever the mount expects the shortest wait, judging by its own recent calls.
// A wrong guess sends nothing twice, and only picks another front-end that is as good.
//
// A call that is stuck on a crawling link is withdrawn: its connection is reset, and it goes elsewhere.
// That wastes what had been sent, and gains nothing if the call was waiting for a slow enclosure.
// So it must be far later than any recent call on the other links, and withdrawals are rationed.

// ErrOverdue fails the calls that are withdrawn, together with nfsclient.ErrBroken. Their front-end may yet carry them out.
var ErrOverdue = errors.New("its calls were overdue, and have been withdrawn")

// A direction is that of a bulk call's bytes.
type direction int

const (
	reading direction = iota
	writing
)

const (
	// A call is bulk from the size at which a front-end has it wait for the memory of large ones, and the calls behind it too.
	bulkRead, bulkWrite = 511 << 10, 63 << 10

	// A link is prompt while its bulk calls take less than promptWithin.
	promptWithin = 100 * time.Millisecond
	// backlogMemory is how long an answer speaks for a link that has since been idle.
	backlogMemory = 6 * time.Second
	// A link is behind if its calls are late, and take behindBy times as long as those of the median link.
	behindBy = 1.6

	// A link's calls are overdue once it has answered none for overdueAfter, and for overdueBy times
	// as long as the slowest of the last recentAnswers answers on other links has taken.
	overdueAfter  = time.Second
	overdueBy     = 3
	recentAnswers = 32
	// A mount may withdraw maxRation calls at first, and earns one more by each answersPerWithdrawal answers.
	maxRation            = 32
	answersPerWithdrawal = 16
)

func bulkOf(call *nfsclient.Call) (_ direction, isBulk bool) {
	if call.Payload != nil {
		return writing, call.Payload.Size() >= bulkWrite && !call.IsAppend
	}
	return reading, len(call.Sink) >= bulkRead
}

// A backlog is the record of one link's bulk calls in one direction. It is under the pool's lock.
type backlog struct {
	calls int // that have no answer yet
	// took is a moving average of the time to an answer, and ahead of how many other calls the link had when that one began.
	took       time.Duration
	ahead      float64
	answeredAt time.Time
	// owedSince is when the link last answered, or began to owe an answer.
	owedSince time.Time
}

// delay returns how long a call takes. isKnown is false for a link that has been idle for long.
func (b *backlog) delay(now time.Time) (delay time.Duration, isKnown bool) {
	if now.Sub(b.answeredAt) < backlogMemory {
		delay, isKnown = b.took, true
	}
	if b.calls > 0 {
		delay = max(delay, now.Sub(b.owedSince))
	}
	return delay, isKnown || delay > lateAfter
}

// A history has the latest answers of all the links in one direction. It is under the pool's lock.
type history struct {
	answers [recentAnswers]answer
	next    int
	// spent is the part of maxRation that has been used.
	spent float64
}

type answer struct {
	link  *Link
	began time.Time
	took  time.Duration
}

// beginBulk counts a call until the function that it returns is called.
func (l *Link) beginBulk(d direction) (end func(isAnswered bool)) {
	p, b, began := l.pool, &l.backlogs[d], time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.calls == 0 {
		b.owedSince = began
	}
	ahead := float64(b.calls)
	b.calls++
	return func(isAnswered bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		b.calls--
		if isAnswered {
			b.ahead = (b.ahead + ahead) / 2
			l.noteBulk(d, time.Since(began))
			p.histories[d].add(answer{l, began, time.Since(began)})
		}
	}
}

// noteBulk needs the pool's lock.
func (l *Link) noteBulk(d direction, took time.Duration) {
	b := &l.backlogs[d]
	if time.Since(b.answeredAt) >= backlogMemory {
		b.took = took
	}
	b.took = (b.took + took) / 2
	b.answeredAt = time.Now()
	b.owedSince = b.answeredAt
	l.slowness, l.slownessAt = 1, b.answeredAt
	if b.took > lateAfter {
		l.slowness = float64(b.took) / float64(max(l.pool.usualDelay(d, b.answeredAt, nil), lateAfter))
	}
}

// expectedDelay also answers for a link that has been idle. It needs the pool's lock.
func (l *Link) expectedDelay(d direction, now time.Time, usual time.Duration) time.Duration {
	delay, isKnown := l.backlogs[d].delay(now)
	switch {
	case isKnown:
		return delay
	case l.slowness > behindBy && now.Sub(l.slownessAt) < avoidFor:
		return max(delay, time.Duration(l.slowness*float64(usual)))
	}
	return max(delay, usual)
}

func (h *history) add(a answer) {
	h.answers[h.next] = a
	h.next = (h.next + 1) % recentAnswers
	h.spent = max(h.spent-1.0/answersPerWithdrawal, 0)
}

// PickForWrite is Pick for a WRITE of so many bytes. left, if not nil, is a link that was found Behind.
func (p *Pool) PickForWrite(ctx context.Context, affinity Affinity, size int, left *Link) (*Link, error) {
	if size < bulkWrite {
		return p.Pick(ctx, affinity)
	}
	return p.pickForBulk(ctx, affinity, writing, left)
}

// pickForBulk returns the link that is to be left only if there is no other.
func (p *Pool) pickForBulk(ctx context.Context, affinity Affinity, d direction, left *Link) (*Link, error) {
	preferred, err := p.Pick(ctx, affinity)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	usual := p.usualDelay(d, now, nil)
	if preferred != left && preferred.expectedDelay(d, now, usual) < promptWithin {
		return preferred, nil
	}
	best, bestScore, leastWait := preferred, uint64(0), math.Inf(1)
	for _, l := range p.links {
		if l == left || !l.isWanted() {
			continue
		}
		// One lucky answer must not draw all the calls. The delay is squared, or a slow link
		// would get a call whenever it had none. What the mount's own queue added to it is taken out.
		b, delay := &l.backlogs[d], max(l.expectedDelay(d, now, usual), usual/2, promptWithin).Seconds()
		wait := delay * delay * float64(1+b.calls) / (1 + b.ahead)
		if score := p.preference(l, affinity); wait < leastWait || (wait == leastWait && score > bestScore) {
			best, bestScore, leastWait = l, score, wait
		}
	}
	return best, nil
}

// usualDelay returns the median of the links but one, or 0 if nothing is known of any. It needs p.mu.
func (p *Pool) usualDelay(d direction, now time.Time, except *Link) time.Duration {
	delays := make([]time.Duration, 0, 128)
	for _, l := range p.links {
		if delay, isKnown := l.backlogs[d].delay(now); isKnown && l != except {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// A Pace says how a link is getting on with its bulk writes.
type Pace int

const (
	Prompt Pace = iota
	// Late means that writes queue, but no worse than elsewhere. More at once would only lengthen the queue.
	Late
	// Behind means that a file should go on through another link. One that has nothing to compare
	// its link with is told so too, and so finds out whether all are late.
	Behind
)

// WritePace returns the link's.
func (l *Link) WritePace() Pace {
	if !l.TakesNewCalls() {
		return Behind
	}
	p := l.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	delay, _ := l.backlogs[writing].delay(now)
	isOther := func(other *Link) bool { return other != l && other.isWanted() }
	switch {
	case delay <= lateAfter || p.options.IgnoresSilence:
		return Prompt
	case float64(delay) > behindBy*float64(p.usualDelay(writing, now, l)) && slices.ContainsFunc(p.links, isOther):
		return Behind
	}
	return Late
}

// claimOverdue reports whether the link's calls are to be withdrawn, and if so charges for that.
func (l *Link) claimOverdue(d direction) bool {
	p, b := l.pool, &l.backlogs[d]
	p.mu.Lock()
	defer p.mu.Unlock()
	h, silence := &p.histories[d], time.Since(b.owedSince)
	if b.calls == 0 || silence < overdueAfter || h.spent >= maxRation {
		return false
	}
	isOvertaken := false
	for _, a := range h.answers {
		if a.link == nil || a.link == l {
			continue
		}
		if overdueBy*a.took > silence {
			return false
		}
		isOvertaken = isOvertaken || a.began.After(b.owedSince)
	}
	if isOvertaken {
		h.spent += float64(b.calls)
		b.took, b.ahead = silence, 0
		l.noteBulk(d, silence)
	}
	return isOvertaken
}
