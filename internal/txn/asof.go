package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/tree"
)

// This file reads records as they were at a cut. See version.go for how those values are kept.
//
// Every leaf that it uses is final for the cut, an anchor's included. What such a leaf says of the cut
// never changes. So a hint will do, nothing need be confirmed, and no transaction is waited for.

// ErrReadOnly refuses a change to a record that is being read as of a cut.
var ErrReadOnly = errors.New("a snapshot cannot be changed")

// A past is a way to read as of a cut. The zero past is the present.
type past struct {
	cut          uint64
	ignoresHints bool
}

type pastKey struct{}

// AsOf returns a context in which records that have a History are read as they were at a cut, and
// cannot be changed. Other records are as ever. A cut of 0 means the present. The answers are right
// only while nobody has dropped a version that the cut sees.
func AsOf(ctx context.Context, cut uint64) context.Context {
	p := pastOf(ctx)
	p.cut = cut
	return context.WithValue(ctx, pastKey{}, p)
}

// Afresh returns a context whose reads as of a cut see every change that has been made InPlace.
// Otherwise they may miss those for ever.
func Afresh(ctx context.Context) context.Context {
	return context.WithValue(ctx, pastKey{}, past{cut: CutOf(ctx), ignoresHints: true})
}

// CutOf returns the cut that was given to AsOf, or 0.
func CutOf(ctx context.Context) uint64 { return pastOf(ctx).cut }

func pastOf(ctx context.Context) past {
	p, _ := ctx.Value(pastKey{}).(past)
	return p
}

// isPast reports whether key is read as of a cut.
func (db *DB) isPast(p past, key []byte) bool { return p.cut != 0 && db.historyOf(key) != nil }

func (db *DB) getAsOf(ctx context.Context, key []byte) (value []byte, _ error) {
	err := db.scanAsOf(ctx, key, slices.Concat(key, []byte{0}), func(_, found []byte) bool {
		value = found
		return false
	})
	return value, err
}

func (db *DB) scanAsOf(ctx context.Context, from, to []byte, visit Visitor) error {
	p := pastOf(ctx)
	read := func(ctx context.Context, key []byte) (tree.Leaf, error) { return db.tree.ReadFinal(ctx, key, p.cut) }
	access := func(ctx context.Context, key []byte) (tree.Leaf, error) { return db.tree.HintFinal(ctx, key, p.cut) }
	if p.ignoresHints {
		access = read
	}
	var visited []byte // An abort can leave one value in several places.
	return db.walkVersions(ctx, from, to, access, read, func(r Record) (step, error) {
		key := recordKeyOf(r)
		if bytes.Equal(key, visited) {
			return proceed, nil
		}
		value, _, err := db.seenBy(ctx, p.cut, r)
		if errors.Is(err, errResolved) {
			return reread, nil
		}
		if err != nil || value == nil {
			return proceed, err
		}
		visited = key
		return proceedIf(visit(key, value)), nil
	})
}

var errResolved = errors.New("the intent has been resolved")

// seenBy returns the value in r if a cut sees that, and otherwise nil. born is the latest cut when it was written.
func (db *DB) seenBy(ctx context.Context, cut uint64, r Record) (value []byte, born uint64, _ error) {
	if isVersion(r.Value) {
		v, err := db.parseVersion(r)
		if err != nil || !v.IsSeenBy(cut) {
			return nil, 0, err
		}
		return v.Value, v.Born, nil
	}
	encoded, in, err := parse(r.Key, r.Value)
	if in != nil {
		encoded, err = db.passIntent(ctx, cut, r, in)
	}
	if err != nil {
		return nil, 0, err
	}
	rec, err := db.checked(r.Key, encoded)
	if err != nil || rec.born >= cut || !db.keeps(r.Key, rec.value) {
		return nil, 0, err
	}
	return rec.value, rec.born, nil
}

// passIntent returns the old record or the new. Either will do for a transaction from after the cut, which has
// left a version if one is due. One from before that has not committed by now never will.
func (db *DB) passIntent(ctx context.Context, cut uint64, r Record, in *intent) ([]byte, error) {
	next, err := decodeRecord(r.Key, in.new)
	if err != nil || next.born >= cut || bytes.Equal(in.old, in.new) {
		return in.old, err
	}
	anchor, err := db.tree.ReadFinal(ctx, in.anchor, cut)
	if err != nil {
		return nil, err
	}
	if o, err := in.outcomeIn(anchor); err != nil || o == committed {
		return in.new, err
	}
	// It may have committed and been forgotten, unless its intent is still there.
	leaf, err := db.tree.ReadFinal(ctx, r.Key, cut)
	if err == nil && !bytes.Equal(leaf.Get(r.Key), r.Value) {
		err = errResolved
	}
	return in.old, err
}

// salvageAsOf reads again each part of the range that the tree can salvage.
func (db *DB) salvageAsOf(ctx context.Context, from, to []byte, visit Visitor, lost func(from []byte, err error)) error {
	var failure error
	more := true
	err := db.tree.Salvage(ctx, from, to, func(_ tree.Leaf, low, high []byte) bool {
		failure = db.scanAsOf(ctx, low, high, func(key, value []byte) bool {
			more = visit(key, value)
			return more
		})
		if isDamage(failure) {
			lost(low, failure)
			failure = nil
		}
		return more && failure == nil
	}, lost)
	return cmp.Or(err, failure)
}

// peekAsOf returns the same value throughout an attempt.
func (tx *Tx) peekAsOf(key []byte) []byte {
	value, isKnown := tx.pastValues[string(key)]
	if isKnown || tx.failure != nil {
		return value
	}
	if tx.pastValues == nil {
		tx.pastValues = map[string][]byte{}
	}
	value, tx.failure = tx.db.getAsOf(tx.ctx, key)
	tx.pastValues[string(key)] = value
	return value
}

// concludePast follows the body, and leaves the transaction with only the records of the present.
func (tx *Tx) concludePast(result error) error {
	if tx.past.cut == 0 || tx.failure != nil {
		return tx.failure
	}
	defer clear(tx.pastValues)
	if result == nil && tx.changesHistory() {
		return ErrReadOnly
	}
	tx.LeaveNoTrace()
	tx.items = slices.DeleteFunc(tx.items, func(it item) bool { return tx.isPast(it.key) })
	for _, w := range tx.watches {
		// It holds, but its caller may be waiting to be shown the value.
		if tx.isPast(w.key) && !w.holds(tx.peekAsOf(w.key)) {
			return cmp.Or(tx.failure, errRetry)
		}
	}
	tx.watches = slices.DeleteFunc(tx.watches, func(w watch) bool { return tx.isPast(w.key) })
	return tx.failure
}

func (tx *Tx) isPast(key []byte) bool { return tx.db.isPast(tx.past, key) }
