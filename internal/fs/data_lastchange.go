package fs

import (
	"context"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A native mount may hold bytes of a program that has ended, and whose job may have been run again. It may store them
// for as long as nobody has changed their range. The file's ctime cannot tell that, since the mount's own writes move it.

// noteTruncation comes after the change has got its ctime. Such a change leaves no extent that could bear its stamp.
func (f *FS) noteTruncation(n *schema.Inode) { n.TruncatedAt = n.Ctime }

// LastChange returns the time of the latest write to some of a range, or of the file's latest truncation if that is later.
func (f *FS) LastChange(ctx context.Context, ino Ino, offset, end int64) (last Time, _ error) {
	if err := f.flush(ctx, ino); err != nil {
		return 0, err
	}
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		n := watchInode(tx, ino, func(past, current *schema.Inode) bool { return past.TruncatedAt == current.TruncatedAt })
		if !n.Exists() {
			return ErrStale
		}
		last = n.TruncatedAt
		for start := schema.ChunkStart(offset); start < end; start += schema.ChunkSize {
			last = max(last, lastWriteOf(schema.DecodeChunk(start, tx.Get(ino.ChunkKey(start))).Within(offset, end)))
		}
		return nil
	})
	return last, err
}

func lastWriteOf(extents schema.Extents) (last Time) {
	for _, e := range extents {
		last = max(last, timeOf(e.Written.Time()))
	}
	return last
}
