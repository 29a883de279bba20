package stripe

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
)

// A stripe is stored when its last strip is. So if every stripe has a strip in each
// enclosure, then one enclosure at half speed halves the whole cluster, whether its
// disks, its servers or its link are to blame. A session therefore places strips by load:
//
//  1. Under full load the queue gathers at the slowest enclosure, whose strips come back
//     long after the rest. When that has gone on for a while, the enclosure is overloaded.
//  2. The session then gives it a rest. New segments leave it out, and are narrower if no
//     other enclosure can stand in. Those that are open on it are set aside, not closed.
//  3. After the rest the session uses it again. Sessions come back at different times, so
//     the enclosure ends up with about as much as it can carry.
//
// A mistake costs little: nothing is written twice, and an enclosure that rests is still
// working off its queue. That is why this can go by latency, while the search for drives
// that are many times slower (lag.go) cannot. Nothing here bears on safety.
const (
	// A strip is late if it took lateFactor times as long as its stripe's median strip,
	// and minLateness more than that one.
	lateFactor  = 2
	minLateness = 10 * time.Millisecond
	// An enclosure is overloaded after it has been late in so many stripes running. So that a hiccup counts
	// only once, each must have been sent after the one before had ended. But a stretched gate gives it
	// seconds of backlog in that time. There a stripe also counts if it took longer than the one before.
	lateStripes = 3

	// A rest doubles whenever the enclosure is overloaded again soon after it.
	minRest = 500 * time.Millisecond
	maxRest = 8 * time.Second

	// At most one enclosure in restingShare rests. Leaving out more would cost too much
	// space in parity, so a small cluster always fills evenly.
	restingShare = 8
)

// An enclosureSet is never changed once it is shared.
type enclosureSet map[cluster.EnclosureID]bool

// touches reports whether seg has a strip in one of the enclosures.
func (set enclosureSet) touches(m *cluster.Map, seg *segment) bool {
	if len(set) == 0 {
		return false
	}
	return slices.ContainsFunc(seg.strips, func(st strip) bool { return set.holds(m, st.drive) })
}

func (set enclosureSet) holds(m *cluster.Map, d cluster.DriveID) bool {
	return set[m.Drives[d].Enclosure]
}

// A loadWatch knows which enclosures a session is giving a rest.
type loadWatch struct {
	session *cluster.Session
	current atomic.Pointer[enclosureSet]

	mu    sync.Mutex
	loads map[cluster.EnclosureID]*enclosureLoad
}

type enclosureLoad struct {
	// late counts the stripes running in which the enclosure was late. The last of them
	// ended at lateAt, and its strip there took lateTook.
	late     int
	lateAt   time.Time
	lateTook time.Duration
	// rest is the length of the latest rest, which lasts until restEnds.
	rest     time.Duration
	restEnds time.Time
}

func newLoadWatch(session *cluster.Session) *loadWatch {
	w := &loadWatch{session: session, loads: make(map[cluster.EnclosureID]*enclosureLoad)}
	w.current.Store(new(enclosureSet))
	return w
}

// resting returns the enclosures that should get no new strips for now.
func (w *loadWatch) resting() enclosureSet { return *w.current.Load() }

// observe learns from the writes of one stripe, which were sent together and have all succeeded.
func (w *loadWatch) observe(m *cluster.Map, sent time.Time, writes []cluster.Op, isStretched bool) {
	mostResting := len(m.Enclosures) / restingShare
	if mostResting == 0 {
		return
	}
	times, limit := stripTimes(m, sent, writes)
	now := time.Now()

	w.mu.Lock()
	defer w.mu.Unlock()
	for e, took := range times {
		if w.loads[e] == nil && took > limit {
			w.loads[e] = new(enclosureLoad)
		}
		load := w.loads[e]
		switch {
		case load == nil, sent.Before(load.restEnds):
		case sent.Before(load.lateAt) && !(isStretched && took > limit && load.fallsBehind(now, took)):
			// The stripe says nothing new.
		case took > limit:
			load.late++
			load.lateAt = now
			load.lateTook = took
		default:
			load.late = 0
		}
	}
	resting := w.restingAt(now)
	for _, e := range slices.Sorted(maps.Keys(w.loads)) {
		if load := w.loads[e]; load.late >= lateStripes && len(resting) < mostResting {
			w.beginRest(load, now, now.Sub(sent))
			resting[e] = true
		}
	}
	w.publish(resting)
}

