package fs

import (
	"shoal/internal/cluster"
	"shoal/internal/txn"
)

// A file may have names inside and outside a tree when that becomes a project. It must leave the
// project with its last name there, and does not know where its names are. So it counts them. The
// adoption begins the count with all of them, and takes off each that it finds. It flags that
// entry, since it may be made twice. No name can be made outside afterwards.
//
// Invariant: namesOutside is at most the names that are outside, or that the adoption has yet to
// find. So a file that has no more names than that can leave: if one is inside, it will be adopted
// again. Wherever there is doubt the count falls, and the file then only stays too long.

// adoptLinkedFile is adoptEntry for a file with several names. It stays with the first project that took it: see foreign.go.
func (f *FS) adoptLinkedFile(tx *txn.Tx, parent *inode, e DirEntry) {
	s := f.getSlot(tx, parent.Ino, e.Name)
	isDue := func(n *inode) bool {
		isFirstName := n.Project == 0 && parent.Project != 0
		isFurtherName := n.Project == parent.Project && n.namesOutside > 0 && !s.isFoundInside
		return isFirstName || isFurtherName
	}
	isForeign := func(n *inode) bool {
		return n.Project != 0 && n.Project != parent.Project && f.isForeignIn(n, parent.Project)
	}
	past := watchInode(tx, e.Ino, func(past, current *inode) bool { return current.hasOtherNames() && isDue(past) == isDue(current) })
	if s.ino == e.Ino && isForeign(past) {
		f.noteForeignName(tx, e.Ino, nameIn{parent.Ino, e.Name})
		tx.Rewrite(e.Ino.key(), inodeEdit(e.Ino, func(n *inode) error {
			if !isForeign(n) {
				return txn.Retry()
			}
			n.flags |= hasForeignNames
			return f.mayGrow()
		}))
		return
	}
	if s.ino != e.Ino || !isDue(past) {
		return
	}
	counts := f.session.Map().Has(cluster.NamesOutside)
	if counts {
		flagged := s.entry
		flagged.isFoundInside = true
		tx.Rewrite(s.key, func([]byte) ([]byte, error) { return flagged.encode(), nil })
	}
	tx.Rewrite(e.Ino.key(), inodeEdit(e.Ino, func(n *inode) error {
		if !n.hasOtherNames() || !isDue(n) {
			return txn.Retry()
		}
		if counts && n.Project == 0 {
			n.namesOutside = n.Links - 1
		} else if counts {
			n.namesOutside--
		}
		n.Project = parent.Project
		return f.mayGrow()
	}))
}

// comesOffCount reports whether a rename into dir leaves a name that an adoption must not take off again.
func comesOffCount(tx *txn.Tx, file Ino, dir *inode) bool {
	n := decodeInode(file, tx.Peek(file.key()))
	if n.namesOutside == 0 || n.Project != dir.Project {
		return false
	}
	watchInode(tx, file, nil)
	return true
}

// leaveCount takes a name off the count, if it may be on it. The name is going, or is coming into the project.
func (n *inode) leaveCount(dir *inode, s *slot) {
	isKnownInside := dir.Project == n.Project && (s.isFoundInside || !dir.is(adopting))
	if n.namesOutside > 0 && !isKnownInside {
		n.namesOutside--
	}
}

// leaveProjectIfOutside follows the loss of a name.
func (n *inode) leaveProjectIfOutside() {
	if n.namesOutside >= n.Links {
		n.Project, n.namesOutside = 0, 0
		n.flags |= hasLeftProject
	}
}
