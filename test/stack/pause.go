package stack

import (
	"iter"
	"slices"
	"sync"
	"time"

	"shoal/internal/arrival"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

// settleTime lets the Ops that a paused host had already sent land.
const settleTime = 10 * time.Millisecond

// A Sleeper is a call whose host was paused in the middle of it.
type Sleeper struct {
	host *sim.Host
	done chan error
	// Caught is false if the call ended before its host could be paused.
	Caught bool
}

// Interrupt starts call, and returns once its host has sprung a trap.
func Interrupt(host *sim.Host, trap <-chan struct{}, call func() error) *Sleeper {
	s := &Sleeper{host: host, done: make(chan error, 1)}
	go func() { s.done <- call() }()
	select {
	case <-trap:
		s.Caught = true
	case err := <-s.done:
		s.done <- err
		host.Disarm()
	}
	time.Sleep(settleTime)
	return s
}

// Wake resumes the host, and returns what the call does.
func (s *Sleeper) Wake() error {
	s.host.Resume()
	return <-s.done
}

// Stops is a txn.Watchdog that knows only what a test tells it. A host's pause stops its
// Ops and not its goroutines, so to the front-end it looks like a cut from the enclosures.
type Stops struct {
	mu    sync.Mutex
	stops []stop
}

type stop struct {
	woke   time.Time
	length time.Duration
}

// Add records a stop that ends now.
func (all *Stops) Add(length time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.stops = append(all.stops, stop{time.Now(), length})
}

// Woke implements txn.Watchdog.
func (all *Stops) Woke(stoppedFor time.Duration) time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range slices.Backward(all.stops) {
		if s.length >= stoppedFor {
			return s.woke
		}
	}
	return time.Time{}
}

// LastHeld implements txn.Watchdog.
func (all *Stops) LastHeld() (perhaps, surely time.Time) {
	return all.Woke(arrival.ShortestHold), all.Woke(arrival.SureHold)
}

// LastCutOff implements txn.Watchdog.
func (all *Stops) LastCutOff() time.Time { return all.Woke(arrival.LongSilence) }

// FirstStopSince implements txn.Watchdog.
func (all *Stops) FirstStopSince(t time.Time) time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range all.stops {
		if s.woke.After(t) && s.length >= arrival.ShortestHold {
			return s.woke.Add(-s.length)
		}
	}
	return time.Time{}
}

// A Pause interrupts a call at one of its Ops.
type Pause func(host *sim.Host, call func() error) *Sleeper

// EveryPause yields a pause before a call's first Op, then one after it, then
// one before its second, and so on until the call ends without being caught.
// The number tells the steps apart.
func EveryPause() iter.Seq2[int, Pause] { return PausesAt(func(*fabric.Op) bool { return true }) }

// PausesAt is EveryPause, for only some Ops.
func PausesAt(counts func(*fabric.Op) bool) iter.Seq2[int, Pause] {
	return MustCatch(pausesAtAny(counts))
}

// MustCatch panics if a sweep's first pause catches nothing. A sweep whose Ops have
// changed their shape would otherwise pass, and test nothing.
func MustCatch(sweep iter.Seq2[int, Pause]) iter.Seq2[int, Pause] {
	return func(yield func(int, Pause) bool) {
		hasCaught := false
		for step, pause := range sweep {
			if !yield(step, func(host *sim.Host, call func() error) *Sleeper {
				s := pause(host, call)
				if hasCaught = hasCaught || s.Caught; !hasCaught {
					panic("stack: the call made no Op at which this sweep pauses")
				}
				return s
			}) {
				return
			}
		}
	}
}

func pausesAtAny(counts func(*fabric.Op) bool) iter.Seq2[int, Pause] {
	return func(yield func(int, Pause) bool) {
		for step, caught := 0, true; caught; step++ {
			caught = false
			if !yield(step, func(host *sim.Host, call func() error) *Sleeper {
				time.Sleep(settleTime) // for what earlier calls left running
				trap := host.PauseBefore
				if step%2 == 1 {
					trap = host.PauseAfter
				}
				nth := sim.Nth(1 + step/2)
				s := Interrupt(host, trap(func(e int, op *fabric.Op) bool { return counts(op) && nth(e, op) }), call)
				caught = s.Caught
				return s
			}) {
				return
			}
		}
	}
}
