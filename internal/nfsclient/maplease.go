package nfsclient

import "context"

// See fs/data_maplease.go. All these calls need Cred.Mount.
const (
	frontendsTakeMapLease = 40 + iota
	frontendsCheckMapLease
	frontendsRenewMapLease
	frontendsReturnMapLease
	frontendsRecallMapLeases
)

// A MapLeaseState is the answer to CheckMapLease.
type MapLeaseState uint32

const (
	MapLeaseEnded MapLeaseState = iota
	MapLeaseHeld
	MapLeaseRecalled
)

func (c Client) onMapLeases(procedure uint32, file Handle) encoder {
	return c.headerFor(ProgramFrontends, frontendsVersion, procedure).opaque(file)
}

// TakeMapLease returns the number of a new lease, or 0 if there is none to be had.
func (c Client) TakeMapLease(ctx context.Context, file Handle) (uint64, error) {
	d := c.run(ctx, c.onMapLeases(frontendsTakeMapLease, file))
	return d.Uint64(), d.end()
}

// CheckMapLease changes nothing.
func (c Client) CheckMapLease(ctx context.Context, file Handle, number uint64) (MapLeaseState, error) {
	d := c.run(ctx, c.onMapLeases(frontendsCheckMapLease, file).u64(number))
	return MapLeaseState(d.Uint32()), d.end()
}

// RenewMapLease keeps a lease that has been recalled from being taken away, for another term.
func (c Client) RenewMapLease(ctx context.Context, file Handle, number uint64) error {
	d := c.run(ctx, c.onMapLeases(frontendsRenewMapLease, file).u64(number))
	return d.end()
}

// ReturnMapLease does nothing if the lease has ended already.
func (c Client) ReturnMapLease(ctx context.Context, file Handle, number uint64) error {
	d := c.run(ctx, c.onMapLeases(frontendsReturnMapLease, file).u64(number))
	return d.end()
}

// RecallMapLeases returns once the leases that other mounts now hold have ended.
func (c Client) RecallMapLeases(ctx context.Context, file Handle) error {
	d := c.run(ctx, c.onMapLeases(frontendsRecallMapLeases, file))
	return d.end()
}
