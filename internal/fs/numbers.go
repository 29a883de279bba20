package fs

import (
	"sync"
	"sync/atomic"

	"shoal/internal/cluster"
)

// An inode number is | session: 24 | is a file: 1 | serial: 39 |, so sessions
// need not agree on ranges. Files made together get neighbouring numbers, and so
// share a CAS. Directories are read far more than they are written, so they are
// kept apart from that traffic.
//
// Keys that only increase would make a storm wait for one split after another.
// But a session knows its next numbers, so it cuts leaves for them in advance.
const (
	sessionShift = 40
	fileBit      = 1 << (sessionShift - 1)

	filesPerLeaf = 64
	// While more than stormBirths inodes are being written at once, at least
	// leavesAhead leaves are kept ready.
	stormBirths = 16
	leavesAhead = 32
)

type numbers struct {
	directories, files atomic.Uint64 // serials used
	births             atomic.Int64  // in progress
	ready              atomic.Uint64 // leaves cut, or being cut
}

func (i Ino) session() cluster.SessionID { return cluster.SessionID(i >> sessionShift) }

func (f *FS) fileIno(serial uint64) Ino {
	return Ino(f.session.ID())<<sessionShift | fileBit | Ino(serial)
}

func (f *FS) newIno(kind Kind) Ino {
	n := &f.numbers
	if kind == Directory {
		return Ino(f.session.ID())<<sessionShift | Ino(n.directories.Add(1))
	}
	serial := n.files.Add(1)
	leaf, ready := serial/filesPerLeaf, n.ready.Load()
	if ready < leaf+leavesAhead && n.births.Load() > stormBirths {
		if from := max(leaf, ready); n.ready.CompareAndSwap(ready, from+leavesAhead) {
			go func() {
				f.cutLeaf(from + leavesAhead)
				f.cutLeavesBetween(from, from+leavesAhead)
			}()
		}
	}
	return f.fileIno(serial)
}

// cutLeaf costs only speed if it fails.
func (f *FS) cutLeaf(leaf uint64) {
	_ = f.db.Cut(f.session.Context(), f.fileIno(leaf*filesPerLeaf).key())
}

// cutLeavesBetween cuts in halves, since cuts of one leaf must take turns.
func (f *FS) cutLeavesBetween(from, to uint64) {
	if middle := (from + to) / 2; middle > from {
		f.cutLeaf(middle)
		var upper sync.WaitGroup
		upper.Go(func() { f.cutLeavesBetween(middle, to) })
		f.cutLeavesBetween(from, middle)
		upper.Wait()
	}
}
