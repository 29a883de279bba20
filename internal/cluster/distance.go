package cluster

// An enclosure can carry its share, and yet answer each small request many times later than the others.
// A page waits for all its copies, and takes one swap at a time, so a crowd piles up on the pages that
// have a copy there. Each session therefore times a few of its own small reads, and the layers above
// put new pages and small writes where those are quick.
//
// On real machines the delay follows the hosts' load, changes within seconds, and has a long tail. So a
// verdict rests on the middle of several samples, compares enclosures only with each other, and is never
// written down: it costs no epoch, sessions need not agree, and a wrong one costs only speed.
// See journal/design/far-enclosures.md.

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/fabric"
)

// A Distance says how an enclosure's round trips compare with those of the typical one.
type Distance uint8

const (
	Near Distance = iota
	// Far is reason enough to put new things elsewhere.
	Far
	// VeryFar is reason enough to move a page that requests are waiting for.
	VeryFar
)

const (
	// A verdict rests on the last samplesKept samples. They are at least sampleGap apart, so that one hiccup spoils few.
	samplesKept = 7
	sampleGap   = 20 * time.Millisecond
	// maxTimedRead is the size of a page.
	maxTimedRead = 8 << 10
	verdictLife  = 50 * time.Millisecond

	// An enclosure turns far when its median sample is farFactor times the typical one, and farMargin more.
	// It stays so until that has fallen to three quarters of the limit.
	farFactor = 2
	farMargin = time.Millisecond
	// At most one enclosure in farOneIn is far, so the rest have most of the room.
	farOneIn = 6

	// A far enclosure is checked with each verdict, by a read of nothing. Traffic keeps away from it, and would not show that
	// it has recovered. And a page that is being written is slow to read wherever it is, which must not get it moved.
	// So an enclosure is very far only while its median, and each of its last checksKept checks, exceed this limit.
	checksKept    = 3
	veryFarFactor = 4
	veryFarMargin = 5 * time.Millisecond

	// One that stops and starts answers its last checks at once, and one whose disk crawls answers them all. Such an enclosure is
	// very far for stallMemory, after it has stalled twice within that time: see slow_latency.go. One hiccup foretells nothing.
	stallMemory = 2 * time.Second
)

var farGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "shoal_cluster_far_enclosures", Help: "Enclosures that this front-end last found much slower to answer than the others."})

// Distances are a session's verdict on all the enclosures. They never change. The zero value finds all near.
type Distances struct{ of []Distance }

// Of returns the distance of an enclosure.
func (d Distances) Of(e EnclosureID) Distance {
	if int(e) >= len(d.of) {
		return Near
	}
	return d.of[e]
}

// OfGroup returns the distance of a group's farthest member.
func (d Distances) OfGroup(m *Map, id GroupID) (farthest Distance) {
	for _, x := range m.Groups[id].Members {
		farthest = max(farthest, d.Of(m.Drives[x.Drive].Enclosure))
	}
	return farthest
}

// A rangefinder has a session's samples, and its last verdict.
type rangefinder struct {
	timers  [MaxEnclosures]tripTimer
	verdict atomic.Pointer[distanceVerdict]
	judging sync.Mutex
}

type distanceVerdict struct {
	Distances
	far int // how many are not near
	// checked are those, and any whose latest sample was over the limit of the very far.
	checked enclosureSet
	reached time.Time
}

// A tripTimer times the round trips to one enclosure. It times no writes, since it could not
// compare their syncs with the reads and probes of an enclosure that is not being written.
type tripTimer struct {
	// due is the uptime from which the next read is to be timed.
	due atomic.Int64

	mu sync.Mutex
	trips
	// stalls are the uptimes of the last two, or 0.
	stalls [2]time.Duration
}

// trips are the times of an enclosure's latest round trips, the last one last.
type trips struct {
	samples []time.Duration
	// checks are the samples that were reads of nothing, in the present run of them.
	checks     []time.Duration
	isStalling bool
}

// offer times op if it is a small read, and a sample is due.
func (t *tripTimer) offer(op *fabric.Op, uptime time.Duration) {
	isSmallRead := op.Space == fabric.Fast && len(op.Patches) == 0 && len(op.Into) <= maxTimedRead
	if op.OnEnd != nil || !isSmallRead || !t.takeTurn(uptime) {
		return
	}
	sent := time.Now()
	op.OnEnd = func() {
		op.OnEnd = nil // Its owner may send it again.
		if fabric.IsAnswer(op.Err) {
			t.addSample(time.Since(sent))
		}
	}
}

