package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A file's unstable writes are published in the order of their answers, many at a time.
// That takes a CAS for every few dozen chunks and one for the inode, where durable writes
// take one or two each. They cannot wait long, since they keep their segments open.
const (
	publishBytes = 32 << 20
	publishDelay = 500 * time.Millisecond
	// maxChunksAtOnce keeps what one CAS adds to a leaf well under a page.
	maxChunksAtOnce = 64
)

var (
	errFileChanged = errors.New("the file's attributes have been set since the write was answered")
	errNotAHole    = errors.New("the bytes have been written by another request")
	errFragmented  = errors.New("a chunk has too many extents")
	errAfterLoss   = errors.New("an earlier write to the file has been lost")
)

// noteStored records what became of w's bytes.
func (u *unstableWrites) noteStored(file *unstableFile, w *unstableWrite, d pendingData, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	w.isStored = true
	w.pendingData = d
	w.err = err
	wasEmpty := file.stored == 0
	for file.stored < len(file.writes) && file.writes[file.stored].isStored {
		next := file.writes[file.stored]
		file.storedBytes += next.end - next.offset
		file.isAwaited = file.isAwaited || next.isAwaited
		file.stored++
	}
	if wasEmpty || file.isDue() {
		file.wakePublisher()
	}
}

func (file *unstableFile) wakePublisher() {
	select {
	case file.wake <- struct{}{}:
	default:
	}
}

// isDue reports whether the stored writes should be published without waiting for more.
func (file *unstableFile) isDue() bool {
	return file.storedBytes >= publishBytes || file.isAwaited
}

// keepPublishing returns when the file has no unstable writes left. If the session
// ends they all fail, so it returns then too.
func (f *FS) keepPublishing(file *unstableFile) {
	for {
		batch := f.unstable.nextBatch(file)
		size, err := f.publish(f.session.Context(), file, batch)
		if err != nil {
			f.reportLoss(file.seen.Ino, batch, err)
		}
		if f.unstable.finish(file, batch, size, err) {
			return
		}
	}
}

// nextBatch waits until some of a file's first writes are stored, and due to be published.
func (u *unstableWrites) nextBatch(file *unstableFile) []*unstableWrite {
	for {
		u.mu.Lock()
		batch := slices.Clone(file.writes[:file.stored])
		isDue := file.isDue()
		file.isAwaited = false
		u.mu.Unlock()

		var timeIsUp <-chan time.Time
		if len(batch) > 0 {
			left := publishDelay - time.Since(batch[0].answered)
			if isDue || left <= 0 {
				return batch
			}
			timeIsUp = time.After(left)
		}
		select {
		case <-file.wake:
		case <-timeIsUp:
		}
	}
}

// finish forgets a batch, and reports whether the file has no unstable writes left.
func (u *unstableWrites) finish(file *unstableFile, batch []*unstableWrite, size int64, err error) (isIdle bool) {
	ino := file.seen.Ino
	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil {
		// This comes before any Commit learns that the writes have finished.
		u.markLossy(ino, slices.MaxFunc(batch, compareOffsets).end)
	}
	for _, w := range batch {
		file.storedBytes -= w.end - w.offset
		close(w.finished)
	}
	file.writes = slices.Delete(file.writes, 0, len(batch))
	file.byOffset = slices.DeleteFunc(file.byOffset, (*unstableWrite).isFinished)
	file.stored -= len(batch)
	file.size = max(file.size, size)
	u.writes -= len(batch)
	if len(file.writes) > 0 {
		return false
	}
	u.lastFlushOf(ino).Store(u.flushes.Add(1))
	delete(u.files, ino)
	u.busyFiles.Add(-1)
	return true
}

func (w *unstableWrite) isFinished() bool {
	select {
	case <-w.finished:
		return true
	default:
		return false
	}
}

