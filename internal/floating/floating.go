// Package floating moves a pool of IP addresses among the front-ends, so that a
// client which knows one address outlives any of them.
//
// A claim on the media says who holds each address. Every front-end reads the
// claims, works out the same even spread, and plays its own part in it by CAS:
// it takes from the dead, and gives to the living.
//
// Invariant: a holder has been deaf to an address for quietTime before its heir
// answers there. A client sends its open requests again as soon as it reaches
// the heir, and goes on to newer ones. The first copies must by then be old
// enough for package fs to refuse. So a holder that gives waits in between; one
// that is paused reads nothing; and one that is cut off falls silent after
// lapseAfter, while the others wait for takeAfter.
//
// A holder may come back just after an heir has found it silent. So it answers again
// only once it has enrolled for a new term, and has then read its claims. The heir's
// CAS expects the term that it saw before the silence began. Either that CAS fails,
// or the holder finds the address gone.
//
// Clients should meet silence during a move, and then one reset. Linux waits
// three seconds after a refused connection, and a minute for a reply that will
// never come. So an address goes before its connections do, and the heir, which
// finds those connections listed on the media, prompts each of their clients.
package floating

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/txn"
)

const (
	// lapseAfter is the pause, or the gap in its heartbeats, after which a
	// front-end must reckon with losing its addresses.
	lapseAfter = 900 * time.Millisecond
	// takeAfter is the silence after which it does lose them.
	takeAfter = lapseAfter + 2*vouchInterval + quietTime
	// quietTime makes a request that is sent again to the heir count as newer than its first copy.
	quietTime = txn.Patience
	// settleTime keeps addresses with live holders while front-ends come and go.
	settleTime = 3 * time.Second

	vouchInterval = 50 * time.Millisecond
	roundInterval = 200 * time.Millisecond
	roundTimeout  = 10 * time.Second
	leaveTimeout  = 2 * time.Second

	// An heir announces in every round for insistFor, by which time the kernel of
	// a frozen holder has stopped answering, and then every remindInterval.
	insistFor      = lifetime + 2*time.Second
	remindInterval = 5 * time.Second
)

var (
	errPaused     = errors.New("this front-end was paused")
	errOutOfTouch = errors.New("this front-end's heartbeats are late")
)

// A member is one session's part in the pool.
type member struct {
	host    *Host
	session *cluster.Session
	db      *txn.DB

	// A term lasts from an enrolment until the host is next in doubt.
	term      uint64
	termBegan time.Time // before its record was written; zero before the first
	lastBeat  time.Time // as of the last call of trouble

	hearing      hearing
	pinging      pinging
	namedContact contact               // in its record
	namedEchoes  echoes                // likewise
	namedDecline bool                  // likewise
	cutOff       atomic.Pointer[error] // the last result of whyCutOff

	tenures     map[netip.Addr]*tenure
	seenTerms   map[cluster.SessionID]seenTerm
	unfitSince  map[cluster.SessionID]time.Time
	able        []cluster.SessionID // the members that can hold addresses
	ableSince   time.Time
	declineSeen time.Time                  // when a member last declined addresses
	lively      map[cluster.SessionID]bool // serving, and heard in the latest round of heartbeats
}

// A seenTerm is a member's record, and since when this session has seen it unchanged.
type seenTerm struct {
	enrolment []byte
	since     time.Time
}

// A tenure is the time for which a claim names this session.
type tenure struct {
	raised, announced time.Time
	lowered           time.Time // zero unless the address is being given away
	inherited         []flow    // whose clients may not know yet that they are broken
	recorded          []flow
}

// Run holds a share of the pool until ctx or the session ends, and then leaves
// it to the others. A host serves one session at a time.
func (h *Host) Run(ctx context.Context, s *cluster.Session, db *txn.DB) {
	m := &member{host: h, session: s, db: db, tenures: map[netip.Addr]*tenure{}, lively: map[cluster.SessionID]bool{}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.Context(), cancel)()

	// An update in doubt outlasts its context, and a front-end that is cut off
	// would wait for ever to stop. Only the end of the session ends that wait.
	left := make(chan struct{})
	defer close(left)
	context.AfterFunc(ctx, func() {
		select {
		case <-left:
		case <-time.After(stuckAfter):
			s.Abandon(errors.New("cannot hand over the floating addresses"))
		}
	})

	var guard sync.WaitGroup
	h.vouch(m.trouble())
	guard.Go(func() {
		every(ctx, vouchInterval, func() { h.vouch(m.trouble()) })
		h.vouch(context.Cause(ctx))
	})
	var failing bool
	every(ctx, roundInterval, func() {
		err := m.round(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			s.Logger().Warn("cannot look after the floating addresses", "err", err)
		}
		failing = err != nil
	})
	guard.Wait()
	m.leave()
}

