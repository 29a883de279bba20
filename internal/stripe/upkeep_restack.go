package stripe

// A sample that is written with little company (company.go) is cut over many drives, and every epoch of training
// pays a message for each. So once a segment of such samples has been quiet for a while, it is restacked: its
// data is copied into tall stripes. That is cleaning for another reason, and is as safe.
//
// The back-references say where samples are cut, so nothing more is stored. A session examines each segment of its
// share once, the newest first. After a restart it, or whoever gets that share, examines them again.
//
// Tall stripes cut samples too, once for each strip. A segment is restacked only if it has over twice as many
// cuts as those would make, beyond those of one stripe. So what has been restacked is left alone.
// journal/design/restacking.md has the figures.

import (
	"context"
	"slices"
	"time"

	"shoal/internal/pace"
)

const (
	// restackAge is how long a segment must have been unchanged. An idle one that is still open is closed after as long.
	restackAge = 5 * time.Minute
	// A round comes this often, unless the last has left work. It examines at most maxRestackRound segments.
	restackTime     = time.Minute
	maxRestackRound = 256
	// cutFactor is how many times the cuts of tall stripes a segment may keep.
	cutFactor = 2
	// It may also keep one cut for every mostCutOneIn samples, which is more if they are short.
	mostCutOneIn = 4
	// Sparse segments are restacked together, in groups of up to so many tall stripes.
	restackGroupStripes = 8
	// The whole cluster copies no more than maxRestackers sessions would, and less while clients wait: see cleanRest.
	maxRestackers = 4
)

// A restacker is a maintainer with the state of one goroutine.
type restacker struct {
	*maintainer
	// settled are the closed segments of the share that need no restacking, and settledIdle is the open one.
	settled     map[SegmentID]bool
	settledIdle idleSegment
}

func (t *maintainer) keepRestacking(ctx context.Context) {
	r := restacker{maintainer: t}
	for pause := restackTime; pace.Sleep(ctx, pause) == nil; {
		pause = restackTime
		if !r.mayRestack() {
			continue
		}
		t.complain(ctx, "restack", r.closeIdleIfScattered(ctx))
		records, hasMore, err := r.round(ctx)
		t.complain(ctx, "restack", err)
		if hasMore {
			pause = time.Duration(records) * recordCost
		}
	}
}

// mayRestack reports whether there is a lull in writing, room to spare, and no hardware missing.
func (t *maintainer) mayRestack() bool {
	m := t.session.Map()
	return t.isWriteLull() && t.mayShareWithClients() && t.space.width(m, bulk, forClients) >= max(fullWidth(m, bulk), minWidth)
}

// closeIdleIfScattered hands the session's own segment over. A small corpus may lie wholly in such segments.
func (r *restacker) closeIdleIfScattered(ctx context.Context) error {
	idle := r.large.idleSegment()
	if idle.id == 0 || idle == r.settledIdle || time.Since(idle.used) < restackAge {
		return nil
	}
	seg, err := r.fetch(ctx, idle.id)
	if err != nil {
		return unlessGone(err)
	}
	written, err := r.written(ctx, idle.id)
	switch {
	case err != nil:
	case r.isScattered(seg, written):
		r.large.retireIfIdle(idle.id)
	default:
		r.settledIdle = idle
	}
	return err
}

// round examines some segments, and restacks those that need it.
func (r *restacker) round(ctx context.Context) (records int, hasMore bool, err error) {
	var due []*segment
	settled := make(map[SegmentID]bool, len(r.settled))
	m, now := r.session.Map(), r.session.Now()
	records, err = r.space.scanOwned(ctx, bulk, func(seg *segment) {
		switch {
		case r.settled[seg.id]:
			settled[seg.id] = true
		case seg.state != closed, seg.damaged, seg.liveGuess() == 0, now.Sub(seg.changed) < restackAge:
		case seg.knownTo(m) && seg.diagnose(m, now).needy() == 0 && r.ready("restack", seg.id):
			due = append(due, seg)
		}
	})
	if err != nil {
		return records, false, err
	}
	r.settled = settled
	slices.SortFunc(due, func(a, b *segment) int { return b.changed.Compare(a.changed) })

	var scattered []*segment
	for _, seg := range due[:min(len(due), maxRestackRound)] {
		began := time.Now()
		r.attempt(ctx, "restack", func(ctx context.Context) error {
			written, err := r.written(ctx, seg.id)
			if err == nil && r.isScattered(seg, written) {
				scattered = append(scattered, seg)
			} else if err == nil {
				r.settled[seg.id] = true
			}
			return err
		}, seg.id)
		if err := r.restFromAudit(ctx, r.foreground.WorkSince(began)); err != nil {
			return records, false, err
		}
	}
	for ids := range groups(scattered, restackGroupStripes*int64(r.tallMoveBytes())) {
		if !r.mayRestack() {
			return records, false, nil
		}
		r.attempt(ctx, "restack", func(ctx context.Context) error { return r.restack(ctx, ids) }, ids...)
	}
	return records, len(due) > maxRestackRound, nil
}

// isScattered reports whether a segment with these back-references is worth restacking.
// A sample is here any piece that starts a file, is too long for the buffer, and is shorter than a long read.
func (t *maintainer) isScattered(seg *segment, written []Piece) bool {
	var samples, cuts int64
	for _, p := range written {
		if p.Offset == 0 && smallWrite <= p.Ref.Length && p.Ref.Length < flatSize {
			samples++
			cuts += int64(len(slices.Collect(seg.spans(p.Ref))) - 1)
		}
	}
	tallStrip := int64(min(tallRows, bulk.zoneRows(t.session.Map().Layout)) * bulk.payloadSize())
	return cuts > samples/mostCutOneIn && cuts > int64(seg.dataStrips())+cutFactor*totalBytes(written)/tallStrip
}

// restack copies into the clients' segment, so that it leaves no sparse one. It rests after each step, and stops when the lull ends.
func (t *maintainer) restack(ctx context.Context, ids []SegmentID) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	began, mark := time.Now(), t.foreground.Mark()
	rest := func(longest time.Duration) {
		slowness := max(float64(seatOf(t.session).of)/maxRestackers, 1)
		if t.foreground.BusySince(mark) {
			slowness *= 1 + cleanRest
		}
		owed := time.Duration((slowness - 1) * float64(t.foreground.WorkSince(began)))
		for ; owed > 0 && pace.Sleep(ctx, min(owed, longest)) == nil; owed -= longest {
			noteProgress(ctx)
		}
		if !t.mayRestack() {
			stop(errPutOff)
		}
		began, mark = time.Now(), t.foreground.Mark()
	}
	err := t.evacuate(context.WithValue(ctx, restKey{}, rest), ids, t.large, t.tallMoveBytes(), restackedBytes)
	if err != nil && context.Cause(ctx) == errPutOff {
		return errPutOff
	}
	return err
}
