package enclosure

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Worn flash does not return wrong bytes. It fails every read of a sector until that is
// written again. The drive turns such a block into ordinary rot: it reads as garbage, which
// fails its user's checksum, and the front-ends then write it afresh from the other copies.
//
//   - A read changes nothing on the disk, so a block that becomes readable again has lost nothing.
//   - A write to part of such a block replaces the rest with garbage, since the kernel
//     cannot keep what it cannot read.
//   - A block is bad only if it fails twice, some time apart, while the disk reads other
//     blocks. A disk that fails every read loses the drive instead, until it is reopened.
//     Otherwise one pause of shared storage would make every copy look rotten at once.
//   - A write need not cure a bad block. So once Bulk has had one, its writes are read back for good.
//     Fast moves such a block to a spare: see spare.go.
//   - The log's records are the exception. They have parity, and if that is not enough, an opening waits: see replay.
const (
	// garbage is not zero, since zeros would say that a page or a mark was never written.
	garbage = 0xff
	// secondLook is the time between the two failures.
	secondLook = 50 * time.Millisecond
	// badBlockWarnings is the least time between two of them in a drive's log.
	badBlockWarnings = time.Minute
)

// isMediaError reports whether err is what the kernel makes of a bad sector.
func isMediaError(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EILSEQ)
}

// A sectorJudge tells a drive's bad blocks from the failure of its whole disk.
type sectorJudge struct {
	// reference is the log. Its first blocks have been written, so reading them takes the disk.
	reference *area
	log       *slog.Logger

	mu     sync.Mutex
	warned time.Time
}

// diskReads reports whether the log's label, or either superblock, can be read from the disk.
func (j *sectorJudge) diskReads() bool {
	f := j.reference.file
	_ = f.DropCache() // for a file system that has no direct I/O; nothing else reads the log
	block := allocateAligned(blockSize)
	return slices.ContainsFunc([]int64{0, superblockOffset(0), superblockOffset(1)}, func(offset int64) bool {
		return f.ReadDirect(block, offset) == nil
	})
}

// blamesBlock reports whether a read of one block has failed through that block's fault.
// It returns the read's error if that has any other cause.
func (j *sectorJudge) blamesBlock(readErr error) (bool, error) {
	if isMediaError(readErr) && j.diskReads() {
		return true, nil
	}
	return false, readErr
}

func (j *sectorJudge) report(name string, bad []int64) {
	badBlocks.Add(float64(len(bad)))
	j.mu.Lock()
	defer j.mu.Unlock()
	if time.Since(j.warned) >= badBlockWarnings {
		j.warned = time.Now()
		j.log.Warn("the disk has blocks that cannot be read; the cluster will write them again from other copies. Replace the drive if this goes on",
			"file", name, "offset", bad[0]*blockSize, "blocks", len(bad))
	}
}

// In the rest of this file, offsets and the numbers of blocks count from the start of the file.

// partIn returns the part of p, which is for the bytes at offset, that lies in a block.
func partIn(block int64, p []byte, offset int64) (part []byte, at int64) {
	at = max(block*blockSize, offset)
	return p[at-offset : min((block+1)*blockSize-offset, int64(len(p)))], at
}

func fillWithGarbage(p []byte) {
	for i := range p {
		p[i] = garbage
	}
}

// readBlock fills the part of p that lies in one block.
func (a *area) readBlock(block int64, p []byte, offset int64) error {
	part, at := partIn(block, p, offset)
	_, err := a.file.ReadAt(part, at)
	if !isMediaError(err) {
		return err
	}
	// The page cache may read its neighbours with it, and fail for their sake.
	if a.readBlockDirect(block, p, offset) != nil {
		return err
	}
	return nil
}

// readBlockDirect is readBlock, past the page cache.
func (a *area) readBlockDirect(block int64, p []byte, offset int64) error {
	whole := allocateAligned(blockSize)
	if err := a.file.ReadDirect(whole, block*blockSize); err != nil {
		return err
	}
	part, at := partIn(block, p, offset)
	copy(part, whole[at%blockSize:])
	return nil
}

// A blockReader is readBlock or readBlockDirect.
type blockReader func(block int64, p []byte, offset int64) error

// salvage fills p after a read of it has failed with cause. It returns the bad blocks,
// for which p has garbage.
func (a *area) salvage(p []byte, offset int64, cause error, read blockReader) (bad []int64, _ error) {
	if !isMediaError(cause) {
		return nil, cause
	}
	for b := blocksOf(spanAt(offset, len(p))); b.lo < b.hi; b.lo++ {
		bad = append(bad, b.lo)
	}
	for _, pause := range []time.Duration{0, secondLook} {
		time.Sleep(pause)
		var failed []int64
		for _, block := range bad {
			if err := read(block, p, offset); isMediaError(err) {
				failed = append(failed, block)
			} else if err != nil {
				return nil, err
			}
			// It is asked at the first failure, since a whole disk may be slow to fail.
			if len(failed) == 1 && failed[0] == block && !a.judge.diskReads() {
				return nil, cause
			}
		}
		if bad = failed; bad == nil {
			return nil, nil
		}
	}
	if len(bad) > 1 && !a.judge.diskReads() {
		return nil, cause
	}
	for _, block := range bad {
		part, _ := partIn(block, p, offset)
		fillWithGarbage(part)
	}
	a.doubted.add(bad)
	a.noteWear(hasHadBadBlock)
	a.judge.report(a.name, bad)
	return bad, nil
}

// readAt fills p, with garbage for the bad blocks, and returns those.
func (a *area) readAt(p []byte, offset int64) (bad []int64, err error) {
	if _, err = a.file.ReadAt(p, offset); err != nil {
		return a.salvage(p, offset, err, a.readBlock)
	}
	return nil, nil
}

// readAround is for a caller that cannot wait for a bad block to fail again. It fills p by
// calling read for each block, but for those that readAt has just found to be bad.
func (a *area) readAround(bad []int64, p []byte, offset int64, read func(block int64) error) error {
	for b := blocksOf(spanAt(offset, len(p))); b.lo < b.hi; b.lo++ {
		if !slices.Contains(bad, b.lo) {
			if err := read(b.lo); err != nil {
				return err
			}
			continue
		}
		// If it has been written since, it is in the page cache.
		if part, at := partIn(b.lo, p, offset); a.file.ReadCached(part, at) != nil {
			fillWithGarbage(part)
		}
	}
	return nil
}

// change calls write, which changes the bytes of s through the page cache. If that fails
// because s begins or ends within a bad block, it replaces the block and tries again.
// Nobody else may be writing to those blocks.
func (a *area) change(s span, write func() error) error {
	cause := write()
	if !isMediaError(cause) {
		return cause
	}
	replaced := false
	whole := make([]byte, blockSize)
	blocks := blocksOf(s)
	for _, block := range slices.Compact([]int64{blocks.lo, blocks.hi - 1}) {
		bad, err := a.readAt(whole, block*blockSize)
		if err == nil && bad != nil {
			_, err = a.file.WriteAt(whole, block*blockSize)
			replaced = true
		}
		if err != nil {
			return err
		}
	}
	if !replaced {
		return cause
	}
	return write()
}

func (a *area) writeAt(p []byte, offset int64) error {
	return a.change(spanAt(offset, len(p)), func() error {
		_, err := a.file.WriteAt(p, offset)
		return err
	})
}
