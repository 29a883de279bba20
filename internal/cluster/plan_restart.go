package cluster

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
)

// A drive that has restarted may be an old copy. Its own epoch says how old at most:
// it refuses the writes of earlier epochs, so it has all of those that it ever acked.
// Only what was written from that epoch on is recent, and has to be verified. Strips
// and cells record, on other drives, the epoch in which they were last written.
//
// That rests on three rules.
//
//  1. A drive's epoch rises only under a map that has recorded its incarnation. An old
//     copy therefore cannot come by a later epoch before the map has seen its own.
//  2. An epoch proves something only if it is at least the drive's Started. Then the
//     drive descends from the incarnation that the map knows, and is no copy from
//     a line of history that an earlier rollback has left behind.
//  3. While much is written, a new epoch begins every renewalTime, so little is recent.

// provenBy returns the epoch before which a report shows that the restarted drive has
// lost nothing, or 0.
func (d Drive) provenBy(r fabric.DriveReport) uint64 {
	recovered := d.Incarnation == 0 // from an old map, which may not know of a rollback
	if recovered || r.Media != d.Media || r.Epoch < d.Started {
		return 0
	}
	return r.Epoch
}

// restartedIn records a new incarnation.
func (d Drive) restartedIn(epoch uint64, r fabric.DriveReport) Drive {
	proven := d.provenBy(r)
	switch {
	case proven == 0:
		d.Unproven = epoch
		d.RecentFrom = 0
		if d.VotesFrom != 0 {
			d.VotesFrom = epoch
		}
	case d.RecentFrom == 0:
		d.RecentFrom = proven
	default:
		// What was recent at the last restart is still to be verified, and began earlier.
	}
	d.Incarnation = r.Incarnation
	d.Started = epoch
	if r.Media == d.Media || r.Media == d.FormerMedia {
		d.Reached = min(d.Reached, r.Epoch)
	}
	return d
}

// MayLack reports whether a restart may have cost the drive something that it was last
// given in the epoch written, and was seen to hold in the epoch verified.
func (d Drive) MayLack(written, verified uint64) bool {
	return d.RecentFrom != 0 && written >= d.RecentFrom && verified < d.Started
}

// recentAfterRestart returns the RecentFrom of a member that the restart of its drive
// leaves Suspect.
func (x Member) recentAfterRestart(was, is Drive, r fabric.DriveReport) uint64 {
	switch {
	case is.Rotted != was.Rotted:
		return 0
	case x.State == Full:
		return was.provenBy(r)
	case x.State == Suspect:
		return min(x.RecentFrom, was.provenBy(r))
	}
	return 0
}

// RecentFrom returns the epoch from which on the group's cells must have been written to
// need rebuilding. If it is 0, they all do. A member that is leaving needs none.
func (g Group) RecentFrom() uint64 {
	var from []uint64
	for _, x := range g.Members {
		if x.State != Full && !x.Leaving {
			from = append(from, x.RecentFrom)
		}
	}
	if from == nil {
		return 0
	}
	return slices.Min(from)
}

// Verified records that every strip on the given drives is whole under m. That holds
// for those of them that have not restarted since.
func (s *Session) Verified(ctx context.Context, m *Map, drives []DriveID) error {
	_, err := s.change(ctx, func(base *Map) (*Map, error) {
		d := newDraft(base, observations{})
		for _, id := range drives {
			if base.Drives[id].Started == m.Drives[id].Started {
				d.Drives[id].RecentFrom = 0
			}
		}
		return d.finish(), nil
	})
	return err
}

const (
	// A session begins a new epoch renewalTime after it has written renewalBytes in the
	// current one. So a checkpoint that takes less than that is never disturbed, and nor is a
	// cluster that only reads. Each write counts as at least a page, which verifying it reads.
	renewalTime    = 10 * time.Second
	renewalBytes   = 8 << 20
	minWriteWeight = 8 << 10
)

// A writeTally is what a session has written in one epoch.
type writeTally struct {
	bytes atomic.Int64
	much  chan struct{} // closed when bytes reaches renewalBytes
}

func (t *writeTally) count(ops []Op) {
	if t.bytes.Load() >= renewalBytes {
		return
	}
	var bytes int64
	for i := range ops {
		if ops[i].WritesDurably() {
			bytes += max(int64(ops[i].Patches[0].DataLength()), minWriteWeight)
		}
	}
	if bytes == 0 {
		return
	}
	if total := t.bytes.Add(bytes); total >= renewalBytes && total-bytes < renewalBytes {
		close(t.much)
	}
}

// keepRenewing ends each epoch in which the session has written much.
func (s *Session) keepRenewing() {
	for s.life.Err() == nil {
		current := s.current.Load()
		select {
		case <-current.written.much:
		case <-current.superseded:
			continue
		case <-s.life.Done():
			return
		}
		// The sessions of one job all begin to write at once, so they take turns.
		select {
		case <-time.After(renewalTime + time.Duration(s.rank())*staggerStep):
		case <-current.superseded:
			continue
		case <-s.life.Done():
			return
		}
		if s.isolated() != nil {
			continue
		}
		if err := s.Renew(current.Map); err != nil && s.life.Err() == nil {
			s.logger.Warn("cannot begin a new epoch; a restart will have more to verify", "err", err)
		}
	}
}

// Renew brings the drives to an epoch after m's, so that what was written under m is no longer recent.
func (s *Session) Renew(m *Map) error {
	return s.changeLimit.TryWithin(s.life, func(ctx context.Context) error {
		if err := s.passEpoch(ctx, m); err != nil {
			return err
		}
		_, err := s.Seal(ctx)
		return err
	})
}
