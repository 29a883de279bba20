package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
)

const (
	// largeBlock is long enough for a front-end to hold it in memory. Some blocks
	// straddle each boundary that is a power of two.
	largeBlock = 160 << 10
	// usualBlocks bounds most files. One in hugeOdds has hugeBlocks, which is 50 MiB.
	usualBlocks = 16
	hugeBlocks  = 320
	hugeOdds    = 100
	// longestDwell bounds the pause between a WRITE and its COMMIT, in which a fault can strike.
	longestDwell = 150 * time.Millisecond
	// keptFiles is the length of each queue of finished files.
	keptFiles = 40
)

// LargeFiles is a workload of files that are written with UNSTABLE writes, and at once
// overwritten or truncated through another front-end. Each block is an object.
type LargeFiles struct {
	dir Dir
	// Held counts the writes that were answered as unstable. Unconfirmed counts those
	// among them that no COMMIT vouched for.
	Held, Unconfirmed atomic.Int64

	mu sync.Mutex
	// A file that was slow to write may have left something with a frozen front-end.
	// Such files have a queue of their own, so that they are still there when it wakes.
	quick, slow []*largeFile
}

// A largeFile belongs to one client at a time.
type largeFile struct {
	key    Key
	handle nfsclient.Handle
	blocks int
}

// NewLargeFiles returns that workload.
func NewLargeFiles(c *Client) *LargeFiles {
	return &LargeFiles{dir: c.Dir(fmt.Sprint("large", c.rig.NewValue()))}
}

// Step writes a new file, and reads and removes an old one.
func (w *LargeFiles) Step(c *Client) {
	f := &largeFile{key: Key{w.dir, c.rig.NewValue().String()}, blocks: 2 + c.IntN(usualBlocks-1)}
	if c.IntN(hugeOdds) == 0 {
		f.blocks = hugeBlocks
	}
	file, err := c.Create(f.key.Dir, f.key.Name)
	c.Must("CREATE", err)
	f.handle = file.Handle

	began := time.Now()
	w.write(c, f, 0, f.blocks)
	for range c.IntN(3) {
		first := c.IntN(f.blocks)
		if c.IntN(2) == 0 {
			f.truncate(c, first)
		}
		if c.IntN(3) > 0 {
			first += c.IntN(f.blocks - first)
			w.write(c, f, first, min(f.blocks, first+1+c.IntN(usualBlocks)))
		}
	}
	wasSlow := time.Since(began) > 2*leastPatience && f.blocks != hugeBlocks
	f.read(c)

	if old := w.keep(f, wasSlow); old != nil {
		old.read(c)
		c.Must("REMOVE", c.Remove(old.key.Dir, old.key.Name))
	}
}

// keep adds a file to a queue, and returns the one that this pushes out, if any.
func (w *LargeFiles) keep(f *largeFile, wasSlow bool) (oldest *largeFile) {
	w.mu.Lock()
	defer w.mu.Unlock()
	queue := &w.quick
	if wasSlow {
		queue = &w.slow
	}
	*queue = append(*queue, f)
	if len(*queue) > keptFiles {
		oldest, *queue = (*queue)[0], (*queue)[1:]
	}
	return oldest
}

// ReadBack reads the files that are left. The load may go on meanwhile.
func (w *LargeFiles) ReadBack(c *Client) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range slices.Concat(w.quick, w.slow) {
		f.read(c)
	}
}

func (f *largeFile) op(kind history.Kind, block int, v history.Value) history.Op {
	return history.Op{Object: fmt.Sprintf("%s, block %d", f.key, block), Kind: kind, Value: v}
}

// write gives new content to the blocks from first up to end.
func (w *LargeFiles) write(c *Client, f *largeFile, first, end int) {
	if c.picksMount() {
		f.writeThroughMount(c, first, end)
		return
	}
	for ; first < end; first += usualBlocks {
		w.writeWindow(c, f, first, min(end, first+usualBlocks))
	}
}

