package enclosure

import (
	"bytes"
	"errors"

	"shoal/internal/fabric"
)

// A disk can rot beneath a sound page cache, and a read that vouches for the drive must not be deceived by that.
// Bulk is simply read past the cache. Fast cannot be: the mender's swap would be compared with the cache,
// find nothing to mend, and write nothing. Nor can a range be dropped from the cache for certain. So:
//
//  1. The blocks that are cached are compared with the disk. The others will be read from it anyway.
//  2. Those that differ are written again, through the log, with the bytes that the drive has now.
//  3. The read is answered once that is durable.
//
// A write or a wipe in the midst of step 1 makes a sound block differ. So the cache is read again afterwards, and
// a block that has changed is left out. Step 2 would otherwise write into a hole, for which no space is reserved.

var errMuchRot = errors.New("the disk has lost much of what was written to it")

func (d *drive) verifyFast(r *request) error {
	if !r.wasCompared {
		r.wasCompared = true
		return d.aside(r, func() (err error) {
			r.hidden, err = d.fast.findHiddenRot(r.Offset, r.Length)
			return err
		}, d.execute)
	}
	if r.hidden == nil {
		return d.fetch(r, nil)
	}
	if len(r.hidden)*blockSize > fabric.MaxFastWrite {
		d.failLocked(errMuchRot) // Its reopening drops the whole cache.
		return fabric.ErrDriveLost
	}
	if _, err := d.view(r, r.resultBytes(), r.Offset, len(d.pending)); err != nil {
		return err
	}
	for _, block := range r.hidden {
		part, at := partIn(block, r.resultBytes(), r.Offset)
		r.Patches = append(r.Patches, fabric.Patch{Offset: at, Data: bytes.Clone(part)})
	}
	return d.enqueue(r, nil)
}

// findHiddenRot returns the blocks of a range whose cached bytes are not those on the disk.
func (f *fastArea) findHiddenRot(offset int64, length int) (hidden []int64, _ error) {
	cached, stored := getBuffer(length), getBuffer(length)
	defer cached.release()
	defer stored.release()
	var inCache []int64
	for b := blocksOf(spanAt(offset, length)); b.lo < b.hi; b.lo++ {
		if f.readCached(partIn(b.lo, cached.bytes, offset)) == nil {
			inCache = append(inCache, b.lo)
		}
	}
	if inCache == nil {
		return nil, nil
	}
	if err := f.readDirect(stored.bytes, offset); err != nil {
		return nil, err
	}
	for _, block := range inCache {
		fromCache, _ := partIn(block, cached.bytes, offset)
		fromDisk, _ := partIn(block, stored.bytes, offset)
		if !bytes.Equal(fromCache, fromDisk) && f.stillCaches(partIn(block, cached.bytes, offset)) {
			hidden = append(hidden, block)
		}
	}
	return hidden, nil
}

func (f *fastArea) stillCaches(was []byte, offset int64) bool {
	now := make([]byte, len(was))
	return f.readCached(now, offset) == nil && bytes.Equal(now, was)
}
