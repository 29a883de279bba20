package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// Delete removes a key, and the directories that only it implied. A missing
// key is no error, unless cond says so.
func (f *FS) Delete(ctx context.Context, c Caller, bucket, key string, cond Condition) error {
	return f.delete(ctx, c, bucket, key, cond, nil, nil)
}

// delete lets guard, unless it is nil, forbid the removal of a file or a link, atomically with it.
// It leaves its pruning to batch, unless that is nil.
func (f *FS) delete(ctx context.Context, c Caller, bucket, key string, cond Condition, batch *DeleteBatch, guard func(*txn.Tx, trail, *slot) error) error {
	p, badKey := parsePath(bucket, key)
	if errors.Is(badKey, ErrNoBucket) {
		return badKey
	}
	earlier, err := f.RecallAttempt(ctx, c.Attempt, bucket, key)
	if err != nil {
		return err
	}
	ctx = f.begin(ctx, c)
	if earlier.IsDone {
		return f.resumePruning(ctx, c, p, batch)
	}
	cond = earlier.doubting(cond)
	var note attemptNote
	var t trail
	var found bool
	var deleted *slot // unless the key is absent, or is a directory's
	var last *slot    // the last name of the path, if the key is absent
	var early earlyDeadEnd
	m := f.newMutation(ctx, c)
	err = m.runDelete(func() (err error) {
		found, deleted, last = false, nil, nil
		if t, err = m.followToName(p); err != nil {
			return err
		}
		c = m.c
		if badKey != nil || key == "" {
			return cond.judge(m.Tx, destination{})
		}
		if err := f.refuseIfLinked(m.Tx, c, t, p); err != nil {
			return err
		}
		if !t.reaches(p) {
			last, err = f.deleteAbsent(ctx, m.Tx, c, t, p, cond, &early)
			return err
		}
		if p.name == "" {
			found = true
			return cmp.Or(c.mayRemoveLast(m.Tx, t), f.unmark(ctx, m.Tx, c, t, cond))
		}
		s, err := m.openKey(t.last(), p.name)
		if err != nil {
			return err
		}
		if found = s.Kind == Regular || s.Kind == Symlink; !found {
			last, err = f.deleteAbsent(ctx, m.Tx, c, t, p, cond, &early)
			return err
		}
		if guard != nil {
			m.HoldWatches()
			if err := guard(m.Tx, t, s); err != nil {
				return err
			}
		}
		if err := cmp.Or(f.judgeSlot(ctx, m.Tx, c, t, p, s, cond), m.unlink(s)); err != nil {
			return err
		}
		m.setName(s, schema.Entry{Prunes: true})
		note.storeBefore(ctx, f, m.Tx, c.Attempt, s.dir)
		deleted = s
		return nil
	})
	if err == nil && last != nil && last.Prunes {
		return batch.pruneOnce(t, p, last, func() error { return f.finishPruning(ctx, c, t, p, last) })
	}
	if err != nil || !found {
		return err
	}
	if deleted != nil {
		if !deleted.parent.Prunable() {
			return nil
		}
		// Most deletes leave a neighbour close by, and need not look further.
		if occupied, err := f.hasNeighbour(ctx, deleted); occupied || err != nil {
			return translate(err)
		}
	}
	return batch.pruneOnce(t, p, nil, func() error { return f.prune(ctx, c, t, p) })
}

// resumePruning is for a retry that has found its receipt. The earlier attempt may have been lost before it had pruned.
func (f *FS) resumePruning(ctx context.Context, c Caller, p path, batch *DeleteBatch) error {
	var t trail
	var last *slot
	reading := txn.WithoutRequest(ctx)
	err := f.run(reading, func(tx *txn.Tx) (err error) {
		last = nil
		switch t, err = f.follow(reading, tx, new(Caller), p); {
		case err != nil:
		case !t.reaches(p):
			last = f.getSlot(tx, t.last(), p.dirs[len(t.dirs)-1])
		case p.name != "":
			last = f.getSlot(tx, t.last(), p.name)
		}
		return err
	})
	if err != nil || last == nil || !last.Prunes {
		return ignoring(err, ErrNoBucket, ErrStale)
	}
	return batch.pruneOnce(t, p, last, func() error { return ignoring(f.finishPruning(ctx, c, t, p, last), ErrStale) })
}

