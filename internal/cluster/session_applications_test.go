package cluster_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/test/testtier"
)

// On busyNetwork a join takes tens of milliseconds, as on real processes, so joiners meet.
var busyNetwork = clustertest.Options{Seed: 1, Latency: time.Millisecond}

// joinTogether starts so many sessions within a second.
func (s *scene) joinTogether(ctx context.Context, count int) []*Session {
	sessions := make([]*Session, count)
	var joining sync.WaitGroup
	for i := range sessions {
		host := s.NewHost()
		joining.Go(func() {
			time.Sleep(time.Duration(i) * time.Second / time.Duration(count))
			sessions[i], _ = s.JoinFrom(ctx, s.T, host, Options{}) // The caller looks for those that have failed.
		})
	}
	joining.Wait()
	return sessions
}

func TestACrowdJoinsInFewEpochs(t *testing.T) {
	testtier.Heavy(t)
	const crowd = 160
	playOn(t, busyNetwork, 1, func(s *scene) {
		before := s.latest()
		sessions := s.joinTogether(s.Context(), crowd)
		if slices.Contains(sessions, nil) {
			s.Fatal("a session has failed to join")
		}
		m, err := s.sessions[0].Refresh(s.Context())
		s.must(err)
		if epochs := m.Epoch - before.Epoch; epochs > 20 || m.NextSession != before.NextSession+crowd {
			s.Errorf("%d sessions have joined in %d epochs", m.NextSession-before.NextSession, epochs)
		}
		ids, slots := map[SessionID]bool{}, map[uint16]bool{}
		for _, session := range sessions {
			ids[session.ID()] = m.Live(session.ID())
		}
		for _, x := range m.Sessions {
			slots[x.Slot] = true
		}
		if len(ids) != crowd || len(slots) != crowd+1 {
			s.Errorf("they have %d IDs and %d slots", len(ids), len(slots))
		}
	})
}

func TestSessionsThatAreAdmittedForDeadApplicantsAreEvicted(t *testing.T) {
	playOn(t, busyNetwork, 8, func(s *scene) {
		ctx, cancel := context.WithTimeout(s.Context(), 700*time.Millisecond)
		defer cancel()
		living := 8 + len(slices.DeleteFunc(s.joinTogether(ctx, 100), func(x *Session) bool { return x == nil }))
		s.join()
		if len(s.latest().Sessions) <= living+1 {
			s.Fatal("no application was left behind")
		}
		s.within(10*time.Second, "only the living are left", func(m *Map) bool { return len(m.Sessions) == living+1 })
	})
}
