package cluster

// Drives serve only chosen maps. So a quorum that is read after a drive has reported an epoch shows
// that epoch or a later one, unless it is of old copies. Nobody may build on such a map: each
// change would raise its epoch, until the drives took it for the latest.

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"shoal/internal/fabric"
)

// ErrRolledBack means that the witnesses have been put back from old copies.
var ErrRolledBack = errors.New("the map has been rolled back")

// errOtherHistory means that others have built on the old copies. Equal epochs then no longer mean
// equal maps, and sessions' numbers are given out again, so the session must end.
var errOtherHistory = fmt.Errorf("%w, and the cluster has gone on from there", ErrRolledBack)

// checkSameMap is for witnesses that hold guide's epoch in other bytes. Another build may have encoded the same map.
func (r *register) checkSameMap(guide *Map, headers map[DriveID]header) error {
	m, err := r.fetch(guide, headers)
	if err != nil {
		return err
	}
	theirs, theirErr := encodeMap(m)
	ours, ourErr := encodeMap(guide)
	if err := errors.Join(theirErr, ourErr); err != nil {
		return err
	}
	if !bytes.Equal(theirs, ours) {
		return errOtherHistory
	}
	return nil
}

func rolledBack(m *Map, served uint64) error {
	return fmt.Errorf("%w: it is at epoch %d, and a drive has served %d; see MAP_ROLLED_BACK in the runbook", ErrRolledBack, m.Epoch, served)
}

// epochToReach returns the epoch below which a joiner or a tool must not build on a map.
// A session that is in the map has endIfRolledBack instead.
func (s *Session) epochToReach() uint64 {
	if s.isInMap() {
		return 0
	}
	return s.Map().servedEpoch(s.lastReports())
}

// endIfRolledBack ends a session that is in the map, if base is from old copies. The register notices
// witnesses that go back from a map that it knows. But a session that has been paused since the copies
// were taken knows no later one.
//
// It heeds the drives' epochs only while base has not recorded the restart of so many witnesses as a
// rollback takes. Otherwise a single drive, from a clone of the cluster, could end every session.
func (s *Session) endIfRolledBack(ctx context.Context, base *Map) error {
	if !s.isInMap() {
		return nil
	}
	reports := s.lastReports()
	if s.mayBeEvicted() { // Those may be from before the pause.
		reports = s.survey(ctx, s.Map())
	}
	served := base.servedEpoch(reports)
	if served <= base.Epoch || base.restartedWitnesses(reports) <= witnessCount-quorum {
		return nil
	}
	// The reports may be newer than base. Then another session has moved on, and a proposal will lose.
	latest, err := s.register.change(ctx, nil)
	if err == nil && latest.Epoch < served {
		err = rolledBack(latest, served)
		s.Abandon(err)
	}
	return err
}

// isInMap may be called while the session is joining.
func (s *Session) isInMap() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.observer()
}

// lastReports returns those of the enclosures that answered their last probes.
func (s *Session) lastReports() map[EnclosureID]fabric.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	reports := make(map[EnclosureID]fabric.Report, len(s.sightings))
	for e, seen := range s.sightings {
		if seen.err == nil {
			reports[e] = seen.report
		}
	}
	return reports
}

// servedEpoch returns the latest that one of the map's own drives is reported to have served.
func (m *Map) servedEpoch(reports map[EnclosureID]fabric.Report) (epoch uint64) {
	for _, d := range m.Drives {
		all := reports[d.Enclosure].Drives
		if d.State == Removed || d.Misplaced || int(d.Slot) >= len(all) {
			continue
		}
		if found := all[d.Slot]; found.Media == d.Media && found.Owner == d.Owner {
			epoch = max(epoch, found.Epoch)
		}
	}
	return epoch
}

// restartedWitnesses counts those that are reported to have another incarnation than the map records.
func (m *Map) restartedWitnesses(reports map[EnclosureID]fabric.Report) (n int) {
	for _, id := range m.Witnesses {
		d := m.Drives[id]
		if all := reports[d.Enclosure].Drives; int(d.Slot) < len(all) && !all[d.Slot].Lost {
			n += bit(all[d.Slot].Incarnation != d.Incarnation)
		}
	}
	return n
}
