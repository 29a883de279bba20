package schema

import "bytes"

// A MountLease says whether native mounts may be holding leases on a directory. See ../name_mountlease.go.
//
//	| a time, in all but the lowest two bits | state |
//
// No lease is offered before that time. Each revocation moves it on, so it also tells one revocation from another.
type MountLease uint64

// A LeaseState is a part of a MountLease.
type LeaseState uint64

const (
	Unleased LeaseState = iota
	// Revoking grants no lease, but earlier ones may not have ended.
	Revoking
	// LeasedBusy grants leases while the directory is busy. Under those its times follow the clock.
	LeasedBusy
	// LeasedQuiet grants leases under which its times stand still.
	LeasedQuiet

	leaseStates
)

func (l MountLease) State() LeaseState { return LeaseState(l) % leaseStates }

func (l MountLease) With(s LeaseState) MountLease { return l - MountLease(l.State()) + MountLease(s) }

func (l MountLease) WithheldUntil() Time { return Time(l.With(Unleased)) }

// Revoked begins a new revocation.
func (l MountLease) Revoked(withheldUntil Time) MountLease {
	return MountLease(max(withheldUntil, l.WithheldUntil()+Time(leaseStates))).With(Revoking)
}

// BreaksMountLease reports whether a mount's lease on a directory would be wrong once that had become next.
func (n *Inode) BreaksMountLease(next *Inode) bool {
	const shown = Removed | Uncounted | MtimePinned
	state := n.MountLease.State()
	samePlace := next.Exists() && n.Parent == next.Parent && bytes.Equal(n.Name, next.Name)
	sameRights := n.Mode == next.Mode && n.UID == next.UID && n.GID == next.GID
	sameTimes := n.Atime == next.Atime && n.Mtime == next.Mtime && n.Ctime == next.Ctime
	sameTerm := n.BusyUntil == next.BusyUntil || state == LeasedBusy
	isSame := samePlace && sameRights && sameTimes && sameTerm && n.Links == next.Links && n.Flags&shown == next.Flags&shown
	losesMark := next.MountLease == 0
	return state != Unleased && (losesMark || !isSame)
}
