package cluster

import (
	"context"
	"slices"
	"time"
)

const (
	// A smaller change of the enclosures' time may only be a change of which is the median.
	leastLeap = 2 * MaxClockSkew
	// A session that is paused for longer than longestUnseenPause is evicted.
	longestUnseenPause = 10 * time.Second
)

// A Leap is a jump of the enclosures' time against the local clock. Either their clocks
// have been set, or this machine has been paused, and its clock has stood still.
type Leap struct {
	// Requests that seem to arrive before until may have been sent as early as since.
	since, until time.Time
}

// Backdate returns the earliest time at which a request can have arrived, had the machine not been
// paused. A client that got no answer for so long may wait as long again before it retransmits.
func (l *Leap) Backdate(arrived time.Time) time.Time {
	if l != nil && arrived.Before(l.until) && arrived.After(l.since) {
		return l.since
	}
	return arrived
}

// Since returns the earliest time at which the machine can have been paused, had its clock run on.
// It returns the zero time if l is nil, or is a leap backwards.
func (l *Leap) Since() time.Time {
	if l == nil {
		return time.Time{}
	}
	return l.since
}

// lookForLeap is called with c.mu held, before the clock is adjusted. It counts inexact samples
// too: the answers to a machine that has just woken are slow, and must show the leap all the same.
func (c *clock) lookForLeap(uptime time.Duration) {
	var offsets []int64
	for _, s := range c.samples {
		if s.doubtAt(uptime)-s.doubt <= maxClockError {
			offsets = append(offsets, s.offset)
		}
	}
	if len(offsets) == 0 {
		return
	}
	slices.Sort(offsets)
	by := time.Duration(offsets[len(offsets)/2] - c.middle)
	c.middle += int64(by)
	now, pause := c.start.Add(uptime), min(by, longestUnseenPause)
	switch {
	case !c.agreed:
	case by > leastLeap:
		c.leap.Store(&Leap{since: now.Add(-pause - maxProbeInterval), until: now.Add(pause + time.Second)})
	case by < -leastLeap:
		c.leap.Store(new(Leap))
	}
}

// LastLeap returns the latest leap that the session has found, or nil.
func (s *Session) LastLeap() *Leap { return s.clock.leap.Load() }

// ClockCheckedSince reports whether CheckClock would return at once.
func (s *Session) ClockCheckedSince(t time.Time) bool {
	return time.Duration(s.clock.checked.Load()) >= t.Sub(s.clock.start)
}

// CheckClock returns once LastLeap shows any leap from before t. Callers share their probes.
func (s *Session) CheckClock(ctx context.Context, t time.Time) error {
	for !s.ClockCheckedSince(t) {
		select {
		case s.checking <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		m, answered := s.Map(), s.ClockCheckedSince(t)
		if !answered {
			answered = s.askTheTime(ctx, m)
		}
		<-s.checking
		if !answered {
			if err := s.Await(ctx, m, errClockUnknown); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Session) askTheTime(ctx context.Context, m *Map) bool {
	began, enclosures := s.clock.uptime(), m.inUse().list()
	ask := func(e EnclosureID) (bool, error) { _, err := s.probe(e); return true, err }
	areMost := func(answers map[EnclosureID]bool) bool { return 2*len(answers) > len(enclosures) }
	if answers, _ := gather(ctx, enclosures, ask, areMost); !areMost(answers) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.takeStock()
	s.clock.checked.Store(int64(began))
	return true
}
