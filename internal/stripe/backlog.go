package stripe

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// A stripe is stored when its last strip is. If every stripe had a strip in each enclosure, all would run
// at the pace of the slowest. So a stripe skips the enclosures at which its strip would wait far longer
// than the others. A session judges that from its own strips alone:
//
//  1. A strip is late once the median strip of its stripe has been stored for a while. Only an
//     enclosure that has lately had a late strip, or is being skipped already, can be skipped.
//  2. The session estimates each wait as the bytes that it has on their way there, times what a byte last
//     took. It skips the enclosures whose waits exceed the median one by more than their slack.
//  3. Equal links differ by hundreds of milliseconds by chance, so the slack is wide. But a slow link
//     would hold that much up all the time, so it narrows as the enclosure is skipped more often. It is
//     narrow too while the other links have no queue, since the writers then wait for nothing else.
//  4. Even one strip from each session may be too much for an enclosure. So its estimate falls only
//     slowly while nothing is on its way there, and it is tried less often the slower it is.
//
// A drive that is dead or hung is only one with a long backlog. Nothing here bears on safety.
// journal/design/columns.md has what each rule gains.
const (
	// A strip is late minLateness after the median one, or half as long as that took if that is longer.
	minLateness = 200 * time.Millisecond
	// lateMemory is how long a late strip counts against its enclosure.
	lateMemory = 2 * time.Second

	// The slack is maxSlack for an enclosure that is not being skipped, and minSlack from slowSkipShare on.
	// It is at most slackFactor times the median wait, and at least half of that wait.
	minSlack      = 100 * time.Millisecond
	maxSlack      = 600 * time.Millisecond
	slowSkipShare = 0.4
	slackFactor   = 8
	// An enclosure counts as being skipped from minSkipShare on.
	minSkipShare = 0.2
	// skipMemory is about how many stripes the share is taken over.
	skipMemory = 8

	// An idle enclosure's estimate falls by a second in every retryFactor.
	retryFactor = 4

	// A read is thought to take at most readGuessFactor times as long as one has been seen to. Reads may be tiny,
	// and what a byte of those takes is a round trip, which says nothing about a long queue.
	readGuessFactor = 4

	// A stripe is not written again until minOverdueTime after its median strip, or overdueFactor times as long
	// as that took. While all links have queues, a second copy would be no quicker, and would lengthen them.
	minOverdueTime = 450 * time.Millisecond
	overdueFactor  = 4

	// An enclosure is stuck if it has stored nothing for stuckTime, beyond stuckFactor times what it should have needed.
	stuckTime   = 500 * time.Millisecond
	stuckFactor = 4

	// A stripe skips at most one in mostSkippedOneIn of its segment's data strips.
	mostSkippedOneIn = 3
	// With fewer than minEnclosuresToSkip, one is too large a share of a stripe to be skipped unless it is stuck.
	minEnclosuresToSkip = 8
)

// backlogs are what an appender has on its way to each enclosure. The
// fabric's own goroutines take the mutex, so nothing may wait while it holds that.
type backlogs struct {
	mu    sync.Mutex
	links [cluster.MaxEnclosures]backlog
	// lastBegun is when the latest stripe was sent.
	lastBegun time.Time
}

type backlog struct {
	strips []*sentStrip // on their way, oldest first
	bytes  int          // of those
	// seconds adds up the times that strips have taken, and joined the backlogs that they
	// joined. Each counts for half as much as the next. lastTook is the latest of those times.
	seconds, joined, lastTook float64
	// skipShare is the share of the latest stripes that have skipped the enclosure.
	skipShare float64
	// These are when a strip was last stored, when a late one was, and when one failed.
	stored, late, failed time.Time
}

// A flight is the strips of one stripe, while they are on their way.
type flight struct {
	sent   time.Time
	strips []sentStrip // in the order of the stripe's ops
	stored int
	// These are zero until the median strip has been stored.
	lateFrom, overdueFrom time.Time
}

type sentStrip struct {
	flight *flight
	link   *backlog // or nil, once the strip has ended
	bytes  int
	joined int // the bytes of the backlog when it was sent, with its own
}

func (f *flight) isLate(now time.Time) bool { return !f.lateFrom.IsZero() && !now.Before(f.lateFrom) }

func (f *flight) mayBeOverdue(now time.Time) bool { return f.isLate(now) && !now.Before(f.overdueFrom) }

func (bs *backlogs) of(m *cluster.Map, st strip) *backlog {
	return &bs.links[m.Drives[st.drive].Enclosure]
}

