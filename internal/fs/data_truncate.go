package fs

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A file is truncated in three steps. Its inode gets the new size, and is marked as
// truncating. The chunks from there on are fenced, against writers that had seen
// the inode before, and clipped. Then the mark comes off. Whoever wants the
// file's bytes meanwhile does the last two steps too, rather than wait.

func (f *FS) finishTruncationFirst(ctx context.Context, ino Ino) prerequisite {
	return func() error { return f.finishTruncation(ctx, ino) }
}

var errTruncationFinished = errors.New("another front-end has finished the cut")

func (f *FS) finishTruncation(ctx context.Context, ino Ino) error {
	ctx = txn.WithoutRequest(ctx)
	n, err := f.readInode(ctx, ino)
	if err != nil || !n.Is(schema.Truncating) {
		return err
	}
	first, end := ino.ChunkSpan(n.Size, MaxFileSize)
	err = f.inBatches(ctx, f.db.Fence, first, end, func(keys [][]byte) error {
		keys = slices.DeleteFunc(keys, schema.IsReceiptsKey) // A write that is sent again must not undo the truncation.
		return f.byLeaf(ctx, keys, func(m *mutation, i int) error {
			if !schema.NotTruncatedSince(&n, watchInode(m.Tx, ino, schema.NotTruncatedSince)) {
				return errTruncationFinished // so these extents may be new ones
			}
			list := schema.DecodeChunk(schema.KeyOffset(keys[i]), m.Get(keys[i]))
			m.put(keys[i], list.Within(0, n.Size).EncodeChunk())
			return nil
		}, nil)
	})
	if err != nil && !errors.Is(err, errTruncationFinished) {
		return translate(err)
	}
	err = f.rewriteInode(ctx, ino, func(current *schema.Inode) error {
		if current.Truncations() == n.Truncations() {
			current.Flags &^= schema.Truncating
		}
		return nil
	})
	if err == nil && n.Upload != 0 && n.BaseSize == 0 {
		f.later(func(ctx context.Context) error { return f.dropUpload(ctx, n.Upload, ino) })
	}
	return err
}
