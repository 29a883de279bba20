package enclosure

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
)

// holdBatch has the disk read what is at offset in a batch, and holds back the answer until release.
func (r *rig) holdBatch(disk *fakeDisk, offset int64) (op *fabric.Op, outcome <-chan error, release func()) {
	hasRead, release := block(r.T, disk, "end batch", fastName)
	for d := r.slots[0].drive.Load(); ; {
		d.mu.Lock()
		d.expectMisses()
		d.mu.Unlock()
		op = &fabric.Op{Offset: offset, Into: make([]byte, 100)}
		outcome = r.start(op)
		select {
		case <-hasRead:
			return op, outcome, release
		case <-outcome: // A few go through the page cache.
		}
	}
}

func TestABatchedReadSeesAWriteThatOvertakesIt(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	op, outcome, release := r.holdBatch(disk, 8200)
	r.expect(nil, write(fabric.Fast, at(8200, "new")))
	r.expect(nil, write(fabric.Fast, at(0, "by now the first has left pending")))
	release()
	r.expectOutcome(nil, outcome)
	if !bytes.HasPrefix(op.Into, []byte("new")) {
		t.Errorf("read %.3q", op.Into)
	}
}

func TestABatchThatHangsHoldsUpNoRead(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, brisk, disk)
	r.expect(nil, write(fabric.Fast, at(0, fill('x', 100))))
	_, outcome, _ := r.holdBatch(disk, 8200)
	r.expectBytes(fabric.Fast, 0, []byte(fill('x', 100)))
	r.expectOutcome(nil, outcome)
}

// Each page is filled with its version. The host's own file system serves, and its cache is dropped all the time.
func TestColdReadsAreWholeAndHaveEveryAckedWrite(t *testing.T) {
	const pages, pageSize, writes, readers = 16, 8 << 10, 100, 16
	r := onHost(t, calm, t.TempDir())
	file := r.slots[0].drive.Load().fast.file
	var acked [pages]atomic.Uint32
	var hasEnded atomic.Bool
	var all sync.WaitGroup
	defer all.Wait()
	defer hasEnded.Store(true)
	for seed := range uint64(readers) {
		all.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); !hasEnded.Load(); {
				page, length := random.Int64N(pages), []int{24, pageSize}[random.IntN(2)]
				least := byte(acked[page].Load())
				op := &fabric.Op{Offset: page * pageSize, Into: make([]byte, length)}
				err := fabrictest.Do(r.link, op)
				if err != nil || op.Into[0] < least || bytes.Count(op.Into, op.Into[:1]) != length {
					t.Errorf("after version %d, read %d to %d: %v", least, op.Into[0], op.Into[length-1], err)
					return
				}
				_ = file.DropCache() // The test is only weaker without it.
			}
		})
	}
	for version := range int64(writes) {
		page := version % pages
		r.expect(nil, write(fabric.Fast, at(page*pageSize, fill(byte(version), pageSize))))
		acked[page].Store(uint32(version))
		if err := file.Sync(); err != nil {
			t.Fatal(err)
		}
	}
}
