// Package former remembers what exports and access keys were until lately.
//
// A front-end may have let a request in just before its client lost the right to make it, and be
// holding it still. Another front-end that refuses the repetition must first stop that copy, and find
// out whether it has taken effect. It can do neither for a stranger. So the rights that have been
// replaced are kept for as long as such a copy can commit. They admit nothing.
//
//	key    | FormerRights | subject | replaced(8) |
//	value  the record of the export or the key, as it was
//
// The records need no feature: earlier builds neither read nor change this part of the tree.
package former

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	// Lifetime is how long former rights are remembered.
	Lifetime = txn.StampLifetime
	// maxCommitTime is how much of that a change may use up before it holds.
	maxCommitTime = time.Second
	timeSize      = 8
)

// A Record is a version of an export or a key. Its subject starts with the first byte of their keys.
type Record struct{ Subject, Value []byte }

func prefixOf(subject []byte) []byte { return append([]byte{keyspace.FormerRights}, subject...) }

func (r Record) write(tx *txn.Tx, replaced time.Time) {
	key := binary.BigEndian.AppendUint64(prefixOf(r.Subject), uint64(replaced.UnixNano()))
	tx.Rewrite(key, func([]byte) ([]byte, error) { return r.Value, nil })
}

// Replace is txn.DB.Run for a change of rights. The body returns the version that it replaces,
// or one with no value. That is kept in the same commit, unless there is no room: a right must go even then.
func Replace(ctx context.Context, db *txn.DB, body func(*txn.Tx) (Record, error)) error {
	var old Record
	var began time.Time
	run := func(keeps bool) error {
		return db.Run(ctx, func(tx *txn.Tx) (err error) {
			began = db.Now()
			old, err = body(tx)
			old.Value = bytes.Clone(old.Value)
			if err == nil && keeps && old.Value != nil {
				old.write(tx, began)
			}
			return err
		})
	}
	err := run(true)
	if errors.Is(err, txn.ErrFull) {
		return run(false)
	}
	if err != nil || old.Value == nil || db.Now().Sub(began) < maxCommitTime {
		return err
	}
	// The lifetime must count from the commit. The change has been made, whatever becomes of this.
	_ = db.Run(ctx, func(tx *txn.Tx) error {
		old.write(tx, db.Now())
		return nil
	})
	return nil
}

// Recent returns the records whose subjects start with the given bytes. It
// must be called after the current rights have been read, or it could miss a change.
func Recent(ctx context.Context, db *txn.DB, subject []byte) (records []Record, _ error) {
	now, prefix := db.Now(), prefixOf(subject)
	err := db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		if !HasExpired(key, now) {
			records = append(records, Record{bytes.Clone(key[1 : len(key)-timeSize]), bytes.Clone(value)})
		}
		return true
	})
	return records, err
}

// HasExpired reports whether the record with the given key may be swept away.
func HasExpired(key []byte, now time.Time) bool {
	if len(key) <= timeSize {
		return true
	}
	replaced := time.Unix(0, int64(binary.BigEndian.Uint64(key[len(key)-timeSize:])))
	return now.Sub(replaced) >= Lifetime
}
