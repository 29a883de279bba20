package txn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/tree"
)

// errRetry means that something which the transaction read has changed.
var errRetry = errors.New("transaction must start again")

// Run calls body and commits what it wrote, atomically, provided that what it
// read still holds; otherwise it calls body again. Body may see stale hints, so
// it must have no other effect, and even its error counts only once its reads
// are confirmed. Unless the session has ended, an error means that nothing was
// written, and never will be.
//
// Records that share a leaf commit with one CAS, which concurrent transactions
// of this session share. Others cost two in a row.
func (db *DB) Run(ctx context.Context, body func(*Tx) error) error {
	tx := &Tx{db: db, ctx: ctx}
	tx.leaves, tx.items, tx.watches = tx.leafRoom[:0], tx.itemRoom[:0], tx.watchRoom[:0]
	for attempt := 0; ; attempt++ {
		tx.items, tx.failure, tx.watches, tx.first = tx.items[:0], nil, tx.watches[:0], nil
		result := body(tx)
		err := tx.failure
		switch {
		case err != nil:
		case result == nil && slices.ContainsFunc(tx.items, func(it item) bool { return it.edit != nil }):
			err = tx.commit()
		default:
			err = tx.confirmReads()
		}
		if err == nil {
			return result
		}
		if !errors.Is(err, errRetry) {
			return err
		}
		retriesTotal.Inc()
		if attempt >= eagerAttempts {
			time.Sleep(time.Duration(db.session.Random() % uint64(min(maxBackoff, time.Duration(attempt)*backoffStep))))
			// A failed commit renews only the hints of the leaves that it reached.
			// One from before a split or a merge may keep leading it astray.
			if err := tx.refresh(tx.keys()); err != nil {
				return err
			}
		}
	}
}

// After eagerAttempts a transaction backs off for a random time, of up to
// backoffStep for each attempt.
const (
	eagerAttempts = 4
	backoffStep   = 250 * time.Microsecond
	maxBackoff    = 20 * time.Millisecond
)

// A Tx is one attempt at a transaction. A failure to read makes Get and Peek
// return nil, and Run return the failure. A Tx does not see its own writes.
type Tx struct {
	db      *DB
	ctx     context.Context
	leaves  []heldLeaf // kept from one attempt to the next
	items   []item
	watches []watch
	first   func() error
	failure error

	contended bool
	aborts    uint64
	restless  []byte // a key of the batch that had changed when the last attempt reached it
	// outcomes are those of the transactions that it has waited for. It writes over
	// their intents, which would otherwise each cost a CAS to resolve first.
	outcomes map[id]outcome

	leafRoom  [3]heldLeaf
	itemRoom  [2]item
	watchRoom [3]watch
}

type heldLeaf struct {
	tree.Leaf
	fresh  bool // was current at some time during Run
	latest bool // and that time was after every other leaf had been got
}

// An item is a record that the transaction has read, or will write.
type item struct {
	key     []byte
	barrier uint32
	read    bool
	seen    []byte
	edit    func(old []byte) ([]byte, error)
}

type watch struct {
	key   []byte
	holds func(value []byte) bool
}

// Get returns a record's value, which must be unchanged at the commit.
func (tx *Tx) Get(key []byte) []byte {
	it := tx.item(key)
	if !it.read {
		it.seen, it.read = tx.Peek(key), true
	}
	return it.seen
}

// Peek returns some past value of a record. Nothing checks it.
func (tx *Tx) Peek(key []byte) []byte {
	held := tx.leaf(key)
	if held == nil {
		return nil
	}
	value, in := tx.db.plain(held.Get(key))
	if in == nil {
		return value
	}
	if !held.fresh { // an intent in a hint is probably long gone
		if tx.failure = tx.refresh([][]byte{key}); tx.failure != nil {
			return nil
		}
		return tx.Peek(key)
	}
	value, tx.failure = tx.db.valueOf(tx.ctx, key, held.Get(key))
	return value
}

