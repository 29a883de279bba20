package sim

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"shoal/internal/fabric"
)

const (
	// failover is how long a link waits for a silent server.
	failover = 450 * time.Millisecond
	// maxSends bounds the copies of one Op.
	maxSends = 4
	// maxStraggle bounds how late a lost request may turn up.
	maxStraggle = 10 * time.Second
)

// A link implements fabric.Link.
type link struct {
	host      *Host
	addresses []string
	down      []bool // paths that the link has found not to work
	inFlight  []*message
	closed    bool
	lanes     [priorities]*lane // in a world with prices
}

// A message is an Op or a probe, on its way to a server or back.
type message struct {
	link *link
	op   *fabric.Op // nil for a probe
	// done is nil if nobody waits for the message any more. Its op is then a
	// copy, for the original has gone back to its owner.
	done   *sync.WaitGroup
	index  int // in link.inFlight
	sends  int
	via    int // index of server in link.addresses
	server *Server
	lane   *lane  // once it has been sent, in a world with prices
	drive  *Drive // once its disk has taken the request up
	// outbound is set while the request has been sent and has not landed.
	outbound bool
	landed   chan struct{} // of the trap that this message sprang
	report   fabric.Report
	err      error
}

// A step is something that happens to a message.
type step uint8

const (
	departure   step = iota // the host sends it, or sends it again
	arrival                 // it reaches the enclosure
	transferred             // a slow disk has done with it
	reply                   // the answer reaches the host
	timeout                 // the host gives up on the server
	completion              // the host learns the outcome
)

func (l *link) Start(op *fabric.Op, done *sync.WaitGroup) {
	l.start(&message{link: l, op: op, done: done})
}

func (l *link) Probe() (fabric.Report, error) {
	var done sync.WaitGroup
	done.Add(1)
	m := &message{link: l, done: &done}
	l.start(m)
	done.Wait()
	if m.err != nil {
		return fabric.Report{}, m.err
	}
	return m.report, nil
}

func (l *link) start(m *message) {
	l.host.world.mu.Lock()
	defer l.host.world.mu.Unlock()
	m.index = len(l.inFlight)
	l.inFlight = append(l.inFlight, m)
	if l.closed {
		m.finish(fabric.ErrUnreachable)
	} else {
		m.take(departure)
	}
}

func (l *link) Close() { l.host.world.change(l.close) }

func (l *link) close() {
	l.closed = true
	for len(l.inFlight) > 0 {
		l.inFlight[0].finish(fabric.ErrUnreachable)
	}
}

// path returns the true condition of the way through a server.
func (l *link) path(s *Server) condition {
	switch {
	case s == nil:
		return refusing
	case l.host.cut[s.enclosure.index]:
		return silent
	case s.condition != running:
		return s.condition
	}
	return s.enclosure.condition
}

func (l *link) server(via int) *Server { return l.host.world.servers[l.addresses[via]] }

func (m *message) path() condition { return m.link.path(m.server) }

func (m *message) take(s step) {
	h := m.link.host
	switch {
	case s == arrival:
		m.arrive()
	case s == transferred:
		m.drive.endTransfer()
	case m.done == nil:
	case h.paused:
		h.waiting = append(h.waiting, event{step: s, message: m})
	case s == departure:
		m.depart()
	case s == reply && (m.path() != running || h.loses()):
		m.miss()
	case s == timeout:
		m.link.down[m.via] = m.path() != running
		m.depart()
	default:
		m.finish(m.err)
	}
}

func (m *message) depart() {
	h := m.link.host
	if !m.route() {
		m.err = fabric.ErrUnreachable
		h.world.after(h.latency(), completion, m)
		return
	}
	if t := h.trap; t != nil && m.op != nil && m.op.Space != fabric.Scratch && m.sends == 0 && t.match(m.server.enclosure.index, m.op) {
		h.trap, h.paused = nil, true
		if !t.after {
			close(t.sprung)
			m.take(departure)
			return
		}
		m.landed = t.sprung
	}
	if m.sends++; m.sends > 1 && m.op != nil {
		m.op.Resent = true
	}
	m.outbound = true
	if h.world.options.Prices == nil {
		e := m.server.enclosure
		h.world.after(h.latency()+e.slowness.delay(m)+2*e.detour.draw(h)+h.delayOut, arrival, m)
		return
	}
	if m.lane == nil {
		m.lane = m.link.laneFor(m)
		m.lane.outstanding++
	}
	m.lane.request(m)
}

