package fs

import (
	"context"
	"time"

	"shoal/internal/pace"
	"shoal/internal/txn"
)

// The removal of a bucket deletes its links and its empty directories one by one. A file or a
// mode that arrived meanwhile would have it refused halfway. So it first closes the bucket:
//
//  1. From the top down, each directory gets the number of the closure, and its entries
//     are fenced. Whoever saw it open has then committed, or must start again.
//  2. The removal looks again for keys, and at its rights. If it is refused, it has deleted nothing.
//  3. At its end it opens the bucket, if that is left. The marks below then count for nothing.
//
// A change to a closed directory waits for as long as the removal keeps raising a count in the
// bucket's inode. If that stands still the change opens the directory, since a front-end that is
// paused must hold up nobody. The deletes are ordinary ones, so no file is lost by that, nor
// by the writers of earlier builds, who ignore all this.
//
// Both numbers are kept in cuts, which a directory has no use for.
//
//	| count | closure: 24 |
const (
	closureBits = 24
	// closureBeat is the pause between two counts. closurePatience leaves a rename young.
	closureBeat     = 20 * time.Millisecond
	closurePatience = 200 * time.Millisecond
)

// closedBy returns the number of a directory's closure, or 0.
func (n *inode) closedBy() uint64 {
	if n.Kind != Directory || n.Ino == Root {
		return 0
	}
	return n.cuts % (1 << closureBits)
}

// A closedDir is the error that makes run wait for a directory, and then start its transaction again.
type closedDir Ino

func (closedDir) Error() string { return "the directory's bucket is being removed" }

// refuseIfClosed is asked by every change to a directory, to its entries or to its place.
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
	bucket := dir
	err = f.VisitAncestors(ctx, dir, func(above Ino) bool {
		if above != Root {
			bucket = above
		}
		return true
	})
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
		if top.closedBy() != n.closedBy() || top.is(removed) || asked.Sub(counted) > closurePatience {
			return f.reopen(ctx, dir, n.closedBy())
		}
	}
	return ignoring(err, ErrStale)
}

func (f *FS) reopen(ctx context.Context, dir Ino, closure uint64) error {
	return ignoring(f.rewriteInode(ctx, dir, func(n *inode) error {
		if n.closedBy() == closure {
			n.cuts = 0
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
		return nil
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
