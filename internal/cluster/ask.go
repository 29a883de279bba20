package cluster

// An inquiry asks one member of each of some groups, and the other members only if that one is late or cannot tell.
//
// One member's word counts only if the map is still in force: see fence.go. So a roll call must also hear from
// rollCallSize enclosures, through Ops that were sent after the inquiry began. Any inquiry's Ops will do, and so will those of Do. A
// busy session therefore sends nothing for it, and an idle one adds reads of no bytes, to sentinels.
// No clock is trusted: times only decide whom to ask, and when. See journal/design/one-copy-lookups.md.

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/delay"
	"shoal/internal/fabric"
)

const (
	// If busyInquiries are waiting for the roll call, and did not all begin at once, more are likely to follow.
	// The same goes for busyInquiries calls of Do. An inquiry then waits for a share of a round trip before it calls sentinels of its own.
	busyInquiries = 4
	graceShare    = 2
	// An inquiry is late after lateTrips round trips, and lateMargin more.
	lateTrips  = 3
	lateMargin = time.Millisecond
	// maxHedges bounds the times that a late inquiry calls more sentinels.
	maxHedges = 3
)

var (
	hedgesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_lookup_hedges_total", Help: "Lookups that asked other copies, because an enclosure was late or failed."})
	sentinelsTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_cluster_sentinel_calls_total", Help: "Reads of no bytes, by which lookups made sure that their map was in force."})
)

// A Question is for the members of one group. Its methods are called by the goroutine that asks it.
type Question interface {
	Members() []Member
	// IsHard says that it will probably take all the members, which are then asked at once. The first member is not asked first.
	IsHard() bool
	// Prepare returns the Ops for a member, of which the first is in Fast and gives the outcome.
	// It is called at most once for each, and the Ops may outlive the inquiry.
	Prepare(member int) []Op
	// Take says that a member's Ops have ended. It reports whether the answers so far will do, if the map is in force.
	Take(member int) (isAnswered bool)
}

// An asker is what a session's inquiries share.
type asker struct {
	mu      sync.Mutex
	tickets uint64 // the last that an inquiry has got
	speeds  speeds
	// relying counts the inquiries whose reliesOnOthers is set.
	relying atomic.Int32
	// doing counts the calls of Do that are under way in Fast.
	doing atomic.Int32
}

// A rollCall belongs to one map. What changes in it is under the asker's lock.
type rollCall struct {
	sentinels []DriveID // one that is Up in each enclosure
	// An Op counts for every inquiry up to the last ticket when it was sent.
	called, heard podium
	waiting       []*inquiry // by ticket
}

// newRollCall returns nil if lookups must ask every copy. In a cluster that small, they would hear from every enclosure anyway.
func newRollCall(m *Map) *rollCall {
	r := new(rollCall)
	var seen enclosureSet
	for _, id := range m.upDrives() {
		if e := m.Drives[id].Enclosure; !seen.has(e) && !m.Drives[id].Draining {
			seen.add(e)
			r.sentinels = append(r.sentinels, id)
		}
	}
	if !m.Has(OneCopy) || len(r.sentinels) <= rollCallSize {
		return nil
	}
	return r
}

// A podium has the enclosures with the highest tickets, the highest first.
type podium [rollCallSize]standee

type standee struct {
	EnclosureID
	ticket uint64
}

func (p *podium) enter(e EnclosureID, ticket uint64) {
	i := slices.IndexFunc(p[:], func(x standee) bool { return x.EnclosureID == e && x.ticket != 0 })
	if i < 0 {
		i = len(p) - 1
	}
	if p[i].ticket >= ticket {
		return
	}
	for ; i > 0 && p[i-1].ticket < ticket; i-- {
		p[i] = p[i-1]
	}
	p[i] = standee{e, ticket}
}

// from returns the enclosures that have at least the given ticket.
func (p *podium) from(ticket uint64) (set enclosureSet, count int) {
	for ; count < len(p) && p[count].ticket >= ticket; count++ {
		set.add(p[count].EnclosureID)
	}
	return set, count
}

