package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"
)

// A refusal for lack of room cannot leave its trace on the records that it read, since that would
// take room. But a held copy of its request must not take effect afterwards. So all such refusals
// share one record for their traces:
//
//  1. A change that needs room looks at that record, if its request is overdue when it has read
//     its own. A request that is not has no other copy yet.
//  2. A refusal stamps the shared record, and then fences one of the change's own records.
//  3. It then runs again, in case the other copy has committed first.
//
// A held copy that read its record before the fence starts again. One that reads it afterwards is
// overdue, and meets the stamp. So does every other slow change that needs room, and its client
// sends it again. Deletes do not look.

// NeedsRoom says that the change would be refused if room were short, and names the record that
// such refusals share. The key must never have a value. If there are several calls, the change
// looks at all their records, and a refusal stamps the last.
func (tx *Tx) NeedsRoom(sharedTrace []byte) { tx.sharedTraces = append(tx.sharedTraces, sharedTrace) }

// ShareTrace says that, should the transaction write nothing, it is a refusal which must be final
// but has no room for a trace. That takes a call of NeedsRoom, and fences the first record that the
// transaction has named. No writer may be ignoring fences above the given level.
func (tx *Tx) ShareTrace(level Level) {
	tx.sharesTrace = true
	tx.refusalLevel = level
}

// ShareTraceOfMissing is TraceOnlyExisting for a refusal that must be final although it may rest on missing records.
// Only a change that needs room can make one of those, so the refusal stamps that change's shared record and fences
// each of them, as in steps 2 and 3. Whatever makes one afterwards is then newer than any held copy, and its stamp stops that.
func (tx *Tx) ShareTraceOfMissing(sharedTrace []byte, level Level) {
	tx.TraceOnlyExisting()
	tx.traceOfMissing = sharedTrace
	tx.refusalLevel = level
}

// meetSharedTrace is step 1.
func (tx *Tx) meetSharedTrace() {
	if len(tx.sharedTraces) == 0 || !tx.request.IsOverdue() {
		return
	}
	for _, key := range tx.sharedTraces {
		tx.WatchAbsent(key)
	}
}

// concludeSharingTrace is steps 2 and 3.
func (tx *Tx) concludeSharingTrace() error {
	if err := tx.confirmReads(); err != nil {
		return err
	}
	if len(tx.items) == 0 || slices.ContainsFunc(tx.items, tx.hasFenced) {
		return nil
	}
	return tx.stampAndFence(tx.sharedTraces[len(tx.sharedTraces)-1], tx.items[0].key)
}

// concludeFencingMissing is for a transaction that has called ShareTraceOfMissing.
func (tx *Tx) concludeFencingMissing() error {
	var unfenced [][]byte
	for _, it := range tx.items {
		if it.read && it.seen.value == nil && !tx.hasFenced(it) {
			unfenced = append(unfenced, it.key)
		}
	}
	if len(unfenced) == 0 || !tx.WouldLeaveTrace() {
		return tx.concludeWithoutWriting()
	}
	if err := tx.confirmReads(); err != nil {
		return err
	}
	return tx.stampAndFence(tx.traceOfMissing, unfenced...)
}

func (tx *Tx) hasFenced(it item) bool {
	return slices.ContainsFunc(tx.fenced, func(key []byte) bool { return bytes.Equal(key, it.key) })
}

// stampAndFence is step 2. It returns errRetry, for step 3, unless it fails.
func (tx *Tx) stampAndFence(sharedTrace []byte, keys ...[]byte) error {
	err := tx.db.Run(tx.ctx, func(stamping *Tx) error {
		stamping.Get(sharedTrace)
		stamping.isTraceRequired = true
		return nil
	})
	if errors.Is(err, ErrFull) {
		return ErrTooOld // The refusal would not be final, so the client must try again.
	}
	if err != nil {
		return err
	}
	for _, key := range keys {
		if err := tx.db.fenceSparingly(WithoutRequest(tx.ctx), key, tx.refusalLevel); err != nil {
			return err
		}
		tx.fenced = append(tx.fenced, key)
	}
	tx.leaves = tx.leaves[:0]
	return errRetry
}

// A fence makes the deletes in its leaf start again, and those are what ends a shortage. So between
// two fences of a leaf there is time for several swaps, however many requests are being refused.
const (
	swapsBetweenFences = 8
	minBetweenFences   = 10 * time.Millisecond
	maxBetweenFences   = 10 * time.Second
)

// fenceSparingly is FenceAt for one record. It waits first, and any fence that comes meanwhile will do.
func (db *DB) fenceSparingly(ctx context.Context, key []byte, level Level) error {
	before, err := db.tree.Read(ctx, key)
	if err != nil {
		return err
	}
	wait := swapsBetweenFences * time.Duration(db.lastFenceTook.Load())
	due := time.Now().Add(min(max(wait, minBetweenFences), maxBetweenFences))
	// It looks meanwhile. The last fence may have met a stall, and only a fence of its own would correct that.
	var isFenced bool
	for pause := minBetweenFences; !isFenced && time.Now().Before(due); pause *= 2 {
		time.Sleep(min(pause, time.Until(due)))
		after, err := db.tree.Read(ctx, key)
		if err != nil {
			return err
		}
		isFenced = after.Barrier() > max(before.Barrier(), uint64(level))
	}
	if !isFenced {
		began := time.Now()
		if _, err := db.tree.RaiseAbove(ctx, key, uint64(level)); err != nil {
			return err
		}
		db.lastFenceTook.Store(int64(time.Since(began)))
	}
	return db.Settle(ctx, key, append(bytes.Clone(key), 0), func(_, _ []byte) bool { return true })
}

// PretendFenceTook lets tests have a stall meet a fence.
func (db *DB) PretendFenceTook(d time.Duration) { db.lastFenceTook.Store(int64(d)) }
