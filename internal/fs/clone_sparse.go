package fs

import (
	"errors"
	"strings"

	"shoal/internal/fs/schema"
)

// A draft stores every byte, zeros included. So a sparse file that cannot be cloned is copied by writes, which leave its holes.

var errSparse = errors.New("the file has many holes")

// requireFewHoles fails with errSparse if a draft would store more than its share of zeros.
func (c *cloning) requireFewHoles(n *schema.Inode) error {
	holes := n.Size
	err := c.f.visitExtents(c.past, rangeAsOf(n.Ino, c.snapshot.Cut, 0, n.Size), func(list schema.Extents) error {
		for _, e := range list {
			holes -= e.End() - e.Offset
		}
		return nil
	})
	if err == nil && holes > n.Size/hiddenShare {
		return errSparse
	}
	return err
}

// copySparse names an empty file, and then fills it. Nobody uses the clone before it is whole.
func (c *cloning) copySparse(source *schema.Inode, meta []byte, to schema.NameIn) (Ino, error) {
	d, err := c.f.Stage(c.ctx, strings.NewReader(""), 0, nil)
	if err != nil {
		return 0, err
	}
	defer d.Discard()
	made, err := c.name(d, source, meta, to)
	if err != nil {
		return 0, err
	}
	if _, err := c.f.SetAttr(c.ctx, Caller{}, made, Change{Size: &source.Size}); err != nil {
		return 0, err
	}
	holes, err := c.copyExtents(source, made)
	if err != nil {
		return 0, err
	}
	shown := source.AttrAt(c.snapshot.Created)
	filled, err := c.f.SetAttr(c.ctx, Caller{}, made, Change{Atime: &shown.Atime, Mtime: &shown.Mtime})
	if err != nil || len(source.Tag) == 0 {
		return made, err
	}
	// The writes have dropped the tag, without which S3 shows no metadata. The holes tell fsck that no chunk is lost.
	return made, c.f.rewriteInode(c.ctx, made, func(n *schema.Inode) error {
		if n.IsBusyFile() || n.Ctime != filled.After.Ctime {
			return ErrChanged
		}
		n.Tag, n.Holes = source.Tag, holes
		return nil
	})
}

// copyExtents returns how many bytes it has left as holes. It makes one write at a time, since writes that race would make the file busy.
func (c *cloning) copyExtents(source *schema.Inode, target Ino) (holes int64, _ error) {
	const maxWrite = 1 << 20
	holes = source.Size
	err := c.f.visitExtents(c.past, rangeAsOf(source.Ino, c.snapshot.Cut, 0, source.Size), func(list schema.Extents) error {
		for i := 0; i < len(list); {
			start, end := list[i].Offset, list[i].End()
			for i++; i < len(list) && list[i].Offset == end; i++ {
				end = list[i].End()
			}
			holes -= end - start
			for from := start; from < end; from += maxWrite {
				data := make([]byte, min(maxWrite, end-from))
				if _, err := (pastFile{c, source.Ino}).ReadAt(data, from); err != nil {
					return err
				}
				if _, err := c.f.Write(c.ctx, Caller{}, target, from, data); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return holes, err
}
