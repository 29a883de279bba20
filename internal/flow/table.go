package flow

import (
	"container/list"
	"context"
	"errors"
	"math/bits"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/arrival"
	"shoal/internal/fabric/congestion"
	"shoal/internal/shed"
)

const (
	// maxConnections is the size of a front-end's table, if it has the descriptors.
	maxConnections = 16 << 10
	// One place in strangersOneIn is kept for strangers, since every client starts as one.
	strangersOneIn = 8

	// maxUnpaid bounds the memory that no budget pays for: the connections of
	// strangers, and HTTP headers that are unfinished or unusually large.
	maxUnpaid = 128 << 20
	// strangerCost is the stack and the buffers of a stranger's connection.
	strangerCost = 24 << 10

	// acceptPause follows a failure to accept, such as running out of descriptors.
	acceptPause = 100 * time.Millisecond
)

// A Table holds the connections of all a node's ports for clients, and bounds their
// number and the memory that they hold without paying.
type Table struct {
	// Watchdog, if not nil, helps to date requests. It must be set before Listen is called.
	Watchdog *arrival.Watchdog
	// Shedder, if not nil, is told of the connections. It must be set then too.
	Shedder *shed.Shedder

	limit, trustedLimit int
	// longHeaderTurn is full while a connection has the turn: see Conn.awaitTurn.
	longHeaderTurn chan struct{}
	kernel         kernelBudget

	mu      sync.Mutex
	open    int
	trusted map[*Conn]struct{}
	perHost map[netip.Addr]int // counts those in trusted
	unpaid  int64
	// debtors sorts the connections that hold unpaid memory by its power of two.
	debtors [64]struct {
		unpaid int64
		conns  list.List // of *Conn, oldest first
	}
}

// ConnectionLimit returns the size of table that this process can afford. It
// leaves a quarter of the descriptors to the fabric.
func ConnectionLimit() int {
	var descriptors unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) != nil {
		return maxConnections
	}
	return int(min(descriptors.Cur/4*3, maxConnections))
}

// NewTable returns a table for up to limit connections.
func NewTable(limit int) *Table {
	return &Table{
		limit: limit, trustedLimit: limit - limit/strangersOneIn,
		trusted: map[*Conn]struct{}{}, perHost: map[netip.Addr]int{},
		longHeaderTurn: make(chan struct{}, 1),
		kernel:         kernelBudget{maxReceiving: maxKernelReceiving, maxSending: maxKernelSending},
	}
}

// Listen returns a listener whose connections are *Conn, in the table. Its Accept
// fails only once it is closed.
func (t *Table) Listen(l *net.TCPListener) net.Listener {
	return &listener{arrival.Listen(l, t.Watchdog), t}
}

// ListenForChanges is Listen for a port on which clients ask for changes. It needs a Watchdog.
func (t *Table) ListenForChanges(l *net.TCPListener) net.Listener {
	return &listener{arrival.ListenAndProbe(l, t.Watchdog), t}
}

type listener struct {
	net.Listener
	table *Table
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err == nil {
			return l.table.add(conn.(*arrival.Conn)), nil
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		acceptFailures.Inc()
		time.Sleep(acceptPause)
	}
}

// A Conn is a connection in a table, which may close it at any time.
type Conn struct {
	*arrival.Conn
	// Shed is told of the bytes that are read. The protocol must tell it the rest. It may be nil.
	Shed *shed.Conn

	table *Table
	meter headerMeter
	// sinceShrunk counts the bytes read since shareWindow last acted. It is the reader's own.
	sinceShrunk int
	// buffers is held while the locks on the kernel's buffers are changed.
	buffers sync.Mutex

	lastUsed atomic.Int64 // by a client with rights, counted from epoch; 0 for a stranger
	extra    atomic.Int64 // unpaid memory besides strangerCost

	survivesMove atomic.Bool

	// These are guarded by table.mu.
	closed bool
	cancel context.CancelFunc
	unpaid int64
	place  *list.Element // among the debtors, if unpaid is not 0
}

var epoch = time.Now()

