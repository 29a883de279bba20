package fs

import (
	"context"
	"time"

	"shoal/internal/pace"
	"shoal/internal/txn"
)

// A bucket may hold any number of links and empty directories, which go with it. Its removal must
// neither take along a file that arrives meanwhile, nor be refused halfway. So it closes the bucket:
//
//  1. From the top down, each directory gets the number of the closure, and its entries
//     are fenced. Whoever saw it open has then committed, or must start again. A link does not know
//     its directory, so it gets the number too, with the bucket as its parent.
//  2. The removal looks again for keys, and at its rights.
//  3. One transaction detaches the bucket, if that still has the closure. Until then nothing has
//     been deleted. Afterwards any session can take the bucket apart: see removetree.go.
//
// A change to a closed directory waits for as long as the removal keeps raising a count in the
// bucket's inode. If that stands still the change opens the bucket, and only then its directory,
// since a front-end that is paused must hold up nobody. Step 3 then fails. The marks that are left
// below an open bucket count for nothing.
//
// The writers of earlier builds do not keep to this. So until the feature AtomicBucketRemoval is on,
// step 3 is a series of ordinary deletes. Those lose no file, but one can stop them halfway.
//
// Both numbers are kept in cuts, which neither a directory nor a link has a use for.
//
//	| count | closure: 24 |
const (
	closureBits = 24
	// closureBeat is the pause between two counts. closurePatience leaves a rename young.
	closureBeat     = 20 * time.Millisecond
	closurePatience = 200 * time.Millisecond
)

// closedBy returns the number of the closure of a directory or a link, or 0.
func (n *inode) closedBy() uint64 {
	if (n.Kind != Directory && n.Kind != Symlink) || n.Ino == Root {
		return 0
	}
	return n.cuts % (1 << closureBits)
}

// A closedDir is the error that makes run wait for a directory, and then start its transaction again.
type closedDir Ino

func (closedDir) Error() string { return "the directory's bucket is being removed" }

// refuseIfClosed is asked by every change to a directory, to its entries or to its place, and to a link.
func (c Caller) refuseIfClosed(n *inode) error {
	if n.closedBy() == 0 || c.emptiesBucket {
		return nil
	}
	return closedDir(n.Ino)
}

// awaitOpen returns once a directory's closure has ended, or has been taken off it.
func (f *FS) awaitOpen(ctx context.Context, dir Ino) error {
	ctx = txn.WithoutRequest(ctx)
	n, err := f.readInode(ctx, dir)
	if err != nil || n.closedBy() == 0 {
		return ignoring(err, ErrStale)
	}
	bucket, err := f.closedBucket(ctx, &n)
	var count uint64
	for counted := time.Now(); err == nil; err = pace.Sleep(ctx, closureBeat) {
		asked := time.Now()
		top, err := f.readInode(ctx, bucket)
		if ignoring(err, ErrStale) != nil {
			return err
		}
		if top.cuts != count {
			count, counted = top.cuts, time.Now()
		}
		// Any closure of the bucket counts, since a paused removal can put its mark over a newer one's.
		switch {
		case top.is(detached) && n.Kind == Symlink:
			return f.FinishRemoval(ctx, bucket) // The caller then finds that the link has gone.
		case top.is(detached):
			return f.reopenAsShut(ctx, dir, n.closedBy())
		case top.closedBy() == 0 || top.is(removed):
			return f.reopen(ctx, dir, n.closedBy())
		case asked.Sub(counted) > closurePatience:
			// The caller comes back for dir, and then finds the bucket open or detached.
			return f.reopen(ctx, bucket, top.closedBy())
		}
	}
	return ignoring(err, ErrStale)
}

// closedBucket returns the bucket with which a directory or a link has been closed.
func (f *FS) closedBucket(ctx context.Context, n *inode) (Ino, error) {
	if n.Kind == Symlink {
		return n.parent, nil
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

func (f *FS) reopen(ctx context.Context, dir Ino, closure uint64) error {
	return ignoring(f.rewriteInode(ctx, dir, func(n *inode) error {
		if n.closedBy() == closure {
			n.cuts = 0
		}
		return nil
	}), ErrStale)
}

// reopenAsShut is reopen for a directory whose bucket has been detached. See shut.go.
func (f *FS) reopenAsShut(ctx context.Context, dir Ino, closure uint64) error {
	return ignoring(f.rewriteInode(ctx, dir, func(n *inode) error {
		if n.closedBy() == closure {
			n.cuts = 0
			n.flags |= wasShut
		}
		return nil
	}), ErrStale)
}

func (f *FS) newClosure() uint64 { return f.session.Random()%(1<<closureBits) | 1 }

// whileClosed does step 1, and then calls do. It fails with errHoldsKeys if it meets a file.
func (f *FS) whileClosed(ctx context.Context, bucket Ino, closure uint64, do func() error) error {
	ctx, stopCounting := context.WithCancel(txn.WithoutRequest(ctx))
	defer stopCounting()
	top, err := f.markClosed(ctx, bucket, closure, true)
	if err != nil {
		return err
	}
	go f.keepCounting(ctx, bucket, closure)

	everything := func(_, _ []byte) bool { return true }
	if err := f.fenceEntries(ctx, &top, everything); err != nil {
		return translate(err)
	}
	w := f.newWalker(ctx, Caller{})
	w.enter = func(_ Ino, dir DirEntry) (bool, error) {
		closed, err := f.markClosed(ctx, dir.Ino, closure, false)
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
		return inParallel(files, maxChangesPerWalker, func(link DirEntry) error {
			return ignoring(f.closeLink(ctx, link.Ino, bucket, closure), ErrStale)
		})
	}
	w.tooDeep = func(Ino) error { return errHoldsKeys }
	if err := w.walk(bucket); err != nil {
		return err
	}
	return do()
}

// markClosed waits for another closure only at the bucket. Any other that it finds below has ended.
func (f *FS) markClosed(ctx context.Context, dir Ino, closure uint64, isBucket bool) (closed inode, _ error) {
	err := f.runDelete(ctx, func(tx *txn.Tx) error {
		mergeInode(tx, dir, func(n *inode) error {
			if isBucket && n.closedBy() != 0 && n.closedBy() != closure {
				return closedDir(dir)
			}
			n.cuts = closure
			closed = *n
			return nil
		})
		return nil
	})
	return closed, err
}

func (f *FS) closeLink(ctx context.Context, link, bucket Ino, closure uint64) error {
	return f.runDelete(ctx, func(tx *txn.Tx) error {
		mergeInode(tx, link, func(n *inode) error {
			if n.is(removed) {
				return ErrStale
			}
			n.claim()
			n.parent, n.cuts = bucket, closure
			return nil
		})
		return nil
	})
}

// keepCounting ignores failures. They only let writers in.
func (f *FS) keepCounting(ctx context.Context, bucket Ino, closure uint64) {
	for pace.Sleep(ctx, closureBeat) == nil {
		_ = f.rewriteInode(ctx, bucket, func(n *inode) error {
			if n.closedBy() == closure {
				n.cuts += 1 << closureBits
			}
			return nil
		})
	}
}
