package mount

import (
	"context"
	"sync"
	"syscall"
	"time"

	"shoal/internal/mount/memory"
	"shoal/internal/nfsclient"
)

// A program that opens a small file mostly calls fstat, reads it all, and reads again to find its end. One READ
// answers all three, since its reply has the file's attributes. It is sent for the first fstat or read after the open.
// To send it at the open would cost a call more, since an fstat must be answered by a call that was made after it began.
//
// The copy is read-ahead, and is good for the same generation and the same time. It tells of the file's end
// only once, so a program that waits for a file to grow asks the cluster from then on.

// maxSmallFile is larger than most samples and Python modules, and costs little more to fetch than its first page.
const maxSmallFile = 256 << 10

// A wholeCopy has all the bytes of one open file, or none. It is safe for concurrent use.
type wholeCopy struct {
	mu         sync.Mutex
	buffer     *memory.Buffer // or nil
	generation uint64
	askedAt    time.Time
	// timer frees the memory of a file that stays open.
	timer *time.Timer
}

// expectWholeRead is for a file that is being opened.
func (fs *fileSystem) expectWholeRead(f *openFile, flags uint32) {
	if !f.writable && flags&syscall.O_DIRECT == 0 && fs.cache == 0 {
		f.node.unread.Store(f)
	}
}

// fetchWhole returns the file's current attributes, unless it has not been fetched. It leaves any error for the next call to meet.
func (fs *fileSystem) fetchWhole(ctx context.Context, f *openFile) (_ nfsclient.Attr, isFetched bool) {
	n := f.node
	attr, _, generation := n.latest() // As in read, this comes before the flush.
	if attr.Size > maxSmallFile || n.flush(ctx) != nil {
		return nfsclient.Attr{}, false
	}
	buffer := fs.readBudget.TryTake(int(attr.Size))
	if buffer == nil {
		return nfsclient.Attr{}, false
	}
	askedAt := time.Now()
	result, err := fs.pool.Client(*f.cred, n.affinity).Read(ctx, n.handle, 0, buffer.Bytes)
	isFetched = err == nil && result.Attr.Type != 0
	if isFetched {
		n.observe(result.Attr, askedAt)
	}
	if isFetched && result.EOF && result.Count == len(buffer.Bytes) {
		f.whole.keep(buffer, generation, askedAt)
	} else {
		buffer.Release()
	}
	return result.Attr, isFetched
}

// readFromWhole serves a read from the file's copy, if it has a good one or can get one.
func (fs *fileSystem) readFromWhole(ctx context.Context, f *openFile, offset int64, p []byte) (count int, isServed bool) {
	if f.node.unread.CompareAndSwap(f, nil) && offset == 0 {
		fs.fetchWhole(ctx, f)
	}
	_, _, generation := f.node.latest()
	c := &f.whole
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer == nil || c.generation != generation || time.Since(c.askedAt) > readAheadTrust {
		return 0, false
	}
	if offset >= int64(len(c.buffer.Bytes)) {
		c.dropLocked()
		return 0, true
	}
	return copy(p, c.buffer.Bytes[offset:]), true
}

// dropWhole is for a file's last close.
func (f *openFile) dropWhole() {
	f.node.unread.CompareAndSwap(f, nil)
	f.whole.drop()
}

func (c *wholeCopy) keep(buffer *memory.Buffer, generation uint64, askedAt time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.buffer = buffer
	c.generation = generation
	c.askedAt = askedAt
	c.timer = time.AfterFunc(readAheadTrust, c.drop)
}

func (c *wholeCopy) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropLocked()
}

func (c *wholeCopy) dropLocked() {
	if c.buffer != nil {
		c.timer.Stop()
		c.buffer.Release()
		c.buffer = nil
	}
}
