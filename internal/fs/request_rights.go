package fs

import (
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// identity returns c's rights, without anything that belongs to one request.
func (c Caller) identity() Caller {
	return Caller{UID: c.UID, GID: c.GID, Groups: c.Groups, Mount: c.Mount, HasGrant: c.HasGrant, isBelowUnshared: c.isBelowUnshared}
}

// descendFrom is for a caller who goes on into a subdirectory of dir. That may have been moved
// here from a shared bucket, and must not open this one's files to everybody with a grant.
func (c *Caller) descendFrom(dir Attr) {
	if !dir.Shared {
		c.isBelowUnshared = true
	}
}

// mayRemoveLast checks that c has the rights of rmdir over the last directory of
// a trail. Deleting a directory's key leaves it to be pruned, now or later.
func (c Caller) mayRemoveLast(tx *txn.Tx, t trail) error {
	parent := watchInode(tx, t.dirs[len(t.dirs)-2], nil)
	if err := c.mayUseDir(parent, MayWrite|MayExecute); err != nil {
		return err
	}
	return c.mayDisplace(tx, parent, &slot{Entry: schema.Entry{Link: schema.Link{Ino: t.last()}}})
}

// mayLink is Linux's protected_hardlinks. Without it a user could give another's
// file a name in a bucket or an export where other rules apply, or keep an old
// setuid program alive.
func (c Caller) mayLink(a Attr) bool {
	const setGIDProgram = schema.SetGID | 0o010
	privileged := a.Mode&schema.SetUID != 0 || a.Mode&setGIDProgram == setGIDProgram
	return c.owns(a) || (a.Kind == Regular && !privileged && c.May(a, MayRead|MayWrite))
}

// objectMode is the mode of an object that is put into dir, in place of whatever
// is there. What the directory lets its users do, they may do with its objects,
// but an object is never more open than the file that it replaces.
func objectMode(tx *txn.Tx, c Caller, dir *schema.Inode, replaced schema.Link) uint32 {
	mode := dir.Mode & 0o666
	if dir.Mode&schema.Sticky != 0 { // Others may not replace the object, so neither may they write it.
		mode &^= 0o022
	}
	if replaced.Kind == Regular {
		if old := watchInode(tx, replaced.Ino, nil); old.Exists() {
			mode &= old.Mode | 0o600
			// In another group, a member of the old one may count among the others, and the reverse.
			if c.groupIn(dir) != old.GID {
				hadBoth := old.Mode & (old.Mode >> 3) & 0o007
				mode &= 0o600 | hadBoth<<3 | hadBoth
			}
		}
	}
	return mode
}

// groupIn returns the group of what c makes in dir.
func (c Caller) groupIn(dir *schema.Inode) uint32 {
	if dir.Mode&schema.SetGID != 0 {
		return dir.GID
	}
	return c.GID
}