// takeTurn reports whether a sample is due, which the caller must then take.
func (t *tripTimer) takeTurn(uptime time.Duration) bool {
	due := t.due.Load()
	return int64(uptime) >= due && t.due.CompareAndSwap(due, int64(uptime+sampleGap))
}

func (t *tripTimer) addSample(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.samples = appendKeeping(t.samples, took, samplesKept)
}

func (t *tripTimer) addCheck(took time.Duration) {
	t.addSample(took)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.checks = appendKeeping(t.checks, took, checksKept)
}

func (t *tripTimer) addStall(uptime time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stalls = [...]time.Duration{t.stalls[1], uptime}
}

func appendKeeping(times []time.Duration, next time.Duration, most int) []time.Duration {
	if len(times) == most {
		times = slices.Delete(times, 0, 1)
	}
	return append(times, next)
}

// latest returns a copy of the trips. It first forgets the checks, unless those are going on.
func (t *tripTimer) latest(isChecked bool, uptime time.Duration) trips {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !isChecked {
		t.checks = nil
	}
	earlier, last := t.stalls[0], t.stalls[1]
	isStalling := earlier != 0 && last-earlier < stallMemory && uptime-last < stallMemory
	return trips{slices.Clone(t.samples), slices.Clone(t.checks), isStalling}
}

// check times a read of nothing. It does not wait.
func (s *Session) check(m *Map, drive DriveID) {
	t := &s.rangefinder.timers[m.Drives[drive].Enclosure]
	ops := []Op{{Drive: drive, Op: fabric.Op{Verb: fabric.Read}}}
	sent := time.Now()
	ops[0].OnEnd = func() {
		if ops[0].Err == nil {
			t.addCheck(time.Since(sent))
		}
	}
	go s.Start(m, ops, new(sync.WaitGroup))
}

// Distances returns the session's present verdict. It does not wait.
func (s *Session) Distances() Distances {
	r := &s.rangefinder
	last := cmp.Or(r.verdict.Load(), &noVerdict)
	if time.Since(last.reached) < verdictLife || !r.judging.TryLock() {
		return last.Distances
	}
	defer r.judging.Unlock()

	m := s.Map()
	all := make([]trips, len(m.Enclosures))
	anyDrive := make([]DriveID, len(m.Enclosures))
	for _, id := range m.upDrives() {
		if e := m.Drives[id].Enclosure; all[e].samples == nil {
			all[e] = r.timers[e].latest(last.checked.has(e), s.clock.uptime())
			anyDrive[e] = id
		}
	}
	next := judgeDistances(all, last.Distances)
	next.reached = time.Now()
	r.verdict.Store(&next)
	for _, e := range next.checked.list() {
		s.check(m, anyDrive[e])
	}
	farGauge.Set(float64(next.far))
	return next.Distances
}

var noVerdict distanceVerdict

// judgeDistances leaves out the enclosures that have fewer than two samples.
func judgeDistances(all []trips, former Distances) (next distanceVerdict) {
	var judged []EnclosureID
	medians := make([]time.Duration, len(all))
	for e, t := range all {
		if len(t.samples) >= 2 {
			judged = append(judged, EnclosureID(e))
			medians[e] = slices.Sorted(slices.Values(t.samples))[(len(t.samples)-1)/2]
			if t.isStalling {
				medians[e] = max(medians[e], stallTicks*latencyTick)
			}
		}
	}
	if len(judged) < farOneIn {
		return next
	}
	slices.SortStableFunc(judged, func(a, b EnclosureID) int { return cmp.Compare(medians[b], medians[a]) })
	typical := medians[judged[len(judged)/2]]
	veryFarLimit := veryFarFactor*typical + veryFarMargin

	next.of = make([]Distance, len(all))
	for rank, e := range judged {
		farLimit := farFactor*typical + farMargin
		if former.Of(e) != Near {
			farLimit = farLimit * 3 / 4
		}
		samples, checks := all[e].samples, all[e].checks
		switch {
		case rank >= len(judged)/farOneIn:
		case all[e].isStalling, len(checks) == checksKept && min(medians[e], slices.Min(checks)) > veryFarLimit:
			next.of[e] = VeryFar
		case medians[e] > farLimit:
			next.of[e] = Far
		}
		if next.of[e] != Near {
			next.far++
		}
		if next.of[e] != Near || samples[len(samples)-1] > veryFarLimit {
			next.checked.add(e)
		}
	}
	return next
}
