package cluster

import (
	"context"
	"slices"
	"time"

	"shoal/internal/fabric"
)

const (
	// Together the sessions probe each enclosure about once in probeShare,
	// however many they are. What one of them finds, the rest check at once.
	probeShare       = 60 * time.Millisecond
	minProbeInterval = 250 * time.Millisecond
	maxProbeInterval = 4 * time.Second
	// probeGap is the least time between probes that failing Ops ask for.
	probeGap = 20 * time.Millisecond
)

// A sighting is the outcome of the latest probe of an enclosure.
type sighting struct {
	report fabric.Report
	err    error
	asked  time.Duration // uptimes
	since  time.Duration // when err last came or went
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
		interval := min(max(probeShare*time.Duration(len(m.Sessions)), minProbeInterval), maxProbeInterval)
		if doubt.wait(s.life, s.dice.around(interval)) != nil {
			return
		}
		_, _ = s.probe(e) // which records the outcome
		if sleep(s.life, probeGap) != nil {
			return
		}
	}
}

// survey probes every enclosure now, and returns the reports of those that answer.
func (s *Session) survey(ctx context.Context, m *Map) map[EnclosureID]fabric.Report {
	reports, _ := gather(ctx, enclosureIDs(m.Enclosures), s.probe, nil)
	return reports
}

// Efforts asks what the disks of the drives that are up have done, and returns
// the answers that come before ctx ends.
func (s *Session) Efforts(ctx context.Context) map[DriveID]fabric.Effort {
	m := s.Map()
	reports, efforts := s.survey(ctx, m), make(map[DriveID]fabric.Effort, len(m.Drives))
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
	report, err := s.current.Load().routes[e].link.Probe()
	answered := s.clock.uptime()
	if err == nil {
		s.clock.sample(e, report.Clock, asked, answered)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.sightings[e]
	if asked < old.asked || s.life.Err() != nil {
		return report, err
	}
	next := sighting{report, err, asked, old.since}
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
