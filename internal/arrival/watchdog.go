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
	// ShortestHold is the least time without a sign of life that a watchdog records.
	ShortestHold = 40 * time.Millisecond
	// A stop or a silence of SureHold is not put down to a busy processor or a slow drive.
	SureHold = 150 * time.Millisecond
	// A silence of LongSilence is one in which a client may give up its request.
	LongSilence = 500 * time.Millisecond
	// pulse is how often the watchdog's own goroutine gives one.
	pulse = 10 * time.Millisecond
	// maxRecent bounds the stops and the cuts from clients whose starts are remembered.
	maxRecent = 64
	// After longHoldUp a client may have given its requests up.
	longHoldUp = 500 * time.Millisecond
	// lifeResolution keeps the readers of all connections from writing one word at each read.
	lifeResolution = time.Millisecond
)

var stopsTotal = promauto.NewCounter(prometheus.CounterOpts{
	Namespace: "shoal", Subsystem: "arrival", Name: "stops_total",
	Help: "Times that the process did not run for half a second.",
})

var cookieResetsTotal = promauto.NewCounter(prometheus.CounterOpts{
	Namespace: "shoal", Subsystem: "arrival", Name: "cookie_resets_total",
	Help: "Connections that were reset because the kernel had not kept their SYN, as after a SYN cookie.",
})

// A Watchdog knows when a front-end was away: stopped, or cut off from an enclosure or from its
// clients. An overloaded one has long queues too, but it runs, and every use of the watchdog is a sign of that.
//
// Whoever asks it first after a stop finds the stop, so nobody can outrun its goroutine. A nil
// Watchdog never finds any.
type Watchdog struct {
	start time.Time
	// These count from start, and are 0 if there has been none.
	lastRan, lastCutOff, lastSilence, lastSureCut atomic.Int64

	mu sync.Mutex // held to change stops, recent and lastRan, in that order
	// stops has each stop that is longer than all later ones, the earliest first.
	stops atomic.Pointer[[]stop]
	// recent has the latest stops and cuts from clients, in the order of their ends.
	recent   atomic.Pointer[[]stop]
	stutters stutterLog // under mu
	// lastPause is the latest time in which the machine's clock may have stood still, or nil.
	lastPause atomic.Pointer[stop]
	// pausedSince is what FollowPauses was last given, or nil.
	pausedSince atomic.Pointer[func() time.Time]
}

type stop struct {
	woke   time.Time
	length time.Duration
}

func (s stop) began() time.Time { return s.woke.Add(-s.length) }

// NewWatchdog returns a watchdog that runs until ctx ends.
func NewWatchdog(ctx context.Context) *Watchdog {
	w := newWatchdog()
	go func() {
		for ctx.Err() == nil {
			time.Sleep(pulse)
			w.noteLife()
			w.lookForPause()
		}
	}()
	return w
}

func newWatchdog() *Watchdog {
	w := &Watchdog{start: time.Now()}
	w.stops.Store(new([]stop))
	w.recent.Store(new([]stop))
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
	if length >= ShortestHold {
		longer := slices.DeleteFunc(slices.Clone(*w.stops.Load()), func(s stop) bool { return s.length <= length })
		w.stops.Store(new(append(longer, stop{now, length})))
		w.addRecent(stop{now, length})
		w.stutters.add(stop{now, length})
	}
	if length >= longHoldUp {
		stopsTotal.Inc()
	}
	w.lastRan.Add(int64(max(length, 0)))
}

// addRecent needs w.mu.
func (w *Watchdog) addRecent(s stop) {
	recent := *w.recent.Load()
	if len(recent) == maxRecent {
		// The two oldest become one, which can only make requests look older.
		merged := stop{recent[1].woke, recent[1].woke.Sub(earlier(recent[0].began(), recent[1].began()))}
		recent = append([]stop{merged}, recent[2:]...)
	}
	recent = append(slices.Clone(recent), s)
	slices.SortStableFunc(recent, func(a, b stop) int { return a.woke.Compare(b.woke) })
	w.recent.Store(&recent)
}

// noteCutFromClients records a time in which no request could get through.
func (w *Watchdog) noteCutFromClients(cut stop) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.addRecent(cut)
	w.noteNow(&w.lastSureCut)
}

