package arrival

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A listener that has heard nothing for probeAfter sends a probe at each sweep.
	probeAfter = sweepInterval / 2
	// A probe with no answer for lostAfter counts as lost. Only near clients are probed.
	lostAfter    = 40 * time.Millisecond
	probeTimeout = 500 * time.Millisecond
	// Each searchInterval a client is probed at random, so that one who answers is known.
	searchInterval = time.Second
	// A machine becomes the witness by answering searchVolley probes at once. A firewall that rejects them
	// answers six, and then one a second. With such a witness every silence would look like a cut.
	searchVolley = 10
	// Up to maxSearches machines are asked at once while there is no witness, since some never answer.
	maxSearches = 4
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
// Only the kernel says whether a probe has been answered, so a process that is short of CPU finds
// no false cuts. Whatever ends the silence records the cut, before any request is dated. So no
// request can outrun the prober. A nil prober finds nothing.
type prober struct {
	watchdog *Watchdog
	send     func(client netip.AddrPort) (probe, error)

	// lastHeard counts from the watchdog's start.
	lastHeard atomic.Int64
	lastCut   atomic.Pointer[stop]

	mu sync.Mutex
	// witness is the client that has last answered a probe, if it is valid.
	witness    netip.AddrPort
	nextSearch time.Time
	// pending has the probes since lastHeard, the oldest first. timedOut counts the witness's
	// probes that have been taken out of it.
	pending  []sentProbe
	timedOut int
}

// A probe is one that has been sent. Neither method waits.
type probe interface {
	isAnswered() bool
	close()
}

// A volley is answered once all its probes have been. It holds those that have not.
type volley []probe

func (v *volley) isAnswered() bool {
	*v = slices.DeleteFunc(*v, func(p probe) bool {
		isAnswered := p.isAnswered()
		if isAnswered {
			p.close()
		}
		return isAnswered
	})
	return len(*v) == 0
}

func (v *volley) close() {
	for _, p := range *v {
		p.close()
	}
}

type sentProbe struct {
	probe
	client    netip.AddrPort
	at        time.Time
	toWitness bool
}

// sweep sends the probes that are due. anyClient may return the zero address.
func (p *prober) sweep(anyClient func() netip.AddrPort) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	lost := p.collect(now)
	silence := now.Sub(p.heardAt())
	if silence > longestProbed {
		p.witness = netip.AddrPort{}
		p.timedOut = 0
	}
	// The witness may have been switched off, and then another's answer shows that there is no cut.
	if (lost > 0 && p.witness.IsValid()) || !now.Before(p.nextSearch) {
		if client := anyClient(); client.IsValid() {
			p.nextSearch = now.Add(searchInterval)
			p.ask(client, false)
		}
	}
	if silence >= probeAfter && p.witness.IsValid() {
		p.ask(p.witness, true)
	}
}

// meet probes a client that has just connected, if a witness is wanted. A cut that begins before
// there is one looks like silence. Left to the next sweep, that would be any cut in the 50 ms after
// a listener's first connection, in which a whole job may connect. client may be the zero address.
func (p *prober) meet(client netip.AddrPort) {
	if p == nil || !client.IsValid() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.witness.IsValid() {
		return
	}
	isAsked := slices.ContainsFunc(p.pending, func(sent sentProbe) bool { return sent.client.Addr() == client.Addr() })
	if now := time.Now(); !now.Before(p.nextSearch) {
		p.nextSearch = now.Add(searchInterval)
		p.ask(client, false)
	} else if !isAsked && len(p.pending) < maxSearches {
		// Those that were asked may never answer. This must not put the sweep's search off, or a
		// machine that drops its probes, and keeps connecting, would keep all the others from being asked.
		p.ask(client, false)
	}
}

// ask needs p.mu. A probe that cannot be sent is not a lost one.
func (p *prober) ask(client netip.AddrPort, toWitness bool) {
	count := searchVolley
	if client.Addr() == p.witness.Addr() {
		count = 1
	}
	before := time.Now()
	var sent volley
	for range count {
		one, err := p.send(client)
		if err != nil {
			sent.close()
			return
		}
		sent = append(sent, one)
	}
	p.pending = append(p.pending, sentProbe{&sent, client, before, toWitness})
}

