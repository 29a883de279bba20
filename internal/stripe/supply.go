package stripe

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/txn"
)

const (
	maxOpenSegments = 16
	// maxClaimZones bounds the size of the transaction that opens segments.
	maxClaimZones = 64

	// Open segments hold space that nobody can reclaim, so they are closed
	// after idleTime without a write, and after maxOpenTime in any case.
	idleTime    = 3 * time.Second
	maxOpenTime = 30 * time.Second

	// retryPause follows a failure that trying again at once would repeat.
	retryPause = 20 * time.Millisecond
	// overflowTime is how long small writes pass a full buffer by.
	overflowTime = 100 * time.Millisecond

	// A writer with no room waits for fullPatience after space last came back,
	// but at most maxFullPatience. Once one has been refused, the next waits
	// only for knownFullPatience.
	fullPatience      = 6 * time.Second
	maxFullPatience   = 30 * time.Second
	knownFullPatience = 250 * time.Millisecond
)

// errOverflow sends a small write past the buffer.
var errOverflow = errors.New("buffer is full")

// An openSegment is one that this session appends to. Its appender's mutex
// guards all but the record, which stays as it was claimed.
type openSegment struct {
	*segment
	opened  time.Time
	next    int // the first row not given to a stripe
	acked   int // the end of the last stripe that was stored
	stored  int64
	holds   int // stripes in flight, and pieces that are not Done
	retired bool
	// forsaken is closed when stripes in flight are no longer worth waiting for.
	forsaken chan struct{}
}

// writable reports whether stripes may be sent under m. A drive that has
// restarted may have forgotten that the segment was fenced.
func (seg *openSegment) writable(m *cluster.Map) bool {
	for _, st := range seg.strips {
		if d := &m.Drives[st.drive]; d.State != cluster.Up || d.Draining || d.Started > st.verified {
			return false
		}
	}
	return true
}

