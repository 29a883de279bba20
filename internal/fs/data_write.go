package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/fs/admit"
	"shoal/internal/fs/schema"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// A pendingData is bytes that are durable, or short enough to need no storing, and
// that no file points at yet.
type pendingData struct {
	schema.Extents
	written *stripe.Written
}

func (f *FS) store(ctx context.Context, ino Ino, offset int64, data []byte) (pendingData, error) {
	if offset+int64(len(data)) <= schema.MaxInline {
		return pendingData{Extents: schema.Extents{{Offset: offset, Inline: bytes.Clone(data)}}}, nil
	}
	written, err := f.data.Write(ctx, uint64(ino), offset, data)
	if err != nil {
		return pendingData{}, translate(err)
	}
	return pendingData{schema.ExtentsOf(written.Pieces), &written}, nil
}

// awaitStored is store for bytes that are being gathered.
func awaitStored(ctx context.Context, pending stripe.Pending) (pendingData, error) {
	written, err := pending.Wait(ctx)
	return pendingData{schema.ExtentsOf(written.Pieces), &written}, translate(err)
}

func (f *FS) storeInTurn(ctx context.Context, c Caller, ino Ino, offset int64, data []byte) (pendingData, error) {
	if len(data) >= admit.LongTransfer {
		if err := f.writes.EnterFor(ctx, ino, 1); err != nil {
			return pendingData{}, err
		}
		defer f.writes.Leave(1)
	}
	if !c.InBurst || offset+int64(len(data)) <= schema.MaxInline {
		return f.store(ctx, ino, offset, data)
	}
	written, err := f.data.WriteInBurst(ctx, uint64(ino), offset, data, f.writes.GatherBytes())
	if err != nil {
		return pendingData{}, translate(err)
	}
	return pendingData{schema.ExtentsOf(written.Pieces), &written}, nil
}

// settle ends the wait of pending data, once it is known whether a file points at it.
func (f *FS) settle(d pendingData, used bool) {
	if !used {
		f.release(d.Extents)
	}
	if d.written != nil {
		d.written.Done()
	}
}

// mayUseFile lets an owner do anything, as NFS must: it cannot tell whether the
// file was opened before its mode changed.
func (c Caller) mayUseFile(n *schema.Inode, want Permission) error {
	switch {
	case !c.canReach(n, want):
		return ErrStale
	case n.Kind == Directory:
		return ErrIsDir
	case n.Kind != Regular:
		return ErrInvalid
	case c.owns(n.Attr) || c.May(n.Attr, want) || want == MayRead && c.May(n.Attr, MayExecute):
		return nil
	}
	return ErrAccess
}

// watchForWrite is where every transaction that points a file at a client's bytes
// begins. It returns a past value of the inode, and the refusal that follows from it.
// The commit checks that the refusal stands, and so does also.
func (f *FS) watchForWrite(tx *txn.Tx, c Caller, ino Ino, also func(past, current *schema.Inode) bool) (*schema.Inode, error) {
	past := watchInode(tx, ino, func(past, current *schema.Inode) bool {
		isNewlySealed := past.Seal == schema.Unsealed && current.Seal != schema.Unsealed
		return schema.NotTruncatedSince(past, current) && !isNewlySealed && (also == nil || also(past, current))
	})
	return past, c.mayUseFile(past, MayWrite)
}

func checkWrite(offset int64, data []byte) error {
	end := offset + int64(len(data))
	if offset < 0 || end < 0 || end > MaxFileSize {
		return ErrTooLarge
	}
	if len(data) > MaxWrite {
		return ErrInvalid
	}
	return nil
}

// Write stores data, which it does not keep, and then points the file at it.
//
// Where the chunks share the inode's leaf, as the last ones do, one CAS changes both.
// A write that extends the file always changes both at once. If its front-end died in between,
// its bytes would lie beyond the end, and show when the file was next extended.
// Otherwise the chunks go first, and the inode follows. It must, even if another writer has
// just moved its times. A client keeps its cache for as long as the replies to its own
// changes account for all that the times have done, so no ctime may stand for two writes.
//
// A truncate that falls between those two steps counts as having come after the
// write. That would be wrong of one that was given up before the write was sent. So
// the inode gets the write's stamp before the chunks change, and refuses any such.
func (f *FS) Write(ctx context.Context, c Caller, ino Ino, offset int64, data []byte) (Delta, error) {
	return f.write(ctx, c, ino, offset, data, false, nil)
}

