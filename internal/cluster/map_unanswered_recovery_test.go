package cluster_test

import (
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
)

// upgradeAndRecover loses the maps from an upgrade on, and returns a session under the map that a recovery has forced.
func (s *scene) upgradeAndRecover() *Session {
	m := s.latest()
	old := map[DriveID]sim.Snapshot{}
	for _, id := range m.Witnesses {
		old[id] = s.Drive(m, id).Snapshot()
	}
	s.apply(s.sessions[0], EnableFeatures())
	_, err := s.sessions[0].Seal(s.Context())
	s.must(err)
	s.killFrontends()
	time.Sleep(10 * time.Minute)
	for id, snapshot := range old {
		s.Drive(m, id).RollBack(snapshot)
	}
	_, err = Recover(s.Context(), s.NewHost(), s.Seeds())
	s.must(err)
	next := s.join()
	time.Sleep(time.Minute)
	return next
}

// A recovery ends every session without an eviction, after an outage that hard mounts have waited out.
func TestARecoveryKeepsTheIDsOfTheLastChanges(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Without: []Feature{SnapshotAncestors}}, 1, func(s *scene) {
		changed := s.sessions[0].Now()
		next := s.upgradeAndRecover()
		if !next.MayBeUnanswered(changed, changed) {
			s.Error("the id of a change from just before the outage may be forgotten")
		}
		afterwards := next.Now()
		time.Sleep(time.Minute)
		if next.MayBeUnanswered(afterwards, afterwards) {
			s.Error("the id of a change from after the recovery must be kept")
		}
	})
}

// The answers that were kept before the upgrade are looked for only within a day of that time.
func TestARecoveryFromBeforeAnUpgradeDatesLateResends(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Without: []Feature{LateResends}}, 1, func(s *scene) {
		began := s.sessions[0].Now()
		m := s.upgradeAndRecover().Map()
		if !m.Has(LateResends) || m.LateResendsFrom.Before(began) {
			s.Errorf("the feature is enabled: %t, from %v", m.Has(LateResends), m.LateResendsFrom)
		}
	})
}
