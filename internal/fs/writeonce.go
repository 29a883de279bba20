package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/txn"
)

// A client sends a write again if it gets no answer. By then the first copy may have been
// read, and another client may have replaced or truncated its bytes. So a write leaves a
// receipt, in the transaction that changes its chunks, and a copy that finds one stores nothing.
//
// The receipts of the writes that begin in a chunk are one record, which follows the chunk's
// and so shares its CAS. It starts as a chunk with no extents does, so that a scan of a file's
// chunks finds no bytes in it. Times are in microseconds, and relative to the one before.
//
//	| 0 | spilled | count | { op id | time | state } ...
//
// The state of a finished write is 0. Otherwise it is 2*cuts + 1, and one more if the write counts on seals.
//
// Once that record is full, each of its older receipts is copied to a record of its own, in the
// same format, and only then taken out. A write looks for such a record only if some receipt
// has been spilled within memory. Sweep deletes both kinds when they have been forgotten.
//
// A record for every receipt would be simpler. But those would soon fill the chunk's leaf, and
// its writers, who share one CAS, would then take turns to commit across two.
type receipts struct {
	// spilled is the time of the last receipt that was given a record of its own, or 0.
	spilled Time
	list    []receipt // by time, and all later than spilled
}

// A receipt says that a write has changed its chunks.
type receipt struct {
	id uint64
	at Time
	// unfinished says that the inode was left to a second step. cuts is then the inode's.
	unfinished bool
	cuts       uint64
	// countsOnSeals says that its front-end knew of that feature before it read the inode.
	countsOnSeals bool
}

const (
	microsecond = Time(time.Microsecond)
	// maxReceiptsAtOnce bounds the receipts that one transaction adds to a record. A record
	// with that many always has room for as many more.
	maxReceiptsAtOnce = 24
	maxReceiptSize    = 8 + 10 + 10
	_                 = uint(txn.MaxValue - 16 - 2*maxReceiptsAtOnce*maxReceiptSize)
)

// receiptsKey is for the writes that begin in the same chunk as offset.
func (i Ino) receiptsKey(offset int64) []byte { return append(i.chunkKey(offset), 0) }

// isReceiptsKey reports whether a key is that of a chunk's receipts, or of a spilled one.
func isReceiptsKey(key []byte) bool {
	const chunkKeySize = inodeKeySize + 1 + 8
	_, kind, _ := parseKey(key)
	return kind == spilledReceiptRecord || (kind == chunkRecord && len(key) > chunkKeySize)
}

// beforeChunk moves a split that would part a chunk from its receipts.
func beforeChunk(cut []byte) []byte {
	if len(cut) > inodeKeySize && cut[inodeKeySize] == chunkRecord && isReceiptsKey(cut) {
		return cut[:len(cut)-1]
	}
	return cut
}

func (i Ino) spilledReceiptKey(offset int64, id uint64) []byte {
	return codec.Writer(i.numbered(spilledReceiptRecord, chunkNumber(offset))).Word(id)
}

func (all *receipts) encode() []byte {
	w := make(codec.Writer, 0, 16+16*len(all.list)).Byte(0).Uint(uint64(all.spilled / microsecond)).Uint(uint64(len(all.list)))
	previous := all.spilled
	for _, r := range all.list {
		var state uint64
		if r.unfinished {
			state = 2*r.cuts + 1
			if r.countsOnSeals {
				state++
			}
		}
		w = w.Word(r.id).Uint(uint64((r.at - previous) / microsecond)).Uint(state)
		previous = r.at
	}
	return w
}

func decodeReceipts(value []byte) receipts {
	r := codec.NewReader(value)
	return readReceipts(&r)
}

func readReceipts(r *codec.Reader) (all receipts) {
	r.Require(r.Byte() == 0)
	all.spilled = Time(r.Uint()) * microsecond
	at := all.spilled
	for range r.Count() {
		id := r.Word()
		at += Time(r.Uint()) * microsecond
		next := receipt{id: id, at: at}
		if state := r.Uint(); state != 0 {
			next.unfinished = true
			next.cuts = (state - 1) / 2
			next.countsOnSeals = state%2 == 0
		}
		all.list = append(all.list, next)
	}
	return all
}

// latest returns the time of the last receipt that the record has ever held.
func (all *receipts) latest() Time {
	if len(all.list) == 0 {
		return all.spilled
	}
	return all.list[len(all.list)-1].at
}

func (all *receipts) find(id uint64) *receipt {
	if i := slices.IndexFunc(all.list, func(r receipt) bool { return r.id == id }); i >= 0 {
		return &all.list[i]
	}
	return nil
}

// spilledAfter reports whether a receipt that is later than t, and still counts, has been spilled.
func (all *receipts) spilledAfter(t, now Time) bool {
	return all.spilled > t && !forgotten(all.spilled, now)
}

