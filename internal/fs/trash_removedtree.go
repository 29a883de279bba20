package fs

import (
	"context"
	"sync"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A client may hold handles below the top of a tree that is removed. Nothing that it saves
// through them after the removal has been acked may be deleted with the tree. So before
// the ack, two things are done:
//
//  1. Each directory of the tree is marked: it gets a flag, and its entries are fenced. A
//     lookup or a change in a directory with that flag climbs towards the root, and fails
//     with ErrStale if it comes to a removed one. The client then looks its path up again.
//     The flag alone refuses nothing, so it does no harm in a tree that is put back.
//  2. Every clock is left to pass the removal's cutoff. A file does not know its
//     directories, so a write to it cannot be refused. Instead the deletes spare whatever
//     has changed since the cutoff, and that is put back.
//
// The second also covers the directories that the first has not reached, because there
// were too many, or because the front-end died.

// maxMarkingTime bounds the time for which the ack of a removal waits for its directories.
const maxMarkingTime = 5 * time.Second

// mayBeInRemovedTree are the flags at which a lookup or a change must climb.
const mayBeInRemovedTree = schema.InRemovedTree | schema.MayBeRemoved

// cutoff is later than any time that was given out before the removal was asked for.
func (r *removal) cutoff() Time { return r.at + Time(txn.ClockError) }

// markTreeRemoved does what must come between a removal's commit and its ack.
func (f *FS) markTreeRemoved(ctx context.Context, r *removal) error {
	ctx = txn.WithoutRequest(ctx)
	giveUp := time.Now().Add(maxMarkingTime)
	dirs := []Ino{r.top}
	for depth := 0; len(dirs) > 0 && depth <= maxWalkDepth; depth++ {
		dirs = f.markDirsRemoved(ctx, dirs, giveUp)
	}
	untilCutoff := time.Duration(r.cutoff()-f.now()) + txn.ClockError + time.Microsecond
	return pace.Sleep(ctx, max(untilCutoff, revocationWait)) // A mount's lease may hide the flags until then.
}

// markDirsRemoved marks directories, and returns their subdirectories. It passes over any that it
// cannot mark, as in a cluster that is full. The removal stands all the same.
func (f *FS) markDirsRemoved(ctx context.Context, dirs []Ino, giveUp time.Time) (subdirs []Ino) {
	var mu sync.Mutex
	visit := func(_, value []byte) bool {
		if ino, kind := schema.DecodeTarget(value); kind == Directory {
			mu.Lock()
			defer mu.Unlock()
			subdirs = append(subdirs, ino)
		}
		return time.Now().Before(giveUp)
	}
	_ = parallel.Each(dirs, maxWalkers, func(dir Ino) error {
		if time.Now().After(giveUp) {
			return nil
		}
		marked, err := f.flagAsInRemovedTree(ctx, dir)
		if err != nil {
			return err
		}
		return f.fenceEntries(ctx, &marked, visit)
	})
	return subdirs
}

func (f *FS) flagAsInRemovedTree(ctx context.Context, dir Ino) (flagged schema.Inode, _ error) {
	err := f.rewriteInode(ctx, dir, func(n *schema.Inode) error {
		n.Flags = n.Flags&^schema.MayBeRemoved | schema.InRemovedTree
		flagged = *n
		return nil
	})
	return flagged, err
}

// markTreeRemovedAgain is markTreeRemoved for a request that was sent again. Its first copy may not have got so far.
func (f *FS) markTreeRemovedAgain(ctx context.Context, dir Ino, name string) error {
	ctx = txn.WithoutRequest(ctx)
	tops, err := f.removedTreeTops(ctx)
	for _, top := range tops {
		if err == nil && top.Parent == dir && string(top.Name) == name {
			err = f.markTreeRemoved(ctx, &removal{top: top.Ino, at: top.RemovedAt})
		}
	}
	return err
}

// findsTreeRemoved reports whether dir, which tx watches, is in a removed tree that c has no business in.
func (c Caller) findsTreeRemoved(tx *txn.Tx, dir *schema.Inode) bool {
	return dir.Is(mayBeInRemovedTree) && c.removal == nil && isInRemovedTree(tx, dir.Ino)
}

// isInRemovedTree makes tx watch dir and the directories above it.
func isInRemovedTree(tx *txn.Tx, dir Ino) bool {
	return isAnyRemoved(watchAncestors(tx, dir, maxWalkDepth+1, nil))
}

// findsTreeRemovedAbove is findsTreeRemoved for a change to the attributes of any inode.
func (c Caller) findsTreeRemovedAbove(tx *txn.Tx, ino Ino) bool {
	return ino.IsDirectory() && c.findsTreeRemoved(tx, watchInode(tx, ino, nil))
}

// spares reports whether the deletes must leave a name, or its file, that has changed since the cutoff.
func (r *removal) spares(tx *txn.Tx, s *slot) bool {
	cutoff := r.cutoff()
	if s.Written > cutoff {
		return true
	}
	if s.Kind == Directory {
		return false
	}
	if r.isOfBucket && s.Kind != Symlink {
		return true // No file should be there, and the caller had no right to delete one.
	}
	// A file that has other names does not go with this one.
	n := schema.DecodeInode(s.Ino, tx.Get(s.Ino.Key()))
	return n.Links == 1 && n.LastSaved() > cutoff
}

// namesChanged moves the ctime of a file that gains, loses or changes one of several names. Another
// may be in a removed tree, whose deletes must not take this for a write. So LastSaved stays: either the
// inode keeps its ctime in SavedAt, or the ctime moves only by the least step, which needs no room.
func (f *FS) namesChanged(c Caller, n *schema.Inode) {
	savedAt, now := n.SavedAt, f.now()
	lacksRoom := savedAt == 0 && f.onlyDeletes.Load()
	if c.removal != nil || lacksRoom {
		now = 0
	} else {
		savedAt = n.LastSaved()
	}
	n.Changed(now)
	n.SavedAt = savedAt
}
