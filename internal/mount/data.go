package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/pool"
	"shoal/internal/mount/readahead"
	"shoal/internal/mount/writebehind"
	"shoal/internal/nfsclient"
)

const (
	// readAheadTrust is how long read-ahead is used without word that the file is
	// unchanged. Each fetch brings such word, so only a slow reader has to ask.
	readAheadTrust = time.Second
	// readRun is how much of a file is read from one front-end. The next run goes to another.
	readRun = 8 << 20
	// maxFileSize is the cluster's limit. A write beyond it is refused at once.
	maxFileSize = 1 << 60
)

func (fs *fileSystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	defer fs.countTransfer()()
	r := fs.beginOrphanable(cancel, &in.InHeader, isForPages(in))
	defer r.end()
	read := fs.readForProgram
	if isForPages(in) {
		read = fs.readPages
	}
	count, err := read(r.ctx, fs.files.get(in.Fh), in, buffer[:in.Size])
	if err != nil {
		return nil, fs.status(err)
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

// readForProgram serves a READ that goes round the kernel's pages.
func (fs *fileSystem) readForProgram(ctx context.Context, f *openFile, in *fuse.ReadIn, p []byte) (int, error) {
	if fs.readsIntoMapping(in.Pid) {
		return 0, errPinsMapping
	}
	return fs.read(ctx, f, in.Flags, int64(in.Offset), p)
}

func (fs *fileSystem) readPages(ctx context.Context, f *openFile, in *fuse.ReadIn, p []byte) (int, error) {
	n, offset := f.node, int64(in.Offset)
	fs.noteHasPages(n)
	n.mappers.notePagesRead()
	defer n.pageTraffic.begin(in.Pid, in.Offset, in.Size, true)()
	askedAt := time.Now()
	count, err := fs.read(ctx, f, in.Flags, offset, p)
	isPadded := count < len(p)
	switch {
	case err != nil:
		return 0, err
	case isPadded && f.hasLostDirectFlag(in.Flags):
		return 0, errLostDirectFlag
	case isPadded && in.Offset+uint64(count) < n.inKernel().doubtedSize:
		return 0, errKernelIsLong
	}
	n.notePagesRead(offset, int64(len(p)), p[:count], askedAt)
	return count, nil
}

func (fs *fileSystem) read(ctx context.Context, f *openFile, flags uint32, offset int64, p []byte) (int, error) {
	_, askedAt, _ := f.node.latest()
	if time.Since(askedAt) > max(readAheadTrust, fs.cache) && f.reads.HoldsBytes() {
		if _, err := fs.refresh(ctx, f.node); err != nil {
			return 0, err
		}
	}
	// The generation is taken before the flush. A write moves it only after handing
	// over its bytes, so whatever is fetched in this generation has every such write.
	attr, _, generation := f.node.latest()
	if err := f.node.writes.Flush(ctx); err != nil {
		return 0, err
	}
	if flags&syscall.O_DIRECT != 0 {
		return fs.fetch(ctx, f, offset, p)
	}
	return f.reads.Read(ctx, readahead.View{Generation: generation, Size: int64(attr.Size)}, offset, p)
}

// fetch reads from the cluster.
func (fs *fileSystem) fetch(ctx context.Context, f *openFile, offset int64, p []byte) (filled int, err error) {
	n := f.node
	client := fs.pool.Client(*f.cred, n.affinity+pool.Affinity(offset/readRun))
	for filled < len(p) {
		askedAt := time.Now()
		result, err := client.Read(ctx, n.handle, uint64(offset)+uint64(filled), p[filled:])
		if errors.Is(err, nfsclient.ErrStale) && fs.cache > 0 {
			n.markGone() // The next open then has the kernel look up its name again.
		}
		if err != nil {
			return 0, err
		}
		n.observe(result.Attr, askedAt)
		filled += result.Count
		if result.EOF {
			break
		}
		if result.Count == 0 {
			return 0, errEmptyRead
		}
	}
	return filled, nil
}

var errEmptyRead = errors.New("a READ returned no bytes before the end of the file")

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
	mustSync := in.Flags&syscall.O_DSYNC != 0 || !fs.writesBehind
	origin.Waits = mustSync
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
		err = f.sync(ctx)
	}
	if err == nil {
		fs.endWrite(ctx, f.node, in)
	}
	return err
}

// endWrite comes just before a program's write is answered, and the kernel raises its size to the write's end.
func (fs *fileSystem) endWrite(ctx context.Context, n *node, in *fuse.WriteIn) {
	end := in.Offset + uint64(in.Size)
	if isThroughPages(in) {
		fs.noteHasPages(n)
	}
	n.awaitCorrection(ctx)
	n.editKernelView(func(k *kernelView) {
		k.noteReaches(end)
		k.leastEnd = max(k.leastEnd, end)
	})
}
