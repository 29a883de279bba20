package enclosure

import (
	"sync/atomic"
	"testing"

	"shoal/internal/fabric"
)

func TestLargeReadsEnterTheCacheOnlyWhenRepeated(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, defaultTiming, disk)
	var direct atomic.Int32
	disk.setIntercept(func(call, _ string) error {
		if call == "read direct" {
			direct.Add(1)
		}
		return nil
	})
	for i, b := range []byte("ab") {
		data := fill(b, minUncachedRead)
		r.expect(nil, write(fabric.Bulk, at(blockSize, data)))
		for range 3 {
			r.expectBytes(fabric.Bulk, blockSize, []byte(data))
			if got := direct.Load(); got != int32(i+1) {
				t.Fatalf("%d reads passed the cache after %d writes", got, i+1)
			}
		}
	}
}
