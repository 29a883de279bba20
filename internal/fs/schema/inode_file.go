package schema

import (
	"shoal/internal/project"
)

const (
	SetUID = 0o4000
	SetGID = 0o2000
	Sticky = 0o1000
)

func (n *Inode) DropPrivileges() {
	if n.Mode &^= SetUID; n.Mode&0o010 != 0 {
		n.Mode &^= SetGID
	}
}

// cp and tar look for a file's holes only if it takes less room than its size. So an inode
// keeps a count of them, which costs no read of its chunks, and so cannot be exact.
//
// Invariant: once every write has been acked, Holes is at most the bytes that were never
// written. Growing adds what it adds, and every write or truncation is taken to have removed only holes.

// SetSize changes a file's size. What it gains is a hole until NoteWritten says otherwise.
func (n *Inode) SetSize(size int64) {
	n.Holes = max(n.Holes+size-n.Size, 0)
	n.Size = size
}

func (n *Inode) NoteWritten(bytes int64) { n.Holes = max(n.Holes-bytes, 0) }

// Used returns a bound on the bytes that a file holds. It is 0 only for an empty one: tar does
// not read a file that uses nothing, and the count may lag behind a write that is under way.
func (a Attr) Used() int64 { return max(a.Size-a.Holes, min(a.Size, 1)) }

// StillHoldsFor reports whether a write that was judged by n may be published under later.
// Other writes may have come between. A change that was not a write leaves Mtime behind
// Ctime, and may have set the very mtime that publishing would move.
func (n *Inode) StillHoldsFor(later *Inode) bool {
	onlyWritten := later.Ctime == n.Ctime || later.Mtime == later.Ctime
	return n.SameAccess(later) && NotTruncatedSince(n, later) && onlyWritten && !later.IsVouchedFor()
}

// A SealState is stored in the top bits of an inode's kind. It adds no byte to the
// record, so files can be sealed, and then deleted, when metadata is full.
type SealState uint8

const (
	Unsealed SealState = iota
	Sealing
	Sealed

	sealShift = 6
)

// HeldSize is a file's length, or that of its base if a truncation has hidden some of that.
func (n *Inode) HeldSize() int64 { return max(n.Size, n.ClonedSize) }

// Usage is what an inode adds to its project. Directories add only their extended attributes, and the parts of
// an upload are counted in the upload's inode, and later in the object's.
func (n *Inode) Usage() (u project.Usage) {
	bytes := int64(n.Xattrs.Size)
	if n.Kind == Regular {
		bytes += n.HeldSize()
	}
	if n.Is(HeldByRemover) {
		u.Bytes = bytes // It can still be written, and must not be a way round the quota.
	}
	switch {
	case n.Is(Nameless):
		return project.Usage{TrashBytes: bytes}
	case n.HasKeyInTrash():
		return project.Usage{Bytes: bytes, TrashItems: 1}
	case n.Is(Trashed):
		u.TrashBytes, u.TrashItems = bytes, 1
		return u
	case n.Is(Held) && !n.Is(HeldByRemover):
		return project.Usage{LingeringBytes: bytes}
	case n.Kind == Directory:
		return project.Usage{Bytes: bytes}
	case n.Is(Completed | Lingering):
		return u
	case n.Is(IsUpload):
		return project.Usage{Bytes: bytes}
	}
	return project.Usage{Bytes: bytes, Files: 1}
}

// IsInGrace reports whether a file lingers only in case some mount has it open, and so counts for nothing.
func (n *Inode) IsInGrace() bool { return n.Is(Lingering) && n.Usage() == project.Usage{} }

func NotTruncatedSince(past, current *Inode) bool {
	return past.Truncations() == current.Truncations() && past.Is(Truncating) == current.Is(Truncating)
}

// IsVouchedFor reports whether a file has a tag or privileges, which a write must drop.
func (n *Inode) IsVouchedFor() bool { return len(n.Tag) > 0 || n.Mode&(SetUID|SetGID) != 0 }

// ChangedLate moves the times for bytes that may have appeared after a newer request. Clients
// would otherwise keep the old ones in their caches. If that request has set the mtime, it stays.
// The times alone cannot tell: a chmod or an unlink leaves the mtime behind the ctime too.
func (n *Inode) ChangedLate(now Time) {
	if n.Is(MtimePinned) {
		n.Changed(now)
	} else {
		n.Modified(now)
	}
}
