package fs

import (
	"cmp"
	"context"
	"errors"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// maxBucketRounds bounds how often the removal of a bucket looks for empty directories.
const maxBucketRounds = 4

// RemoveBucket removes a bucket that holds no keys, and aborts its uploads. With no
// file left in it, its symbolic links are no keys either, and go with it.
func (f *FS) RemoveBucket(ctx context.Context, c Caller, bucket string) error {
	ctx = f.begin(ctx, c)
	c.emptiesBucket = true
	r := &bucketRemoval{f: f, c: c, name: bucket}
	err := r.run(ctx)
	if err != nil {
		r.reopen(ctx)
	}
	return err
}

// A bucketRemoval is one call of RemoveBucket. See object_bucketremoval.go.
type bucketRemoval struct {
	f    *FS
	c    Caller
	name string
	// closed is the bucket, once the removal has begun to close it.
	closed Ino
	// removalID is new in each round, so that a mark which a writer has taken off stays off.
	removalID  uint64
	isDetached bool
	// metAt is when it began to meet the stamps of the bucket's contents.
	metAt Time
}

var errReopened = errors.New("a writer has opened the bucket")

func (r *bucketRemoval) run(ctx context.Context) error {
	f := r.f
	for round := 1; ; round++ {
		ino, err := f.findBucket(ctx, r.c, r.name)
		if err == nil {
			err = r.empty(ctx, ino)
		}
		if r.isDetached {
			return r.finish(ctx, ino)
		}
		holdsKeys := errors.Is(err, errHoldsKeys)
		// A bucket that holds keys is refused by remove too, which leaves a trace of that.
		if err == nil || errors.Is(err, ErrNotEmpty) {
			_, err = f.remove(ctx, r.c, Root, r.name, schema.Entry{}, requireDirectory)
		}
		switch {
		case err == nil:
			return f.abortAll(txn.WithoutRequest(ctx), ino)
		case errors.Is(err, ErrNotFound) || errors.Is(err, ErrStale):
			return ErrNoBucket
		case errors.Is(err, errReopened) && round == maxBucketRounds:
			return ErrTooOld
		case errors.Is(err, errReopened):
		case errors.Is(err, ErrNotEmpty) && !holdsKeys && round < maxBucketRounds:
			// Something has appeared meanwhile, and may be only an empty directory.
		default:
			return err
		}
		r.reopen(ctx)
	}
}

// reopen ignores failures. The next writer will open the bucket.
func (r *bucketRemoval) reopen(ctx context.Context) {
	if r.closed != 0 {
		_ = r.f.reopen(ctx, r.closed, r.removalID)
		r.closed = 0
	}
}

// empty detaches a bucket that holds only links and directories.
// It does nothing for a caller whom remove will then refuse.
func (r *bucketRemoval) empty(ctx context.Context, bucket Ino) error {
	f, c := r.f, r.c
	mayGo := func(n *schema.Inode) bool { return !n.Is(schema.Marked) && (c.UID == 0 || !n.IsProjectTop()) }
	// A request that is bound to be refused must hold up no writer.
	if !f.mayRemoveBucket(ctx, c, bucket) {
		return nil
	}
	if err := f.mayPruneBelow(ctx, c, bucket, mayGo); err != nil {
		return err
	}
	if page, err := f.readDir(ctx, Caller{}, bucket, 0, 1); err != nil || len(page.Entries) == 0 {
		return err
	}
	r.closed, r.removalID = bucket, f.newRemovalID()
	err := f.whileBucketRemoving(ctx, bucket, r.removalID, func() error {
		// It may have been renamed, or have changed hands, before it was closed.
		if named, err := f.findBucket(ctx, c, r.name); err != nil || named != bucket || !f.mayRemoveBucket(ctx, c, bucket) {
			return err
		}
		if err := f.mayPruneBelow(ctx, c, bucket, mayGo); err != nil {
			return err
		}
		return r.meetContents(ctx, bucket)
	})
	if err != nil {
		return err
	}
	// The count has stopped, since it would contend with this for the bucket's inode.
	return r.detach(ctx, bucket)
}

// meetContents makes the request meet the stamps of all that goes with a closed bucket, as it
// would if it deleted each item itself. It marks the bucket as dying: see meetUploads.
func (r *bucketRemoval) meetContents(ctx context.Context, bucket Ino) error {
	f := r.f
	r.metAt = f.now()
	meet := func(e DirEntry) error {
		key := e.Ino.Key() // Unlike a read, a scan meets merged stamps.
		return translate(f.db.Scan(ctx, key, append(key, 0), func(_, _ []byte) bool { return false }))
	}
	w := f.newWalker(ctx, Caller{})
	w.enter = func(_ Ino, dir DirEntry) (bool, error) { return true, meet(dir) }
	w.files = func(_ Ino, links []DirEntry) error { return parallel.Each(links, maxChangesPerWalker, meet) }
	if err := w.walk(bucket); err != nil {
		return err
	}
	err := f.rewriteInode(ctx, bucket, func(n *schema.Inode) error {
		if n.BucketRemoval() != r.removalID {
			return errReopened
		}
		n.Dying = r.removalID
		return nil
	})
	if err != nil {
		return err
	}
	return f.meetUploads(ctx, bucket)
}

// detach is the commit. It fails with errReopened if anything can have come into the bucket.
func (r *bucketRemoval) detach(ctx context.Context, bucket Ino) error {
	f, c := r.f, r.c
	m := f.newMutation(ctx, c)
	err := m.runDelete(func() error {
		s, err := m.openWithoutID(Root, r.name)
		if err != nil {
			return err
		}
		if s.Ino != bucket {
			return errReopened
		}
		if err := cmp.Or(c.mayDisplace(m.Tx, s.parent.Inode, s), m.spareProjects(s)); err != nil {
			return err
		}
		// The caller's rights have been checked, and may rest on a grant, which the record cannot hold.
		byRoot := &removal{top: bucket, at: f.now(), isOfBucket: true}
		if !c.Arrived.IsZero() {
			// A front-end of an earlier build changes a link's owner or its times although it is closed.
			byRoot.deadline = max(timeOf(m.Request().Deadline()), r.metAt)
		}
		editInode(m.Tx, bucket, func(n *schema.Inode) error {
			if n.BucketRemoval() != r.removalID || n.Dying != r.removalID {
				return errReopened
			}
			n.Counter, n.Dying = 0, 0
			n.Flags |= schema.RemovedTreeTop
			n.Name, n.RemovedAt = []byte(s.name), byRoot.at
			n.LinkGeneration++
			n.MarkLinked()
			return nil
		})
		value := byRoot.encode()
		m.Rewrite(removalKey(bucket), func([]byte) ([]byte, error) { return value, nil })
		m.setName(s, schema.Entry{})
		return nil
	})
	r.isDetached = err == nil
	return err
}

// finish takes a detached bucket apart. If that fails the bucket has gone all the same, and upkeep does the rest.
func (r *bucketRemoval) finish(ctx context.Context, bucket Ino) error {
	if r.f.FinishRemoval(ctx, bucket) != nil {
		return nil
	}
	if _, err := r.f.GetAttr(txn.WithoutRequest(ctx), bucket); err == nil {
		return ErrTooOld // It has been put back, with a link that a newer request has changed.
	}
	return nil
}

func (f *FS) mayRemoveBucket(ctx context.Context, c Caller, bucket Ino) bool {
	check := func(tx *txn.Tx) error { return c.mayRemoveLast(tx, trail{dirs: []Ino{Root, bucket}}) }
	return c.UID == 0 || f.run(txn.WithoutRequest(ctx), check) == nil
}

func (f *FS) findBucket(ctx context.Context, c Caller, bucket string) (ino Ino, err error) {
	p, err := parsePath(bucket, "")
	if err != nil {
		return 0, err
	}
	err = f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(ctx, tx, &c, p)
		ino = t.last()
		return err
	})
	return ino, err
}
