// Package delay notices when a front-end's requests are taking many seconds, and
// where they wait meanwhile.
//
// A histogram of latencies learns of a request when it ends, so it is silent just
// when things are worst. This package counts the requests that are still running.
// It follows none of them and reads no clock: the requests that start between two
// samples share one counter, and so does all that waits in one place. Timing a
// request, or a wait, therefore costs two atomic additions.
//
// Time is counted in samples. A process that has been frozen took none, so it does
// not blame the cluster for the requests that it held.
package delay

import (
	"slices"
	"sync"
	"sync/atomic"
)

// SlowSeconds is how long a request must have run to count as slow.
const SlowSeconds = 5

// A Place is something that requests wait for.
type Place int

// The numbers of the places are part of a heartbeat's note.
const (
	Admission   Place = iota // memory, or a turn to write
	Claim                    // a segment to write to
	Transaction              // the outcome of another transaction
	Page                     // a page or a record that others keep changing first
	Drives                   // an answer about metadata, or a drive that is missing
	Storing                  // a write's bytes to be durable
	Fetching                 // a read's bytes
	Places                   // the number of places
)

// String is the place's name in JSON and in metrics.
func (p Place) String() string {
	return [Places]string{"admission", "claim", "transaction", "page", "drives", "storing", "fetching"}[p]
}

// Phrase completes the words "waiting for".
func (p Place) Phrase() string {
	return [Places]string{
		Admission:   "admission",
		Claim:       "a claim of space",
		Transaction: "another transaction",
		Page:        "a contended page",
		Drives:      "the drives",
		Storing:     "the drives to store data",
		Fetching:    "the drives to send data",
	}[p]
}

var waiting [Places]struct {
	atomic.Int64
	_ [56]byte // a cache line each
}

// A Wait is some requests at a place. The zero Wait is none.
type Wait struct {
	place    Place
	requests int64
}

// Begin says that so many requests wait for p, until End.
func (p Place) Begin(requests int) Wait {
	waiting[p].Add(int64(requests))
	return Wait{p, int64(requests)}
}

// End goes with Begin.
func (w Wait) End() {
	if w.requests != 0 {
		waiting[w.place].Add(-w.requests)
	}
}

// A cohort is the timers that were started between two samples.
type cohort struct {
	running atomic.Int64
	// seconds is how many have certainly passed since the last of them started.
	seconds int
}

var (
	newest atomic.Pointer[cohort]

	sampling sync.Mutex // guards older, and the seconds of each
	older    []*cohort  // the oldest first
)

func init() { newest.Store(new(cohort)) }

// A Timer measures for how long the front-end has kept one request waiting. Its
// zero value is paused. It is safe for concurrent use.
type Timer struct {
	mu      sync.Mutex
	cohort  *cohort // nil unless it runs
	stopped bool
}

// Start starts the timer from zero. A long transfer calls it whenever bytes have moved.
func (t *Timer) Start() { t.join(newest.Load(), false) }

// Pause is for when a request waits for its client, which is no fault of the cluster's.
func (t *Timer) Pause() { t.join(nil, false) }

// Stop ends the timer for good, so that a goroutine that outlives the request cannot
// start it again.
func (t *Timer) Stop() { t.join(nil, true) }

func (t *Timer) join(next *cohort, final bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return
	}
	if t.cohort != nil {
		t.cohort.running.Add(-1)
	}
	if next != nil {
		next.running.Add(1)
	}
	t.cohort = next
	t.stopped = final
}

// A Report is the state of the process's requests at one moment.
type Report struct {
	// Slow is how many have run for SlowSeconds or more, and LongestSeconds the most.
	Slow, LongestSeconds int
	// Waiting counts all that wait, whether slow or not, and upkeep too. A request
	// can be slow through many short waits, none of which would stand out.
	Waiting [Places]int
}

// Waiting returns how many wait in each place. The caller says how many of the writes that
// are being stored have no segment yet.
func Waiting(forClaim int) (counts [Places]int) {
	for p := range Places {
		counts[p] = int(waiting[p].Load())
	}
	counts[Claim] = forClaim
	counts[Storing] = max(counts[Storing]-forClaim, 0)
	// Whoever waits for a transaction or a page keeps reading it from the drives,
	// and so has been counted twice.
	counts[Drives] = max(counts[Drives]-counts[Transaction]-counts[Page], 0)
	return counts
}

// Sample must be called once a second. Its argument is that of Waiting.
func Sample(forClaim int) Report {
	r := Report{Waiting: Waiting(forClaim)}

	sampling.Lock()
	defer sampling.Unlock()
	older = slices.DeleteFunc(older, func(c *cohort) bool { return c.running.Load() == 0 })
	for _, c := range older {
		c.seconds++
		if c.seconds >= SlowSeconds {
			r.Slow += int(c.running.Load())
			r.LongestSeconds = max(r.LongestSeconds, c.seconds)
		}
	}
	older = append(older, newest.Swap(new(cohort)))
	return r
}
