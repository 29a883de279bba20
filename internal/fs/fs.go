// Package fs is the namespace: names, inodes and extents, as files and as objects.
//
// Everything is a record of the tree, and an inode's records follow it:
//
//	| Inodes | ino |                         the inode
//	| Inodes | ino | 'b' | index |           a blob too long for the inode
//	| Inodes | ino | 'c' | index |           the extents of one chunk of a file
//	| Inodes | ino | 'e' | lane | name |     a directory entry, or its tombstone
//	| Inodes | ino | 'l' | end | index |     a part that an object is made of
//	| Inodes | ino | 'o' | op id |           a request's id, moved out of its entry
//	| Inodes | ino | 'p' | number |          a part of an upload
//	| Uploads | bucket | ino |               an upload in progress
//
// Things are durable before anything points at them: data, then extents and the
// inode, then the entry. A crash therefore leaves only garbage, for Sweep.
package fs

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// An FS is one session's access to the namespace. Every method checks the
// caller's permissions, and every change is durable when it returns.
type FS struct {
	session *cluster.Session
	db      *txn.DB
	data    *stripe.Store

	numbers  numbers
	blocks   blocks
	reads    *turnstile
	uploads  gate
	writes   *fairGate
	reapers  chan struct{} // a semaphore
	claims   *rate.Limiter
	implying singleflight.Group // directories that keys imply, being made
	// tight says that what is left of the metadata space is kept for deleting.
	tight atomic.Bool
}

// Open returns the namespace, and creates its root if it is new.
func Open(ctx context.Context, s *cluster.Session, db *txn.DB, data *stripe.Store) (*FS, error) {
	f := &FS{
		session: s, db: db, data: data, reapers: make(chan struct{}, maxReapers), claims: rate.NewLimiter(claimRate, claimRate),
		reads: newTurnstile(readTurns, readLapse), uploads: gate{patience: uploadPatience}, writes: newFairGate(),
	}
	db.SplitAlong(keyspace.Inodes, f.seams)
	err := db.Run(ctx, func(tx *txn.Tx) error {
		if tx.Get(Root.key()) == nil {
			now := f.now()
			root := inode{Attr: Attr{Ino: Root, Kind: Directory, Mode: 0o1777, Links: 2, Atime: now, Mtime: now, Ctime: now}, parent: Root}
			tx.Put(Root.key(), root.encode())
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("open the root directory: %w", err)
	}
	return f, nil
}

func (f *FS) now() Time { return Time(f.session.Now().UnixNano()) }

// A chore is what a transaction returns when other work must be done first.
type chore func() error

func (chore) Error() string { return "a chore is due" }

// run is txn.DB.Run, but does the body's chores, and speaks this package's errors.
func (f *FS) run(ctx context.Context, body func(*txn.Tx) error) error {
	for {
		err := f.db.Run(ctx, body)
		c, due := err.(chore)
		if due {
			err = c()
		}
		if err != nil || !due {
			return translate(err)
		}
	}
}

func translate(err error) error {
	switch {
	case err == nil || errors.Is(err, ErrNoSpace) || errors.Is(err, ErrDamaged):
	case errors.Is(err, txn.ErrFull), errors.Is(err, stripe.ErrFull):
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	case errors.Is(err, txn.ErrDamaged), errors.Is(err, stripe.ErrDamaged):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

const (
	// youngFor is how long a request may replace whatever it finds. A client
	// that gives up on it sooner than this has made two concurrent writes.
	youngFor = 500 * time.Millisecond
	// memory is how long tombstones and the ids of requests are kept.
	memory = 2 * time.Minute
	// maxAge leaves room for clocks to disagree about what has been forgotten.
	maxAge = memory - 5*time.Second
)

// mayReplace refuses to let a request that was held up replace something that
// was written after it arrived: its client may have retried it elsewhere, and
// moved on. It must be called in an edit, between the read and the CAS, so that
// a pause after it makes the CAS fail.
func (f *FS) mayReplace(c Caller, written Time) error {
	if c.Arrived.IsZero() {
		return nil
	}
	// The cluster's clock is read first, so a pause in between errs towards refusing.
	now, age := f.now(), time.Since(c.Arrived)
	if age > maxAge || age > youngFor && written > now-Time(age) {
		return ErrTooOld
	}
	return nil
}

const (
	// metadataLimit is the share of the cells that new files may fill.
	metadataLimit = 0.85
	// bytesPerFile is about what a file with one extent takes in the cells.
	bytesPerFile = 280
)

// Usage measures the space left. Calling it is also what makes the FS refuse new
// files, or accept them again, as metadata fills up or drains.
func (f *FS) Usage(ctx context.Context) (Usage, error) {
	used, total, err := f.db.Cells().Usage(ctx)
	if err != nil {
		return Usage{}, translate(err)
	}
	limit := int64(float64(total) * metadataLimit)
	f.tight.Store(used >= limit)
	data, err := f.data.Usage(ctx)
	return Usage{
		Bytes: data.Capacity, FreeBytes: data.Free,
		Files: limit * cell.Size / bytesPerFile, FreeFiles: max(0, limit-used) * cell.Size / bytesPerFile,
	}, translate(err)
}

func (f *FS) mayGrow() error {
	if f.tight.Load() {
		return translate(txn.ErrFull)
	}
	return nil
}
