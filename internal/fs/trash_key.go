package fs

import (
	"context"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A key that ends in a slash is a mark on a directory. If it is deleted and the directory goes
// too, the directory in the trash stands for it. But one that holds other keys stays. It then
// keeps the key's label out of sight, and counts as an item of the trash, under the key's path.

func (item *TrashItem) isKey() bool { return item.parent == item.Ino }

// restoreKey makes a directory a key again. It fails with ErrStale if the item has gone.
func (f *FS) restoreKey(ctx context.Context, dir Ino) error {
	ctx = f.begin(ctx, Caller{})
	return f.mergeIntoInode(ctx, dir, func(n *schema.Inode) error {
		if n.Is(schema.Marked) {
			return ErrExists
		}
		if !n.HasKeyInTrash() {
			return ErrStale
		}
		stampMark(n, txn.RequestOf(ctx), true)
		n.Flags = n.Flags&^(schema.KeyInTrash|schema.WasMarked) | schema.Marked
		n.Dying = 0
		n.Modified(f.now())
		return Caller{}.refuseIfBucketRemoving(n)
	})
}