func (f *FS) reportLoss(ino Ino, batch []*unstableWrite, cause error) {
	for _, w := range batch {
		droppedBytes.Add(float64(w.end - w.offset))
	}
	if f.session.Context().Err() == nil && !errors.Is(cause, ErrStale) {
		f.session.Logger().Debug("dropped unstable writes; their client will send them again", "inode", ino, "reason", cause)
	}
}

// publish points a file at a batch of stored writes, and returns its size. If it fails,
// some of the writes may have been published, as they may if the front-end stops.
func (f *FS) publish(ctx context.Context, file *unstableFile, batch []*unstableWrite) (size int64, err error) {
	request := batch[0].request
	for _, w := range batch[1:] {
		request.Absorb(w.request)
	}
	p := publication{fs: f, file: file, unfinished: map[string]uint64{}, left: slices.SortedFunc(slices.Values(batch), compareOffsets)}
	for _, w := range batch {
		err = cmp.Or(err, w.err)
	}
	if err == nil && f.unstable.lostEnd(file.seen.Ino) != 0 {
		err = errAfterLoss // Its client will send this batch again too, since the verifier has changed.
	}
	if err == nil {
		err = p.run(txn.WithRequest(ctx, request))
	}
	published := len(batch) - len(p.left)
	if err != nil && published > 0 {
		p.cleanUp(ctx)
	}
	f.release(extentsOfWrites(p.left))
	for _, w := range batch {
		w.pendingData.written.Done()
	}
	return p.size, err
}

func compareOffsets(a, b *unstableWrite) int { return cmp.Compare(a.offset, b.offset) }

// extentsOfWrites takes writes that are in order.
func extentsOfWrites(writes []*unstableWrite) (list schema.Extents) {
	for _, w := range writes {
		list = list.Join(w.pendingData.Extents...)
	}
	return list
}

// A publication is a batch on its way into the tree: first the chunks, a leaf at a
// time, and then the inode. If the last chunks share its leaf, one CAS changes both.
// Chunks that extend the file, or break its seal, never go without the inode: see Write.
type publication struct {
	fs   *FS
	file *unstableFile
	left []*unstableWrite // that the file does not point at yet, in order
	// unnoted counts the bytes that the file points at, and that its inode does not tell of yet.
	unnoted int64

	// unfinished has the id of the last write that has left an unfinished receipt, by its key.
	unfinished map[string]uint64

	hasStampedInode bool

	size int64 // of the file, once the inode is written
}

func (p *publication) run(ctx context.Context) error {
	for len(p.left) > 0 {
		if err := p.writeNextChunks(ctx); err != nil {
			return err
		}
	}
	if p.unnoted > 0 {
		if err := p.fs.mergeIntoInode(ctx, p.file.seen.Ino, p.touch(0, p.unnoted)); err != nil {
			return err
		}
	}
	p.fs.finishReceipts(p.unfinished)
	return nil
}

// cleanUp follows a failure that came after some chunks were written. If that was a
// truncate, the bytes below the new size may have appeared after it, and the times must
// move. If it was a delete, the chunks may have outlived the rest of the file.
func (p *publication) cleanUp(ctx context.Context) {
	err := p.fs.rewriteInode(ctx, p.file.seen.Ino, func(n *schema.Inode) error {
		if n.Truncations() != p.file.seen.Truncations() {
			n.Holes = 0 // Some of the bytes may have outlived the truncation.
			n.ChangedLate(p.fs.now())
		}
		return nil
	})
	if errors.Is(err, ErrStale) {
		p.fs.reap(garbage{records: p.file.seen.Ino})
	}
}

