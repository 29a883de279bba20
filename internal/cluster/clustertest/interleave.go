package clustertest

import (
	"flag"
	"iter"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

var preemptions = flag.Int("preemptions", 0, "let every schedule interrupt its calls at least this often")

// An Actor makes one call, on a host that no other actor uses.
type Actor struct {
	Host *sim.Host
	Call func()
}

// A Schedule decides the order in which some actors' writes reach the drives. An
// actor's step is one CAS of a cell, and all the reads up to its next. So a step ends
// at the worst moment: with every check made, and the write not yet sent.
type Schedule struct {
	// Steps lists which actor has taken each step so far.
	Steps []int

	interruptions int
	// At each step there were so many options, and this one was taken.
	options, taken []int
}

// EverySchedule yields each order of steps in which the actors are interrupted at
// most so many times, or as often as -preemptions says if that is more. The caller
// must run each, on a cluster set up afresh.
func EverySchedule(interruptions int) iter.Seq[*Schedule] {
	return func(yield func(*Schedule) bool) {
		for s := (&Schedule{interruptions: max(interruptions, *preemptions)}); s != nil && yield(s); {
			s = s.nextEpoch()
		}
	}
}

// successor takes the next option at the last step that has one left.
func (s *Schedule) nextEpoch() *Schedule {
	for step := len(s.options) - 1; step >= 0; step-- {
		if s.taken[step]+1 < s.options[step] {
			return &Schedule{interruptions: s.interruptions, taken: append(slices.Clone(s.taken[:step]), s.taken[step]+1)}
		}
	}
	return nil
}

func (s *Schedule) choose(options int) int {
	step := len(s.options)
	s.options = append(s.options, options)
	if step == len(s.taken) {
		s.taken = append(s.taken, 0)
	}
	// Go's scheduler can make a run differ a little from the one that it follows.
	s.taken[step] = min(s.taken[step], options-1)
	return s.taken[step]
}

// Run returns once every call has.
func (s *Schedule) Run(actors ...Actor) {
	var waiting []int
	for i := range actors {
		waiting = append(waiting, i)
	}
	ended := make([]chan struct{}, len(actors))
	interrupted := false
	for allowed := s.interruptions; len(waiting) > 0; {
		// The actor that took the last step is first in line.
		options := len(waiting)
		if interrupted && allowed == 0 {
			options = 1
		}
		turn := s.choose(options)
		if interrupted && turn > 0 {
			allowed--
		}
		i := waiting[turn]
		waiting = slices.Delete(waiting, turn, turn+1)
		s.Steps = append(s.Steps, i)

		interrupted = actors[i].step(&ended[i])
		if interrupted {
			waiting = slices.Insert(waiting, 0, i)
		}
	}
}

// landingTime lets the Ops that a paused host had already sent land. It also shows
// whether a call that has returned is still clearing its intents.
const landingTime = 5 * time.Millisecond

// step starts or resumes the call, and reports whether it has more to write.
func (a Actor) step(ended *chan struct{}) (more bool) {
	writes := cluster.Copies
	if *ended == nil {
		writes = 0
	}
	paused := a.Host.PauseBefore(func(_ int, op *fabric.Op) bool {
		if op.Urgent || !op.WritesDurably() {
			return false
		}
		writes--
		return writes < 0
	})
	a.Host.Resume()
	if *ended == nil {
		done := make(chan struct{})
		*ended = done
		go func() {
			defer close(done)
			a.Call()
		}()
	}
	select {
	case <-paused:
	case <-*ended:
	}
	time.Sleep(landingTime)
	a.Host.Disarm()
	select {
	case <-paused:
		return true
	default:
		return false
	}
}