// write is Write, or one attempt of Append, which fails with errEndMoved unless the file ends at offset.
// With a comparison, it is one attempt of WriteIf.
func (f *FS) write(ctx context.Context, c Caller, ino Ino, offset int64, data []byte, isAppend bool, compared *comparison) (Delta, error) {
	if err := checkWrite(offset, data); err != nil {
		return Delta{}, err
	}
	end := offset + int64(len(data))
	receiptAt := offset
	if isAppend {
		receiptAt = appendReceipts
	}
	ctx = f.begin(ctx, c)
	if err := f.flushRange(ctx, ino, offset, end); err != nil {
		return Delta{}, err
	}
	request := txn.RequestOf(ctx)
	countsOnSeals := f.hasSeals()
	var (
		d         pendingData
		delta     Delta
		past      *schema.Inode
		atOnce    bool
		stamped   bool
		grantedIn Ino // the project whose quota has let the write extend the file
		earlier   *schema.Receipt
		replaced  [MaxWrite/schema.ChunkSize + 1]schema.Extents
	)
	touch := func(n *schema.Inode) {
		delta.Before = n.Attr
		n.Modified(f.now())
		contentChanged(n, c)
		if n.Truncations() == past.Truncations() { // otherwise the write came just before the truncation
			n.SetSize(max(n.Size, end))
		}
		n.NoteWritten(end - offset)
		delta.After = n.Attr
	}
	err := f.run(ctx, func(tx *txn.Tx) (err error) {
		if earlier = f.findReceipt(tx, ino, receiptAt, c.OpID); earlier != nil {
			tx.LeaveNoTrace() // The receipt stops every other copy.
			return errRepeated
		}
		past, err = f.watchForWrite(tx, c, ino, nil)
		switch {
		case err != nil || len(data) == 0:
			return err
		case past.Is(schema.Truncating):
			return f.finishTruncationFirst(ctx, ino)
		case compared.hasBeenTruncated(past):
			return errComparisonOutdated
		}
		// The first attempt judges by a hint, which may be from before the file was truncated, or moved.
		if end > past.Size && past.Project != grantedIn {
			if err := f.mayExtend(past, end); err != nil {
				// The file may also have grown since.
				watchInode(tx, ino, func(_, current *schema.Inode) bool { return current.Size == past.Size })
				return err
			}
			grantedIn = past.Project
		}
		// Nobody may see new bytes under the old size, tag, seal or privileges.
		// Only a truncation shortens the file, so a write that does not extend past never will.
		atOnce = isAppend || end > past.Size || past.IsVouchedFor() || past.Seal != schema.Unsealed || tx.Together(ino.Key(), ino.ChunkKey(offset))
		needsStamp := !atOnce && !stamped && (past.Is(schema.MtimePinned) || !tx.IsStamped(ino.Key()))
		if needsStamp || d.Extents == nil {
			tx.Forget()
			return prerequisite(func() error {
				stamped = stamped || needsStamp
				return f.prepareWrite(ctx, c, ino, offset, data, &d, needsStamp)
			})
		}
		tx.NeedsRoom(growthTrace)
		for i, start := 0, schema.ChunkStart(offset); start < end; i, start = i+1, start+schema.ChunkSize {
			top := d.Within(start, start+schema.ChunkSize)
			key := ino.ChunkKey(start)
			tx.Rewrite(key, func(old []byte) ([]byte, error) {
				list := schema.DecodeChunk(start, old)
				under := list.Within(offset, end)
				if compared.hasBeenWritten(start, under) {
					return nil, errComparisonOutdated
				}
				// A stamp is never taken over as it is, or the chunk could get an old value again.
				written := request.Stamp()
				for _, e := range under {
					request.Replaces(key, e.Written)
					written = written.After(e.Written)
				}
				for i := range top {
					top[i].Written = written
				}
				value := list.Overlay(top).EncodeChunk()
				if len(value) > schema.MaxChunkRecord {
					// This refuses fewer slow writes than one stamp for the whole chunk would.
					list.DropSignatures()
					value = list.Overlay(top).EncodeChunk()
				}
				if len(value) > schema.MaxChunkRecord {
					return nil, prerequisite(func() error { return f.defragment(ctx, ino, start) })
				}
				replaced[i] = under.Stored()
				return value, nil
			})
		}
		f.leaveReceipt(ctx, tx, ino, receiptAt, schema.Receipt{Id: c.OpID, Unfinished: !atOnce, Truncations: past.Truncations(), CountsOnSeals: countsOnSeals})
		if atOnce {
			mergeInode(tx, ino, func(n *schema.Inode) error {
				if !schema.NotTruncatedSince(past, n) {
					return txn.Retry()
				}
				if isAppend && n.Size != offset {
					return errEndMoved
				}
				touch(n)
				return nil
			})
		}
		return nil
	})
	f.settle(d, err == nil)
	if IsShortage(err) {
		err = cmp.Or(f.refuseWrite(ctx, writeStopper(ino, offset, isAppend)), err)
	}
	if err != nil {
		return f.answerIfRepeated(ctx, c, ino, receiptAt, end, earlier, err)
	}
	if len(data) == 0 {
		return Delta{}, nil
	}
	f.release(slices.Concat(replaced[:]...))
	if atOnce {
		return delta, nil
	}

	var isRemoved bool
	err = f.mergeIntoInode(ctx, ino, func(n *schema.Inode) error {
		isRemoved = !c.canReach(n, MayWrite)
		touch(n)
		return nil
	})
	if err == nil && isRemoved {
		err = errRemovedMidway
	}
	if errors.Is(err, ErrTooOld) {
		delta, err = f.finishLateWrite(ctx, c, ino, offset, end, schema.Receipt{At: timeOf(request.Stamp().Time()), Truncations: past.Truncations()})
	}
	if errors.Is(err, ErrStale) && !errors.Is(err, errRemovedMidway) {
		f.reap(garbage{records: ino})
	}
	if err == nil && c.OpID != 0 {
		f.finishReceipts(map[string]uint64{string(ino.ReceiptsKey(offset)): c.OpID})
	}
	return answerSecondStep(countsOnSeals, delta, err)
}

