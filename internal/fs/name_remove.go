package fs

import (
	"cmp"
	"context"
	"errors"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// Remove removes a name of anything but a directory.
func (f *FS) Remove(ctx context.Context, c Caller, dir Ino, name string) (Delta, error) {
	return f.remove(f.begin(ctx, c), c, dir, name, schema.Entry{}, func(_ *txn.Tx, s *slot) error {
		if s.Kind == Directory {
			return ErrIsDir
		}
		return nil
	})
}

// Rmdir removes an empty directory.
func (f *FS) Rmdir(ctx context.Context, c Caller, dir Ino, name string) (Delta, error) {
	return f.remove(f.begin(ctx, c), c, dir, name, schema.Entry{}, requireDirectory)
}

func requireDirectory(_ *txn.Tx, s *slot) error {
	if s.Kind != Directory {
		return ErrNotDir
	}
	return nil
}

// remove puts a tombstone in the place of a name that passes check.
func (f *FS) remove(ctx context.Context, c Caller, dir Ino, name string, tombstone schema.Entry, check func(*txn.Tx, *slot) error) (Delta, error) {
	if err := checkName(name); err != nil {
		return Delta{}, err
	}
	switch name {
	case ".":
		return Delta{}, ErrInvalid
	case "..":
		return Delta{}, ErrNotEmpty
	}
	var d dirChange
	var u unlinking
	err := f.runDelete(ctx, func(tx *txn.Tx) error {
		d.reset()
		u.garbage = garbage{}
		s := f.getSlot(tx, dir, name)
		if _, repeated := s.repeats(tx, c); repeated {
			d.repeatedIn = dir
			return nil
		}
		if err := f.openDir(tx, c, dir, &d); err != nil {
			return err
		}
		if s.Ino == 0 {
			return ErrNotFound
		}
		if err := check(tx, s); err != nil {
			return err
		}
		if err := f.unlink(ctx, tx, c, &d, s, &u); err != nil {
			return err
		}
		tx.Edit(s.key, f.succeed(tx, c, s, tombstone))
		return f.touchDir(ctx, tx, &d, -subdirs(s.Kind))
	})
	if err != nil {
		return Delta{}, err
	}
	if c.removal != nil {
		return d.Delta, cmp.Or(f.closeDir(ctx, &d), f.reapNow(ctx, u.garbage))
	}
	f.reap(u.garbage)
	return d.Delta, f.closeDir(ctx, &d)
}

// An unlinking is a request's removal of one link to an inode.
type unlinking struct {
	vacancy
	garbage
}

// garbage are what is left to free once an inode has been deleted.
type garbage struct {
	extents schema.Extents
	records Ino // whose records may still be there
	upload  Ino // that it was completed from
}

// takeChunk makes tx delete such a chunk.
func (r *garbage) takeChunk(tx *txn.Tx, ino Ino) {
	tx.Edit(ino.ChunkKey(0), func(old []byte) ([]byte, error) {
		r.extents = schema.DecodeChunk(0, old).Stored()
		return nil, nil
	})
}

// noteRecords is for an inode that is being deleted.
func (r *garbage) noteRecords(n *schema.Inode, withChunk bool) {
	hasExtents := n.Kind == Regular && (n.Size > schema.ChunkSize || n.Size > 0 && !withChunk || n.Is(schema.Truncating))
	if hasExtents || n.BlobSize > len(n.Blob) || n.Upload != 0 || n.Is(schema.HasForeignNames) {
		r.records, r.upload = n.Ino, n.Upload
	}
}

// unlink drops the link from a slot to its inode. With its last link that goes, or starts to linger.
func (f *FS) unlink(ctx context.Context, tx *txn.Tx, c Caller, d *dirChange, s *slot, u *unlinking) error {
	if err := c.mayDisplace(tx, d, s); err != nil {
		return err
	}
	if s.Kind == Directory {
		if err := f.requireVacant(ctx, tx, s.Ino, &u.vacancy); err != nil {
			return err
		}
	}
	if isKept, err := f.unlinkToTrash(ctx, tx, c, d, s); isKept || err != nil {
		return err
	}
	lingers := f.letsLinger(s.Kind)
	if lingers {
		f.queueLingering(tx, s.Ino)
	}
	key, first := s.Ino.Key(), s.Ino.ChunkKey(0)
	past := schema.DecodeInode(s.Ino, tx.Peek(key))
	withChunk := !lingers && past.Links == 1 && past.KeptNames == 0 && past.IsOneChunk() && tx.Together(key, first)
	if withChunk {
		u.takeChunk(tx, s.Ino)
	}
	tx.Edit(key, func(old []byte) ([]byte, error) {
		n := schema.DecodeInode(s.Ino, old)
		u.records, u.upload = 0, 0
		switch {
		case !n.Exists():
			return nil, dangling(s.Ino)
		case n.IsHardLinked() && withChunk:
			return nil, txn.Retry()
		case n.Kind != Directory && n.Links > 1:
			n.LoseName(s.name)
			f.loseLink(c, &n, d.Inode, s)
			return n.Encode(), nil
		case n.KeptNames > 0 || lingers:
			n.LoseName(s.name)
			n.MarkLinked()
			n.LinkGeneration++
			if n.KeptNames > 0 {
				n.LeaveToTrash(f.now())
			}
			if lingers {
				startLingering(&n, c, f.now())
			}
			return n.Encode(), nil
		}
		u.noteRecords(&n, withChunk)
		return nil, nil
	})
	return nil
}

// loseLink takes away one of several names.
func (f *FS) loseLink(c Caller, n, dir *schema.Inode, s *slot) {
	n.Links--
	n.LinkGeneration++
	leaveCount(n, dir, s)
	n.LeaveProjectIfOutside()
	f.namesChanged(c, n)
}

// mayDisplace applies the sticky bit.
func (c Caller) mayDisplace(tx *txn.Tx, d *dirChange, s *slot) error {
	if d.Mode&schema.Sticky != 0 && !c.owns(d.Attr) && !c.owns(watchInode(tx, s.Ino, nil).Attr) {
		return ErrNotOwner
	}
	return nil
}

var errRemovalRepeated = errors.New("the request has moved its name into a drop box already")

// Rename moves a name atomically, replacing what the new name meant.
func (f *FS) Rename(ctx context.Context, c Caller, fromDir Ino, fromName string, toDir Ino, toName string) (from, to Delta, err error) {
	if err := cmp.Or(checkName(fromName), checkName(toName)); err != nil {
		return from, to, err
	}
	if isDots(fromName) || isDots(toName) {
		return from, to, ErrInvalid
	}
	c.Fingerprint = f.hashName(toName) ^ uint64(toDir) // The renames onto a name queue for each other.
	ctx, asArrived := f.beginRename(ctx, c)
	var source, other dirChange
	target := &source
	if toDir != fromDir {
		target = &other
	}
	u := unlinking{vacancy: vacancy{urgent: true}}
	q := f.newQueuer(ctx, c, schema.NameIn{Dir: toDir, Name: toName})
	defer q.leave()
	endTurn, err := f.renames.Take(ctx, q.name, q.stamp.Std(), func() { q.takeTicket(ctx) })
	if err != nil {
		return from, to, err
	}
	defer endTurn()
	var movesFile bool
	err = f.run(ctx, func(tx *txn.Tx) error {
		source.reset()
		other.reset()
		u.garbage = garbage{}
		old, next := f.getSlot(tx, fromDir, fromName), f.getSlot(tx, toDir, toName)
		movesFile = false
		if _, repeated := old.repeats(tx, c); repeated {
			if toDir != fromDir && watchInode(tx, toDir, nil).Is(schema.IsDropBox) {
				return errRemovalRepeated
			}
			source.repeatedIn = fromDir
			target.repeatedIn = toDir
			return nil
		}
		var err error
		if toDir != fromDir {
			err = f.openDir(tx, c, fromDir, &source)
		}
		if err == nil {
			err = f.openDirToAdd(tx, c, toDir, target)
		}
		switch {
		case err != nil:
			return err
		case target.IsGoneFor(toName):
			return ErrStale
		case old.Ino == 0:
			return ErrNotFound
		case old.Ino == next.Ino:
			return nil
		case next.Ino != 0 && c.neverReplaces:
			return ErrExists
		case asArrived != nil && wouldUndo(tx, asArrived, old, next):
			return ErrTooOld
		}
		if wait := q.prerequisiteBefore(ctx, next); wait != nil {
			return wait
		}
		if err := f.move(ctx, tx, c, &source, old, toDir); err != nil {
			return err
		}
		if target.Project == 0 && toDir != fromDir {
			if old.Kind == Directory && entersPendingProject(tx, source.Inode, target.Inode) {
				return ErrCrossProject
			}
			tx.Refuse(f.withinPendingQuota(ctx, fromDir, toDir))
		}
		movesFile = old.Kind != Directory
		f.arrive(tx, c, old, &source, target, toName)
		switch {
		case next.Ino == 0:
		case old.Kind == Directory && next.Kind != Directory:
			return ErrNotDir
		case old.Kind != Directory && next.Kind == Directory:
			return ErrIsDir
		default:
			if err := f.unlink(ctx, tx, c, target, next, &u); err != nil {
				return err
			}
		}
		moved := old.Link
		moved.LinkGeneration = schema.DecodeInode(old.Ino, tx.Peek(old.Ino.Key())).LinkGeneration + 1
		f.setSlot(tx, c, old, schema.Link{})
		tx.Edit(next.key, f.succeed(tx, Caller{}, next, schema.Entry{Link: moved, IsFoundInside: comesOffCount(tx, old.Ino, target.Inode)}))
		if toDir == fromDir {
			return f.touchDir(ctx, tx, &source, -subdirs(next.Kind))
		}
		return cmp.Or(f.touchDir(ctx, tx, &source, -subdirs(old.Kind)),
			f.touchDir(ctx, tx, target, subdirs(old.Kind)-subdirs(next.Kind)))
	})
	q.leave()
	endTurn()
	if errors.Is(err, errRemovalRepeated) {
		return from, to, cmp.Or(f.closeDirAgain(ctx, fromDir), f.markTreeRemovedAgain(ctx, fromDir, fromName))
	}
	// A move out of a drop box gets the same error, and for that it is the answer.
	if errors.Is(err, errDropBox) && !source.Is(schema.IsDropBox) {
		from, err = f.removeTree(ctx, c, fromDir, fromName, target.Project)
		return from, to, err
	}
	if err != nil {
		return from, to, err
	}
	f.reap(u.garbage)
	if schema.IsHidden(toName) && !movesFile {
		err = f.fenceHiddenDir(ctx, toDir, toName)
	}
	return source.Delta, target.Delta, cmp.Or(err, f.closeDir(ctx, &source), f.closeDir(ctx, &other))
}

// wouldUndo reports whether a newer request than r has changed either name of a rename, or what it replaces.
func wouldUndo(tx *txn.Tx, r *txn.Request, from, to *slot) bool {
	return tx.Overtakes(r, from.key) || tx.Overtakes(r, to.key) || (to.Ino != 0 && tx.Overtakes(r, to.Ino.Key()))
}

// move changes the inode of a slot that is being renamed into toDir.
func (f *FS) move(ctx context.Context, tx *txn.Tx, c Caller, source *dirChange, s *slot, toDir Ino) error {
	if err := c.mayDisplace(tx, source, s); err != nil {
		return err
	}
	if s.Kind == Directory && toDir != s.dir {
		if err := pinAncestors(tx, toDir, s); err != nil {
			return err
		}
		if !c.May(watchInode(tx, s.Ino, nil).Attr, MayWrite) { // its ".." changes
			return ErrAccess
		}
	}
	if s.Kind != Directory && toDir != s.dir && entersRemovedTree(tx, s.dir, toDir) {
		return ErrStale
	}
	request := tx.Request()
	isLeased := func(n *schema.Inode) bool { return n.Kind == Directory && n.Lease.Until > timeOf(request.Cutoff()) }
	wasLeased := s.Kind == Directory && isLeased(new(schema.DecodeInode(s.Ino, tx.Peek(s.Ino.Key()))))
	if wasLeased {
		tx.CommitWhileYoung() // See object_pathlease.go.
		tx.StampAsOfClaim()
	}
	stampOfNames := request.Latest()
	editInode(tx, s.Ino, func(n *schema.Inode) error {
		if n.HasOtherNames() {
			f.namesChanged(c, n)
		} else {
			n.Changed(f.now())
		}
		n.Parent = toDir
		n.LinkGeneration++
		n.MarkLinked()
		if err := c.refuseIfBucketRemoving(n); err != nil {
			return err
		}
		if n.Kind != Directory {
			return nil
		}
		if isLeased(n) && !wasLeased {
			return txn.Retry()
		}
		if err := f.meetLease(ctx, n); err != nil {
			return err
		}
		if request.Latest().After(stampOfNames) {
			// The old name must get that stamp, and may be in a leaf that is written already.
			return txn.Retry()
		}
		return nil
	})
	return nil
}

// entersRemovedTree reports whether a file that is moved between two directories would
// come into a removed tree, and so be deleted with it.
//
// It only watches the directories above the target, since to pin them would make the renames
// of a crowd queue there. No reader can tell that a rename which passes did not come before a removal.
func entersRemovedTree(tx *txn.Tx, from, to Ino) bool {
	tx.HoldWatches()
	sameParent := func(past, current *schema.Inode) bool { return past.Parent == current.Parent }
	// A tree that holds one of these two holds the file already. So most moves read nothing more.
	aboveSource := watchInode(tx, from, sameParent).Parent
	for dir, depth := to, 0; dir != Root && dir != from && dir != aboveSource && depth < maxAncestors; depth++ {
		past := watchInode(tx, dir, sameParent)
		if !past.Exists() || past.Is(schema.Removed) {
			return past.Is(schema.Removed)
		}
		dir = past.Parent
	}
	return false
}

// maxAncestors bounds the depth of a directory that another may be moved into or out
// of, since the rename's transaction holds every directory above it.
const maxAncestors = 1024

// pinAncestors checks that dir is not inside the directory that moving names, and that
// the move neither enters nor leaves a removed tree. It keeps that so until the commit.
func pinAncestors(tx *txn.Tx, dir Ino, moving *slot) error {
	above, err := pinUpTo(tx, dir, func(ino Ino) bool { return ino == moving.dir || ino == moving.Ino })
	switch {
	case err != nil:
		return err
	case above[moving.Ino]:
		return ErrInvalid
	}
	_, err = pinUpTo(tx, moving.dir, func(ino Ino) bool { return above[ino] })
	return err
}

// pinUpTo keeps dir and the directories above it where they are, until it comes to
// Root or to one that is far enough. It returns those that it met, with that last one.
func pinUpTo(tx *txn.Tx, dir Ino, isFarEnough func(Ino) bool) (map[Ino]bool, error) {
	sameParent := func(past, current *schema.Inode) bool { return past.Parent == current.Parent }
	seen := map[Ino]bool{}
	for dir != Root && !isFarEnough(dir) {
		if len(seen) == maxAncestors {
			return nil, ErrNameTooLong
		}
		past := watchInode(tx, dir, sameParent)
		if !past.Exists() || seen[dir] {
			return nil, dangling(dir)
		}
		if past.Is(schema.Removed) {
			return nil, ErrStale
		}
		tx.Rewrite(dir.Key(), inodeEdit(dir, func(current *schema.Inode) error {
			if !sameParent(past, current) {
				return txn.Retry()
			}
			return nil
		}))
		seen[dir], dir = true, past.Parent
	}
	seen[dir] = true
	return seen, nil
}
