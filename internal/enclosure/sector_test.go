package enclosure

import (
	"fmt"
	"math/rand/v2"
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
// Each fills recordBlocks, and writes the same place: with a, with b, and then with c.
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
	for block := range int64(3 * recordBlocks) {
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
	for block := range int64(3 * recordBlocks) {
		disk.wearOut(logName, dataStart+block*blockSize)
	}
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(fill('c', blockSize)))
}

// recordBlocks is how much of the log the write of one block takes, with its parity.
const recordBlocks = 3

func wearOutLog(disk *fakeDisk, blocks ...int64) {
	for _, block := range blocks {
		disk.wearOutForGood(logName, dataStart+block*blockSize)
	}
}

func TestABlockOfTheLogThatStaysBadCostsNothing(t *testing.T) {
	const overhead = recordHeaderSize + 3 // with a patch's offset and length
	// In the middle two, the record leaves just enough padding for the parity, and just too little.
	for _, length := range []int{200, blockSize - overhead - paritySpill, blockSize - overhead - paritySpill + 1, 2 * blockSize} {
		blocks := 2 * footprint(overhead+length) / blockSize
		for block := range blocks + 1 { // The last is beyond the two records.
			for crashName, crash := range map[string]func(*fakeDisk){"kill": (*fakeDisk).kill, "power cut": (*fakeDisk).cutPower} {
				t.Run(fmt.Sprint(length, "/", block, "/", crashName), func(t *testing.T) {
					t.Parallel()
					disk := newFakeDisk(uint64(block))
					r := onFakes(t, calm, disk)
					written := make([]byte, 1+length)
					rand.NewChaCha8([32]byte{}).Read(written)
					r.expect(nil, write(fabric.Fast, at(0, string(written[:1])+fill('a', length-1))))
					r.expect(nil, write(fabric.Fast, at(1, string(written[1:]))))
					crash(disk)
					r.stop()
					wearOutLog(disk, block)

					r = onFakes(t, calm, disk)
					r.expectBytes(fabric.Fast, 0, written)
				})
			}
		}
	}
}

func TestALogThatAnEarlierBuildWroteIsReplayed(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	d := r.slots[0].drive.Load()
	// Such a build also takes each block of parity for a record, as this one must here.
	d.mu.Lock()
	d.super.parity = 0
	must(t, d.checkpoint(0, 0))
	d.mu.Unlock()
	var want string
	for length := blockSize - 2*paritySpill - 8; length < blockSize-paritySpill+2; length++ {
		next := fill(byte(length), length)
		r.expect(nil, write(fabric.Fast, at(int64(len(want)), next)))
		want += next
	}
	disk.cutPower()
	r.stop()
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(want))
}

// Fast has the last record, and the earlier ones would undo it.
func TestARecordWithTwoBadBlocksIsWaitedFor(t *testing.T) {
	const last = 2 * recordBlocks
	for _, bad := range [][]int64{{last, last + 1}, {last, last + 2}, {last + 1, last + 2}} {
		t.Run(fmt.Sprint(bad), func(t *testing.T) {
			t.Parallel()
			disk := withLoggedWrites(t)
			disk.cutPower()
			wearOutLog(disk, bad...)
			r := onFakes(t, brisk, disk)
			time.Sleep(10 * brisk.quiet)
			if !r.drive().Lost {
				t.Fatal("the drive has opened without the record")
			}
			disk.locked(func() { clear(disk.names[logName].bad) })
			r.awaitReopening(fabric.DriveReport{})
			r.expectBytes(fabric.Fast, 0, []byte(fill('c', blockSize)))
		})
	}
}

// skipRecord makes one record of a stopped drive unreadable, and opens it with an operator's consent.
func skipRecord(t *testing.T, disk *fakeDisk, firstBlock int64) *rig {
	wearOutLog(disk, firstBlock, firstBlock+1)
	dir, _ := disk.open("")
	_, err := dir.Open(consentName, true)
	must(t, err)
	r := onFakes(t, calm, disk)
	if files, _ := dir.List(); files[consentName] != "" {
		t.Error("the consent has outlived the log that it was for")
	}
	return r
}

