package enclosure

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
)

// block holds up calls of one kind to one file, until release.
func block(t *testing.T, d *fakeDisk, call, name string) (reached <-chan struct{}, release func()) {
	arrivals, released := make(chan struct{}, 1000), make(chan struct{})
	d.setIntercept(func(c, n string) error {
		if c == call && n == name {
			arrivals <- struct{}{}
			<-released
		}
		return nil
	})
	release = sync.OnceFunc(func() { d.setIntercept(nil); close(released) })
	t.Cleanup(release)
	return arrivals, release
}

// expectHeld waits until the drive holds n requests, none of which is answered.
func (r *rig) expectHeld(n int) {
	r.Helper()
	d := r.slots[0].drive.Load()
	fabrictest.Eventually(r, "the requests are held", func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		unanswered := 0
		for _, request := range d.held {
			if request.outbox != nil {
				unanswered++
			}
		}
		return unanswered == n
	})
}

func (r *rig) expectOutcome(want error, outcome <-chan error) {
	r.Helper()
	if err := <-outcome; err != want {
		r.Fatalf("got %v, want %v", err, want)
	}
}

func TestWhileAFastWriteIsNotDurable(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	r.expect(nil, write(fabric.Fast, at(0, "old")))
	syncing, release := block(t, disk, "sync", logName)
	first := r.start(write(fabric.Fast, at(0, "new")))
	<-syncing

	// Readers go ahead of it.
	r.expectBytes(fabric.Fast, 0, []byte("old"))
	r.expect(nil, cas(fabric.Fast, at(0, "old")))
	r.expect(fabric.ErrMismatch, cas(fabric.Fast, at(100, "elsewhere"), at(100, "x")))

	// Writers come after it, and are not told of it yet.
	loser := cas(fabric.Fast, at(0, "old"), at(0, "bad"))
	loser.Into = make([]byte, 3)
	lost, fenced := r.start(loser), r.start(cas(fabric.Bulk, at(0, "old"), at(0, fill('x', blockSize))))
	r.expectHeld(3)
	won := r.start(cas(fabric.Fast, at(0, "new"), at(0, "won")))
	r.expectHeld(4)

	release()
	r.expectOutcome(nil, first)
	r.expectOutcome(nil, won)
	r.expectOutcome(fabric.ErrMismatch, fenced)
	if r.expectOutcome(fabric.ErrMismatch, lost); string(loser.Into) != "new" {
		t.Fatalf("the mismatch revealed %q", loser.Into)
	}
}

func TestAckedWritesAreSeenBeforeTheyAreApplied(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	block(t, disk, "write", fastName)
	r.expect(nil, write(fabric.Fast, at(0, "abc"), fabric.Patch{Offset: 1, Zeros: 1}))
	r.expectBytes(fabric.Fast, 0, []byte("a\x00c"))
}

func TestWhileABulkWriteIsNotDurable(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	guarded := func(epoch uint64, op *fabric.Op) *fabric.Op {
		op.Guard = fabric.Guard{Epoch: epoch, Incarnation: r.drive().Incarnation}
		return op
	}
	r.expect(nil, guarded(1, write(fabric.Fast, at(0, "gen1"))))
	syncing, release := block(t, disk, "sync", bulkName)
	data := fill('x', blockSize)
	written := r.start(guarded(1, cas(fabric.Bulk, at(0, "gen1"), at(0, data))))
	<-syncing

	r.expect(nil, guarded(1, write(fabric.Fast, at(4, "next door"))))
	r.expectBytes(fabric.Bulk, blockSize, make([]byte, blockSize))

	read := &fabric.Op{Space: fabric.Bulk, Into: make([]byte, blockSize)}
	waiting := []<-chan error{
		r.start(write(fabric.Fast, at(0, "gen2"))), r.start(guarded(2, &fabric.Op{})), r.start(read),
	}
	r.expectHeld(4)
	late := r.start(guarded(1, write(fabric.Bulk, at(blockSize, data))))
	r.expectHeld(5)
	r.expect(nil, guarded(1, &fabric.Op{}))
	r.expect(nil, write(fabric.Fast, at(100, "heartbeat")))

	release()
	for _, outcome := range append(waiting, written) {
		r.expectOutcome(nil, outcome)
	}
	if r.expectOutcome(fabric.ErrStaleEpoch, late); string(read.Into) != data {
		t.Fatal("the read missed the write that it waited for")
	}
}

func TestABulkReadThatAWriteOvertakesWaitsForIt(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	reading, releaseRead := block(t, disk, "read", bulkName)
	read := r.start(&fabric.Op{Space: fabric.Bulk, Into: make([]byte, 2*maxCopiedRead)})
	<-reading
	syncing, releaseSync := block(t, disk, "sync", bulkName)
	written := r.start(write(fabric.Bulk, at(0, fill('x', blockSize))))
	<-syncing
	releaseRead()
	select {
	case <-read:
		t.Fatal("a read returned bytes that were not durable")
	case <-time.After(100 * time.Millisecond):
	}
	releaseSync()
	r.expectOutcome(nil, read)
	r.expectOutcome(nil, written)
}

