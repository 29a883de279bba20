package stripe

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shoal/internal/bufpool"
	"shoal/internal/parallel"
)

const (
	// maxMoveBytes bounds the data that one evacuation holds in memory, unless it must make tall stripes.
	maxMoveBytes = 8 << 20
	// maxMovesInFlight bounds its reads, and its calls of Index.Move.
	maxMovesInFlight = 128
	// maxGroup bounds the segments that are evacuated together.
	maxGroup = 16

	// A segment is cleaned only if less than this share of it is worth keeping:
	// the first with room to spare, rising to the second as space runs out.
	lazyCleanShare  = 0.4
	eagerCleanShare = 0.9
	// Once a share's closed segments are worth less than this on the whole, any that
	// is worth less is cleaned. That keeps the space in use within 1.25 times the data,
	// but for what has changed lately: see patienceForWriters.
	leastWorth = 0.8
	// lazyCleanGain is how many segments' zones a cleaning must gain while
	// there is room to spare, so that a trickle is not copied over and over.
	lazyCleanGain = 3
	// maxCleanVictims bounds one round.
	maxCleanVictims = 64
	// cleanRest is how much cleaning yields to clients, with room to spare.
	cleanRest = 3
	// Clients are taken to be writing until they have stored nothing in bulk for writeLull. Meanwhile,
	// with room to spare, a segment is cleaned only once it has been unchanged for busyPatience.
	writeLull    = 30 * time.Second
	busyPatience = 10 * time.Minute
)

// flush empties closed buffer segments into stripes, oldest first.
func (t *maintainer) flush(ctx context.Context, segments []*segment) {
	slices.SortFunc(segments, func(a, b *segment) int { return a.changed.Compare(b.changed) })
	for ids := range groups(segments, maxMoveBytes) {
		if ctx.Err() != nil {
			return
		}
		if t.space.width(t.session.Map(), bulk, forUpkeep) < minWidth {
			// What has been deleted needs no room.
			t.forEach(ctx, "survey", segments, t.survey)
			return
		}
		t.attempt(ctx, "flush", func(ctx context.Context) error { return t.evacuate(ctx, ids, t.moved, maxMoveBytes, flushedBytes) }, ids...)
	}
}

// A fill is how well a share's closed segments use their zones.
type fill struct{ zones, worth float64 }

func (f *fill) add(seg *segment, worth float64) {
	if seg.liveGuess() > 0 { // The others are about to be freed.
		f.zones += float64(len(seg.strips))
		f.worth += float64(len(seg.strips)) * worth
	}
}

func (f fill) isWasteful() bool { return f.worth < leastWorth*f.zones }

// clean compacts the least worthy segments, and reports whether there were any.
// It starts only when that will leave fewer zones taken by closed segments, so it
// cannot go round in circles.
func (t *maintainer) clean(ctx context.Context, segments []*segment, whole fill) bool {
	m, pressure := t.session.Map(), t.pressure(bulk)
	beganInLull := t.isWriteLull()
	width := t.space.width(m, bulk, forCleaning)
	appraiser := t.newAppraiser(m, width)
	share := lazyCleanShare + pressure*(eagerCleanShare-lazyCleanShare)
	if whole.isWasteful() {
		share = max(share, leastWorth)
	}
	t.noteDeclines(segments)
	// A segment that is losing data now will likely lose the rest.
	calm := t.session.Now().Add(-max(t.patience(bulk), t.patienceForWriters()))
	segments = slices.DeleteFunc(segments, func(seg *segment) bool {
		return appraiser.isWorthKeeping(seg, share) || seg.changed.After(calm) || t.isDying(seg) || !t.ready("clean", seg.id)
	})
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(appraiser.worth(a), appraiser.worth(b)) })
	segments = segments[:min(len(segments), maxCleanVictims)]
	if m.Cut != 0 { // Writers also release the bytes that snapshots still hold.
		t.forEach(ctx, "survey", segments, t.survey)
		segments = slices.DeleteFunc(segments, func(seg *segment) bool { return seg.state != closed || appraiser.isWorthKeeping(seg, share) })
	}
	if len(segments) == 0 {
		return false
	}

	rowBytes := (width - parityStrips) * bulk.payloadSize()
	size := bulk.zoneRows(m.Layout) * rowBytes
	usable := max(size-minSplit-rowBytes, size/2)
	var live, zones int
	for _, seg := range segments {
		live, zones = live+int(seg.liveGuess())+rowBytes, zones+len(seg.strips)
	}
	gain := zones - width*divideUp(live, usable)
	destination := t.cleaned
	isLazy := pressure == 0 && !whole.isWasteful() && !slices.ContainsFunc(segments, appraiser.hasDueHoles)
	switch {
	case gain <= 0 && whole.isWasteful() && t.mayShareWithClients() && t.space.width(m, bulk, forClients) >= width:
		// Every share can be left with one sparse segment, which gains nothing from a
		// new one. It goes into the clients' segment, which is open anyway.
		destination = t.large
	case gain <= 0, isLazy && gain < lazyCleanGain*width:
		return false
	}

	// The gain counts on full segments.
	defer t.cleaned.beginLongCopy()()
	// Each group is freed before the next is copied, so a small reserve will do.
	for ids := range groups(segments, int64(usable)) {
		done := false
		t.foreground.Yielding(ctx, cleanRest*(1-t.pressure(bulk)), func() {
			done = t.attempt(ctx, "clean", func(ctx context.Context) error {
				return t.evacuate(ctx, ids, destination, t.tallMoveBytes(), cleanedBytes)
			}, ids...)
		})
		yieldsToWriters := beganInLull && t.patienceForWriters() > 0
		if !done || yieldsToWriters {
			break
		}
	}
	return true
}