// collect takes in the answers, and returns how many of the witness's probes have been lost since
// the last. It needs p.mu.
func (p *prober) collect(now time.Time) (lost int) {
	lost = p.timedOut
	var pending []sentProbe
	for _, sent := range p.pending {
		age := now.Sub(sent.at)
		if sent.isAnswered() {
			p.endSilence(sent.at, lost)
			p.witness = sent.client
			closeAll(append(pending, sent))
			pending, lost = nil, 0
			continue
		}
		isLost := sent.toWitness && age >= lostAfter
		if isLost {
			lost++
		}
		if age < probeTimeout {
			pending = append(pending, sent)
			continue
		}
		sent.close()
		if isLost {
			p.timedOut++
		}
	}
	p.pending = pending
	return lost
}

func closeAll(probes []sentProbe) {
	for _, sent := range probes {
		sent.close()
	}
}

func (p *prober) heardAt() time.Time { return p.watchdog.start.Add(time.Duration(p.lastHeard.Load())) }

// noteBytes says that some have just been read from a client.
func (p *prober) noteBytes() {
	if p == nil || time.Since(p.heardAt()) < lifeResolution {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.endSilence(now, p.collect(now))
	for i := range p.pending {
		p.pending[i].toWitness = false // Their loss no longer counts, but an answer still names a witness.
	}
}

// endSilence says that a client was heard at the given time, or later. It needs p.mu.
func (p *prober) endSilence(heard time.Time, lostProbes int) {
	if lostProbes >= 2 {
		now := time.Now()
		cut := stop{woke: now, length: now.Sub(p.heardAt())}
		p.watchdog.noteCutFromClients(cut)
		p.lastCut.Store(&cut)
		// A witness that has gone for good must not make every silence a cut.
		p.witness = netip.AddrPort{}
		p.nextSearch = now
	}
	p.timedOut = 0
	p.lastHeard.Store(int64(later(heard, p.heardAt()).Sub(p.watchdog.start)))
}

// rest says that the listener has no connections left, and so no sweeps.
func (p *prober) rest() {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	closeAll(p.pending)
	p.pending = nil
	p.timedOut = 0
	p.witness = netip.AddrPort{}
	p.nextSearch = time.Time{}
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

// A knock is a socket that tries to connect to the port that a client's own connection comes from. Nothing
// listens there, so its kernel refuses, unless a firewall drops the packet. That needs no privilege.
type knock int

func sendKnock(client netip.AddrPort) (probe, error) {
	addr, port := client.Addr().Unmap(), int(client.Port())
	family := unix.AF_INET6
	var to unix.Sockaddr = &unix.SockaddrInet6{Addr: addr.As16(), Port: port}
	if addr.Is4() {
		family = unix.AF_INET
		to = &unix.SockaddrInet4{Addr: addr.As4(), Port: port}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// Any other failure, such as the lack of a route while a link is down, makes it a lost probe.
	if err := unix.Connect(fd, to); err == unix.EADDRNOTAVAIL || err == unix.ENOBUFS {
		unix.Close(fd)
		return nil, err
	}
	return knock(fd), nil
}

// isAnswered reports a refusal only once, since the kernel then forgets it.
func (k knock) isAnswered() bool {
	if failure, err := unix.GetsockoptInt(int(k), unix.SOL_SOCKET, unix.SO_ERROR); err == nil && failure == int(unix.ECONNREFUSED) {
		return true
	}
	_, notConnected := unix.Getpeername(int(k))
	return notConnected == nil
}

func (k knock) close() { unix.Close(int(k)) }

// remotePeer returns the address of a connection's client, or the zero one if it is on this machine.
func remotePeer(c *net.TCPConn) netip.AddrPort {
	local, isLocalKnown := c.LocalAddr().(*net.TCPAddr)
	peer, isPeerKnown := c.RemoteAddr().(*net.TCPAddr)
	if !isLocalKnown || !isPeerKnown || peer.IP.IsLoopback() || peer.IP.Equal(local.IP) {
		return netip.AddrPort{}
	}
	return peer.AddrPort()
}
