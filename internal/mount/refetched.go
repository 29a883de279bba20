package mount

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// Before Linux 6.6, a file that is open for reading and writing is written through the kernel's pages, or it could
// not be mapped. The kernel copies the bytes into a page, unlocks that, and only then sends the WRITE. If the page is
// dropped and read in again meanwhile, it lacks those bytes. Such a write must take the steps of pages.go too.
//
// Doing so for every write would be simpler. But if its last page was not cached, and is written in part, that stays
// locked until the WRITE is answered, and the mount cannot see whether it has. So it drops pages only if another
// thread has had them read since the last write, and does not wait long for that last one. But if the kernel
// is seen to read that page or write it back, it is not the writer's to hold, and the mount waits as long as it takes.

const (
	// refetchedDropLimit ends the wait for a drop that may itself be waiting for the write's answer.
	refetchedDropLimit = 250 * time.Millisecond
	// unlockingVersion is the first of FUSE, that of Linux 5.14, to be sure to unlock the other pages.
	unlockingVersion = 34
	// maxPageReads are kept apart for one file. More are taken together, as a read of it all.
	maxPageReads = 1024
)

// pageTraffic follows the kernel's transfers of one file's pages. It is safe for concurrent use.
type pageTraffic struct {
	mu sync.Mutex
	// reads have begun since the last write through the pages.
	reads []pageTransfer
	// active are the reads and write-backs that are being served.
	active []*pageTransfer
	// lastByte is that of the last write. isLastUnlocked says that its page has been transferred since the write came.
	lastByte       int64
	isLastUnlocked bool
}

type pageTransfer struct {
	thread      uint32 // 0 if it is not known
	offset, end int64
	began       time.Time
}

func (t *pageTransfer) hasPageOf(at int64) bool {
	return pageOf(t.offset) <= pageOf(at) && pageOf(at) <= pageOf(t.end-1)
}

// begin must come before any bytes are fetched, and end before the answer.
func (all *pageTraffic) begin(thread uint32, offset uint64, size uint32, isRead bool) (end func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	t := &pageTransfer{thread, int64(offset), int64(offset) + int64(size), time.Now()}
	if len(all.reads) == maxPageReads {
		all.reads = []pageTransfer{{end: math.MaxInt64, began: t.began}}
	}
	if isRead {
		all.reads = append(all.reads, *t)
	}
	all.active = append(all.active, t)
	all.isLastUnlocked = all.isLastUnlocked || t.hasPageOf(all.lastByte)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.active = slices.DeleteFunc(all.active, func(other *pageTransfer) bool { return other == t })
	}
}

// forgetReadsBefore is for those whose pages have gone, or cannot matter.
func (all *pageTraffic) forgetReadsBefore(t time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.reads = slices.DeleteFunc(all.reads, func(r pageTransfer) bool { return r.began.Before(t) })
}

// noteWrite reports whether a read may have overtaken a write. None that has begun can overtake
// the next, since the kernel makes one write to a file at a time.
func (all *pageTraffic) noteWrite(writer uint32, offset, end int64) (mayBeOvertaken bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	reads := all.reads
	all.reads = nil
	all.lastByte = end - 1
	all.isLastUnlocked = slices.ContainsFunc(all.active, func(t *pageTransfer) bool { return t.hasPageOf(end - 1) })
	return slices.ContainsFunc(reads, func(r pageTransfer) bool {
		isWriters := r.thread == writer && writer != 0
		return !isWriters && r.offset < end && offset < r.end
	})
}

func (all *pageTraffic) mayHoldLastPage() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return !all.isLastUnlocked
}

// dropRefetched follows a write that may have been overtaken, whose bytes write-behind has by now.
func (fs *fileSystem) dropRefetched(ctx context.Context, n *node, offset, end int64) error {
	unlockedEnd := pageOf(end) * pageSize
	if unlockedEnd-offset < pageSize || fs.server.KernelSettings().Minor < unlockingVersion {
		unlockedEnd = offset
	}
	if unlockedEnd > offset {
		if err := fs.dropRange(ctx, n, offset, unlockedEnd-offset); err != nil || unlockedEnd == end {
			return err
		}
	}
	thread, ended := fs.beginNotice(func() { fs.server.InodeNotify(n.id(), unlockedEnd, end-unlockedEnd) })
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	limit := time.AfterFunc(refetchedDropLimit, func() {
		_ = awaitNotice(thread, ended) // One that has yet to get a core is not waiting for the write.
		if n.pageTraffic.mayHoldLastPage() {
			giveUp()
		}
	})
	defer limit.Stop()
	_ = inBackground(waiting, func() { <-ended }) // If it has not ended, it goes on in the background.
	return context.Cause(ctx)
}
