package enclosure

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// A write does not always cure a bad block. A write to Fast is acked from the log, so it cannot
// be refused for that, and the page cache would hide the loss from every reader. So the drive
// does as a controller would:
//
//  1. It remembers the blocks of Fast that it has found bad.
//  2. Before it applies a write to one, it writes that block and reads it back from the disk.
//  3. If that fails, the block moves to a spare. The near spares lie between Fast's label and its
//     data. The far ones lie beyond its data. Space is set aside for all of them beforehand.
//  4. A checkpoint follows at once, and records the move in the superblock.
//
// A drive that has no spare left is lost, so that the cluster rebuilds it elsewhere. It stays
// lost until the block can be read, or the enclosure is restarted. From then on it
// tries every block that it writes.
//
// In this file, offsets and the numbers of blocks count from the start of the Fast file.
const (
	nearSpares  = dataStart/blockSize - 1
	farSpares   = (blockSize - sectorSize) / 8 // as many as the rest of a superblock's block can list
	spareBlocks = nearSpares + farSpares
	// maxDoubted bounds the bad blocks that are remembered. One that is forgotten is found by its next read.
	maxDoubted = 64 << 10
)

// A spareTable has the block for which each spare stands, and then zeros.
// A block whose spare has worn out as well is in it again, further on.
type spareTable [spareBlocks]uint64

// used returns the part of the table that is in use.
func (t *spareTable) used() []uint64 {
	if free := slices.Index(t[:], 0); free >= 0 {
		return t[:free]
	}
	return t[:]
}

// A sparedFile is the Fast file, with some blocks moved to spares. Only the committer moves them.
type sparedFile struct {
	file
	table    atomic.Pointer[spareTable]
	firstFar int64 // the first block beyond the data
}

// placeOf returns where a block's bytes are, by a table.
func (f *sparedFile) placeOf(t *spareTable, block int64) int64 {
	for i, moved := range slices.Backward(t.used()) {
		switch {
		case moved != uint64(block):
		case i < nearSpares:
			return int64(1 + i)
		default:
			return f.firstFar + int64(i-nearSpares)
		}
	}
	return block
}

// transfer applies do to the pieces of p, each at the place where it is kept.
func (f *sparedFile) transfer(p []byte, offset int64, do func([]byte, int64) error) error {
	table, blocks := f.table.Load(), blocksOf(spanAt(offset, len(p)))
	isTouched := func(moved uint64) bool { return blocks.lo <= int64(moved) && int64(moved) < blocks.hi }
	if !slices.ContainsFunc(table.used(), isTouched) {
		return do(p, offset)
	}
	for block := blocks.lo; block < blocks.hi; block++ {
		part, at := partIn(block, p, offset)
		if err := do(part, f.placeOf(table, block)*blockSize+at%blockSize); err != nil {
			return err
		}
	}
	return nil
}

func (f *sparedFile) ReadAt(p []byte, offset int64) (int, error) {
	return len(p), f.transfer(p, offset, func(part []byte, at int64) error {
		_, err := f.file.ReadAt(part, at)
		return err
	})
}

func (f *sparedFile) WriteAt(p []byte, offset int64) (int, error) {
	return len(p), f.transfer(p, offset, func(part []byte, at int64) error {
		_, err := f.file.WriteAt(part, at)
		return err
	})
}

func (f *sparedFile) ReadCached(p []byte, offset int64) error {
	return f.transfer(p, offset, f.file.ReadCached)
}

func (f *sparedFile) ReadDirect(p []byte, offset int64) error {
	return f.transfer(p, offset, f.file.ReadDirect)
}

func (f *sparedFile) Punch(offset, length int64) error {
	for _, moved := range f.table.Load().used() {
		lo, hi := max(offset, int64(moved)*blockSize), min(offset+length, int64(moved+1)*blockSize)
		if lo >= hi {
			continue
		}
		if _, err := f.WriteAt(zeroChunk[:hi-lo], lo); err != nil {
			return err
		}
	}
	return f.file.Punch(offset, length)
}

// A doubtedSet is the blocks that have been found bad, and not tried since.
type doubtedSet struct {
	mu     sync.Mutex
	blocks map[int64]bool
}

func (d *doubtedSet) add(blocks []int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.blocks == nil || len(d.blocks) >= maxDoubted {
		d.blocks = map[int64]bool{}
	}
	for _, block := range blocks {
		d.blocks[block] = true
	}
}

// take removes a block, and reports whether it was there.
func (d *doubtedSet) take(block int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	isDoubted := d.blocks[block]
	delete(d.blocks, block)
	return isDoubted
}

// wornOutError is the offset of a block that keeps nothing, and for which there is no spare.
type wornOutError int64

func (e wornOutError) Error() string {
	return fmt.Sprintf("%s has more than %d blocks that stay unreadable after they are written, the last at %d: replace the drive",
		fastName, spareBlocks, int64(e))
}