// covers reports whether enough enclosures have at least the given ticket.
func (p *podium) covers(ticket uint64) bool { return p[len(p)-1].ticket >= ticket }

type inquiry struct {
	*Session
	m        *Map
	rollCall *rollCall
	ticket   uint64
	began    time.Duration // an uptime
	asks     []ask
	events   chan event // has room for all that can happen

	// reliesOnOthers is set while it waits for later inquiries to call the enclosures that it lacks.
	reliesOnOthers bool
	isConfirmed    bool
	isRefused      bool // by a drive that has seen a later map
	hedges         int
	sentinels      int // that it has called, and has yet to hear of
}

// An ask is the progress of one question.
type ask struct {
	Question
	// These have a bit for each member.
	sent, ended, failed uint8
	isAnswered          bool
}

// An event is the end of an Op, or of the roll call.
type event struct {
	ask, member int
	err         error
}

// These stand for event.ask.
const (
	ofSentinel = -1 - iota
	ofRollCall
)

// MayAsk reports whether Ask may be called with m. No fence covers a map from before the feature.
func (s *Session) MayAsk(m *Map) bool {
	current := s.current.Load()
	return current.Epoch == m.Epoch && current.rollCall != nil && !s.observer()
}

// Ask returns when each question has been answered and the roll call has confirmed m, or else has heard from all its members.
// It gives up if a drive knows of a later map.
func (s *Session) Ask(m *Map, questions []Question) (isConfirmed bool) {
	defer delay.Drives.Begin(1).End()
	in := &inquiry{Session: s, m: m, asks: make([]ask, len(questions))}
	in.events = make(chan event, len(questions)*MaxMembers+(1+maxHedges)*rollCallSize+1)
	for i, q := range questions {
		in.asks[i].Question = q
	}
	trip := in.begin()
	defer in.end()

	patience := lateTrips*trip + lateMargin
	wait := patience
	if in.reliesOnOthers {
		wait = trip / graceShare
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for !in.isOver() {
		select {
		case e := <-in.events:
			in.take(e)
			continue
		case <-timer.C:
		}
		for len(in.events) > 0 { // This process may be the late one.
			in.take(<-in.events)
		}
		switch {
		case in.isOver():
		case wait < patience:
			in.completeRollCall()
		default:
			in.hedge()
		}
		if wait = patience << in.hedges; in.hedges < maxHedges {
			timer.Reset(wait)
		}
	}
	return in.isConfirmed
}

// begin sends the first Ops. It returns the typical round trip.
func (in *inquiry) begin() (trip time.Duration) {
	current, a := in.current.Load(), &in.asker
	if in.rollCall = current.rollCall; current.Epoch != in.m.Epoch {
		in.rollCall = newRollCall(in.m)
	}
	now := in.clock.uptime()
	in.began = now
	firsts := make([]int, len(in.asks))
	var chosen enclosureSet

	a.mu.Lock()
	a.tickets++
	in.ticket = a.tickets
	in.rollCall.waiting = append(in.rollCall.waiting, in)
	trip = a.speeds.typical()
	waiting := in.rollCall.waiting
	areManyWaiting := len(waiting) >= busyInquiries && now-waiting[0].began >= trip/graceShare
	in.reliesOnOthers = areManyWaiting || a.doing.Load() >= busyInquiries
	a.relying.Add(int32(bit(in.reliesOnOthers)))
	for i, q := range in.asks {
		firsts[i] = in.chooseFirst(q, chosen, now)
		chosen.add(in.enclosureOf(q.Members()[firsts[i]].Drive))
	}
	a.mu.Unlock()

	for i := range in.asks {
		in.askMember(i, firsts[i])
		if in.asks[i].IsHard() {
			in.askTheRest(i)
		}
	}
	if !in.reliesOnOthers {
		in.callSentinels(&in.rollCall.called)
	}
	return trip
}

func (in *inquiry) end() {
	in.asker.relying.Add(-int32(bit(in.reliesOnOthers)))
	in.asker.mu.Lock()
	defer in.asker.mu.Unlock()
	if r := in.rollCall; !r.heard.covers(in.ticket) {
		r.waiting = slices.DeleteFunc(r.waiting, func(other *inquiry) bool { return other == in })
	}
}

func (in *inquiry) enclosureOf(id DriveID) EnclosureID { return in.m.Drives[id].Enclosure }

// chooseFirst returns the member to ask. The caller holds the asker's lock.
func (in *inquiry) chooseFirst(q Question, chosen enclosureSet, now time.Duration) (best int) {
	least := preference{lateness: never}
	for i, x := range q.Members() {
		p := in.preferenceFor(x.Drive, now)
		if chosen.has(in.enclosureOf(x.Drive)) {
			p.rank = 0 // It costs no message of its own.
		}
		if (i > 0 || !q.IsHard()) && p.compare(least) < 0 {
			best, least = i, p
		}
	}
	return best
}

// A preference orders drives, the best first.
type preference struct {
	lateness time.Duration // 0 for all that are quick
	// Each session has its own order of the enclosures, so that its Ops gather in fewer messages.
	rank uint64
}

const never = time.Duration(1<<63 - 1)

func (p preference) compare(o preference) int {
	return cmp.Or(cmp.Compare(p.lateness, o.lateness), cmp.Compare(p.rank, o.rank))
}

func (in *inquiry) preferenceFor(id DriveID, now time.Duration) preference {
	e := in.enclosureOf(id)
	p := preference{in.asker.speeds.lateness(e, now), mix(mix(uint64(e)) + uint64(in.self.ID))}
	if in.m.Drives[id].State != Up || in.m.Avoids(id) {
		p.lateness = never - 1
	}
	return p
}

func (in *inquiry) askMember(i, member int) {
	in.asks[i].sent |= 1 << member
	in.call(in.asks[i].Prepare(member), event{ask: i, member: member})
}

func (in *inquiry) askTheRest(i int) {
	for member := range in.asks[i].Members() {
		if in.asks[i].sent&(1<<member) == 0 {
			in.askMember(i, member)
		}
	}
}

// call sends Ops to one drive. The first one's answer counts towards the roll call, and the end of all is an event.
func (in *inquiry) call(ops []Op, ended event) {
	op := &ops[0]
	a, r, e := &in.asker, in.rollCall, in.enclosureOf(op.Drive)
	sent := in.clock.uptime()
	a.mu.Lock()
	ticket := a.tickets
	if in.m.Drives[op.Drive].Draining {
		ticket = 0 // Once it has been removed, no fence will raise it.
	}
	if a.speeds.lateness(e, sent) == 0 {
		r.called.enter(e, ticket)
	}
	a.speeds.begin(e, sent)
	a.mu.Unlock()

	timer := &in.rangefinder.timers[e]
	isSample := timer.takeTurn(sent)
	awaited := len(ops)
	onEnd := func(error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if awaited--; awaited > 0 {
			return
		}
		now := in.clock.uptime()
		a.speeds.end(e, sent, now, op.Err)
		ended.err = op.Err
		in.events <- ended
		if !fabric.IsAnswer(ended.err) {
			return
		}
		r.hear(e, ticket)
		if isSample {
			timer.addSample(now - sent)
		}
	}
	for i := range ops {
		in.sendAndTell(in.m, &ops[i], onEnd)
	}
}

// enlist has those of the Ops count towards the roll call that it lacks. It returns a bit for each, whose OnEnd must be cleared afterwards.
func (s *Session) enlist(m *Map, ops []Op) (enlisted uint) {
	a, current := &s.asker, s.current.Load()
	r := current.rollCall
	if a.relying.Load() == 0 || r == nil || current.Epoch != m.Epoch {
		return 0
	}
	now := s.clock.uptime()
	a.mu.Lock()
	defer a.mu.Unlock()
	ticket := a.tickets
	for i := 0; i < min(len(ops), MaxMembers) && !r.called.covers(ticket); i++ {
		op, drive := &ops[i], &m.Drives[ops[i].Drive]
		e := drive.Enclosure
		if op.Space != fabric.Fast || op.OnEnd != nil || drive.State != Up || drive.Draining || a.speeds.lateness(e, now) > 0 {
			continue
		}
		r.called.enter(e, ticket)
		enlisted |= 1 << i
		op.OnEnd = func() {
			if fabric.IsAnswer(op.Err) {
				a.mu.Lock()
				defer a.mu.Unlock()
				r.hear(e, ticket)
			}
		}
	}
	return enlisted
}

func (r *rollCall) hear(e EnclosureID, ticket uint64) {
	r.heard.enter(e, ticket)
	for len(r.waiting) > 0 && r.heard.covers(r.waiting[0].ticket) {
		r.waiting[0].events <- event{ask: ofRollCall}
		r.waiting[0], r.waiting = nil, r.waiting[1:]
	}
}

// completeRollCall calls as many sentinels as the Ops that have been sent since the inquiry began leave lacking.
func (in *inquiry) completeRollCall() {
	if in.reliesOnOthers {
		in.reliesOnOthers = false
		in.asker.relying.Add(-1)
		in.callSentinels(&in.rollCall.called)
	}
}

// callSentinels calls the best of those that are not on a podium, to fill it.
func (in *inquiry) callSentinels(p *podium) {
	var best [rollCallSize]DriveID
	now, found := in.clock.uptime(), 0
	in.asker.mu.Lock()
	skipped, count := p.from(in.ticket)
	for ; count+found < rollCallSize; found++ {
		least := preference{lateness: never}
		for _, id := range in.rollCall.sentinels {
			if p := in.preferenceFor(id, now); !skipped.has(in.enclosureOf(id)) && p.compare(least) < 0 {
				best[found], least = id, p
			}
		}
		if least.lateness == never {
			break
		}
		skipped.add(in.enclosureOf(best[found]))
	}
	in.asker.mu.Unlock()
	for _, id := range best[:found] {
		sentinelsTotal.Inc()
		in.sentinels++
		in.call([]Op{{Drive: id, Op: fabric.Op{Verb: fabric.Read}}}, event{ask: ofSentinel})
	}
}

// hedge asks all who could end the wait. The members can do without the roll call, and it without the late ones.
func (in *inquiry) hedge() {
	if in.hedges == maxHedges {
		return
	}
	hedgesTotal.Add(float64(bit(in.hedges == 0)))
	in.hedges++
	in.callSentinels(&in.rollCall.heard)
	for i := range in.asks {
		if !in.asks[i].isAnswered || in.hedges > 1 {
			in.askTheRest(i)
		}
	}
}

func (in *inquiry) take(e event) {
	hasFailed := !fabric.IsAnswer(e.err)
	in.isRefused = in.isRefused || errors.Is(e.err, fabric.ErrStaleEpoch)
	switch e.ask {
	case ofRollCall:
		in.isConfirmed = true
	case ofSentinel:
		in.sentinels--
	default:
		a := &in.asks[e.ask]
		a.ended |= 1 << e.member
		a.failed |= uint8(bit(hasFailed)) << e.member
		if a.isAnswered = a.Take(e.member); !a.isAnswered && !in.isRefused {
			in.askTheRest(e.ask)
		}
		in.completeRollCall() // The timer is late, or was set for too long.
	}
	if hasFailed && in.sentinels == 0 && !in.isOver() {
		in.hedge()
	}
}

func (in *inquiry) isOver() bool {
	isSpent := in.hedges == maxHedges && in.sentinels == 0
	return in.isRefused || !slices.ContainsFunc(in.asks, func(a ask) bool {
		if a.isAnswered && in.isConfirmed {
			return false
		}
		mayBeConfirmed := a.isAnswered && a.failed != 0 && !isSpent
		return a.ended != 1<<len(a.Members())-1 || mayBeConfirmed
	})
}
