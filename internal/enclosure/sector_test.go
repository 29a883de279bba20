package enclosure

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/test/openbug"
)

var (
	goodBlock = fill('k', blockSize)
	badBlock  = fill(garbage, blockSize)
)

// withContents returns a drive whose spaces begin with good blocks, which its log no longer has.
func withContents(t *testing.T, timing timing, disk *fakeDisk) *rig {
	r := onFakes(t, calm, disk)
	for _, space := range []fabric.Space{fabric.Fast, fabric.Bulk} {
		r.expect(nil, write(space, at(0, fill('k', minUncachedRead))))
	}
	r.stop()
	return onFakes(t, timing, disk)
}

func TestABadBlockReadsAsGarbageUntilItIsWritten(t *testing.T) {
	for space, name := range map[fabric.Space]string{fabric.Fast: fastName, fabric.Bulk: bulkName} {
		for _, blocks := range []int{3, 8, minUncachedRead / blockSize} { // Each is read in another way.
			t.Run(fmt.Sprint(name, "/", blocks), func(t *testing.T) {
				t.Parallel()
				disk := newFakeDisk(1)
				r := withContents(t, brisk, disk)
				before := r.drive()
				disk.wearOut(name, dataStart+blockSize)
				r.expectBytes(space, 0, []byte(goodBlock+badBlock+strings.Repeat(goodBlock, blocks-2)))
				if disk.badPages() != 1 {
					t.Error("a read has written over the block")
				}
				r.expect(nil, write(space, at(blockSize, goodBlock)))
				r.expectBytes(space, 0, []byte(strings.Repeat(goodBlock, blocks)))
				if r.drive() != before {
					t.Error("the drive did not stay up")
				}
			})
		}
	}
}

func TestABadBlockCanBeComparedAndWrittenInPart(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, brisk, disk)
	before := r.drive()
	disk.wearOut(fastName, dataStart)
	r.expect(fabric.ErrMismatch, cas(fabric.Bulk, at(8, "kkkk"), at(0, goodBlock)))
	r.expect(nil, cas(fabric.Fast, at(8, badBlock[:4]), at(8, "word")))
	fabrictest.Eventually(t, "the block is replaced", func() bool { return disk.badPages() == 0 })
	want := []byte(badBlock[:8] + "word" + badBlock[12:] + goodBlock)
	r.expectBytes(fabric.Fast, 0, want)
	if r.drive() != before {
		t.Error("the drive did not stay up")
	}

	// The replay meets the same.
	disk.kill()
	r.stop()
	disk.wearOut(fastName, dataStart)
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, want)
}

func TestABadBlockInTheDrivesOwnRecordsCostsNoContents(t *testing.T) {
	for _, place := range []struct {
		name   string
		offset int64
	}{
		{logName, 0}, {fastName, 0}, {bulkName, 0},
		{logName, superblockOffset(0)}, {logName, superblockOffset(1)}, {logName, dataStart},
	} {
		for _, when := range []string{"running", "stopped"} {
			if place.offset == dataStart && when == "stopped" {
				continue // It might hold a record: see TestABadBlockInTheLogNeverEndsItsReplay.
			}
			t.Run(fmt.Sprint(place, when), func(t *testing.T) {
				t.Parallel()
				disk := newFakeDisk(1)
				r := withContents(t, brisk, disk)
				media := r.drive().Media
				if when == "stopped" {
					r.stop()
				}
				disk.wearOut(place.name, place.offset)
				if when == "stopped" {
					r = onFakes(t, brisk, disk)
				}
				before := r.drive()
				for range 2 * minRingSize / fabric.MaxFastWrite { // which takes checkpoints
					r.expect(nil, write(fabric.Fast, at(1<<20, fill('x', fabric.MaxFastWrite))))
				}
				fabrictest.Eventually(t, "the block is replaced", func() bool { return disk.badPages() == 0 })
				r.expectBytes(fabric.Fast, 0, []byte(goodBlock))
				r.expectBytes(fabric.Bulk, 0, []byte(goodBlock))
				if after := r.drive(); after != before || after.Media != media {
					t.Errorf("was %+v, is %+v", before, after)
				}
			})
		}
	}
}