// persistsIn reports whether the drive in dir still cannot read the block.
func (e wornOutError) persistsIn(dir directory) bool {
	f, err := dir.Open(fastName, false)
	if err != nil {
		return false
	}
	defer f.Close()
	return isMediaError(f.ReadDirect(allocateAligned(blockSize), int64(e)))
}

// useSpares must be called once the file is open, before any of its data is touched.
func (f *fastArea) useSpares(table spareTable) {
	f.spared = &sparedFile{file: f.file, firstFar: (dataStart + padded(f.size)) / blockSize}
	f.spared.table.Store(&table)
	f.recordedSpares.Store(&table)
	f.file = f.spared
}

// checkFarSpares fails if the file has been cut short of those that are in use.
func (f *fastArea) checkFarSpares() error {
	far := int64(len(f.spared.table.Load().used()) - nearSpares)
	size, err := f.file.Size()
	if err == nil && far > 0 && size < (f.spared.firstFar+far)*blockSize {
		return fmt.Errorf("%w: %s is too short", errUnusable, f.name)
	}
	return err
}

// reserveSpares takes the spares' space from the host, as far as it has any. A block moves after
// its write has been acked, so a move that found the host full would lose the drive.
func (f *fastArea) reserveSpares() {
	// The next patrol tries again.
	_ = f.file.Allocate(blockSize, nearSpares*blockSize)
	// The far spares lie at the end. If the file has been cut short, even since the patrol looked, taking
	// them would lengthen it, with zeros in the place of what was cut off. So that is done only once.
	if !f.hasFarSpares.Load() && f.checkFarSpares() == nil {
		f.hasFarSpares.Store(f.file.Allocate(f.spared.firstFar*blockSize, farSpares*blockSize) == nil)
	}
}

// A spareSpaceError says that the host has no space for the spare at an offset.
type spareSpaceError struct {
	error
	at int64
}

func (e spareSpaceError) Unwrap() error { return e.error }

// buySpares spends the reserve on the spare at an offset, and on those that follow it. The reserve
// comes free a chunk at a time, and whatever is not taken at once may go to another program.
func (f *fastArea) buySpares(at int64) error {
	end := int64(dataStart)
	if at >= dataStart {
		end = (f.spared.firstFar + farSpares) * blockSize
	}
	return f.spaceReserve.spendOn(func() error { return f.file.Allocate(at, min(chunkSize, end-at)) })
}

// hasUnrecordedSpare reports whether a block has moved since the last checkpoint.
func (f *fastArea) hasUnrecordedSpare() bool { return f.spared.table.Load() != f.recordedSpares.Load() }

// write is area.write, into blocks that will keep it. Its offset counts from dataStart.
func (f *fastArea) write(p []byte, offset int64) error {
	blocks := blocksOf(spanAt(dataStart+offset, len(p)))
	if err := f.tryDoubted(blocks); err != nil {
		return err
	}
	if err := f.area.write(p, offset); err != nil {
		return err
	}
	// A write to a part of a block may itself be the first to find it bad.
	return f.tryDoubted(blocks)
}

func (f *fastArea) tryDoubted(blocks span) error {
	if !f.isWorn() {
		return nil
	}
	doubtsAll := f.wear.Load() >= hasRunOutOfSpares && !f.isReplaying
	for block := blocks.lo; block < blocks.hi; block++ {
		if !f.doubted.take(block) && !doubtsAll {
			continue
		}
		if err := f.makeSound(block); err != nil {
			f.doubted.add([]int64{block}) // The write is made again if the host was full.
			return err
		}
	}
	return nil
}

// makeSound leaves what a block reads as in a place from which it has been read back.
func (f *fastArea) makeSound(block int64) error {
	contents := make([]byte, blockSize)
	isBad, err := f.judge.blamesBlock(f.readBlock(block, contents, block*blockSize))
	if err != nil {
		return err
	}
	if isBad {
		fillWithGarbage(contents)
	}
	table := f.spared.table.Load()
	for {
		at := f.spared.placeOf(table, block) * blockSize
		_, err := f.spared.file.WriteAt(contents, at)
		if isNoSpace(err) && at != block*blockSize {
			return spareSpaceError{err, at}
		}
		if err != nil {
			return err
		}
		isBad, err := f.judge.blamesBlock(f.spared.file.ReadDirect(allocateAligned(blockSize), at))
		if err != nil {
			return err
		}
		if !isBad {
			f.spared.table.Store(table)
			return nil
		}
		free := slices.Index(table[:], 0)
		if free < 0 && f.isReplaying {
			return nil // The drive must open. The next read finds the block bad.
		}
		if free < 0 {
			f.noteWear(hasRunOutOfSpares)
			return wornOutError(at)
		}
		next := *table
		next[free] = uint64(block)
		table = &next
	}
}
