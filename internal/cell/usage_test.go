package cell_test

import (
	"testing"

	"shoal/internal/cell"
	"shoal/internal/cluster/clustertest"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Each of the 64 groups has three whole tracts and a very short one.
func TestUsageIsRightWhenAGroupsLastTractIsShort(t *testing.T) {
	if testtier.Quick() {
		t.Skip("it takes millions of cells")
	}
	const slab = (3*32768 + 100) * 8196
	c := clustertest.New(t, clustertest.Options{Seed: 1, Instant: true, Enclosures: 43, Drives: 1, DriveSize: 8 * slab * 4, MetadataShare: 0.25})
	w := &stack.World{T: t, Cluster: c}
	f, err := w.StartOn(t.Context(), c.NewHost(), 64<<20)
	w.Must(err)
	// This takes cells from the ledgers as splits do, and spares the writing of them.
	cells := f.DB.Cells()
	want := cell.Count(f.Session.Map()) / 20
	for taken := 0; taken < int(want); taken += 4096 {
		w.Must(cells.Stock(t.Context(), taken))
	}
	used, _, err := cells.Usage(t.Context())
	w.Must(err)
	if used < want*8/10 || used > want*12/10 {
		t.Errorf("%d cells are in use, and the estimate is %d", want, used)
	}
}