// Watch makes the transaction start again unless holds is true of the record at
// some moment after all its other reads, and no later than the commit. That is
// cheaper than Get, since it puts no intent on the record, and weaker, since the
// record may change before the commit. But whoever changes it and then calls
// Fence on the keys that this transaction writes either sees its writes, or
// makes it start again. holds is called as an edit is, and must not keep value.
func (tx *Tx) Watch(key []byte, holds func(value []byte) bool) {
	if tx.leaf(key) != nil {
		tx.watches = append(tx.watches, watch{key, holds})
	}
}

// Put sets a record, or deletes it if value is nil.
func (tx *Tx) Put(key, value []byte) {
	tx.Edit(key, func([]byte) ([]byte, error) { return value, nil })
}

// Edit replaces a record by a function of whatever it holds at the commit, so
// that concurrent edits do not conflict. The function may be called many times,
// on another goroutine, and must neither block nor keep old. Its error ends the
// transaction, unless it is Retry. Edits of one record are applied in order.
func (tx *Tx) Edit(key []byte, edit func(old []byte) ([]byte, error)) {
	it := tx.item(key)
	first := it.edit
	if it.edit = edit; first != nil {
		it.edit = func(old []byte) ([]byte, error) {
			value, err := first(old)
			if err != nil {
				return nil, err
			}
			return edit(value)
		}
	}
}

// First makes the commit wait for work, and fail if that does. The work runs
// while the watches are being checked, so it may be done in vain.
func (tx *Tx) First(work func() error) { tx.first = work }

// Forget drops all that the transaction has read and written, so that Run
// returns body's result at once, unconfirmed.
func (tx *Tx) Forget() { tx.items, tx.watches = tx.items[:0], tx.watches[:0] }

// Retry is the error with which an edit makes the transaction start again.
func Retry() error { return errRetry }

// Contended reports whether an earlier attempt had to wait for another transaction.
func (tx *Tx) Contended() bool { return tx.contended }

// Together guesses whether two records share a leaf.
func (tx *Tx) Together(a, b []byte) bool {
	held := tx.leaf(a)
	return held != nil && held.Covers(b)
}

func (tx *Tx) keys() (keys [][]byte) {
	for _, it := range tx.items {
		keys = append(keys, it.key)
	}
	for _, w := range tx.watches {
		keys = append(keys, w.key)
	}
	return keys
}

func (tx *Tx) item(key []byte) *item {
	for i := range tx.items {
		if bytes.Equal(tx.items[i].key, key) {
			return &tx.items[i]
		}
	}
	if len(key) == 0 || len(key) > MaxKey {
		panic(fmt.Sprintf("txn: a key of %d bytes", len(key)))
	}
	it := item{key: key}
	if held := tx.leaf(key); held != nil {
		it.barrier = held.Barrier()
	}
	tx.items = append(tx.items, it)
	return &tx.items[len(tx.items)-1]
}

// leaf returns the transaction's copy of the leaf that covers key, or nil after
// a failure. The pointer is good until the next leaf is got.
func (tx *Tx) leaf(key []byte) *heldLeaf {
	if tx.failure != nil {
		return nil
	}
	for i := range tx.leaves {
		if tx.leaves[i].Covers(key) {
			return &tx.leaves[i]
		}
	}
	leaf, fresh, err := tx.db.tree.Hint(tx.ctx, key)
	if tx.failure = err; err != nil {
		return nil
	}
	return tx.hold(heldLeaf{leaf, fresh, fresh})
}

// hold adds a leaf, in place of any that it overlaps.
func (tx *Tx) hold(leaf heldLeaf) *heldLeaf {
	tx.leaves = slices.DeleteFunc(tx.leaves, func(old heldLeaf) bool {
		return old.Covers(leaf.Low()) || leaf.Covers(old.Low())
	})
	for i := range tx.leaves {
		tx.leaves[i].latest = false
	}
	tx.leaves = append(tx.leaves, leaf)
	return &tx.leaves[len(tx.leaves)-1]
}

