package sim

import (
	"math"
	"time"

	"shoal/internal/fabric"
)

// Prices make a world charge for messages, bytes and syncs.
//
// Without them an Op costs only its round trip, however many others are under
// way, so a design that sends ten times as much looks just as quick. With them,
// hosts and enclosures have cores that run out, Ops that wait for a core share a
// message as they do over TCP, and a write is answered when its drive has synced.
//
// The Ops of one message wake their goroutines in the same instant. So a priced
// run does not repeat exactly, and is for measuring rather than for finding bugs.
type Prices struct {
	HostCores, EnclosureCores int

	// A message takes this much of a core at each of its ends: so much for
	// itself, for each Op that it carries, and for each KiB.
	Message, Op, KiB time.Duration
	// Request is what a host spends on a client's request, beside its two messages.
	Request time.Duration
	// A message is on its way for Distance, and on average for Jitter more.
	// These take the place of Options.Latency while nothing fails.
	Distance, Jitter time.Duration

	// Write is what an enclosure spends on making one write ready for a sync.
	Write time.Duration
	// Sync is the mean time of a sync, without its bytes. A drive has one under
	// way for each Space, and the writes that come meanwhile share the next.
	Sync time.Duration
	// DiskSpeed is in bytes a second.
	DiskSpeed int64
}

// Tunnelled are the prices of the virtual machines in journal/runs/144-machines.md, whose traffic
// went through tunnels on their own cores. journal/design/prices.md compares the two.
var Tunnelled = Prices{
	HostCores: 4, EnclosureCores: 8,
	Message: 110 * time.Microsecond, Op: 12 * time.Microsecond, KiB: 50 * time.Microsecond, Request: 375 * time.Microsecond,
	Distance: 800 * time.Microsecond, Jitter: 400 * time.Microsecond,
	Write: 60 * time.Microsecond, Sync: 1200 * time.Microsecond, DiskSpeed: 1e9,
}

// Direct are an estimate for machines of the same size on a network with a round
// trip of 100 µs. They have not been compared with any.
var Direct = Prices{
	HostCores: 4, EnclosureCores: 8,
	Message: 7 * time.Microsecond, Op: 2 * time.Microsecond, KiB: 300 * time.Nanosecond, Request: 60 * time.Microsecond,
	Distance: 40 * time.Microsecond, Jitter: 10 * time.Microsecond,
	Write: 8 * time.Microsecond, Sync: 130 * time.Microsecond, DiskSpeed: 1e9,
}

func (p *Prices) ofMessage(ops, bytes int) time.Duration {
	return p.Message + time.Duration(ops)*p.Op + time.Duration(bytes)*p.KiB/1024
}

// flight draws the time that a message spends between two machines.
func (h *Host) flight() time.Duration {
	// The jitter is log-normal with this spread, which gives it a long tail.
	const sigma = 1.2
	prices := h.world.options.Prices
	jitter := float64(prices.Jitter) * math.Exp(sigma*h.random.NormFloat64()-sigma*sigma/2)
	return prices.Distance + time.Duration(jitter)
}

// A priority is a kind of traffic. The real fabric gives each its own connection,
// so that none waits behind the backlog of a later one.
type priority int

const (
	urgent priority = iota
	small
	large
	priorities
)

// maxSmall is the most bytes that a small Op or request moves.
const maxSmall = 32 << 10

func priorityOf(op *fabric.Op) priority {
	switch {
	case op == nil || op.Urgent:
		return urgent
	case op.Space == fabric.Bulk || max(op.ReadLength(), patchBytes(op)) > maxSmall:
		return large
	}
	return small
}

func patchBytes(op *fabric.Op) (bytes int) {
	for _, p := range op.Patches {
		bytes += p.DataLength()
	}
	return bytes
}

// A processor is the cores of one machine.
type processor struct {
	cores int
	// free is when work of each priority could next start, since the world's start.
	free [priorities]time.Duration
}

// spend queues some work, and returns how long from now it will be done. One core
// does it, so the machine as a whole is held up for only a fraction of that.
func (p *processor) spend(now time.Duration, kind priority, work time.Duration) time.Duration {
	wait := p.backlog(now, kind)
	for delayed := kind; delayed < priorities; delayed++ {
		p.free[delayed] = max(p.free[delayed], now) + work/time.Duration(p.cores)
	}
	return wait + work
}

func (p *processor) backlog(now time.Duration, kind priority) time.Duration {
	return max(p.free[kind]-now, 0)
}

// Serve calls do as a client's request, which sends and gets back so many bytes
// of data. In a world with prices, it charges the host for the request and for its
// two messages, and takes as long as the client would wait.
func (h *Host) Serve(sent, returned int, do func()) {
	w := h.world
	prices := w.options.Prices
	if prices == nil {
		do()
		return
	}
	kind := small
	if max(sent, returned) > maxSmall {
		kind = large
	}
	charge := func(work time.Duration) {
		w.mu.Lock()
		delay := h.processor.spend(w.now(), kind, work) + h.flight()
		w.mu.Unlock()
		time.Sleep(delay)
	}
	charge(prices.ofMessage(1, sent) + prices.Request)
	do()
	charge(prices.ofMessage(1, returned))
}

// A syncQueue is the writes to one Space of a drive that wait to be answered. The
// drive has applied them already: no simulated crash loses a write that it has taken.
type syncQueue struct {
	syncing bool
	next    []*message
	bytes   int // that those have written
	writes  int
}

// awaitSync answers m once all that its Space has taken so far is durable.
func (d *Drive) awaitSync(m *message) {
	q := &d.syncs[m.op.Space]
	q.next = append(q.next, m)
	if m.err == nil {
		q.writes++
		q.bytes += patchBytes(m.op)
	}
	if !q.syncing {
		d.sync(q, &m.server.enclosure.processor)
	}
}

func (d *Drive) sync(q *syncQueue, enclosure *processor) {
	w := d.world
	prices := w.options.Prices
	group := *q
	*q = syncQueue{syncing: len(group.next) > 0}
	if !q.syncing {
		return
	}
	var took time.Duration
	if group.writes > 0 {
		took = enclosure.spend(w.now(), small, prices.Message+time.Duration(group.writes)*prices.Write)
		took += time.Duration(float64(prices.Sync) * (1 + w.random.ExpFloat64()) / 2)
		took += time.Duration(group.bytes) * time.Second / time.Duration(prices.DiskSpeed)
	}
	w.later(took, func() {
		for _, m := range group.next {
			m.lane.answer(m)
		}
		d.sync(q, enclosure)
	})
}