func every(ctx context.Context, interval time.Duration, do func()) {
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		do()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// trouble returns why the others may be about to take this session's addresses, or nil.
func (m *member) trouble() error {
	silence, earlierBeat := m.session.SinceBeat(), m.lastBeat
	m.lastBeat = time.Now().Add(-silence)
	// A gap in the heartbeats may have ended during a pause that was too short to notice.
	hadGap := !earlierBeat.IsZero() && m.lastBeat.Sub(earlierBeat) > lapseAfter
	if silence > lapseAfter || hadGap {
		return errOutOfTouch
	}
	if cause := m.cutOff.Load(); cause != nil && *cause != nil {
		return *cause
	}
	return m.session.Serving()
}

// round costs one read, unless something has changed.
func (m *member) round(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	failures := []error{m.beginTerm(ctx)}
	flows := m.host.flows()
	p, err := readPool(ctx, m.db)
	if err != nil {
		return err
	}
	for addr := range m.tenures {
		if !p.has(addr) {
			m.lose(addr)
		}
	}
	failures = append(failures, m.dropMembers(ctx, p))
	m.judge(p)
	m.listen(p)
	heirs := m.plan(p)
	m.substitute(p.claims, heirs)
	for i, heir := range heirs {
		c := p.claims[i]
		if err := m.tend(ctx, c, heir, flows[c.addr]); err != errMoved && err != errDoubt {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// beginTerm enrols this session afresh, if it is sound, and its term is over or its record is out of date.
func (m *member) beginTerm(ctx context.Context) error {
	now := time.Now()
	contact, echoes, declines := m.hearing.contact, m.pinging.echoes, m.host.declines()
	isCurrent := m.host.isSoundSince(m.termBegan) && contact == m.namedContact && echoes == m.namedEchoes && declines == m.namedDecline
	if isCurrent || !m.host.isSoundSince(now) {
		return nil
	}
	m.term++
	err := put(ctx, m.db, memberKey(m.session.ID()), memberValue(m.term, contact, echoes, declines))
	if err == nil {
		m.termBegan, m.namedContact, m.namedEchoes = now, contact, echoes
		m.namedDecline = declines
	}
	return err
}

// dropMembers takes this session off the members while it cannot hold
// addresses, and clears away those that have been evicted.
func (m *member) dropMembers(ctx context.Context, p pool) error {
	self := m.session.ID()
	if _, ailing := m.host.standing(); p.enrolments[self] != nil && ailing > takeAfter {
		return put(ctx, m.db, memberKey(self), nil)
	}
	for _, id := range p.members {
		if m.session.Map().Evicted(id) && len(m.able) > 0 && m.able[0] == self {
			return put(ctx, m.db, memberKey(id), nil)
		}
	}
	return nil
}

// judge works out which members are able. Those that are silent or out of
// service are not, but only a front-end that has itself been steady can tell.
func (m *member) judge(pool pool) {
	m.noteTerms(pool)
	steady, _ := m.host.standing()
	failed, unfitSince := map[cluster.SessionID]bool{}, map[cluster.SessionID]time.Time{}
	clear(m.lively)
	for _, p := range m.session.Peers() {
		m.lively[p.ID] = p.Serving && p.Silent == 0
		var unfit time.Duration
		if !p.Serving {
			since, known := m.unfitSince[p.ID]
			if !known {
				since = time.Now()
			}
			unfitSince[p.ID], unfit = since, time.Since(since)
		}
		// Only what came after a term's beginning shows that the term is over.
		absent := min(max(p.Silent, min(unfit, steady)), time.Since(m.seenTerms[p.ID].since))
		failed[p.ID] = steady >= lapseAfter && absent >= takeAfter
	}
	m.unfitSince = unfitSince
	able := slices.DeleteFunc(pool.members, func(id cluster.SessionID) bool { return failed[id] || m.session.Map().Evicted(id) })
	if !slices.Equal(able, m.able) {
		m.able, m.ableSince = able, time.Now()
	}
}

func (m *member) noteTerms(p pool) {
	terms := make(map[cluster.SessionID]seenTerm, len(p.enrolments))
	for id, enrolment := range p.enrolments {
		if terms[id] = m.seenTerms[id]; !bytes.Equal(terms[id].enrolment, enrolment) {
			terms[id] = seenTerm{enrolment, time.Now()}
		}
	}
	m.seenTerms = terms
}

// tend takes the next step with one address, whose claim was read after the term's enrolment.
func (m *member) tend(ctx context.Context, c claim, heir cluster.SessionID, flows []flow) error {
	self := m.session.ID()
	if c.holder != self {
		if m.tenures[c.addr] != nil || len(flows) > 0 {
			m.lose(c.addr)
		}
		if heir != self || slices.Contains(m.able, c.holder) {
			return nil
		}
		if err := c.take(ctx, m.db, self, m.seenTerms[c.holder].enrolment); err != nil {
			return err
		}
		m.session.Logger().Info("took a floating address", "address", c.addr, "from", c.holder)
		moves.WithLabelValues("taken").Inc()
		c.holder = self
	}
	t := m.tenures[c.addr]
	if t == nil {
		t = new(tenure)
		m.tenures[c.addr] = t
	}
	// An heir that seems poor may be dead, and stripped by those who noticed first.
	isWanted := heir != self && time.Since(m.ableSince) >= settleTime && (m.lively[heir] || heir != 0 && !t.lowered.IsZero())
	if !isWanted {
		return m.hold(ctx, c, t, flows)
	}
	mayPart, err := m.mayPart(c.addr)
	if mayPart {
		return m.give(ctx, c, t, heir)
	}
	return cmp.Or(m.hold(ctx, c, t, flows), err)
}

// hold answers at an address, tells the network so, and records who is connected.
func (m *member) hold(ctx context.Context, c claim, t *tenure, flows []flow) error {
	if !m.host.answers(c.addr) {
		recorded, err := readFlows(ctx, m.db, c.addr)
		if err != nil {
			return err
		}
		if err := m.host.raise(c.addr, m.termBegan); err != nil {
			return err
		}
		*t = tenure{raised: time.Now(), inherited: recorded, recorded: recorded}
	}
	var err error
	insisting := t.announced.Sub(t.raised) < insistFor
	if !insisting {
		t.inherited = nil
	}
	if insisting || time.Since(t.announced) >= remindInterval {
		err = m.host.announce(c.addr, t.inherited, m.termBegan)
		t.announced = time.Now()
	}
	return cmp.Or(m.record(ctx, c, t, flows), err)
}

func (m *member) record(ctx context.Context, c claim, t *tenure, flows []flow) error {
	if flows = union(flows, t.inherited); slices.Equal(flows, t.recorded) {
		return nil
	}
	err := c.writeFlows(ctx, m.db, flows)
	if err == nil {
		t.recorded = flows
	}
	return err
}

// give passes an address on, over several rounds.
func (m *member) give(ctx context.Context, c claim, t *tenure, heir cluster.SessionID) error {
	if t.lowered.IsZero() {
		return m.vacate(ctx, c, t)
	}
	if time.Since(t.lowered) < quietTime {
		return nil
	}
	if err := c.pass(ctx, m.db, heir); err != nil {
		return err
	}
	m.session.Logger().Info("gave a floating address away", "address", c.addr, "to", heir)
	moves.WithLabelValues("given").Inc()
	delete(m.tenures, c.addr)
	return nil
}

// vacate stops serving at an address, and leaves its heir a full list of the clients.
func (m *member) vacate(ctx context.Context, c claim, t *tenure) error {
	m.host.lower(c.addr)
	flows := m.host.flows()[c.addr]
	m.host.hangUp(c.addr)
	if t.lowered = time.Now(); len(flows) == 0 {
		return nil
	}
	return m.record(ctx, c, t, union(flows, t.recorded))
}

// lose gives up an address that is another's by now, or nobody's.
func (m *member) lose(addr netip.Addr) {
	m.host.lower(addr)
	m.host.hangUp(addr)
	if m.tenures[addr] != nil {
		m.session.Logger().Warn("lost a floating address", "address", addr)
		moves.WithLabelValues("lost").Inc()
		delete(m.tenures, addr)
	}
}

// stuckAfter is well beyond what a last round and leave may take.
const stuckAfter = 5 * leaveTimeout

// leave lets the others take this session's addresses without waiting for its
// silence. If any step fails, they wait.
func (m *member) leave() {
	ctx, cancel := context.WithTimeout(m.session.Context(), leaveTimeout)
	defer cancel()
	for addr, t := range m.tenures {
		_ = m.vacate(ctx, claim{addr, m.session.ID()}, t)
	}
	if len(m.tenures) > 0 && ctx.Err() == nil {
		time.Sleep(quietTime)
	}
	_ = put(ctx, m.db, memberKey(m.session.ID()), nil)
}