// answerSecondStep acks a write whose file has gone since its first step. The write came just
// before that, since a change that had to know of it would have sealed the file.
func answerSecondStep(countsOnSeals bool, delta Delta, err error) (Delta, error) {
	if errors.Is(err, ErrStale) && countsOnSeals {
		return Delta{}, nil
	}
	return delta, err
}

// writeStopper returns a record that every copy of a write would change.
func writeStopper(ino Ino, offset int64, isAppend bool) []byte {
	if isAppend {
		return ino.ReceiptsKey(appendReceipts)
	}
	return ino.ChunkKey(offset)
}

// refuseWrite is RefusePut for a write that would change the given record. Only a replacing stamp
// stops a held copy of a write, which merges with all else.
func (f *FS) refuseWrite(ctx context.Context, key []byte) error {
	err := f.run(ctx, func(tx *txn.Tx) error {
		tx.NeedsRoom(growthTrace)
		tx.Stamp(key)
		return errRefusedAbove
	})
	return ignoring(err, errRefusedAbove)
}

// errRemovedMidway says that a file has lost its name between the two steps of a write, and is still kept.
// Its times move all the same, and its chunks stay, for the sake of its readers or of a restore.
var errRemovedMidway = fmt.Errorf("%w: it has been removed", ErrStale)

// finishLateWrite is the second step of a write that has stored its bytes, and has been
// overtaken or sent again since. A refusal would make the client write again bytes that
// readers have seen come and go. So it is never refused for its age, and instead keeps
// whatever size and mtime a newer request has set.
func (f *FS) finishLateWrite(ctx context.Context, c Caller, ino Ino, offset, end int64, r schema.Receipt) (delta Delta, _ error) {
	var isRemoved bool
	edit := inodeEdit(ino, func(n *schema.Inode) error {
		isRemoved = !c.canReach(n, MayWrite)
		if r.Unfinished && n.Truncations() != r.Truncations && schema.Forgotten(r.At, f.now()) {
			return errReceiptExpired
		}
		delta.Before = n.Attr
		if n.Ctime < r.At-Time(cluster.MaxClockSkew) {
			n.Modified(f.now())
		} else {
			n.ChangedLate(f.now())
		}
		if n.Truncations() == r.Truncations {
			if end > n.Size {
				// Whoever has given the file privileges since cannot have seen these bytes.
				contentChanged(n, c)
			}
			n.SetSize(max(n.Size, end))
			n.NoteWritten(end - offset)
		} else {
			n.Holes = 0 // Some of the bytes may have outlived the truncation.
		}
		delta.After = n.Attr
		return nil
	})
	err := f.run(f.begin(ctx, Caller{Guard: c.Guard}), func(tx *txn.Tx) error {
		tx.Rewrite(ino.Key(), edit)
		return nil
	})
	if err == nil && isRemoved {
		err = errRemovedMidway
	}
	if err != nil {
		return Delta{}, err
	}
	return delta, nil
}