// The disk fails so many reads in a row, whatever they are for.
func TestADiskThatFailsEveryReadForAMomentLosesNothing(t *testing.T) {
	for _, failures := range []int64{1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 16, 30} {
		for _, space := range []fabric.Space{fabric.Fast, fabric.Bulk} {
			t.Run(fmt.Sprint(failures, "/", space), func(t *testing.T) {
				t.Parallel()
				disk, timing := newFakeDisk(1), calm
				timing.quiet = time.Millisecond
				r := withContents(t, timing, disk)
				var reads atomic.Int64
				disk.setIntercept(func(call, _ string) error {
					switch {
					case call == "peek" && reads.Load() < failures:
						return errCold
					case strings.HasPrefix(call, "read") && reads.Add(1) <= failures:
						return syscall.EIO
					}
					return nil
				})
				want := goodBlock + goodBlock
				op := &fabric.Op{Space: space, Into: make([]byte, len(want))}
				fabrictest.Eventually(t, "the read is answered", func() bool { return fabrictest.Do(r.link, op) == nil })
				if string(op.Into) != want {
					t.Errorf("read %.8q...%.8q", op.Into, op.Into[blockSize:])
				}
			})
		}
	}
}

// withLoggedWrites returns a killed drive's disk, whose log begins with three records.
// Each fills two blocks, and writes the same place: with a, with b, and then with c.
func withLoggedWrites(t *testing.T) *fakeDisk {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	for _, letter := range []byte("abc") {
		r.expect(nil, write(fabric.Fast, at(0, fill(letter, blockSize))))
	}
	disk.kill()
	r.stop()
	return disk
}

func TestABadBlockInTheLogNeverEndsItsReplay(t *testing.T) {
	for block := range int64(6) {
		t.Run(fmt.Sprint(block), func(t *testing.T) {
			t.Parallel()
			disk := withLoggedWrites(t)
			disk.wearOut(logName, dataStart+block*blockSize)
			r := onFakes(t, brisk, disk, newFakeDisk(2)) // An enclosure needs one drive that opens.
			before := r.drive()
			disk.locked(func() { clear(disk.names[logName].bad) })
			if before.Lost {
				r.awaitReopening(before)
			}
			r.expectBytes(fabric.Fast, 0, []byte(fill('c', blockSize)))
		})
	}
}

func TestACleanStopLeavesNothingInTheLog(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	for _, letter := range []byte("abc") {
		r.expect(nil, write(fabric.Fast, at(0, fill(letter, blockSize))))
	}
	r.expect(nil, write(fabric.Fast, at(1<<20, "once this is acked, the others have been applied")))
	r.stop()
	disk.cutPower()
	for block := range int64(6) {
		disk.wearOut(logName, dataStart+block*blockSize)
	}
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(fill('c', blockSize)))
}

func TestABlockOfTheLogThatStaysBadCostsOnlyItsRecord(t *testing.T) {
	const letters = "abc"
	for block := range 2*len(letters) + 1 { // Each record has two blocks, and the last block is beyond them.
		t.Run(fmt.Sprint(block), func(t *testing.T) {
			t.Parallel()
			disk := newFakeDisk(uint64(block))
			r := onFakes(t, calm, disk)
			guard := fabric.Guard{Incarnation: r.drive().Incarnation, Epoch: 7}
			r.expect(nil, &fabric.Op{Guard: guard, Into: make([]byte, 1)}) // which takes the log's first block
			for i, letter := range []byte(letters) {
				r.expect(nil, write(fabric.Fast, at(int64(i)*blockSize, fill(letter, blockSize))))
			}
			disk.cutPower()
			r.stop()
			disk.wearOutForGood(logName, dataStart+int64(1+block)*blockSize)

			impatient := brisk
			impatient.unreadableLog = brisk.quiet
			r = onFakes(t, impatient, disk)
			if epoch := r.awaitReopening(fabric.DriveReport{}).Epoch; epoch != 0 {
				t.Errorf("the drive vouches for all before epoch %d", epoch)
			}
			for i, letter := range []byte(letters) {
				if i != block/2 {
					r.expectBytes(fabric.Fast, int64(i)*blockSize, []byte(fill(letter, blockSize)))
				}
			}
		})
	}
}

// withoutRecord opens a killed drive once it has given up one of its records. Each fills
// two blocks. The first two write the start of Fast, with a and then b, and the others go elsewhere.
func withoutRecord(t *testing.T, lost, records int64) *rig {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	for i := range records {
		r.expect(nil, write(fabric.Fast, at(max(i-1, 0)*blockSize, fill('a'+byte(i), blockSize))))
	}
	d := r.bays[0].drive.Load()
	fabrictest.Eventually(t, "all is applied", func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return len(d.pending) == 0
	})
	disk.kill()
	r.stop()
	disk.wearOutForGood(logName, dataStart+2*lost*blockSize)

	impatient := brisk
	impatient.unreadableLog = brisk.quiet
	r = onFakes(t, impatient, disk)
	r.awaitReopening(fabric.DriveReport{})
	return r
}

func TestALostRecordThatFastHasAlreadyIsNotUndone(t *testing.T) {
	want := fill('b', blockSize) + fill('c', blockSize)
	withoutRecord(t, 1, 3).expectBytes(fabric.Fast, 0, []byte(want))
}

