package fs

import (
	"context"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
)

// Early builds extended a file in two steps: the chunks, and then the size. One that was lost in between
// left bytes beyond the end, which would show in place of zeros if the file got a hole there.

// clearBytesBeyondEnds reads every inode and chunk, and truncates each such file to its own size. No client can see that.
func (f migration) clearBytesBeyondEnds(ctx context.Context) error {
	suspects, err := f.findBytesBeyondEnds(ctx)
	if err != nil {
		return err
	}
	for ino, end := range suspects {
		if err := ignoring(f.clearBytesBeyondEnd(ctx, ino, end), ErrStale); f.unlessSkipped(err) != nil {
			return err
		}
	}
	return nil
}

// findBytesBeyondEnds returns where the extents of some files end. It
// is no snapshot, so it also finds files that are growing, and drafts.
func (f migration) findBytesBeyondEnds(ctx context.Context) (map[Ino]int64, error) {
	ends := map[Ino]int64{}
	var file schema.Inode
	prefix := []byte{keyspace.Inodes}
	err := f.pastDamage(f.db.Scan)(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		switch ino, kind, _ := schema.ParseKey(key); {
		case kind == 0:
			file = schema.DecodeInode(ino, value)
		case kind == schema.ChunkRecord && ino == file.Ino && !file.Is(schema.IsPart):
			for _, e := range schema.DecodeChunk(schema.KeyOffset(key), value).Within(file.Size, MaxFileSize) {
				ends[ino] = max(ends[ino], e.End())
			}
		}
		return true
	})
	return ends, translate(err)
}

func (f *FS) clearBytesBeyondEnd(ctx context.Context, ino Ino, end int64) error {
	n, err := f.readInode(ctx, ino)
	if err != nil || n.Size >= end {
		return err
	}
	hasFirstName, err := f.hasFirstName(ctx, &n, f.db.Get)
	if err != nil {
		return translate(err)
	}
	if err := f.outliveReceipts(ctx, &n); err != nil {
		return err
	}
	err = f.rewriteInode(ctx, ino, func(n *schema.Inode) error {
		mayBeDraft := n.Is(schema.Unclaimed) && !hasFirstName
		if n.Size < end && !mayBeDraft && !n.Is(schema.Truncating) {
			n.Flags |= schema.Truncating
			n.CountTruncation()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return f.finishTruncation(ctx, ino)
}

// outliveReceipts waits until no repetition of a write can count on the bytes
// beyond a file's end. One that finds its receipt stores nothing: see finishLateWrite.
func (f *FS) outliveReceipts(ctx context.Context, n *schema.Inode) error {
	var latest Time
	first, end := n.Ino.ChunkSpan(max(0, n.Size-MaxWrite), MaxFileSize)
	err := f.db.Scan(ctx, first, end, func(key, value []byte) bool {
		if schema.IsReceiptsKey(key) {
			all := schema.DecodeReceipts(value)
			latest = max(latest, all.Latest())
		}
		return true
	})
	if err != nil {
		return translate(err)
	}
	return pace.Sleep(ctx, max(0, time.Duration(latest-f.now())+schema.TombstoneTTL+cluster.MaxClockSkew))
}
