package stripe

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
)

// Any k of a stripe's k+2 strips give its bytes. So a read may leave out the two whose enclosures have the
// longest backlogs of this session's reads, and decode. It must then fetch its rows of all the other strips.
// That costs next to nothing if it wants most of a stripe (layout.go), and otherwise up to k times its length.
// So reads earn the right to fetch more than they serve, and nothing here can overload the links.
//
// Samples and long reads have backlogs of their own, since a switch may let samples pass.
// Nothing here bears on safety: a read that meets any trouble starts again in the usual way.
const (
	// Reads may fetch spareShare more than they serve, and save up at most maxSpareBytes of that.
	spareShare    = 0.12
	maxSpareBytes = 32 << 20
	// Those that will pay for themselves may borrow up to maxDebtBytes.
	maxDebtBytes = 4 << 20

	// A read that pays for itself is decoded if its own strips would take unevenFactor times as long as the median
	// one. It need gain nothing itself: of three slow enclosures it must wait for one, but it spares the other two.
	unevenFactor = 1.5
	// One that does not must gain dearGain times, and minDearGain. A long one leaves half of the savings to samples.
	dearGain    = 4
	minDearGain = 50 * time.Millisecond

	// slowDriveWait counts against a drive that is known to lag, or that the map avoids.
	slowDriveWait = time.Minute
)

// readLoad is what a session knows of its clients' reads of the bulk tier.
type readLoad struct {
	samples, long backlogs
	spareBytes    atomic.Int64
}

func (l *readLoad) backlogsFor(isSample bool) *backlogs {
	if isSample {
		return &l.samples
	}
	return &l.long
}

// earn is told of the bytes that have been served.
func (l *readLoad) earn(served int) {
	if l.spareBytes.Load() < maxSpareBytes {
		l.spareBytes.Add(int64(spareShare * float64(served)))
	}
}

// affords reports whether spending so many bytes would leave enough. Reads that ask together may overdraw a little.
func (l *readLoad) affords(bytes, leaving int) bool {
	return l.spareBytes.Load()-int64(bytes) >= int64(leaving)
}

// A detour is a way to read some spans without their slowest strips.
type detour struct {
	band
	from stripSet
	// extraBytes is how much more it fetches than the spans' own blocks.
	extraBytes int
	// These estimate the seconds that the read takes this way, and from its own strips, and that the median strip takes.
	wait, directWait, medianWait float64
}

// bestDetour returns the one over the quickest strips.
func (l *readLoad) bestDetour(m *cluster.Map, c columns, spans []span, slow stripSet, isSample bool) detour {
	d := detour{band: band{columns: c}, from: c.used()}
	ownRows := 0
	for _, sp := range spans {
		d.rows = d.rows.hull(sp.rows)
		ownRows += sp.rows.count()
	}
	d.extraBytes = (d.rows.count()*c.dataStrips() - ownRows) * bulk.blockSize()

	waits := l.backlogsFor(isSample).readWaits(m, c.seg, d.rows.count()*bulk.blockSize())
	for strip := range c.seg.strips {
		if slow.has(strip) {
			waits[strip] += slowDriveWait.Seconds()
		}
	}
	for _, sp := range spans {
		d.directWait = max(d.directWait, waits[sp.strip])
	}
	quickestFirst := make([]int, 0, maxWidth)
	for _, strip := range c.strips() {
		quickestFirst = append(quickestFirst, strip)
	}
	slices.SortStableFunc(quickestFirst, func(i, j int) int { return cmp.Compare(waits[i], waits[j]) })
	for _, strip := range quickestFirst[c.dataStrips():] {
		d.from &^= 1 << strip
	}
	d.wait = waits[quickestFirst[c.dataStrips()-1]]
	d.medianWait = waits[quickestFirst[len(quickestFirst)/2]]
	return d
}

// chooseDetour returns one for a read of so many bytes, if that gains enough and can be afforded.
func (l *readLoad) chooseDetour(m *cluster.Map, c columns, spans []span, slow stripSet, bytes int) (_ detour, ok bool) {
	if c.seg.tier() != bulk {
		return detour{}, false
	}
	isSample := bytes < maxSample
	d := l.bestDetour(m, c, spans, slow, isSample)
	if math.IsInf(d.directWait, 1) {
		return d, false // A drive is down, and readAround will ask whether the strip has moved.
	}
	if float64(d.extraBytes) <= spareShare*float64(bytes) {
		return d, d.from != c.data() && d.directWait > unevenFactor*d.medianWait && l.affords(d.extraBytes, -maxDebtBytes)
	}
	if d.directWait >= slowDriveWait.Seconds() {
		return d, false // readHedged goes round such a drive, whatever that costs.
	}
	if d.directWait <= dearGain*d.wait || d.directWait-d.wait < minDearGain.Seconds() {
		return d, false
	}
	if isSample {
		return d, l.affords(d.extraBytes, 0)
	}
	return d, l.affords(d.extraBytes, maxSpareBytes/2)
}

// readQuickest reports whether it has filled into by a detour. The slow strips are those that lag.go would avoid.
func (s *Store) readQuickest(ctx context.Context, c columns, spans []span, slow stripSet, into []byte) (isDone bool, err error) {
	m := s.session.Map()
	if !c.seg.knownTo(m) {
		return false, nil
	}
	d, ok := s.reads.chooseDetour(m, c, spans, slow, len(into))
	if !ok {
		return false, nil
	}
	s.reads.spareBytes.Add(-int64(d.extraBytes))
	detours.Inc()
	detourBytes.Add(float64(d.extraBytes))
	g, free, err := s.gridForRead(ctx, m, d.band, len(into))
	if err != nil {
		return false, err
	}
	defer free()
	if err := g.load(ctx, s, m, d.from); err != nil {
		return false, err
	}
	if slices.ContainsFunc(g.sound, func(sound stripSet) bool { return sound != d.from }) {
		s.reads.spareBytes.Add(-int64(len(into)))
		s.hints.Invalidate(c.seg.id)
		s.reportBadBlocks(m, g)
		return false, nil
	}
	g.decode(d.rows, d.from, d.data())
	g.deliver(spans, into)
	return true, nil
}

// readForClient is do for the ops of one read, whose strips count as backlog meanwhile.
func (s *Store) readForClient(ctx context.Context, m *cluster.Map, ops []cluster.Op) error {
	if len(ops) == 0 {
		return nil
	}
	bs := s.reads.backlogsFor(ops[0].IsSample)
	defer bs.finish(bs.beginReads(m, ops))
	return s.do(ctx, m, ops)
}
