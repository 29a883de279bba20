package floating

// ARP passes a firewall, and ends at the router. So members also send pings, and each
// says in its record how they fare. As with ARP, only one that does worse than another yields.
//
// Each member pings a floating address of another. It is behind a firewall if none answers,
// although one that answers a third member's pings does answer its ARP requests.
//
// Only an operator can know which side of a partition the clients are on, and may name check hosts
// there. A member that reaches one keeps its addresses, whatever else it hears or misses.

import (
	"errors"
	"net/netip"
	"slices"
)

var (
	errFiltered    = errors.New("a firewall seems to drop this front-end's packets: an address that answers the others' pings answers only its ARP requests")
	errFailedCheck = errors.New("no host of --floating-check answers this front-end's pings, and one answers another front-end's")
)

// echoes are what a member's pings have shown.
type echoes struct {
	peer        netip.Addr // a floating address that answers, or zero
	passesCheck bool
}

// pinging counts requests in a row, as hearing does.
type pinging struct {
	echoes
	peerUnanswered, checkUnanswered int
	filtered                        int // rises while the sign of a firewall is there, and falls while it is not
	failedAlone                     int // after which this member failed the check, and another passed it
}

// ping takes in the replies to the last pings, and sends the next. arpAnswers are those of the same interval.
func (m *member) ping(p pool, arpAnswers []neighbour) {
	var others []echoes
	for _, id := range m.able {
		if id != m.session.ID() {
			others = append(others, echoesIn(p.enrolments[id]))
		}
	}
	answered := m.host.takeEchoes()
	m.pingPeer(p, others, answered, arpAnswers)
	m.pingCheckHosts(p, others, answered)
}

func (m *member) pingPeer(p pool, others []echoes, answered []netip.Addr, arpAnswers []neighbour) {
	g := &m.pinging
	isPeer := func(addr netip.Addr) bool { return p.has(addr) && m.tenures[addr] == nil }
	g.peerUnanswered = inARow(g.peerUnanswered, !slices.Contains(answered, g.peer))
	if g.peerUnanswered > dropContactAfter || !isPeer(g.peer) {
		g.peer = netip.Addr{}
		if i := slices.IndexFunc(answered, isPeer); i >= 0 {
			g.peer, g.peerUnanswered = answered[i], 0
		}
	}
	if g.peer.IsValid() {
		g.filtered = 0
		m.host.ping(g.peer)
		return
	}

	for _, n := range m.addOneOf(nil, m.othersAddresses(p)) {
		m.host.ping(n.addr)
	}
	answersOnlyARP := false
	if i := slices.IndexFunc(others, func(e echoes) bool { return isPeer(e.peer) }); i >= 0 {
		proven := others[i].peer
		answersOnlyARP = slices.ContainsFunc(arpAnswers, func(n neighbour) bool { return n.addr == proven })
		m.host.ping(proven)
		m.host.ask([]neighbour{{addr: proven}})
	}
	// A member that has yielded stays so through one lost ARP reply.
	if answersOnlyARP {
		g.filtered = min(g.filtered+1, 2*deafAfter)
	} else {
		g.filtered = max(g.filtered-1, 0)
	}
}

func (m *member) pingCheckHosts(p pool, others []echoes, answered []netip.Addr) {
	g, hosts := &m.pinging, m.host.checkHosts
	if len(hosts) == 0 {
		return
	}
	wasAnswered := slices.ContainsFunc(hosts, func(host netip.Addr) bool { return slices.Contains(answered, host) && !p.has(host) })
	g.checkUnanswered = inARow(g.checkUnanswered, !wasAnswered)
	if wasAnswered || g.checkUnanswered > dropContactAfter {
		g.passesCheck = wasAnswered
	}
	anotherPasses := slices.ContainsFunc(others, func(e echoes) bool { return e.passesCheck })
	g.failedAlone = inARow(g.failedAlone, anotherPasses && !g.passesCheck)
	m.host.ping(hosts...)
}

// inARow counts one more time that something holds, or begins again.
func inARow(count int, holds bool) int {
	if holds {
		return count + 1
	}
	return 0
}

func (h *Host) ping(hosts ...netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network != nil {
		h.network.ping(hosts)
	}
}

func (h *Host) takeEchoes() []netip.Addr {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network == nil {
		return nil
	}
	return h.network.takeEchoes()
}
