package stripe

import (
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/pace"
)

// After a restart, only the strips that were written lately are suspect. The others are
// whole without any change to their records. The map remembers where "lately" begins for
// each drive, until it is told that no such strip is left. If it never were, each restart
// would have to verify all that had been written since the first.

const (
	// clearingPiece is the piece of upkeep that tells the map.
	clearingPiece = 1<<64 - 1
	clearingTime  = time.Second
)

// undoubted returns the strips whose drives are not being verified as a whole. A bad block
// in one is news, even if the strip is recent: it may be rot, and there may be more.
func (seg *segment) undoubted(m *cluster.Map) (strips stripSet) {
	for i, st := range seg.strips {
		if m.Drives[st.drive].Doubted() <= st.verified {
			strips |= 1 << i
		}
	}
	return strips
}

func (t *maintainer) keepClearingRestarts(ctx context.Context) {
	for pause := clearingTime; pace.Sleep(ctx, pause) == nil; {
		records := 0
		if t.session.Owns(clearingPiece) {
			var err error
			records, err = t.clearRestarts(ctx)
			t.complain(ctx, "clear restarts", err)
		}
		pause = max(clearingTime, time.Duration(records)*recordCost)
	}
}

// clearRestarts tells the map of the restarted drives on which every strip is whole.
//
// The scan is no snapshot, and need not be. A segment's record is there before its data,
// and a strip's new place is recorded before its copy begins. So whatever was written to a
// drive before its restart is met, as a strip or as a move. A move holds the drive back,
// since its mender may be about to record a copy that the restart has undone.
func (t *maintainer) clearRestarts(ctx context.Context) (records int, _ error) {
	m := t.session.Map()
	clean := make(map[cluster.DriveID]bool)
	for id, d := range m.Drives {
		if d.RecentFrom != 0 && d.State == cluster.Up {
			clean[cluster.DriveID(id)] = true
		}
	}
	now := t.session.Now()
	visitor := arenaVisitor{
		segment: func(seg *segment) {
			if seg.state == empty {
				return
			}
			for _, st := range seg.strips {
				if clean[st.drive] && st.condition(m, seg.lastWritten(), now) != whole {
					delete(clean, st.drive)
				}
				if st.incoming.claimed() {
					delete(clean, st.incoming.drive)
				}
			}
		},
		malformed: func([]byte, error) { clear(clean) },
	}
	for tr := range tier(tiers) {
		if len(clean) == 0 {
			return records, nil
		}
		n, err := scanArenas(ctx, t.db, tr.everyArena(m.Layout), visitor)
		records += n
		if err != nil {
			return records, err
		}
	}
	if len(clean) == 0 {
		return records, nil
	}
	return records, t.session.Verified(ctx, m, slices.Sorted(maps.Keys(clean)))
}
