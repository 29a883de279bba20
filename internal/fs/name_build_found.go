package fs

import (
	"bytes"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// This file lets a Builder work in a tree that others use too.

// MayImport reports whether a tag may have an importer's note.
func (f *FS) MayImport() bool { return f.db.Has(cluster.Imports) }

// Found is what a name meant at one instant.
type Found struct {
	Description
	Ino   Ino
	inode schema.Inode
}

// Find fails with ErrNotFound if the name is free. It follows no link, and leads into no snapshot.
func (b *Builder) Find(name schema.NameIn) (*Found, error) {
	var n schema.Inode
	err := b.f.run(b.ctx, func(tx *txn.Tx) error {
		s := b.f.getSlot(tx, name.Dir, name.Name)
		if s.Ino == 0 {
			return ErrNotFound
		}
		if n = schema.DecodeInode(s.Ino, bytes.Clone(tx.Get(s.Ino.Key()))); !n.Exists() {
			return dangling(s.Ino)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	d, err := b.f.describe(b.ctx, &n)
	return &Found{d, n.Ino, n}, err
}

// SeemsFree goes by hints, which is much cheaper than Find. Make refuses the name if they were wrong.
func (b *Builder) SeemsFree(name schema.NameIn) (isFree bool) {
	err := b.f.db.Run(b.ctx, func(tx *txn.Tx) error {
		isFree = b.f.peekEntry(tx, name.Dir, name.Name).Ino == 0
		return nil
	})
	return isFree && err == nil
}

// LaneOf says where a name comes in the order in which any directory of this cluster keeps its entries.
func (b *Builder) LaneOf(name string) uint16 { return b.f.laneOfName(name) }

// hasChanged does not go by the ctime, which moves when another name of the file is replaced. A write drops the tag.
func (found *Found) hasChanged(tx *txn.Tx) bool {
	was, now := &found.inode, schema.DecodeInode(found.Ino, tx.Get(found.Ino.Key()))
	hasSameLabel := bytes.Equal(was.Tag, now.Tag) && was.BlobSize == now.BlobSize && bytes.Equal(was.Blob, now.Blob)
	return len(was.Tag) == 0 || !hasSameLabel || was.Mtime != now.Mtime || !was.SameAccessAndXattrs(&now)
}

// Move gives a file another name in its directory. If old is nil, that name must be free. Otherwise it must
// mean old, which must have a tag and be as it was found. The refusals are ErrExists, ErrStale and ErrChanged.
func (b *Builder) Move(file Ino, from schema.NameIn, to string, old *Found) error {
	c := Caller{copiesNames: true, Moves: file, NeverReplaces: old == nil, replacesAsFound: old}
	if old != nil {
		c.Replaces = old.Ino
	}
	return Insist(b.ctx, func() error {
		_, _, err := b.f.Rename(b.ctx, c, from.Dir, from.Name, from.Dir, to)
		return err
	})
}

// Retag sets the tag of a directory, unless that has become a key. Its tag is then S3's.
func (b *Builder) Retag(dir Ino, tag []byte) error {
	if err := (Label{Tag: tag}).check(); err != nil {
		return err
	}
	return b.f.rewriteInode(b.ctx, dir, func(n *schema.Inode) error {
		if !n.Is(schema.Marked) {
			n.Tag = tag
		}
		return nil
	})
}

// MakeKey makes a directory a key, as a PUT would, unless it is one.
func (b *Builder) MakeKey(dir Ino, tag []byte) error {
	label := Label{Tag: tag}
	if err := label.check(); err != nil {
		return err
	}
	return Insist(b.ctx, func() error {
		ctx := b.f.begin(b.ctx, Caller{})
		return b.f.run(ctx, func(tx *txn.Tx) error {
			b.f.grow(tx)
			mergeInode(tx, dir, func(n *schema.Inode) error {
				if !n.Is(schema.Marked) {
					b.f.setMark(ctx, n, label)
				}
				return nil
			})
			return nil
		})
	})
}
