package mount

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/writebehind"
	"shoal/internal/nfsclient"
)

// read and write go round the kernel's pages, but mmap, sendfile and copy_file_range use them.
//
// The kernel drops a page just before it sends a write to it. A mapping may fault the page in
// again before that write has come here, and store into other bytes of it. The page would later
// be written back whole, over the write. So a write to a file that has pages takes three steps:
//
//  1. Its bytes go to write-behind. Every page that is read from now on has them.
//  2. The kernel drops the pages in its range. Those that it writes back first are patched.
//  3. It returns.

// A patch is a write that is between those steps.
type patch struct {
	offset int64
	data   []byte
}

func (p *patch) applyTo(offset int64, data []byte) {
	from := max(offset, p.offset)
	to := min(offset+int64(len(data)), p.offset+int64(len(p.data)))
	if from < to {
		copy(data[from-offset:to-offset], p.data[from-p.offset:])
	}
}

// isForPages tells a READ of the kernel's pages from a program's, which names its owner.
func isForPages(in *fuse.ReadIn) bool { return in.ReadFlags&fuse.READ_LOCKOWNER == 0 }

// store gives bytes to write-behind. It may change those that come from the kernel's pages.
func (fs *fileSystem) store(ctx context.Context, f *openFile, cred *nfsclient.Cred, origin writebehind.Origin, thread uint32, offset int64, data []byte, isFromPages bool) error {
	n := f.node
	own := &patch{offset, data}
	defer n.removePatch(own)
	if err := n.storing.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	n.mu.Lock()
	if isFromPages {
		n.applyPatches(offset, data)
	} else {
		n.endLingering(offset, int64(len(data)))
		n.patches = append(n.patches, own)
	}
	parts := n.partsToWrite(offset, data, isFromPages)
	n.mu.Unlock()
	var err error
	for _, part := range parts {
		if err = n.writes.Write(ctx, cred, origin, part.offset, part.data); err != nil {
			break
		}
	}
	n.dropReadAhead()
	n.storing.Release(1)

	if err != nil || isFromPages || !n.hasPages.Load() {
		return err
	}
	end := offset + int64(len(data))
	if !f.isDirect && !n.pageTraffic.noteWrite(thread, offset, end) {
		return nil
	}
	fs.linger(n, offset, data)
	if !f.isDirect {
		return fs.dropRefetched(ctx, n, offset, end)
	}
	// A write beyond the end makes the last page's padding part of the file, so that page goes too.
	from := min(offset, int64(n.inKernel().minSize))
	return fs.dropRange(ctx, n, from, end-from)
}

// applyPatches is for a write-back. It needs n.mu.
func (n *node) applyPatches(offset int64, data []byte) {
	for _, p := range n.lingering {
		p.applyTo(offset, data)
	}
	for _, p := range n.patches {
		p.applyTo(offset, data)
	}
}

func (n *node) removePatch(p *patch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.patches = slices.DeleteFunc(n.patches, func(other *patch) bool { return other == p })
}

// dropPages has the kernel write back a file's dirty pages, and forget its pages and attributes.
// That may wait for the cluster, and goes on in the background if ctx ends.
func (fs *fileSystem) dropPages(ctx context.Context, n *node) error {
	began := time.Now()
	err := fs.dropRange(ctx, n, 0, 0)
	if err == nil {
		n.pageTraffic.forgetReadsBefore(began)
	}
	return err
}

// dropRange is dropPages for some bytes, or for all from offset on if length is 0.
func (fs *fileSystem) dropRange(ctx context.Context, n *node, offset, length int64) error {
	return inBackground(ctx, func() { fs.server.InodeNotify(n.id(), offset, length) })
}

// inBackground waits for a notice to the kernel, unless ctx ends first.
func inBackground(ctx context.Context, notify func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		notify()
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
