package stripe

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/bufpool"
	"shoal/internal/cluster"
)

// hedgeDelay is how long a read gives a slow drive, whose cache may still be quick.
const hedgeDelay = 25 * time.Millisecond

// giveUpPause is the least time between two begun segments that an appender gives up while room is short.
const giveUpPause = 30 * time.Second

var errLagging = errors.New("a drive of the stripe lags")

// steer gives up the segments that have a strip on a slow drive, and the stripes in
// flight to them, unless there is no full protection to be had without one.
//
// Stripes that were given up keep their memory until their Ops end. That is
// bounded too: a drive that has not answered them is busy, and is still avoided.
func (a *appender) steer(slow slowDrives) {
	if a.avoidable(slow) == nil {
		return
	}
	m := a.store.session.Map()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, b := range a.inFlight {
		if strips := slow.in(b.seg.segment) & b.band.used(); strips != 0 && !b.seg.isForsaken() && !a.mustFill(b.seg) {
			close(b.seg.forsaken)
			a.giveUp(b.seg)
			go a.store.recall(m, b.seg, strips)
		}
	}
	a.retireOn(slow)
	a.dispatch()
}

// avoidable returns the slow drives, if there is full protection to be had without them.
func (a *appender) avoidable(slow slowDrives) slowDrives {
	if len(slow) == 0 || !a.store.space.canSpare(a.store.session.Map(), a.tier, a.privilege, slow) {
		return nil
	}
	return slow
}

func (a *appender) retireOn(slow slowDrives) {
	for _, seg := range slices.Clone(a.open) {
		if slow.in(seg.segment) != 0 && !a.mustFill(seg) {
			a.giveUp(seg)
		}
	}
}

// giveUp retires a segment because of the pace of its drives.
func (a *appender) giveUp(seg *openSegment) {
	isBegun := seg.next > 0 && !seg.retired
	a.retire(seg)
	if isBegun {
		a.gaveUp = time.Now()
	}
}

// mustFill reports whether a segment must be kept, however slow or narrow it is. One that is given up keeps
// its whole zones. So enclosures that came and went could fill a cluster that holds little data, and cleaning
// would make segments as sparse as those that it empties. While room is short, giving up is therefore rationed.
func (a *appender) mustFill(seg *openSegment) bool {
	return a.tier == bulk && a.isShortOfRoom && seg.next > 0 && time.Since(a.gaveUp) < giveUpPause
}

func (seg *openSegment) isForsaken() bool {
	select {
	case <-seg.forsaken:
		return true
	default:
		return false
	}
}

// recall fences the session out of some strips of its own segment. The writes
// that are queued for them then fail without touching the disk, which is left to
// the metadata that shares it. If this fails, they merely land.
func (s *Store) recall(m *cluster.Map, seg *openSegment, strips stripSet) {
	strips &^= seg.unusable(m)
	var ops []cluster.Op
	for i, st := range seg.strips {
		if strips.has(i) {
			ops = append(ops, st.swapWord(m, st.word(m, appending).Data, mending))
		}
	}
	s.session.Do(m, ops)
}

// readHedged is readDirect for spans of which some are on slow drives. While one
// read that was given up is still out, others do not even try.
func (s *Store) readHedged(ctx context.Context, c columns, spans []span, into []byte, slow stripSet) (left []span, err error) {
	if s.lag.overdue.Load() == 0 {
		var attempt struct {
			left []span
			err  error
		}
		memory, done := bufpool.Borrow(len(into)), make(chan struct{})
		go func(spans []span) {
			attempt.left, attempt.err = s.readDirect(ctx, c, spans, *memory, 0)
			close(done)
		}(slices.Clone(spans))

		select {
		case <-done:
			copy(into, *memory)
			bufpool.Recycle(memory)
			return attempt.left, attempt.err
		case <-time.After(hedgeDelay):
			s.lag.overdue.Add(1)
			go func() {
				<-done
				bufpool.Recycle(memory)
				s.lag.overdue.Add(-1)
			}()
		}
	}
	hedgedReads.Inc()
	return s.readDirect(ctx, c, spans, into, slow)
}
