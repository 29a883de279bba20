package fs

import (
	"bytes"
	"cmp"
	"context"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// EditMeta replaces the Meta of an object with what edit makes of it, atomically. edit may
// be called many times. It takes the rights with which c could copy the object onto itself.
// The object's times stay, since its ETag and its age may be derived from them.
func (f *FS) EditMeta(ctx context.Context, c Caller, bucket, key string, edit func([]byte) []byte) error {
	return f.editMeta(ctx, c, bucket, key, edit, false)
}

// EditOwnMeta is EditMeta, but fails with ErrHardLinked if it would change a file that has other
// names, even in the trash. They share its Meta, so a lifecycle rule could delete keys that nobody has tagged.
func (f *FS) EditOwnMeta(ctx context.Context, c Caller, bucket, key string, edit func([]byte) []byte) error {
	return f.editMeta(ctx, c, bucket, key, edit, true)
}

func (f *FS) editMeta(ctx context.Context, c Caller, bucket, key string, edit func([]byte) []byte, sparesOtherNames bool) error {
	p, err := parsePath(bucket, key)
	if err != nil {
		return err
	}
	ctx = f.begin(ctx, c)
	return f.run(ctx, func(tx *txn.Tx) error {
		n, err := f.findToEdit(ctx, tx, c, p)
		if err != nil {
			return err
		}
		old, err := f.readMeta(ctx, tx, n)
		if err != nil {
			return err
		}
		meta := edit(bytes.Clone(old))
		if len(meta) > MaxMeta || (n.Kind == Directory && len(meta) > schema.MaxInlineBlob) {
			return ErrTooLarge
		}
		if sparesOtherNames && n.IsHardLinked() && !bytes.Equal(meta, old) {
			return ErrHardLinked
		}
		f.grow(tx)
		if len(meta) > len(old) {
			tx.Refuse(f.withinQuota(n.Project))
		}
		rewriteOverflow(tx, n.Ino, old, meta)
		if n.Kind == Directory {
			mergeInode(tx, n.Ino, func(n *schema.Inode) error {
				stampMark(n, tx.Request(), true)
				n.SetBlob(meta)
				return nil
			})
			return nil
		}
		editInode(tx, n.Ino, func(n *schema.Inode) error {
			if max(len(old), len(meta)) > schema.MaxInlineBlob {
				n.LinkGeneration++ // See readMeta.
			}
			n.SetBlob(meta)
			return nil
		})
		return nil
	})
}

// readMeta returns the Meta of an object whose inode tx has read.
//
// A long one has records of its own, and edits can bring an earlier value of them back. A transaction
// confirms each read by its value alone, so it could join the records of two versions. Instead each
// such edit raises a count in the inode, and the records are read afresh between two reads of that.
// The count is LinkGeneration, since a rise in that only makes others look again.
func (f *FS) readMeta(ctx context.Context, tx *txn.Tx, n *schema.Inode) ([]byte, error) {
	if n.BlobSize == len(n.Blob) {
		return readBlob(n, tx)
	}
	var meta []byte
	from, to := n.Ino.Numbered(schema.BlobRecord, 0), n.Ino.Numbered(schema.BlobRecord, uint64(n.BlobSize))
	err := f.db.Scan(ctx, from, to, func(_, value []byte) bool {
		meta = append(meta, value...)
		return true
	})
	if err != nil {
		return nil, err
	}
	after, err := f.readInode(ctx, n.Ino)
	if ignoring(err, ErrStale) != nil {
		return nil, err
	}
	if !after.Exists() || after.LinkGeneration != n.LinkGeneration || after.BlobSize != n.BlobSize {
		return nil, prerequisite(func() error { return nil })
	}
	return n.RequireWhole(meta)
}

// findToEdit is findObject for a change, and follows no link.
func (f *FS) findToEdit(ctx context.Context, tx *txn.Tx, c Caller, p path) (*schema.Inode, error) {
	t, err := f.follow(ctx, tx, &c, p)
	switch {
	case err != nil:
		return nil, err
	case t.linked:
		return nil, ErrThroughLink
	case !t.reaches(p):
		return nil, cmp.Or(f.traceKey(ctx, tx, c, t, p), ErrNotFound)
	}
	dir := watchInode(tx, t.last(), nil)
	if err := c.mayUseDir(dir, MayWrite|MayExecute); err != nil {
		return nil, err
	}
	ino := t.last()
	if p.name != "" {
		s := f.getSlot(tx, ino, p.name)
		switch {
		case s.Kind == Symlink:
			return nil, ErrThroughLink
		case s.Kind != Regular:
			return nil, ErrNotFound
		}
		if err := c.mayDisplace(tx, dir, s); err != nil {
			return nil, err
		}
		ino = s.Ino
		// No entry changes, but leasePath counts on a stamp on the key's directory, unless that is busy.
		if dir.BusyUntil < f.now() {
			stampInode(tx, dir.Ino)
		}
	}
	n := schema.DecodeInode(ino, tx.Get(ino.Key()))
	switch {
	case !n.Exists():
		return nil, dangling(ino)
	case n.Kind == Directory && !n.Is(schema.Marked):
		return nil, ErrNotFound
	case !c.May(n.Attr, MayRead):
		return nil, ErrAccess
	// Its other names may be where c has no rights, and a lifecycle rule there may act on its tags.
	case n.Kind == Regular && n.IsHardLinked() && !c.owns(n.Attr) && !c.May(n.Attr, MayWrite):
		return nil, ErrAccess
	}
	return &n, nil
}

// stampInode lets tx's request overtake an older removal or rename of an inode that it leaves as it is.
func stampInode(tx *txn.Tx, ino Ino) {
	mergeInode(tx, ino, func(*schema.Inode) error { return nil })
}

// rewriteOverflow replaces the records of an inode's blob.
func rewriteOverflow(tx *txn.Tx, ino Ino, old, next []byte) {
	scratch := schema.Inode{Attr: Attr{Ino: ino}}
	before, after := scratch.SetBlob(old), scratch.SetBlob(next)
	for _, r := range after {
		tx.Put(r.Key, r.Value)
	}
	for _, r := range before[min(len(before), len(after)):] {
		tx.Put(r.Key, nil)
	}
}
