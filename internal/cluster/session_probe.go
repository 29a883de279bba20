package cluster

import (
	"context"
	"slices"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/pace"
)

const (
	// Together the sessions probe each enclosure about once in probeShare,
	// however many they are. What one of them finds, the rest check at once.
	probeShare       = 60 * time.Millisecond
	minProbeInterval = 250 * time.Millisecond
	// A session probes each enclosure at least once in maxProbeInterval, but those
	// that are well no more often than one in probeSpacing.
	maxProbeInterval = 4 * time.Second
	probeSpacing     = time.Second / 6
	// probeGap is the least time between probes that failing Ops ask for.
	probeGap = 20 * time.Millisecond
	// An enclosure is missed once a probe has waited for lateProbe, and until it has failed
	// for longMissed. By then the cluster has gone on without it, or without the session.
	lateProbe  = 250 * time.Millisecond
	longMissed = 10 * time.Second
)

// A sighting is the outcome of the latest probe of an enclosure.
type sighting struct {
	report fabric.Report
	err    error
	asked  time.Duration // uptimes
	since  time.Duration // when err last came or went
	// hungSince is when report.Hung last changed.
	hungSince time.Duration
}

// startProbers starts one for each enclosure from the given one on.
func (s *Session) startProbers(from int) {
	for id, r := range s.current.Load().routes[from:] {
		s.workers.Go(func() { s.keepProbing(EnclosureID(from+id), r.doubt) })
	}
}

func (s *Session) keepProbing(e EnclosureID, doubt signal) {
	for {
		m := s.Map()
		if len(m.Enclosures[e].Servers) == 0 {
			return
		}
		if doubt.wait(s.life, s.untilProbe(m, e)) != nil {
			return
		}
		s.noteAwaited(e, s.clock.uptime())
		_, _ = s.probe(e) // which records the outcome
		s.noteAwaited(e, 0)
		if pace.Sleep(s.life, probeGap) != nil {
			return
		}
	}
}

func (s *Session) noteAwaited(e EnclosureID, since time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaited[e] = since
}

// MissesAnEnclosure reports whether one has just fallen silent, so that requests may be stuck on it.
func (s *Session) MissesAnEnclosure() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.uptime()
	for e, awaited := range s.awaited {
		seen := s.sightings[e]
		isLate := seen.err == nil && awaited != 0 && now-awaited >= lateProbe
		if isLate || (seen.err != nil && now-seen.since < longMissed) {
			return true
		}
	}
	return false
}

// untilProbe returns the wait for an enclosure's next probe. Probes that are far apart
// are spread evenly, so that the session is never long without hearing some clock.
func (s *Session) untilProbe(m *Map, e EnclosureID) time.Duration {
	interval := s.probeInterval(m, e)
	if interval <= maxProbeInterval {
		return s.rng.around(interval)
	}
	phase := interval * time.Duration(e) / time.Duration(len(m.Enclosures))
	return interval - (s.clock.uptime()+phase)%interval
}

// probeInterval is how long an enclosure is left alone, unless there is a doubt.
func (s *Session) probeInterval(m *Map, e EnclosureID) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Any other session that finds a drive lost must wait its turn to say so.
	if !s.observer() && s.roster.rank(s.self.ID) == 0 {
		return minProbeInterval
	}
	longest := maxProbeInterval
	if seen := s.sightings[e]; seen.err == nil && !slices.Contains(seen.report.Paths, false) {
		longest = max(longest, probeSpacing*time.Duration(len(m.Enclosures)))
	}
	return min(max(probeShare*time.Duration(len(m.Sessions)), minProbeInterval), longest)
}

// survey probes every enclosure now, but for the unawaited, and returns the reports of those that answer.
func (s *Session) survey(ctx context.Context, m *Map, unawaited ...EnclosureID) map[EnclosureID]fabric.Report {
	asked := slices.DeleteFunc(enclosureIDs(m.Enclosures), func(e EnclosureID) bool { return slices.Contains(unawaited, e) })
	reports, _ := gather(ctx, asked, s.probe, nil)
	return reports
}

// Efforts asks some enclosures what the disks of their drives that are up have done,
// and returns the answers that come before ctx ends.
func (s *Session) Efforts(ctx context.Context, enclosures ...EnclosureID) map[DriveID]fabric.Effort {
	m := s.Map()
	reports, _ := gather(ctx, enclosures, s.probe, nil)
	efforts := make(map[DriveID]fabric.Effort)
	for id, d := range m.Drives {
		if all := reports[d.Enclosure].Efforts; d.State == Up && int(d.Slot) < len(all) {
			efforts[DriveID(id)] = all[d.Slot]
		}
	}
	return efforts
}

// probe asks an enclosure about itself, and wakes the workers if there is news.
func (s *Session) probe(e EnclosureID) (fabric.Report, error) {
	asked := s.clock.uptime()
	route := s.current.Load().routes[e]
	report, err := route.link.Probe()
	if err != nil && s.current.Load().routes[e].redials != route.redials {
		return s.probe(e) // The session has closed that link itself.
	}
	answered := s.clock.uptime()
	if err == nil {
		s.sampleClock(e, report.Clock, asked, answered)
		s.rangefinder.timers[e].addSample(answered - asked)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.sightings[e]
	if asked < old.asked || s.life.Err() != nil {
		return report, err
	}
	next := sighting{report, err, asked, old.since, s.noteHung(old, report, answered)}
	if (err == nil) != (old.err == nil) {
		next.since = answered
		s.beatStale.raise()
		if err != nil {
			s.logger.Warn("enclosure does not answer", "enclosure", e, "err", err)
		} else {
			s.logger.Info("enclosure answers again", "enclosure", e)
		}
	}
	s.sightings[e] = next
	if !slices.Equal(report.Drives, old.report.Drives) {
		s.planStale.raise()
	}
	return report, err
}

// sampleClock takes in an enclosure's time. If that has been set, so may the others'
// have been, and the session must not wait for their turns to find out.
func (s *Session) sampleClock(e EnclosureID, reading time.Time, asked, answered time.Duration) {
	wasSet := s.clock.sample(e, reading, asked, answered)
	if !wasSet {
		return
	}
	for _, r := range s.current.Load().routes {
		r.doubt.raise()
	}
}

// reach sums up the sightings for a heartbeat. The caller holds s.mu.
func (s *Session) reach(m *Map) (r reach) {
	for _, e := range enclosureIDs(m.Enclosures) {
		seen := s.sightings[e]
		if seen.err != nil {
			r.unreachable.add(e)
		}
		for server, works := range seen.report.Paths {
			if !works && server < len(r.deadPaths) {
				r.deadPaths[server].add(e)
			}
		}
	}
	return r
}
