package mount

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel appends at the size that it last heard of, however long ago that was. So an
// append asks the cluster where the file ends. It is also durable before it returns: if it
// waited in write-behind, another machine could append at the same offset meanwhile, and
// have its acked bytes overwritten.

func isAppend(in *fuse.WriteIn) bool {
	return in.Flags&syscall.O_APPEND != 0 && in.WriteFlags&fuse.WRITE_CACHE == 0
}

// declinesToAppend reports whether a thread waits in pwritev2 with RWF_NOAPPEND. FUSE passes
// the flags of the open file, and not those of the call. It is false if /proc does not tell.
func declinesToAppend(thread uint32) bool {
	const patience = time.Second // for a thread that has sent its write, and is about to sleep
	for start := time.Now(); time.Since(start) < patience; time.Sleep(100 * time.Microsecond) {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
		if string(call) == "running\n" {
			continue
		}
		var number, other, flags uint64
		_, err := fmt.Sscan(string(call), &number, &other, &other, &other, &other, &other, &flags)
		return err == nil && number == unix.SYS_PWRITEV2 && flags&unix.RWF_NOAPPEND != 0
	}
	return false
}

func (fs *fileSystem) endOf(ctx context.Context, n *node) (int64, error) {
	attr, err := fs.refresh(ctx, n)
	return int64(attr.Size), err
}

// raiseKernelSize tells the kernel how far other machines have extended a file, so that it
// sets the file position rightly after the next append, and so that sendfile reaches the end.
// FUSE has only one way to do that unasked: to store the last byte in the kernel's pages.
// The caller must then drop those.
func (fs *fileSystem) raiseKernelSize(ctx context.Context, f *openFile) {
	end, err := fs.endOf(ctx, f.node)
	if err != nil || uint64(end) <= f.node.sizeInKernel() {
		return
	}
	last := make([]byte, 1)
	if n, _ := fs.fetch(ctx, f, end-1, last); n == len(last) {
		fs.server.InodeNotifyStoreCache(f.node.id, end-1, last)
		f.node.noteKernelWrote(uint64(end))
	}
}

func (n *node) noteKernelWrote(end uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.told.Size = max(n.told.Size, end)
}

// noteShortRead follows the kernel, which lowers its size to where a read of its pages has
// ended, unless the file has grown meanwhile.
func (n *node) noteShortRead(end, sizeBefore uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.told.Size <= sizeBefore {
		n.told.Size = min(n.told.Size, end)
	}
}

func (n *node) sizeInKernel() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.told.Size
}
