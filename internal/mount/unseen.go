package mount

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel turns RWF_APPEND into the size that it knows, and FUSE does not pass the flag on. So where the mount cannot see
// a write's system call, one that comes at such a size may be an append, or may be meant for that offset.
//
// Both belong in the same place if the file ends there, so the mount asks the cluster. The write takes effect
// at that moment: it may still replace only zeros, and a hole that is made later comes after it.
//
// If the file is longer, no place is right for both. The mount then tells the kernel the new size, and answers EINTR.
// The call that is made again shows what it is: an append comes at the new end, and any other at the old offset.

var errMayBeAppend = errors.New("a write may be an append at an old end of its file, and must be made again")

// maxFormerEnds are kept for one file. With more, any offset may be one.
const maxFormerEnds = 64

// noteFormerEnds comes before the kernel's size may be raised. It may have chosen an append's offset already.
func (k *kernelView) noteFormerEnds() {
	ends := slices.DeleteFunc(slices.Clone(k.formerEnds), func(end uint64) bool { return end < k.leastEnd || end > k.maxSize })
	for _, end := range []uint64{k.minSize, k.maxSize} {
		if end >= k.leastEnd && !slices.Contains(ends, end) {
			ends = append(ends, end)
		}
	}
	if len(ends) > maxFormerEnds {
		ends, k.crowdedBelow = nil, k.maxSize+1
	}
	k.formerEnds = ends
}

// mayAppendAt reports whether the kernel's size may have been offset, since the last write that reached beyond that.
func (k *kernelView) mayAppendAt(offset uint64) bool {
	if offset < k.leastEnd || offset > k.maxSize {
		return false
	}
	return offset == k.minSize || offset == k.maxSize || offset < k.crowdedBelow || slices.Contains(k.formerEnds, offset)
}

// checkUnseenWrite is for a write whose flags are not known.
func (fs *fileSystem) checkUnseenWrite(ctx context.Context, n *node, in *fuse.WriteIn) error {
	if kernel := n.inKernel(); fs.trustsOffsets || !kernel.mayAppendAt(in.Offset) {
		return nil
	}
	// This mount's own writes all end by that offset, and so need no flush.
	askedAt := time.Now()
	attr, err := fs.pool.Client(fs.self, n.affinity).GetAttr(ctx, n.handle)
	if err != nil || attr.Size <= in.Offset {
		return err
	}
	n.observe(attr, askedAt)
	if isThroughPages(in) && n.inKernel().minSize <= in.Offset {
		// It may hold the lock of a page that must be dropped first. So it is refused until that has been done.
		if n.isBeingUpdated.CompareAndSwap(false, true) {
			fs.unfinished.Go(func() {
				defer n.isBeingUpdated.Store(false)
				_ = fs.showChanges(context.Background(), n)
			})
		}
		return errMayBeAppend
	}
	if !isThroughPages(in) {
		if err := fs.showChanges(ctx, n); err != nil {
			return err
		}
	}
	// The kernel makes no other append until this write is answered.
	n.editKernelView(func(k *kernelView) { k.leastEnd = max(k.leastEnd, min(in.Offset+1, k.minSize)) })
	return errMayBeAppend
}
