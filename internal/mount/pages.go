package mount

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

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
func (fs *fileSystem) store(ctx context.Context, f *openFile, cred *nfsclient.Cred, process uint32, offset int64, data []byte, isFromPages bool) error {
	n := f.node
	own := &patch{offset, data}
	defer n.removePatch(own)
	if err := n.storing.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	n.mu.Lock()
	if isFromPages {
		for _, p := range n.patches {
			p.applyTo(offset, data)
		}
	} else if f.isDirect {
		n.patches = append(n.patches, own)
	}
	parts := n.partsToWrite(offset, data, isFromPages)
	n.mu.Unlock()
	var err error
	for _, part := range parts {
		if err = n.writes.Write(ctx, cred, process, part.offset, part.data); err != nil {
			break
		}
	}
	n.dropReadAhead()
	n.storing.Release(1)

	// Before Linux 6.6 the write has come through the pages, and holds their locks.
	if err != nil || isFromPages || !f.isDirect || !n.hasPages.Load() {
		return err
	}
	// A write beyond the end makes the last page's padding part of the file, so that page goes too.
	from := min(offset, int64(n.sizeInKernel()))
	return fs.dropRange(ctx, n, from, offset+int64(len(data))-from)
}

func (n *node) removePatch(p *patch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.patches = slices.DeleteFunc(n.patches, func(other *patch) bool { return other == p })
}

// dropPages has the kernel write back a file's dirty pages, and forget its pages and attributes.
// That may wait for the cluster, and goes on in the background if ctx ends.
func (fs *fileSystem) dropPages(ctx context.Context, n *node) error {
	return fs.dropRange(ctx, n, 0, 0)
}

// dropRange is dropPages for some bytes, or for all from offset on if length is 0.
func (fs *fileSystem) dropRange(ctx context.Context, n *node, offset, length int64) error {
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		fs.server.InodeNotify(n.id, offset, length)
	}()
	select {
	case <-dropped:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sendfile and copy_file_range trust the kernel's pages and its size, and may not call the mount
// at all. So the files that are open for reading are checked in turn for others' changes.
const (
	checkInterval = time.Second
	// checkPause bounds what one mount asks of the cluster, to 64 calls a second.
	checkPause = time.Second / 64
)

// watchOpenFiles returns when ctx ends.
func (fs *fileSystem) watchOpenFiles(ctx context.Context) {
	rounds := time.NewTicker(checkInterval)
	defer rounds.Stop()
	for {
		select {
		case <-rounds.C:
		case <-ctx.Done():
			return
		}
		checked := map[*node]bool{}
		for _, f := range fs.files.all() {
			if f.readable && !checked[f.node] && !f.isReleased.Load() && ctx.Err() == nil {
				checked[f.node] = true
				fs.showChanges(ctx, f)
			}
		}
	}
}

// showChanges brings the kernel's pages and size up to date.
func (fs *fileSystem) showChanges(ctx context.Context, f *openFile) {
	n := f.node
	// This mount's own writes move the file's times too, and must not keep emptying a mapping.
	if n.isGone() || n.writes.ActiveSince(time.Now().Add(-checkInterval/2)) {
		return
	}
	attr, askedAt, _ := n.latest()
	if time.Since(askedAt) > checkInterval/2 {
		time.Sleep(checkPause)
		var err error
		if attr, err = fs.refresh(ctx, n); err != nil {
			return
		}
	}
	if n.isOnlyRemoved(attr) {
		return // Its pages may soon be the only copy that a running program has.
	}
	hasGrown := attr.Size > n.sizeInKernel()
	if hasGrown {
		fs.raiseKernelSize(ctx, f)
	}
	if hasChanged := !n.pagesAreCurrent(); hasGrown || (hasChanged && n.hasPages.Load()) {
		_ = fs.dropPages(ctx, n) // It fails only if the mount is ending.
	}
}

// isOnlyRemoved reports whether a file has lost its last name, and seems otherwise as the kernel knows it.
func (n *node) isOnlyRemoved(a nfsclient.Attr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return a.Links == 0 && a.Size == n.told.Size && a.Mtime == n.told.Mtime && !n.mayHaveOldPages
}
