package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
)

// A Workload is some objects, and what clients do to them.
type Workload interface {
	// Step makes one operation, at random.
	Step(*Client)
	// ReadBack reads everything, over both protocols.
	ReadBack(*Client)
}

// anySize returns a size that lives in the inode, in the buffer, in stripes, or in parts.
func (c *Client) anySize() int {
	switch n := c.IntN(100); {
	case n < 25:
		return history.MinSize + c.IntN(400)
	case n < 85:
		return 2<<10 + c.IntN(60<<10)
	case n < 99:
		return 256<<10 + c.IntN(1<<20)
	}
	return PartSize + 1 + c.IntN(256<<10)
}

// hotKeys is a few keys that everybody replaces, deletes and reads.
type hotKeys []Key

// HotKeys returns a workload of n contended keys.
func HotKeys(c *Client, n int) Workload {
	dir, keys := c.Dir("hot"), make(hotKeys, n)
	for i := range keys {
		keys[i] = Key{dir, fmt.Sprint("key", i)}
	}
	return keys
}

func (w hotKeys) Step(c *Client) {
	switch key, n := w[c.IntN(len(w))], c.IntN(10); {
	case n < 4:
		c.Must("put "+key.String(), c.Put(c.Either(), key, c.anySize()))
	case n < 5:
		c.Delete(c.Either(), key)
	case n < 6:
		c.List(c.Either(), key.Dir)
	default:
		c.Get(c.Either(), key)
	}
}

func (w hotKeys) ReadBack(c *Client) {
	for _, p := range Protocols {
		for _, key := range w {
			c.Get(p, key)
		}
	}
}

// churn is large files that are replaced all the time.
type churn struct{ hotKeys }

// Churn returns a workload that keeps space being freed and reused.
func Churn(c *Client) Workload {
	const files = 64
	dir, w := c.Dir("churn"), churn{}
	for i := range files {
		w.hotKeys = append(w.hotKeys, Key{dir, fmt.Sprint("file", i)})
	}
	return w
}

func (w churn) Step(c *Client) {
	key := w.hotKeys[c.IntN(len(w.hotKeys))]
	c.Get(c.Either(), key)
	c.Must("put "+key.String(), c.Put(c.Either(), key, history.MinSize+c.IntN(3<<20)))
}

// A ledger is a growing directory of files that are written once, so that a
// loss is never hidden by a later write. Some are deleted, to leave holes.
type ledger struct {
	dir  Dir
	mu   sync.Mutex
	keys []Key
}

// maxLedger keeps a long run from filling a small cluster.
const maxLedger = 1500

// Ledger returns a workload of files that are written once.
func Ledger(c *Client) Workload { return &ledger{dir: c.Dir("ledger")} }

func (w *ledger) Step(c *Client) {
	w.mu.Lock()
	old := w.keys
	w.mu.Unlock()
	switch n := c.IntN(100); {
	case n < 50 && len(old) < maxLedger || len(old) == 0:
		key := Key{w.dir, c.rig.NewValue().String()}
		c.Must("put "+key.String(), c.Put(c.Either(), key, c.anySize()))
		w.mu.Lock()
		w.keys = append(w.keys, key)
		w.mu.Unlock()
	case n < 65:
		c.Delete(c.Either(), old[c.IntN(len(old))])
	case n < 68:
		c.List(c.Either(), w.dir)
	default:
		c.Get(c.Either(), old[c.IntN(len(old))])
	}
}

func (w *ledger) ReadBack(c *Client) {
	w.mu.Lock()
	keys := w.keys
	w.mu.Unlock()
	for _, p := range Protocols {
		c.List(p, w.dir)
	}
	const readers = 8
	c.rig.Together(readers, func(i int, c *Client) {
		for ; i < len(keys); i += readers {
			c.Get(c.Either(), keys[i])
		}
	})
}

const (
	blockSize  = 16 << 10
	fileBlocks = 64
	hotBlocks  = 4
)

// blocks is one file that everybody overwrites in place. Each block is an object.
type blocks struct {
	key  Key
	file nfsclient.Handle
}

// Blocks returns a workload of overlapping writes to a shared file.
func Blocks(c *Client) Workload {
	key := Key{c.Dir("blocks"), "file"}
	file, err := c.Create(key.Dir, key.Name)
	c.Must("CREATE", err)
	c.Must("SETATTR", c.Truncate(file.Handle, fileBlocks*blockSize))
	return &blocks{key, file.Handle}
}

func (w *blocks) op(kind history.Kind, block int, v history.Value) history.Op {
	return history.Op{Object: fmt.Sprintf("%s, block %d", w.key, block), Kind: kind, Value: v}
}

