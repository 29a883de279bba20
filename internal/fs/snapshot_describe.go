package fs

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// This file reads what Changes tell of, for a copy outside the cluster. A Builder makes inodes from such a copy.
// If the snapshot is deleted meanwhile, what is read may be wrong. So it counts only once Confirm has passed.

// A Description is an inode but for its names and its bytes.
type Description struct {
	Kind           Kind
	Mode, UID, GID uint32
	Size           int64
	Device         uint64
	Atime, Ctime   Time
	// The mtime of a busy inode follows the clock from Mtime to LastMtime, although the inode does not change. See MtimeAt.
	Mtime, LastMtime Time
	// IsBusyFile says that its ctime follows the clock too. See CtimeAt.
	IsBusyFile bool
	// Tag is that of its Label. Blob is that label's Meta, or the target of a symbolic link.
	Tag, Blob []byte
	Xattrs    schema.Xattrs
	// These say what a directory is to S3.
	IsShared, IsKey, IsImplied, KeepsFirstOwner bool
}

// MtimeAt returns the mtime that a snapshot shows which was made at a time.
func (d *Description) MtimeAt(created Time) Time { return max(d.Mtime, min(created, d.LastMtime)) }

// CtimeAt returns the ctime of a file that a snapshot shows which was made at a time.
func (d *Description) CtimeAt(created Time) Time {
	if d.IsBusyFile {
		return schema.BusyCtime(d.Ctime, created)
	}
	return d.Ctime
}

// AsNew returns what a page has said of some inodes that are new, for a caller that has kept only their numbers.
func (c *Changes) AsNew(ctx context.Context, inos []Ino) ([]InodeChange, error) {
	inodes, err := c.to.readInodes(ctx, inos)
	if err = cmp.Or(c.Confirm(ctx), translate(err)); err != nil {
		return nil, err
	}
	changes := make([]InodeChange, len(inos))
	for i, n := range inodes {
		if !n.Exists() {
			return nil, dangling(inos[i])
		}
		changes[i] = InodeChange{Attr: n.AttrAt(c.to.Created), IsNew: true, after: n}
	}
	return changes, nil
}

// Describe returns an inode as the second snapshot has it.
func (c *Changes) Describe(ctx context.Context, change *InodeChange) (Description, error) {
	return c.f.describe(c.to.asOf(ctx), &change.after)
}

func (f *FS) describe(ctx context.Context, n *schema.Inode) (d Description, err error) {
	d = Description{
		Kind: n.Kind, Mode: n.Mode, UID: n.UID, GID: n.GID, Size: n.Size, Device: n.Device, Atime: n.Atime, Ctime: n.Ctime, IsBusyFile: n.IsBusyFile(),
		Mtime: n.AttrAt(0).Mtime, LastMtime: n.AttrAt(math.MaxInt64).Mtime, Tag: bytes.Clone(n.Tag), Blob: bytes.Clone(n.Blob),
		IsShared: n.Shared, IsKey: n.Is(schema.Marked), IsImplied: n.Is(schema.Implied), KeepsFirstOwner: n.Is(schema.KeepsFirstOwner),
	}
	if n.BlobSize > len(n.Blob) {
		err = f.run(ctx, func(tx *txn.Tx) (err error) {
			d.Blob, err = readBlob(n, tx)
			return err
		})
	}
	if err == nil && n.Xattrs.Size > 0 {
		_, d.Xattrs, err = f.readXattrs(ctx, n.Ino)
	}
	return d, err
}

// DataIn returns, in order, the parts of a range of a file of the second snapshot that are no holes.
func (c *Changes) DataIn(ctx context.Context, file Ino, r ByteRange) (data []ByteRange, _ error) {
	err := c.f.visitExtents(c.to.asOf(ctx), rangeAsOf(file, c.to.Cut, r.From, r.To), func(list schema.Extents) error {
		for _, e := range list {
			from, to := r.From+e.Offset, r.From+e.End()
			if last := len(data) - 1; last >= 0 && data[last].To == from {
				data[last].To = to
			} else {
				data = append(data, ByteRange{from, to})
			}
		}
		return nil
	})
	return data, err
}

// ReadAt fills into from a file of the second snapshot.
func (c *Changes) ReadAt(ctx context.Context, file Ino, into []byte, offset int64) error {
	return c.f.In(ctx, c.to.realm(), func(ctx context.Context) error {
		n, _, err := c.f.Read(ctx, Caller{}, file, offset, into)
		if err == nil && n < len(into) {
			return io.ErrUnexpectedEOF
		}
		return err
	})
}
