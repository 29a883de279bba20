package writebehind

import (
	"slices"
	"sync/atomic"

	"shoal/internal/mount/memory"
)

// A writer is held back while its blocks only queue. Otherwise a checkpoint would be copied into fresh
// memory all at once, and the machine would have no processor time for its readers meanwhile.
//
// To wait for a late answer is not enough where many files are written: their memory is full before the first comes.
// See journal/design/samples-beside-a-save.md.

const (
	// maxQueued bounds the blocks of a stream that wait to be sent while the cluster is late.
	maxQueued = 8
	// maxQueuedInCrowd bounds them at all times, once a mount has crowdSize streams. Those fill each other's pauses.
	maxQueuedInCrowd = 2
	crowdSize        = 4
)

// Streams counts the files of one mount that are being written in whole blocks. Its zero value is ready, and safe for concurrent use.
type Streams struct{ count atomic.Int32 }

// setCounted says whether the file is among the mount's streams.
func (f *File) setCounted(isCounted bool) {
	switch {
	case isCounted == f.isCounted:
	case isCounted:
		f.Streams.count.Add(1)
	default:
		f.Streams.count.Add(-1)
	}
	f.isCounted = isCounted
}

// isFarAhead is true only while an answer is owed, so its caller will be woken.
func (f *File) isFarAhead(in input) bool {
	switch {
	case in.kind != plain || (f.sending == 0 && !f.committing):
		return false
	case f.Streams.count.Load() >= crowdSize:
		return f.hasQueued(maxQueuedInCrowd)
	}
	return f.isLate && f.hasQueued(maxQueued)
}

// hasQueued reports whether so many whole blocks wait in a row behind those that have been sent. Any beyond a gap do not count:
// threads that share a file write out of order, and one that was held back would keep out the one that can fill it.
func (f *File) hasQueued(count int) bool {
	var end int64
	for _, b := range f.blocks {
		if !b.isWaiting && !b.isFilling {
			end = max(end, b.end())
		}
	}
	isNext := func(b *block) bool { return b.offset == end && b.isWaiting && b.isWhole() }
	for range count {
		if !slices.ContainsFunc(f.blocks, isNext) {
			return false
		}
		end += memory.MaxBuffer
	}
	return true
}
