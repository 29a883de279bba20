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
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// A deposit is bytes that are durable, or short enough to need no storing, and
// that no file points at yet.
type deposit struct {
	extents
	written *stripe.Written
}

func (f *FS) deposit(ctx context.Context, ino Ino, offset int64, data []byte) (deposit, error) {
	if offset+int64(len(data)) <= maxInline {
		return deposit{extents: extents{{offset: offset, inline: bytes.Clone(data)}}}, nil
	}
	written, err := f.data.Write(ctx, uint64(ino), offset, data)
	if err != nil {
		return deposit{}, translate(err)
	}
	return deposit{extentsOf(written.Pieces), &written}, nil
}

// awaitDeposit is deposit for bytes that are being gathered.
func awaitDeposit(ctx context.Context, pending stripe.Pending) (deposit, error) {
	written, err := pending.Wait(ctx)
	return deposit{extentsOf(written.Pieces), &written}, translate(err)
}

func (f *FS) depositInTurn(ctx context.Context, c Caller, ino Ino, offset int64, data []byte) (deposit, error) {
	if len(data) >= longTransfer {
		if err := f.writes.enterFor(ctx, ino, 1); err != nil {
			return deposit{}, err
		}
		defer f.writes.leave(1)
	}
	if !c.InBurst || offset+int64(len(data)) <= maxInline {
		return f.deposit(ctx, ino, offset, data)
	}
	written, err := f.data.WriteInBurst(ctx, uint64(ino), offset, data, f.writes.gatherBytes())
	if err != nil {
		return deposit{}, translate(err)
	}
	return deposit{extentsOf(written.Pieces), &written}, nil
}

// settle ends a deposit's wait, once it is known whether a file points at it.
func (f *FS) settle(d deposit, used bool) {
	if !used {
		f.release(d.extents)
	}
	if d.written != nil {
		d.written.Done()
	}
}

