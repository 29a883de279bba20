package shed

import (
	"maps"
	"net/netip"
	"time"
)

// A host may have nowhere else to go: its DNS name has one address, or its balancer hashes
// a port that it keeps. That shows only in its coming back, and it then gets a rest. But some
// connections come back by chance, so a rest is short at first, and grows each time.
// The more connections a host has, the likelier it is that those which arrive were shed by fellows. Its rests are that much shorter.
const (
	// A trial ends trialTime after the last of a host's connections was asked to leave.
	trialTime = 10 * time.Second
	// A host has failed its trial once this share of those have come back.
	returnShare = 0.75

	firstRest, longestRest = 2 * time.Second, time.Hour
	restGrowth             = 8
	largestCrowd           = 16
)

// hosts has those of which connections have lately been asked to leave.
type hosts map[netip.Addr]*host

type host struct {
	// These are of the present trial. left is 0 if there is none.
	left, returned       int
	crowd                int // its busy connections, when the last was asked to leave
	trialBegan, lastLeft time.Time

	rest      time.Duration
	restUntil time.Time
}

func (h *host) isOnTrial() bool { return h.left > 0 && time.Since(h.lastLeft) < trialTime }

func (all *hosts) noteLeaving(addr netip.Addr, crowd int) {
	if *all == nil {
		*all = hosts{}
	}
	h := (*all)[addr]
	if h == nil {
		h = new(host)
		(*all)[addr] = h
	}
	if h.left == 0 {
		h.trialBegan = time.Now()
	}
	h.left++
	h.crowd = min(crowd, largestCrowd)
	h.lastLeft = time.Now()
}

// noteArrival is for a connection that has become busy for the first time.
func (all hosts) noteArrival(addr netip.Addr, opened time.Time) {
	h := all[addr]
	if h == nil || !h.isOnTrial() || opened.Before(h.trialBegan) {
		return
	}
	h.returned++
	if float64(h.returned) >= returnShare*float64(h.left) {
		rest := min(max(restGrowth*h.rest, firstRest), longestRest)
		*h = host{rest: rest, restUntil: time.Now().Add(rest / time.Duration(h.crowd))}
		returnsTotal.Inc()
	}
}

func (all hosts) isResting(addr netip.Addr) bool {
	return all[addr] != nil && time.Now().Before(all[addr].restUntil)
}

// forgetOld forgets the hosts that have passed their trials, and those that have had none for long.
func (all hosts) forgetOld() {
	maps.DeleteFunc(all, func(_ netip.Addr, h *host) bool {
		if h.left > 0 {
			return !h.isOnTrial()
		}
		return time.Since(h.restUntil) > longestRest
	})
}