func (p *publication) writeNextChunks(ctx context.Context) error {
	seen := &p.file.seen
	ino := seen.Ino
	var count int
	var unnoted int64
	var withInode bool
	m := p.fs.newMutation(ctx, p.file.writer)
	err := m.run(func() error {
		past, err := p.fs.watchForWrite(m.Tx, p.file.writer, ino, func(past, current *schema.Inode) bool {
			return seen.StillHoldsFor(past) == seen.StillHoldsFor(current)
		})
		if err != nil {
			return err
		}
		if !seen.StillHoldsFor(past) {
			return errFileChanged
		}
		count = p.countInNextLeaf(m.Tx)
		end := p.left[count-1].end
		isLastAndNear := count == len(p.left) && m.Together(ino.Key(), ino.ChunkKey(p.left[0].offset))
		withInode = isLastAndNear || end > past.Size || past.Seal != schema.Unsealed
		if !withInode && !p.hasStampedInode && !m.IsStamped(ino.Key()) {
			m.Forget()
			return prerequisite(func() error { return p.stampInode(ctx) })
		}
		commit := writeCommit{file: past, extents: extentsOfWrites(p.left[:count]), overlay: fillHoles}
		for i := range commit.extents {
			commit.extents[i].Written = m.Request().Stamp()
		}
		unnoted = p.unnoted
		for _, w := range p.left[:count] {
			unnoted += w.end - w.offset
			if p.fs.findReceipt(m.Tx, ino, w.offset, w.id) != nil {
				return errRepeated
			}
			commit.receipts = append(commit.receipts, receiptPlace{w.id, w.offset})
		}
		if withInode {
			commit.touch = p.touch(end, unnoted)
		}
		m.commitWrite(commit)
		return nil
	})
	if err != nil {
		return err
	}
	for _, w := range p.left[:count] {
		if !withInode && w.id != 0 {
			p.unfinished[string(ino.ReceiptsKey(w.offset))] = w.id
		}
	}
	p.left = p.left[count:]
	p.unnoted = unnoted
	if withInode {
		p.unnoted = 0
	}
	return nil
}

// stampInode comes before any chunks that go without the inode. It stops an older truncate,
// which would cut their bytes although their receipts say that they have been written.
func (p *publication) stampInode(ctx context.Context) error {
	p.hasStampedInode = true
	return p.fs.mergeIntoInode(ctx, p.file.seen.Ino, func(*schema.Inode) error { return nil })
}

// countInNextLeaf returns how many writes go in the next transaction. No write is divided,
// so that readers see all of it or none. One whose chunks are in two leaves goes alone.
func (p *publication) countInNextLeaf(tx *txn.Tx) int {
	ino := p.file.seen.Ino
	firstKey := ino.ChunkKey(p.left[0].offset)
	chunks := int64(0)
	for i, w := range p.left {
		chunks += 1 + (w.end-1)/schema.ChunkSize - w.offset/schema.ChunkSize
		if i > 0 && schema.ChunkStart(p.left[i-1].end-1) == schema.ChunkStart(w.offset) {
			chunks--
		}
		hasManyReceipts := i >= maxReceiptsAtOnce && schema.ChunkStart(p.left[i-maxReceiptsAtOnce].offset) == schema.ChunkStart(w.offset)
		if chunks > maxChunksAtOnce || hasManyReceipts || !tx.Together(firstKey, ino.ChunkKey(w.end-1)) {
			return max(i, 1)
		}
	}
	return len(p.left)
}

// fillHoles is the overlay of a writeCommit that may add extents only where the chunk has none.
func fillHoles(_ []byte, list, top schema.Extents) ([]byte, error) {
	for _, e := range top {
		if len(list.Within(e.Offset, e.End())) > 0 {
			return nil, errNotAHole
		}
	}
	value := list.Overlay(top).EncodeChunk()
	if len(value) > schema.MaxChunkRecord {
		return nil, errFragmented // A durable write mends that.
	}
	return value, nil
}

// touch returns the edit of the inode, for so many bytes up to end. It also leaves the batch's
// stamp there, which stops a truncate that was given up before the writes were sent.
func (p *publication) touch(end, bytes int64) func(*schema.Inode) error {
	return func(n *schema.Inode) error {
		if !p.file.seen.StillHoldsFor(n) {
			return errFileChanged
		}
		n.Modified(p.fs.now())
		n.SetSize(max(n.Size, end))
		n.NoteWritten(bytes)
		p.size = n.Size
		return nil
	}
}
