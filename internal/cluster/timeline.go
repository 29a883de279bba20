package cluster

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A session knows the enclosures' time only to within half a round trip. Requests must be put in
// order all the same, so the time that it gives out obeys three rules:
//
//  1. It is the latest that the enclosures' time can be.
//  2. It rises with the local clock, and a correction does not alter the past. So the events of one
//     session are in exact order, however great its doubt.
//  3. A change is acked only once the times that it wrote have surely passed: see UntilPast. So
//     whatever follows an ack has a later time, in every session.
//
// The third is Spanner's commit wait. It seldom takes any time, since the commit is a round trip too.

// harmlessDoubt is left out of rules 1 and 3. Two clocks that are each out by that differ by less than a change takes.
const harmlessDoubt = 200 * time.Microsecond

// A timeline turns uptimes into the times that a session gives out.
type timeline struct {
	mu          sync.RWMutex
	corrections []correction // by uptime, and never none
}

// maxCorrections covers more than a minute's probes. An earlier uptime is dated by the first that is left.
const maxCorrections = 1024

// A correction changes the offset, which is the time at an uptime of 0 in Unix nanoseconds.
// To lose time, the timeline runs at half speed.
type correction struct {
	at       time.Duration // the uptime
	from, to int64
}

func (c correction) offsetAt(uptime time.Duration) int64 {
	if uptime <= c.at {
		return c.from
	}
	return max(c.to, c.from-int64(uptime-c.at)/2)
}

// at returns Unix nanoseconds.
func (t *timeline) at(uptime time.Duration) int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	next := len(t.corrections)
	if uptime <= t.corrections[next-1].at {
		next, _ = slices.BinarySearchFunc(t.corrections, uptime, func(c correction, at time.Duration) int { return cmp.Compare(c.at, at) })
	}
	return t.corrections[max(next-1, 0)].offsetAt(uptime) + int64(uptime)
}

// restart forgets the past. It is for a clock that is first set, or has leapt.
func (t *timeline) restart(offset int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.corrections = []correction{{from: offset, to: offset}}
}

// correct reads the uptime under the lock, so that no later one can have been dated already.
func (t *timeline) correct(offset int64, uptime func() time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.corrections[len(t.corrections)-1]
	if offset == last.to {
		return
	}
	now := uptime()
	t.corrections = append(t.corrections, correction{at: now, from: last.offsetAt(now), to: offset})
	t.corrections = t.corrections[max(len(t.corrections)-maxCorrections, 0):]
}

// TimeAt returns the cluster's time at a past reading of time.Now.
func (s *Session) TimeAt(local time.Time) time.Time {
	return time.Unix(0, s.clock.given.at(local.Sub(s.clock.start)))
}

// UntilPast returns how long it may take the enclosures' clocks to reach a time that Now has given.
func (s *Session) UntilPast(t time.Time) time.Duration {
	// Only clocks that have been put back take longer, and no wait is a cure for that.
	const longest = leastLeap + 2*maxClockError
	uptime := s.clock.uptime()
	earliest := s.clock.earliest.Load() + int64(uptime)
	// A commit that ends during the wait no longer makes up for two clocks' harmless doubt.
	ahead := time.Duration(s.clock.given.at(uptime) - earliest)
	wait := time.Duration(t.UnixNano()-earliest) + min(ahead, 2*harmlessDoubt)
	return min(max(wait, 0), longest)
}

// ClockLead returns how far ahead of Now a time can be, although another session has seen it pass.
// That one may have heard from other enclosures, whose clocks are faster.
func (s *Session) ClockLead() time.Duration {
	return 2*harmlessDoubt + time.Duration(s.clock.spread.Load())
}
