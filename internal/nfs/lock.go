package nfs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/txn"
)

// This file has what the two protocols for locks share. One is NLM, for the clients in
// kernels (nlm.go), and the other is Shoal's own, for native mounts (lease.go).

// A lockUse says what a request does about the lock that it names.
type lockUse int

const (
	// givesUp needs no right to the file, which may have gone since it was locked.
	givesUp lockUse = iota
	looks
	takes
)

// serveLock completes want and calls do with it, if the export and the file's mode allow.
// The arguments must be at the file's handle.
//
// A file in a snapshot has the inode number of the live one, so its locks must not reach the table. They need
// none, since they are all shared. For such a file it calls succeed instead, which answers that nothing is in the way.
func (r *request) serveLock(want lock.Lock, use lockUse, succeed func(), do func(lock.Lock) error) error {
	p := procedure{effect: reads}
	r.outlivesSnapshot = use == givesUp
	if use == takes && want.Mode == lock.Exclusive {
		p.effect = changesBytes // A read-only export refuses it.
	}
	p.serve = func(r *request, ino fs.Ino) error {
		if use != givesUp {
			if err := r.fs.MayLock(r.ctx, r.caller, ino); err != nil {
				return err
			}
		}
		if !r.realm.IsLive() {
			succeed()
			return nil
		}
		want.File = lock.File(ino)
		want.Address = r.Peer.Addr().String()
		return do(want)
	}
	atHandle := r.Args
	err := r.serve(&p)
	if use != givesUp || r.isAdmitted || r.Stranger || !isDenial(err) {
		return asDamage(err)
	}
	// Linux does not repeat an UNLOCK that fails. So a client that has only just lost its export may still give up its locks.
	r.Args = atHandle
	if h, badHandle := r.decodeHandle(); badHandle == nil && len(r.formerWriteRules(h.export, r.Client)) > 0 {
		err = p.serve(r, h.ino)
	}
	return asDamage(err)
}

// maxHeldCalls bounds the calls that are left unanswered while they wait for a lock.
// Each keeps some of the memory that all short requests share.
const maxHeldCalls = 512

// hold returns a context for a call that waits, and a function to call afterwards.
// It returns false if too many wait already.
func (r *request) hold(limit time.Duration) (_ context.Context, end func(), ok bool) {
	if !r.heldCalls.TryAcquire(1) {
		return nil, nil, false
	}
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	return ctx, func() {
		cancel()
		r.heldCalls.Release(1)
	}, true
}

// lockRequest dates a call, whose arguments are all of args.
func (r *request) lockRequest(args []byte) lock.Request {
	order := txn.Order{Connection: r.Connection, Position: r.Position}
	return lock.Request{Arrival: txn.Arrival{Arrived: r.Arrived, Received: r.ArrivedBy, Order: order}, ID: r.operationID(args)}
}

// asDamage gives the damage that package lock reports the status of any other.
func asDamage(err error) error {
	if errors.Is(err, txn.ErrDamaged) || errors.Is(err, txn.ErrMalformed) {
		return fmt.Errorf("%w: %w", fs.ErrDamaged, err)
	}
	return err
}

func (r *request) logLockFailure(op string, err error) {
	status, isKnown := statusOf(err)
	switch {
	case status == statusIO:
		r.logger.Error("lock request met damage; run shoal fsck", "op", op, "client", r.Peer, "error", err)
	case !isKnown && r.ctx.Err() == nil:
		r.logger.Warn("lock request has no sure answer; its client will retry", "op", op, "client", r.Peer, "error", err)
	}
}
