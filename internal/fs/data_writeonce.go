package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

const (
	// maxReceiptsAtOnce bounds the receipts that one transaction adds to a record. A record
	// with that many always has room for as many more.
	maxReceiptsAtOnce = 24
	maxReceiptSize    = 8 + 10 + 10
	_                 = uint(txn.MaxValue - 16 - 2*maxReceiptsAtOnce*maxReceiptSize)
)

// beforeChunk moves a split that would part a chunk from its receipts.
func beforeChunk(cut []byte) []byte {
	if len(cut) > schema.InodeKeySize && cut[schema.InodeKeySize] == schema.ChunkRecord && schema.IsReceiptsKey(cut) {
		return cut[:len(cut)-1]
	}
	return cut
}

// findReceipt returns the receipt of the write with this id, or nil if it has not taken effect.
// The transaction counts only if that is still so when it commits.
func (f *FS) findReceipt(tx *txn.Tx, ino Ino, offset int64, id uint64) *schema.Receipt {
	if id == 0 {
		return nil
	}
	key := ino.ReceiptsKey(offset)
	past := schema.DecodeReceipts(tx.Peek(key))
	found := past.Find(id)
	if found == nil && f.hasSpilledAfter(&past, 0) {
		ownKey := ino.SpilledReceiptKey(offset, id)
		own := schema.DecodeReceipts(tx.Peek(ownKey))
		tx.Watch(ownKey, func(value []byte) bool { return (value == nil) == (own.List == nil) })
		found = own.Find(id)
	}
	if found == nil {
		// A receipt that has come and been spilled since might have missed the watch above.
		tx.Watch(key, func(value []byte) bool {
			current := schema.DecodeReceipts(value)
			return current.Find(id) == nil && !f.hasSpilledAfter(&current, past.Latest())
		})
	}
	return found
}

// hasSpilledAfter reports whether a receipt that is later than t, and may still count, has been spilled.
func (f *FS) hasSpilledAfter(all *schema.Receipts, t Time) bool {
	return all.Spilled > t && !f.mayForgetUpTo(all.Spilled, f.now())
}

// leaveReceipt adds a receipt to a transaction in which findReceipt has found none.
func (f *FS) leaveReceipt(ctx context.Context, tx *txn.Tx, ino Ino, offset int64, r schema.Receipt) {
	if r.Id == 0 {
		return
	}
	tx.Rewrite(ino.ReceiptsKey(offset), func(old []byte) ([]byte, error) {
		all, now := schema.DecodeReceipts(old), f.now()
		r.At = max(now-now%schema.Microsecond, all.Latest()+schema.Microsecond)
		all.List = slices.DeleteFunc(all.List, func(r schema.Receipt) bool { return f.mayForget(r.At, now) })
		all.List = append(all.List, r)
		value := all.Encode()
		if len(value) > txn.MaxValue {
			return nil, prerequisite(func() error { return f.makeRoomForReceipts(ctx, ino, offset) })
		}
		return value, nil
	})
}

// makeRoomForReceipts is spillReceipts, once for all the writers that find a record full.
func (f *FS) makeRoomForReceipts(ctx context.Context, ino Ino, offset int64) error {
	spill := func() (any, error) { return nil, f.spillReceipts(ino, offset) }
	select {
	case result := <-f.spilling.DoChan(string(ino.ReceiptsKey(offset)), spill):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// spillReceipts leaves the latest receipts where they are, so that the writes which are
// under way have seen all those that it takes out, and need not start again.
func (f *FS) spillReceipts(ino Ino, offset int64) error {
	ctx := txn.WithoutRequest(f.session.Context())
	key := ino.ReceiptsKey(offset)
	value, err := f.db.Get(ctx, key)
	list := schema.DecodeReceipts(value).List
	if err != nil || len(list) <= maxReceiptsAtOnce {
		return err
	}
	older := list[:len(list)-maxReceiptsAtOnce]
	var copies errgroup.Group
	for _, r := range older {
		own := schema.Receipts{List: []schema.Receipt{r}}
		copies.Go(func() error {
			return f.putAll(ctx, []schema.Record{{Key: ino.SpilledReceiptKey(offset, r.Id), Value: own.Encode()}})
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	last := older[len(older)-1].At
	return f.run(ctx, func(tx *txn.Tx) error {
		tx.Rewrite(key, func(old []byte) ([]byte, error) {
			if old == nil {
				return nil, nil
			}
			all := schema.DecodeReceipts(old)
			all.Spilled = max(all.Spilled, last)
			all.List = slices.DeleteFunc(all.List, func(r schema.Receipt) bool { return r.At <= last })
			return all.Encode(), nil
		})
		return nil
	})
}

// errRepeated ends the transaction of a write that has found its receipt.
var errRepeated = errors.New("the write has taken effect already")

// errReceiptExpired is for a write whose receipt is due to be forgotten, and whose file has been truncated since.
// That may have been no client's truncate, but clearBytesBeyondEnds. So the write must be made afresh.
var errReceiptExpired = errors.New("the write's receipt is too old to show that its bytes were kept")

func (f *FS) dropReceipt(ctx context.Context, key []byte, id uint64) error {
	return f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		if all := schema.DecodeReceipts(tx.Get(key)); all.Find(id) != nil {
			all.List = slices.DeleteFunc(all.List, func(r schema.Receipt) bool { return r.Id == id })
			tx.Put(key, all.Encode())
		}
		return nil
	})
}

// answerIfRepeated returns the answer to a write that has failed for the given reason. Another
// copy of it may have taken effect, before there was any such reason, and then that counts.
func (f *FS) answerIfRepeated(ctx context.Context, c Caller, ino Ino, offset, end int64, found *schema.Receipt, failure error) (Delta, error) {
	if found == nil {
		err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
			found = f.findReceipt(tx, ino, offset, c.OpID)
			return nil
		})
		if err != nil {
			return Delta{}, err
		}
	}
	switch {
	case found == nil:
		return Delta{}, failure
	case found.Unfinished: // The first copy's front-end may have been lost between the two steps.
		delta, err := f.finishLateWrite(ctx, c, ino, offset, end, *found)
		if errors.Is(err, errReceiptExpired) {
			return Delta{}, cmp.Or(f.dropReceipt(ctx, ino.ReceiptsKey(offset), c.OpID), ErrTooOld)
		}
		if err == nil {
			f.finishReceipts(map[string]uint64{string(ino.ReceiptsKey(offset)): c.OpID})
		}
		return answerSecondStep(delta, err)
	}
	if err := f.moveStoppedMtimeAgain(ctx, ino); err != nil {
		return Delta{}, err
	}
	// Others may have written since. Linux would take a reply with no attributes from before to
	// mean that they have not. These cannot be the ones that it has cached, so it drops its pages.
	// If the file has been removed since, there are none to give, and the answer stands.
	attr, err := f.GetAttrFor(ctx, c, ino, MayRead)
	return Delta{Before: attr, After: attr}, ignoring(err, ErrStale)
}
