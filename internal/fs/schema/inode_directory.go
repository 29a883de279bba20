package schema

import (
	"time"

	"shoal/internal/txn"
)

// A NameIn is a name in a directory.
type NameIn struct {
	Dir  Ino
	Name string
}

// EntriesChangedLate is ChangedLate for a directory. An mtime that is set after a term leaves no flag.
// But only such a one differs from both the end of that term and the time of the last change.
func (n *Inode) EntriesChangedLate(now Time) {
	isFromTheClock := n.BusyUntil > n.Ctime || n.Mtime == n.BusyUntil || n.Mtime == n.Ctime
	if isFromTheClock && !n.Is(MtimePinned|Pinning) {
		n.Modified(now)
	} else {
		n.Changed(now)
	}
}

func (n *Inode) EntriesMended(now Time) {
	n.Modified(now)
	n.Flags &^= MtimePinned | Pinning
	n.Dying = 0 // An rmdir may have found it empty.
}

const RemovalIDBits = 24

// BucketRemoval returns the ID of the removal of a bucket that has marked this directory or link, or 0.
func (n *Inode) BucketRemoval() uint64 {
	if (n.Kind != Directory && n.Kind != Symlink) || n.Ino == Root {
		return 0
	}
	return n.Counter % (1 << RemovalIDBits)
}

// Prunable reports whether a directory counts for nothing once it holds no keys.
func (n *Inode) Prunable() bool { return n.Is(Implied) && n.IsDeletable() }

// IsDeletable reports whether an empty directory goes when its own key is deleted.
func (n *Inode) IsDeletable() bool { return !n.Is(Marked) && !n.IsProjectTop() }

// KeepsOutMoreThan reports whether a directory shuts out somebody whom it would not, if it were
// implied again in its parent. Earlier builds left it implied when its mode or its owner was set.
func (n *Inode) KeepsOutMoreThan(parent *Inode) bool {
	const permissions, othersMayBrowse = 0o777, 0o005
	hasNarrowerMode := parent.Mode&^n.Mode&permissions != 0 || n.Mode&^parent.Mode&Sticky != 0
	isForAnotherGroup := !n.Shared && n.GID != parent.GID && n.Mode&othersMayBrowse != othersMayBrowse
	return hasNarrowerMode || isForAnotherGroup || (parent.Shared && !n.Shared)
}

// MayHaveBeenGivenAway reports whether an earlier build may have given an implied directory another
// owner. That left no sign, unless the directory was Shared until then.
func (n *Inode) MayHaveBeenGivenAway() bool { return !n.Shared && !n.Is(KeepsFirstOwner) }

// A writer makes a directory busy for BusyFor, once less than BusyMargin is left.
const BusyFor = Time(1500 * time.Millisecond)

const BusyMargin = Time(500 * time.Millisecond)

// Spares reports whether a change need not write the directory's inode.
func (n *Inode) Spares(until Time, subdirs int) bool {
	return n.BusyUntil >= until && n.Dying == 0 && !n.Is(MtimePinned|Pinning) && (subdirs == 0 || n.Is(Uncounted))
}

// ExtendTerm may have been held up, and must not set the times moving again. By a clock
// that is ahead of this one, the term may have ended and an mtime have been set since.
// That leaves no flag, but a Ctime beyond the term.
func (n *Inode) ExtendTerm(now Time) {
	isMoving := n.BusyUntil > n.Ctime
	if isMoving && n.Spares(now, 0) && n.BusyUntil < now+2*BusyMargin {
		n.BusyUntil = now + BusyFor
	}
}

func (n *Inode) MayHaveSubdirs() bool { return n.Is(Uncounted) || n.Links > 2 }

// A pathLease stands for the stamps of the changes by key below a directory. See ../object_pathlease.go.
type pathLease struct {
	Until Time
	// Limit, if not 0, is the deadline of a rename. No later request may rely on the lease.
	Limit Time
}

func (l pathLease) Covers(stamp Time) bool {
	return stamp <= l.Until && (l.Limit == 0 || stamp <= l.Limit)
}

// A Layout is where a directory's new names go.
type Layout uint8

const (
	narrow Layout = iota
	Widening
	Wide
)

// FenceLevel lets the writers of a wide directory ignore the fences that the removal of
// other directories has left in the lanes. Any number that never falls would be safe.
// This one is a time, so it is above the levels of the directories that went earlier.
func (n *Inode) FenceLevel() txn.Level { return txn.Level(max(n.BusyUntil, 0)) }