// patienceForWriters is how long a segment is left alone for the sake of clients that are writing. A copy
// needs the same links as a checkpoint, and what was written lately is often deleted soon. So cleaning
// waits for a lull, unless none comes or room runs short.
func (t *maintainer) patienceForWriters() time.Duration {
	if t.isWriteLull() || t.space.anyHostFull() {
		return 0
	}
	return time.Duration(float64(busyPatience) * max(1-t.pressure(bulk)/maxStockPressure, 0))
}

func (t *maintainer) isWriteLull() bool {
	last := t.lastBulkWrite.Load()
	return last == nil || time.Since(*last) >= writeLull
}

// mayShareWithClients reports whether upkeep can append to the clients' segments
// without taking room that they need, or waiting behind them for more.
func (t *maintainer) mayShareWithClients() bool {
	return t.pressure(bulk) == 0 && !t.space.anyHostFull()
}

// groups yields runs of segments with about so many live bytes.
func groups(segments []*segment, bytes int64) iter.Seq[[]SegmentID] {
	return func(yield func([]SegmentID) bool) {
		var ids []SegmentID
		var sum int64
		for i, seg := range segments {
			ids, sum = append(ids, seg.id), sum+seg.liveGuess()
			if i+1 == len(segments) || len(ids) == maxGroup || sum+segments[i+1].liveGuess() > bytes {
				if !yield(ids) {
					return
				}
				ids, sum = nil, 0
			}
		}
	}
}

// tallMoveBytes is the step of a copy that must leave samples on few drives. Otherwise they would be restacked.
func (t *maintainer) tallMoveBytes() int {
	return max(maxMoveBytes, tallRows*(fullWidth(t.session.Map(), bulk)-parityStrips)*bulk.payloadSize())
}

// evacuate moves what is live in closed segments into new stripes, in the order
// of the files, and in steps of so many bytes. Damaged pieces stay where they are.
func (t *maintainer) evacuate(ctx context.Context, ids []SegmentID, destination *appender, step int, moved prometheus.Counter) error {
	pieces, err := gather(ids, func(id SegmentID) ([]Piece, error) { return t.live(ctx, t.index, id) })
	if err != nil {
		return err
	}
	slices.SortFunc(pieces, func(a, b Piece) int { return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset)) })

	var damage error
	for len(pieces) > 0 {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		n, bytes := 0, 0
		for ; n < len(pieces) && bytes+int(pieces[n].Ref.Length) <= step; n++ {
			bytes += int(pieces[n].Ref.Length)
		}
		if err := t.move(ctx, pieces[:n], destination, moved); errors.Is(err, ErrDamaged) {
			damage = err
		} else if err != nil {
			return err
		}
		pieces = pieces[n:]
		restAfterStep(ctx)
	}
	return cmp.Or(damage, t.review(ctx, ids))
}

// A cargo is a piece that is being moved.
type cargo struct {
	Piece
	data []byte
	err  error    // from reading it
	to   *request // shared with its neighbours in the file
}

// move copies pieces, and points their files at the copies.
func (t *maintainer) move(ctx context.Context, pieces []Piece, destination *appender, moved prometheus.Counter) error {
	memory := bufpool.Borrow(int(totalBytes(pieces)))
	defer bufpool.Recycle(memory)
	load, rest := make([]*cargo, len(pieces)), *memory
	for i, p := range pieces {
		load[i], rest = &cargo{Piece: p, data: rest[:p.Ref.Length]}, rest[p.Ref.Length:]
	}
	unread := parallel.Each(load, maxMovesInFlight, func(c *cargo) error {
		if c.err = t.read(ctx, c.Ref, c.data); errors.Is(c.err, ErrGone) {
			return nil
		}
		return c.err
	})

	// What leaves the buffer is as new as what clients write, so it shares their
	// segments while there is room. Then a session has one less open.
	if pieces[0].Ref.Segment.tier() == buffer && t.mayShareWithClients() {
		destination = t.large
	}
	// Pieces that adjoin in a file adjoin in memory, and become one.
	var requests []*request
	var last *request
	for _, c := range load {
		switch {
		case c.err != nil:
			last = nil
		case last != nil && last.file == c.File && last.offset+int64(len(last.data)) == c.Offset && len(last.data)+len(c.data) <= MaxWrite:
			last.data = last.data[:len(last.data)+len(c.data)]
		default:
			last = destination.newRequest(c.File, c.Offset, c.data)
			requests = append(requests, last)
		}
		c.to = last
	}
	destination.submit(requests...)
	var unwritten error
	for _, r := range requests {
		w, err := r.wait(ctx)
		defer w.Done()
		unwritten = cmp.Or(unwritten, err)
	}

	unmoved := parallel.Each(load, maxMovesInFlight, func(c *cargo) error {
		if c.to == nil || c.to.err != nil {
			return nil
		}
		for _, copied := range c.to.pieces {
			from, ok := c.within(copied)
			if !ok {
				continue
			}
			to, _ := copied.within(from)
			if err := t.index.Move(ctx, from, to.Ref); err != nil {
				t.release(to.Ref)
				return err
			}
			moved.Add(float64(to.Ref.Length))
		}
		return nil
	})
	return cmp.Or(unwritten, unmoved, unread)
}

func (p Piece) end() int64 { return p.Offset + int64(p.Ref.Length) }

// within returns the part of p that lies in the same range of the file as o.
func (p Piece) within(o Piece) (Piece, bool) {
	from, to := max(p.Offset, o.Offset), min(p.end(), o.end())
	return Piece{p.File, from, p.Ref.Slice(uint32(from-p.Offset), uint32(to-from))}, from < to
}