// forget is for the end of a lull. An enclosure that was slow in the last checkpoint need not be in this one.
func (bs *backlogs) forget() {
	for i := range bs.links {
		if link := &bs.links[i]; len(link.strips) == 0 {
			*link = backlog{failed: link.failed}
		}
	}
}

// begin adds the strips of a stripe. The caller must see that finish is called.
func (bs *backlogs) begin(m *cluster.Map, b *batch) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	f, bytes := &b.flight, b.band.rows.count()*fabric.BulkBlock
	*f = flight{sent: time.Now(), strips: make([]sentStrip, b.band.used().count())}
	if f.sent.Sub(bs.lastBegun) >= retryFactor*lateMemory {
		bs.forget()
	}
	bs.lastBegun = f.sent
	for i, st := range b.seg.strips {
		link := bs.of(m, st)
		link.skipShare -= link.skipShare / skipMemory
		if b.band.skipped.has(i) {
			link.skipShare += 1.0 / skipMemory
		}
	}
	for shard, strip := range b.band.strips() {
		bs.of(m, b.seg.strips[strip]).add(f, shard, bytes)
	}
}

// beginReads is begin for the ops of one read. It has them report their own ends.
func (bs *backlogs) beginReads(m *cluster.Map, ops []cluster.Op) *flight {
	f := &flight{sent: time.Now(), strips: make([]sentStrip, len(ops))}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for i := range ops {
		bs.links[m.Drives[ops[i].Drive].Enclosure].add(f, i, ops[i].ReadLength())
		ops[i].OnEnd = func() { bs.end(&f.strips[i], ops[i].Err) }
	}
	return f
}

func (b *backlog) add(f *flight, i, bytes int) {
	b.bytes += bytes
	f.strips[i] = sentStrip{f, b, bytes, b.bytes}
	b.strips = append(b.strips, &f.strips[i])
}

// end takes in the outcome of a strip. For the median one, it returns how soon its stripe will straggle.
func (bs *backlogs) end(s *sentStrip, err error) (stragglesIn time.Duration) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	link, f, now := s.link, s.flight, time.Now()
	s.leave()
	if link == nil {
		return 0
	}
	if errors.Is(err, fabric.ErrUnreachable) || errors.Is(err, fabric.ErrDriveLost) {
		link.failed = now
	}
	if err != nil {
		return 0
	}
	took := now.Sub(f.sent)
	link.lastTook = took.Seconds()
	link.seconds = link.seconds/2 + took.Seconds()
	link.joined = link.joined/2 + float64(s.joined)
	link.stored = now
	if f.isLate(now) {
		link.late = now
	}
	f.stored++
	if f.stored == divideUp(len(f.strips), 2) {
		stragglesIn = max(minStraggleTime, took)
		f.lateFrom = now.Add(max(minLateness, took/2))
		f.overdueFrom = now.Add(max(minOverdueTime, overdueFactor*took))
	}
	return stragglesIn
}

// finish takes out the strips of a stripe that have had no outcome, as when they were never sent.
func (bs *backlogs) finish(f *flight) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for i := range f.strips {
		f.strips[i].leave()
	}
}

func (s *sentStrip) leave() {
	if s.link != nil {
		i := slices.Index(s.link.strips, s)
		s.link.strips = slices.Delete(s.link.strips, i, i+1)
		s.link.bytes -= s.bytes
		s.link = nil
	}
}

func (b *backlog) secondsPerByte() float64 { return b.seconds / max(b.joined, 1) }

func (b *backlog) isSuspect(now time.Time) bool {
	hasLateStrip := len(b.strips) > 0 && b.strips[0].flight.isLate(now)
	return hasLateStrip || now.Sub(b.late) < lateMemory || b.skipShare > minSkipShare
}

func (b *backlog) isStuck(now time.Time) bool {
	if now.Sub(b.failed) < avoidTime {
		return true
	}
	if len(b.strips) == 0 {
		return false
	}
	oldest := b.strips[0]
	patience := stuckTime + stuckFactor*time.Duration(b.secondsPerByte()*float64(oldest.joined)*float64(time.Second))
	return oldest.flight.mayBeOverdue(now) && now.Sub(oldest.flight.sent) >= patience && now.Sub(b.stored) >= patience
}

// slack returns by how many seconds the enclosure's wait may exceed the median one.
func (b *backlog) slack(median float64) float64 {
	slowness := min(max(b.skipShare-minSkipShare, 0)/(slowSkipShare-minSkipShare), 1)
	slack := maxSlack.Seconds() - slowness*(maxSlack-minSlack).Seconds()
	return max(min(slack, slackFactor*median), minSlack.Seconds(), median/2)
}

