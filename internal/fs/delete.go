package fs

import (
	"cmp"
	"context"
	"errors"

	"shoal/internal/txn"
)

// Delete removes a key, and the directories that only it implied. A missing
// key is no error, unless cond says so.
func (f *FS) Delete(ctx context.Context, c Caller, bucket, key string, cond Condition) error {
	p, badKey := parsePath(bucket, key)
	if errors.Is(badKey, ErrNoBucket) {
		return badKey
	}
	var t trail
	var d dirChange
	var u unlinking
	var found bool
	err := f.run(ctx, func(tx *txn.Tx) (err error) {
		d, u.remains, found = dirChange{}, remains{}, false
		if t, err = f.follow(tx, c, p); err != nil {
			return err
		}
		if badKey != nil || key == "" || !t.reaches(p) {
			return cond.judge(tx, 0)
		}
		if p.name == "" {
			found = true
			return f.unmark(tx, c, t.last(), cond)
		}
		s := f.getSlot(tx, t.last(), p.name)
		if err := f.openDir(tx, c, s.dir, &d); err != nil {
			return err
		}
		if found = s.kind == Regular; !found {
			return cond.judge(tx, 0)
		}
		if err := cmp.Or(cond.judge(tx, s.ino), f.unlink(ctx, tx, c, &d, s, &u)); err != nil {
			return err
		}
		// An old file is new to its key if a directory has been moved there with it.
		s.written = max(s.written, t.written)
		f.setSlot(tx, c, s, link{})
		d.slots[0] = s
		return f.touchDir(ctx, tx, &d, 0)
	})
	if err != nil || !found {
		return err
	}
	f.reap(u.remains)
	if err := f.closeDir(ctx, &d); err != nil || d.inode != nil && !d.prunable() {
		return err
	}
	return f.prune(ctx, t, p)
}

func (f *FS) unmark(tx *txn.Tx, c Caller, dir Ino, cond Condition) error {
	if err := cmp.Or(c.mayUseDir(watchInode(tx, dir, nil), MayWrite), cond.judge(tx, dir)); err != nil {
		return err
	}
	editInode(tx, dir, func(n *inode) error {
		if n.is(marked) {
			if err := f.mayReplace(c, n.Mtime); err != nil {
				return err
			}
		}
		if !n.prunable() {
			n.cutAt = f.now()
		}
		n.flags, n.tag = n.flags&^marked|implied, nil
		n.setBlob(nil)
		return nil
	})
	return nil
}

func (n *inode) prunable() bool { return n.is(implied) && !n.is(marked) }

// prune removes the implied directories at the end of a trail that are empty.
// Listings hide any that a crash leaves behind.
func (f *FS) prune(ctx context.Context, t trail, p path) error {
	// Most deletes leave a neighbour close by, and need not look further.
	var neighbour Ino
	_, end := t.last().span(entryRecord)
	err := f.db.Scan(ctx, f.entryKey(t.last(), p.name), end, func(_, value []byte) bool {
		neighbour, _ = decodeTarget(value)
		return neighbour == 0
	})
	for i := len(p.dirs) - 1; i > 0 && err == nil && neighbour == 0; i-- {
		err = f.pruneOne(ctx, Caller{}, t.dirs[i], p.dirs[i], (*inode).prunable)
	}
	return translate(ignoring(err, ErrNotEmpty, ErrNotFound, ErrStale))
}

// pruned holds the dates, by key, of the tombstones that a request has left where
// directories were in its way. It may replace those however old it is, for it was
// allowed to replace what they replaced. To any other request they are new.
type pruned map[string]Time

// date returns when an entry was written, or 0 if the request itself did that.
func (p pruned) date(key []byte, e entry) Time {
	if p[string(key)] == e.written {
		return 0
	}
	return e.written
}

// pruneOne removes a directory if it is empty, and may go.
func (f *FS) pruneOne(ctx context.Context, c Caller, dir Ino, name string, mayGo func(*inode) bool) error {
	var removed *slot
	_, err := f.remove(ctx, c, dir, name, func(tx *txn.Tx, s *slot) error {
		n := decodeInode(s.ino, tx.Get(s.ino.key()))
		if n.Kind != Directory || !mayGo(&n) {
			return ErrNotEmpty
		}
		// While it was a key, the request may have been refused elsewhere.
		removed, s.written = s, max(s.written, n.cutAt)
		return nil
	})
	if err == nil && removed != nil && c.pruned != nil {
		c.pruned[string(removed.key)] = removed.stamped
	}
	return err
}

// pruneInTheWay removes a directory whose name a key wants, if it holds no keys.
func (f *FS) pruneInTheWay(ctx context.Context, c Caller, s *slot) error {
	n, err := f.readInode(ctx, s.ino)
	if err == nil && !n.prunable() {
		return ErrIsDir
	}
	if err == nil {
		err = f.pruneBelow(ctx, c, s.ino, (*inode).prunable)
	}
	if err == nil {
		err = f.pruneOne(ctx, Caller{Arrived: c.Arrived, pruned: c.pruned}, s.dir, s.name, (*inode).prunable)
	}
	if errors.Is(err, ErrNotEmpty) {
		return ErrIsDir
	}
	return ignoring(err, ErrNotFound, ErrStale)
}

// pruneBelow empties a directory that holds nothing but directories that may go.
func (f *FS) pruneBelow(ctx context.Context, c Caller, dir Ino, mayGo func(*inode) bool) error {
	if occupied, err := holdsKeys(f.db.View(ctx), dir, mayGo); err != nil || occupied {
		return cmp.Or(translate(err), ErrNotEmpty)
	}
	const batch = 256
	for page := (DirPage{}); !page.End; {
		var err error
		if page, err = f.ReadDir(ctx, c, dir, 0, batch); err != nil {
			return err
		}
		for _, e := range page.Entries {
			if e.Kind != Directory {
				return ErrNotEmpty
			}
			if err = f.pruneBelow(ctx, c, e.Ino, mayGo); err == nil {
				err = f.pruneOne(ctx, c, dir, e.Name, mayGo)
			}
			if err = ignoring(err, ErrNotFound, ErrStale); err != nil {
				return err
			}
		}
	}
	return nil
}

// RemoveBucket removes a bucket that holds no keys, and aborts its uploads.
func (f *FS) RemoveBucket(ctx context.Context, c Caller, bucket string) error {
	c.pruned = pruned{}
	ino, err := f.findBucket(ctx, c, bucket)
	if err == nil {
		err = f.pruneBelow(ctx, c, ino, func(n *inode) bool { return !n.is(marked) })
	}
	if err == nil {
		_, err = f.Rmdir(ctx, c, Root, bucket)
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrStale) {
		return ErrNoBucket
	}
	if err != nil {
		return err
	}
	uploads, err := f.uploadsOf(ctx, ino)
	for _, u := range uploads {
		err = cmp.Or(err, f.abort(ctx, ino, u.ID))
	}
	return ignoring(err, ErrNoUpload)
}

func (f *FS) findBucket(ctx context.Context, c Caller, bucket string) (ino Ino, err error) {
	p, err := parsePath(bucket, "")
	if err != nil {
		return 0, err
	}
	err = f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(tx, c, p)
		ino = t.last()
		return err
	})
	return ino, err
}
