package shed

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"
)

// An NFS mount knows one address, so it can leave only together with that. A move stops all the address's clients
// for about a second. So it is made only when the front-end is slow, and never just because the others have finished.

const (
	// An address moves only if its clients would then be worthBy times quicker. One that is busy enough to make any front-end slow stays.
	worthBy = 1.25
	// partingLimit is how long an address waits for the answers to its calls.
	partingLimit = 3 * time.Second
	// moveTime is about how long it then takes for its clients to show in its heir's load.
	moveTime = 2 * time.Second
)

// Addresses are the floating ones.
type Addresses interface {
	// CanHandOver reports whether an address is here, and another front-end would take it.
	CanHandOver(netip.Addr) bool
	// HandOver begins its move.
	HandOver(netip.Addr)
	// KeepAway puts off the return of those that have been handed over.
	KeepAway()
}

// tiedByAddress returns the busy connections of each address, or nil for one that has any that a move would harm. It needs s.mu.
func (s *Shedder) tiedByAddress() map[netip.Addr][]*Conn {
	tied := map[netip.Addr][]*Conn{}
	for c := range s.busy {
		conns, isKnown := tied[c.local]
		if !c.leavesBy(WithAddress) || isKnown && conns == nil {
			tied[c.local] = nil
		} else {
			tied[c.local] = append(conns, c)
		}
	}
	return tied
}

// chooseAddresses picks those that are to go, with up to limit connections, and returns how many they have.
func (s *Shedder) chooseAddresses(own Load, v verdict, limit int) (chosen int) {
	s.mu.Lock()
	tied := s.tiedByAddress()
	s.mu.Unlock()
	busiestFirst := func(a, b netip.Addr) int { return cmp.Or(len(tied[b])-len(tied[a]), a.Compare(b)) }
	for _, addr := range slices.SortedFunc(maps.Keys(tied), busiestFirst) {
		count := len(tied[addr])
		heir := Load{Busy: v.usual.Busy + float64(count), Rate: v.usual.Rate}
		isWorthIt := count > 0 && worthBy*heir.pace() < own.pace()
		if isWorthIt && chosen+count <= limit && s.Addresses.CanHandOver(addr) {
			s.parting[addr] = time.Now()
			chosen += count
			if !v.isWeak {
				own.Busy -= float64(count)
			}
		}
	}
	return chosen
}

// part stops the connections of the addresses that are to go. It hands each one over once its calls have been answered,
// so that no client has to send again what has taken effect.
func (s *Shedder) part() {
	isBusy := map[netip.Addr]bool{}
	s.mu.Lock()
	for c := range s.busy {
		if _, isParting := s.parting[c.local]; isParting {
			isBusy[c.local] = true
			if c.leavesBy(WithAddress) && !c.IsLeaving() {
				c.leave()
			}
		}
	}
	s.mu.Unlock()
	for addr, since := range s.parting {
		if !isBusy[addr] || time.Since(since) > partingLimit {
			delete(s.parting, addr)
			s.Addresses.HandOver(addr)
		}
	}
	s.dueAt = time.Now().Add(moveTime)
}