// deleteAbsent is the delete of a key that holds nothing. Its ack rests on its trace.
// It returns the last name of the path that it has read, or nil.
func (f *FS) deleteAbsent(ctx context.Context, tx *txn.Tx, c Caller, t trail, p path, cond Condition, early *earlyDeadEnd) (*slot, error) {
	if refusal := cond.judge(tx, destination{}); refusal != nil {
		return nil, cmp.Or(f.traceKey(ctx, tx, c, t, p), refusal)
	}
	s, err := f.slotForTrace(ctx, tx, c, t, p)
	switch {
	case s == nil:
		return nil, err
	case !f.onlyDeletes.Load() && !t.reaches(p):
		return s, f.stampDeadEnd(ctx, tx, s, f.deadEndKey(t, p, len(t.dirs)-1), early)
	case !f.onlyDeletes.Load():
		f.stampKey(tx, s, t, p)
	case s.Written == 0:
		// There is no end to the names that do not exist, so their stamps must leave
		// the rest of the reserve to deletes that make room.
		return nil, translate(txn.ErrFull)
	case s.Kind != Directory:
		tx.Stamp(s.key) // This stands for every key below the name, and adds no record.
	}
	return s, nil
}

func (f *FS) unmark(ctx context.Context, tx *txn.Tx, c Caller, t trail, cond Condition) error {
	dir := t.last()
	past := watchInode(tx, dir, nil)
	if err := cmp.Or(c.mayUseDir(past, MayWrite), cond.judge(tx, t.end())); err != nil {
		return err
	}
	f.keepMarkReceipt(ctx, tx, c.Attempt, t)
	keepsLabel := wantsTrash(tx, f.projectForDelete(ctx, tx, past))
	mergeInode(tx, dir, func(n *schema.Inode) error {
		stampMark(n, txn.RequestOf(ctx), !n.Prunable())
		n.SetFlag(schema.WasMarked, keepsLabel && n.Is(schema.Marked|schema.WasMarked))
		n.SetFlag(schema.KeyInTrash, n.Is(schema.WasMarked))
		n.Flags &^= schema.Marked
		if !keepsLabel {
			n.Tag = nil
			n.SetBlob(nil)
		}
		return nil
	})
	return nil
}

// stampMark notes a put or a delete of a directory as a key. The mark has a stamp
// of its own, so that it does not conflict with the changes to the entries.
func stampMark(n *schema.Inode, r *txn.Request, differs bool) {
	if differs {
		r.Replaces(n.Ino.Key(), txn.StampAt(n.MarkedAt.Std()))
	}
	if differs || !r.StampedBy(n.MarkedAt.Std()) {
		n.MarkedAt = max(n.MarkedAt, timeOf(r.Stamp().Time()))
	}
}

// exportedDirs returns the directories that NFS clients may have mounted. They are never pruned,
// since an export is tied to its inode. Package nfs writes these records, and checks them.
func (f *FS) exportedDirs(ctx context.Context) (map[Ino]bool, error) {
	exported := map[Ino]bool{}
	prefix := []byte{keyspace.Exports}
	err := f.db.Scan(txn.WithoutRequest(ctx), prefix, keyspace.End(prefix), func(_, value []byte) bool {
		r := codec.NewReader(value)
		_, dir := r.Byte(), Ino(r.Uint())
		exported[dir] = true
		return true
	})
	return exported, translate(err)
}

// hasNeighbour reports whether a directory has had a name near a slot's, at some time since that was emptied.
func (f *FS) hasNeighbour(ctx context.Context, emptied *slot) (found bool, err error) {
	ctx = txn.WithoutRequest(ctx)
	key, dir := emptied.key, emptied.dir
	from := key
	_, to := dir.Span(schema.EntryRecord)
	if key[0] == keyspace.Lanes {
		from = key[:schema.LaneKeySize]
		to = keyspace.End(from)
	}
	untilAName := func(_, value []byte) bool {
		ino, _ := schema.DecodeTarget(value)
		found = ino != 0
		return !found
	}
	// The commit has left a hint of its leaf. Whatever that shows beside the tombstone is no older.
	guess := f.db.Guess(ctx)
	value, err := guess.Get(key)
	if err == nil && schema.DecodeEntry(value).Written > emptied.Written {
		if guess.Scan(from, to, untilAName) == nil && found && guess.IsOfOneInstant() {
			return true, nil
		}
	}
	found = false
	err = f.db.Scan(ctx, from, to, untilAName)
	return found, err
}

