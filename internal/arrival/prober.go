package arrival

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A listener that has heard nothing for probeAfter sends a probe at each sweep.
	probeAfter = sweepInterval / 2
	// A probe with no answer for lostAfter counts as lost. Only near clients are probed.
	lostAfter    = 40 * time.Millisecond
	probeTimeout = 500 * time.Millisecond
	// Each searchInterval a client is probed at random, so that one who answers is known.
	searchInterval = time.Second
	// A silence of longestProbed is left to the keep-alives, which can tell whose it is.
	longestProbed = 2 * time.Second
)

// A prober finds out that a listener was cut off from its clients, when that was too brief for
// any keep-alive to be missed. Linux sends those at most once a second. A request that was lost
// in such a cut, and given up, is retransmitted afterwards, and looks just like a new one.
//
// A busy listener hears its clients all the time. A quiet one cannot tell silence from a cut, so
// it asks a client that is known to answer. If two probes in a row are lost, and nothing else is
// heard meanwhile, the whole silence counts as a cut.
//
// Whatever ends the silence records the cut, before any request is dated. So no request can
// outrun the prober. A nil prober finds nothing.
type prober struct {
	watchdog *Watchdog
	// answers sends a probe, and waits for its outcome.
	answers func(netip.AddrPort) bool

	// lastHeard counts from the watchdog's start.
	lastHeard atomic.Int64
	lastCut   atomic.Pointer[stop]

	mu sync.Mutex
	// witness is the client that has last answered a probe, if it is valid.
	witness netip.AddrPort
	// unanswered counts the probes of the witness since lastHeard.
	unanswered  int
	secondProbe time.Time
	nextSearch  time.Time
}

// sweep sends the probes that are due. anyClient may return the zero address.
func (p *prober) sweep(anyClient func() netip.AddrPort) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	silence := now.Sub(p.heardAt())
	if silence > longestProbed {
		p.witness, p.unanswered = netip.AddrPort{}, 0
	}
	// The witness may have been switched off, and then another's answer shows that there is no cut.
	if p.unanswered > 0 || !now.Before(p.nextSearch) {
		if client := anyClient(); client.IsValid() {
			p.nextSearch = now.Add(searchInterval)
			go p.probe(client)
		}
	}
	if silence < probeAfter || !p.witness.IsValid() {
		return
	}
	p.unanswered++
	if p.unanswered == 2 {
		p.secondProbe = now
	}
	go p.probe(p.witness)
}

func (p *prober) heardAt() time.Time { return p.watchdog.start.Add(time.Duration(p.lastHeard.Load())) }

func (p *prober) probe(client netip.AddrPort) {
	if !p.answers(client) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endSilence()
	p.witness = client
}

// noteBytes says that some have just been read from a client.
func (p *prober) noteBytes() {
	if p == nil || time.Since(p.heardAt()) < lifeResolution {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endSilence()
}

// endSilence needs p.mu.
func (p *prober) endSilence() {
	now := time.Now()
	// The sweeps end with the last connection, so unanswered may be from long ago.
	silence := now.Sub(p.heardAt())
	if p.unanswered >= 2 && now.Sub(p.secondProbe) >= lostAfter && silence < 2*longestProbed {
		cut := stop{woke: now, length: silence}
		p.watchdog.noteCutFromClients(cut)
		p.lastCut.Store(&cut)
		// A witness that has gone for good must not make every silence a cut.
		p.witness, p.nextSearch = netip.AddrPort{}, now
	}
	p.unanswered = 0
	p.lastHeard.Store(int64(now.Sub(p.watchdog.start)))
}

// warn tells a history of the latest cut.
func (p *prober) warn(h *history) {
	if p == nil {
		return
	}
	if cut := p.lastCut.Load(); cut != nil {
		h.sawCut(*cut)
	}
}

// knock tries to connect to the port that a client's own connection comes from. Nothing listens
// there, so its kernel refuses, unless a firewall drops the packet. That needs no privilege.
func knock(client netip.AddrPort) (isAnswered bool) {
	c, err := net.DialTimeout("tcp", client.String(), probeTimeout)
	if err == nil {
		c.Close()
	}
	return err == nil || errors.Is(err, syscall.ECONNREFUSED)
}

// remotePeer returns the address of a connection's client, or the zero one if it is on this machine.
func remotePeer(c *net.TCPConn) netip.AddrPort {
	local, isLocalKnown := c.LocalAddr().(*net.TCPAddr)
	peer, isPeerKnown := c.RemoteAddr().(*net.TCPAddr)
	if !isLocalKnown || !isPeerKnown || peer.IP.IsLoopback() || peer.IP.Equal(local.IP) {
		return netip.AddrPort{}
	}
	return peer.AddrPort()
}
