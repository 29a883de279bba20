package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// Objects stream through blocks. While the front-end's budget lasts, a stream
// has several large ones in flight. Beyond it, a stream has one small one, so
// that slow clients can neither exhaust memory nor starve the rest.
const (
	largeBlock  = 1 << 20
	smallBlock  = chunkSize
	maxLarge    = 256 // in use, in the whole front-end
	blocksAhead = 8   // in one stream
)

type blocks struct {
	large, small sync.Pool
	largeInUse   atomic.Int64
}

type block struct{ bytes []byte }

func (p *blocks) get(want int64) *block {
	pool, size := &p.small, smallBlock
	if want > smallBlock && p.largeInUse.Load() < maxLarge {
		p.largeInUse.Add(1)
		pool, size = &p.large, largeBlock
	}
	if b, ok := pool.Get().(*block); ok {
		return b
	}
	return &block{make([]byte, size)}
}

func (p *blocks) put(b *block) {
	if b.isLarge() {
		p.largeInUse.Add(-1)
		p.large.Put(b)
	} else {
		p.small.Put(b)
	}
}

func (b *block) isLarge() bool { return len(b.bytes) == largeBlock }

// A Body is a range of one version of an object. It outlives the object's
// replacement for a grace period, and then fails; it never mixes versions.
type Body struct {
	f   *FS
	ctx context.Context
	mapping
}

// Len is the length of the range.
func (b *Body) Len() int64 { return b.to - b.from }

// WriteTo streams the range, reading ahead.
func (b *Body) WriteTo(w io.Writer) (written int64, err error) {
	type fetch struct {
		*block
		data []byte
		done sync.WaitGroup
		err  error
	}
	var queue []*fetch
	for next := b.from; len(queue) > 0 || next < b.to && err == nil; {
		for err == nil && next < b.to && len(queue) < blocksAhead && (len(queue) == 0 || queue[len(queue)-1].isLarge()) {
			offset, one := next, &fetch{block: b.f.blocks.get(b.to - next)}
			one.data = one.bytes[:min(int64(len(one.bytes)), b.to-offset)]
			next, queue = next+int64(len(one.data)), append(queue, one)
			if len(queue) == 1 && next == b.to {
				one.err = b.read(offset, one.data)
			} else {
				one.done.Go(func() { one.err = b.read(offset, one.data) })
			}
		}
		first := queue[0]
		if first.done.Wait(); err == nil {
			err = first.err
		}
		if err == nil {
			var n int
			n, err = w.Write(first.data)
			written += int64(n)
		}
		b.f.blocks.put(first.block)
		queue = queue[1:]
	}
	return written, err
}

func (b *Body) read(offset int64, into []byte) error {
	err := b.f.fill(b.ctx, b.extents, offset, into)
	if !errors.Is(err, stripe.ErrGone) {
		return err
	}
	// The bytes may only have been moved.
	var m mapping
	return b.f.readMapped(b.ctx, &m, into, func(tx *txn.Tx) (err error) {
		n := decodeInode(b.Ino, tx.Get(b.Ino.key()))
		if !n.exists() || n.Mtime != b.Mtime || n.cuts != b.cuts {
			return fmt.Errorf("%w while it was being read", ErrChanged)
		}
		m, err = b.f.mapRange(b.ctx, tx, &n, offset, offset+int64(len(into)))
		return err
	})
}

// A Draft is durable content that has no name yet.
type Draft struct {
	f *FS
	birth
	size int64
}

// Size is the draft's length.
func (d *Draft) Size() int64 { return d.size }

// Discard drops the draft, unless it has been put. It must always be called.
func (d *Draft) Discard() {
	d.f.abandon(&d.birth)
	d.written = inode{}
}

// Stage stores all of r, reading on while earlier blocks are written. size is a
// hint, or -1. If r fails, nothing is kept and its error is returned, wrapped.
// Each block is shown to observe (if not nil) in order, on a goroutine of its
// own, so that hashing overlaps reading; all calls end before Stage returns.
func (f *FS) Stage(ctx context.Context, r io.Reader, size int64, observe func([]byte)) (*Draft, error) {
	if observe == nil {
		observe = func([]byte) {}
	}
	if size < 0 {
		size = MaxFileSize
	}
	d := &Draft{f: f, birth: birth{ino: f.newIno(Regular)}}
	b := f.blocks.get(size)
	n, atEnd, err := readBlock(r, b.bytes)
	switch {
	case err != nil:
		f.blocks.put(b)
	case atEnd:
		err = d.stageShort(ctx, b.bytes[:n], observe)
		f.blocks.put(b)
	default:
		err = d.stageLong(ctx, b, r, observe)
	}
	if err != nil {
		d.Discard()
		return nil, err
	}
	return d, nil
}

// readBlock is io.ReadFull, but tells the end of r from r's own failures.
func readBlock(r io.Reader, into []byte) (n int, atEnd bool, err error) {
	for n < len(into) && err == nil {
		var more int
		more, err = r.Read(into[n:])
		n += more
	}
	if err == nil || err == io.EOF {
		return n, err == io.EOF, nil
	}
	return n, false, fmt.Errorf("read the content: %w", err)
}

// stageShort leaves the extents to be written with the inode, in one CAS.
func (d *Draft) stageShort(ctx context.Context, data []byte, observe func([]byte)) error {
	if d.size = int64(len(data)); d.size == 0 {
		return nil
	}
	const worthAGoroutine = 32 << 10
	var observed sync.WaitGroup
	defer observed.Wait()
	if len(data) < worthAGoroutine {
		observe(data)
	} else {
		observed.Go(func() { observe(data) })
	}
	stored, err := d.f.deposit(ctx, d.ino, 0, data)
	if err == nil {
		d.with = stored.chunkRecords(d.ino)
		d.settled = func() { d.f.settle(stored, d.written.exists()) }
	}
	return err
}

// stageLong stores a full block, and the rest of r.
func (d *Draft) stageLong(ctx context.Context, b *block, r io.Reader, observe func([]byte)) error {
	f := d.f
	// Extents without an inode would be swept away.
	begin := sync.OnceValue(func() error {
		return f.writeBirth(ctx, &d.birth, inode{Attr: Attr{Ino: d.ino, Kind: Regular}})
	})
	work, failed := errgroup.WithContext(ctx)
	ahead := make(chan struct{}, blocksAhead)
	observed := make(chan struct{})
	close(observed)
	var err error
	for n, atEnd := len(b.bytes), false; ; {
		current, data, offset := b, b.bytes[:n], d.size
		previous, seen, freed := observed, make(chan struct{}), make(chan struct{})
		d.size, observed = d.size+int64(n), seen
		go func() {
			<-previous
			observe(data)
			close(seen)
		}()
		ahead <- struct{}{}
		work.Go(func() error {
			stored, err := f.deposit(ctx, d.ino, offset, data)
			go func() {
				<-seen
				f.blocks.put(current)
				close(freed)
				<-ahead
			}()
			if err != nil {
				return err
			}
			if err = begin(); err == nil {
				err = f.putAll(ctx, stored.chunkRecords(d.ino))
			}
			f.settle(stored, err == nil)
			return err
		})
		if !current.isLarge() {
			<-freed
		}
		if atEnd || failed.Err() != nil {
			break
		}
		b = f.blocks.get(largeBlock)
		if n, atEnd, err = readBlock(r, b.bytes); err != nil || n == 0 {
			f.blocks.put(b)
			break
		}
	}
	<-observed
	return cmp.Or(err, work.Wait(), context.Cause(ctx))
}