// finishPruning is for a delete that has found the tombstone of another. That one may be a slow
// copy of itself, which would go on to prune a directory after the client has had its answer.
// It may also have been lost before it could move the directory's times.
func (f *FS) finishPruning(ctx context.Context, c Caller, t trail, p path, tombstone *slot) error {
	if err := f.closeDirAgain(ctx, t.last()); err != nil {
		return err
	}
	found, err := f.survey(t.last())
	// A directory that some other kind of request has emptied since must stay.
	isEmptiedByAnother := found.lastRemoval != 0 && found.lastRemoval >= tombstone.Written
	if err = ignoring(err, ErrStale); err != nil || found.stays || isEmptiedByAnother {
		return err
	}
	return f.prune(ctx, c, t, path{dirs: p.dirs[:len(t.dirs)-1], name: tombstone.name})
}

// A survey is what a delete has found of a directory that it may have to prune.
type survey struct {
	number uint64 // in the order in which the session began them
	// stays says that the directory holds a name, is not only implied, or has more than maxTombstonesPruned.
	stays bool
	// lastRemoval is the date of the latest tombstone that no delete has left, or 0.
	lastRemoval Time
}

// maxTombstonesPruned bounds the work of a delete, which must end before its client gives up and begins
// again. To prune a directory takes three passes over its tombstones. One that has more is left empty.
const maxTombstonesPruned = 400_000

// survey reads a directory until it finds a name, starting after the call.
//
// An emptied directory has to be read whole, which takes a thousand leaves if it is wide. If each key of a
// batch did that for itself, the batch could outlast its client's patience, and then so would every
// repetition of it. So a session's deletes share their surveys.
func (f *FS) survey(dir Ino) (survey, error) {
	ctx := f.session.Context()
	read := func() (any, error) {
		s := survey{number: f.surveysBegun.Add(1)}
		view := f.db.View(ctx)
		n, err := viewInode(view, dir)
		if s.stays = err == nil && !n.Prunable(); err != nil || s.stays {
			return s, err
		}
		var records int64
		err = scanEntries(view, &n, 0, func(_, value []byte) bool {
			e := schema.DecodeEntry(value)
			records++
			s.stays = e.Ino != 0 || records > f.maxTombstonesPruned
			if !s.stays && !e.Prunes {
				s.lastRemoval = max(s.lastRemoval, e.Written)
			}
			return !s.stays
		})
		return s, err
	}
	// One that had begun already may have seen the very name that the caller has deleted.
	for earlier := f.surveysBegun.Load(); ; {
		result, err, _ := f.surveying.Do(fmt.Sprint(dir), read)
		if s := result.(survey); s.number > earlier {
			return s, translate(err)
		}
	}
}

// wasPruned reports whether a name has gone with the pruning of another delete, or its directory has gone.
func (f *FS) wasPruned(ctx context.Context, dir Ino, name string) (pruned bool, _ error) {
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		key, _ := f.locate(tx, dir, name)
		pruned = schema.DecodeEntry(tx.Get(key)).Prunes || !watchInode(tx, dir, nil).Exists()
		return nil
	})
	return pruned, err
}

// prune removes the implied directories at the end of a trail that are empty,
// as far as c may. Listings hide any that are left behind. If the key that was
// deleted is a directory's own, that one need not be implied.
func (f *FS) prune(ctx context.Context, c Caller, t trail, p path) error {
	txn.RequestOf(ctx).Tolerate(otherDeletes)
	if len(p.dirs) == 1 {
		return nil
	}
	exported, err := f.exportedDirs(ctx)
	for i := len(p.dirs) - 1; i > 0 && err == nil; i-- {
		isNamed := p.name == "" && i == len(p.dirs)-1
		if !isNamed {
			found, err := f.survey(t.dirs[i+1])
			if err = ignoring(err, ErrStale); err != nil || found.stays {
				return err
			}
		}
		err = f.pruneInTurn(ctx, c.identity(), t.dirs[i], p.dirs[i], func(tx *txn.Tx, n *schema.Inode) bool {
			switch {
			case exported[n.Ino]:
				return false
			case isNamed:
				return n.IsDeletable()
			}
			return n.Prunable() && !n.MayHaveBeenGivenAway() && !n.KeepsOutMoreThan(watchInode(tx, t.dirs[i], nil))
		})
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrStale) {
			// Another delete may be just ahead, and this one must not be acked before the rest have gone.
			var pruned bool
			if pruned, err = f.wasPruned(ctx, t.dirs[i], p.dirs[i]); !pruned {
				break
			}
		}
	}
	return translate(ignoring(err, ErrNotEmpty, ErrNotFound, ErrStale, ErrAccess, ErrNotOwner, ErrTooOld))
}

