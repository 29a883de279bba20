package stripe

import (
	"slices"
	"time"

	"shoal/internal/cluster"
)

// minFarLeaveGap is the least time between two segments that an appender gives up for their distance.
// Each keeps its zones until it has been flushed, and the next may be no nearer.
const minFarLeaveGap = 500 * time.Millisecond

// leaveFarSegment retires the buffer segment that is being filled, if one of its enclosures has
// turned very far. It does so only while there is room to spare, and another segment to go on with.
func (a *appender) leaveFarSegment() {
	if a.tier != buffer || !a.wantsStock || len(a.open) < 2 {
		return
	}
	m, distances := a.store.session.Map(), a.store.session.Distances()
	isVeryFar := func(st strip) bool { return distances.Of(m.Drives[st.drive].Enclosure) == cluster.VeryFar }
	if slices.ContainsFunc(a.open[0].strips, isVeryFar) && time.Since(a.leftFar) >= minFarLeaveGap {
		a.leftFar = time.Now()
		a.retire(a.open[0])
	}
}
