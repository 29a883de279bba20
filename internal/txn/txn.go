// Package txn changes several records of the tree at once.
//
// A transaction runs on hints, and what it read is checked, by value, when it
// commits. If its records share a leaf, that is one CAS. Otherwise it first
// replaces each by an intent, which holds both the old value and the new, and
// then commits with one CAS on a decision record.
//
// An intent is not a lock. A reader looks up the decision and goes on. A writer
// waits a little, then decides for the owner: aborted. A paused owner's commit
// then simply fails.
//
// Intents mark records, not pages, so that transactions on neighbouring inodes
// share a CAS instead of queueing, and splits need know nothing of them.
package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/tree"
)

// Limits on a record. A value is never empty: nil stands for no record.
const (
	MaxKey   = tree.MaxKey
	MaxValue = 1400
)

// An intent with two values must fit in a record of the tree.
const _ = uint(tree.MaxValue - 2*MaxValue - maxIntentOverhead)

var (
	// ErrFull means that there is no space left for metadata.
	ErrFull = cell.ErrFull
	// ErrDamaged means that metadata has been lost.
	ErrDamaged = cell.ErrDamaged
	// ErrTooLarge means that the keys which a transaction changes in several
	// leaves do not fit in its decision record, of MaxValue bytes.
	ErrTooLarge = errors.New("transaction changes too many records")
)

// A DB is one session's access to the records.
type DB struct {
	session *cluster.Session
	cells   *cell.Store
	tree    *tree.Tree
	slots   slots
	// committed holds this session's transactions whose intents may remain.
	committed sync.Map
}

// Open returns the records of the session's cluster, and may keep hintBytes of
// pages in memory.
func Open(ctx context.Context, s *cluster.Session, hintBytes int64) (*DB, error) {
	cells := cell.Open(s, hintBytes)
	t, err := tree.Open(ctx, s, cells)
	if err != nil {
		return nil, err
	}
	return &DB{session: s, cells: cells, tree: t}, nil
}

// Cells returns the cells that hold the records.
func (db *DB) Cells() *cell.Store { return db.cells }

// Get returns a record's current value, which the caller must not change.
func (db *DB) Get(ctx context.Context, key []byte) ([]byte, error) {
	leaf, err := db.tree.Read(ctx, key)
	if err != nil {
		return nil, err
	}
	return db.valueOf(ctx, key, leaf.Get(key))
}

// Cut makes a leaf begin at each of the keys, which are in order, so that its
// writers do not contend with those of the keys below it. The leaf may be merged
// away again while it is sparse.
func (db *DB) Cut(ctx context.Context, keys ...[]byte) error { return db.tree.Cut(ctx, keys...) }

// SplitAlong says where to cut a contended leaf, for keys that start with prefix.
func (db *DB) SplitAlong(prefix byte, seams tree.Seams) { db.tree.SplitAlong(prefix, seams) }

// A Visitor is shown records in order, until it returns false. It may keep
// keys and values, but not change them.
type Visitor = func(key, value []byte) bool

// Scan visits the records in [from, to). Each was current at some moment during
// the call.
func (db *DB) Scan(ctx context.Context, from, to []byte, visit Visitor) error {
	return db.walk(ctx, from, to, db.tree.Read, (&scan{db: db}).valueOf, visit)
}

// Settle is Scan, but first has every change that has begun in the range
// finished or undone. An evicted session can then change nothing there.
func (db *DB) Settle(ctx context.Context, from, to []byte, visit Visitor) error {
	return db.walk(ctx, from, to, db.tree.Settle, db.settledValueOf, visit)
}

// Fence is Settle, and also makes every transaction that has read in the part
// of the range that it visits, and not yet committed, start again. See Tx.Watch.
func (db *DB) Fence(ctx context.Context, from, to []byte, visit Visitor) error {
	return db.walk(ctx, from, to, db.tree.Raise, db.settledValueOf, visit)
}

// Salvage is Scan, but reports where records have been lost, and carries on.
func (db *DB) Salvage(ctx context.Context, from, to []byte, visit Visitor, lost func(from []byte, err error)) error {
	var failure error
	err := db.tree.Salvage(ctx, from, to, visitLeaves(ctx, (&scan{db: db}).valueOf, visit, &failure), lost)
	return cmp.Or(err, failure)
}

type interpreter func(ctx context.Context, key []byte, s stored) ([]byte, error)

func (db *DB) walk(ctx context.Context, from, to []byte, access tree.Access, interpret interpreter, visit Visitor) error {
	var failure error
	err := db.tree.Walk(ctx, from, to, access, visitLeaves(ctx, interpret, visit, &failure))
	return cmp.Or(err, failure)
}

func visitLeaves(ctx context.Context, interpret interpreter, visit Visitor, failure *error) func(l tree.Leaf, from, to []byte) bool {
	return func(l tree.Leaf, from, to []byte) bool {
		return l.Each(from, to, func(r tree.Record) bool {
			var value []byte
			value, *failure = interpret(ctx, r.Key, r.Value)
			return *failure == nil && (value == nil || visit(r.Key, value))
		})
	}
}

// Tidy looks after the node in a cell. It resolves the intents of sessions that
// the sealed map m has evicted, shows a leaf's plain records to inspect, and
// merges or frees the node if that is due. The records may be out of date.
func (db *DB) Tidy(ctx context.Context, m *cluster.Map, a cell.Addr, page *cell.Page, inspect func([]Record) error) error {
	var records []Record
	for _, r := range tree.LeafRecords(page.Body()) {
		value, in := parse(r.Value)
		if in == nil {
			records = append(records, Record{Key: r.Key, Value: value})
		} else if m.Evicted(in.session) {
			if err := db.clear(ctx, r.Key, in); err != nil {
				return err
			}
		}
	}
	if err := inspect(records); err != nil {
		return err
	}
	return db.tree.Tidy(ctx, m, a, page, func(low []byte) bool {
		owner, ok := decisionOwner(low)
		return ok && bytes.Equal(low, decisionsOf(owner)) && !m.Evicted(owner)
	})
}

// A Record is a key and its value.
type Record = tree.Record
