package cluster

import (
	"slices"
	"time"
)

const (
	// usualSilence is how much of a gap between heartbeats is no outage.
	usualSilence = 2 * maxBeatInterval
	maxOutages   = 64
	// reconnectTime is how long clients get to find a front-end that has joined.
	reconnectTime = 5 * time.Second
)

// A gap is a span of uptime in which some clients may have had no service.
type gap struct{ from, to time.Duration }

// outages are the latest that a session has seen end, in order. They do not overlap.
type outages []gap

// with returns them with one more, which is the last to end.
func (all outages) with(o gap) outages {
	if o.from >= o.to {
		return all
	}
	for len(all) > 0 && all[len(all)-1].to >= o.from {
		o.from = min(o.from, all[len(all)-1].from)
		all = all[:len(all)-1]
	}
	return append(slices.Clone(all[max(0, len(all)-maxOutages+1):]), o)
}

// withSilence returns the session's outages, and the present gap between its heartbeats. The caller holds s.mu.
func (s *Session) withSilence(now time.Duration) outages {
	return s.outages.with(gap{s.heart.touched + usualSilence, now})
}

// noteGroups records an outage when a group can be used again. One that never
// can is none, or it would stop every grace for good. The caller holds s.mu.
func (s *Session) noteGroups(m *Map) {
	now := s.clock.uptime()
	for id, g := range m.Groups {
		since, wasAway := s.groupsAway[GroupID(id)]
		switch isAway := !m.Usable(g); {
		case isAway && !wasAway:
			s.groupsAway[GroupID(id)] = now
		case wasAway && !isAway:
			delete(s.groupsAway, GroupID(id))
			s.outages = s.outages.with(gap{since, now})
		}
	}
}

// ServedWithin returns for how much of the last d the cluster has served, as far as the session
// knows. A grace must go by that, since its holder cannot be heard during an outage.
//
// The whole cluster may have been down before the session joined. So a front-end counts that time only
// once it has served for reconnectTime. If it never did, short sessions would never see a grace end.
func (s *Session) ServedWithin(d time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.uptime()
	if age := now - s.joined; s.IsFrontend() && s.servedBefore(now, age) < reconnectTime {
		d = min(d, age)
	}
	return s.servedBefore(now, d)
}

// servedBefore returns d, less the outages in that much time before now. The caller holds s.mu.
func (s *Session) servedBefore(now, d time.Duration) time.Duration {
	from := now - d
	for _, o := range s.withSilence(now) {
		d -= max(o.to-max(o.from, from), 0)
	}
	return d
}
