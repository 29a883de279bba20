package fs

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"shoal/internal/fs/admit"
	"shoal/internal/fs/schema"
)

// A Draft is durable content that has no name yet.
type Draft struct {
	f *FS
	pendingInode
	size int64
	// cloneDepth is not 0 for a clone. If that is of a whole object, parts is what the object's was.
	cloneDepth, parts int
}

func (f *FS) newDraft(charge DraftCharge) *Draft {
	return &Draft{f: f, pendingInode: pendingInode{ino: f.newIno(Regular), account: f.openAccount(charge)}}
}

// content returns as much of its inode as a draft knows.
func (d *Draft) content() schema.Inode {
	n := schema.Inode{Attr: Attr{Ino: d.ino, Kind: Regular, Size: d.size}, Parts: d.parts}
	if d.cloneDepth > 0 {
		n.BecomeClone()
	}
	return n
}

// Size is the draft's length.
func (d *Draft) Size() int64 { return d.size }

// Discard drops the draft, unless it has been put. It must always be called.
func (d *Draft) Discard() {
	d.f.abandon(&d.pendingInode)
	d.written = schema.Inode{}
}

// Stage stores all of r, reading on while earlier blocks are written. size is a
// hint, or -1. If r fails, nothing is kept and its error is returned, wrapped.
// Each block is shown to observe (if not nil) in order, on a goroutine of its
// own, so that hashing overlaps reading; all calls end before Stage returns.
func (f *FS) Stage(ctx context.Context, r io.Reader, size int64, observe func([]byte)) (*Draft, error) {
	return f.StageFor(ctx, DraftCharge{}, r, size, observe)
}

// StageFor is Stage for content that counts towards a project's quota while it comes.
func (f *FS) StageFor(ctx context.Context, charge DraftCharge, r io.Reader, size int64, observe func([]byte)) (*Draft, error) {
	if observe == nil {
		observe = func([]byte) {}
	}
	if size < 0 {
		size = MaxFileSize
	}
	d := f.newDraft(charge)
	p := &admit.Pass{Uploads: f.uploads, Writes: &f.writes.Gate, Left: size}
	defer p.Close()
	first, err := f.receive(ctx, r, size, p)
	switch {
	case err != nil:
	case first.last:
		err = d.stageShort(ctx, first.data, observe)
		f.dismiss(first)
	default:
		err = d.stageLong(ctx, first, r, p, observe)
	}
	if err != nil {
		d.Discard()
		return nil, err
	}
	return d, nil
}

// An intake is a block of an upload, from when it is read until it is stored.
type intake struct {
	*admit.Block
	data    []byte
	last    bool
	hasTurn bool
}

// receive reads the next block of an upload of the given size.
func (f *FS) receive(ctx context.Context, r io.Reader, size int64, p *admit.Pass) (in intake, err error) {
	read := func() (n int, err error) {
		in.Block = f.blocks.Get(size)
		n, in.last, err = readBlock(r, in.Bytes)
		in.data = in.Bytes[:n]
		return n, err
	}
	if size < admit.LongTransfer {
		_, err = read()
	} else {
		in.hasTurn, err = p.Read(ctx, read)
	}
	if err != nil && in.Block != nil {
		f.dismiss(in)
	}
	return in, err
}

func (f *FS) dismiss(in intake) {
	if f.blocks.Put(in.Block); in.hasTurn {
		f.writes.Leave(1)
	}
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
	stored, err := d.store(ctx, 0, data)
	if err == nil {
		d.carry(stored)
	}
	return err
}

// carry has pending data published along with the inode, which is yet to be written.
func (d *Draft) carry(pending ...pendingData) {
	d.with = d.records(pending)
	d.settled = func() {
		for _, one := range pending {
			d.f.settle(one, d.written.Exists())
		}
	}
}