func (t *Table) add(socket *arrival.Conn) *Conn {
	c := &Conn{Conn: socket, table: t}
	c.Shed = t.Shedder.Open(c.host().Unmap(), c.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	congestion.TuneForClient(c)
	c.limitKernelBuffers(strangerLimits)
	t.change(c, func() { t.open++ })
	return c
}

// Context returns a context that also ends when c is closed. Whatever serves c
// must use it: closing a socket frees nothing while a request still waits elsewhere.
// It may be called only once.
func (c *Conn) Context(parent context.Context) context.Context {
	ctx, cancel := context.WithCancel(parent)
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.cancel = cancel
	if c.closed {
		cancel()
	}
	return ctx
}

// Trust says that a request on c has just shown its client's rights. From then
// on, no number of strangers can push c out of the table.
func (c *Conn) Trust() {
	now := int64(max(time.Since(epoch), 1))
	if c.lastUsed.Swap(now) != 0 {
		return
	}
	t := c.table
	t.change(c, func() {
		t.trusted[c] = struct{}{}
		t.perHost[c.host()]++
		c.limitKernelBuffers(t.kernel.limits)
		if !t.kernel.isWatched {
			t.kernel.isWatched = true
			go t.watchKernel()
		}
	})
}

// SetSurvivesMove says whether the client is known to carry on if its address moves, even in the middle of a reply.
func (c *Conn) SetSurvivesMove(survives bool) { c.survivesMove.Store(survives) }

// SurvivesMove is false until SetSurvivesMove has said otherwise.
func (c *Conn) SurvivesMove() bool { return c.survivesMove.Load() }

// hold sets how much unpaid memory c holds, besides that of any connection.
func (c *Conn) hold(bytes int64) {
	if c.extra.Swap(bytes) != bytes {
		c.table.change(c, func() {})
	}
}

// Close closes the connection, and gives up its place.
func (c *Conn) Close() error {
	c.chargeForLeftovers()
	return c.close()
}

func (c *Conn) close() error {
	c.table.mu.Lock()
	c.table.remove(c)
	c.table.mu.Unlock()
	return c.Conn.Close()
}

// Reset is Close, but leaves no unsent bytes in the kernel for a client that will not take them.
func (c *Conn) Reset() {
	c.SetLinger(0)
	c.close()
}

func (c *Conn) host() netip.Addr { return c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() }

// change applies an edit that concerns c, and then closes connections until the
// table is within its limits again. Those may include c.
func (t *Table) change(c *Conn, edit func()) {
	var victims []*Conn
	t.mu.Lock()
	if !c.closed {
		edit()
		unpaid := c.extra.Load()
		if _, trusted := t.trusted[c]; !trusted {
			unpaid += strangerCost
		}
		t.setUnpaid(c, unpaid)
	}
	for victim := t.victim(); victim != nil; victim = t.victim() {
		t.remove(victim)
		victims = append(victims, victim)
	}
	t.mu.Unlock()

	for _, victim := range victims {
		closedConnections.WithLabelValues("crowded_out").Inc()
		victim.Reset()
	}
}

func (t *Table) setUnpaid(c *Conn, bytes int64) {
	if c.place != nil {
		class := &t.debtors[bits.Len64(uint64(c.unpaid))]
		class.unpaid -= c.unpaid
		class.conns.Remove(c.place)
		c.place = nil
	}
	if bytes > 0 {
		class := &t.debtors[bits.Len64(uint64(bytes))]
		class.unpaid += bytes
		c.place = class.conns.PushBack(c)
	}
	t.unpaid += bytes - c.unpaid
	c.unpaid = bytes
}

func (t *Table) remove(c *Conn) {
	if c.closed {
		return
	}
	c.closed = true
	t.open--
	t.setUnpaid(c, 0)
	if _, trusted := t.trusted[c]; trusted {
		delete(t.trusted, c)
		host := c.host()
		t.perHost[host]--
		if t.perHost[host] == 0 {
			delete(t.perHost, host)
		}
	}
	if c.cancel != nil {
		c.cancel()
	}
}

// victim returns the connection to close, or nil if the table is within its limits.
func (t *Table) victim() *Conn {
	switch {
	case len(t.trusted) > t.trustedLimit:
		return t.idlestOfBusiestHost()
	case t.open > t.limit || t.unpaid > maxUnpaid:
		return t.oldestOfHeaviestClass()
	}
	return nil
}

// oldestOfHeaviestClass picks a connection that an honest client is unlikely to
// own, since those are in debt only briefly. Always taking the oldest would let a
// few large headers flush out everybody at once. Always taking the largest would
// let many idle connections keep out anybody who needs a little more than they do.
func (t *Table) oldestOfHeaviestClass() *Conn {
	heaviest := &t.debtors[0]
	for i := range t.debtors {
		if t.debtors[i].unpaid > heaviest.unpaid {
			heaviest = &t.debtors[i]
		}
	}
	return heaviest.conns.Front().Value.(*Conn)
}

// idlestOfBusiestHost makes a host that opens too many connections lose its own.
func (t *Table) idlestOfBusiestHost() (idlest *Conn) {
	var busiest netip.Addr
	most := 0
	for host, count := range t.perHost {
		if count > most {
			busiest = host
			most = count
		}
	}
	for c := range t.trusted {
		if (idlest == nil || c.lastUsed.Load() < idlest.lastUsed.Load()) && c.host() == busiest {
			idlest = c
		}
	}
	return idlest
}
