package fs

import (
	"context"
	"slices"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// An Attempt is one copy of a request whose client numbers its copies, from 1. See txn.Attempt.
//
// Only retries write a record. It has the form of a request's id in the root, and is swept as one:
// an entry that names nothing, whose one op has the latest number as its id. Every request for a key
// reads the root's leaf already, so until retries have split that leaf, a first attempt reads nothing more.
type Attempt struct {
	Request uint64
	Number  uint64
	// FencesKey says that every retry of the request calls FenceKey.
	FencesKey bool
	// Receipt, unless it is 0, is left on the key that the request changes, as an OpID is. A retry that finds
	// it succeeds, where its condition would have failed on the request's own work. See request_attemptreceipt.go.
	Receipt uint64
}

func (a Attempt) key() []byte { return Root.Numbered(schema.OpRecord, a.Request) }

func latestAttempt(record []byte) uint64 {
	if ops := schema.DecodeEntry(record).Ops; len(ops) > 0 {
		return ops[0].Id
	}
	return 0
}

func (a Attempt) isLatest(record []byte) bool { return latestAttempt(record) <= a.Number }

func (a Attempt) watched() *txn.Attempt {
	if a.Number == 0 {
		return nil
	}
	return &txn.Attempt{Key: a.key(), IsLatest: a.isLatest}
}

// VoidEarlierAttempts must precede any answer to a retry. For the given time, no earlier attempt
// can then commit. FencePart or FenceKey must follow, if either applies.
//
// It fails with ErrTooOld if there is no room for its record. First attempts need none, and so can still make room.
func (f *FS) VoidEarlierAttempts(ctx context.Context, a Attempt, lifetime time.Duration) error {
	if f.noGuards.Load() {
		return ErrTooOld
	}
	until := f.now() + Time(lifetime)
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Rewrite(a.key(), func(old []byte) ([]byte, error) {
			latest := schema.Op{Id: max(a.Number, latestAttempt(old)), At: until}
			record := schema.Entry{Written: until, Ops: []schema.Op{latest}}
			return record.Encode(), nil
		})
		return nil
	})
	return deferIfFull(err)
}

// FencePart stops an earlier attempt to put a part that has got as far as its swap.
// Other changes claim their records instead, but the parts of an upload would then take turns.
func (f *FS) FencePart(ctx context.Context, u Upload, number int) error {
	key := u.ID.Numbered(schema.PartRecord, uint64(number))
	next := u.ID.Numbered(schema.PartRecord, uint64(number)+1)
	return translate(f.db.Fence(txn.WithoutRequest(ctx), key, next, func(_, _ []byte) bool { return true }))
}

// FenceKey is FencePart for a put or a delete, which claims nothing if its directory is on the fence lists.
// If the key has led to another directory, the change of its path has fenced that one.
func (f *FS) FenceKey(ctx context.Context, bucket, key string) error {
	p, err := parsePath(bucket, key)
	if err != nil || p.name == "" {
		return nil
	}
	ctx = txn.WithoutRequest(ctx)
	var entry []byte
	var dir schema.Inode
	err = f.run(ctx, func(tx *txn.Tx) error {
		dir = schema.Inode{}
		t, err := f.follow(ctx, tx, new(Caller), p)
		if err == nil && t.reaches(p) {
			entry, _ = f.locate(tx, t.last(), p.name)
			watchInode(tx, t.last(), func(_, current *schema.Inode) bool {
				dir = schema.Inode{Flags: current.Flags, BusyUntil: current.BusyUntil}
				return true
			})
		}
		return err
	})
	if err != nil || !dir.Is(schema.HasFenceList) {
		return ignoring(err, ErrNoBucket)
	}
	return translate(f.db.FenceAt(ctx, dir.FenceLevel(), entry, append(slices.Clip(entry), 0), func(_, _ []byte) bool { return true }))
}

// CheckAttempt fails with ErrTooOld if a later attempt has begun.
func (f *FS) CheckAttempt(ctx context.Context, a Attempt) error {
	record, err := f.db.Get(txn.WithoutRequest(ctx), a.key())
	if err == nil && !a.isLatest(record) {
		return ErrTooOld
	}
	return translate(err)
}
