package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

// A fault strikes, and returns what undoes it.
type fault struct {
	text   string
	strike func() (undo func())
}

// A plan is one round's faults. Each strikes as a chosen request is sent, and
// lasts for a chosen time or until the round ends.
type plan struct {
	requests atomic.Int64
	due      []chan struct{} // by request
	over     chan struct{}
	faults   sync.WaitGroup
}

func (p *plan) step() { close(p.due[p.requests.Add(1)-1]) }

func (p *plan) end() {
	close(p.over)
	p.faults.Wait()
}

// planFaults spends the budget on two drives or on one enclosure, which may hold
// two strips of a stripe. Faults of front-ends, servers and the network are free.
// One round in eight exceeds the budget for a while.
func (r *run) planFaults(requests int) *plan {
	p := &plan{over: make(chan struct{})}
	for range requests {
		p.due = append(p.due, make(chan struct{}))
	}
	var faults []fault
	// An enclosure that most front-ends cannot reach is as good as down.
	victim := r.random.IntN(len(r.Enclosures()))
	switch r.random.IntN(8) {
	case 0, 1, 2:
		faults = r.driveFaults()
	case 3:
		faults = []fault{r.powerCut(r.driveFaults())}
	case 4:
		faults = []fault{r.enclosureFault(victim)}
	case 5:
		faults = []fault{r.partialCut(victim), r.partialCut(victim)}
	case 6:
		faults = []fault{r.excess()}
	}
	if r.isMired {
		faults = []fault{r.powerCut(r.driveFaults())}
	}
	if r.deceivesLookups {
		faults = oneOf(r.random, []fault{r.island(victim)}, r.lostWrites())
	}
	if r.copies != nil {
		faults = []fault{r.plainRestart(victim)}
	}
	for range 1 + r.random.IntN(5) {
		faults = append(faults, oneOf(r.random, r.freeze, r.freeze, r.freeze, r.kill, r.cut, r.serverFault, r.nuisance)())
	}
	for range r.random.IntN(4) {
		faults = append(faults, r.scatter())
	}
	if r.hangsDrives {
		faults = append(faults, r.hang(), r.hang())
	}
	if r.impatient {
		faults = append(faults, r.freeze(), r.freeze(), r.holdRequests(), r.holdRequests())
	}
	for _, f := range faults {
		due := p.due[r.random.IntN(requests)]
		delay := r.upTo(2 * time.Millisecond)
		lasts := r.upTo(oneOf(r.random, 100*time.Millisecond, 2*time.Second, 3*time.Second, 15*time.Second))
		p.faults.Go(func() {
			select {
			case <-due:
			case <-p.over:
				return
			}
			time.Sleep(delay)
			r.story.tell("FAULT %s", f.text)
			undo := f.strike()
			select {
			case <-time.After(lasts):
			case <-p.over:
			}
			r.story.tell("ENDED %s", f.text)
			undo()
		})
	}
	r.planChanges(p)
	return p
}

func (r *run) upTo(d time.Duration) time.Duration { return time.Duration(r.random.Int64N(int64(d))) }

func nothing() {}

// freeze stops a front-end at one of its next Ops.
func (r *run) freeze() fault {
	p, nth := oneOf(r.random, r.posts...), 1+r.random.IntN(20)
	trap := oneOf(r.random, (*sim.Host).PauseBefore, (*sim.Host).PauseAfter)
	return fault{"freeze " + p.name, func() func() {
		host := p.machine()
		awaitTrap(trap(host, sim.Nth(nth)))
		host.Disarm()
		host.Pause()
		resume, began := p.stopReading(), time.Now()
		return func() {
			// The other freezes go unnoticed, as a cut does, and are left to the stamps.
			if nth%2 == 0 {
				p.stops.Add(time.Since(began))
			}
			host.Resume()
			resume()
		}
	}}
}

// kill crashes a front-end just after one of its next Ops.
func (r *run) kill() fault {
	p, nth := oneOf(r.random, r.posts...), 1+r.random.IntN(20)
	return fault{"kill " + p.name, func() func() {
		host := p.machine()
		awaitTrap(host.PauseAfter(sim.Nth(nth)))
		host.Kill()
		return nothing
	}}
}

func awaitTrap(sprung <-chan struct{}) {
	select {
	case <-sprung:
	case <-time.After(time.Second):
	}
}

// cut parts a front-end from all the enclosures, or holds its clients' requests.
func (r *run) cut() fault {
	if p := oneOf(r.random, r.posts...); r.random.IntN(2) == 0 {
		return fault{"hold the requests of " + p.name, p.stopReading}
	}
	return r.partialCut()
}

func (r *run) partialCut(enclosures ...int) fault {
	return oneOf(r.random, r.posts...).cutFrom(enclosures...)
}

func (p *post) cutFrom(enclosures ...int) fault {
	return fault{fmt.Sprint("cut ", p.name, " from enclosures ", enclosures), func() func() {
		host := p.machine()
		host.Cut(enclosures...)
		return host.Heal
	}}
}

