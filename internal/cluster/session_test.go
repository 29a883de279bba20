package cluster_test

import (
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

func TestFailedEnclosureLeavesTheMapAndComesBack(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		play(t, 3, func(s *scene) {
			e := s.Enclosure(1)
			fail, repair := e.Kill, e.Restart
			if frozen {
				fail, repair = e.Freeze, e.Thaw
			}
			fail()
			took := s.within(2*time.Second, "enclosure silent, members replaced", func(m *Map) bool {
				return enclosureIs(1, Silent)(m) && allUsable(m)
			})
			s.Logf("frozen=%v: out of the map after %v", frozen, took)
			if m := s.settle(s.sessions[0]); m.Tolerance() != 2 {
				s.Errorf("tolerance is %d after the rebuild", m.Tolerance())
			}
			repair()
			s.within(time.Second, "enclosure up", enclosureIs(1, Up))
			m := s.settle(s.sessions[1])
			for id := range m.Drives {
				if members, _ := m.Holds(DriveID(id)); members < 4 || members > 5 {
					s.Errorf("drive %d ends with %d members", id, members)
				}
			}
			for _, session := range s.sessions {
				s.must(session.Serving())
			}
		})
	}
}

func TestWorksOutsideABubble(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{Instant: true})
	a, _ := c.Join(t)
	b, _ := c.Join(t)
	if err := b.Serving(); err != nil {
		t.Fatal(err)
	}
	b.Close()
	if m, err := a.Refresh(t.Context()); err != nil || !m.Evicted(b.ID()) {
		t.Fatalf("a closed session is still in the map, or %v", err)
	}
}
