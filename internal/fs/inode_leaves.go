package fs

import (
	"cmp"
	"sync/atomic"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// Inode numbers only increase, so a session's new files all go into its last leaf. A storm fills that with every
// few dozen files, and all its writers would then wait for the split, which takes four round trips. But a session knows
// its next numbers. So it keeps leaves ready for them, and splits only one that nobody is using yet. See journal/design/fewer-trips.md.

const (
	// It does so while stormFiles files are being made at once.
	stormFiles = 8
	// It then keeps minLeavesAhead ready, and enough more for all those files.
	minLeavesAhead, maxLeavesAhead = 2, 32

	// A leaf is cut for as many files as would fit in filledBytes, if they were like the last few.
	filledBytes       = 6800
	sampledSerials    = 32
	minSerialsPerLeaf = 16
	// usualSerialsPerLeaf is about right for files of one chunk.
	usualSerialsPerLeaf = 26
	// recordOverhead is about what a record takes beside its key and value.
	recordOverhead = 16
)

// leavesAhead is the state of the leaves that a session cuts for its next files.
type leavesAhead struct {
	making    atomic.Int64  // files that have an inode, and are waiting for their names
	dueAt     atomic.Uint64 // the serial from which more are needed
	isCutting atomic.Bool
	last      uint64 // the serial at which the last leaf begins; guarded by isCutting
}

// beginMaking is told before an inode is written. A create that finds its name taken needs no leaf, and does not count.
func (f *FS) beginMaking(b *pendingInode) {
	if b.isBeingMade || b.ino.IsDirectory() {
		return
	}
	b.isBeingMade = true
	a := &f.leavesAhead
	isStorm := a.making.Add(1) >= stormFiles
	isDue := f.numbers.files.Load() >= a.dueAt.Load()
	// The reserve of metadata is for deletes.
	if isStorm && isDue && !f.tight.Load() && a.isCutting.CompareAndSwap(false, true) {
		go f.cutLeavesAhead()
	}
}

func (f *FS) endMaking(b *pendingInode) {
	if b.isBeingMade {
		b.isBeingMade = false
		f.leavesAhead.making.Add(-1)
	}
}

// cutLeavesAhead costs only speed if it fails.
func (f *FS) cutLeavesAhead() {
	a := &f.leavesAhead
	defer a.isCutting.Store(false)
	serial, making := f.numbers.files.Load(), uint64(a.making.Load())
	// The latest files have yet to get their bytes.
	perLeaf := f.serialsPerLeaf(serial - min(serial, 4*making))
	lead := min(minLeavesAhead+making/perLeaf, maxLeavesAhead) * perLeaf
	var keys [][]byte
	for a.last = max(a.last, serial+1-min(serial, perLeaf)); a.last < serial+lead; {
		a.last += perLeaf
		keys = append(keys, f.fileIno(a.last).Key())
	}
	a.dueAt.Store(a.last - lead + perLeaf/2)
	_ = f.db.Cut(f.session.Context(), keys...)
}

// serialsPerLeaf judges by hints of the files before a serial. Some serials have no file, since their creates have failed.
func (f *FS) serialsPerLeaf(before uint64) uint64 {
	const (
		minFiles   = 4
		maxRecords = 4 * sampledSerials // Larger files get leaves of their own as they grow.
	)
	var first Ino
	var files, records, size uint64
	from, to := f.fileIno(before-min(before, sampledSerials)), f.fileIno(before)
	err := f.db.Guess(txn.WithoutRequest(f.session.Context())).Scan(from.Key(), to.Key(), func(key, value []byte) bool {
		if ino, kind, _ := schema.ParseKey(key); kind == 0 {
			first = cmp.Or(first, ino)
			files++
		}
		records++
		size += uint64(len(key) + len(value) + recordOverhead)
		return records <= maxRecords
	})
	if err != nil || files < minFiles || records > maxRecords {
		return usualSerialsPerLeaf
	}
	return max(filledBytes*uint64(to-first)/size, minSerialsPerLeaf)
}
