package cell

import (
	"testing"

	"shoal/internal/cluster"
)

// An update and its reissues have reached two members, which then rot alike. Only those two are at fault.
func TestRotInTheReceiptsDoesNotMakeAnOldDiskOfASoundOne(t *testing.T) {
	g := group{m: new(cluster.Map), Group: &cluster.Group{Config: 1}}
	third := new(image)
	third.addReceipt(1, 6)
	third.addReceipt(2, 7)
	third.seal(g, 7, 2, 0)
	best := holding(third)

	reissue := third.clone()
	reissue.addReceipt(2, 8)
	reissue.seal(g, 1000, 0, 0)
	for at := receiptsStart; at < receiptsStart+4*receiptSize; at++ {
		for mask := 1; mask < 256; mask++ {
			rotten := reissue.clone()
			rotten[at] ^= byte(mask)
			if g.receiptsSkip(rotten, rotten, &best) {
				t.Fatalf("a flip of %#x in byte %d condemns the page", mask, at)
			}
		}
	}
}
