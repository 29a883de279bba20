package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel divides a write of over 256 pages, or pieces of memory, and sends the parts in turn. The length of the
// system call shows that more is to come. The front-end then keeps others' appends waiting: see fs/data_appendparts.go.
//
// If one comes between the parts all the same, as in a failover, the open file fails for good.
// To fail only the part would not do. The kernel would report a short write, and the program would append the rest.

var errTornAppend = errors.New("another machine's bytes have come between the parts of a large append")

// appendParts follows the append that is being made through one open file. It is safe for concurrent use.
type appendParts struct {
	mu     sync.Mutex
	thread uint32
	// arguments are those of the call. One that ends short, as at a bad address, is known to be over only by those of the next.
	arguments string
	// left is how much of the call has yet to come, and end is where its last part has left the file, or 0.
	left, end uint64
	isTorn    bool
}

// begin is given the WRITE's system call, as callOf returns it. It reports whether more parts will follow.
func (p *appendParts) begin(in *fuse.WriteIn, call int, arguments string) (hasMore bool) {
	callLength := lengthOfCall(in.Pid, call, arguments)
	p.mu.Lock()
	defer p.mu.Unlock()
	isOtherCall := call != unseenCall && arguments != p.arguments
	if p.left == 0 || p.thread != in.Pid || isOtherCall {
		p.thread, p.arguments = in.Pid, arguments
		p.left, p.end = callLength, 0
	}
	p.left -= min(p.left, uint64(in.Size))
	return p.left > 0
}

// finishAppendPart is given the outcome of a part, and fails unless that has landed just after the one before.
func (fs *fileSystem) finishAppendPart(ctx context.Context, f *openFile, data []byte, failure error) error {
	p := &f.appendParts
	p.mu.Lock()
	lastEnd, isOnlyPart := p.end, p.end == 0 && p.left == 0
	if failure != nil {
		p.left = 0
	}
	p.mu.Unlock()
	answer, size := f.node.writes.LastAppend(), uint64(len(data))
	if failure != nil || isOnlyPart || answer.After.Size < size { // A part that was refused has no answer.
		return failure
	}

	start := cmp.Or(lastEnd, answer.After.Size-size)
	isInPlace := answer.After.Size == start+size
	if answer.MayBeRepeated() { // Only the bytes can tell where an earlier copy has landed.
		found := make([]byte, size)
		count, _ := fs.fetch(ctx, f, int64(start), found)
		isInPlace = bytes.Equal(found[:count], data)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end = start + size
	if !isInPlace {
		p.isTorn = true
		return errTornAppend
	}
	return nil
}

func (p *appendParts) failure() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isTorn {
		return errTornAppend
	}
	return nil
}

// lengthOfCall returns how many bytes a thread is writing, or 0 if it is in no call that says so.
func lengthOfCall(thread uint32, call int, arguments string) (length uint64) {
	var descriptor, address, count uint64
	if _, err := fmt.Sscan(arguments, &descriptor, &address, &count); err != nil {
		return 0
	}
	switch call {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		length = count
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		for _, piece := range readArray[span](thread, address, count) {
			length += piece.length
		}
	}
	const longestWrite = 0x7ffff000 // Linux takes no more in one call.
	return min(length, longestWrite)
}
