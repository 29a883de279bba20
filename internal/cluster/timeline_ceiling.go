package cluster

import (
	"context"
	"time"
)

// A wrong clock can usually only get a request refused. Whoever acks one because it came before another session's
// change needs more: a time that the other's clock cannot have passed, even if the enclosures' clocks have been set.
//
//	If they were      the other session may be ahead because    so the ceiling is no lower than
//	put forward       it has noticed sooner                     what the enclosures say when asked afresh
//	put back a little it has not noticed, or wrote before       any offset that this session has lately had
//
// After a leap, and at its start, a session does not know what the clocks said before. It then has no ceiling for a while.

// clockMemory is longer than a live session can keep to clocks that have been put back. It notices within
// maxProbeInterval. It then waits out a step of up to evictAfter, or else it ends, and is evicted.
const clockMemory = maxProbeInterval + evictAfter + longestUnseenPause

// ClockCeiling returns a time later than any that another session can have seen pass, by a past reading of time.Now.
// It returns the zero time if it cannot tell. It takes a round trip.
func (s *Session) ClockCeiling(ctx context.Context, other SessionID, at time.Time) (time.Time, error) {
	if err := s.CheckClock(ctx, time.Now()); err != nil {
		return time.Time{}, err
	}
	uptime := at.Sub(s.clock.start)
	highest, unbrokenSince := s.clock.given.highestSince(uptime - clockMemory)
	hasSeenItsWholeLife := other >= s.ID() && s.LastLeap() == nil
	hasSeenEnough := unbrokenSince < uptime-clockMemory && !s.Map().Evicted(other)
	if s.isolated() != nil || !(hasSeenItsWholeLife || hasSeenEnough) {
		return time.Time{}, nil
	}
	// A round trip is part of the answer that was asked for, and the other's change has taken one too.
	asked := s.clock.highestAsked.Load() - int64(2*harmlessDoubt)
	return time.Unix(0, max(highest, asked)+s.clock.spread.Load()+int64(uptime)), nil
}

// highestSince returns the highest offset from an uptime on, and the uptime at which the timeline last forgot its past.
func (t *timeline) highestSince(uptime time.Duration) (offset int64, unbrokenSince time.Duration) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for i := len(t.corrections) - 1; i >= 0; i-- {
		c := t.corrections[i]
		offset = max(offset, c.offsetAt(uptime), c.to)
		if c.at <= uptime {
			break
		}
	}
	return offset, t.corrections[0].at
}
