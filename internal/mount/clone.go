package mount

import (
	"cmp"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// minClonedFile is the least size of a file that the cluster clones.
const minClonedFile = 256 << 20

// CopyFileRange has the cluster clone a large file that is being copied into a new one, from its start onwards.
// After ENOTSUP the kernel copies the bytes itself, and so meets whatever refusal is due.
func (fs *fileSystem) CopyFileRange(cancel <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	from, to := fs.files.get(in.FhIn), fs.files.get(in.FhOut)
	source, _, _ := from.node.latest()
	isAtEnd := in.OffIn == in.OffOut && in.OffOut == to.node.inKernel().maxSize
	// A write under a lock needs its lease, and one under a mapping needs its twins.
	isPlain := fs.locks.IsEmpty() && !to.node.hasPages.Load()
	// A clone holds all of its source, so a short part of that is better copied.
	isShortPart := in.Len < minClonedFile && in.OffIn+in.Len < source.Size
	if source.Size < minClonedFile || isShortPart || !isAtEnd || !isPlain {
		return 0, fuse.ENOTSUP
	}
	r := fs.begin(cancel, &in.InHeader)
	defer r.end()
	if err := cmp.Or(from.node.flush(r.ctx), to.sync(r.ctx)); err != nil {
		return 0, fs.status(err)
	}
	askedAt := time.Now()
	client := fs.pool.Client(*to.cred, to.node.affinity)
	cloned, attr, err := client.Clone(r.ctx, from.node.handle, to.node.handle, in.OffOut, min(in.Len, math.MaxUint32))
	if err != nil && r.ctx.Err() != nil {
		return 0, fs.status(err)
	}
	if err != nil {
		return 0, fuse.ENOTSUP
	}
	to.node.observe(attr, askedAt)
	fs.noteExtended(r.ctx, to.node, in.OffOut+cloned)
	return uint32(cloned), fuse.OK
}