// wait estimates how many seconds a further strip would take.
func (b *backlog) wait(now time.Time, bytes int) float64 {
	if len(b.strips) == 0 {
		wait := min(b.secondsPerByte()*float64(bytes), b.lastTook)
		return max(wait-now.Sub(b.stored).Seconds()/retryFactor, 0)
	}
	oldest := b.strips[0]
	atLeast := now.Sub(oldest.flight.sent).Seconds() / float64(oldest.joined)
	return max(b.secondsPerByte(), atLeast) * float64(b.bytes+bytes)
}

// readWaits estimates how many seconds a read of so many bytes would take, from each strip of seg.
func (bs *backlogs) readWaits(m *cluster.Map, seg *segment, bytes int) (waits [maxWidth]float64) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	now := time.Now()
	for i, st := range seg.strips {
		waits[i] = math.Inf(1)
		if up(m, st.drive) {
			link := bs.of(m, st)
			waits[i] = min(link.wait(now, bytes), readGuessFactor*link.longestSeen(now))
		}
	}
	return waits
}

// longestSeen returns the seconds that the latest strip took, or that the oldest has waited if that is longer.
func (b *backlog) longestSeen(now time.Time) float64 {
	if len(b.strips) == 0 {
		return b.lastTook
	}
	return max(b.lastTook, now.Sub(b.strips[0].flight.sent).Seconds())
}

// behind returns the strips of seg that a stripe with strips of so many bytes should skip, the worst first.
func (bs *backlogs) behind(m *cluster.Map, seg *segment, bytes int) (strips []int) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	now := time.Now()
	waits := make([]float64, len(seg.strips))
	for i, st := range seg.strips {
		waits[i] = bs.of(m, st).wait(now, bytes)
	}
	median := slices.Sorted(slices.Values(waits))[len(waits)/2]
	var stuck []int
	for i, st := range seg.strips {
		switch link := bs.of(m, st); {
		case link.isStuck(now):
			stuck = append(stuck, i)
		case len(m.Enclosures) >= minEnclosuresToSkip && link.isSuspect(now) && waits[i] > median+link.slack(median):
			strips = append(strips, i)
		}
	}
	slices.SortFunc(strips, func(i, j int) int { return cmp.Compare(waits[j], waits[i]) })
	return append(stuck, strips...)
}

// awaited returns the strips that a stripe still waits for, and whether all their enclosures are stuck.
func (bs *backlogs) awaited(b *batch) (strips stripSet, areStuck bool) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	now := time.Now()
	areStuck = true
	for shard, strip := range b.band.strips() {
		if link := b.flight.strips[shard].link; link != nil {
			strips |= 1 << strip
			areStuck = areStuck && link.isStuck(now)
		}
	}
	return strips, areStuck
}

// chooseColumns returns those of the next stripe of seg, which is writable under m.
func (a *appender) chooseColumns(m *cluster.Map, seg *openSegment) columns {
	if !seg.maySkip {
		return columns{seg: seg.segment}
	}
	bytes := min(a.queuedBytes(), a.fullBatch(seg))
	c := columns{seg.segment, a.toSkip(m, seg, bytes/seg.dataStrips())}
	if a.skipMore != nil {
		return a.skipMore(c)
	}
	return c
}

// toSkip returns the strips of seg that cannot be used, and as many of those that are behind as there is room to skip.
func (a *appender) toSkip(m *cluster.Map, seg *openSegment, stripBytes int) stripSet {
	skipped := seg.unusable(m)
	most := int(a.roomForHoles * float64(seg.dataStrips()) / mostSkippedOneIn)
	for _, strip := range a.backlogs.behind(m, seg.segment, stripBytes) {
		if skipped.count() < most {
			skipped |= 1 << strip
		}
	}
	return skipped
}

// SkipColumnsAtRandom has the first stripe, and most of the others, skip some strips for no reason. It is for
// simulations, whose few small writes would seldom make a backlog. It tells report whether each has a mask.
func (s *Store) SkipColumnsAtRandom(report func(hasMask bool)) {
	s.large.mu.Lock()
	defer s.large.mu.Unlock()
	tries := uint64(1)
	s.large.skipMore = func(c columns) columns {
		for ; tries > 0 && c.used().count() > minWidth; tries-- {
			c.skipped |= 1 << (s.session.Random() % uint64(len(c.seg.strips)))
		}
		tries = s.session.Random() % 4
		report(c.skipped != 0)
		return c
	}
}
