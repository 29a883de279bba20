package fs

import (
	"context"
	"errors"

	"shoal/internal/txn"
)

const (
	setUID = 0o4000
	setGID = 0o2000
	sticky = 0o1000
)

// GetAttr returns an inode's attributes.
func (f *FS) GetAttr(ctx context.Context, ino Ino) (Attr, error) {
	now := f.now()
	n, err := f.readInode(ctx, ino)
	return n.attr(now), err
}

// GetAttrs reads many inodes at once. One that is gone has Ino 0.
func (f *FS) GetAttrs(ctx context.Context, inos []Ino) ([]Attr, error) {
	now := f.now()
	inodes, err := readInodes(f.db.View(ctx), inos)
	attrs := make([]Attr, len(inodes))
	for i := range inodes {
		attrs[i] = inodes[i].attr(now)
	}
	return attrs, translate(err)
}

func readInodes(view *txn.View, inos []Ino) ([]inode, error) {
	keys := make([][]byte, len(inos))
	for i, ino := range inos {
		keys[i] = ino.key()
	}
	if err := view.Prefetch(keys); err != nil {
		return nil, err
	}
	inodes := make([]inode, len(inos))
	for i, key := range keys {
		value, err := view.Get(key)
		if err != nil {
			return nil, err
		}
		inodes[i] = decodeInode(inos[i], value)
	}
	return inodes, nil
}

// Readlink returns the target of a symbolic link.
func (f *FS) Readlink(ctx context.Context, ino Ino) (target string, attr Attr, err error) {
	err = f.run(ctx, func(tx *txn.Tx) error {
		n := decodeInode(ino, tx.Get(ino.key()))
		switch attr = n.Attr; {
		case !n.exists():
			return ErrStale
		case n.Kind != Symlink:
			return ErrInvalid
		}
		target = string(n.readBlob(tx))
		return nil
	})
	return target, attr, err
}

// SetAttr changes an inode's attributes, all at once.
func (f *FS) SetAttr(ctx context.Context, c Caller, ino Ino, change Change) (delta Delta, err error) {
	var cut bool
	began := f.now()
	err = f.change(ctx, ino, func(n *inode) error {
		if n.is(cutting) {
			return f.cutChore(ctx, ino)
		}
		now := f.now()
		delta.Before = n.attr(now)
		if change.IfCtime != nil && *change.IfCtime != delta.Before.Ctime {
			return ErrChanged
		}
		if err := c.mayChange(n, change); err != nil {
			return err
		}
		if change.supersededIn(n, began) {
			cut, delta = false, Delta{After: delta.Before}
			return nil
		}
		if err := f.mayReplace(c, n.Ctime); err != nil {
			return err
		}
		n.changed(now)
		n.apply(c, change)
		cut, delta.After = n.is(cutting), n.attr(now)
		return nil
	})
	if err == nil && cut {
		if err = f.finishCut(ctx, ino); errors.Is(err, ErrStale) {
			err = nil
		}
	}
	if err != nil {
		return Delta{}, err
	}
	return delta, nil
}

// supersededIn reports whether a change only sets times to the present, and
// another has done so since it began. It then counts as having come just before
// that one, so of many who touch a file at once each winner lets the rest go.
func (change Change) supersededIn(n *inode, began Time) bool {
	return change == Change{AtimeNow: change.AtimeNow, MtimeNow: true} && n.verifier == 0 &&
		n.Ctime > began && n.Mtime == n.Ctime && (!change.AtimeNow || n.Atime == n.Ctime)
}

func (c Caller) mayChange(n *inode, change Change) error {
	root, owner := c.UID == 0, c.owns(n.Attr)
	switch {
	case change.Size != nil && n.Kind == Directory:
		return ErrIsDir
	case change.Size != nil && (n.Kind != Regular || *change.Size < 0):
		return ErrInvalid
	case change.Size != nil && *change.Size > MaxFileSize:
		return ErrTooLarge
	case change.UID != nil && !root && !(owner && *change.UID == n.UID),
		change.GID != nil && !root && !(owner && (*change.GID == n.GID || c.inGroup(*change.GID))),
		!owner && (change.Mode != nil || change.Atime != nil || change.Mtime != nil):
		return ErrNotOwner
	case (change.Size != nil || change.AtimeNow || change.MtimeNow) && !owner && !c.May(n.Attr, MayWrite):
		return ErrAccess
	}
	return nil
}

// apply makes a permitted change, as of n.Ctime.
func (n *inode) apply(c Caller, change Change) {
	if change.UID != nil {
		n.UID = *change.UID
	}
	if change.GID != nil {
		n.GID = *change.GID
	}
	if (change.UID != nil || change.GID != nil) && n.Kind != Directory {
		n.dropPrivileges()
	}
	if change.Size != nil {
		n.resize(c, *change.Size)
	}
	if change.Mode != nil {
		if n.Mode = *change.Mode & 0o7777; c.UID != 0 && !c.inGroup(n.GID) {
			n.Mode &^= setGID
		}
	}
	if change.Atime != nil {
		n.Atime = *change.Atime
	} else if change.AtimeNow {
		n.Atime = n.Ctime
	}
	if change.Mtime != nil {
		n.Mtime = *change.Mtime
		n.setFlag(mtimePinned, n.busyUntil > n.Ctime)
	} else if change.MtimeNow {
		n.Mtime = n.Ctime
	}
	if change.Atime != nil || change.Mtime != nil {
		n.verifier = 0 // the client has had its answer to the exclusive create
	}
}

func (n *inode) resize(c Caller, size int64) {
	if size != n.Size {
		n.contentChanged(c)
	}
	// Even a file that does not shrink is cut: a write may have put extents
	// beyond its end, and not yet have raised its size.
	n.flags |= cutting
	n.cuts++
	n.baseSize = min(n.baseSize, size)
	n.Size, n.Mtime, n.cutAt = size, n.Ctime, n.Ctime
}

// contentChanged drops whatever vouched for a file's old content.
func (n *inode) contentChanged(c Caller) {
	if n.tag, n.parts = nil, 0; c.UID != 0 {
		n.dropPrivileges()
	}
}

func (n *inode) dropPrivileges() {
	if n.Mode &^= setUID; n.Mode&0o010 != 0 {
		n.Mode &^= setGID
	}
}
