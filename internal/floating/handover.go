package floating

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"shoal/internal/cluster"
)

// A front-end that is slow hands over some of its addresses: see package shed. It first says in its record as a member
// that it declines more, or its heir would even the shares at once. The others then leave it out of their spread.
//
// A move resets connections. NFS clients send their calls again, but an S3 client need not. With no fault, that
// must not happen to it. So neither a hand-over nor the evening of the shares afterwards moves an address that has one.

const (
	// declineFor is how long after its last hand-over a front-end takes its share again.
	declineFor = time.Minute
	// handOverLimit ends a hand-over that has not come about.
	handOverLimit = 5 * time.Second
)

// handOvers are under the host's lock.
type handOvers struct {
	askedAt    map[netip.Addr]time.Time
	lastAt     time.Time
	hasHeirs   bool // as of the last round
	sparedPort uint16
}

// Spare names the port whose connections no hand-over may break.
func (h *Host) Spare(port uint16) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.handOvers.sparedPort = port
}

func (h *Host) isSpared(addr netip.Addr) bool {
	flows := h.flows()[addr]
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(flows, func(f flow) bool { return f.port == h.handOvers.sparedPort })
}

// CanHandOver reports whether this front-end answers at a floating address, and another would take it.
func (h *Host) CanHandOver(addr netip.Addr) bool {
	if h.isSpared(addr) {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	_, isRaised := h.raised[addr]
	return isRaised && h.handOvers.hasHeirs
}

// HandOver gives an address to another front-end, if one will take it.
func (h *Host) HandOver(addr netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.handOvers.askedAt == nil {
		h.handOvers.askedAt = map[netip.Addr]time.Time{}
	}
	h.handOvers.lastAt = time.Now()
	h.handOvers.askedAt[addr] = h.handOvers.lastAt
}

func (h *Host) declines() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.handOvers.lastAt) < declineFor
}

// unwanted returns the addresses that are to be handed over.
func (h *Host) unwanted(hasHeirs bool) []netip.Addr {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.handOvers.hasHeirs = hasHeirs
	maps.DeleteFunc(h.handOvers.askedAt, func(_ netip.Addr, at time.Time) bool { return time.Since(at) > handOverLimit })
	return slices.Collect(maps.Keys(h.handOvers.askedAt))
}

// mustStay reports whether an address that this session would give away has to wait for some connections to end.
// It need not if front-ends have come or gone since the last hand-over.
func (m *member) mustStay(addr netip.Addr) bool {
	return m.declineSeen.After(m.ableSince) && m.host.isSpared(addr)
}

// plan returns who should hold each address.
func (m *member) plan(p pool) []cluster.SessionID {
	self := m.session.ID()
	takers := slices.DeleteFunc(slices.Clone(m.able), func(id cluster.SessionID) bool { return declinesIn(p.enrolments[id]) })
	candidates := slices.DeleteFunc(slices.Clone(takers), func(id cluster.SessionID) bool { return id == self })
	// All must work out the same spread, or each might leave a dead holder's address to another.
	if slices.ContainsFunc(m.able, func(id cluster.SessionID) bool { return isOfEarlierBuild(p.enrolments[id]) }) {
		takers, candidates = nil, nil
	}
	unwanted := m.host.unwanted(len(candidates) > 0 && time.Since(m.ableSince) >= settleTime)
	if len(takers) == 0 || len(takers) == len(m.able) {
		return spread(p.claims, m.able)
	}

	m.declineSeen = time.Now()
	isKept := func(c claim) bool { return declinesIn(p.enrolments[c.holder]) && slices.Contains(m.able, c.holder) }
	others := spread(slices.DeleteFunc(slices.Clone(p.claims), isKept), takers)
	shares := map[cluster.SessionID]int{}
	for _, heir := range others {
		shares[heir]++
	}
	// Several front-ends may hand over at once, and should not all pick the same heir.
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	heirs := make([]cluster.SessionID, len(p.claims))
	for i, c := range p.claims {
		switch {
		case !isKept(c):
			heirs[i], others = others[0], others[1:]
		case c.holder == self && len(candidates) > 0 && slices.Contains(unwanted, c.addr):
			heirs[i] = slices.MinFunc(candidates, func(a, b cluster.SessionID) int { return shares[a] - shares[b] })
			shares[heirs[i]]++
		default:
			heirs[i] = c.holder
		}
	}
	return heirs
}
