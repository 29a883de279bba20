package nfs

import (
	"context"
	"errors"
	"math"
	"time"

	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/nfs/rpc"
	"shoal/internal/nfs/xdr"
)

// Shoal's own program for locks, which native mounts use. A mount holds its locks under a
// lease, and waits by asking, so it needs no portmapper, no callback and no status monitor.
//
// All arguments start with a handle, and all results with an nfsstat3. Any handle will do
// for the procedures that name no range.
//
//	NEW    handle                 ->  lease | term in milliseconds
//	RENEW  handle | lease         ->
//	END    handle | lease         ->
//	TEST   handle | lease | lock  ->  is a lock in the way [ | range | pid ]
//	SET    handle | lease | lock  ->  granted
//	AWAIT  handle | lease | lock  ->  seems free
//
//	lock  = owner (64 bits) | range | pid
//	range = start (64 bits) | end (64 bits) | mode
//
// A mount must not make a SET while another of the same owner is unanswered.
const (
	leaseProgram, leaseVersion = 0x2053484B, 1

	leaseNull  = 0
	leaseNew   = 1
	leaseRenew = 2
	leaseEnd   = 3
	leaseTest  = 4
	leaseSet   = 5
	leaseAwait = 6

	// awaitHold is how long an AWAIT is left unanswered while the lock is not free.
	awaitHold = 2 * time.Second
)

var leaseNames = [...]string{
	leaseNew: "lease_new", leaseRenew: "lease_renew", leaseEnd: "lease_end", leaseTest: "test", leaseSet: "set", leaseAwait: "await",
}

func (s *Server) serveLeases(ctx context.Context, c *rpc.Call) error {
	switch {
	case c.Procedure == leaseNull:
		return nil
	case c.Procedure > leaseAwait:
		return rpc.ErrNoProcedure
	}
	lockRequests.WithLabelValues(leaseNames[c.Procedure]).Inc()
	r := &request{Server: s, Call: c, ctx: ctx}
	unanswered := c.Reply
	c.Reply.Uint32(uint32(statusOK))
	var err error
	if c.Procedure < leaseTest {
		err = asDamage(r.serve(&procedure{serve: (*request).keepLease, effect: reads}))
	} else {
		err = r.lockUnderLease()
	}
	if err == nil || err == xdr.ErrMalformed {
		return err
	}
	r.logLockFailure(leaseNames[c.Procedure], err)
	status, isKnown := statusOf(err)
	if !isKnown {
		return err
	}
	c.Reply = unanswered
	c.Reply.Uint32(uint32(status))
	return nil
}

func (r *request) keepLease(fs.Ino) error {
	if r.Procedure == leaseNew {
		if !r.leasePace.allows(r.Peer.Addr()) {
			return errTooFast
		}
		lease, err := r.locks.NewLease(r.ctx)
		r.Reply.Opaque(lease[:])
		r.Reply.Uint32(uint32(lock.LeaseTerm.Milliseconds()))
		return err
	}
	lease, err := decodeLease(&r.Args)
	switch {
	case err != nil:
		return err
	case r.Procedure == leaseRenew:
		return r.locks.Renew(r.ctx, lease)
	}
	return r.locks.EndLease(r.ctx, lease)
}

// decodeLease accepts no other client's name, or a mount could release the locks of any host.
func decodeLease(d *xdr.Decoder) (lease lock.ClientID, _ error) {
	if copy(lease[:], d.Opaque(uint32(len(lease)))) != len(lease) || !lease.IsLease() {
		return lease, xdr.ErrMalformed
	}
	return lease, nil
}

func (r *request) lockUnderLease() error {
	args := r.Args
	args.Opaque(maxHandle)
	lease, err := decodeLease(&args)
	want := lock.Lock{
		Owner:  lock.Owner{Client: lease, Number: args.Uint64()},
		Range:  lock.Range{Start: args.Uint64(), End: args.Uint64(), Mode: lock.Mode(args.UpTo(uint32(lock.Exclusive)))},
		Holder: lock.Holder{Host: string(r.Credential.Machine), PID: args.Uint32()},
	}
	if err != nil || args.Err() != nil {
		return xdr.ErrMalformed
	}
	if want.Start >= want.End || (want.End > math.MaxInt64 && want.End != lock.ToEnd) || want.Start > math.MaxInt64 {
		return fs.ErrInvalid
	}
	// TEST answers whether there is a conflict, and the others whether there is none.
	succeed := func() { r.Reply.Bool(r.Procedure != leaseTest) }
	switch r.Procedure {
	case leaseTest:
		return r.serveLock(want, looks, succeed, r.testLock)
	case leaseAwait:
		return r.serveLock(want, looks, succeed, r.awaitLock)
	}
	use := takes
	if want.Mode == lock.Unlocked {
		use = givesUp
	}
	dated := r.lockRequest(r.Args.Rest())
	return r.serveLock(want, use, succeed, func(want lock.Lock) error {
		granted, err := r.locks.Set(r.ctx, dated, want)
		r.Reply.Bool(granted)
		return err
	})
}

func (r *request) testLock(want lock.Lock) error {
	conflict, err := r.locks.Test(r.ctx, want)
	if r.Reply.Bool(conflict != nil) {
		r.Reply.Uint64(conflict.Start, conflict.End)
		// The number of a process on another machine would only mislead.
		var pid uint32
		if conflict.Owner.Client == want.Owner.Client {
			pid = conflict.PID
		}
		r.Reply.Uint32(uint32(conflict.Mode), pid)
	}
	return err
}

func (r *request) awaitLock(want lock.Lock) error {
	holding, end, ok := r.hold(awaitHold)
	if !ok {
		return lock.ErrTooMany
	}
	defer end()
	err := r.locks.Await(holding, want)
	r.Reply.Bool(err == nil)
	switch {
	case errors.Is(err, lock.ErrTooManyWaiters):
		return lock.ErrTooMany
	case errors.Is(err, context.DeadlineExceeded) && r.ctx.Err() == nil:
		return nil
	}
	return err
}
