package mount

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// When an asynchronous write beyond the end of a file fails, the kernel truncates the file to the size
// that it knows. That would cut off what other machines have written since. Its request is exactly
// that of an ftruncate, and only /proc tells them apart, if it can.
//
// Where it cannot, a truncation to the kernel's own size is refused if it would shorten the file. The kernel
// ignores the refusal. A program that did ask can ask again, since the kernel is told the size first.

var errStaleTruncation = errors.New("a truncation to the size that this machine last knew was refused, since the file has grown")

// truncate serves a change of size that is made through an open file.
func (r *request) truncate(f *openFile, change nfsclient.SetAttr) (nfsclient.Attr, error) {
	n, size := f.node, *change.Size
	kernel := n.inKernel()
	if atFailure := f.sizeAtFailure.Swap(nil); atFailure != nil {
		kernel.minSize = min(kernel.minSize, *atFailure) // It may have been raised since the kernel asked.
	}
	isKernelsSize := kernel.minSize <= size && size <= kernel.maxSize
	if !isKernelsSize {
		return r.setAttr(n, change, nil)
	}
	switch call, _ := callOf(r.caller.Pid); {
	case isOfIOUring(r.caller.Pid): // It shows the call in which it was made.
	case call == unix.SYS_FTRUNCATE:
		return r.setAttr(n, change, nil)
	case call == unix.SYS_IO_SUBMIT:
		return nfsclient.Attr{}, nfsclient.ErrInval
	}
	for {
		attr, err := r.fs.refresh(r.ctx, n)
		if err != nil {
			return attr, err
		}
		if attr.Size > size {
			r.showGrowth(n, attr.Size)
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

func isOfIOUring(thread uint32) bool {
	return bytes.HasPrefix(threadStatus(thread), []byte("Name:\tiou-"))
}
