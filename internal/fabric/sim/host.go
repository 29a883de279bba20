package sim

import (
	"context"
	"math/rand/v2"
	"time"

	"shoal/internal/fabric"
)

// A Host is one front-end's place in the world, and its fabric.Fabric.
//
// Pausing a host stops its traffic both ways. Its goroutines run on until they
// wait for an Op, which nobody else can tell from a frozen process.
type Host struct {
	world  *World
	random *rand.Rand
	life   context.Context
	die    context.CancelFunc
	links  []*link
	cut    map[int]bool // by enclosure
	stats  Stats

	processor processor

	paused  bool
	waiting []event // what happens on Resume
	trap    *trap

	delayOut, delayBack time.Duration
}

// Stats count a host's traffic. Urgent Ops and probes, which flow all the time,
// are kept apart from the rest.
type Stats struct {
	Ops          int64
	BytesRead    int64
	BytesWritten int64
	UrgentOps    int64
	UrgentBytes  int64
	Probes       int64
	// Messages are the batches in which the Ops went. Only a world with prices has any.
	Messages int64
}

// A Match picks out an Op on its way to an enclosure. It is called with the
// world locked, and must not keep or change the Op. It is shown none of Scratch, for which nothing waits alone.
type Match func(enclosure int, op *fabric.Op) bool

// Nth matches the n'th Op from now, counting from 1, that is not urgent.
func Nth(n int) Match {
	return func(_ int, op *fabric.Op) bool {
		if op.Urgent {
			return false
		}
		n--
		return n == 0
	}
}

// A trap pauses its host at the first Op that matches.
type trap struct {
	match  Match
	after  bool
	sprung chan struct{}
}

// NewHost adds a front-end's machine to the world.
func (w *World) NewHost() *Host {
	h := &Host{world: w, cut: make(map[int]bool)}
	if prices := w.options.Prices; prices != nil {
		h.processor.cores = prices.HostCores
	}
	h.life, h.die = context.WithCancel(context.Background())
	w.change(func() {
		w.hosts = append(w.hosts, h)
		h.random = rand.New(rand.NewPCG(w.options.Seed, uint64(len(w.hosts))))
	})
	return h
}

// Dial implements fabric.Fabric.
func (h *Host) Dial(servers []string) fabric.Link {
	l := &link{host: h, addresses: servers, down: make([]bool, len(servers))}
	h.world.change(func() {
		l.closed = h.life.Err() != nil
		h.links = append(h.links, l)
	})
	return l
}

// Context ends when the host is killed.
func (h *Host) Context() context.Context { return h.life }

// Stats returns the traffic so far.
func (h *Host) Stats() (s Stats) {
	h.world.change(func() { s = h.stats })
	return s
}

// Pause holds back the host's new Ops and its replies. Ops already sent land.
func (h *Host) Pause() { h.world.change(func() { h.paused = true }) }

// PauseBefore pauses the host just before it sends the next Op that matches,
// and then closes the channel. It replaces any earlier trap.
func (h *Host) PauseBefore(match Match) <-chan struct{} { return h.setTrap(match, false) }

// PauseAfter is like PauseBefore, but the Op is sent, and is the last to be.
// The channel is closed when it has landed, or been lost.
func (h *Host) PauseAfter(match Match) <-chan struct{} { return h.setTrap(match, true) }

func (h *Host) setTrap(match Match, after bool) <-chan struct{} {
	t := &trap{match, after, make(chan struct{})}
	h.world.change(func() { h.trap = t })
	return t.sprung
}

// Resume ends a pause. A trap set during the pause stays; Disarm removes it.
func (h *Host) Resume() {
	h.world.change(func() {
		waiting := h.waiting
		h.paused, h.waiting = false, nil
		for _, e := range waiting {
			h.world.after(h.latency(), e.step, e.message)
		}
	})
}

// Disarm removes a trap that has not sprung.
func (h *Host) Disarm() { h.world.change(func() { h.trap = nil }) }

// Kill fails the host's Ops, now and for ever. Those already sent may land.
func (h *Host) Kill() { h.world.change(h.kill) }

func (h *Host) kill() {
	h.die()
	for _, l := range h.links {
		l.close()
	}
	h.links, h.waiting = nil, nil
}

// Cut parts the host from the given enclosures, or with none given from all.
func (h *Host) Cut(enclosures ...int) {
	h.world.change(func() {
		for _, e := range enclosures {
			h.cut[e] = true
		}
		if len(enclosures) == 0 {
			for e := range h.world.enclosures {
				h.cut[e] = true
			}
		}
	})
}

// Heal undoes every Cut. Requests that were stuck on the way then land.
func (h *Host) Heal() { h.world.change(func() { clear(h.cut) }) }

// latency draws the time that one message takes.
func (h *Host) latency() time.Duration {
	if h.world.options.Instant {
		return 0
	}
	usual := h.world.options.Latency
	if h.random.IntN(slowOneIn) == 0 {
		return h.upTo(slowFactor * usual)
	}
	return usual/2 + h.upTo(usual)
}

func (h *Host) upTo(d time.Duration) time.Duration {
	return 1 + time.Duration(h.random.Int64N(int64(d)))
}

func (h *Host) loses() bool { return h.world.loss > 0 && h.random.Float64() < h.world.loss }

func (h *Host) count(op *fabric.Op, err error) {
	if op == nil {
		h.stats.Probes++
		return
	}
	read := int64(readBytes(op, err))
	written := int64(patchBytes(op))
	if op.Urgent {
		h.stats.UrgentOps++
		h.stats.UrgentBytes += read + written
	} else {
		h.stats.Ops++
		h.stats.BytesRead += read
		h.stats.BytesWritten += written
	}
}

// Delay holds up each message that the host sends, and each answer. A world with prices ignores it.
func (h *Host) Delay(out, back time.Duration) {
	h.world.change(func() { h.delayOut, h.delayBack = out, back })
}
