// Package readaround decides which of the kernel's speculative reads of pages are worth serving.
//
// When a mapping faults, Linux asks for all the pages around the fault, as many as it reads ahead of a stream.
// That suits a program that goes on to use them, and costs a thousand times the bytes for one that picks samples.
// FUSE cannot set that amount for one file. But if such a read fails, the kernel asks again for just the page that it needs. So:
//
//   - A thread that keeps jumping, and does not read on from where it lands, has its speculative reads refused.
//   - If a file's refused pages turn out to be wanted after all, its speculative reads are served again.
//
// The kernel keeps refused pages, empty, and fills them one at a time. They must be dropped before it will read them in bulk.
//
// Only speed depends on any of this. journal/design/read-around.md has the other designs.
package readaround

import (
	"slices"
	"sync"
)

const (
	// Reads of up to cheapRead bytes are always served, and so are files of up to smallFile.
	cheapRead = 64 << 10
	smallFile = 4 << 20

	// A thread starts with firstCredit. A jump costs jumpCost, and a read that adjoins an earlier one earns 1.
	firstCredit = 16
	maxCredit   = 32
	jumpCost    = 8
	// maxThreads bounds those whose credit is remembered.
	maxThreads = 4096

	// Refusing has stopped paying once wantedRun pages have been read singly, if they are in a row or make up 1 in wantedShare of the refused bytes.
	wantedShare = 8
	wantedRun   = 32
	// minAllowance is the least that is then served without credit.
	minAllowance = 256 << 20
	// maxRanges bounds each list of ranges that a file keeps.
	maxRanges = 64
)

// A Range is some bytes of a file.
type Range struct{ Offset, End int64 }

func (r Range) length() int64 { return r.End - r.Offset }

func (r Range) overlaps(other Range) bool { return r.Offset < other.End && other.Offset < r.End }

// A Read is the kernel's request for some pages.
type Read struct {
	Range
	Thread   uint32
	FileSize int64
	// IsSpeculative says that the kernel would ask again for any page of it that is needed.
	IsSpeculative bool
	// IsFull says that it is as long as any that a fault causes. Only such a jump costs credit, which spares programs that call read.
	IsFull bool
}

// Threads has the credit of a mount's callers. Its zero value is ready, and is safe for concurrent use.
type Threads struct {
	mu      sync.Mutex
	credits map[uint32]int
}

// A File is what is known of one file's reads. Its zero value is ready. It is under the lock of its Threads.
type File struct {
	served  []Range // the latest speculative reads that were
	refused []Range // which cover all that were
	// refusedBytes is the sum of those reads. wantedBytes is that of the pages which have been read singly since.
	refusedBytes, wantedBytes int64
	// run is the latest of those pages, as far as each has followed the last.
	run Range
	// allowance is how many bytes are served to threads that have no credit.
	allowance int64
}

// Judge says whether to serve a read. The caller should have the kernel drop the ranges in empty.
func (t *Threads) Judge(f *File, r Read) (serve bool, empty []Range) {
	if r.FileSize <= smallFile || (r.IsSpeculative && r.length() <= cheapRead) {
		return true, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !r.IsSpeculative {
		return true, f.noteWanted(r)
	}
	if slices.ContainsFunc(f.served, r.overlaps) {
		f.served = nil // The kernel has dropped them.
	}
	if !t.pay(r, f.neighboursOf(r.Range)) && !f.spendAllowance(r.length()) {
		f.noteRefused(r.Range)
		return false, nil
	}
	if len(f.served) == maxRanges {
		f.served = slices.Delete(f.served, 0, 1)
	}
	f.served = append(f.served, r.Range)
	return true, nil
}

// Forget is for a file whose pages the kernel will drop before it reads any more.
func (t *Threads) Forget(f *File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*f = File{}
}

// pay reports whether a thread's credit covers a read.
func (t *Threads) pay(r Read, neighbours int) bool {
	credit, isKnown := t.credits[r.Thread]
	if !isKnown {
		credit = firstCredit
	}
	switch {
	case neighbours > 1: // The next read has overtaken this one, and was taken for a jump.
		credit += jumpCost + neighbours
	case neighbours == 1:
		credit++
	case credit < jumpCost:
		return false
	case r.IsFull:
		credit -= jumpCost
	}
	if t.credits == nil || len(t.credits) == maxThreads {
		t.credits = map[uint32]int{}
	}
	t.credits[r.Thread] = min(credit, maxCredit)
	return true
}

// neighboursOf counts both sides, since the reads of a stream are served in no order.
func (f *File) neighboursOf(r Range) (count int) {
	for _, s := range f.served {
		if s.End == r.Offset || s.Offset == r.End {
			count++
		}
	}
	return count
}

func (f *File) spendAllowance(bytes int64) bool {
	if f.allowance < bytes {
		return false
	}
	f.allowance -= bytes
	return true
}

func (f *File) noteRefused(r Range) {
	f.refusedBytes += r.length()
	if len(f.refused) == maxRanges {
		for _, earlier := range f.refused {
			r = Range{min(r.Offset, earlier.Offset), max(r.End, earlier.End)}
		}
		f.refused = f.refused[:0]
	}
	f.refused = append(f.refused, r)
}

// noteWanted is for a page that is read by itself. It returns the refused ranges if refusing has stopped paying.
func (f *File) noteWanted(page Read) (empty []Range) {
	if f.refusedBytes == 0 {
		return nil
	}
	f.wantedBytes += page.length()
	if page.Offset != f.run.End {
		f.run.Offset = page.Offset
	}
	f.run.End = page.End
	enough := wantedRun * page.length()
	if f.wantedBytes < max(f.refusedBytes/wantedShare, enough) && f.run.length() < enough {
		return nil
	}
	empty = f.refused
	*f = File{allowance: min(max(f.refusedBytes, minAllowance), page.FileSize)}
	return empty
}