func (w *blocks) Step(c *Client) {
	first, count := c.IntN(hotBlocks), 1+c.IntN(2)
	if c.IntN(8) == 0 {
		first = c.IntN(fileBlocks)
		count = 1 + c.IntN(fileBlocks-first)
	}
	if c.IntN(2) == 0 {
		w.read(c, c.Either(), first, count)
		return
	}
	var data []byte
	var ops []history.Op
	for i := range count {
		ops = append(ops, w.op(history.Write, first+i, c.rig.NewValue()))
		data = append(data, history.Content(ops[i].Value, blockSize)...)
	}
	if c.picksMount() {
		c.writeThroughMount(w.key, first*blockSize, data, ops)
		return
	}
	c.Must("WRITE", c.writeOnce(writeRequest(w.file, first*blockSize, data), ops...))
}

func (w *blocks) read(c *Client, p Protocol, first, count int) {
	call := c.rig.Record.Now()
	var data []byte
	var err error
	switch p {
	case OverMount:
		data, err = c.readThroughMount(w.key, first*blockSize, count*blockSize)
	case OverNFS:
		data, err = c.ReadAt(w.file, first*blockSize, count*blockSize)
	default:
		data, err = S3(c, func(ctx context.Context, s *s3client.Client) ([]byte, error) {
			reply, err := s.Get(ctx, Bucket, w.key.String(), s3client.Range(int64(first*blockSize), int64(count*blockSize)))
			return reply.Body, err
		})
	}
	if err == nil && len(data) != count*blockSize {
		err = fmt.Errorf("got %d bytes of %d", len(data), count*blockSize)
	}
	c.Must("read "+w.key.String(), err)
	for block := range slices.Chunk(data, blockSize) {
		value := history.Absent
		if bytes.Count(block, []byte{0}) != blockSize {
			value = history.Identify(block)
		}
		c.record(w.op(history.Read, first, value), p, call, history.Done)
		first++
	}
}

func (w *blocks) ReadBack(c *Client) {
	for _, p := range Protocols {
		w.read(c, p, 0, fileBlocks)
	}
}

// names is a few names in two directories, among which files are created,
// linked, renamed and removed. A name's value is its file's id.
type names struct {
	slots [history.Slots]Key
	stock Dir // of the files to link
}

// Names returns a workload of NFS calls that must not happen twice.
func Names(c *Client) Workload {
	w, dirs := &names{stock: c.Dir("stock")}, []Dir{c.Dir("left"), c.Dir("right")}
	for i := range w.slots {
		w.slots[i] = Key{dirs[i%len(dirs)], fmt.Sprint("name", i)}
	}
	return w
}

func (w *names) Step(c *Client) {
	op, call := history.Op{Object: "names", Slot: c.IntN(history.Slots)}, c.rig.Record.Now()
	k := w.slots[op.Slot]
	if c.picksMount() {
		c.changeNameThroughMount(k, op)
		return
	}
	switch n := c.IntN(10); {
	case n < 2:
		file, err := c.Create(k.Dir, k.Name)
		op.Kind, op.Value = history.Create, history.Value(file.Attr.FileID)
		c.recordOnce(op, call, err, nfsclient.ErrExist)
	case n < 3:
		w.link(c, op)
	case n < 5:
		op.Kind = history.Remove
		c.recordOnce(op, call, c.Remove(k.Dir, k.Name), nfsclient.ErrNoEnt)
	case n < 7:
		op.Kind, op.Target = history.Rename, (op.Slot+1+c.IntN(history.Slots-1))%history.Slots
		to := w.slots[op.Target]
		c.recordOnce(op, call, c.Rename(k.Dir, k.Name, to.Dir, to.Name), nfsclient.ErrNoEnt)
	default:
		w.lookup(c, op.Slot)
	}
}

func (w *names) link(c *Client, op history.Op) {
	k, name := w.slots[op.Slot], c.rig.NewValue().String()
	file, err := c.Create(w.stock, name)
	c.Must("CREATE", err)
	call := c.rig.Record.Now()
	_, err = NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
		return n.Link(ctx, file.Handle, k.Dir.Handle, k.Name)
	})
	op.Kind, op.Value = history.Create, history.Value(file.Attr.FileID)
	c.recordOnce(op, call, err, nfsclient.ErrExist)
	c.Must("REMOVE", c.Remove(w.stock, name))
}

func (w *names) lookup(c *Client, slot int) {
	call := c.rig.Record.Now()
	file, err := c.Lookup(w.slots[slot].Dir, w.slots[slot].Name)
	if !errors.Is(err, nfsclient.ErrNoEnt) {
		c.Must("LOOKUP", err)
	}
	c.record(history.Op{Object: "names", Kind: history.Read, Slot: slot, Value: history.Value(file.Attr.FileID)}, OverNFS, call, history.Done)
}

func (w *names) ReadBack(c *Client) {
	for slot := range w.slots {
		w.lookup(c, slot)
	}
}