func TestAColdReadHoldsUpNothingElse(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	r.expect(nil, write(fabric.Fast, at(0, "cold")))
	r.expectHeld(0)
	reading, released := make(chan struct{}), make(chan struct{})
	disk.setIntercept(func(call, _ string) error {
		switch call {
		case "peek":
			return errCold
		case "read":
			disk.setIntercept(nil)
			close(reading)
			<-released
		}
		return nil
	})
	op := &fabric.Op{Into: make([]byte, 4)}
	read := r.start(op)
	<-reading
	r.expect(nil, write(fabric.Fast, at(0, "warm")))
	close(released)
	if r.expectOutcome(nil, read); string(op.Into) != "warm" {
		t.Fatalf("read %q", op.Into)
	}
}

func TestAFailedSyncLosesTheDriveAndItsCache(t *testing.T) {
	for space, name := range map[fabric.Space]string{fabric.Fast: logName, fabric.Bulk: bulkName} {
		disk := newFakeDisk(1)
		r := onFakes(t, brisk, disk, newFakeDisk(2))
		before, kept := r.drive(), fill('k', blockSize)
		r.expect(nil, write(space, at(0, kept)))
		var failed atomic.Bool
		disk.setIntercept(func(c, n string) error {
			if c == "sync" && n == name && !failed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		r.expect(fabric.ErrDriveLost, write(space, at(0, fill('x', blockSize))))
		r.expect(nil, &fabric.Op{Verb: fabric.Write, Slot: 1, Patches: []fabric.Patch{at(0, "x")}})
		if after := r.awaitReopening(before); after.Media != before.Media {
			t.Fatal("the drive was wiped")
		}
		r.expectBytes(space, 0, []byte(kept))
	}
}

func TestAHungDriveIsLostAndHoldsUpNoOther(t *testing.T) {
	disk, impatient := newFakeDisk(1), brisk
	impatient.stalled, impatient.hung = 100*time.Millisecond, 3*time.Second
	r := onFakes(t, impatient, disk, newFakeDisk(2))
	before, data := r.drive(), at(0, fill('x', fabric.MaxTransfer))
	_, release := block(t, disk, "sync", bulkName)

	// More than the backlog takes, and behind it, on the same connection, a
	// write for the neighbour.
	var doomed sync.WaitGroup
	ops := make([]fabric.Op, 2*backlogLimits[bulkWriteBacklog]/fabric.MaxTransfer)
	for i := range ops {
		ops[i] = *write(fabric.Bulk, data)
		doomed.Add(1)
		r.link.Start(&ops[i], &doomed)
	}
	r.expect(nil, &fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Slot: 1, Patches: []fabric.Patch{data}})
	if r.drive().Lost {
		t.Fatal("the neighbour was served only once the drive was given up")
	}
	doomed.Wait()
	for _, op := range ops {
		if op.Err != fabric.ErrDriveLost || op.Resent {
			t.Fatalf("got %v, resent %v", op.Err, op.Resent)
		}
	}
	if time.Sleep(4 * impatient.quiet); !r.drive().Lost {
		t.Fatal("the drive was reopened while its I/O could still land")
	}
	release()
	r.awaitReopening(before)
}

func TestAFullHost(t *testing.T) {
	const start = fabric.Preallocated
	disk := newFakeDisk(1)
	r := onFakes(t, brisk, disk)
	before, strip := r.drive(), fill('x', blockSize)
	r.expect(nil, write(fabric.Bulk, at(0, strip)))
	disk.locked(func() { disk.freePages = 0 })

	r.expect(fabric.ErrNoSpace, write(fabric.Bulk, at(blockSize, strip)))
	r.expect(nil, write(fabric.Bulk, at(0, strip)))
	r.expect(fabric.ErrNoSpace, write(fabric.Fast, at(start, fill('x', 2*maxWriteFromReserve))))

	// Small writes go on until the reserve is gone, and where they have been before.
	chunk := int64(0)
	for ; fabrictest.Do(r.link, write(fabric.Fast, at(start+chunk*chunkSize, "page"))) == nil; chunk++ {
	}
	if chunk != minRingSize/2/chunkSize {
		t.Fatalf("the reserve lasted for %d chunks", chunk)
	}
	r.expect(fabric.ErrNoSpace, write(fabric.Fast, at(start+chunk*chunkSize, "page")))
	r.expect(nil, write(fabric.Fast, at(start, "again")))
	if r.drive() != before {
		t.Fatal("the drive did not stay up")
	}
	r.stop()

	r = onFakes(t, calm, disk)
	r.expectBytes(fabric.Fast, start, []byte("again"))
	r.expect(nil, write(fabric.Fast, fabric.Patch{Offset: start, Zeros: chunk * chunkSize}))
	fabrictest.Eventually(t, "wiping frees space", func() bool {
		return fabrictest.Do(r.link, write(fabric.Bulk, at(blockSize, strip))) == nil
	})
}

// The cluster's map lies there. It is too large for the reserve, and grows after every power cut.
func TestTheStartOfFastHasRoomOnAFullHost(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, brisk, disk)
	disk.locked(func() { disk.freePages = 0 })
	r.expect(nil, write(fabric.Fast, at(fabric.Preallocated-4*chunkSize, fill('m', 4*chunkSize))))
}