// prepareWrite stores the data, unless d has it already. Meanwhile it stamps the
// inode, if asked to. One stamp stands for all the writes that arrive just after it.
func (f *FS) prepareWrite(ctx context.Context, c Caller, ino Ino, offset int64, data []byte, d *pendingData, stamp bool) error {
	if err := f.mayGrow(); err != nil {
		return err
	}
	var stamping errgroup.Group
	if stamp {
		stamping.Go(func() error {
			return f.mergeIntoInode(ctx, ino, func(n *schema.Inode) error {
				n.UnpinFile()
				return nil
			})
		})
	}
	var err error
	if d.Extents == nil {
		*d, err = f.storeInTurn(ctx, c, ino, offset, data)
	}
	return cmp.Or(stamping.Wait(), err)
}

// defragment rewrites a chunk whose record is full as one extent. That takes
// some seventy writes to it that are not aligned to 4 KiB.
func (f *FS) defragment(ctx context.Context, ino Ino, start int64) error {
	ctx = txn.WithoutRequest(ctx)
	key := ino.ChunkKey(start)
	seen, err := f.db.Get(ctx, key)
	old := schema.DecodeChunk(start, seen)
	if err != nil || len(old) < 2 {
		return err
	}
	n, err := f.readInode(ctx, ino)
	if err != nil {
		return err
	}
	from, to := old[0].Offset, old[len(old)-1].End()
	base, err := f.baseExtents(ctx, &n, from, to)
	data := make([]byte, to-from)
	if err == nil {
		err = f.fill(ctx, base.Overlay(old), from, data)
	}
	if errors.Is(err, stripe.ErrGone) {
		return nil
	}
	if err != nil {
		return err
	}
	d, err := f.store(ctx, ino, from, data)
	if err != nil {
		return err
	}
	for i := range d.Extents {
		d.Extents[i].Written = old.JointStamp()
	}
	var swapped bool
	err = f.run(ctx, func(tx *txn.Tx) error {
		if swapped = bytes.Equal(tx.Get(key), seen); swapped {
			tx.Put(key, d.EncodeChunk())
		}
		return nil
	})
	if f.settle(d, swapped && err == nil); swapped && err == nil {
		f.release(old)
	}
	return err
}

// A file is truncated in three steps. Its inode gets the new size, and is marked as
// truncating. The chunks from there on are fenced, against writers that had seen
// the inode before, and clipped. Then the mark comes off. Whoever wants the
// file's bytes meanwhile does the last two steps too, rather than wait.

func (f *FS) finishTruncationFirst(ctx context.Context, ino Ino) prerequisite {
	return func() error { return f.finishTruncation(ctx, ino) }
}

var errTruncationFinished = errors.New("another front-end has finished the cut")

func (f *FS) finishTruncation(ctx context.Context, ino Ino) error {
	ctx = txn.WithoutRequest(ctx)
	n, err := f.readInode(ctx, ino)
	if err != nil || !n.Is(schema.Truncating) {
		return err
	}
	first, end := ino.ChunkSpan(n.Size, MaxFileSize)
	err = f.inBatches(ctx, f.db.Fence, first, end, func(keys [][]byte) error {
		keys = slices.DeleteFunc(keys, schema.IsReceiptsKey) // A write that is sent again must not undo the truncation.
		clipped := make([]schema.Extents, len(keys))
		return f.byLeaf(ctx, keys, func(tx *txn.Tx, i int) error {
			if !schema.NotTruncatedSince(&n, watchInode(tx, ino, schema.NotTruncatedSince)) {
				return errTruncationFinished // so these extents may be new ones
			}
			list := schema.DecodeChunk(schema.KeyOffset(keys[i]), tx.Get(keys[i]))
			clipped[i] = list.Within(n.Size, MaxFileSize)
			tx.Put(keys[i], list.Within(0, n.Size).EncodeChunk())
			return nil
		}, func(i int) { f.release(clipped[i]) })
	})
	if err != nil && !errors.Is(err, errTruncationFinished) {
		return translate(err)
	}
	err = f.rewriteInode(ctx, ino, func(current *schema.Inode) error {
		if current.Truncations() == n.Truncations() {
			current.Flags &^= schema.Truncating
		}
		return nil
	})
	if err == nil && n.Upload != 0 && n.BaseSize == 0 {
		f.later(func(ctx context.Context) error { return f.dropUpload(ctx, n.Upload, ino) })
	}
	return err
}

// inBatches scans a range, and hands its keys to do a batch at a time.
func (f *FS) inBatches(ctx context.Context, scan scanner, from, to []byte, do func(keys [][]byte) error) error {
	const batchSize = 1024
	var keys [][]byte
	var failure error
	err := scan(ctx, from, to, func(key, _ []byte) bool {
		if keys = append(keys, key); len(keys) == batchSize {
			failure, keys = do(keys), nil
		}
		return failure == nil
	})
	if err = cmp.Or(err, failure); err != nil {
		return err
	}
	return do(keys)
}