func TestARecordThatAnOperatorGivesUpCostsNoOther(t *testing.T) {
	const letters = "abc"
	for lost := range len(letters) + 1 { // The last is beyond the records.
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			disk := newFakeDisk(uint64(lost))
			r := onFakes(t, calm, disk)
			guard := fabric.Guard{Incarnation: r.drive().Incarnation, Epoch: 7}
			r.expect(nil, &fabric.Op{Guard: guard, Into: make([]byte, 1)}) // which takes the log's first two blocks
			for i, letter := range []byte(letters) {
				r.expect(nil, write(fabric.Fast, at(int64(i)*blockSize, fill(letter, blockSize))))
			}
			disk.cutPower()
			r.stop()

			r = skipRecord(t, disk, int64(2+lost*recordBlocks))
			if epoch := r.drive().Epoch; epoch != 0 {
				t.Errorf("the drive vouches for all before epoch %d", epoch)
			}
			for i, letter := range []byte(letters) {
				if i != lost {
					r.expectBytes(fabric.Fast, int64(i)*blockSize, []byte(fill(letter, blockSize)))
				}
			}
		})
	}
}

func (r *rig) awaitApplied() {
	d := r.slots[0].drive.Load()
	fabrictest.Eventually(r, "all is applied", func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return len(d.pending) == 0
	})
}

// withAppliedWrites returns a killed drive's disk, whose Fast has all that its log has. The first
// two records write the start of Fast, with a and then b, and the others go elsewhere.
func withAppliedWrites(t *testing.T, records int64) *fakeDisk {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	for i := range records {
		r.expect(nil, write(fabric.Fast, at(max(i-1, 0)*blockSize, fill('a'+byte(i), blockSize))))
	}
	r.awaitApplied()
	disk.kill()
	r.stop()
	return disk
}

func TestALostRecordThatFastHasAlreadyIsNotUndone(t *testing.T) {
	want := fill('b', blockSize) + fill('c', blockSize)
	disk := withAppliedWrites(t, 3)
	wearOutLog(disk, recordBlocks)
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(want))
}

func TestALostLastRecordThatFastHasAlreadyIsNotUndone(t *testing.T) {
	disk := withAppliedWrites(t, 2)
	wearOutLog(disk, recordBlocks)
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(fill('b', blockSize)))
}

// The power fails when the kernel has written back only the start of Fast, where the heartbeats are.
func TestAWriteBackThatHasOnlyBegunCostsNoRecord(t *testing.T) {
	const page = 1 << 20
	for name, reopen := range map[string]func(*fakeDisk) *rig{
		"one bad block":        func(disk *fakeDisk) *rig { wearOutLog(disk, recordBlocks); return onFakes(t, calm, disk) },
		"a record is given up": func(disk *fakeDisk) *rig { return skipRecord(t, disk, recordBlocks) },
	} {
		disk := newFakeDisk(1)
		r := onFakes(t, calm, disk)
		for i, offset := range []int64{page, 0, 0} {
			r.expect(nil, write(fabric.Fast, at(offset, fill('a'+byte(i), blockSize))))
		}
		r.awaitApplied()
		disk.kill()
		r.stop()
		disk.locked(func() { disk.names[fastName].cache[(dataStart+page)/blockSize] = nil })
		if got := reopen(disk).read(fabric.Fast, page, blockSize); string(got) != fill('a', blockSize) {
			t.Errorf("%s: a record from before the bad one is lost", name)
		}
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

	d := r.slots[0].drive.Load()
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

func TestManyMoreBlocksThanThereAreNearSparesCanStayBad(t *testing.T) {
	const worn = 100
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	before := r.drive()
	var written []byte
	for block := range int64(worn) {
		disk.wearOutForGood(fastName, dataStart+block*blockSize)
		written = append(written, fill(byte(block), blockSize)...)
	}
	r.expectBytes(fabric.Fast, 0, []byte(strings.Repeat(badBlock, worn)))
	r.expect(nil, write(fabric.Fast, at(0, string(written))))
	d := r.slots[0].drive.Load()
	fabrictest.Eventually(t, "the write is applied, and its spares recorded", func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.failure != nil || len(d.pending) == 0 && !d.fast.hasUnrecordedSpare()
	})
	if r.drive() != before {
		t.Fatal("the drive did not stay up")
	}
	for which := range 2 { // Either superblock will do, and one with a damaged table is not used.
		disk.cutPower()
		r.stop()
		disk.locked(func() {
			log, index := disk.names[logName], superblockOffset(which)/blockSize
			damaged := clone(log.cache[index])
			damaged[sectorSize] ^= 1
			log.cache[index] = damaged
		})
		r = onFakes(t, calm, disk)
		r.expectBytes(fabric.Fast, 0, written)
	}
}

// Another program takes whatever space comes free, so the reserve is of no use.
func TestBlocksMoveToSparesOnAHostThatIsKeptFull(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, calm, disk)
	const worn = 2 * nearSpares
	for block := range int64(worn) {
		disk.wearOutForGood(fastName, dataStart+block*blockSize)
	}
	r.expectBytes(fabric.Fast, 0, []byte(strings.Repeat(badBlock, worn)))
	disk.setIntercept(func(string, string) error {
		disk.locked(func() { disk.freePages = 0 })
		return nil
	})
	written := fill('w', worn*blockSize)
	r.expect(nil, write(fabric.Fast, at(0, written)))
	r.expect(nil, write(fabric.Fast, at(int64(len(written)), "next"))) // which waits for the moves
	r.stop()
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(written))
}

