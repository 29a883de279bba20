package fs

import (
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A native mount asks about a directory just before it looks up a name there, in the same system call. So that lookup need
// not confirm the directory too. Whatever has happened to it since overlaps the call, and counts as having come later.
//
// That matters in a crowded directory, where a lookup comes before each create. Both its inode's leaf and the name's lane
// keep changing, and to see the two at one instant takes several reads of each. The lane alone takes one.

// mayTrustHintOf reports whether a lookup may go by a hint of its directory, and find the name in its shared lane.
// The hint must be busy, and so is at most schema.BusyFor old. That bounds what a client could gain by lying.
func (f *FS) mayTrustHintOf(tx *txn.Tx, c Caller, hint *schema.Inode, name string, now Time) bool {
	isCrowded := hint.Layout == schema.Wide && hint.BusyUntil > now
	if !isCrowded || hint.Is(mayBeInRemovedTree|schema.IsDropBox) { // A drop box is busy for ever.
		return false
	}
	// The inode itself answers for these names, and for every refusal.
	isOfInode := name == "." || name == ".." || name == DropBoxName || name == SnapshotsName
	if isOfInode || c.mayUseDir(hint, MayExecute) != nil || checkName(name) != nil {
		return false
	}
	return tx.Peek(hint.Ino.HomeKey(f.laneOfName(name), name)) == nil
}

// dirOfLookup returns the directory of a lookup. Unless that is only a hint, it makes tx depend on it.
func (f *FS) dirOfLookup(tx *txn.Tx, c Caller, dir Ino, name string, now Time) (_ *schema.Inode, isOnlyHint bool) {
	if !c.HasViewedDir {
		// The directory's attributes must be no newer than the entry, or a client
		// would cache the one under the other. Older ones only cost it a miss.
		return watchInode(tx, dir, func(past, current *schema.Inode) bool {
			return past.Parent == current.Parent && past.Ctime == current.Ctime && past.BusyUntil == current.BusyUntil
		}), false
	}
	if hint := schema.DecodeInode(dir, tx.Peek(dir.Key())); f.mayTrustHintOf(tx, c, &hint, name, now) {
		return &hint, true
	}
	return watchInode(tx, dir, func(past, current *schema.Inode) bool { return past.Parent == current.Parent }), false
}
