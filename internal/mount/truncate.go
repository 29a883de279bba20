package mount

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// When an asynchronous write beyond the end of a file fails, the kernel truncates the file to the size
// that it knows. That would undo what other machines have written or truncated since. Its request is exactly
// that of an ftruncate, and only /proc tells them apart, if it can.
//
// Where it cannot, a truncation to the kernel's own size is refused unless the file has that size too. The kernel
// ignores the refusal. A program that did ask can ask again once the kernel has the new size: at once if the
// file has grown, and otherwise after a stat.
//
// To refuse them all would need no look at /proc. But it would fail ranks that each open one file with O_TRUNC, and then give it its size.

var errStaleTruncation = errors.New("a truncation to the size that this machine last knew was refused, since the file has another by now")

// truncate serves a change of size that is made through an open file.
func (r *request) truncate(f *openFile, change nfsclient.SetAttr) (nfsclient.Attr, error) {
	n, size := f.node, *change.Size
	kernel := n.inKernel()
	atFailure := f.kernelAtFailure.Swap(nil)
	if atFailure != nil { // Its size may have been changed since it asked.
		kernel.minSize = min(kernel.minSize, atFailure.minSize)
		kernel.maxSize = max(kernel.maxSize, atFailure.maxSize)
	}
	isKernelsSize := kernel.minSize <= size && size <= kernel.maxSize
	if !isKernelsSize {
		return r.setAttr(n, change, nil)
	}
	if call, _ := callOf(r.caller.Pid); call == unix.SYS_FTRUNCATE {
		return r.setAttr(n, change, nil)
	}
	for {
		attr, err := r.fs.refresh(r.ctx, n)
		if err != nil {
			return attr, err
		}
		if attr.Size > size {
			r.showGrowth(n, attr.Size)
		}
		if attr.Size != size {
			return attr, errStaleTruncation
		}
		if attr, err = r.setAttr(n, change, &attr.Ctime); !errors.Is(err, nfsclient.ErrNotSync) {
			return attr, err
		}
	}
}

// showGrowth is showChanges during a truncation, when the kernel writes no page back. A dirty page
// then holds up the drop, which ends in the background, and the size is raised without it.
func (r *request) showGrowth(n *node, size uint64) {
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	if r.fs.showChanges(ctx, n) == nil {
		return
	}
	ctx, cancel = context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	_ = r.fs.raiseKernelSize(ctx, n, size)
}
