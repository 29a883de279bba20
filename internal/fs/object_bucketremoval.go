package fs

import (
	"context"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A bucket may hold any number of links and empty directories, which go with it. Its removal must
// neither take along a file that arrives meanwhile, nor be refused halfway. So it closes the bucket:
//
//  1. From the top down, each directory gets the ID of the removal, and its entries
//     are fenced. Whoever saw it open has then committed, or must start again. A link does not know
//     its directory, so it gets the number too, with the bucket as its parent.
//  2. The removal looks again for keys, and at its rights.
//  3. One transaction detaches the bucket, if that still has the removal mark. Until then nothing has
//     been deleted. Afterwards any session can take the bucket apart: see trash_removetree.go.
//
// A change to a closed directory waits for as long as the removal keeps raising a count in the
// bucket's inode. If that stands still the change opens the bucket, and only then its directory,
// since a front-end that is paused must hold up nobody. Step 3 then fails. The marks that are left
// below an open bucket count for nothing.
//
// Both numbers are kept in Counter, which neither a directory nor a link has a use for.
//
//	| count | removal ID: 24 |
const (

	// removalHeartbeat is the pause between two counts. removalPatience leaves a rename young.
	removalHeartbeat = 20 * time.Millisecond
	removalPatience  = 200 * time.Millisecond
)

// A bucketRemoving is the error that makes run wait for a directory, and then start its transaction again.
type bucketRemoving Ino

func (bucketRemoving) Error() string { return "the directory's bucket is being removed" }

// refuseIfBucketRemoving is asked by every change to a directory, to its entries or to its place, and to a link.
func (c Caller) refuseIfBucketRemoving(n *schema.Inode) error {
	if n.BucketRemoval() == 0 || c.emptiesBucket {
		return nil
	}
	return bucketRemoving(n.Ino)
}

// awaitOpen returns once a directory's removal mark has ended, or has been taken off it.
func (f *FS) awaitOpen(ctx context.Context, dir Ino) error {
	ctx = txn.WithoutRequest(ctx)
	n, err := f.readInode(ctx, dir)
	if err != nil || n.BucketRemoval() == 0 {
		return ignoring(err, ErrStale)
	}
	bucket, err := f.bucketBeingRemoved(ctx, &n)
	var count uint64
	for counted := time.Now(); err == nil; err = pace.Sleep(ctx, removalHeartbeat) {
		asked := time.Now()
		top, err := f.readInode(ctx, bucket)
		if ignoring(err, ErrStale) != nil {
			return err
		}
		if top.Counter != count {
			count, counted = top.Counter, time.Now()
		}
		// Any removal mark of the bucket counts, since a paused removal can put its mark over a newer one's.
		switch {
		case top.Is(schema.RemovedTreeTop) && n.Kind == Symlink:
			return f.FinishRemoval(ctx, bucket) // The caller then finds that the link has gone.
		case top.Is(schema.RemovedTreeTop):
			return f.reopenInRemovedTree(ctx, dir, n.BucketRemoval())
		case top.BucketRemoval() == 0 || top.Is(schema.Removed):
			return f.reopen(ctx, dir, n.BucketRemoval())
		case asked.Sub(counted) > removalPatience:
			// The caller comes back for dir, and then finds the bucket open or detached.
			return f.reopen(ctx, bucket, top.BucketRemoval())
		}
	}
	return ignoring(err, ErrStale)
}

// bucketBeingRemoved returns the bucket with which a directory or a link has been closed.
func (f *FS) bucketBeingRemoved(ctx context.Context, n *schema.Inode) (Ino, error) {
	if n.Kind == Symlink {
		return n.Parent, nil
	}
	bucket := n.Ino
	err := f.VisitAncestors(ctx, n.Ino, func(above Ino) bool {
		if above != Root {
			bucket = above
		}
		return true
	})
	return bucket, err
}

func (f *FS) reopen(ctx context.Context, dir Ino, removalID uint64) error {
	return ignoring(f.rewriteInode(ctx, dir, func(n *schema.Inode) error {
		if n.BucketRemoval() == removalID {
			n.Counter = 0
		}
		return nil
	}), ErrStale)
}

// reopenInRemovedTree is reopen for a directory whose bucket has been detached. See trash_removedtree.go.
func (f *FS) reopenInRemovedTree(ctx context.Context, dir Ino, removalID uint64) error {
	return ignoring(f.rewriteInode(ctx, dir, func(n *schema.Inode) error {
		if n.BucketRemoval() == removalID {
			n.Counter = 0
			n.Flags |= schema.InRemovedTree
		}
		return nil
	}), ErrStale)
}

func (f *FS) newRemovalID() uint64 { return f.session.Random()%(1<<schema.RemovalIDBits) | 1 }

// whileBucketRemoving does step 1, and then calls do. It fails with errHoldsKeys if it meets a file.
func (f *FS) whileBucketRemoving(ctx context.Context, bucket Ino, removalID uint64, do func() error) error {
	ctx, stopCounting := context.WithCancel(txn.WithoutRequest(ctx))
	defer stopCounting()
	top, err := f.markBucketRemoving(ctx, bucket, removalID, true)
	if err != nil {
		return err
	}
	go f.keepCounting(ctx, bucket, removalID)

	everything := func(_, _ []byte) bool { return true }
	if err := f.fenceEntries(ctx, &top, everything); err != nil {
		return translate(err)
	}
	w := f.newWalker(ctx, Caller{})
	w.enter = func(_ Ino, dir DirEntry) (bool, error) {
		closed, err := f.markBucketRemoving(ctx, dir.Ino, removalID, false)
		if err != nil {
			return false, ignoring(err, ErrStale)
		}
		return true, translate(f.fenceEntries(ctx, &closed, everything))
	}
	w.files = func(_ Ino, files []DirEntry) error {
		for _, e := range files {
			if e.Kind != Symlink {
				return errHoldsKeys
			}
		}
		return parallel.Each(files, maxChangesPerWalker, func(link DirEntry) error {
			return ignoring(f.markLinkBucketRemoving(ctx, link.Ino, bucket, removalID), ErrStale)
		})
	}
	w.tooDeep = func(Ino) error { return errHoldsKeys }
	if err := w.walk(bucket); err != nil {
		return err
	}
	return do()
}

// markBucketRemoving waits for another removal mark only at the bucket. Any other that it finds below has ended.
func (f *FS) markBucketRemoving(ctx context.Context, dir Ino, removalID uint64, isBucket bool) (closed schema.Inode, _ error) {
	m := f.newMutation(ctx, Caller{})
	err := m.runDelete(func() error {
		mergeInode(m.Tx, dir, func(n *schema.Inode) error {
			if isBucket && n.BucketRemoval() != 0 && n.BucketRemoval() != removalID {
				return bucketRemoving(dir)
			}
			n.Counter = removalID
			closed = *n
			return nil
		})
		return nil
	})
	return closed, err
}

func (f *FS) markLinkBucketRemoving(ctx context.Context, link, bucket Ino, removalID uint64) error {
	m := f.newMutation(ctx, Caller{})
	return m.runDelete(func() error {
		mergeInode(m.Tx, link, func(n *schema.Inode) error {
			if n.Is(schema.Removed) {
				return ErrStale
			}
			n.MarkLinked()
			n.Parent, n.Counter = bucket, removalID
			return nil
		})
		return nil
	})
}

// keepCounting ignores failures. They only let writers in.
func (f *FS) keepCounting(ctx context.Context, bucket Ino, removalID uint64) {
	for pace.Sleep(ctx, removalHeartbeat) == nil {
		_ = f.rewriteInode(ctx, bucket, func(n *schema.Inode) error {
			if n.BucketRemoval() == removalID {
				n.Counter += 1 << schema.RemovalIDBits
			}
			return nil
		})
	}
}
