package cluster_test

import (
	"slices"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/test/testtier"
)

// untilAll returns how long it takes for something to hold for every given session.
func (s *scene) untilAll(sessions []*Session, holds func(*Session) bool) time.Duration {
	s.Helper()
	start := time.Now()
	for _, session := range sessions {
		for !holds(session) {
			if time.Since(start) > time.Minute {
				s.Fatalf("session %d has heard nothing", session.ID())
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return time.Since(start)
}

// idleBytes returns what a session's heartbeats move in a second.
func (s *scene) idleBytes() int64 {
	const seconds = 8
	time.Sleep(2 * time.Second)
	before := s.hosts[1].Stats()
	time.Sleep(seconds * time.Second)
	return (s.hosts[1].Stats().UrgentBytes - before.UrgentBytes) / seconds
}

func TestMoreSessionsThanAWindowCostNoMoreAndStillHearNews(t *testing.T) {
	if testtier.Quick() {
		t.Skip("240 sessions take minutes under the race detector")
	}
	playOn(t, clustertest.Options{Seed: 1}, 0, func(s *scene) {
		s.joinAtOnce(80)
		few := s.idleBytes()
		s.joinAtOnce(160)
		if many := s.idleBytes(); many > few*3/2 {
			s.Errorf("a session moves %d bytes a second among 80, and %d among 240", few, many)
		}

		speaker := s.sessions[100]
		hears := func(note string) func(*Session) bool {
			return func(listener *Session) bool {
				return slices.ContainsFunc(listener.Peers(), func(p Peer) bool { return string(p.SpaceNote) == note })
			}
		}
		// A beat is written and read within two intervals, each of at most 0.55 s.
		speaker.SetSpaceNote([]byte("news"), true)
		if took := s.untilAll(s.sessions, hears("news")); took > 1300*time.Millisecond {
			s.Errorf("news took %v", took)
		}
		speaker.SetSpaceNote([]byte("no news"), false)
		if took := s.untilAll(s.sessions, hears("no news")); took > 5*time.Second {
			s.Errorf("a note took %v", took)
		}
		for _, p := range s.sessions[0].Peers() {
			if !p.Active || p.Silent > time.Second {
				s.Errorf("a live session looks like %+v", p)
			}
		}
	})
}

func TestManyEnclosuresCostNoMoreProbes(t *testing.T) {
	if testtier.Quick() {
		t.Skip("140 sessions take minutes under the race detector")
	}
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 48}, 0, func(s *scene) {
		s.joinAtOnce(140)
		time.Sleep(5 * time.Second) // for the probes that were timed while there were fewer
		const seconds = 16
		before := s.hosts[1].Stats().Probes
		time.Sleep(seconds * time.Second)
		if rate := (s.hosts[1].Stats().Probes - before) / seconds; rate > 7 {
			s.Errorf("a session sends %d probes a second", rate)
		}

		// Each enclosure's turn comes only every eight seconds.
		const step = time.Hour
		for _, e := range s.Enclosures() {
			e.SkewClock(step)
		}
		took := s.untilAll(s.sessions, func(session *Session) bool { return time.Until(session.Now()) > step/2 })
		if took > 3*time.Second {
			s.Errorf("the sessions took %v to see that the clocks were set", took)
		}
	})
}
