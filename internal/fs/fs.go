// Package fs is the namespace: names, inodes and extents, as files and as objects.
//
// Everything is a record of the tree, and an inode's records follow it:
//
//	| Inodes | ino |                         the inode
//	| Inodes | ino | 'a' | op id |           the id of a request that has taken effect
//	| Inodes | ino | 'b' | index |           a blob too long for the inode
//	| Inodes | ino | 'c' | number |          the extents of one chunk of a file, last chunk first
//	| Inodes | ino | 'c' | number | 0 |      the receipts of the latest writes to that chunk
//	| Inodes | ino | 'd' | hash |            a dead end, which has only stamps
//	| Inodes | ino | 'e' | lane | name |     a directory entry, or its tombstone
//	| Inodes | ino | 'l' | end | index |     a part that an object is made of
//	| Inodes | ino | 'p' | number |          a part of an upload
//	| Inodes | ino | 'w' | number | op id |  an earlier receipt
//	| Lanes | lane | ino | name |            an entry of a wide directory
//	| Uploads | shard | bucket | ino |       an upload in progress
//	| Restores | command | began | index |   what an unfinished restore has chosen
//	| Removals | ino |                       a removed tree that is being taken apart
//	| Lingering | session | time | ino |     a file without a name, which may still be open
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

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// An FS is one session's access to the namespace. Every method checks the
// caller's permissions, and every change but WriteUnstable's is durable when it returns.
type FS struct {
	session *cluster.Session
	db      *txn.DB
	data    *stripe.Store
	ledger  *project.Ledger

	numbers     numbers
	adoptions   atomic.Pointer[adoptions] // nil until the session has looked
	leaps       leaps
	blocks      blocks
	reads       *turnstile
	uploads     *gate
	writes      *fairGate
	unstable    *unstableWrites
	reapers     chan struct{} // a semaphore
	claims      *rate.Limiter
	widenings   singleflight.Group // by directory
	keepingBusy singleflight.Group // by directory
	implying    singleflight.Group // directories that keys imply, being made
	spilling    singleflight.Group // by the key of a chunk's receipts
	sealings    singleflight.Group // by file and ctime
	surveying   singleflight.Group // by directory
	renames     turns
	appends     turns
	prunings    turns
	// surveysBegun numbers the surveys.
	surveysBegun atomic.Uint64
	// These say that metadata has reached lockLimit, metadataLimit and clearingLimit.
	noLocks, tight, onlyDeletes atomic.Bool
	room                        roomGauge
	// warmLeaves is how many leaves of the shared lanes WarmLanes has fetched.
	warmLeaves int
	// measured says that Usage has been called, and so that those can be believed.
	measured    atomic.Bool
	nextMeasure atomic.Int64 // a Time: see measureIfDue
	// maxEntriesMet is the constant of that name, unless a test has lowered it.
	maxEntriesMet int64
	// So is damageSearchTime.
	damageSearchTime time.Duration
}

// Open returns the namespace, and creates its root if it is new.
func Open(ctx context.Context, s *cluster.Session, db *txn.DB, data *stripe.Store) (*FS, error) {
	f := &FS{
		session: s, db: db, data: data, reapers: make(chan struct{}, maxReapers), claims: rate.NewLimiter(claimRate, claimRate),
		reads: newTurnstile(), uploads: newUploadGate(), writes: newFairGate(),
		unstable: newUnstableWrites(s), maxEntriesMet: maxEntriesMet, damageSearchTime: damageSearchTime,
	}
	db.Expect(keyspace.Inodes, checkRecord)
	db.Expect(keyspace.Uploads, checkRecord)
	db.Expect(keyspace.Lanes, checkRecord)
	db.Expect(keyspace.Removals, checkRemoval)
	db.Expect(keyspace.Lingering, checkQueueRecord)
	db.Expect(keyspace.Restores, checkPlanPiece)
	f.ledger = project.Open(s, db, counter{})
	db.Expect(keyspace.Settings, checkSetting)
	f.declareRegions()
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

func (f *FS) now() Time { return timeOf(f.session.Now()) }

func translate(err error) error {
	switch {
	case err == nil || errors.Is(err, ErrNoSpace) || errors.Is(err, ErrDamaged):
	case errors.Is(err, txn.ErrFull), errors.Is(err, stripe.ErrFull):
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	case errors.Is(err, txn.ErrDamaged), errors.Is(err, txn.ErrMalformed), errors.Is(err, stripe.ErrDamaged):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// memory is how long tombstones and the ids of requests are kept.
const memory = txn.StampLifetime
