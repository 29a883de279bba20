package shed

import (
	"maps"
	"net/netip"
	"slices"
	"time"
)

// A front-end whose connections are slow need not be the cause. It is if it moves nearly as much as it has ever lately done.
// Otherwise it has shown that it can do more, and is given the benefit of the doubt:
//
//   - Connections of a few hosts do not count while they wait for their clients to send or take bytes.
//   - While most fellows are idle there is nothing to compare with. Its last clients may well wait for enclosures,
//     so it keeps them, unless it is short of processor time.
//
// It would be simpler never to count a wait for a client. But behind a slow link of its own, that is all that a front-end sees.
const (
	// A front-end is flat out at flatOutShare of its peak rate, which fades over peakMemory.
	flatOutShare = 0.7
	peakMemory   = 30 * time.Second
	// It is starved if starvedShare of the processor time that it wants is withheld.
	starvedShare = 0.4
	// Whom a connection waits for is averaged over clientLooks looks.
	clientLooks = 4
	// If more than fewHosts seem slow at once, the fault is more likely in the link that they share.
	fewHosts = 3
)

// A blame has the signs of whose fault a load is.
type blame struct {
	isFlatOut bool
	excused   float64 // of the busy connections
}

// countBusy also looks at whom each connection waits for.
func (s *Shedder) countBusy() (busy, excused float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	byHost := map[netip.Addr]float64{}
	for c := range s.busy {
		awaited := float64(min(c.awaited.Load(), 1))
		c.clientsShare += (awaited - c.clientsShare) / clientLooks
		byHost[c.host] += c.clientsShare
	}
	shares := slices.Sorted(maps.Values(byHost))
	for _, share := range shares[max(len(shares)-fewHosts, 0):] {
		excused += share
	}
	return float64(len(s.busy)), excused
}

func (l Load) isStarved() bool { return l.Withheld >= starvedShare }

// judge holds only the front-end's own part of the load against it. Its fellows' loads count in full, so it errs towards keeping its clients.
func (own datedLoad) judge(fellows []Report) verdict {
	if own.isFlatOut {
		return judge(own.Load, fellows)
	}
	if v := judge(Load{Busy: own.Busy - own.excused, Rate: own.Rate}, fellows); v.usual.isFull() || own.isStarved() {
		return v
	}
	return verdict{}
}