// records returns records in the order of their keys. It relies on each pendingData to begin at the start of a chunk.
func (d *Draft) records(pending []pendingData) (records []schema.Record) {
	slices.SortFunc(pending, func(a, b pendingData) int { return cmp.Compare(b.Extents[0].Offset, a.Extents[0].Offset) })
	for _, one := range pending {
		records = append(records, one.ChunkRecords(d.ino)...)
	}
	return records
}

// maxBlocksUnstored lets one stream gather a tall stripe while another is being stored.
const maxBlocksUnstored = 48

// stageLong stores a full block, and the rest of r.
func (d *Draft) stageLong(ctx context.Context, in intake, r io.Reader, p *admit.Pass, observe func([]byte)) (err error) {
	f := d.f
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var storing, publishing sync.WaitGroup
	pending := make(chan pendingData, admit.BlocksAhead)
	publishing.Go(func() { d.publishAll(ctx, pending, fail) })

	ahead := make(chan struct{}, maxBlocksUnstored)
	hurry := func() {} // the blocks that are being gathered
	observed := make(chan struct{})
	close(observed)
	for {
		current, offset, previous, seen := in, d.size, observed, make(chan struct{})
		d.size, observed = d.size+int64(len(in.data)), seen
		go func() {
			<-previous
			observe(current.data)
			close(seen)
		}()
		ahead <- struct{}{}
		store := func() (pendingData, error) { return d.store(ctx, offset, current.data) }
		if current.IsLarge() && current.hasTurn && f.mayGrow() == nil {
			enough := min(f.writes.GatherBytes(), maxBlocksUnstored*admit.LargeBlock/2)
			pending := f.data.Gather(uint64(d.ino), offset, current.data, enough)
			store = func() (pendingData, error) { return awaitStored(ctx, pending) }
			hurry = pending.Hurry
		}
		storing.Go(func() {
			stored, err := store()
			<-seen
			if f.dismiss(current); err != nil {
				fail(err)
			} else {
				pending <- stored
			}
			<-ahead
		})
		if !current.IsLarge() {
			hurry()
			storing.Wait()
		}
		if current.last || ctx.Err() != nil {
			break
		}
		if in, err = f.receive(ctx, r, MaxFileSize, p); err != nil {
			break
		} else if len(in.data) == 0 {
			f.dismiss(in)
			break
		}
	}
	p.Close()
	hurry()
	storing.Wait()
	close(pending)
	publishing.Wait()
	return cmp.Or(err, context.Cause(ctx))
}

// A draft's pending data is published in batches, and that of most drafts in one,
// with the inode. They cannot wait long, since they keep their segments open.
const (
	maxUnpublished     = 32
	maxUnpublishedTime = 5 * time.Second
)

// publishAll takes charge of pending data until there is no more.
func (d *Draft) publishAll(ctx context.Context, pending <-chan pendingData, fail func(error)) {
	for first := range pending {
		batch, last := gatherPending(first, pending)
		if last && !d.written.Exists() {
			d.carry(batch...)
		} else if err := d.publish(ctx, batch); err != nil {
			fail(err)
		}
	}
}

func gatherPending(first pendingData, more <-chan pendingData) (batch []pendingData, last bool) {
	due := time.NewTimer(maxUnpublishedTime)
	defer due.Stop()
	for batch = []pendingData{first}; len(batch) < maxUnpublished; {
		select {
		case one, ok := <-more:
			if !ok {
				return batch, true
			}
			batch = append(batch, one)
		case <-due.C:
			return batch, false
		}
	}
	return batch, false
}

func (d *Draft) publish(ctx context.Context, batch []pendingData) error {
	var err error
	if !d.written.Exists() { // extents without an inode would be swept away
		err = d.f.writePending(ctx, &d.pendingInode, schema.Inode{Attr: Attr{Ino: d.ino, Kind: Regular}})
	}
	var inode []schema.Record
	if err == nil {
		inode, err = d.count(batch)
	}
	if err == nil {
		err = d.f.putAll(ctx, append(inode, d.records(batch)...))
	}
	for _, one := range batch {
		d.f.settle(one, err == nil)
	}
	return err
}
