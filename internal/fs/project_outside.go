package fs

import (
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A file may have names inside and outside a tree when that becomes a project. It must leave the
// project with its last name there, and does not know where its names are. So it counts them. The
// adoption begins the count with all of them, and takes off each that it finds. It flags that
// entry, since it may be made twice. No name can be made outside afterwards.
//
// Invariant: NamesOutside is at most the names that are outside, or that the adoption has yet to
// find. So a file that has no more names than that can leave: if one is inside, it will be adopted
// again. Wherever there is doubt the count falls, and the file then only stays too long.

// adoptLinkedFile is adoptEntry for a file with several names. It stays with the first project that took it: see project_foreign.go.
func (f *FS) adoptLinkedFile(tx *txn.Tx, parent *schema.Inode, e DirEntry) {
	s := f.getSlot(tx, parent.Ino, e.Name)
	isDue := func(n *schema.Inode) bool {
		isFirstName := n.Project == 0 && parent.Project != 0
		isFurtherName := n.Project == parent.Project && n.NamesOutside > 0 && !s.IsFoundInside
		return isFirstName || isFurtherName
	}
	isForeign := func(n *schema.Inode) bool {
		return n.Project != 0 && n.Project != parent.Project && f.isForeignIn(n, parent.Project)
	}
	past := watchInode(tx, e.Ino, func(past, current *schema.Inode) bool {
		return current.HasOtherNames() && isDue(past) == isDue(current)
	})
	if s.Ino == e.Ino && isForeign(past) {
		f.noteForeignName(tx, e.Ino, schema.NameIn{Dir: parent.Ino, Name: e.Name})
		tx.Rewrite(e.Ino.Key(), inodeEdit(e.Ino, func(n *schema.Inode) error {
			if !isForeign(n) {
				return txn.Retry()
			}
			n.Flags |= schema.HasForeignNames
			return f.mayGrow()
		}))
		return
	}
	if s.Ino != e.Ino || !isDue(past) {
		return
	}
	flagged := s.Entry
	flagged.IsFoundInside = true
	tx.Rewrite(s.key, func([]byte) ([]byte, error) { return flagged.Encode(), nil })
	tx.Rewrite(e.Ino.Key(), inodeEdit(e.Ino, func(n *schema.Inode) error {
		if !n.HasOtherNames() || !isDue(n) {
			return txn.Retry()
		}
		if n.Project == 0 {
			n.NamesOutside = n.Links - 1
		} else {
			n.NamesOutside--
		}
		n.Project = parent.Project
		return f.mayGrow()
	}))
}

// comesOffCount reports whether a rename into dir leaves a name that an adoption must not take off again.
func comesOffCount(tx *txn.Tx, file Ino, dir *schema.Inode) bool {
	n := schema.DecodeInode(file, tx.Peek(file.Key()))
	if n.NamesOutside == 0 || n.Project != dir.Project {
		return false
	}
	watchInode(tx, file, nil)
	return true
}

// leaveCount takes a name off the count, if it may be on it. The name is going, or is coming into the project.
func leaveCount(n *schema.Inode, dir *schema.Inode, s *slot) {
	isKnownInside := dir.Project == n.Project && (s.IsFoundInside || !dir.Is(schema.Adopting))
	if n.NamesOutside > 0 && !isKnownInside {
		n.NamesOutside--
	}
}
