package fs

import (
	"iter"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

func sameParent(past, current *schema.Inode) bool { return past.Parent == current.Parent }

// watchAncestors yields dir and the directories above it, and makes tx watch that each stays where it is.
// It ends after limit of them, or after one that does not exist. It also ends before Root, and before
// any for which isFarEnough is true, unless that is nil.
func watchAncestors(tx *txn.Tx, dir Ino, limit int, isFarEnough func(Ino) bool) iter.Seq2[Ino, *schema.Inode] {
	return func(yield func(Ino, *schema.Inode) bool) {
		for range limit {
			if dir == Root || (isFarEnough != nil && isFarEnough(dir)) {
				return
			}
			n := watchInode(tx, dir, sameParent)
			if !yield(dir, n) || !n.Exists() {
				return
			}
			dir = n.Parent
		}
	}
}

func isAnyRemoved(ancestors iter.Seq2[Ino, *schema.Inode]) bool {
	for _, n := range ancestors {
		if n.Is(schema.Removed) {
			return true
		}
	}
	return false
}
