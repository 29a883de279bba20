package stripe

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/cluster"
)

// A segment with one strip in each enclosure survives the loss of any two enclosures. A strip that
// shares its enclosure with another is doubled, and makes that one count as two faults. So every move
// keeps strips apart if it can. It cannot while an enclosure is away or full, and such strips are parted later.
// A segment that is wider than the cluster has enclosures must share them, and none of this applies.

// canBeApart reports whether the cluster has an enclosure for each strip, be it away or not.
func (seg *segment) canBeApart(m *cluster.Map) bool {
	enclosures := 0
	for _, e := range m.Enclosures {
		if len(e.Servers) > 0 {
			enclosures++
		}
	}
	return len(seg.strips) <= enclosures
}

// doubled returns the strips that share an enclosure with an earlier one, and need not.
func (seg *segment) doubled(m *cluster.Map) (strips stripSet) {
	if seg.tier() != bulk || !seg.canBeApart(m) {
		return 0
	}
	var isUsed [cluster.MaxEnclosures]bool
	for i, st := range seg.strips {
		e := m.Drives[st.drive].Enclosure
		if isUsed[e] {
			strips |= 1 << i
		}
		isUsed[e] = true
	}
	return strips
}

// staysApart reports whether a strip may move to a drive without being doubled needlessly there.
func (seg *segment) staysApart(m *cluster.Map, moving int, d cluster.DriveID) bool {
	return seg.fits(m, moving, d) && (seg.neighbours(m, moving, d) == 0 || !seg.canBeApart(m))
}

// isMovable reports whether a strip of the segment is worth moving for the sake of its placement alone.
func (seg *segment) isMovable(m *cluster.Map) bool {
	return seg.state == closed && seg.liveGuess() > 0 && seg.knownTo(m) && len(seg.places()) == len(seg.strips)
}

// part moves doubled strips to enclosures that have none of their segments', and reports whether it has moved any.
func (t *maintainer) part(ctx context.Context, m *cluster.Map) (busy bool, err error) {
	if !t.space.homeHasDoubles() {
		return false, nil
	}
	isWilling := func(d cluster.DriveID) bool { return !m.Avoids(d) }
	accepting := t.space.accepting(m)
	var segments []*segment
	_, err = t.space.scanOwned(ctx, bulk, func(seg *segment) {
		if len(segments) == maxRebalanced || !seg.isMovable(m) || seg.doubled(m) == 0 || !t.ready("part", seg.id) {
			return
		}
		suits := func(d cluster.DriveID) bool { return isWilling(d) && seg.staysApart(m, seg.doubled(m).nth(0), d) }
		if slices.ContainsFunc(accepting, suits) {
			segments = append(segments, seg)
		}
	})
	began := time.Now()
	for _, seg := range segments {
		if hasNewTrouble(m, t.session.Map()) || time.Since(began) > maxMovingRound {
			return true, nil
		}
		t.foreground.Yielding(ctx, rebalanceRest, func() {
			t.attempt(ctx, "part", func(ctx context.Context) error {
				err := t.relocate(ctx, m, seg, seg.doubled(m).nth(0), isWilling)
				busy = busy || err == nil
				if errors.Is(err, errNoRoom) {
					return errPutOff
				}
				return err
			}, seg.id)
		})
	}
	return busy, err
}

// homeHasDoubles goes by the last scan of the session's share.
func (sp *space) homeHasDoubles() bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.home[bulk] != nil && sp.home[bulk].health.Doubled > 0
}

// relocate moves a sound strip to a drive that suits, and on which it stays apart.
func (t *maintainer) relocate(ctx context.Context, m *cluster.Map, seg *segment, i int, suits func(cluster.DriveID) bool) error {
	_, err := t.rehome(ctx, m, seg, i, func(d cluster.DriveID) bool { return suits(d) && seg.staysApart(m, i, d) })
	if err != nil {
		return err
	}
	return t.mend(ctx, seg.id, false)
}

// rehomeAnywhere is rehome for a strip that must move. It doubles the strip
// rather than search the whole cluster, or rebuild it over a slow link.
func (t *maintainer) rehomeAnywhere(ctx context.Context, m *cluster.Map, seg *segment, i int) (*segment, error) {
	isApart := func(d cluster.DriveID) bool { return !m.Avoids(d) && seg.staysApart(m, i, d) }
	isQuick := func(d cluster.DriveID) bool { return !m.Avoids(d) && seg.fits(m, i, d) }
	for _, suits := range []func(cluster.DriveID) bool{isApart, isQuick} {
		next, err := t.claimPlace(ctx, m, seg, i, func() (place, error) {
			return t.space.pickPlaceAmong(m, seg.id, suits, t.space.shares(ctx, m, seg.tier(), forUpkeep, maxLenders))
		})
		if !errors.Is(err, errNoRoom) {
			return next, err
		}
	}
	return t.rehome(ctx, m, seg, i, func(cluster.DriveID) bool { return true })
}