// answer sends the outcome back to the host.
func (m *message) answer() {
	if m.lane != nil {
		m.lane.answer(m)
		return
	}
	h := m.link.host
	h.world.after(h.latency()+h.delayBack, reply, m)
}

// route picks a server that the link believes to work: at random at first, and
// then the next in turn.
func (m *message) route() bool {
	l := m.link
	if m.sends == maxSends || len(l.addresses) == 0 {
		return false
	}
	if m.sends == 0 {
		m.via = l.host.random.IntN(len(l.addresses))
	}
	for range l.addresses {
		m.via = (m.via + 1) % len(l.addresses)
		m.server = l.server(m.via)
		if m.path() == running {
			l.down[m.via] = false
		}
		if m.server != nil && !l.down[m.via] {
			return true
		}
	}
	return false
}

func (m *message) arrive() {
	h, w := m.link.host, m.link.host.world
	m.outbound = false
	if m.landed != nil {
		defer close(m.landed)
		m.landed = nil
	}
	switch path := m.path(); {
	case path == refusing:
		m.miss()
	case path == silent:
		if m.writes() {
			w.held = append(w.held, m.straggler())
		}
		m.miss()
	case h.loses():
		if m.writes() && h.random.IntN(2) == 0 {
			w.after(h.upTo(maxStraggle), arrival, m.straggler())
		}
		m.miss()
	case m.done == nil:
		if m.op != nil {
			_ = m.server.enclosure.apply(m.op) // nobody is left to tell
		}
	case m.op == nil:
		m.report, m.err = m.server.enclosure.report(), nil
		for via := range m.link.addresses {
			m.report.Paths = append(m.report.Paths, m.link.path(m.link.server(via)) == running)
		}
		m.answer()
	case m.server.enclosure.driveFor(m.op) == nil:
		m.err = fabric.ErrInvalid
		m.answer()
	default:
		if m.op.Space != fabric.Scratch {
			m.server.enclosure.throughput.Count(m.op.Verb, m.op.ReadLength(), patchBytes(m.op))
		}
		m.server.enclosure.driveFor(m.op).serve(m)
	}
}

// miss arranges for the host to notice that no answer is coming.
func (m *message) miss() {
	h := m.link.host
	delay := h.latency()
	if m.path() != refusing {
		delay += failover
	}
	h.world.after(delay, timeout, m)
}

// writes reports whether m has something for the disk.
func (m *message) writes() bool { return m.op != nil && m.op.WritesDurably() }

// straggler returns a copy of the request that can land after its Op is done.
func (m *message) straggler() *message {
	return &message{link: m.link, op: detach(m.op), server: m.server}
}

func detach(op *fabric.Op) *fabric.Op {
	c := *op
	c.Into = nil
	c.Scatter = nil
	c.Compare.Data = bytes.Clone(op.Compare.Data)
	c.Patches = slices.Clone(op.Patches)
	for i, p := range c.Patches {
		c.Patches[i].Data = p.CopyData()
		c.Patches[i].Loan = nil
	}
	return &c
}

// finish gives the Op back to its owner.
func (m *message) finish(err error) {
	l, op, done := m.link, m.op, m.done
	last := l.inFlight[len(l.inFlight)-1]
	l.inFlight[m.index], last.index = last, m.index
	l.inFlight = l.inFlight[:len(l.inFlight)-1]
	l.host.count(op, err)
	if m.lane != nil {
		m.lane.outstanding--
	}

	m.op, m.done, m.err = nil, nil, err
	if op != nil {
		if m.outbound {
			m.op = detach(op)
		}
		op.End(err)
	}
	done.Done()
}
