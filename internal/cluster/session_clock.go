package cluster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxClockError bounds the doubt about one enclosure's clock.
	maxClockError = 50 * time.Millisecond
	// MaxClockSkew is how far an enclosure's clock may be from the median, and
	// still count as agreeing with it.
	MaxClockSkew = 100 * time.Millisecond
	// Two clocks are taken to drift apart by at most one part in driftRatio.
	driftRatio = 10_000
)

var (
	errClockUnknown  = errors.New("too few enclosures answer promptly enough to tell the time")
	errClockDisputed = errors.New("the enclosures' clocks disagree: check their time service")
	errClockWentBack = errors.New("the enclosures' clocks have gone back")
)

// A clock tells the enclosures' time from this process's monotonic clock.
type clock struct {
	start  time.Time
	offset atomic.Int64 // the cluster's time at start, in Unix nanoseconds
	latest atomic.Int64 // the latest reading given out
	doubt  atomic.Int64 // how far offset may be out, by the round trips of its samples

	// See timeline.go for these.
	given    timeline
	earliest atomic.Int64 // the lowest that offset can be
	spread   atomic.Int64 // how much later the time can be, by the median of another majority
	// isStrict says that no doubt is harmless: see Options.InstantOps.
	isStrict bool

	mu      sync.Mutex
	samples map[EnclosureID]sample
	agreed  bool  // offset has been agreed, at some time
	middle  int64 // the median of all recent samples, however inexact

	leap    atomic.Pointer[Leap]
	checked atomic.Int64 // the uptime after which most enclosures have been asked the time
}

// A sample says what an enclosure's clock read at the start, give or take half
// a round trip.
type sample struct {
	offset int64
	doubt  time.Duration
	taken  time.Duration
}

func (s sample) doubtAt(t time.Duration) time.Duration { return s.doubt + (t-s.taken)/driftRatio }

func newClock() *clock {
	c := &clock{start: time.Now(), samples: make(map[EnclosureID]sample)}
	local := c.start.UnixNano()
	c.set(local, local, local)
	return c
}

// uptime reads the monotonic clock.
func (c *clock) uptime() time.Duration { return time.Since(c.start) }

// PretendClockStoodStill lets tests pause a simulated machine together with its clock. The session must be idle.
func (s *Session) PretendClockStoodStill(d time.Duration) { s.clock.start = s.clock.start.Add(d) }

// estimate returns the time, which may still jump back.
func (c *clock) estimate() time.Time { return time.Unix(0, c.offset.Load()+int64(c.uptime())) }

// now returns the time, and never an earlier one than before.
func (c *clock) now() time.Time {
	t := c.given.at(c.uptime())
	for {
		latest := c.latest.Load()
		if t <= latest || c.latest.CompareAndSwap(latest, t) {
			return time.Unix(0, max(t, latest))
		}
	}
}

// sample takes in a reading made between two uptimes. It keeps an older sample
// that is more exact, unless the two conflict. It reports whether they are so far
// apart that the enclosure's clock must have been set.
func (c *clock) sample(e EnclosureID, reading time.Time, asked, answered time.Duration) (wasSet bool) {
	doubt := (answered - asked) / 2
	s := sample{reading.UnixNano() - int64(asked+doubt), doubt, answered}
	c.mu.Lock()
	defer c.mu.Unlock()
	old, ok := c.samples[e]
	oldDoubt := old.doubtAt(answered)
	unexplained := time.Duration(s.offset-old.offset).Abs() - doubt - oldDoubt
	if !ok || doubt <= oldDoubt || unexplained > 0 {
		c.samples[e] = s
	}
	return ok && unexplained > maxClockError
}

