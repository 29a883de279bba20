// Package arrival dates requests by the earliest time at which their last byte
// can have arrived.
package arrival

import (
	"net"
	"time"
)

// Listen wraps a TCP listener so that the connections it accepts are *Conn.
func Listen(l *net.TCPListener) net.Listener { panic("pending") }

// A Conn is a connection that knows how old its bytes can be.
type Conn struct{ *net.TCPConn }

// Arrived returns the earliest time at which the last byte read so far can have arrived.
func (c *Conn) Arrived() time.Time { panic("pending") }

// PeerClosed reports whether the client has closed or reset the connection.
func (c *Conn) PeerClosed() bool { panic("pending") }