// serverFault kills or freezes the first server of every enclosure.
func (r *run) serverFault() fault {
	text, strike, undo := "freeze", (*sim.Server).Freeze, (*sim.Server).Thaw
	if r.random.IntN(2) == 0 {
		text, strike, undo = "kill", (*sim.Server).Kill, (*sim.Server).Restart
	}
	all := func(do func(*sim.Server)) {
		for _, e := range r.Enclosures() {
			do(e.Server(0))
		}
	}
	return fault{text + " one server of each enclosure", func() func() {
		all(strike)
		return func() { all(undo) }
	}}
}

// nuisance is a fault that should cost nothing but time.
func (r *run) nuisance() fault {
	at, slot, skew := r.random.IntN(len(r.Enclosures())), r.random.IntN(3), r.upTo(20*time.Second)-10*time.Second
	e := r.Enclosure(at)
	return oneOf(r.random,
		fault{"lose messages", func() func() {
			r.SetLoss(0.005)
			return func() { r.SetLoss(0) }
		}},
		fault{fmt.Sprint("skew the clock of enclosure 0 by ", skew), func() func() {
			r.Enclosure(0).SkewClock(skew)
			return func() { r.Enclosure(0).SkewClock(0) }
		}},
		fault{fmt.Sprintf("fill the disk under drive %d/%d", at, slot), func() func() {
			e.Drive(slot).SetFull(true)
			return func() { e.Drive(slot).SetFull(false) }
		}},
		r.powerCut(nil),
	)
}

func (r *run) enclosureFault(at int) fault {
	e := r.Enclosure(at)
	return oneOf(r.random,
		fault{fmt.Sprint("kill enclosure ", at), func() func() { e.Kill(); return e.Restart }},
		fault{fmt.Sprint("freeze enclosure ", at), func() func() { e.Freeze(); return e.Thaw }},
	)
}

// excess takes away more than the design allows, all at once, and gives it back whole.
func (r *run) excess() fault {
	var parts []fault
	if r.random.IntN(2) == 0 {
		for _, at := range r.random.Perm(len(r.Enclosures()))[:2] {
			parts = append(parts, r.enclosureFault(at))
		}
	} else {
		for _, n := range r.random.Perm(3 * len(r.Enclosures()))[:4] {
			d := r.Enclosure(n / 3).Drive(n % 3)
			parts = append(parts, fault{fmt.Sprintf("lose drive %d/%d", n/3, n%3), func() func() { d.Lose(); return d.Recover }})
		}
	}
	return together(fault{"exceed the budget", func() func() { r.overBudget.Store(true); return nothing }}, parts)
}

// together makes one fault of several.
func together(first fault, rest []fault) fault {
	text := first.text
	for _, f := range rest {
		text += ", " + f.text
	}
	return fault{text, func() func() {
		undos := []func(){first.strike()}
		for _, f := range rest {
			undos = append(undos, f.strike())
		}
		return func() {
			for _, undo := range undos {
				undo()
			}
		}
	}}
}

// powerCut restarts every process, and applies some faults while they are down.
func (r *run) powerCut(meanwhile []fault) fault {
	return together(fault{"cut the power", func() func() {
		for _, p := range r.posts {
			p.machine().Kill()
		}
		for _, e := range r.Enclosures() {
			e.Restart()
		}
		return nothing
	}}, meanwhile)
}

// driveFaults hurts two drives.
func (r *run) driveFaults() (faults []fault) {
	for _, n := range r.random.Perm(3 * len(r.Enclosures()))[:2] {
		d, name := r.Enclosure(n/3).Drive(n%3), fmt.Sprintf(" drive %d/%d", n/3, n%3)
		old, flips := d.Snapshot(), 1+r.random.IntN(200)
		faults = append(faults, oneOf(r.random,
			fault{"empty" + name, func() func() { d.Empty(); return nothing }},
			fault{"roll back" + name, func() func() { d.RollBack(old); return nothing }},
			fault{"lose" + name, func() func() { d.Lose(); return d.Recover }},
			fault{"rot" + name, func() func() {
				d.Rot(fabric.Fast, flips)
				d.Rot(fabric.Bulk, flips/8)
				return nothing
			}},
		))
	}
	return faults
}

// scatter splits leaves under the clients' feet. The sweep merges them again.
func (r *run) scatter() fault {
	p, random := oneOf(r.random, r.posts...), rand.New(rand.NewPCG(r.random.Uint64(), 3))
	return fault{"split leaves through " + p.name, func() func() {
		if f := p.current(); f != nil {
			left := 12
			r.attempts.Go(func() {
				_ = f.Scatter(f.Session.Context(), func([]byte) bool { // fails if the session ends
					if left == 0 || random.IntN(3) > 0 {
						return false
					}
					left--
					return true
				})
			})
		}
		return nothing
	}}
}
