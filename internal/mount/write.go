package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/writebehind"
	"shoal/internal/nfsclient"
)

// maxFileSize is the cluster's limit. A write beyond it is refused at once.
const maxFileSize = 1 << 60

func (fs *fileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	defer fs.countTransfer()()
	f := fs.files.get(in.Fh)
	var err error
	if isFromPages(in) {
		defer f.node.pageTraffic.begin(0, in.Offset, in.Size, false)()
		err = fs.writeBack(f, in, data)
	} else {
		r := fs.begin(cancel, &in.InHeader)
		defer r.end()
		err = fs.write(r.ctx, f, f.writers.originOf(in.Pid), in, data)
	}
	if err != nil {
		f.node.ownChanges.noteWrite(nfsclient.Change{}, err)
		f.kernelAtFailure.Store(new(f.node.inKernel()))
		return 0, fs.status(err)
	}
	return uint32(len(data)), fuse.OK
}

func (fs *fileSystem) write(ctx context.Context, f *openFile, origin writebehind.Origin, in *fuse.WriteIn, data []byte) (err error) {
	offset := int64(in.Offset)
	if offset > maxFileSize-int64(len(data)) {
		return nfsclient.ErrFBig
	}
	if err := f.node.writes.FailureSince(f.opened); err != nil {
		return err
	}
	cred := fs.writerOf(f, in)
	if isFromPages(in) {
		return f.node.storePages(ctx, cred, origin, offset, data)
	}
	f.node.endGuard.noteWrite(in.Pid)
	if isThroughPages(in) && int64(len(data)) >= pageSize { // A shorter write leaves no page that need not be read.
		if err := f.node.leases.BeforeWrite(ctx); err != nil {
			return err
		}
	}
	mustSync := in.Flags&syscall.O_DSYNC != 0 || !fs.writesBehind
	origin.Waits = mustSync
	origin.Opened = &f.opened
	switch fs.placementOf(f, in) {
	case nowhere:
		return errUnplaced
	case atEnd:
		if f.hasLostDirectFlag(in.Flags) {
			return errLostDirectFlag
		}
		mustSync = true
		err = fs.append(ctx, f.node, cred, origin, in, data)
	case atOffset:
		err = fs.store(ctx, f, in, data, func() error { return f.node.writes.Write(ctx, cred, origin, offset, data) })
	case intoHole:
		err = fs.store(ctx, f, in, data, func() error { return f.node.writes.WriteIntoHole(ctx, cred, origin, offset, data) })
	}
	if err == nil && mustSync {
		err = f.makeDurable(ctx)
	}
	// A write through the pages may hold the lock of one, and so keep this mount from returning its own lease.
	// Its recall is left to the fsync or the close, which are its ack. With O_SYNC the kernel sends an fsync itself.
	if err == nil && mustSync && !(isThroughPages(in) && f.node.leases.MayHoldLease()) {
		err = f.node.leases.Recall(ctx)
	}
	if err == nil {
		fs.endWrite(ctx, f.node, in)
	}
	return err
}

// noteRetired is for each block that write-behind has stored, or has given up.
func (n *node) noteRetired(change nfsclient.Change, failure error) {
	n.ownChanges.noteWrite(change, failure)
	n.leases.NoteChange(change.After)
}

// endWrite comes just before a program's write is answered, and the kernel raises its size to the write's end.
func (fs *fileSystem) endWrite(ctx context.Context, n *node, in *fuse.WriteIn) {
	if isThroughPages(in) {
		fs.noteHasPages(n)
	}
	fs.noteExtended(ctx, n, in.Offset+uint64(in.Size))
}

// noteExtended comes just before an answer at which the kernel raises a file's size to end.
func (fs *fileSystem) noteExtended(ctx context.Context, n *node, end uint64) {
	n.awaitCorrection(ctx)
	n.editKernelView(func(k *kernelView) {
		k.noteReaches(end)
		k.leastEnd = max(k.leastEnd, end)
	})
}
