package nfsclient

import (
	"context"
	"math"
	"time"
)

// ProgramLeases is Shoal's own RPC program for locks that are held under a lease.
const ProgramLeases = 0x2053484B

const (
	leasesVersion = 1

	leaseNew   = 1
	leaseRenew = 2
	leaseEnd   = 3
	leaseTest  = 4
	leaseSet   = 5
	leaseAwait = 6

	// authLease is the flavour of a Cred that has a Lease.
	authLease = 0x53484C31
)

// A Lease keeps a client's locks for as long as it is renewed.
type Lease [16]byte

// A LockMode says how a range is held.
type LockMode uint32

const (
	Unlocked LockMode = iota
	Shared
	Exclusive
)

// ToEnd is the End of a lock on the rest of a file, however that grows.
const ToEnd = math.MaxUint64

// A Lock covers the bytes from Start up to but not including End.
type Lock struct {
	Owner      uint64 // among those of its lease; not known of a conflict
	Start, End uint64
	Mode       LockMode
	PID        uint32 // 0 for a conflict under another lease
}

func (c Client) leaseHeader(procedure uint32, h Handle) encoder {
	return c.headerFor(ProgramLeases, leasesVersion, procedure).opaque(h)
}

func (c Client) runLock(ctx context.Context, procedure uint32, h Handle, lease Lease, l Lock) decoder {
	return c.run(ctx, c.leaseHeader(procedure, h).opaque(lease[:]).u64(l.Owner).u64(l.Start).u64(l.End).u32(uint32(l.Mode)).u32(l.PID))
}

// NewLease starts a lease, which ends if it is not renewed for a whole term. Any handle
// that the client may use shows its right to one.
func (c Client) NewLease(ctx context.Context, h Handle) (lease Lease, term time.Duration, err error) {
	d := c.run(ctx, c.leaseHeader(leaseNew, h))
	copy(lease[:], d.opaque())
	term = time.Duration(d.Uint32()) * time.Millisecond
	return lease, term, d.end()
}

// RenewLease fails with ErrExpired if the lease has ended.
func (c Client) RenewLease(ctx context.Context, h Handle, lease Lease) error {
	d := c.run(ctx, c.leaseHeader(leaseRenew, h).opaque(lease[:]))
	return d.end()
}

// EndLease releases all the locks of a lease.
func (c Client) EndLease(ctx context.Context, h Handle, lease Lease) error {
	d := c.run(ctx, c.leaseHeader(leaseEnd, h).opaque(lease[:]))
	return d.end()
}

// TestLock returns a lock that is in the way of want, or nil.
func (c Client) TestLock(ctx context.Context, file Handle, lease Lease, want Lock) (conflict *Lock, err error) {
	d := c.runLock(ctx, leaseTest, file, lease, want)
	if d.Bool() {
		conflict = &Lock{Start: d.Uint64(), End: d.Uint64(), Mode: LockMode(d.Uint32()), PID: d.Uint32()}
	}
	return conflict, d.end()
}

// SetLock takes, changes or releases a lock. It must not be called while another
// such call for the same owner is unanswered.
func (c Client) SetLock(ctx context.Context, file Handle, lease Lease, want Lock) (granted bool, err error) {
	d := c.runLock(ctx, leaseSet, file, lease, want)
	granted = d.Bool()
	return granted, d.end()
}

// AwaitLock waits for a few seconds at most, until nothing seems to be in the way of want.
// It fails with ErrResource if the front-end has too many waiters.
func (c Client) AwaitLock(ctx context.Context, file Handle, lease Lease, want Lock) (seemsFree bool, err error) {
	d := c.runLock(ctx, leaseAwait, file, lease, want)
	seemsFree = d.Bool()
	return seemsFree, d.end()
}
