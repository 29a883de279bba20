package fs

import (
	"cmp"
	"context"
	"errors"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A program copies a file into one that it has made and opened, a few GiB at a time. So the first call
// gives the target the whole source as a base, of which it shows nothing yet. Each call then shows more of that.

// CloneRange extends the file to, which ends at offset, with up to length of the bytes that another has there. It returns how many.
// It fails with ErrMustCopy unless the source is large and at rest, and the target is new or has got all its base so.
// A call that is sent again succeeds, and changes nothing.
func (f *FS) CloneRange(ctx context.Context, c Caller, realm Realm, from, to Ino, offset, length int64) (cloned int64, after Attr, _ error) {
	attr, err := f.GetAttrIn(ctx, realm, from)
	if err != nil {
		return 0, Attr{}, err
	}
	source := cloneSource{Attr: attr, realm: realm, start: offset, end: offset + min(length, attr.Size-offset)}
	if err := c.mayUseFile(&schema.Inode{Attr: attr}, MayRead); err != nil {
		return 0, Attr{}, err
	}
	if err := f.flush(ctx, to); err != nil {
		return 0, Attr{}, err
	}
	target, err := f.readInode(ctx, to)
	if err != nil {
		return 0, Attr{}, err
	}
	if target.IsClone() && source.start < source.end && target.BaseSize == source.end {
		if err := f.requireCloned(ctx, c, &target, source); err != nil {
			return 0, Attr{}, err
		}
		return source.end - offset, target.AttrAt(f.now()), nil
	}
	if err := f.mayCloneInto(c, &target, &target, source); err != nil {
		return 0, Attr{}, err
	}
	if offset == 0 {
		err = f.attachBase(ctx, c, &target, source)
	} else {
		err = f.requireBase(ctx, &target, source)
	}
	if errors.Is(err, errChangedSinceCut) {
		err = ErrMustCopy
	}
	if err == nil {
		after, err = f.showBase(ctx, c, &target, source)
	}
	if err != nil && offset == 0 {
		_ = f.detachUnusedBase(f.session.Context(), to) // Otherwise it goes with the file.
	}
	return source.end - offset, after, err
}

// mayCloneInto judges the target n, which the call has first seen as past.
func (f *FS) mayCloneInto(c Caller, past, n *schema.Inode, source cloneSource) error {
	if err := c.mayUseFile(n, MayWrite); err != nil {
		return err
	}
	endsAtOffset := n.Size == source.start && n.BaseSize == source.start
	isTruncated := n.Is(schema.Truncating) || !schema.NotTruncatedSince(past, n)
	if !endsAtOffset || isTruncated || !f.isWorthCloning(source) {
		return ErrMustCopy
	}
	return cmp.Or(f.mayGrow(), f.mayExtend(n, source.end))
}

// attachBase takes steps 1 to 3 for a file that has a name. A file has only one base in its life, since its pins can have only one cut.
func (f *FS) attachBase(ctx context.Context, c Caller, target *schema.Inode, source cloneSource) error {
	if target.Upload != 0 {
		return ErrMustCopy
	}
	cut, check, err := f.chooseCut(ctx, source)
	if err != nil {
		return err
	}
	base, parts, err := f.planBase(ctx, Part{Ino: source.Ino, Size: source.Size, Cut: cut})
	if err != nil {
		return err
	}
	err = f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Put(target.Ino.LayoutKey(base.Size, 0), base.Encode())
		mergeInode(tx, target.Ino, func(n *schema.Inode) error {
			if err := f.mayCloneInto(c, target, n, source); err != nil || n.Upload != 0 {
				return cmp.Or(err, ErrMustCopy)
			}
			n.BecomeClone()
			return nil
		})
		return nil
	})
	if err == nil {
		err = f.pin(ctx, pinsOf(target.Ino, base, parts))
	}
	if err != nil {
		return err
	}
	return check()
}

// requireBase checks that a file's base has the bytes which a range of the source has now.
func (f *FS) requireBase(ctx context.Context, target *schema.Inode, source cloneSource) error {
	if !target.IsClone() {
		return ErrMustCopy
	}
	layout, err := f.scanParts(ctx, target.Ino, schema.LayoutRecord)
	if err != nil {
		return err
	}
	if len(layout) != 1 || layout[0].Ino != source.Ino || layout[0].Offset != 0 || layout[0].Size < source.end {
		return ErrMustCopy
	}
	if source.realm.IsLive() {
		return f.requireUnchangedSince(ctx, layout[0].Cut, source)
	}
	s, err := f.snapshotOf(ctx, source.realm)
	if err == nil && s.Cut != layout[0].Cut {
		return ErrMustCopy
	}
	return err
}

// requireCloned checks that a file which shows a range of its base has just the source's bytes there.
func (f *FS) requireCloned(ctx context.Context, c Caller, target *schema.Inode, source cloneSource) error {
	if err := c.mayUseFile(target, MayWrite); err != nil {
		return err
	}
	own, err := f.scanExtents(ctx, target.Ino, source.start, source.end, 0)
	if err == nil {
		err = f.requireBase(ctx, target, source)
	}
	if len(own) > 0 || errors.Is(err, errManyExtents) || errors.Is(err, errChangedSinceCut) {
		return ErrMustCopy
	}
	return err
}

// showBase is the commit.
func (f *FS) showBase(ctx context.Context, c Caller, target *schema.Inode, source cloneSource) (after Attr, _ error) {
	err := f.run(f.begin(ctx, c), func(tx *txn.Tx) error {
		editInode(tx, target.Ino, func(n *schema.Inode) error {
			if err := f.mayCloneInto(c, target, n, source); err != nil {
				return err
			}
			n.Modified(f.now())
			contentChanged(n, c)
			n.Size, n.BaseSize = source.end, source.end
			n.CountTruncation() // A write that has taken the range for a hole must look again.
			after = n.Attr
			return nil
		})
		return nil
	})
	return after, err
}

// detachUnusedBase frees the base of a file that shows none of it. Any call that would show it then fails.
func (f *FS) detachUnusedBase(ctx context.Context, ino Ino) error {
	var isUnused bool
	err := f.rewriteInode(ctx, ino, func(n *schema.Inode) error {
		isUnused = n.IsClone() && n.BaseSize == 0
		if isUnused && n.Size == 0 {
			n.CountTruncation()
		}
		return nil
	})
	if err != nil || !isUnused {
		return ignoring(err, ErrStale)
	}
	return f.dropBase(ctx, ino)
}
