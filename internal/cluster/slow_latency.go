package cluster

// A session times a sample of its Ops: for each enclosure, one at a time in each space. It counts in
// ticks for which it was running, so after a pause it blames nobody. An Op that is still
// outstanding counts too, since the slowest would otherwise be the last to be noticed.

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/pace"
)

const (
	latencyTick = 25 * time.Millisecond
	// An enclosure is late in a tick if its sample is minLateTicks old, and lateFactor times as old as the median one.
	minLateTicks = 2
	lateFactor   = 4
	// It is suspected once it has been late in suspectTicks of the last windowTicks, and until in under half as many.
	windowTicks  = 32
	suspectTicks = 10
	// It has stalled if a sample in Fast is late for stallTicks.
	stallTicks = 6
)

// A latencySampler belongs to one enclosure.
type latencySampler struct {
	// ended has, by Space, the flag that the Op which is being timed will set, or nil.
	ended [2]atomic.Pointer[atomic.Bool]
	// writes finds what a sample can miss.
	writes writeWatch

	// The watcher's own.
	age  [2]int // ticks at which that Op has been found outstanding
	late uint32 // a bit for each tick of the window, the latest lowest
	// hasStalled is set for one tick, each time that the sample in Fast has been late for another stallTicks.
	hasStalled bool
}

// offer times op, unless another is being timed. It reports whether it does.
func (l *latencySampler) offer(op *fabric.Op) bool {
	slot := &l.ended[bit(op.Space == fabric.Bulk)]
	op.HasEnded = nil
	defer l.writes.offer(op)
	if slot.Load() != nil {
		return false
	}
	op.HasEnded = new(atomic.Bool)
	return slot.CompareAndSwap(nil, op.HasEnded)
}

// tick ages the samples, and makes room for new ones. It reports whether there is anything to watch.
func (l *latencySampler) tick() (isActive bool) {
	l.late <<= 1
	l.hasStalled = false
	for space := range l.ended {
		ended := l.ended[space].Load()
		if ended == nil {
			continue
		}
		if ended.Load() {
			l.age[space] = 0
			l.ended[space].Store(nil)
		} else {
			l.age[space]++
			isActive = true
		}
	}
	return l.writes.tick() || isActive || l.late != 0
}

// markLate compares the samplers of the enclosures that are in full use, after a tick.
func markLate(samplers []*latencySampler) {
	ages := make([]int, len(samplers))
	for space := range 2 {
		for i, l := range samplers {
			ages[i] = l.age[space]
		}
		slices.Sort(ages)
		for _, l := range samplers {
			if l.age[space] >= max(minLateTicks, lateFactor*ages[len(ages)/2]) {
				l.late |= 1<<minLateTicks - 1 // It has been waited for in all those ticks.
				l.hasStalled = l.hasStalled || space == 0 && l.age[space]%stallTicks == 0
			}
		}
	}
}

// A suspicion names the enclosure that a session finds slow, if it finds one so.
type suspicion struct {
	enclosure EnclosureID
	isHeld    bool
}

// revised returns the suspicion after a tick.
func (former suspicion) revised(current *state) suspicion {
	var samplers []*latencySampler
	for _, e := range current.fullyUsed {
		samplers = append(samplers, current.routes[e].latency)
	}
	markLate(samplers)
	markLateWrites(samplers)

	var worst suspicion
	mostLate := suspectTicks - 1
	for i, e := range current.fullyUsed {
		late := bits.OnesCount32(samplers[i].late & (1<<windowTicks - 1))
		if former == (suspicion{e, true}) {
			late += suspectTicks / 2
		}
		if late > mostLate {
			worst = suspicion{e, true}
			mostLate = late
		}
	}
	return worst
}

// watchLatency keeps the session's suspicion up to date. It sleeps while no Op is being timed.
func (s *Session) watchLatency() {
	var suspected suspicion
	for isActive := false; ; {
		if !isActive && s.sampled.await(s.life) != nil {
			return
		}
		if pace.Sleep(s.life, latencyTick) != nil {
			return
		}
		current := s.current.Load()
		isActive = false
		for _, r := range current.routes {
			isActive = r.latency.tick() || isActive
		}
		if !isActive && !suspected.isHeld {
			continue
		}
		if revised := suspected.revised(current); revised != suspected {
			suspected = revised
			s.announce(suspected)
		}
		for e, r := range current.routes {
			if r.latency.hasStalled {
				s.rangefinder.timers[e].addStall(s.clock.uptime())
			}
		}
	}
}

// Suspect returns the enclosure that has lately kept the session waiting far longer than the others.
func (s *Session) Suspect() (_ EnclosureID, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heart.suspected.enclosure, s.heart.suspected.isHeld
}

// announce puts a suspicion into the session's heartbeats.
func (s *Session) announce(suspected suspicion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heart.suspected = suspected
	if suspected.isHeld {
		suspicions.Inc()
	}
}
