package schema

import (
	"cmp"
	"encoding/binary"

	"shoal/internal/codec"
)

func ReadForeignName(r *codec.Reader) NameIn { return NameIn{Ino(r.Uint()), string(r.Bytes())} }

// IsStray reports whether a file is in no project, and may have a name in one.
func (n *Inode) IsStray() bool { return n.Is(HasForeignNames) && n.Project == 0 && !n.Is(Removed) }

func (n *Inode) HasOtherNames() bool { return n.Kind != Directory && n.Links > 1 }

// IsHardLinked reports whether a file with a name has another, in a directory or in the trash.
func (n *Inode) IsHardLinked() bool { return n.HasOtherNames() || n.KeptNames > 0 }

// LeaveToTrash takes the last name from a file that names in the trash still hold.
func (n *Inode) LeaveToTrash(at Time) {
	n.MarkLinked()
	n.LinkGeneration++
	n.Flags = n.Flags&^RemovedWithTree | Trashed | Nameless
	n.Parent, n.Name, n.RemovedAt = 0, nil, at
}

// A MountID is a random number by which a native mount is known for as long as it runs. 0 is none.
type MountID uint64

// IsDeleted reports whether an inode has gone for good, although it may linger.
func (n *Inode) IsDeleted() bool { return !n.Exists() || (n.Is(Lingering) && !n.Is(Trashed)) }

// IsQueued reports whether the passing of time will change a file: it will go, or its hold will lapse.
func (n *Inode) IsQueued() bool { return n.Is(Held) || (n.Is(Lingering) && !n.Is(Trashed)) }

// LeaveProjectIfOutside follows the loss of a name.
func (n *Inode) LeaveProjectIfOutside() {
	if n.NamesOutside >= n.Links {
		n.Project, n.NamesOutside = 0, 0
		n.Flags |= HasLeftProject
	}
}

func (n *Inode) IsProjectTop() bool { return n.Exists() && n.Project == n.Ino }

// MayMoveTo judges the move of a directory into a directory of the given project.
func (n *Inode) MayMoveTo(to Ino) error {
	if n.IsProjectTop() && to == 0 {
		return nil
	}
	if n.Project != to || n.Is(Adopting) {
		return ErrCrossProject
	}
	return nil
}

// A NamesVersion changes whenever a file gains or loses a name, or one is moved.
type NamesVersion struct {
	links          uint32
	linkGeneration uint64
}

func (n *Inode) NamesVersion() NamesVersion { return NamesVersion{n.Links, n.LinkGeneration} }

// IsPlacedAs reports whether n has been neither deleted, restored nor moved since it was as past shows.
func (n *Inode) IsPlacedAs(past *Inode) bool {
	return n.Exists() && n.Flags&Removed == past.Flags&Removed && n.LinkGeneration == past.LinkGeneration
}

// LastSaved is a time since which nothing has happened to a file but changes of its names.
func (n *Inode) LastSaved() Time { return cmp.Or(n.SavedAt, n.Ctime) }

func (n *Inode) HasKeyInTrash() bool { return n.Is(KeyInTrash) && !n.Is(Removed|Marked) }

// DropKeyInTrash deletes that item for good.
func (n *Inode) DropKeyInTrash() {
	n.Flags &^= KeyInTrash | WasMarked
	n.Tag = nil
	n.SetBlob(nil)
}

// AsInTrash returns an inode that is in the trash, or else one that stands for its key there.
func (n Inode) AsInTrash() Inode {
	if !n.HasKeyInTrash() {
		return n
	}
	return Inode{Attr: n.Attr, Flags: Trashed, Parent: n.Ino, RemovedAt: n.MarkedAt}
}

// HadOtherNames is false for a file that has lost only the name which it has in the trash.
func (n *Inode) HadOtherNames() bool { return n.Kind != Directory && n.LinkGeneration > 1 }

// IsOneChunk is true of most files. That chunk is next to the inode, and can go in the same CAS.
func (n *Inode) IsOneChunk() bool { return n.Size > 0 && n.Size <= ChunkSize }

// A NameHint says where a project's file has lately had a name. Only the entry itself can tell whether it has one there.
// It takes the place of the name that a new inode was made for, and starts with a slash, which no name does.
//
//	parent: | directory |    name: | '/' | lane (2) |
type NameHint struct {
	Dir  Ino
	Lane uint16
}

// SetNameHint does nothing if the inode needs those fields for something else.
func (n *Inode) SetNameHint(hint NameHint) {
	if n.Project != 0 && n.Kind != Directory && !n.Is(Unclaimed|Removed) && n.BucketRemoval() == 0 {
		n.Parent, n.Name = hint.Dir, binary.BigEndian.AppendUint16([]byte{'/'}, hint.Lane)
	}
}

// NameHint returns the zero hint if the inode has none.
func (n *Inode) NameHint() NameHint {
	if len(n.Name) != 1+laneSize || n.Name[0] != '/' {
		return NameHint{}
	}
	return NameHint{n.Parent, binary.BigEndian.Uint16(n.Name[1:])}
}
