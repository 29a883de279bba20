package nfs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"

	"shoal/internal/lock"
	"shoal/internal/nfs/xdr"
)

// An NLM client that has been told to wait is called back once it has its lock. That is
// only a shortcut, which a front-end may forget: the client also asks again every 30 s.
//
// A grant is never taken back, whatever becomes of its callback. A client that no longer
// wants the lock has sent a CANCEL, and learns from the answer that it must release it.

const (
	// callbackLifetime is a little longer than Linux waits before it asks again.
	callbackLifetime = 35 * time.Second
	// maxCallbacks bounds those that one front-end has yet to make.
	maxCallbacks = 4096
	// callbackTimeout bounds each step of one. Counted from before the grant, it also keeps
	// a front-end that was paused from reporting a lock that its client has long since had,
	// released and begun to wait for again. NLM gives a client no way to tell.
	callbackTimeout = 3 * time.Second

	portmapPort      = 111
	maxCallbackReply = 1024
)

type callbacks struct {
	pending *semaphore.Weighted
	// These are nlmHold, callbackTimeout and portmapPort, unless a test has changed them.
	hold, timeout time.Duration
	portmapPort   uint16
}

func newCallbacks() callbacks {
	return callbacks{pending: semaphore.NewWeighted(maxCallbacks), hold: nlmHold, timeout: callbackTimeout, portmapPort: portmapPort}
}

// A route leads back to a client. It goes to the address that the client's connection
// came from, and never to one that the client names. It starts at the address that the
// client called, since Linux ignores a grant from any other.
type route struct{ from, to netip.Addr }

// callBackWhenGranted returns at once. args are those of the GRANTED call.
func (s *Server) callBackWhenGranted(want lock.Lock, r route, args []byte) {
	if !s.callbacks.pending.TryAcquire(1) {
		lockCallbacks.WithLabelValues("dropped").Inc()
		return
	}
	go func() {
		defer s.callbacks.pending.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), callbackLifetime)
		defer cancel()
		switch made, err := s.claimAndCallBack(ctx, want, r, args); {
		case err != nil:
			lockCallbacks.WithLabelValues("failed").Inc()
			s.refusals.Warn("cannot call back an NLM client; it will wait up to 30 s for a lock that is free", "client", r.to, "error", err)
		case made:
			lockCallbacks.WithLabelValues("made").Inc()
		}
	}()
}

// claimAndCallBack returns an error only if the client cannot be called.
func (s *Server) claimAndCallBack(ctx context.Context, want lock.Lock, r route, args []byte) (made bool, _ error) {
	if s.locks.Await(ctx, want) != nil {
		return false, nil
	}
	// A client that cannot be reached is not given the lock. It would keep the others out
	// until it asked again, and for ever if it has crashed.
	conn, err := s.callbacks.dialLockManager(r)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	for {
		deadline := time.Now().Add(s.callbacks.timeout)
		granted, err := s.locks.Claim(ctx, want)
		if granted {
			_, err := callClient(conn, deadline, service{program: nlmProgram, version: nlmVersion}, nlmGranted, args)
			return true, err
		}
		if err != nil || s.locks.Await(ctx, want) != nil {
			return false, nil
		}
	}
}

// dialLockManager asks the client's portmapper where its lock manager is, and connects to that.
func (c callbacks) dialLockManager(r route) (net.Conn, error) {
	portmapper, err := c.dial(r, c.portmapPort)
	if err != nil {
		return nil, err
	}
	defer portmapper.Close()
	deadline := time.Now().Add(c.timeout)
	port, err := askForPort(portmapper, deadline, nlmProgram, nlmVersion)
	if err != nil {
		return nil, err
	}
	if port == 0 {
		return nil, errors.New("its portmapper knows no lock manager")
	}
	// A balancer leads back to a front-end. No kernel serves NFS and NLM on one port, as that does.
	nfsPort, err := askForPort(portmapper, deadline, nfsProgram, nfsVersion)
	if err != nil {
		return nil, err
	}
	if nfsPort == port {
		return nil, errors.New("its address is a balancer's")
	}
	return c.dial(r, port)
}

// askForPort returns 0 if the program is not served.
func askForPort(portmapper net.Conn, deadline time.Time, program, version uint32) (uint16, error) {
	var args xdr.Encoder
	args.Uint32(program, version, protocolTCP, 0)
	results, err := callClient(portmapper, deadline, service{program: portmapProgram, version: portmapVersion}, portmapGetPort, args)
	if err != nil {
		return 0, fmt.Errorf("ask its portmapper: %w", err)
	}
	return uint16(results.UpTo(math.MaxUint16)), nil
}

func (c callbacks) dial(r route, port uint16) (net.Conn, error) {
	dialer := net.Dialer{Timeout: c.timeout, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(r.from, 0))}
	conn, err := dialer.Dial("tcp", netip.AddrPortFrom(r.to, port).String())
	if err == nil {
		// Otherwise the kernel would go on trying to deliver a call that has been given up.
		conn.(*net.TCPConn).SetLinger(0)
	}
	return conn, err
}

// callClient makes one small RPC call with no credential. It sends nothing after the deadline.
func callClient(conn net.Conn, deadline time.Time, s service, procedure uint32, args []byte) (results xdr.Decoder, _ error) {
	const (
		lastFragment, headerSize       = 1 << 31, 40
		typeCall, typeReply            = 0, 1
		rpcVersion, authNone, accepted = 2, 0, 0
	)
	xid := rand.Uint32()
	var call xdr.Encoder
	call.Uint32(lastFragment|uint32(headerSize+len(args)), xid, typeCall, rpcVersion, s.program, s.version, procedure)
	call.Uint32(authNone, 0, authNone, 0)
	conn.SetDeadline(deadline)
	if _, err := conn.Write(append(call, args...)); err != nil {
		return results, err
	}

	var mark uint32
	if err := binary.Read(conn, binary.BigEndian, &mark); err != nil {
		return results, err
	}
	reply := make([]byte, min(mark&^lastFragment, maxCallbackReply))
	if _, err := io.ReadFull(conn, reply); err != nil {
		return results, err
	}
	results = xdr.NewDecoder(reply)
	isAccepted := results.Uint32() == xid && results.Uint32() == typeReply && results.Uint32() == accepted
	results.Uint32() // the verifier's flavour
	results.Opaque(maxCallbackReply)
	if !isAccepted || results.Uint32() != 0 {
		return results, errors.New("the call was refused")
	}
	return results, results.Err()
}