// fallsBehind reports whether a strip shows that the backlog has grown. Those that
// meet one hiccup end together, and each has taken less time than the one before.
func (load *enclosureLoad) fallsBehind(ended time.Time, took time.Duration) bool {
	return took > load.lateTook && ended.Sub(load.lateAt) >= minLateness
}

// stripTimes returns how long each enclosure took over a stripe, and the time beyond which one was late.
func stripTimes(m *cluster.Map, sent time.Time, writes []cluster.Op) (_ map[cluster.EnclosureID]time.Duration, limit time.Duration) {
	times := make(map[cluster.EnclosureID]time.Duration, len(writes))
	took := make([]time.Duration, len(writes))
	for i := range writes {
		took[i] = writes[i].Ended.Sub(sent)
		e := m.Drives[writes[i].Drive].Enclosure
		times[e] = max(times[e], took[i])
	}
	slices.Sort(took)
	median := took[len(took)/2]
	return times, max(lateFactor*median, median+minLateness)
}

// beginRest starts a rest that is long enough for the enclosure to work off its backlog.
func (w *loadWatch) beginRest(load *enclosureLoad, now time.Time, backlog time.Duration) {
	rest := max(minRest, 2*backlog)
	if isRelapse := now.Sub(load.restEnds) < load.rest+2*lateStripes*backlog; isRelapse {
		rest = max(rest, 2*load.rest)
	}
	load.rest = min(rest, maxRest)
	jitter := time.Duration(w.session.Random() % uint64(load.rest))
	load.restEnds = now.Add(load.rest + jitter)
	load.late = 0
	rests.Inc()
}

// expire ends the rests that are over.
func (w *loadWatch) expire() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.publish(w.restingAt(time.Now()))
}

func (w *loadWatch) restingAt(now time.Time) enclosureSet {
	resting := make(enclosureSet)
	for e, load := range w.loads {
		if now.Before(load.restEnds) {
			resting[e] = true
		}
	}
	return resting
}

func (w *loadWatch) publish(resting enclosureSet) {
	w.current.Store(&resting)
	restingEnclosures.Set(float64(len(resting)))
}

// balance narrows a segment, if that keeps a few enclosures from setting its pace. It drops
// the strips of resting enclosures. If a few enclosures have a second strip, because some
// others are away, it drops those too: they would have twice the load of all the rest.
func balance(m *cluster.Map, drives []cluster.DriveID, resting enclosureSet) []cluster.DriveID {
	var rested, oneEach []cluster.DriveID
	used := make(enclosureSet)
	for _, d := range drives {
		e := m.Drives[d].Enclosure
		if resting[e] {
			continue
		}
		rested = append(rested, d)
		if !used[e] {
			oneEach = append(oneEach, d)
		}
		used[e] = true
	}
	couldHaveOneEach := len(m.Enclosures) >= len(drives)
	switch {
	case couldHaveOneEach && len(drives)-len(oneEach) <= len(drives)/restingShare:
		return oneEach
	case len(rested) >= minWidth:
		return rested
	}
	return drives
}

// resting returns the enclosures that the appender should leave out. When room is short it
// leaves out none, since uneven filling strands the zones of the enclosures that are behind.
func (a *appender) resting() enclosureSet {
	if a.tier != bulk || !a.wantsStock {
		return nil
	}
	return a.store.load.resting()
}

// preferRested brings to the front the first open segment that has no strip in a resting
// enclosure. If there is none, the order stays: no write waits for a better segment.
func (a *appender) preferRested() {
	resting := a.resting()
	m := a.store.session.Map()
	i := slices.IndexFunc(a.open, func(seg *openSegment) bool { return !resting.touches(m, seg.segment) })
	if i > 0 {
		seg := a.open[i]
		a.open = slices.Insert(slices.Delete(a.open, i, i+1), 0, seg)
	}
}
