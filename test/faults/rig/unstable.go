package rig

import (
	"context"
	"fmt"
	"sync"

	"shoal/internal/nfsclient"
	"shoal/test/faults/history"
)

const (
	// unstableBlock is long enough for a front-end to hold it in memory.
	unstableBlock = 96 << 10
	// maxUnstableBlocks keeps a long run from filling a small cluster.
	maxUnstableBlocks = 3000
)

// appends is a shared file, to which clients add blocks with UNSTABLE writes and COMMITs.
// Each block is an object, and belongs to the client that took its number.
type appends struct {
	key  Key
	file nfsclient.Handle

	mu       sync.Mutex
	taken    int
	finished []int
}

// Appends returns a workload of unstable writes. Often a client leaves such a write at
// one front-end, and at once sends it again to another and overwrites it there.
func Appends(c *Client, name string) Workload {
	key := Key{c.Dir(name), "file"}
	file, err := c.Create(key.Dir, key.Name)
	c.Must("CREATE", err)
	return &appends{key: key, file: file.Handle}
}

func (w *appends) op(kind history.Kind, block int, v history.Value) history.Op {
	return history.Op{Object: fmt.Sprintf("%s, block %d", w.key, block), Kind: kind, Value: v}
}

func (w *appends) Step(c *Client) {
	w.mu.Lock()
	block, finished := w.taken, w.finished
	adds := len(finished) == 0 || (c.IntN(3) > 0 && block < maxUnstableBlocks)
	if adds {
		w.taken++
	}
	w.mu.Unlock()
	if !adds {
		w.read(c, finished[c.IntN(len(finished))])
		return
	}

	op := w.op(history.Write, block, c.rig.NewValue())
	data := history.Content(op.Value, unstableBlock)
	movesOn := c.IntN(4) == 0
	c.Must("WRITE and COMMIT", c.overwrite(OverNFS, w.writeAndCommit(block, data, movesOn), op))
	if movesOn {
		op = w.op(history.Write, block, c.rig.NewValue())
		data = history.Content(op.Value, unstableBlock)
		c.Must("WRITE", c.writeOnce(writeRequest(w.file, block*unstableBlock, data), op))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finished = append(w.finished, block)
}

// writeAndCommit fails as a deferral does if the write is lost, so that it is sent again.
// If the client moves on, its first attempt fails so too, and sends no COMMIT.
func (w *appends) writeAndCommit(block int, data []byte, movesOn bool) request[struct{}] {
	var first sync.Once
	return request[struct{}]{payload: len(data), send: func(ctx context.Context, l *Link) (none struct{}, _ error) {
		commits := true
		first.Do(func() { commits = !movesOn })
		wrote, err := l.NFS.As(nfsclient.Cred{Resends: true}).Write(ctx, w.file, uint64(block*unstableBlock), data, nfsclient.Unstable)
		switch {
		case err != nil:
			return none, err
		case wrote.Count != len(data):
			return none, errShortWrite
		case wrote.Committed != nfsclient.Unstable:
			return none, nil
		case !commits:
			return none, nfsclient.ErrJukebox
		}
		verifier, err := l.NFS.Commit(ctx, w.file, 0, 0)
		if err == nil && verifier != wrote.Verifier {
			err = nfsclient.ErrJukebox
		}
		return none, err
	}}
}

func (w *appends) read(c *Client, block int) {
	call := c.rig.Record.Now()
	data, err := c.ReadAt(w.file, block*unstableBlock, unstableBlock)
	c.Must("read "+w.key.String(), err)
	c.record(w.op(history.Read, block, history.Identify(data)), OverNFS, call, history.Done)
}

func (w *appends) ReadBack(c *Client) {
	w.mu.Lock()
	finished := w.finished
	w.mu.Unlock()
	for _, block := range finished {
		w.read(c, block)
	}
}
