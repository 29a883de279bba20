package arrival

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// shortestStop is the least time without a sign of life that a watchdog records.
	shortestStop = 250 * time.Millisecond
	// After longHoldUp a client may have given its requests up.
	longHoldUp = 500 * time.Millisecond
	// lifeResolution keeps the readers of all connections from writing one word at each read.
	lifeResolution = 10 * time.Millisecond
)

var stopsTotal = promauto.NewCounter(prometheus.CounterOpts{
	Namespace: "shoal", Subsystem: "arrival", Name: "stops_total",
	Help: "Times that the process did not run for half a second.",
})

// A Watchdog knows when a front-end was away: stopped, or cut off from an enclosure. An overloaded
// one has long queues too, but it runs, and every use of the watchdog is a sign of that.
//
// Whoever asks it first after a stop finds the stop, so nobody can outrun its goroutine. A nil
// Watchdog never finds any.
type Watchdog struct {
	start time.Time
	// These count from start. lastCutOff is 0 if there has been none.
	lastRan, lastCutOff atomic.Int64

	mu sync.Mutex // held to change stops and lastRan, in that order
	// stops has each stop that is longer than all later ones, the earliest first.
	stops atomic.Pointer[[]stop]
}

type stop struct {
	woke   time.Time
	length time.Duration
}

// NewWatchdog returns a watchdog that runs until ctx ends.
func NewWatchdog(ctx context.Context) *Watchdog {
	w := &Watchdog{start: time.Now()}
	w.stops.Store(new([]stop))
	go func() {
		for ctx.Err() == nil {
			time.Sleep(sweepInterval)
			w.noteLife()
		}
	}()
	return w
}

func (w *Watchdog) noteLife() {
	now := time.Now()
	idle := func() time.Duration { return now.Sub(w.start) - time.Duration(w.lastRan.Load()) }
	if idle() < lifeResolution {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	length := idle()
	if length >= shortestStop {
		longer := slices.DeleteFunc(slices.Clone(*w.stops.Load()), func(s stop) bool { return s.length <= length })
		w.stops.Store(new(append(longer, stop{now, length})))
	}
	if length >= longHoldUp {
		stopsTotal.Inc()
	}
	w.lastRan.Add(int64(max(length, 0)))
}

// lastStop returns the latest stop of at least the given length, or the zero stop.
func (w *Watchdog) lastStop(atLeast time.Duration) stop {
	if w == nil {
		return stop{}
	}
	w.noteLife()
	for _, s := range slices.Backward(*w.stops.Load()) {
		if s.length >= atLeast {
			return s
		}
	}
	return stop{}
}

// Woke returns when the process last woke from a stop of at least the given length, or the zero time.
func (w *Watchdog) Woke(stoppedFor time.Duration) time.Time { return w.lastStop(stoppedFor).woke }

// NoteCutOff says that some enclosure is out of reach just now.
func (w *Watchdog) NoteCutOff() { w.lastCutOff.Store(int64(time.Since(w.start))) }

// warn tells a history of the latest absence. It must come after the reading of the
// clock that the history is about to be given, or a stop could fall between the two.
func (w *Watchdog) warn(h *history) {
	if w == nil {
		return
	}
	if cutOff := w.lastCutOff.Load(); cutOff != 0 {
		h.lastAway = later(h.lastAway, w.start.Add(time.Duration(cutOff)))
	}
	w.noteLife()
	for _, s := range *w.stops.Load() {
		if s.length >= longHoldUp {
			h.sawStop(s)
		}
	}
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
