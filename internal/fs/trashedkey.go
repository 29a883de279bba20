package fs

import (
	"context"

	"shoal/internal/txn"
)

// A key that ends in a slash is a mark on a directory. If it is deleted and the directory goes
// too, the directory in the trash stands for it. But one that holds other keys stays. It then
// keeps the key's label out of sight, and counts as an item of the trash, under the key's path.

func (n *inode) hasKeyInTrash() bool { return n.is(keyInTrash) && !n.is(removed|marked) }

// dropKeyInTrash deletes that item for good.
func (n *inode) dropKeyInTrash() {
	n.flags &^= keyInTrash | wasMarked
	n.tag = nil
	n.setBlob(nil)
}

// asInTrash returns an inode that is in the trash, or else one that stands for its key there.
func (n inode) asInTrash() inode {
	if !n.hasKeyInTrash() {
		return n
	}
	return inode{Attr: n.Attr, flags: trashed, parent: n.Ino, removedAt: n.markedAt}
}

func (item *TrashItem) isKey() bool { return item.parent == item.Ino }

// restoreKey makes a directory a key again. It fails with ErrStale if the item has gone.
func (f *FS) restoreKey(ctx context.Context, dir Ino) error {
	ctx = f.begin(ctx, Caller{})
	return f.mergeIntoInode(ctx, dir, func(n *inode) error {
		if n.is(marked) {
			return ErrExists
		}
		if !n.hasKeyInTrash() {
			return ErrStale
		}
		n.stampMark(txn.RequestOf(ctx), true)
		n.flags = n.flags&^(keyInTrash|wasMarked) | marked
		n.dying = 0
		n.modified(f.now())
		return Caller{}.refuseIfClosed(n)
	})
}
