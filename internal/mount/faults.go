package mount

import (
	"context"
	"math/bits"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/readaround"
)

const (
	// defaultReadAhead is the kernel's, on a mount that may not raise it to kernelReadAhead.
	defaultReadAhead = 128 << 10
	// singlePageVersion is the last of FUSE, that of Linux 6.18, that is known to keep a file in single pages.
	singlePageVersion = 45
)

// isWorthReading reports whether to serve a READ of the kernel's pages. See package readaround.
func (fs *fileSystem) isWorthReading(n *node, in *fuse.ReadIn) bool {
	attr, _, _ := n.latest()
	serve, empty := fs.faultingThreads.Judge(&n.faults, readaround.Read{
		Range:         readaround.Range{Offset: int64(in.Offset), End: int64(in.Offset) + int64(in.Size)},
		Thread:        in.Pid,
		FileSize:      int64(attr.Size),
		IsSpeculative: fs.isSpeculative(in),
		IsFull:        in.Size == kernelReadAhead || (in.Size == defaultReadAhead && !fs.hasRaisedReadAhead.Load()),
	})
	// Pages that may be mapped for writing are never dropped for the sake of speed: see pinned.go.
	if len(empty) > 0 {
		go func() {
			for _, r := range empty {
				if n.mappableFiles.Load() == 0 {
					_ = fs.dropRange(context.Background(), n, r.Offset, r.End-r.Offset) // It waits for this very READ.
				}
			}
		}()
	}
	return serve
}

// isSpeculative must be false for a READ whose failure a program would see. That is for one page, or on
// a kernel with large folios for one of those, which is a power of two and aligned to that.
func (fs *fileSystem) isSpeculative(in *fuse.ReadIn) bool {
	if int64(in.Size) <= pageSize {
		return false
	}
	folio := uint64(1) << bits.Len32(in.Size-1) // The file may end within it.
	return !fs.mayHaveLargeFolios || in.Offset%folio != 0
}