func TestALostLastRecordThatFastHasAlreadyIsNotUndone(t *testing.T) {
	openbug.Certain(t, "RIM1", "an acked write is undone")
	if string(withoutRecord(t, 1, 2).read(fabric.Fast, 0, blockSize)) != fill('b', blockSize) {
		t.Error("an acked write is undone")
	}
}

func TestABulkWriteThatDoesNotCureABadBlockIsRefused(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, calm, disk)
	before := r.drive()
	disk.wearOutForGood(bulkName, dataStart)
	r.expectBytes(fabric.Bulk, 0, []byte(badBlock))
	r.expect(fabric.ErrNoSpace, write(fabric.Bulk, at(0, goodBlock+goodBlock)))
	r.expect(nil, write(fabric.Bulk, at(blockSize, goodBlock)))
	if r.drive() != before {
		t.Error("the drive did not stay up")
	}
}

func TestAFastWriteThatDoesNotCureABadBlockIsKeptInASpare(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, calm, disk)
	before := r.drive()
	written := fill('a', blockSize) + fill('b', blockSize) + fill('c', blockSize)
	disk.wearOutForGood(fastName, dataStart+blockSize)
	disk.wearOutForGood(fastName, blockSize) // and so is the first spare
	r.expectBytes(fabric.Fast, blockSize, []byte(badBlock))
	r.expect(nil, write(fabric.Fast, at(0, written)))
	r.expect(nil, cas(fabric.Fast, at(blockSize, "bb"), at(blockSize-2, "word")))
	want := []byte(written[:blockSize-2] + "word" + written[blockSize+2:])
	r.expectBytes(fabric.Fast, 0, want)
	if r.drive() != before {
		t.Error("the drive did not stay up")
	}

	d := r.bays[0].drive.Load()
	fabrictest.Eventually(t, "a checkpoint records the spare", func() bool { return !d.fast.hasUnrecordedSpare() })
	for range 2 { // with the writes in the log, and then without
		disk.cutPower()
		r.stop()
		r = onFakes(t, calm, disk)
		r.expectBytes(fabric.Fast, 0, want)
	}

	r.expect(nil, write(fabric.Fast, fabric.Patch{Zeros: chunkSize}))
	r.expect(nil, write(fabric.Fast, at(1<<20, "later")))
	r.stop()
	onFakes(t, calm, disk).expectBytes(fabric.Fast, blockSize, make([]byte, blockSize))
}

func TestADriveThatRunsOutOfSparesIsLostUntilItsBlocksCanBeRead(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, brisk, disk)
	before := r.drive()
	const worn = dataStart / blockSize // one more than there are spares
	for block := range int64(worn) {
		disk.wearOutForGood(fastName, dataStart+block*blockSize)
	}
	r.expectBytes(fabric.Fast, 0, []byte(strings.Repeat(badBlock, worn)))
	written := fill('w', worn*blockSize)
	r.expect(nil, write(fabric.Fast, at(0, written)))
	fabrictest.Eventually(t, "the drive is lost", func() bool { return r.drive().Lost })
	time.Sleep(10 * brisk.quiet)
	if !r.drive().Lost {
		t.Fatal("the drive is back, and cannot read an acked write")
	}
	disk.locked(func() { clear(disk.names[fastName].bad) })
	r.awaitReopening(before)
	r.expectBytes(fabric.Fast, 0, []byte(written))
}

// The bad places are free by then, so nothing reads them before they are written again.
func TestADriveRemembersThatItIsWornWhenItIsOpenedAgain(t *testing.T) {
	t.Run("Bulk", func(t *testing.T) {
		disk := newFakeDisk(1)
		r := withContents(t, calm, disk)
		disk.wearOutForGood(bulkName, dataStart)
		r.expectBytes(fabric.Bulk, 0, []byte(badBlock))
		for range 3 {
			r.expect(fabric.ErrNoSpace, write(fabric.Bulk, at(0, goodBlock)))
			disk.cutPower()
			r.stop()
			r = onFakes(t, calm, disk)
		}
	})
	t.Run("Fast", func(t *testing.T) {
		disk := newFakeDisk(1)
		r := withContents(t, calm, disk)
		const worn = dataStart / blockSize // one more than there are spares
		for block := range int64(2 * worn) {
			disk.wearOutForGood(fastName, dataStart+block*blockSize)
		}
		r.expectBytes(fabric.Fast, 0, []byte(strings.Repeat(badBlock, worn)))
		for _, offset := range []int64{0, worn * blockSize} {
			r.expect(nil, write(fabric.Fast, at(offset, fill('w', worn*blockSize))))
			fabrictest.Eventually(t, "the drive is lost", func() bool { return r.bays[0].failure.Load() != nil })
			r.stop()
			r = onFakes(t, calm, disk)
		}
	})
}