// pruneInTurn is pruneOne for one of many deletes that have emptied a directory together.
// All but the first then find it gone, and need not fence its leaves. Their waiting also holds back
// the rest of their batch, where each absent key would reprieve the directory, and undo the fence.
func (f *FS) pruneInTurn(ctx context.Context, c Caller, dir Ino, name string, mayGo func(*txn.Tx, *schema.Inode) bool) error {
	endTurn, err := f.prunings.Take(ctx, schema.NameIn{Dir: dir, Name: name}, time.Now(), nil)
	if err != nil {
		return err
	}
	defer endTurn()
	return f.pruneOne(ctx, c, dir, name, mayGo)
}

// otherDeletes is what a delete tolerates while it prunes. The last of many to
// finish has often been overtaken by the others, and nobody else would prune.
//
// So it tolerates their tombstones, traces on names that never existed, and the
// stamps that changes to its entries leave on a directory. Any such change that
// was not a delete's has left a name or a tombstone too, which stops the pruning.
func otherDeletes(key, value []byte) (replaced, merged bool) {
	switch _, kind, _ := schema.ParseKey(key); kind {
	case 0:
		return false, true
	case schema.EntryRecord:
		tolerated := value == nil || schema.DecodeEntry(value).Prunes
		return tolerated, tolerated
	}
	return false, false
}

// pruneOne removes a link or an empty directory, if it may go.
func (f *FS) pruneOne(ctx context.Context, c Caller, dir Ino, name string, mayGo func(*txn.Tx, *schema.Inode) bool) error {
	return f.pruneFor(ctx, c, dir, name, false, mayGo)
}

// pruneFor is pruneOne, for a request that may want the name for a key of its own.
func (f *FS) pruneFor(ctx context.Context, c Caller, dir Ino, name string, isWanted bool, mayGo func(*txn.Tx, *schema.Inode) bool) error {
	_, err := f.remove(ctx, c, dir, name, schema.Entry{Prunes: true}, func(tx *txn.Tx, s *slot) error {
		s.isWanted = isWanted
		tx.LeaveNoTrace() // Pruning is never the answer to a request.
		n := schema.DecodeInode(s.Ino, tx.Get(s.Ino.Key()))
		if (n.Kind != Directory && n.Kind != Symlink) || !mayGo(tx, &n) {
			return ErrNotEmpty
		}
		return nil
	})
	return err
}

// pruneInTheWay removes a directory whose name a key wants, if it holds no keys.
func (f *FS) pruneInTheWay(ctx context.Context, c Caller, parent Attr, s *slot) error {
	exported, err := f.exportedDirs(ctx)
	if err != nil {
		return err
	}
	mayGo := func(n *schema.Inode) bool { return n.Prunable() && !exported[n.Ino] }
	n, err := f.readInode(ctx, s.Ino)
	if err == nil && !mayGo(&n) {
		return ErrIsDir
	}
	if err == nil {
		inside := c
		inside.descendFrom(parent)
		err = f.pruneBelow(ctx, inside, s.Ino, mayGo)
	}
	if err == nil {
		err = f.pruneFor(ctx, c.identity(), s.dir, s.name, true, func(_ *txn.Tx, n *schema.Inode) bool { return mayGo(n) })
	}
	if errors.Is(err, ErrNotEmpty) {
		return ErrIsDir
	}
	return ignoring(err, ErrNotFound, ErrStale)
}

var errHoldsKeys = fmt.Errorf("%w: it holds keys", ErrNotEmpty)