// supply opens segments ahead of need and retires idle ones, until ctx ends.
func (a *appender) supply(ctx context.Context) {
	for ctx.Err() == nil {
		a.mu.Lock()
		a.retireIdle()
		wanted, holding, short := a.shortfall(), len(a.open) > 0, !a.shortSince.IsZero()
		a.mu.Unlock()

		if wanted == 0 {
			var check <-chan time.Time
			if holding {
				check = time.After(idleTime / 4)
			}
			select {
			case <-a.wake:
			case <-check:
			case <-ctx.Done():
			}
			continue
		}

		m := a.store.session.Map()
		segments, err := a.openSegments(ctx, m, wanted)
		a.mu.Lock()
		a.open = append(a.open, segments...)
		if len(a.open) == 0 {
			a.failed(err)
		}
		a.dispatch()
		a.mu.Unlock()

		// An error from either means that ctx has ended.
		switch {
		case errors.Is(err, fabric.ErrUnreachable), errors.Is(err, fabric.ErrIncarnation), errors.Is(err, errNoDrives):
			_ = a.store.session.Await(ctx, m, err)
		case short, err != nil && !errors.Is(err, errTaken):
			_ = sleep(ctx, retryPause)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refuse(context.Cause(ctx))
}

// shortfall is how many more segments should be open: enough for twice the
// present demand, and always the next before this one is full.
func (a *appender) shortfall() int {
	switch {
	case a.demand == 0:
		return 0
	case len(a.open) == 0 && !a.shortSince.IsZero():
		return 1
	}
	rowBytes, room := a.tier.payloadSize(), 0
	m := a.store.session.Map()
	for _, seg := range a.open {
		rowBytes = seg.rowBytes()
		room += (seg.rows - seg.next) * rowBytes
	}
	if len(a.open) == 0 {
		rowBytes *= max(fullWidth(m, a.tier)-parityStrips, 1)
	}
	size := max(a.tier.zoneRows(m.Layout)*rowBytes, 1)
	wanted := max(2*a.demand, size/4)
	if a.privilege != forClients {
		wanted = len(a.queue) // the reserve is too small for spares
	}
	return min(divideUp(max(wanted-room, 0), size), maxOpenSegments-len(a.open))
}

// openSegments claims up to count segments, and readies their zones.
func (a *appender) openSegments(ctx context.Context, m *cluster.Map, count int) ([]*openSegment, error) {
	s := a.store
	age := viewAge
	if s.space.pressure(m, a.tier) > 0 || s.space.pressure(m, bulk) > 0 {
		age = tightViewAge
		s.alarms.hurry(a.tier)
	}
	if err := s.space.refresh(ctx, age); err != nil {
		return nil, err
	}
	if a.tier == buffer && s.space.width(m, bulk, forClients) < minWidth {
		return nil, errNoRoom // what it took in could not be flushed
	}

	var segments []*segment
	for zones := 0; len(segments) < count && zones < maxClaimZones; {
		seg, err := s.space.pickSegment(m, SegmentID(s.unique()|uint64(a.tier)), a.privilege)
		if err != nil && segments == nil {
			return nil, err
		} else if err != nil {
			break
		}
		segments, zones = append(segments, seg), zones+len(seg.strips)
	}
	if err := s.claim(ctx, m, segments); err != nil {
		return nil, err
	}

	return gather(segments, func(seg *segment) ([]*openSegment, error) {
		opened := &openSegment{segment: seg, opened: time.Now(), forsaken: make(chan struct{})}
		if err := s.seize(ctx, m, seg.id, seg.places(), appending); err != nil {
			go s.close(opened)
			return nil, err
		}
		s.hints.Set(seg.id, seg)
		return []*openSegment{opened}, nil
	})
}

// failed decides whether the queue waits on, after a failure to open a segment
// or to write a stripe. For missing hardware it always does.
func (a *appender) failed(cause error) {
	switch {
	case errors.Is(cause, txn.ErrFull):
		a.refuse(metadataFailure(cause))
		return
	case !errors.Is(cause, errNoRoom) && !errors.Is(cause, fabric.ErrNoSpace):
		return
	}
	now := time.Now()
	if a.shortSince.IsZero() {
		a.shortSince = now
	}
	a.store.alarms.starve(a.tier)
	if a.tier == buffer {
		a.refused = now
		a.refuse(errOverflow)
		return
	}
	if !now.Before(a.deadline(now)) {
		a.shortSince, a.refused = time.Time{}, now
		a.refuse(ErrFull)
	}
}

// deadline is when the present shortage ends in ErrFull.
func (a *appender) deadline(now time.Time) time.Time {
	progress := a.store.alarms.lastProgress()
	knownFull := a.refused.After(progress) && now.Sub(a.refused) < maxFullPatience
	if knownFull || a.privilege != forClients { // upkeep would be waiting for itself
		return a.shortSince.Add(knownFullPatience)
	}
	return a.shortSince.Add(min(fullPatience+max(progress.Sub(a.shortSince), 0), maxFullPatience))
}

func (a *appender) refuse(err error) {
	for _, p := range a.queue {
		p.end(err)
		a.demand -= p.length
	}
	a.queue = nil
}

func (a *appender) retireIdle() {
	a.queue = slices.DeleteFunc(a.queue, func(p part) bool {
		if p.ended {
			a.demand -= p.length
		}
		return p.ended
	})
	if a.demand == 0 {
		a.shortSince = time.Time{}
	}
	m := a.store.session.Map()
	idle := a.demand == 0 && time.Since(a.used) >= idleTime
	for _, seg := range slices.Clone(a.open) {
		if idle || time.Since(seg.opened) >= maxOpenTime || !seg.writable(m) {
			a.retire(seg)
		}
	}
}

// retire ends appends to seg. It is closed when its last hold is let go.
func (a *appender) retire(seg *openSegment) {
	if !seg.retired {
		a.open = slices.DeleteFunc(a.open, func(o *openSegment) bool { return o == seg })
		seg.retired = true
		seg.holds++
		a.letGo(seg)
	}
}

func (a *appender) letGo(seg *openSegment) {
	if seg.holds--; seg.holds == 0 && seg.retired {
		go a.store.close(seg)
	}
}

// close hands a segment over to upkeep. It keeps trying while the session
// lasts; eviction has the same effect.
func (s *Store) close(seg *openSegment) {
	ctx := s.session.Context()
	for {
		err := s.amend(ctx, seg.id, func(record *segment) {
			if record.state == open {
				record.state, record.rows, record.stored = closed, seg.acked, seg.stored
				record.changed = s.session.Now()
			}
		})
		if err == nil || sleep(ctx, time.Second) != nil {
			return
		}
	}
}
