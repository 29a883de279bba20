package stripe

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/cluster"
)

const (
	// How long an empty segment stays readable while there is room to spare.
	// The buffer's are emptied by moving, and their readers can follow.
	bulkGrace   = 20 * time.Second
	bufferGrace = 2 * time.Second

	// A round of reclaiming comes this often, when idle, after one that found
	// something, and at the most.
	idleReclaimTime = time.Second
	busyReclaimTime = 250 * time.Millisecond
	minReclaimTime  = 20 * time.Millisecond
	// idleViewAge is how old the view of the zones may be with nothing to do.
	idleViewAge = 5 * time.Second

	// maxRoundSegments bounds each kind of task in one round.
	maxRoundSegments = 4096
	// maxSegmentTasks bounds the segments that are surveyed or freed at once.
	maxSegmentTasks = 16

	// An audit starts this often, or sooner when writers have no room, and
	// rests for auditRest times as long as it works.
	auditTime         = 20 * time.Second
	starvingAuditTime = 2 * time.Second
	auditRest         = 20
)

// keepReclaiming takes a tier's segments from closed to freed.
func (t *tender) keepReclaiming(ctx context.Context, tr tier) {
	for ctx.Err() == nil {
		records, busy, err := t.reclaim(ctx, tr)
		t.complain(ctx, "reclaim space", err)
		if sleep(ctx, max(minReclaimTime, time.Duration(records)*recordCost)) != nil {
			return
		}
		pause := idleReclaimTime
		if busy {
			pause = busyReclaimTime
		}
		select {
		case <-t.alarms.wake[tr]:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// reclaim is one round.
func (t *tender) reclaim(ctx context.Context, tr tier) (records int, busy bool, err error) {
	// A session whose writers have no room does not wait for others to find
	// and free dead segments. Copying is dear, and is still left to them.
	wanted := t.owns
	if tr == bulk && t.alarms.starving(tr) {
		wanted = everyShard
	}
	var abandoned, dead, emptied, used []*segment
	m := t.session.Map()
	width := fullWidth(m, bulk)
	records, err = t.scanSegments(ctx, tr, wanted, func(seg *segment) {
		var list *[]*segment
		switch {
		case seg.state == open && m.Evicted(seg.id.owner()):
			list = &abandoned
		case seg.state == empty:
			list = &emptied
		case seg.state == closed && seg.liveGuess() == 0:
			list = &dead
		case seg.state == open || !t.owns(seg.id.shard()):
		case tr == buffer || !seg.damaged && seg.worth(m, width) < eagerCleanShare:
			list = &used
		}
		if list != nil && len(*list) < maxRoundSegments {
			*list = append(*list, seg)
		}
	})
	if err != nil {
		return records, false, err
	}

	busy = len(abandoned)+len(dead)+len(emptied) > 0 || tr == buffer && len(used) > 0
	age := idleViewAge
	if busy {
		age = busyReclaimTime
	} else if len(used) > 1 {
		age = viewAge
	}
	if err := t.space.refresh(ctx, age); err != nil {
		return records, false, err
	}
	if capacity, free := t.space.usage(m, tr); tr == buffer && capacity > 0 {
		bufferFill.Set(1 - float64(free)/float64(capacity))
	}

	t.freeDue(ctx, emptied)
	for batch := range slices.Chunk(dead, maxSegmentTasks) {
		t.forEach(ctx, "survey", batch, t.survey)
		t.freeDue(ctx, batch)
	}
	if len(abandoned) > 0 {
		sealed, err := t.session.Seal(ctx)
		if err != nil {
			return records, false, err
		}
		t.forEach(ctx, "adopt", abandoned, func(ctx context.Context, seg *segment) error { return t.adopt(ctx, sealed, seg) })
	}
	if tr == buffer {
		t.flush(ctx, used)
	} else {
		busy = t.clean(ctx, used) || busy
	}
	return records, busy, nil
}

func (t *tender) forEach(ctx context.Context, name string, segments []*segment, task func(context.Context, *segment) error) {
	_ = each(segments, maxSegmentTasks, func(seg *segment) error { // attempt deals with errors
		t.attempt(ctx, name, func(ctx context.Context) error { return task(ctx, seg) }, seg.id)
		return nil
	})
}

// adopt closes a segment for an owner that was evicted. The map must be sealed:
// until every drive refuses the owner, it can still publish.
func (t *tender) adopt(ctx context.Context, sealed *cluster.Map, seg *segment) error {
	if !sealed.Evicted(seg.id.owner()) {
		return nil
	}
	// Settling finishes a back-reference that the owner left half written, which
	// could otherwise appear after the segment has gone.
	written, err := backRefs(ctx, t.db.Settle, backRefPrefix(seg.id))
	if err != nil {
		return err
	}
	live, err := t.live(ctx, t.index, seg.id)
	if err != nil {
		return err
	}
	rows := 0
	if len(written) > 0 {
		last := written[len(written)-1].Ref
		rows = int(last.Row + last.Rows)
	}
	return t.amend(ctx, seg.id, func(record *segment) {
		if record.state == open {
			record.state, record.rows, record.changed = closed, rows, t.session.Now()
			record.stored = totalBytes(live) + seg.released
		}
	})
}

// survey asks the Index what is live in a closed segment, and records the answer
// in the tree and in seg. Nothing else makes a segment empty.
func (t *tender) survey(ctx context.Context, seg *segment) error {
	if seg.state != closed {
		return nil
	}
	live, err := t.live(ctx, t.index, seg.id)
	if err != nil || len(live) > 0 && totalBytes(live) == seg.liveGuess() {
		return err
	}
	stored, now := totalBytes(live)+seg.released, t.session.Now()
	correct := func(record *segment) {
		if record.stored = stored; record.state == closed && len(live) == 0 {
			record.state, record.changed = empty, now
		}
	}
	if err := t.amend(ctx, seg.id, correct); err != nil {
		return err
	}
	correct(seg)
	return nil
}

// review surveys segments afresh, and frees those that are due.
func (t *tender) review(ctx context.Context, ids []SegmentID) error {
	segments, err := gather(ids, func(id SegmentID) ([]*segment, error) {
		seg, err := t.fetch(ctx, id)
		if errors.Is(err, ErrGone) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return []*segment{seg}, t.survey(ctx, seg)
	})
	t.freeDue(ctx, segments)
	return err
}

// pressure is 1 whenever a writer has found no room, whatever the view says.
func (t *tender) pressure(tr tier) float64 {
	if t.alarms.starving(tr) {
		return 1
	}
	return t.space.pressure(t.session.Map(), tr)
}

// grace is how long an empty segment is kept for reads in progress.
func (t *tender) grace(seg *segment) time.Duration {
	if seg.rows == 0 {
		return 0
	}
	return t.patience(seg.tier())
}

// patience falls to nothing a little before a tier is full.
func (t *tender) patience(tr tier) time.Duration {
	const none = 0.75 // the pressure at which
	full := [tiers]time.Duration{bulkGrace, bufferGrace}[tr]
	return time.Duration(float64(full) * max(1-t.pressure(tr)/none, 0))
}

// due reports whether a segment is empty, and has had its grace.
func (t *tender) due(seg *segment) bool {
	grace := t.grace(seg)
	return seg.state == empty && (grace == 0 || t.session.Now().Sub(seg.changed) >= grace)
}

// maxFreeZones keeps a transaction within txn's limit even if, as in a large
// cluster, every zone is in a record of its own.
const maxFreeZones = 96

// freeDue frees those of the segments that are due. Their zones are in the same
// few records, so it takes them in batches, one at a time.
func (t *tender) freeDue(ctx context.Context, segments []*segment) {
	segments = slices.DeleteFunc(slices.Clone(segments), func(seg *segment) bool { return !t.due(seg) })
	widest := 1
	for _, seg := range segments {
		widest = max(widest, len(seg.places()))
	}
	for batch := range slices.Chunk(segments, min(maxSegmentTasks, maxFreeZones/widest)) {
		ids := make([]SegmentID, len(batch))
		for i, seg := range batch {
			ids[i] = seg.id
		}
		t.attempt(ctx, "free", func(ctx context.Context) error { return t.free(ctx, ids...) }, ids...)
	}
}

// free gives back the zones of empty segments. The records go last, so that
// whatever a crash leaves behind can be found.
func (t *tender) free(ctx context.Context, ids ...SegmentID) error {
	if err := each(ids, len(ids), func(id SegmentID) error { return t.dropBackRefs(ctx, id) }); err != nil {
		return err
	}
	heldData := false
	err := t.reshape(ctx, t.session.Map(), func(seg *segment) error {
		heldData = heldData || seg.rows > 0 && seg.tier() == bulk
		seg.strips = nil
		return nil
	}, ids...)
	if err != nil {
		return err
	}
	for _, id := range ids {
		t.hints.Invalidate(id)
	}
	freedSegments.Add(float64(len(ids)))
	if heldData {
		t.alarms.progress()
	}
	return nil
}

// keepAuditing surveys every segment in turn, which makes up for lost notes.
func (t *tender) keepAuditing(ctx context.Context) {
	last := time.Now()
	for sleep(ctx, starvingTime) == nil {
		wanted, period, atOnce := t.owns, auditTime, 1
		if t.alarms.starving(bulk) {
			wanted, period, atOnce = everyShard, starvingAuditTime, maxSegmentTasks
		}
		if time.Since(last) < period {
			continue
		}
		for ids := range slices.Chunk(t.closedSegments(ctx, wanted, bulk), atOnce) {
			began := time.Now()
			t.complain(ctx, "audit", t.review(ctx, ids))
			if ctx.Err() != nil || !t.alarms.starving(bulk) && sleep(ctx, auditRest*time.Since(began)) != nil {
				return
			}
		}
		last = time.Now()
		t.forgive(last.Add(-maxSetback))
	}
}
