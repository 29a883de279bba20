package enclosure

import (
	"sync"
	"syscall"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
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

func TestAWipeInTheMidstOfAVerifyingReadIsNotTakenForRot(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	r.expect(nil, write(fabric.Fast, at(testSlab, fill('x', 4*chunkSize))))
	r.stop() // This applies the write.
	r = onFakes(t, calm, disk)

	reached, resume := make(chan struct{}), make(chan struct{})
	pause := sync.OnceFunc(func() {
		close(reached)
		<-resume
	})
	disk.setIntercept(func(call, name string) error {
		if call == "read direct" && name == fastName {
			pause()
		}
		return nil
	})
	outcome := r.start(&fabric.Op{Space: fabric.Fast, Offset: testSlab + chunkSize, Into: make([]byte, chunkSize), Verifies: true})
	<-reached
	r.expect(nil, wipeOf(testSlab, 4*chunkSize))
	fabrictest.Eventually(t, "the wipe is punched", func() (isPunched bool) {
		disk.locked(func() {
			_, has := disk.names[fastName].cache[(dataStart+testSlab)/blockSize+3*chunkSize/blockSize]
			isPunched = !has
		})
		return isPunched && !r.isWiping()
	})
	d := r.slots[0].drive.Load()
	_ = d.fast.spaceReserve.spendOn(func() error { return syscall.ENOSPC }) // all of it
	disk.locked(func() { disk.freePages = 0 })
	close(resume)
	must(t, <-outcome)
	r.stop() // This waits for whatever the read has left to be applied.
	if d.failure != errClosed || d.lastIOError != nil {
		t.Errorf("the drive has failed: %v, %v", d.failure, d.lastIOError)
	}
}
