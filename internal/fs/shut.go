package fs

import (
	"cmp"
	"context"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// A client may hold handles below the top of a tree that is removed. Nothing that it saves
// through them after the removal has been acked may be deleted with the tree. So before
// the ack, two things are done:
//
//  1. Each directory of the tree is shut: it gets a flag, and its entries are fenced. A
//     lookup or a change in a directory with that flag climbs towards the root, and fails
//     with ErrStale if it comes to a removed one. The client then looks its path up again.
//     The flag alone refuses nothing, so it does no harm in a tree that is put back.
//  2. Every clock is left to pass the removal's cutoff. A file does not know its
//     directories, so a write to it cannot be refused. Instead the deletes spare whatever
//     has changed since the cutoff, and that is put back.
//
// The second also covers the directories that the first has not reached, because there
// were too many, or because the front-end died.

// maxShutting bounds the time for which the ack of a removal waits for its directories.
const maxShutting = 5 * time.Second

// cutoff is later than any time that was given out before the removal was asked for.
func (r *removal) cutoff() Time { return r.at + Time(txn.ClockError) }

// shut does what must come between a removal's commit and its ack.
func (f *FS) shut(ctx context.Context, r *removal) error {
	ctx = txn.WithoutRequest(ctx)
	giveUp := time.Now().Add(maxShutting)
	dirs := []Ino{r.top}
	for depth := 0; len(dirs) > 0 && depth <= maxWalkDepth; depth++ {
		dirs = f.shutAll(ctx, dirs, giveUp)
	}
	return pace.Sleep(ctx, time.Duration(r.cutoff()-f.now())+txn.ClockError+time.Microsecond)
}

// shutAll shuts directories, and returns their subdirectories. It passes over any that it
// cannot shut, as in a cluster that is full. The removal stands all the same.
func (f *FS) shutAll(ctx context.Context, dirs []Ino, giveUp time.Time) (subdirs []Ino) {
	var mu sync.Mutex
	visit := func(_, value []byte) bool {
		if ino, kind := decodeTarget(value); kind == Directory {
			mu.Lock()
			defer mu.Unlock()
			subdirs = append(subdirs, ino)
		}
		return time.Now().Before(giveUp)
	}
	_ = inParallel(dirs, maxWalkers, func(dir Ino) error {
		if time.Now().After(giveUp) {
			return nil
		}
		var shut inode
		err := f.rewriteInode(ctx, dir, func(n *inode) error {
			n.flags = n.flags&^mayBeRemoved | wasShut
			shut = *n
			return nil
		})
		if err != nil {
			return err
		}
		return f.fenceEntries(ctx, &shut, visit)
	})
	return subdirs
}

// shutAgain is shut for a request that was sent again. Its first copy may not have got so far.
func (f *FS) shutAgain(ctx context.Context, dir Ino, name string) error {
	ctx = txn.WithoutRequest(ctx)
	tops, err := f.detachedTops(ctx)
	for _, top := range tops {
		if err == nil && top.parent == dir && string(top.name) == name {
			err = f.shut(ctx, &removal{top: top.Ino, at: top.removedAt})
		}
	}
	return err
}

// isShutOut reports whether dir, which tx watches, is in a removed tree that c has no business in.
func (c Caller) isShutOut(tx *txn.Tx, dir *inode) bool {
	return dir.is(wasShut|mayBeRemoved) && c.removal == nil && isInRemovedTree(tx, dir.Ino)
}

// isInRemovedTree makes tx watch dir and the directories above it.
func isInRemovedTree(tx *txn.Tx, dir Ino) bool {
	sameParent := func(past, current *inode) bool { return past.parent == current.parent }
	for ino, depth := dir, 0; ino != Root && depth <= maxWalkDepth; depth++ {
		above := watchInode(tx, ino, sameParent)
		if !above.exists() || above.is(removed) {
			return above.is(removed)
		}
		ino = above.parent
	}
	return false
}

// isShutOutOf is isShutOut for a change to the attributes of any inode.
func (c Caller) isShutOutOf(tx *txn.Tx, ino Ino) bool {
	return ino.IsDirectory() && c.isShutOut(tx, watchInode(tx, ino, nil))
}

// spares reports whether the deletes must leave a name, or its file, that has changed since the cutoff.
func (r *removal) spares(tx *txn.Tx, s *slot) bool {
	cutoff := r.cutoff()
	if s.written > cutoff {
		return true
	}
	if s.kind == Directory {
		return false
	}
	if r.isOfBucket && s.kind != Symlink {
		return true // No file should be there, and the caller had no right to delete one.
	}
	// A file that has other names does not go with this one.
	n := decodeInode(s.ino, tx.Get(s.ino.key()))
	return n.Links == 1 && n.lastSaved() > cutoff
}

// lastSaved is a time since which nothing has happened to a file but changes of its names.
func (n *inode) lastSaved() Time { return cmp.Or(n.savedAt, n.Ctime) }

// namesChanged moves the ctime of a file that gains, loses or changes one of several names. Another
// may be in a removed tree, whose deletes must not take this for a write. So lastSaved stays: either the
// inode keeps its ctime in savedAt, or the ctime moves only by the least step, which needs no room.
func (f *FS) namesChanged(c Caller, n *inode) {
	savedAt, now := n.savedAt, f.now()
	hasField := f.session.Map().Has(cluster.SaveTimes)
	lacksRoom := hasField && savedAt == 0 && f.onlyDeletes.Load()
	if c.removal != nil || lacksRoom {
		now = 0
	} else if hasField {
		savedAt = n.lastSaved()
	}
	n.changed(now)
	n.savedAt = savedAt
}