// findReceipt returns the receipt of the write with this id, or nil if it has not taken effect.
// The transaction counts only if that is still so when it commits.
func (f *FS) findReceipt(tx *txn.Tx, ino Ino, offset int64, id uint64) *receipt {
	if id == 0 || !f.session.Map().Has(cluster.WriteReceipts) {
		return nil
	}
	key := ino.receiptsKey(offset)
	past := decodeReceipts(tx.Peek(key))
	found := past.find(id)
	if found == nil && past.spilledAfter(0, f.now()) {
		ownKey := ino.spilledReceiptKey(offset, id)
		own := decodeReceipts(tx.Peek(ownKey))
		tx.Watch(ownKey, func(value []byte) bool { return (value == nil) == (own.list == nil) })
		found = own.find(id)
	}
	if found == nil {
		// A receipt that has come and been spilled since might have missed the watch above.
		tx.Watch(key, func(value []byte) bool {
			current := decodeReceipts(value)
			return current.find(id) == nil && !current.spilledAfter(past.latest(), f.now())
		})
	}
	return found
}

// leaveReceipt adds a receipt to a transaction in which findReceipt has found none.
func (f *FS) leaveReceipt(ctx context.Context, tx *txn.Tx, ino Ino, offset int64, r receipt) {
	if r.id == 0 || !f.session.Map().Has(cluster.WriteReceipts) {
		return
	}
	tx.Rewrite(ino.receiptsKey(offset), func(old []byte) ([]byte, error) {
		all, now := decodeReceipts(old), f.now()
		r.at = max(now-now%microsecond, all.latest()+microsecond)
		all.list = slices.DeleteFunc(all.list, func(r receipt) bool { return forgotten(r.at, now) })
		all.list = append(all.list, r)
		value := all.encode()
		if len(value) > txn.MaxValue {
			return nil, chore(func() error { return f.makeRoomForReceipts(ctx, ino, offset) })
		}
		return value, nil
	})
}

// makeRoomForReceipts is spillReceipts, once for all the writers that find a record full.
func (f *FS) makeRoomForReceipts(ctx context.Context, ino Ino, offset int64) error {
	spill := func() (any, error) { return nil, f.spillReceipts(ino, offset) }
	select {
	case result := <-f.spilling.DoChan(string(ino.receiptsKey(offset)), spill):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// spillReceipts leaves the latest receipts where they are, so that the writes which are
// under way have seen all those that it takes out, and need not start again.
func (f *FS) spillReceipts(ino Ino, offset int64) error {
	ctx := txn.WithoutRequest(f.session.Context())
	key := ino.receiptsKey(offset)
	value, err := f.db.Get(ctx, key)
	list := decodeReceipts(value).list
	if err != nil || len(list) <= maxReceiptsAtOnce {
		return err
	}
	older := list[:len(list)-maxReceiptsAtOnce]
	var copies errgroup.Group
	for _, r := range older {
		own := receipts{list: []receipt{r}}
		copies.Go(func() error { return f.putAll(ctx, []record{{ino.spilledReceiptKey(offset, r.id), own.encode()}}) })
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	last := older[len(older)-1].at
	return f.run(ctx, func(tx *txn.Tx) error {
		tx.Rewrite(key, func(old []byte) ([]byte, error) {
			if old == nil {
				return nil, nil
			}
			all := decodeReceipts(old)
			all.spilled = max(all.spilled, last)
			all.list = slices.DeleteFunc(all.list, func(r receipt) bool { return r.at <= last })
			return all.encode(), nil
		})
		return nil
	})
}

// errRepeated ends the transaction of a write that has found its receipt.
var errRepeated = errors.New("the write has taken effect already")

// errReceiptExpired is for a write whose receipt is due to be forgotten, and whose file has been cut since.
// That may have been no client's truncate, but ClearBytesBeyondEnds. So the write must be made afresh.
var errReceiptExpired = errors.New("the write's receipt is too old to show that its bytes were kept")

func (f *FS) dropReceipt(ctx context.Context, key []byte, id uint64) error {
	return f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		if all := decodeReceipts(tx.Get(key)); all.find(id) != nil {
			all.list = slices.DeleteFunc(all.list, func(r receipt) bool { return r.id == id })
			tx.Put(key, all.encode())
		}
		return nil
	})
}

// answerIfRepeated returns the answer to a write that has failed for the given reason. Another
// copy of it may have taken effect, before there was any such reason, and then that counts.
func (f *FS) answerIfRepeated(ctx context.Context, c Caller, ino Ino, offset, end int64, found *receipt, failure error) (Delta, error) {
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
	case found.unfinished: // The first copy's front-end may have been lost between the two steps.
		delta, err := f.finishLateWrite(ctx, c, ino, offset, end, *found)
		if errors.Is(err, errReceiptExpired) {
			return Delta{}, cmp.Or(f.dropReceipt(ctx, ino.receiptsKey(offset), c.OpID), ErrTooOld)
		}
		if err == nil {
			f.finishReceipts(map[string]uint64{string(ino.receiptsKey(offset)): c.OpID})
		}
		return answerSecondStep(found.countsOnSeals, delta, err)
	}
	// Others may have written since. Linux would take a reply with no attributes from before to
	// mean that they have not. These cannot be the ones that it has cached, so it drops its pages.
	// If the file has been removed since, there are none to give, and the answer stands.
	attr, err := f.GetAttrFor(ctx, c, ino, MayRead)
	return Delta{Before: attr, After: attr}, ignoring(err, ErrStale)
}
