package enclosure

import (
	"testing"

	"shoal/internal/fabric"
)

func (r *rig) verify(space fabric.Space, offset int64, length int) string {
	r.Helper()
	op := &fabric.Op{Space: space, Offset: offset, Into: make([]byte, length), Verifies: true}
	r.expect(nil, op)
	return string(op.Into)
}

func TestAVerifyingReadOfBulkSeesRotBeneathTheCache(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	written := fill('x', 2*blockSize)
	r.expect(nil, write(fabric.Bulk, at(0, written)))
	disk.rot(bulkName, dataStart+100)
	r.expectBytes(fabric.Bulk, 0, []byte(written))
	if r.verify(fabric.Bulk, 0, len(written)) == written || r.verify(fabric.Bulk, 99, 3) == written[:3] {
		t.Error("the cache vouched for the disk")
	}
	if r.verify(fabric.Bulk, 101, blockSize) != written[:blockSize] {
		t.Error("the bytes beyond the rot are wrong")
	}
}

func TestWhatAVerifyingReadOfFastReturnsOutlastsAPowerCut(t *testing.T) {
	for seed := range uint64(8) {
		disk := newFakeDisk(seed)
		written := fill('x', 2*blockSize)
		r := onFakes(t, calm, disk)
		r.expect(nil, write(fabric.Fast, at(0, written)))
		r.stop() // This empties the log.

		r = onFakes(t, calm, disk)
		disk.rot(fastName, dataStart+blockSize+100)
		vouchedFor := r.verify(fabric.Fast, 0, len(written))
		disk.cutPower()
		r.stop()
		onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(vouchedFor))
	}
}
