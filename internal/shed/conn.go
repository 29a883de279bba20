package shed

import (
	"net/netip"
	"sync/atomic"
	"time"
)

// A Conn stands for one connection of a client. A nil Conn counts nothing, and never leaves.
type Conn struct {
	shedder     *Shedder
	host, local netip.Addr
	opened      time.Time
	isLeaving   atomic.Bool
	awaited     atomic.Int32 // see AwaitClient

	// These are under the shedder's lock.
	// clientsShare is the share of the latest looks at which the wait was the client's.
	clientsShare float64
	transfers    int
	wasBusy      bool
	exit         Exit
}

// An Exit is a protocol's way to make a connection's client go elsewhere.
// Its methods are called only while the connection is busy. They must not block, nor call this package.
type Exit interface {
	// Cost is about how many bytes would be sent again, or would have to move before the client could go.
	Cost() int64
	Way() Way
	Leave()
}

// A Way is how a client gets to another front-end.
type Way int

const (
	// Reconnects is for a client whose next connection may reach another.
	Reconnects Way = iota
	// WithAddress is for one that will only ever call this address. It is asked to leave when the address is about to move.
	WithAddress
)

// Open is for each new connection, from a host to a local address. There is nothing to close. It returns nil if s is nil.
func (s *Shedder) Open(host, local netip.Addr) *Conn {
	if s == nil {
		return nil
	}
	return &Conn{shedder: s, host: host, local: local, opened: time.Now()}
}

// Begin says that a large transfer is under way, or waits its turn, until End is called.
// exit replaces any earlier one. It is nil if the client cannot be sent elsewhere.
func (c *Conn) Begin(exit Exit) {
	if c == nil {
		return
	}
	s := c.shedder
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy == nil {
		s.busy = map[*Conn]struct{}{}
	}
	if !c.wasBusy {
		s.hosts.noteArrival(c.host, c.opened)
	}
	s.busy[c] = struct{}{}
	c.wasBusy = true
	c.exit = exit
	c.transfers++
}

// End ends a transfer.
func (c *Conn) End() {
	if c == nil {
		return
	}
	s := c.shedder
	s.mu.Lock()
	defer s.mu.Unlock()
	c.transfers--
	if c.transfers == 0 {
		delete(s.busy, c)
		c.exit = nil
	}
}

// CountReceived is told of the bytes that come from the client.
func (c *Conn) CountReceived(bytes int) {
	if c != nil {
		c.shedder.received.count.Add(int64(bytes))
	}
}

// CountSent is told of those that go to it.
func (c *Conn) CountSent(bytes int) {
	if c != nil {
		c.shedder.sent.count.Add(int64(bytes))
	}
}

// AwaitClient says that the front-end could go on with a transfer, if the client sent or took its bytes.
// That lasts until ClientHasMoved is called.
func (c *Conn) AwaitClient() {
	if c != nil {
		c.awaited.Add(1)
	}
}

// ClientHasMoved ends what AwaitClient began.
func (c *Conn) ClientHasMoved() {
	if c != nil {
		c.awaited.Add(-1)
	}
}

// leavesBy needs the shedder's lock.
func (c *Conn) leavesBy(way Way) bool { return c.exit != nil && c.exit.Way() == way }

// leave needs the shedder's lock.
func (c *Conn) leave() {
	c.Dismiss()
	c.exit.Leave()
}

// IsLeaving reports whether the connection has been asked to leave.
func (c *Conn) IsLeaving() bool { return c != nil && c.isLeaving.Load() }
