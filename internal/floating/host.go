package floating

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// renewInterval is how often the kernel is told to keep an address: see lifetime.
const renewInterval = 400 * time.Millisecond

var errDoubt = errors.New("the claim must be read again")

// A network is a machine's attachment to the clients' network.
type network interface {
	// check returns why clients cannot be reached, or nil.
	check() error
	// raise makes the machine answer at an address, for lifetime from now.
	raise(netip.Addr) error
	lower(netip.Addr) error
	// flows returns the connections to an address that a move would break, whether or not this process has them.
	flows(netip.Addr) ([]flow, error)
	// announce draws an address's traffic here, and prompts the clients of some
	// flows to find out whether their connections still exist.
	announce(netip.Addr, []flow) error
	// neighbours returns the hosts that the machine has lately talked to.
	neighbours() []neighbour
	// nextHop returns the router that leads to a host, or that host if it takes none.
	nextHop(netip.Addr) netip.Addr
	// ask sends ARP requests. takeAnswers returns who has replied since it was last called.
	ask([]neighbour)
	takeAnswers() []neighbour
	// ping and takeEchoes do the same with ICMP.
	ping([]netip.Addr)
	takeEchoes() []netip.Addr
	// hasFixed reports whether an address is one of the machine's own that do not float.
	hasFixed(netip.Addr) bool
	close()
}

// A Conn is a client's TCP connection.
type Conn interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
	// SurvivesMove reports whether its client is known to carry on after a reset at any moment.
	SurvivesMove() bool
}

// A Host is what outlives a front-end's sessions: the addresses at which its
// machine answers, and the connections to them. It never waits for the media,
// so it can fall silent when they are out of reach.
type Host struct {
	logger     *slog.Logger
	checkHosts []netip.Addr

	mu      sync.Mutex
	network network                  // nil once closed
	raised  map[netip.Addr]time.Time // when each was last renewed
	conns   map[Conn]struct{}
	clients []netip.Addr // the last few that have connected
	kept    int          // of conns, when the closed ones were last forgotten
	vouched time.Time    // when the front-end was last known to be sound
	doubted time.Time    // and when last not

	handOvers handOvers
}

func newHost(n network, logger *slog.Logger) *Host {
	return &Host{logger: logger, network: n, raised: map[netip.Addr]time.Time{}, conns: map[Conn]struct{}{}}
}

// Close stops answering at any floating address, at once and for good. Call it
// before closing listeners or connections: see the package's comment.
func (h *Host) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network != nil {
		h.doubt(net.ErrClosed)
		h.network.close()
		h.network = nil
	}
}

// Track tells the host of a new connection, which it closes if its address moves.
// It reports whether that is a floating address.
func (h *Host) Track(c Conn) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	// A session forgets closed connections in each round. But clients also come, and
	// are turned away, for as long as there is no session.
	const slack = 100
	if len(h.conns) > 2*h.kept+slack {
		h.forgetClosed()
	}
	h.conns[c] = struct{}{}
	h.noteClient(endpoint(c.RemoteAddr()).Addr())
	_, floats := h.raised[endpoint(c.LocalAddr()).Addr()]
	return floats
}

// vouch keeps the addresses up, unless there is trouble or the last call was too long ago.
func (h *Host) vouch(trouble error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network == nil {
		return
	}
	if trouble == nil {
		trouble = h.network.check()
	}
	if trouble != nil {
		h.doubt(trouble)
		return
	}
	h.noticePause()
	h.vouched = time.Now()
	for addr, renewed := range h.raised {
		if time.Since(renewed) >= renewInterval {
			if err := h.renew(addr); err != nil {
				h.doubt(err)
			}
		}
	}
}

func (h *Host) noticePause() {
	if time.Since(h.vouched) > lapseAfter {
		h.doubt(errPaused)
	}
}

// doubt lowers every address, until a new term has begun and its claim has been read again.
func (h *Host) doubt(reason error) {
	if len(h.raised) > 0 && reason != net.ErrClosed {
		h.logger.Warn("no longer answering at the floating addresses", "reason", reason)
		lapses.Inc()
	}
	for addr := range h.raised {
		h.lowerLocked(addr)
	}
	h.doubted = time.Now()
}

// standing returns for how long the front-end has been sound without a break,
// and how long ago it last was.
func (h *Host) standing() (steady, ailing time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.noticePause()
	return h.vouched.Sub(h.doubted), time.Since(h.vouched)
}

// isSoundSince reports whether the front-end has been sound without a break since t.
func (h *Host) isSoundSince(t time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.trusts(t)
}

// trusts reports whether a claim that was read after asOf still counts.
func (h *Host) trusts(asOf time.Time) bool {
	h.noticePause()
	return h.network != nil && asOf.After(h.doubted) && !h.vouched.Before(h.doubted)
}

// raise answers at an address, on the strength of a claim that was read after asOf.
func (h *Host) raise(addr netip.Addr, asOf time.Time) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.trusts(asOf) {
		return errDoubt
	}
	return h.renew(addr)
}

func (h *Host) renew(addr netip.Addr) error {
	err := h.network.raise(addr)
	if err == nil {
		h.raised[addr] = time.Now()
		held.Set(float64(len(h.raised)))
	}
	return err
}

func (h *Host) answers(addr netip.Addr) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, ok := h.raised[addr]
	return ok
}

func (h *Host) announce(addr netip.Addr, flows []flow, asOf time.Time) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.trusts(asOf) {
		return errDoubt
	}
	return h.network.announce(addr, flows)
}

func (h *Host) lower(addr netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lowerLocked(addr)
}

func (h *Host) lowerLocked(addr netip.Addr) {
	if _, ok := h.raised[addr]; !ok {
		return
	}
	delete(h.raised, addr)
	held.Set(float64(len(h.raised)))
	if err := h.network.lower(addr); err != nil {
		h.logger.Warn("cannot remove a floating address; it will expire", "address", addr, "err", err)
	}
}

// flows returns the open connections by their local address, and forgets the others.
func (h *Host) flows() map[netip.Addr][]flow {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forgetClosed()
	flows := make(map[netip.Addr][]flow)
	for c := range h.conns {
		local := endpoint(c.LocalAddr())
		flows[local.Addr()] = append(flows[local.Addr()], flow{endpoint(c.RemoteAddr()), local.Port()})
	}
	return flows
}

func (h *Host) forgetClosed() {
	for c := range h.conns {
		if raw, err := c.SyscallConn(); err != nil || raw.Control(func(uintptr) {}) != nil {
			delete(h.conns, c)
		}
	}
	h.kept = len(h.conns)
}

// hangUp ends the connections to an address, and leaves no socket lingering.
func (h *Host) hangUp(addr netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for c := range h.conns {
		if endpoint(c.LocalAddr()).Addr() == addr {
			c.SetLinger(0)
			c.Close()
			delete(h.conns, c)
		}
	}
}

func endpoint(a net.Addr) netip.AddrPort {
	e := a.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(e.Addr().Unmap(), e.Port())
}