// FirstStopSince returns the start of the first stop, or cut from clients, that ended after t.
// It returns the zero time if none has.
func (w *Watchdog) FirstStopSince(t time.Time) (began time.Time) {
	if w == nil {
		return began
	}
	w.noteLife()
	for _, s := range slices.Backward(*w.recent.Load()) {
		if !s.woke.After(t) {
			break
		}
		if began.IsZero() || s.began().Before(began) {
			began = s.began()
		}
	}
	return began
}

// LastHeld returns the latest time at which the front-end seemed stopped or cut off, and the
// latest at which it surely was. Each is the zero time if there has been none.
func (w *Watchdog) LastHeld() (perhaps, surely time.Time) {
	if w == nil {
		return perhaps, surely
	}
	surely = later(w.Woke(SureHold), w.timeOf(&w.lastSureCut))
	perhaps = later(w.Woke(ShortestHold), w.timeOf(&w.lastSilence))
	return later(perhaps, surely), surely
}

// LastCutOff returns when an enclosure was last out of reach, or had been silent for LongSilence, or the zero time.
func (w *Watchdog) LastCutOff() time.Time {
	if w == nil {
		return time.Time{}
	}
	return w.timeOf(&w.lastCutOff)
}

// noteNow sets one of the times that count from the start. A caller that was slow must not set it back.
func (w *Watchdog) noteNow(at *atomic.Int64) {
	now := int64(time.Since(w.start))
	for old := at.Load(); old < now && !at.CompareAndSwap(old, now); {
		old = at.Load()
	}
}

func (w *Watchdog) timeOf(at *atomic.Int64) time.Time {
	if sinceStart := at.Load(); sinceStart != 0 {
		return w.start.Add(time.Duration(sinceStart))
	}
	return time.Time{}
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

// wasOnlyBrieflyStoppedSince reports whether there has been a stop since t, and none of SureHold.
func (w *Watchdog) wasOnlyBrieflyStoppedSince(t time.Time) bool {
	return w.Woke(ShortestHold).After(t) && !w.Woke(SureHold).After(t)
}

// NoteCutOff says that some enclosure is out of reach just now.
func (w *Watchdog) NoteCutOff() {
	w.noteNow(&w.lastCutOff)
	w.noteNow(&w.lastSureCut)
}

// FollowPauses gives the watchdog a function that returns the time since which the machine may last have
// been paused while its clock stood still, or the zero time. That must be quick. It is asked at each read,
// since a request that comes just after a pause has been found may be as old as an earlier fault.
func (w *Watchdog) FollowPauses(pausedSince func() time.Time) { w.pausedSince.Store(&pausedSince) }

// lookForPause returns the latest pause, or nil.
func (w *Watchdog) lookForPause() *stop {
	last, pausedSince := w.lastPause.Load(), w.pausedSince.Load()
	if pausedSince == nil {
		return last
	}
	since := (*pausedSince)()
	if since.IsZero() || (last != nil && last.began().Equal(since)) {
		return last
	}
	// Two callers that both stored it would make one pause look like two.
	now := time.Now()
	w.lastPause.CompareAndSwap(last, &stop{woke: now, length: now.Sub(since)})
	return w.lastPause.Load()
}

// NoteSilence says that some enclosure has owed an answer for so long, and has sent nothing.
func (w *Watchdog) NoteSilence(length time.Duration) {
	w.noteNow(&w.lastSilence)
	if length >= SureHold {
		w.noteNow(&w.lastSureCut)
	}
	if length >= LongSilence {
		w.NoteCutOff() // In a large cluster the cut may fall between two probes of the enclosure.
	}
}

// warn tells a history of the latest absence. It must come after the reading of the
// clock that the history is about to be given, or a stop could fall between the two.
func (w *Watchdog) warn(h *history) {
	if w == nil {
		return
	}
	h.lastAway = later(h.lastAway, w.timeOf(&w.lastCutOff))
	w.noteLife()
	for _, s := range *w.stops.Load() {
		if s.length >= longHoldUp {
			h.sawStop(s)
		}
	}
	if pause := w.lookForPause(); pause != nil {
		h.sawPause(*pause)
	}
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
