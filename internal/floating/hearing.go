package floating

// A port can be cut off from the clients and keep its carrier, as when its VLAN is wrong. Silence
// does not show that, since there may be nobody to hear. So each member looks for a neighbour
// that answers its ARP requests, and names that contact in its record. The others ask it too.
//
// When a switch's uplink fails, the front-ends on it go on hearing each other, and perhaps the
// switch. So a client is the best contact, and a floating address the worst. A member is deaf if
// it cannot find as good a contact as another member has. So if all are cut off, none is deaf.
//
// A router that leads to a client counts as that client. Otherwise a member that was cut off
// with one client would outdo those that reach all the others through the router.

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	askInterval = 350 * time.Millisecond
	// Silence is counted in requests, so that a member whose rounds are slow blames nobody.
	// A contact that has gone is dropped well before the others take themselves for deaf.
	dropContactAfter = 3
	deafAfter        = 8
	maxRecentClients = 16
)

var errDeaf = errors.New("this front-end gets no answer from hosts on the clients' network that answer other front-ends")

// A neighbour is a host on the clients' network.
type neighbour struct {
	addr netip.Addr
	mac  net.HardwareAddr // nil if it is not known
}

// A worth says how much a host's answer shows about the way to the clients.
type worth uint8

const (
	noWorth worth = iota
	floatingWorth
	otherHostWorth
	clientWorth
)

type contact struct {
	addr  netip.Addr
	worth worth
}

type hearing struct {
	contact    contact // zero if there is none
	mac        net.HardwareAddr
	lastAsked  time.Time
	unanswered int // requests in a row, to the contact
	outdone    int // requests in a row, after which another member had a better contact
}

// listen takes in the answers to the last requests, and sends the next.
func (m *member) listen(p pool) {
	h := &m.hearing
	if time.Since(h.lastAsked) < askInterval {
		return
	}
	h.lastAsked = time.Now()
	h.unanswered++
	if h.unanswered > dropContactAfter {
		h.contact = contact{}
	}
	others, clients := m.othersContacts(p), m.host.waysToClients()
	worthOf := func(addr netip.Addr) worth {
		switch {
		case p.has(addr):
			return floatingWorth
		case slices.Contains(clients, addr) || slices.Contains(others, contact{addr, clientWorth}):
			return clientWorth
		}
		return otherHostWorth
	}
	answers := m.host.takeAnswers()
	for _, n := range answers {
		if worth := worthOf(n.addr); worth > h.contact.worth {
			h.contact = contact{n.addr, worth}
		}
		if n.addr == h.contact.addr {
			h.mac, h.unanswered = n.mac, 0
		}
	}

	var better []neighbour
	for _, c := range others {
		if c.worth > h.contact.worth {
			better = append(better, neighbour{addr: c.addr})
		}
	}
	h.outdone = inARow(h.outdone, better != nil)
	m.ping(p, answers)
	m.cutOff.Store(new(m.whyCutOff()))

	asked := m.addOneOf(nil, better)
	if h.contact.worth == noWorth {
		asked = m.addOneOf(asked, m.othersAddresses(p))
	} else {
		asked = append(asked, neighbour{h.contact.addr, h.mac})
	}
	if h.contact.worth < clientWorth {
		isNoBetter := func(n neighbour) bool { return worthOf(n.addr) <= h.contact.worth }
		asked = m.addOneOf(asked, slices.DeleteFunc(m.host.neighbours(), isNoBetter))
	}
	m.host.ask(asked)
}

// whyCutOff returns why another member is better placed to serve the clients, or nil.
func (m *member) whyCutOff() error {
	switch {
	case m.pinging.passesCheck:
		return nil
	case m.pinging.failedAlone > deafAfter:
		return errFailedCheck
	case m.hearing.outdone > deafAfter:
		return errDeaf
	case m.pinging.filtered > deafAfter:
		return errFiltered
	}
	return nil
}

// othersContacts leaves out this machine's own addresses, from which it could get no answer.
func (m *member) othersContacts(p pool) (contacts []contact) {
	for _, id := range m.able {
		c := contactIn(p.enrolments[id])
		if id != m.session.ID() && c.worth != noWorth && m.tenures[c.addr] == nil && !m.host.hasFixed(c.addr) {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

func (m *member) othersAddresses(p pool) (others []neighbour) {
	for _, c := range p.claims {
		if c.holder != m.session.ID() && c.holder != 0 {
			others = append(others, neighbour{addr: c.addr})
		}
	}
	return others
}

func (m *member) addOneOf(list, candidates []neighbour) []neighbour {
	if len(candidates) == 0 {
		return list
	}
	return append(list, candidates[m.session.Random()%uint64(len(candidates))])
}

func (h *Host) neighbours() []neighbour {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network == nil {
		return nil
	}
	return h.network.neighbours()
}

func (h *Host) ask(neighbours []neighbour) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network != nil {
		h.network.ask(neighbours)
	}
}

func (h *Host) takeAnswers() []neighbour {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network == nil {
		return nil
	}
	return h.network.takeAnswers()
}

func (h *Host) hasFixed(addr netip.Addr) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.network != nil && h.network.hasFixed(addr)
}

// noteClient needs h.mu.
func (h *Host) noteClient(addr netip.Addr) {
	if !slices.Contains(h.clients, addr) {
		h.clients = append(h.clients[max(0, len(h.clients)-maxRecentClients+1):], addr)
	}
}

// waysToClients returns the recent clients, with routers in place of those that are beyond them.
func (h *Host) waysToClients() (hops []netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network == nil {
		return nil
	}
	for _, client := range h.clients {
		hops = append(hops, h.network.nextHop(client))
	}
	return hops
}
