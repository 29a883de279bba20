package mount

import (
	"context"
	"errors"
	"maps"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/nfsclient"
)

// A file that is opened with O_RDWR and O_DIRECT is left to go round the kernel's pages by that flag alone: see pageFlags.
// fcntl can remove the flag, and FUSE can neither refuse that nor change an open file's path. Three things would then go wrong:
//
//   - The kernel would divide an append where it crosses a page, and another machine's could come between the parts.
//     So appends are refused. Plain writes go on working, since dd removes the flag for its last block.
//   - A read could copy the padding of the last page, just as the file's growth makes that part of the file.
//   - A read could copy bytes that the kernel is clearing, because a late reply to a SETATTR has lowered its size.
//
// A read of a cached page does not show its flags. So such pages are kept out of the cache, whoever asks for them.
// To do that for as long as the file is open would fail every program that also maps it. But a read can reach the padding
// only if it began by asking for bytes beyond the kernel's size, and then it sends a GETATTR that names its file.
//
// Invariant: no page with padding is cached from that GETATTR until its thread has shown that it is doing something else.

var (
	errLostDirectFlag = errors.New("a file that was opened with O_RDWR and O_DIRECT needs that flag to append, or to read its last page; open it again without the flag")
	errEndIsGuarded   = errors.New("the end of a file cannot be used through a mapping or sendfile while another thread may be reading it with O_RDWR and O_DIRECT; close that descriptor first")
)

// hasLostDirectFlag is given the flags of a READ or a WRITE.
func (f *openFile) hasLostDirectFlag(flags uint32) bool {
	return f.needsDirectFlag && flags&syscall.O_DIRECT == 0
}

// anyThread is FUSE's number for each thread that the mount cannot see. Its requests show nothing about its earlier ones.
const anyThread = 0

// An endGuard knows which pages of a node the kernel must not have, for the sake of the files that need O_DIRECT.
type endGuard struct {
	mu    sync.Mutex
	files int
	// readers may be in a read that reaches beyond the end.
	readers map[endReader]bool
	// lastReply is that to the latest SETATTR, until the kernel is known to have taken it in.
	lastReply sizeReply
}

type endReader struct {
	file   *openFile
	thread uint32
}

type sizeReply struct {
	thread uint32
	size   uint64
}

// mayClear reports whether the reply may yet have the kernel clear part of a page that holds bytes from start to end.
func (r sizeReply) mayClear(start, end uint64) bool {
	dividesPage := r.size%uint64(pageSize) != 0 && start < r.size && r.size < end
	return dividesPage && !hasGone(r.thread)
}

// beginGuard is for the open of a file that needs O_DIRECT. endGuard.remove must follow, even if it fails.
func (fs *fileSystem) beginGuard(ctx context.Context, f *openFile, thread uint32) error {
	n, g := f.node, &f.node.endGuard
	g.noteRequest(thread)
	g.mu.Lock()
	g.files++
	reply := g.lastReply
	g.mu.Unlock()
	if attr, _, _ := n.latest(); n.hasPages.Load() && reply.mayClear(0, attr.Size) {
		if err := fs.dropRange(ctx, n, int64(reply.size), 1); err != nil {
			return err
		}
	}
	if fs.cache > 0 { // The kernel then sends no GETATTR.
		return fs.guardEnd(ctx, endReader{f, anyThread})
	}
	return nil
}

// resizeGuarded is setAttr for a new size, beside a file that needs O_DIRECT. If the reply would make the padding
// of a cached page part of the file, the call is refused before it changes anything.
func (r *request) resizeGuarded(n *node, change nfsclient.SetAttr) (nfsclient.Attr, error) {
	const maxTries = 8 // Another machine may keep changing the file.
	for range maxTries {
		attr, err := r.fs.refresh(r.ctx, n)
		if err != nil {
			return attr, err
		}
		hasGrown := min(attr.Size, *change.Size) > n.inKernel().minSize
		if hasGrown && !r.tryToShowGrowth(n) {
			break
		}
		if attr, err = r.setAttr(n, change, &attr.Ctime); !errors.Is(err, nfsclient.ErrNotSync) {
			return attr, err
		}
	}
	return nfsclient.Attr{}, errEndIsGuarded
}

// guardEndIfRead is for every GETATTR. Only those of a read and of an lseek name a file, and they look the same.
func (fs *fileSystem) guardEndIfRead(ctx context.Context, in *fuse.GetAttrIn) error {
	if in.Flags()&fuse.FUSE_GETATTR_FH == 0 {
		return nil
	}
	if f := fs.files.get(in.Fh()); f.needsDirectFlag {
		f.node.endGuard.noteRequest(in.Pid)
		return fs.guardEnd(ctx, endReader{f, in.Pid})
	}
	return nil
}

func (fs *fileSystem) guardEnd(ctx context.Context, reader endReader) error {
	n, g := reader.file.node, &reader.file.node.endGuard
	g.mu.Lock()
	if g.readers == nil {
		g.readers = map[endReader]bool{}
	}
	g.readers[reader] = true
	g.mu.Unlock()
	return fs.dropPadding(ctx, n, maxFileSize)
}

// remove is for a last close.
func (g *endGuard) remove(f *openFile) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.files--
	maps.DeleteFunc(g.readers, func(r endReader, _ bool) bool { return r.file == f })
}

func (g *endGuard) isInUse() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.files > 0
}

// noteRequest is for one which shows that its thread's earlier calls are over, or go round the pages.
func (g *endGuard) noteRequest(thread uint32) {
	if thread == anyThread {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.readers, func(r endReader, _ bool) bool { return r.thread == thread })
	if g.lastReply.thread == thread {
		g.lastReply = sizeReply{}
	}
}

// noteWrite is for a program's WRITE. That holds the inode's lock, which a SETATTR keeps until its reply is taken in.
func (g *endGuard) noteWrite(thread uint32) {
	g.noteRequest(thread)
	g.noteReply(sizeReply{})
}

func (g *endGuard) noteReply(reply sizeReply) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastReply = reply
}

// checkGuard is for a READ of the kernel's pages that has found bytes up to end.
func (f *openFile) checkGuard(in *fuse.ReadIn, end uint64) error {
	isPadded := end < in.Offset+uint64(in.Size)
	g := &f.node.endGuard
	if !f.hasLostDirectFlag(in.Flags) {
		g.noteRequest(in.Pid)
	} else if isPadded {
		return errLostDirectFlag
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if isPadded && len(g.readers) > 0 {
		return errEndIsGuarded
	}
	if g.files > 0 && g.lastReply.mayClear(in.Offset, end) {
		return errEndIsGuarded
	}
	return nil
}
