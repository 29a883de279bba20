package congestion

import (
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Separate connections do not keep a small request from waiting behind a checkpoint, since
// both wait in the same port of a switch. So all but bulk is marked, for switches that give
// marked packets a queue of their own.

const (
	// DefaultDSCP is Expedited Forwarding, of RFC 3246.
	DefaultDSCP = 46
	MaxDSCP     = 63
)

var priorityDSCP atomic.Int32

func init() { UseDSCP(DefaultDSCP) }

// UseDSCP chooses the mark for the connections that this process makes or accepts from now on.
func UseDSCP(dscp uint8) { priorityDSCP.Store(int32(dscp)) }

// Mark gives priority to what a socket sends. It suits net.Dialer.Control, so that the
// handshake has priority too.
func Mark(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { setDSCP(int(fd), int(priorityDSCP.Load())) })
}

// MarkAccepted does the same for the connections that a listener accepts.
func MarkAccepted(listener net.Listener) {
	if tcp, isTCP := listener.(*net.TCPListener); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			Mark("", "", raw)
		}
	}
}

// SetPriority marks a connection, or takes the mark from the end that sends bulk.
func SetPriority(conn net.Conn, hasPriority bool) {
	var dscp int
	if hasPriority {
		dscp = int(priorityDSCP.Load())
	}
	control(conn, func(fd int) { setDSCP(fd, dscp) })
}

// setDSCP sets it for both versions of IP, since one socket can carry either.
func setDSCP(fd, dscp int) {
	const ecnBits = 2
	unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, dscp<<ecnBits)
	unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, dscp<<ecnBits)
}