// pruneBelow empties a directory that holds nothing but directories and links that may go.
func (f *FS) pruneBelow(ctx context.Context, c Caller, dir Ino, mayGo func(*schema.Inode) bool) error {
	if err := f.mayPruneBelow(ctx, c, dir, mayGo); err != nil {
		return err
	}
	return f.pruneLevels(ctx, c, dir, mayGo, maxKeyDepth)
}

func (f *FS) mayPruneBelow(ctx context.Context, c Caller, dir Ino, mayGo func(*schema.Inode) bool) error {
	view := f.db.View(ctx)
	n, err := viewInode(view, dir)
	if err != nil {
		return err
	}
	if occupied, err := f.holdsKeys(ctx, view, &n, mayGo, maxKeyDepth); err != nil || occupied {
		return cmp.Or(translate(err), errHoldsKeys)
	}
	return f.mayEmpty(ctx, c, n.Attr, maxKeyDepth)
}

// holdsKeys reports whether there is anything below dir but directories and links that may go. It looks
// only the given number of levels down, and takes a directory that lies deeper to count. It is no snapshot.
func (f *FS) holdsKeys(ctx context.Context, view *txn.View, dir *schema.Inode, mayGo func(*schema.Inode) bool, levels int) (occupied bool, _ error) {
	counts := func(ino Ino, kind Kind) (bool, error) {
		if kind == Symlink {
			return !mayGo(&schema.Inode{Attr: Attr{Kind: Symlink}}), nil
		}
		if kind != Directory || levels == 0 {
			return ino != 0, nil
		}
		n, err := viewInode(view, ino)
		if err != nil || !mayGo(&n) {
			return err == nil, ignoring(err, ErrStale)
		}
		return f.holdsKeys(ctx, view, &n, mayGo, levels-1)
	}
	var failure error
	err := scanEntries(view, dir, 0, func(_, value []byte) bool {
		occupied, failure = counts(schema.DecodeTarget(value))
		return !occupied && failure == nil
	})
	return occupied, cmp.Or(err, failure)
}

// mayEmpty checks that c has the rights for all that pruneLevels would do. Otherwise a
// request would be refused halfway, when it has already removed some links and directories.
func (f *FS) mayEmpty(ctx context.Context, c Caller, dir Attr, levels int) error {
	if c.UID == 0 || levels < 0 {
		return nil
	}
	below := c
	below.descendFrom(dir)
	var cookie uint64
	for page := (DirPage{}); !page.End; {
		var err error
		if page, err = f.readDir(ctx, c, dir.Ino, cookie, pruneBatch); err != nil {
			return err
		}
		for _, e := range page.Entries {
			cookie = e.Cookie
			child, err := f.GetAttr(ctx, e.Ino)
			switch {
			case err != nil:
			case !c.May(dir, MayWrite|MayExecute):
				return ErrAccess
			case dir.Mode&schema.Sticky != 0 && !c.owns(dir) && !c.owns(child):
				return ErrNotOwner
			case child.Kind == Directory:
				err = f.mayEmpty(ctx, below, child, levels-1)
			}
			if err = ignoring(err, ErrStale); err != nil {
				return err
			}
		}
	}
	return nil
}

// pruneBatch is how many entries are read at once, of a directory that is to be emptied.
const pruneBatch = 64

// pruneLevels removes the directories and links below dir, down to the given number of levels.
func (f *FS) pruneLevels(ctx context.Context, c Caller, dir Ino, mayGo func(*schema.Inode) bool, levels int) error {
	var cookie uint64
	for page := (DirPage{}); !page.End; {
		var err error
		if page, err = f.readDir(ctx, c, dir, cookie, pruneBatch); err != nil {
			return err
		}
		for _, e := range page.Entries {
			cookie = e.Cookie
			switch {
			case e.Kind == Directory && levels > 0:
				err = f.pruneLevels(ctx, c, e.Ino, mayGo, levels-1)
			case e.Kind != Symlink:
				return ErrNotEmpty
			}
			if err == nil {
				err = f.pruneOne(ctx, c, dir, e.Name, func(_ *txn.Tx, n *schema.Inode) bool { return mayGo(n) })
			}
			if err = ignoring(err, ErrNotFound, ErrStale); err != nil {
				return err
			}
		}
	}
	return nil
}
