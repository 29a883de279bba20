package enclosure

import (
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/test/openbug"
)

// A waitingFile is on a file system without RWF_NOWAIT, where hostFile.ReadCached is a plain read.
type waitingFile struct{ file }

func (f waitingFile) ReadCached(p []byte, offset int64) error {
	_, err := f.ReadAt(p, offset)
	return err
}

func TestAHungDiskWithoutNowaitDoesNotHoldUpItsDrive(t *testing.T) {
	openbug.OnRequest(t, "FLASH1", "the drive is still locked")
	disk := newFakeDisk(1)
	r := onFakes(t, hasty, disk)
	d := r.slots[0].drive.Load()
	d.mu.Lock()
	d.fast.file = waitingFile{d.fast.file}
	d.mu.Unlock()
	reached, release := block(t, disk, "read", fastName)
	defer release()
	go r.start(&fabric.Op{Into: make([]byte, 100), Urgent: true})
	<-reached
	time.Sleep(3 * hasty.hung)
	if d.isLocked() {
		t.Error("the drive is still locked, long after its disk should have been given up")
	}
}
