package fs

import (
	"errors"
	"slices"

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

// objectMode is the mode of an object that is put into a slot, at the end of a trail. What the
// directory lets its users do, they may do with its objects, but an object is never more open
// than the file that its key led to.
func (f *FS) objectMode(tx *txn.Tx, c Caller, t trail, p path, s *slot) uint32 {
	dir := s.parent.Inode
	mode := dir.Mode & 0o666
	if dir.Mode&schema.Sticky != 0 { // Others may not replace the object, so neither may they write it.
		mode &^= 0o022
	}
	switch s.Kind {
	case Regular:
		mode &= opennessOf(tx, s.Ino, c.groupIn(dir))
	case Symlink:
		mode &= f.opennessThroughLink(tx, c, t, p, c.groupIn(dir))
	}
	return mode
}

// ownerOnly is the mode of an object that nobody else may read.
const ownerOnly = 0o600

// opennessOf returns the widest mode of an object of a group that lets in nobody whom an inode keeps out.
func opennessOf(tx *txn.Tx, ino Ino, gid uint32) uint32 {
	n := watchInode(tx, ino, nil)
	if !n.Exists() {
		return 0o666
	}
	mode := n.Mode & 0o066
	if n.Kind == Directory { // Whoever may search it may read and write what is below.
		search := n.Mode & 0o011
		mode = search<<1 | search<<2
	}
	if gid != n.GID { // A member of the inode's group may count among the others, and the reverse.
		hadBoth := mode & (mode >> 3)
		mode = hadBoth<<3 | hadBoth
	}
	return ownerOnly | mode
}

// opennessThroughLink is opennessOf for the file that a link leads to, and the directories on the way.
func (f *FS) opennessThroughLink(tx *txn.Tx, c Caller, t trail, p path, gid uint32) uint32 {
	tx.HoldWatches() // The link may lead anywhere.
	var entered []Ino
	to, err := f.followLinksNoting(tx, c, t, p.key(), func(_, value []byte) {
		if e := schema.DecodeEntry(value); e.Kind == Directory && !slices.Contains(t.dirs, e.Ino) {
			entered = append(entered, e.Ino)
		}
	})
	switch {
	case errors.Is(err, errLinkDangles) || to.Kind == Directory:
		return 0o666 // The key led to no bytes.
	case err != nil:
		return ownerOnly // Others may follow it, to a file that is not known here.
	}
	mode := opennessOf(tx, to.Ino, gid)
	for _, dir := range entered {
		mode &= opennessOf(tx, dir, gid)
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
