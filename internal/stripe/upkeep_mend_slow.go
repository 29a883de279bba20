package stripe

// An avoided enclosure still serves what cannot be had elsewhere. After a power cut that is every
// page with a copy there, until its group has been verified. What has been sent over a slow link
// cannot be called back, so a mender's long reads would keep those pages waiting for minutes. So:
//
//   - Strips behind such a link get a pass of their own, after the others have had theirs.
//   - They are read to decode others only if too few are sound without them.
//   - They are read in steps that take the link a moment each.
//   - A session takes one step at a time, and rests after it, unless the segment is short of redundancy.

import (
	"context"
	"errors"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/pace"
)

const (
	// A step has minStepBytes of each strip at first. It doubles while it takes under half of
	// stepTime, and halves when it takes longer than that time.
	minStepBytes = 16 << 10
	stepTime     = 250 * time.Millisecond

	// With their rests, all sessions together take about 1/slowLinkShare of the link.
	slowLinkShare = 4
	maxStepRest   = 10 * time.Second
)

var errNeedsSlowStrip = errors.New("rows need a strip that is behind a slow link")

// slowStrips returns those on drives that work, in enclosures that are avoided.
func (seg *segment) slowStrips(m *cluster.Map) (slow stripSet) {
	for i, st := range seg.strips {
		if up(m, st.drive) && m.Avoids(st.drive) {
			slow |= 1 << i
		}
	}
	return slow
}

// putOffSlowStrips takes out of the focus the slow strips that are only to be verified, if
// that leaves any. It returns them.
func (w *mender) putOffSlowStrips(d diagnosis) stripSet {
	putOff := w.focus & w.seg.slowStrips(w.session.Map()) &^ w.moving &^ d.in[lacking]
	if putOff == w.focus || w.seg.damaged {
		return 0
	}
	w.focus &^= putOff
	return putOff
}

// mendGently is mendRows, in steps for as long as the rows need a slow link.
func (w *mender) mendGently(ctx context.Context, b band) error {
	slow := w.seg.slowStrips(w.session.Map()) & b.used()
	if w.focus&slow == 0 {
		if err := w.mendRows(ctx, b, slow, false); err != errNeedsSlowStrip {
			return err
		}
	}
	for b.rows.count() > 0 {
		slow = w.seg.slowStrips(w.session.Map())
		if slow == 0 {
			return w.mendRows(ctx, b, 0, true)
		}
		height := max(1, (minStepBytes<<w.stepDoublings)/w.seg.tier().blockSize())
		step := rowRange{b.rows.first, min(b.rows.first+height, b.rows.end)}
		took, err := w.takeStep(ctx, band{b.columns, step}, slow)
		if err != nil {
			return err
		}
		switch {
		case took > stepTime:
			w.stepDoublings = max(w.stepDoublings-1, 0)
		case took < stepTime/2 && step.count() == height:
			w.stepDoublings++
		}
		noteProgress(ctx)
		b.rows.first = step.end
	}
	return nil
}

// takeStep mends a few rows, and returns how long that took without the waits around it.
func (w *mender) takeStep(ctx context.Context, b band, slow stripSet) (took time.Duration, err error) {
	if !w.isUrgent {
		if hasNewTrouble(w.m, w.session.Map()) {
			return 0, errUndecided // The next round of rebuilding must not wait for this pass.
		}
		select {
		case w.stepTurn <- struct{}{}:
			defer func() { <-w.stepTurn }()
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
	began := time.Now()
	err = w.mendRows(ctx, b, slow, true)
	took = time.Since(began)
	if err != nil || w.isUrgent {
		return took, err
	}
	_, sessions, _ := w.session.Seat()
	return took, pace.Sleep(ctx, min(took*time.Duration(slowLinkShare*sessions-1), maxStepRest))
}

func hasNewTrouble(was, now *cluster.Map) bool { return !sameDrives(was, now) || !sameRot(was, now) }
