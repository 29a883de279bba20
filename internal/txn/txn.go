// Package txn changes several records of the tree at once.
package txn

import (
	"context"
	"errors"

	"shoal/internal/cluster"
)

// Limits on a record. A value is never empty: nil stands for no record.
const (
	MaxKey   = 320
	MaxValue = 1400
)

// ErrFull means that there is no space left for metadata.
var ErrFull = errors.New("metadata space is full")

// A DB is one session's access to the records.
type DB struct{}

// Open returns the records of the session's cluster, and may keep hintBytes of
// pages in memory.
func Open(ctx context.Context, s *cluster.Session, hintBytes int64) (*DB, error) { panic("pending") }

// Get returns a record's current value, which the caller must not change.
func (db *DB) Get(ctx context.Context, key []byte) ([]byte, error) { panic("pending") }

// Scan visits the records in [from, to) in order, until visit returns false.
// Each was current at some moment during the call. Keys and values may be
// kept, but not changed.
func (db *DB) Scan(ctx context.Context, from, to []byte, visit func(key, value []byte) bool) error {
	panic("pending")
}

// Run calls body and commits what it wrote, atomically, provided that what it
// read still holds; otherwise it calls body again. Body may see stale hints, so
// it must have no other effect, and even its error counts only once its reads
// are confirmed. Unless the session has ended, an error means that nothing was
// written, and never will be.
//
// Records that share a leaf commit with one CAS, which concurrent transactions
// of this session share. Others cost two in a row.
func (db *DB) Run(ctx context.Context, body func(*Tx) error) error { panic("pending") }

// A Tx is one attempt at a transaction. A failure to read makes Get and Peek
// return nil, and Run return the failure. A Tx does not see its own writes.
type Tx struct{}

// Get returns a record's value, which must be unchanged at the commit.
func (tx *Tx) Get(key []byte) []byte { panic("pending") }

// Put sets a record, or deletes it if value is nil.
func (tx *Tx) Put(key, value []byte) { panic("pending") }

// Edit replaces a record by a function of whatever it holds at the commit, so
// that concurrent edits do not conflict. The function may be called many times,
// on another goroutine, and must not block. Its error ends the transaction.
func (tx *Tx) Edit(key []byte, edit func(old []byte) ([]byte, error)) { panic("pending") }
