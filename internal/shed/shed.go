// Package shed moves clients off a front-end that is far behind its fellows.
//
// A checkpoint ends with its last writer. A front-end with a slow link, too little processor time or
// too many clients would set that moment while the others stand idle. But any front-end can serve any client.
//
// So each one publishes its Load in its heartbeats, and sets it against the others'. The load counts
// connections, and not requests or bytes. Those may wait where the front-end cannot see them: in the network, or in the client.
// One that is behind asks connections to leave, and their protocols say how. See journal/design/shedding.md.
//
// A slow client, or a slow enclosure, would be as slow anywhere. So the wait must be the front-end's own: see blame.go.
// A front-end that is short of processor time does not wait for a load to show that: see aside.go.
//
// Nothing but speed depends on this package. Three more rules bound the harm of a wrong verdict:
//
//   - A front-end must be behind for some time (see evidence.go), and both now and when its fellows' reports were made.
//   - It sheds no more than a few times its busy connections in a minute.
//   - It leaves alone a host whose connections come straight back.
package shed

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lookInterval is out of step with the 100 ms over which a cgroup rations the processor.
	lookInterval = 83 * time.Millisecond
	// oldestReport is the age at which a report no longer speaks for its front-end.
	oldestReport = 2 * time.Second
	// settleTime follows each shedding, so that the loads show what that has done.
	settleTime = 500 * time.Millisecond

	// It may shed turnover times the most connections that have lately been busy.
	// Both counts fade over turnoverMemory.
	turnover       = 3
	turnoverMemory = time.Minute
)

// A Shedder knows which of a front-end's connections are busy. Its zero value is ready for use.
type Shedder struct {
	// Addresses, if not nil, must be set before Run is called.
	Addresses Addresses
	// Ticks, likewise, reads the machine's counts of processor time.
	Ticks func() Ticks

	asideSince     atomic.Pointer[time.Time] // or nil
	shedsAll       atomic.Bool               // while it is weak, and a fellow does far better
	received, sent meter

	mu    sync.Mutex
	busy  map[*Conn]struct{}
	hosts hosts

	// These are Run's own.
	evidence
	past              []datedLoad // the oldest first
	dueAt             time.Time   // before which it does not shed again
	mostBusy, wasShed float64
	peakRate          float64
	processor         processor
	parting           map[netip.Addr]time.Time // since when each address is to go
}

type datedLoad struct {
	Load
	at time.Time
	blame
}

// Fellows are the other front-ends.
type Fellows interface {
	// Tell publishes this front-end's load.
	Tell(Load)
	// Reports has the latest of each that serves.
	Reports() []Report
}

// Run sheds connections whenever the front-end is behind, until ctx ends. Only one Run may be under way.
func (s *Shedder) Run(ctx context.Context, fellows Fellows) {
	s.evidence = evidence{wellAt: time.Now()}
	defer s.setAside(nil)
	defer s.shedsAll.Store(false)
	s.parting = map[netip.Addr]time.Time{}
	s.past = []datedLoad{{at: time.Now()}}
	for ticks := time.Tick(lookInterval); ; {
		select {
		case <-ctx.Done():
			return
		case due := <-ticks:
			s.processor.noteLook(time.Since(due))
			s.look(fellows)
		}
	}
}

