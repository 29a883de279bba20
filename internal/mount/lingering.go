package mount

import (
	"bytes"
	"slices"
)

// Before Linux 6.16, a write-back sends a copy of its page, and a drop of that page does not wait for it. So one
// that lacks a write's bytes can come after the write has returned, and undo it. The kernel does wait for it
// before it reads that page again or sends another write to it, and until then no mapping can store into
// the page. So the write's patch lingers until one of those comes.

const (
	// waitingVersion is the first of FUSE, that of Linux 6.16, whose drops wait.
	waitingVersion = 44
	// maxLingering bounds the pages of a file that are kept for this. The oldest go first.
	maxLingering = 256
)

// linger must come after write-behind has the bytes, and before their pages are dropped.
func (fs *fileSystem) linger(n *node, offset int64, data []byte) {
	if !fs.copiesWriteBacks || len(n.mappers.current()) == 0 {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(data) > 0 {
		length := min(int64(len(data)), pageSize-offset%pageSize)
		n.lingering = append(n.lingering, patch{offset, bytes.Clone(data[:length])})
		offset += length
		data = data[length:]
	}
	n.lingering = slices.Delete(n.lingering, 0, max(0, len(n.lingering)-maxLingering))
}

// endLingering is for the pages of a READ or a program's WRITE. It needs n.mu.
func (n *node) endLingering(offset, length int64) {
	n.lingering = slices.DeleteFunc(n.lingering, func(p patch) bool {
		return pageOf(offset) <= pageOf(p.offset) && pageOf(p.offset) <= pageOf(offset+length-1)
	})
}

// noteReadingPages must come before the bytes are fetched.
func (n *node) noteReadingPages(offset, length int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.endLingering(offset, length)
}