// skew returns how far an enclosure's clock was last seen to be ahead of the median, at least.
// What slow answers can explain does not count.
func (c *clock) skew(e EnclosureID) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, ok := c.samples[e]
	if !ok {
		return 0
	}
	all := slices.SortedFunc(maps.Values(c.samples), func(a, b sample) int { return cmp.Compare(a.offset, b.offset) })
	if exact := slices.DeleteFunc(slices.Clone(all), func(s sample) bool { return s.doubt > maxClockError }); len(exact) > 0 {
		all = exact
	}
	median := all[len(all)/2]
	ahead, doubt := time.Duration(s.offset-median.offset), s.doubt+median.doubt
	return ahead - min(max(ahead, -doubt), doubt)
}

// adjust sets the clock to the median of the samples, if they come from most of
// the given number of enclosures and most of them agree. Otherwise it says why not.
func (c *clock) adjust(enclosures int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	uptime := c.uptime()
	c.lookForLeap(uptime)
	var offsets, lowest, highest []int64
	for _, s := range c.samples {
		if s.doubtAt(uptime) <= maxClockError {
			offsets = append(offsets, s.offset)
			lowest = append(lowest, s.offset-int64(s.doubt))
			highest = append(highest, s.offset+int64(s.doubt))
		}
	}
	if len(offsets) == 0 {
		return errClockUnknown
	}
	median, agreeing := medianOf(offsets), 0
	for _, offset := range offsets {
		agreeing += bit(time.Duration(offset-median).Abs() <= MaxClockSkew)
	}
	var err error
	switch {
	case 2*len(offsets) <= enclosures:
		err = errClockUnknown
	case 2*agreeing <= len(offsets):
		err = errClockDisputed
	}
	if err == nil || !c.agreed {
		c.set(medianOf(lowest), median, medianOf(highest))
		c.spread.Store(max(highestMedian(lowest, enclosures)-medianOf(highest), 0))
	}
	if err != nil {
		return err
	}
	if !c.agreed {
		// Readings until now were guesses, given to a front-end that did not serve.
		c.agreed = true
		c.latest.Store(0)
	}
	if c.latest.Load()-c.doubt.Load() > c.estimate().Add(MaxClockSkew).UnixNano() {
		return errClockWentBack
	}
	return nil
}

// set takes in an offset and its bounds. It needs c.mu.
func (c *clock) set(lowest, offset, highest int64) {
	hasLeapt := time.Duration(offset-c.offset.Swap(offset)).Abs() > leastLeap
	c.doubt.Store(max(highest-offset, offset-lowest))
	harmless := int64(harmlessDoubt)
	if c.isStrict {
		harmless = 0
	}
	c.earliest.Store(min(offset, lowest+harmless))
	given := max(offset, highest-harmless)
	if hasLeapt || !c.agreed {
		c.given.restart(given)
	} else {
		c.given.correct(given, c.uptime)
	}
}

// highestMedian returns the highest median that a majority of the enclosures can have. Those
// without an offset are taken to be as far ahead as any.
func highestMedian(offsets []int64, enclosures int) int64 {
	majority := enclosures/2 + 1
	unheard := max(enclosures-len(offsets), 0)
	above := max((majority-1)/2-unheard, 0)
	slices.Sort(offsets)
	return offsets[len(offsets)-1-above]
}

func medianOf(values []int64) int64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// ClockDoubt returns how far the session's estimate of the enclosures' time may be out, because their answers took a while to come.
func (s *Session) ClockDoubt() time.Duration { return time.Duration(s.clock.doubt.Load()) }

// refineClock is for a front-end that is about to serve, and has only one answer from each enclosure.
// A pause may have delayed those. Until its next probes, it could then not tell whether its requests
// came before those of other front-ends, if they came within that pause's length of each other.
func (s *Session) refineClock(ctx context.Context) {
	// On a slow network no answer is that exact, and the best of the rounds must do.
	const exactEnough, maxRounds = time.Millisecond, 4
	for range maxRounds {
		if time.Duration(s.clock.doubt.Load()) <= exactEnough || !s.askTheTime(ctx, s.Map()) {
			return
		}
	}
}