func (s *Shedder) look(fellows Fellows) {
	own := s.measure()
	var reports []Report
	if own.isFull() || own.Withheld > 1-backAbove || own.IsAside || s.isWeak(own) {
		reports = slices.DeleteFunc(fellows.Reports(), func(r Report) bool { return r.Age > oldestReport })
	}
	s.chooseSide(own.Load, reports)
	fellows.Tell(own.Load)
	// A weak one is so for a while, whatever becomes of its fellows. But somebody must take new clients.
	hasBetter := slices.ContainsFunc(reports, func(r Report) bool { return !r.IsAside && r.Rate > slowBy*own.Rate })
	if len(s.parting) > 0 {
		s.part()
	}
	var v verdict
	if own.isFull() {
		v = s.judgeNowAndThen(own, reports)
	}
	v = s.confirm(own, v)
	s.shedsAll.Store(s.isWeak(own) && hasBetter)
	surplusGauge.Set(v.surplus)
	if v.surplus == 0 || own.at.Before(s.dueAt) {
		return
	}
	s.dueAt = own.at.Add(settleTime)
	limit := int(turnover*s.mostBusy - s.wasShed)
	count := s.shed(int(v.surplus), limit)
	if count == 0 && s.Addresses != nil && s.isWorthMovingAddresses(v) {
		count = s.chooseAddresses(own.Load, v, limit)
	}
	s.wasShed += float64(count)
	if count > 0 {
		slog.Info("shedding clients, since this front-end is far behind the others", "connections", count,
			"busy", own.Busy, "awaiting_clients", math.Round(own.excused), "bytes_per_s", int64(own.Rate), "peak_bytes_per_s", int64(s.peakRate),
			"usual_busy", v.usual.Busy, "usual_bytes_per_s", int64(v.usual.Rate), "withheld_percent", math.Round(100*own.Withheld), "weak", s.isWeak(own))
	}
}

// WantsNoClients reports whether new ones would only be sent away again.
func (s *Shedder) WantsNoClients() bool { return s.IsAside() || s.shedsAll.Load() }

// measure adds the present load to the past ones.
func (s *Shedder) measure() datedLoad {
	busy, excused := s.countBusy()
	last, now := s.past[len(s.past)-1], time.Now()
	elapsed := max(now.Sub(last.at), time.Millisecond)
	own := datedLoad{Load: Load{Busy: busy, Rate: max(s.received.read(elapsed), s.sent.read(elapsed))}, at: now}
	if s.Ticks != nil {
		s.processor.noteTicks(s.Ticks(), elapsed)
	}
	own.Withheld, own.IsAside = s.processor.withheld(), s.IsAside()
	s.peakRate = max(s.peakRate*fade(elapsed, peakMemory), own.Rate)
	own.blame = blame{isFlatOut: own.Rate >= flatOutShare*s.peakRate, excused: excused}

	s.past = slices.DeleteFunc(append(s.past, own), func(l datedLoad) bool { return now.Sub(l.at) > oldestReport })
	s.mostBusy = max(s.mostBusy*fade(elapsed, turnoverMemory), busy)
	s.wasShed *= fade(elapsed, turnoverMemory)
	return own
}

// judgeNowAndThen also judges the load that this front-end had when most reports were made.
// Otherwise each one would find its fellows idle at the start of a checkpoint.
func (s *Shedder) judgeNowAndThen(own datedLoad, reports []Report) verdict {
	reports = slices.DeleteFunc(reports, func(r Report) bool { return r.IsAside })
	if len(reports) == 0 {
		return verdict{}
	}
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.Age, b.Age) })
	reportedAt := own.at.Add(-reports[len(reports)/2].Age)
	then := s.past[0]
	for _, l := range s.past {
		if !l.at.After(reportedAt) {
			then = l
		}
	}
	if then.judge(reports).surplus == 0 {
		return verdict{}
	}
	return own.judge(reports)
}

// shed asks connections to leave, the cheapest first, until surplus of them are leaving. It asks no more than limit, and returns how many.
// Those that wait for their clients go last: they load the front-end least, and can least afford to send anything again.
func (s *Shedder) shed(surplus, limit int) (asked int) {
	type candidate struct {
		*Conn
		cost int64
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hosts.forgetOld()
	var candidates []candidate
	crowds := map[netip.Addr]int{}
	for c := range s.busy {
		crowds[c.host]++
		switch {
		case c.isLeaving.Load():
			surplus--
		case c.leavesBy(Reconnects) && !s.hosts.isResting(c.host):
			candidates = append(candidates, candidate{c, c.exit.Cost()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(math.Round(a.clientsShare), math.Round(b.clientsShare)), cmp.Compare(a.cost, b.cost))
	})
	asked = max(min(surplus, limit, len(candidates)), 0)
	for _, c := range candidates[:asked] {
		s.hosts.noteLeaving(c.host, crowds[c.host])
		c.leave()
	}
	return asked
}
