package stripe

import (
	"testing"
	"time"

	"shoal/internal/cluster"
)

// Cleaning would divide by the data strips of a segment that has none.
func TestHolesAreNotDueWhileNoSegmentCanBeMade(t *testing.T) {
	m := &cluster.Map{Layout: cluster.Layout{BulkZoneSize: 1 << 20}}
	seg := &segment{strips: make([]strip, 6), holes: bulk.zoneRows(m.Layout)}
	for width := range minWidth + 1 {
		a := appraiser{m: m, width: width, dueBefore: time.Now()}
		if isKept := a.isWorthKeeping(seg, leastWorth); isKept != (width < minWidth) {
			t.Errorf("with room for %d strips, the segment is kept: %v", width, isKept)
		}
	}
}