// refresh reads the leaves that cover keys.
func (tx *Tx) refresh(keys [][]byte) error {
	for _, key := range keys {
		leaf, err := tx.db.tree.Read(tx.ctx, key)
		if err != nil {
			return err
		}
		tx.hold(heldLeaf{leaf, true, true})
	}
	return nil
}

// confirmReads checks a transaction that writes nothing. If each value is the
// same now as when it was read, then all of them held at once in between.
//
// Values do not repeat, but absence does: a record may have come and gone. It is
// then known to be absent only at its check, so the rest are checked after that.
// Two such records in different leaves may never have been absent together.
func (tx *Tx) confirmReads() error {
	checks := tx.watches
	for i := range tx.items {
		if it := &tx.items[i]; it.read {
			checks = append(checks, watch{it.key, func(now []byte) bool { return bytes.Equal(now, it.seen) }})
		}
	}
	mayHaveComeAndGone, err := tx.confirm(checks, true)
	if mayHaveComeAndGone {
		tx.outdate()
		_, err = tx.confirm(checks, true)
	}
	return err
}

// outdate notes that the transaction has seen a later state than its leaves.
func (tx *Tx) outdate() {
	for i := range tx.leaves {
		tx.leaves[i].fresh, tx.leaves[i].latest = false, false
	}
}

// confirm evaluates checks at a time after every leaf was first got. If readOnly,
// the checks are all that the transaction depends on.
func (tx *Tx) confirm(checks []watch, readOnly bool) (mayHaveComeAndGone bool, _ error) {
	// One leaf is consistent in itself, so any read of it during Run will do.
	// But an intent may have been decided after every leaf was read.
	alone, settled := readOnly, true
	for _, c := range checks {
		alone = alone && tx.Together(checks[0].key, c.key)
		held := tx.leaf(c.key)
		if held == nil {
			return false, tx.failure
		}
		settled = settled && !isIntent(held.Get(c.key))
	}
	stale, past := make([][]byte, 0, len(tx.leaves)), make([]tree.Leaf, 0, len(tx.leaves))
	for _, c := range checks {
		held := tx.leaf(c.key)
		if held == nil {
			return false, tx.failure
		}
		current := settled && (held.latest || alone && held.fresh)
		if !current && !slices.ContainsFunc(stale, held.Covers) {
			stale, past = append(stale, c.key), append(past, held.Leaf)
		}
	}
	reread, err := tx.db.tree.Reread(tx.ctx, stale, past)
	if err != nil {
		return false, err
	}

	unchanged := true
	var doubted tree.Leaf // in which a record may have come and gone
	for _, c := range checks {
		i := slices.IndexFunc(reread, func(l tree.Leaf) bool { return l.Covers(c.key) })
		first := tx.leaf(c.key).Leaf
		leaf := first
		if i >= 0 {
			leaf = reread[i]
		} else if slices.ContainsFunc(stale, leaf.Covers) { // it has been split
			if leaf, err = tx.db.tree.Read(tx.ctx, c.key); err != nil {
				return false, err
			}
			reread, alone = append(reread, leaf), false
		}
		value, err := tx.db.valueOf(tx.ctx, c.key, leaf.Get(c.key))
		if err != nil {
			return false, err
		}
		if unchanged = c.holds(value); !unchanged {
			break
		}
		if readOnly && value == nil && !alone && !leaf.Is(first) {
			if unchanged = !mayHaveComeAndGone || leaf.Is(doubted); !unchanged {
				break
			}
			mayHaveComeAndGone, doubted = true, leaf
		}
	}
	if unchanged {
		return mayHaveComeAndGone, nil
	}
	// If just one leaf has changed, it was read after the others were got. The next
	// attempt need check only those, so a record that never rests can still be read.
	var changed []tree.Leaf
	for _, leaf := range reread {
		if slices.ContainsFunc(past, leaf.Is) {
			tx.hold(heldLeaf{leaf, true, false})
		} else {
			changed = append(changed, leaf)
		}
	}
	for _, leaf := range changed {
		tx.hold(heldLeaf{leaf, true, len(changed) == 1})
	}
	return false, errRetry
}
