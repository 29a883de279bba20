package enclosure

import (
	"math/rand/v2"
	"testing"

	"shoal/internal/fabric"
)

// Patches of all sizes land on tiles that share their places, and the drive must
// show what a plain array would, also when the power has failed in between.
func TestTilesAgreeWithAnArray(t *testing.T) {
	var rivals []int64
	for n := int64(0); n < testDriveSize/tileSize-16; n++ {
		if scatter(n, tileBits) < 2 {
			rivals = append(rivals, n*tileSize)
		}
	}
	for seed := range *seeds {
		random, disk, want := rand.New(rand.NewPCG(seed, 2)), newFakeDisk(seed), make([]byte, testDriveSize)
		somewhere := func() (offset int64, length int) {
			return rivals[random.IntN(len(rivals))] + random.Int64N(2)*random.Int64N(tileSize), 1 + random.IntN(16<<random.IntN(11))
		}
		for range 3 {
			r := onFakes(t, calm, disk)
			for range 200 {
				offset, length := somewhere()
				r.expectBytes(fabric.Fast, offset, want[offset:][:length])
				offset, length = somewhere()
				p := at(offset, fill(byte(random.Int()), length))
				if random.IntN(30) == 0 {
					p = fabric.Patch{Offset: offset, Zeros: 1 + random.Int64N(testDriveSize-offset)>>random.IntN(16)}
				}
				r.expect(nil, write(fabric.Fast, p))
				overlay(want, 0, []fabric.Patch{p})
			}
			disk.kill()
			disk.cutPower()
			r.stop()
		}
	}
}
