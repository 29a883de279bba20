package stripe

import (
	"time"

	"shoal/internal/cluster"
)

// Holes come with checkpoints, and most of those are deleted within the hour. So cleaning judges a segment
// as if its holes were not there, until they are due. It then repacks the segment into stripes that have none.
const (
	// Holes are due in a lull once their segment has been unchanged for holeLife, and at once if room is short.
	holeLife = time.Hour
	// Less than minHoleShare of a segment is not worth copying the rest for.
	minHoleShare = 1.0 / 32
)

// An appraiser says what segments are worth in one round of cleaning.
type appraiser struct {
	m *cluster.Map
	// width is that of the segments that their data would go into.
	width int
	// Holes are due in the segments that have not changed since dueBefore.
	dueBefore time.Time
}

func (t *maintainer) newAppraiser(m *cluster.Map, width int) appraiser {
	a := appraiser{m: m, width: width}
	switch {
	case t.pressure(bulk) > maxStockPressure || t.space.anyHostFull():
		a.dueBefore = t.session.Now()
	case t.isWriteLull():
		a.dueBefore = t.session.Now().Add(-holeLife)
	}
	return a
}

func (a appraiser) holeShare(seg *segment) float64 {
	return float64(seg.holes) / float64(bulk.zoneRows(a.m.Layout)*len(seg.strips))
}

// hasDueHoles is false while no segment could be made to repack into.
func (a appraiser) hasDueHoles(seg *segment) bool {
	return a.width >= minWidth && a.holeShare(seg) >= minHoleShare && !seg.changed.After(a.dueBefore)
}

// worth is the share of a segment's zones that its live bytes would take in
// new segments. A narrow segment is worth less than it holds.
func (a appraiser) worth(seg *segment) float64 {
	if a.width < minWidth {
		return 1
	}
	zoneBytes := bulk.zoneRows(a.m.Layout) * bulk.payloadSize() * (a.width - parityStrips) / a.width
	worth := float64(seg.liveGuess()) / float64(zoneBytes*len(seg.strips))
	if share := a.holeShare(seg); share < 1 && !a.hasDueHoles(seg) {
		worth /= 1 - share
	}
	return worth
}

// isWorthKeeping reports whether a segment should be left alone, if those below some worth are cleaned.
func (a appraiser) isWorthKeeping(seg *segment, least float64) bool {
	return a.worth(seg) >= least && !a.hasDueHoles(seg)
}