// writeWindow sends blocks to one front-end, all at once. It then sends the COMMIT
// there, or to any front-end, or not at all. It writes again, durably, whatever has
// not been vouched for. Sometimes it truncates the file instead.
func (w *LargeFiles) writeWindow(c *Client, f *largeFile, first, end int) {
	var ops []history.Op
	for block := first; block < end; block++ {
		ops = append(ops, f.op(history.Write, block, c.rig.NewValue()))
	}
	dwell := time.Duration(c.Int64N(int64(longestDwell)))
	plan := c.IntN(4)
	commitsThere, commitsAnywhere := plan < 2, plan == 2

	call := c.rig.Record.Now()
	var replies []nfsclient.WriteResult
	var verifier *nfsclient.Verifier
	c.Try(func() {
		type answer struct {
			replies  []nfsclient.WriteResult
			verifier *nfsclient.Verifier
		}
		got, _, err := request[answer]{payload: len(ops) * largeBlock, send: func(ctx context.Context, l *Link) (answer, error) {
			replies, err := f.sendUnstable(ctx, l, first, ops)
			if err != nil || !commitsThere {
				return answer{replies: replies}, err
			}
			time.Sleep(dwell)
			verifier, err := l.NFS.Commit(ctx, f.handle, 0, 0)
			return answer{replies, &verifier}, err
		}}.do(c)
		c.Must("WRITE and COMMIT of "+f.key.String(), err)
		replies, verifier = got.replies, got.verifier
	})
	if replies == nil {
		// Some writes had no answer, so the client must be patient before it moves on.
		time.Sleep(call + leastPatience - c.rig.Record.Now())
	} else if commitsAnywhere {
		committed, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Verifier, error) {
			return n.Commit(ctx, f.handle, 0, 0)
		})
		c.Must("COMMIT", err)
		verifier = &committed
	}

	var lost []int
	for i, op := range ops {
		isHeld := replies != nil && replies[i].Committed == nfsclient.Unstable
		isVouchedFor := isHeld && verifier != nil && *verifier == replies[i].Verifier
		if isHeld {
			w.Held.Add(1)
		}
		if isHeld && !isVouchedFor {
			w.Unconfirmed.Add(1)
		}
		if replies != nil && (!isHeld || isVouchedFor) {
			c.record(op, OverNFS, call, history.Done)
			continue
		}
		c.record(op, OverNFS, call, history.Abandoned)
		lost = append(lost, i)
	}
	if len(lost) > 0 && c.IntN(4) == 0 {
		f.truncate(c, first)
		return
	}
	for _, i := range lost {
		// New content tells the second sending from a late effect of the first.
		op := f.op(history.Write, first+i, c.rig.NewValue())
		c.Must("WRITE", c.writeOnce(writeRequest(f.handle, (first+i)*largeBlock, history.Content(op.Value, largeBlock)), op))
	}
}

func (f *largeFile) sendUnstable(ctx context.Context, l *Link, first int, ops []history.Op) ([]nfsclient.WriteResult, error) {
	replies, errs := make([]nfsclient.WriteResult, len(ops)), make([]error, len(ops))
	var sending sync.WaitGroup
	for i, op := range ops {
		sending.Go(func() {
			offset, data := uint64((first+i)*largeBlock), history.Content(op.Value, largeBlock)
			replies[i], errs[i] = l.NFS.As(nfsclient.Cred{Resends: true}).Write(ctx, f.handle, offset, data, nfsclient.Unstable)
			if errs[i] == nil && replies[i].Count != largeBlock {
				errs[i] = errShortWrite
			}
		})
	}
	sending.Wait()
	return replies, errors.Join(errs...)
}

// writeThroughMount relies on close alone to make the bytes durable.
func (f *largeFile) writeThroughMount(c *Client, first, end int) {
	call := c.rig.Record.Now()
	file, err := OpenFile(c.pathOf(f.key), os.O_WRONLY)
	c.Must("open "+f.key.String(), err)
	var ops []history.Op
	for block := first; block < end && err == nil; block++ {
		op := f.op(history.Write, block, c.rig.NewValue())
		ops = append(ops, op)
		err = file.WriteAt(history.Content(op.Value, largeBlock), block*largeBlock)
	}
	time.Sleep(time.Duration(c.Int64N(int64(longestDwell))))
	c.Must("write "+f.key.String(), errors.Join(err, file.Close()))
	for _, op := range ops {
		c.record(op, OverMount, call, history.Done)
	}
}

// truncate leaves so many blocks.
func (f *largeFile) truncate(c *Client, blocks int) {
	call, p := c.rig.Record.Now(), OverNFS
	if c.picksMount() {
		p = OverMount
		c.Must("truncate "+f.key.String(), os.Truncate(c.pathOf(f.key), int64(blocks*largeBlock)))
	} else {
		c.Must("SETATTR "+f.key.String(), c.Truncate(f.handle, uint64(blocks*largeBlock)))
	}
	for block := blocks; block < f.blocks; block++ {
		c.record(f.op(history.Write, block, history.Absent), p, call, history.Done)
	}
}

// read records each block. A hole is absent, and so is a block beyond the end.
func (f *largeFile) read(c *Client) {
	call, p := c.rig.Record.Now(), c.Either()
	var data []byte
	var err error
	switch p {
	case OverMount:
		data, err = os.ReadFile(c.pathOf(f.key))
	case OverNFS:
		data, err = c.ReadAt(f.handle, 0, f.blocks*largeBlock)
	default:
		data, err = S3(c, func(ctx context.Context, s *s3client.Client) ([]byte, error) {
			reply, err := s.Get(ctx, Bucket, f.key.String())
			return reply.Body, err
		})
	}
	c.Must("read "+f.key.String(), err)
	for block := range f.blocks {
		content := data[min(len(data), block*largeBlock):min(len(data), (block+1)*largeBlock)]
		value := history.Absent
		if bytes.Count(content, []byte{0}) != len(content) {
			value = history.Identify(content)
		}
		c.record(f.op(history.Read, block, value), p, call, history.Done)
	}
}
