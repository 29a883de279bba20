package nfsclient

import (
	"context"
	"errors"
	"net"
	"sync"

	"shoal/internal/failover"
)

// Failover is a Transport that stays with one front-end until its connection
// breaks or times out, and then retransmits to the next, with the same xid.
// It also repeats calls that are answered with NFS3ERR_JUKEBOX.
type Failover struct {
	// MaxUnsent, if set before the first call, bounds the bytes that wait in the
	// socket to be sent. It does not bound those in flight.
	MaxUnsent int

	addrs  []string
	policy failover.Policy

	mu      sync.Mutex
	current int
	conn    *Conn // to addrs[current]; nil until needed
	closed  bool
	// These are for a policy that has a balancer.
	hasDialled bool
	untrack    func() bool
}

// NewFailover starts with the first of addrs. It connects when first used.
func NewFailover(addrs []string, policy failover.Policy) *Failover {
	return &Failover{addrs: addrs, policy: policy}
}

// RoundTrip implements Transport.
func (f *Failover) RoundTrip(ctx context.Context, call *Call) error {
	return f.policy.Run(ctx, func() (retry bool, err error) {
		conn, err := f.connect(ctx)
		if err == nil {
			err = conn.RoundTrip(ctx, call)
		}
		if errors.Is(err, ErrBroken) {
			f.abandon(conn)
			return true, err
		}
		if err == nil && call.Deferred() {
			return true, ErrJukebox
		}
		return false, err
	})
}

func (f *Failover) connect(ctx context.Context) (_ *Conn, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, net.ErrClosed
	}
	if f.conn != nil && errors.Is(f.conn.Err(), errClosedWhileIdle) {
		f.conn = nil
	}
	if f.conn == nil {
		err = f.dial(ctx)
	}
	return f.conn, err
}

func (f *Failover) dial(ctx context.Context) (err error) {
	balancer := f.policy.Balancer
	if balancer != nil {
		f.current = balancer.Choose(f.addrs, !f.hasDialled)
		f.hasDialled = true
	}
	if f.conn, err = DialConn(ctx, f.addrs[f.current], f.policy.Timeout); err != nil {
		f.advance()
		return err
	}
	if f.MaxUnsent > 0 {
		f.conn.limitUnsent(f.MaxUnsent)
	}
	if balancer != nil {
		if f.untrack != nil {
			f.untrack()
		}
		f.untrack = balancer.Track(f.addrs[f.current], f.conn)
	}
	return nil
}

// abandon moves on from conn, once for all the calls that failed on it.
func (f *Failover) abandon(conn *Conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if conn != nil && conn == f.conn {
		f.advance()
	}
}

func (f *Failover) advance() {
	f.conn, f.current = nil, (f.current+1)%len(f.addrs)
}

// Close fails the calls in flight.
func (f *Failover) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	if f.conn == nil {
		return nil
	}
	return f.conn.Close()
}