// An earlier build set nothing aside for the spares, and the host has been full ever since.
func TestABlockMovesToASpareOnAHostThatNeverHadRoom(t *testing.T) {
	openbug.Certain(t, "FLINT1", `drive is lost`)
	disk := newFakeDisk(1)
	r := withContents(t, calm, disk)
	writeWithNoRoomForASpare(r, disk)
	r.expect(nil, write(fabric.Fast, at(blockSize, "next"))) // which waits for the move
}

func writeWithNoRoomForASpare(r *rig, disk *fakeDisk) {
	disk.setIntercept(func(string, string) error {
		disk.locked(func() { disk.freePages = 0 })
		return nil
	})
	disk.locked(func() {
		disk.freePages = 0
		for spare := range int64(nearSpares) {
			delete(disk.names[fastName].cache, 1+spare)
		}
	})
	disk.wearOutForGood(fastName, dataStart)
	r.expectBytes(fabric.Fast, 0, []byte(badBlock))
	r.expect(nil, write(fabric.Fast, at(0, fill('w', blockSize))))
}

func TestADriveWithNoRoomForASpareShowsNothingOld(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, brisk, disk)
	before := r.drive()
	r.expect(nil, &fabric.Op{Guard: fabric.Guard{Epoch: testEpoch, Incarnation: before.Incarnation}})
	writeWithNoRoomForASpare(r, disk)
	fabrictest.Eventually(t, "the drive is reopened", func() bool {
		now := r.drive()
		op := &fabric.Op{Into: make([]byte, blockSize)}
		err := fabrictest.Do(r.link, op)
		if read := string(op.Into); err == nil && read != fill('w', blockSize) && read != badBlock {
			t.Fatalf("a read returned %.16q", read)
		}
		return !now.Lost && now.Incarnation != before.Incarnation
	})
	if epoch := r.drive().Epoch; epoch != 0 {
		t.Errorf("the drive has lost a write, and vouches for epoch %d", epoch)
	}
}

// The other program takes what comes free, but not within a system call or two.
func TestTheReservePaysForManySparesOnAHostThatNeverHadRoom(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, calm, disk)
	const worn = 100
	for block := range int64(worn) {
		disk.wearOutForGood(fastName, dataStart+block*blockSize)
	}
	r.expectBytes(fabric.Fast, 0, []byte(strings.Repeat(badBlock, worn)))
	disk.setIntercept(func(call, _ string) error {
		if call == "read" || call == "read direct" {
			disk.locked(func() { disk.freePages = 0 })
		}
		return nil
	})
	disk.locked(func() {
		disk.freePages = 0
		for spare := range int64(nearSpares) {
			delete(disk.names[fastName].cache, 1+spare)
		}
		for spare := range int64(farSpares) {
			delete(disk.names[fastName].cache, (dataStart+testDriveSize)/blockSize+spare)
		}
	})
	written := fill('w', worn*blockSize)
	r.expect(nil, write(fabric.Fast, at(0, written)))
	r.expect(nil, write(fabric.Fast, at(int64(len(written)), "next"))) // which waits for the moves
	r.stop()
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte(written))
}

// wearOutFarSpares leaves a drive only the spares that lie before its data.
func wearOutFarSpares(disk *fakeDisk) {
	for i := range int64(farSpares) {
		disk.wearOutForGood(fastName, dataStart+testDriveSize+i*blockSize)
	}
}

func TestADriveThatRunsOutOfSparesIsLostUntilItsBlocksCanBeRead(t *testing.T) {
	disk := newFakeDisk(1)
	r := withContents(t, brisk, disk)
	before := r.drive()
	wearOutFarSpares(disk)
	const worn = dataStart / blockSize // one more than there are spares left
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
		wearOutFarSpares(disk)
		const worn = dataStart / blockSize // one more than there are spares left
		for block := range int64(2 * worn) {
			disk.wearOutForGood(fastName, dataStart+block*blockSize)
		}
		r.expectBytes(fabric.Fast, 0, []byte(strings.Repeat(badBlock, worn)))
		for _, offset := range []int64{0, worn * blockSize} {
			r.expect(nil, write(fabric.Fast, at(offset, fill('w', worn*blockSize))))
			fabrictest.Eventually(t, "the drive is lost", func() bool { return r.slots[0].failure.Load() != nil })
			r.stop()
			r = onFakes(t, calm, disk)
		}
	})
}