// mayUseFile lets an owner do anything, as NFS must: it cannot tell whether the
// file was opened before its mode changed.
func (c Caller) mayUseFile(n *inode, want Permission) error {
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

func notCutSince(past, current *inode) bool {
	return past.cuts == current.cuts && past.is(cutting) == current.is(cutting)
}

// watchForWrite is where every transaction that points a file at a client's bytes
// begins. It returns a past value of the inode, and the refusal that follows from it.
// The commit checks that the refusal stands, and so does also.
func (f *FS) watchForWrite(tx *txn.Tx, c Caller, ino Ino, also func(past, current *inode) bool) (*inode, error) {
	past := watchInode(tx, ino, func(past, current *inode) bool {
		isNewlySealed := past.seal == unsealed && current.seal != unsealed
		return notCutSince(past, current) && !isNewlySealed && (also == nil || also(past, current))
	})
	return past, c.mayUseFile(past, MayWrite)
}

// isVouchedFor reports whether a file has a tag or privileges, which a write must drop.
func (n *inode) isVouchedFor() bool { return len(n.tag) > 0 || n.Mode&(setUID|setGID) != 0 }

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
		d         deposit
		delta     Delta
		past      *inode
		atOnce    bool
		stamped   bool
		grantedIn Ino // the project whose quota has let the write extend the file
		earlier   *receipt
		replaced  [MaxWrite/chunkSize + 1]extents
	)
	touch := func(n *inode) {
		delta.Before = n.Attr
		n.modified(f.now())
		n.contentChanged(c)
		if n.cuts == past.cuts { // otherwise the write came just before the cut
			n.setSize(max(n.Size, end))
		}
		n.noteWritten(end - offset)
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
		case past.is(cutting):
			return f.cutChore(ctx, ino)
		case compared.hasBeenCut(past):
			return errComparisonOutdated
		}
		// The first attempt judges by a hint, which may be from before the file was cut, or moved.
		if end > past.Size && past.Project != grantedIn {
			if err := f.mayExtend(past, end); err != nil {
				// The file may also have grown since.
				watchInode(tx, ino, func(_, current *inode) bool { return current.Size == past.Size })
				return err
			}
			grantedIn = past.Project
		}
		// Nobody may see new bytes under the old size, tag, seal or privileges.
		// Only a cut shortens the file, so a write that does not extend past never will.
		atOnce = isAppend || end > past.Size || past.isVouchedFor() || past.seal != unsealed || tx.Together(ino.key(), ino.chunkKey(offset))
		needsStamp := !atOnce && !stamped && (past.is(mtimePinned) || !tx.IsStamped(ino.key()))
		if needsStamp || d.extents == nil {
			tx.Forget()
			return chore(func() error {
				stamped = stamped || needsStamp
				return f.prepareWrite(ctx, c, ino, offset, data, &d, needsStamp)
			})
		}
		tx.NeedsRoom(growthTrace)
		for i, start := 0, chunkStart(offset); start < end; i, start = i+1, start+chunkSize {
			top := d.within(start, start+chunkSize)
			key := ino.chunkKey(start)
			tx.Rewrite(key, func(old []byte) ([]byte, error) {
				list := decodeChunk(start, old)
				under := list.within(offset, end)
				if compared.hasBeenWritten(start, under) {
					return nil, errComparisonOutdated
				}
				// A stamp is never taken over as it is, or the chunk could get an old value again.
				written := request.Stamp()
				for _, e := range under {
					request.Replaces(key, e.written)
					written = written.After(e.written)
				}
				for i := range top {
					top[i].written = written
				}
				value := list.overlay(top).encodeChunk()
				if len(value) > maxChunkRecord {
					// This refuses fewer slow writes than one stamp for the whole chunk would.
					list.dropSignatures()
					value = list.overlay(top).encodeChunk()
				}
				if len(value) > maxChunkRecord {
					return nil, chore(func() error { return f.defragment(ctx, ino, start) })
				}
				replaced[i] = under.stored()
				return value, nil
			})
		}
		f.leaveReceipt(ctx, tx, ino, receiptAt, receipt{id: c.OpID, unfinished: !atOnce, cuts: past.cuts, countsOnSeals: countsOnSeals})
		if atOnce {
			mergeInode(tx, ino, func(n *inode) error {
				if !notCutSince(past, n) {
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
	err = f.mergeIntoInode(ctx, ino, func(n *inode) error {
		isRemoved = !c.canReach(n, MayWrite)
		touch(n)
		return nil
	})
	if err == nil && isRemoved {
		err = errRemovedMidway
	}
	if errors.Is(err, ErrTooOld) {
		delta, err = f.finishLateWrite(ctx, c, ino, offset, end, receipt{at: timeOf(request.Stamp().Time()), cuts: past.cuts})
	}
	if errors.Is(err, ErrStale) && !errors.Is(err, errRemovedMidway) {
		f.reap(remains{records: ino})
	}
	if err == nil && c.OpID != 0 {
		f.finishReceipts(map[string]uint64{string(ino.receiptsKey(offset)): c.OpID})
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
		return ino.receiptsKey(appendReceipts)
	}
	return ino.chunkKey(offset)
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
func (f *FS) finishLateWrite(ctx context.Context, c Caller, ino Ino, offset, end int64, r receipt) (delta Delta, _ error) {
	var isRemoved bool
	edit := inodeEdit(ino, func(n *inode) error {
		isRemoved = !c.canReach(n, MayWrite)
		if r.unfinished && n.cuts != r.cuts && forgotten(r.at, f.now()) {
			return errReceiptExpired
		}
		delta.Before = n.Attr
		if n.Ctime < r.at-Time(cluster.MaxClockSkew) {
			n.modified(f.now())
		} else {
			n.changedLate(f.now())
		}
		if n.cuts == r.cuts {
			if end > n.Size {
				// Whoever has given the file privileges since cannot have seen these bytes.
				n.contentChanged(c)
			}
			n.setSize(max(n.Size, end))
			n.noteWritten(end - offset)
		} else {
			n.Holes = 0 // Some of the bytes may have outlived the cut.
		}
		delta.After = n.Attr
		return nil
	})
	err := f.run(f.begin(ctx, Caller{Guard: c.Guard}), func(tx *txn.Tx) error {
		tx.Rewrite(ino.key(), edit)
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

// changedLate moves the times for bytes that may have appeared after a newer request. Clients
// would otherwise keep the old ones in their caches. If that request has set the mtime, it stays.
// The times alone cannot tell: a chmod or an unlink leaves the mtime behind the ctime too.
func (n *inode) changedLate(now Time) {
	if n.is(mtimePinned) {
		n.changed(now)
	} else {
		n.modified(now)
	}
}

// prepareWrite deposits the data, unless d has it already. Meanwhile it stamps the
// inode, if asked to. One stamp stands for all the writes that arrive just after it.
func (f *FS) prepareWrite(ctx context.Context, c Caller, ino Ino, offset int64, data []byte, d *deposit, stamp bool) error {
	if err := f.mayGrow(); err != nil {
		return err
	}
	var stamping errgroup.Group
	if stamp {
		stamping.Go(func() error {
			return f.mergeIntoInode(ctx, ino, func(n *inode) error {
				n.unpinFile()
				return nil
			})
		})
	}
	var err error
	if d.extents == nil {
		*d, err = f.depositInTurn(ctx, c, ino, offset, data)
	}
	return cmp.Or(stamping.Wait(), err)
}

// defragment rewrites a chunk whose record is full as one extent. That takes
// some seventy writes to it that are not aligned to 4 KiB.
func (f *FS) defragment(ctx context.Context, ino Ino, start int64) error {
	ctx = txn.WithoutRequest(ctx)
	key := ino.chunkKey(start)
	seen, err := f.db.Get(ctx, key)
	old := decodeChunk(start, seen)
	if err != nil || len(old) < 2 {
		return err
	}
	n, err := f.readInode(ctx, ino)
	if err != nil {
		return err
	}
	from, to := old[0].offset, old[len(old)-1].end()
	base, err := f.baseExtents(ctx, &n, from, to)
	data := make([]byte, to-from)
	if err == nil {
		err = f.fill(ctx, base.overlay(old), from, data)
	}
	if errors.Is(err, stripe.ErrGone) {
		return nil
	}
	if err != nil {
		return err
	}
	d, err := f.deposit(ctx, ino, from, data)
	if err != nil {
		return err
	}
	for i := range d.extents {
		d.extents[i].written = old.jointStamp()
	}
	var swapped bool
	err = f.run(ctx, func(tx *txn.Tx) error {
		if swapped = bytes.Equal(tx.Get(key), seen); swapped {
			tx.Put(key, d.encodeChunk())
		}
		return nil
	})
	if f.settle(d, swapped && err == nil); swapped && err == nil {
		f.release(old)
	}
	return err
}

// A file is cut in three steps. Its inode gets the new size, and is marked as
// cutting. The chunks from there on are fenced, against writers that had seen
// the inode before, and clipped. Then the mark comes off. Whoever wants the
// file's bytes meanwhile does the last two steps too, rather than wait.

func (f *FS) cutChore(ctx context.Context, ino Ino) chore {
	return func() error { return f.finishCut(ctx, ino) }
}

var errCutFinished = errors.New("another front-end has finished the cut")

func (f *FS) finishCut(ctx context.Context, ino Ino) error {
	ctx = txn.WithoutRequest(ctx)
	n, err := f.readInode(ctx, ino)
	if err != nil || !n.is(cutting) {
		return err
	}
	first, end := ino.chunkSpan(n.Size, MaxFileSize)
	err = f.inBatches(ctx, f.db.Fence, first, end, func(keys [][]byte) error {
		keys = slices.DeleteFunc(keys, isReceiptsKey) // A write that is sent again must not undo the cut.
		clipped := make([]extents, len(keys))
		return f.byLeaf(ctx, keys, func(tx *txn.Tx, i int) error {
			if !notCutSince(&n, watchInode(tx, ino, notCutSince)) {
				return errCutFinished // so these extents may be new ones
			}
			list := decodeChunk(keyOffset(keys[i]), tx.Get(keys[i]))
			clipped[i] = list.within(n.Size, MaxFileSize)
			tx.Put(keys[i], list.within(0, n.Size).encodeChunk())
			return nil
		}, func(i int) { f.release(clipped[i]) })
	})
	if err != nil && !errors.Is(err, errCutFinished) {
		return translate(err)
	}
	err = f.rewriteInode(ctx, ino, func(current *inode) error {
		if current.cuts == n.cuts {
			current.flags &^= cutting
		}
		return nil
	})
	if err == nil && n.upload != 0 && n.baseSize == 0 {
		f.later(func(ctx context.Context) error { return f.dropUpload(ctx, n.upload, ino) })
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
