package floating

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"shoal/internal/cluster"
)

// A front-end that is slow hands over some of its addresses: see package shed. It first says in its record as a member
// that it declines more, or its heir would even the shares at once. The others then leave it out of their spread.
//
// A move resets connections. Linux's NFS client sends its calls again, but an S3 client need not, and libnfs may hang.
// With no fault that must not happen to them. So neither a hand-over nor the evening of the shares afterwards moves an
// address, unless each of its connections is known to survive that.
//
// The kernel is asked too, since it also knows the connections of other ports, those that have yet to be accepted, and those
// that are closed but still sending. A client may connect just after that. So the address is lowered, after which no handshake can end,
// and the kernel is asked once more. If it now has any in doubt, the address is raised again. TCP makes up for what was dropped meanwhile.

const (
	// declineFor is how long after its last hand-over a front-end takes its share again.
	declineFor = time.Minute
	// handOverLimit ends a hand-over that has not come about.
	handOverLimit = 5 * time.Second
)

// handOvers are under the host's lock.
type handOvers struct {
	askedAt  map[netip.Addr]time.Time
	lastAt   time.Time
	hasHeirs bool // as of the last round
}

// survivors returns the flows of an address whose clients would carry on if it moved, and whether it has no others.
func (h *Host) survivors(addr netip.Addr) (flows map[flow]bool, areAll bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forgetClosed()
	flows = map[flow]bool{}
	for c := range h.conns {
		local := endpoint(c.LocalAddr())
		if local.Addr() != addr {
			continue
		}
		if !c.SurvivesMove() {
			return nil, false
		}
		flows[flow{endpoint(c.RemoteAddr()), local.Port()}] = true
	}
	return flows, true
}

// isHarmless reports whether a move would now break only connections that survive it.
func (h *Host) isHarmless(addr netip.Addr) (bool, error) {
	survivors, areAll := h.survivors(addr)
	if !areAll {
		return false, nil
	}
	open, err := h.kernelFlows(addr)
	return err == nil && !slices.ContainsFunc(open, func(f flow) bool { return !survivors[f] }), err
}

// lowerIfHarmless reports whether an address may move, and if so leaves it lowered. Its claim must have been read after asOf.
// One that a doubt has lowered still has its connections.
func (h *Host) lowerIfHarmless(addr netip.Addr, asOf time.Time) (bool, error) {
	wasRaised := h.answers(addr)
	isHarmless, err := h.isHarmless(addr)
	if !isHarmless || !wasRaised {
		return isHarmless, err
	}
	h.lower(addr)
	if isHarmless, err = h.isHarmless(addr); isHarmless {
		return true, nil
	}
	return false, cmp.Or(err, h.raise(addr, asOf))
}

func (h *Host) kernelFlows(addr netip.Addr) ([]flow, error) {
	h.mu.Lock()
	n := h.network
	h.mu.Unlock()
	if n == nil {
		return nil, net.ErrClosed
	}
	return n.flows(addr) // That may take a while, and the other addresses must be renewed meanwhile.
}

// CanHandOver reports whether this front-end answers at a floating address, its clients would survive a move, and another would take it.
func (h *Host) CanHandOver(addr netip.Addr) bool {
	isHarmless, err := h.isHarmless(addr)
	if err != nil {
		h.logger.Warn("cannot hand over a floating address", "err", err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	_, isRaised := h.raised[addr]
	return isHarmless && isRaised && h.handOvers.hasHeirs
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

// KeepAway puts off the return of any addresses that have been handed over, as another hand-over would.
func (h *Host) KeepAway() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.handOvers.lastAt) < declineFor {
		h.handOvers.lastAt = time.Now()
	}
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

// movesByChoice is false if front-ends have come or gone since the last hand-over. Any address may then move.
func (m *member) movesByChoice() bool { return m.declineSeen.After(m.ableSince) }

// isGoing reports whether an address has been vacated for an heir.
func (m *member) isGoing(addr netip.Addr) bool {
	t := m.tenures[addr]
	return t != nil && !t.lowered.IsZero()
}

// mayPart reports whether an address that this session wants to give away may go now. If so, it may have been lowered.
func (m *member) mayPart(addr netip.Addr) (bool, error) {
	if !m.movesByChoice() || m.isGoing(addr) {
		return true, nil
	}
	return m.host.lowerIfHarmless(addr, m.termBegan)
}

// substitute changes a plan, so that this session evens the shares with addresses that can move. The spread always
// picks the same ones, and an S3 client may keep those here for ever. Only a holder gives, so the others need not agree.
func (m *member) substitute(claims []claim, heirs []cluster.SessionID) {
	if !m.movesByChoice() || m.namedDecline {
		return
	}
	self := m.session.ID()
	canMove := func(addr netip.Addr) bool {
		isHarmless, _ := m.host.isHarmless(addr) // mayPart reports a failure.
		return isHarmless
	}
	swap := func(i int, suits func(netip.Addr) bool) bool {
		for j, c := range claims {
			if c.holder == self && heirs[j] == self && suits(c.addr) {
				heirs[i], heirs[j] = self, heirs[i]
				return true
			}
		}
		return false
	}
	for i, heir := range slices.Clone(heirs) {
		c := claims[i]
		if c.holder == self && heir != self && !m.isGoing(c.addr) && !swap(i, m.isGoing) && !canMove(c.addr) {
			swap(i, canMove)
		}
	}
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
