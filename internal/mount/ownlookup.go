package mount

import (
	"context"
	"errors"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// The kernel takes a smaller size, or other rights, only from the reply to a request of its own. So the mount
// looks the file up itself, in a secret directory in its root, and holds back the answers to the file's writes meanwhile.
// The result shows whether the kernel has heeded the reply. This needs no privilege, and no look at any program.
//
// It would be simpler to give the file a new id, since the kernel cannot ignore the attributes of a new inode. But that
// does nothing for the descriptors that are open, and their mappings would not share pages with those of later ones.

const (
	// maxOwnLookups bounds the attempts. One is lost if a notice falls into it, or the end of a write that was answered before.
	maxOwnLookups = 8
	// ownLookupLimit ends the wait for a lookup that needs a lock which the call that is being served holds.
	ownLookupLimit = 10 * time.Second
	// heldWriteLimit is how long writes stay held once the lookup has been answered. Having taken the
	// size, the kernel drops the pages beyond it, and a held write may have locked one of them.
	heldWriteLimit = 50 * time.Millisecond
)

var (
	errDetached     = errors.New("the mount is no longer attached anywhere that its process can see")
	errKernelIsLong = errors.New("the file has been truncated elsewhere, and the kernel could not be told; close it on this machine, and open it again")
)

// correctKernel reports whether the kernel now has the file's rights, and no more than its size.
func (fs *fileSystem) correctKernel(ctx context.Context, n *node) bool {
	// This locks the root if the kernel has dropped the secret directory. It holds no write, since an unlink that has that lock may be waiting for one.
	if _, err := fs.lookUpOwn(ctx, n); err != nil {
		return false
	}
	// Writes stay held from one attempt to the next. One that was let go between two would end during the second, and spoil it.
	var areHeld atomic.Bool
	releaseWrites := func() {
		if areHeld.Swap(false) {
			n.correcting.Release(1)
		}
	}
	defer releaseWrites()
	for range maxOwnLookups {
		if !areHeld.Load() {
			if n.correcting.Acquire(ctx, 1) != nil {
				return false
			}
			areHeld.Store(true)
		}
		if isHeeded, err := fs.tryToCorrectKernel(ctx, n, releaseWrites); isHeeded || err != nil {
			return isHeeded
		}
	}
	return false
}

// tryToCorrectKernel calls releaseWrites if its lookup is slow to end.
func (fs *fileSystem) tryToCorrectKernel(ctx context.Context, n *node, releaseWrites func()) (isHeeded bool, _ error) {
	var hasEnded atomic.Bool
	defer hasEnded.Store(true)
	n.releaseWrites.Store(new(func() {
		if !hasEnded.Load() {
			releaseWrites()
		}
	}))

	askedAt := time.Now()
	has, err := fs.lookUpOwn(ctx, n)
	if err != nil {
		return false, err
	}
	attr, _, _ := n.latest()
	if has.Size > attr.Size || rightsOf(attr) != (rights{uint32(has.Mode) & permissionBits, has.Uid, has.Gid}) {
		return false, nil
	}
	n.editKernelView(func(k *kernelView) {
		k.noteTaken(attr, askedAt)
		k.minSize = min(k.minSize, has.Size)
		k.leastEnd = min(k.leastEnd, has.Size)
	})
	return true, nil
}

// awaitCorrection keeps a write from ending during the mount's own lookup, whose reply the kernel would then ignore.
func (n *node) awaitCorrection(ctx context.Context) {
	if n.correcting.Acquire(ctx, 1) == nil {
		n.correcting.Release(1)
	}
}

// lookUpOwn returns what the kernel has of a file after a lookup of it.
func (fs *fileSystem) lookUpOwn(ctx context.Context, n *node) (unix.Statx_t, error) {
	ctx, cancel := context.WithTimeout(ctx, ownLookupLimit)
	defer cancel()
	var has unix.Statx_t
	err := fs.onOwnPath(ctx, n, func(path string) (err error) {
		has, err = statInKernel(path)
		return err
	})
	if err != nil {
		return unix.Statx_t{}, err
	}
	return has, nil
}

// statInKernel returns what the kernel has of a file once it has looked up its path.
func statInKernel(path string) (has unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &has)
	return has, err
}

// onOwnPath makes system calls on a file's secret name. They go on in the background if ctx ends.
func (fs *fileSystem) onOwnPath(ctx context.Context, n *node, calls func(path string) error) error {
	return fs.onPathBelowRoot(ctx, fs.ownDirectory+"/"+strconv.FormatUint(n.ino, 10), calls)
}

// onPathBelowRoot is onOwnPath for any path in the mount.
func (fs *fileSystem) onPathBelowRoot(ctx context.Context, below string, calls func(path string) error) error {
	done := make(chan error, 1)
	go func() {
		root := fs.rootPath()
		if root == "" {
			done <- errDetached
			return
		}
		done <- fs.withoutConnection(func() error { return calls(root + "/" + below) })
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ownDirectoryID is that of the secret directory. No program can lock it, as any can the root, so lookups in it never wait.
const ownDirectoryID = 2

var ownDirectoryAttr = fuse.Attr{Ino: ownDirectoryID, Mode: unix.S_IFDIR | searchableByAll, Nlink: 2}

// cacheOwnDirectory makes the one lookup that needs the root's lock, before any program can hold that.
func (fs *fileSystem) cacheOwnDirectory(ctx context.Context) {
	_ = fs.onPathBelowRoot(ctx, fs.ownDirectory, func(path string) error { // Otherwise its first use makes it.
		_, err := statInKernel(path)
		return err
	})
}

func answerOwnDirectory(out *fuse.EntryOut) {
	*out = fuse.EntryOut{NodeId: ownDirectoryID, Attr: ownDirectoryAttr}
	out.SetEntryTimeout(forEver)
	out.SetAttrTimeout(forEver)
}

// answerOwnLookup is for a name in the secret directory, which is an inode's number.
func (r *request) answerOwnLookup(name string, out *fuse.EntryOut) error {
	ino, _ := strconv.ParseUint(name, 10, 64)
	n := r.fs.retainIfKnown(ino)
	if n == nil {
		return nfsclient.ErrNoEnt
	}
	if r.isOfSaver() {
		out.NodeId = n.id()
		r.fs.fillIgnoredAttr(n, &out.Attr)
		return nil
	}
	releaseWrites := n.releaseWrites.Load()
	askedAt := time.Now()
	attr, err := r.fs.refresh(r.ctx, n)
	if err != nil {
		r.fs.forget(n, 1)
		return err
	}
	r.fillEntry(n, attr, askedAt, out)
	if releaseWrites != nil {
		time.AfterFunc(heldWriteLimit, *releaseWrites)
	}
	return nil
}

// withoutConnection makes a system call on a thread that has no descriptor of /dev/fuse. A thread that waits for a reply
// cannot be killed. If it kept the connection open after the mount's death, it and every other caller would wait for ever.
func (fs *fileSystem) withoutConnection(call func() error) error {
	fs.processors.ExpectWait()
	return onDisposableThread(func() error {
		if err := unix.Unshare(unix.CLONE_FILES); err != nil {
			return err
		}
		for _, descriptor := range fs.connections {
			unix.Close(descriptor)
		}
		return call()
	})
}

// onDisposableThread relies on Go ending a thread whose goroutine returns while it is locked. Go never ends the main thread.
func onDisposableThread(work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			done <- work()
			return
		}
		defer runtime.UnlockOSThread()
		done <- onDisposableThread(work)
	}()
	return <-done
}
