package stripe

import "time"

// A checkpoint takes seconds to delete, and its segments look worth cleaning half way through. With room to
// spare, cleaning waits until a segment has been unchanged for a while. In a nearly full cluster it cannot, since
// overwrites may never pause. But it still spares a segment that is dying: one that keeps losing a good share of
// what it has left. That cannot last, and it ends at once if a writer finds no room.
const (
	// A segment is dying if it has lost at least dyingShare of its live bytes in about dyingTime.
	dyingTime  = 3 * time.Second
	dyingShare = 1.0 / 8
)

// A decline is what a segment held a moment ago, and whether it was dying then.
type decline struct {
	at      time.Time
	live    int64
	isDying bool
}

// noteDeclines follows those of the segments that have changed lately. One that has only begun to counts as dying.
func (t *maintainer) noteDeclines(segments []*segment) {
	now := t.session.Now()
	declines := make(map[SegmentID]decline)
	for _, seg := range segments {
		if seg.released == 0 || now.Sub(seg.changed) >= dyingTime {
			continue
		}
		d, isKnown := t.declines[seg.id]
		if !isKnown || now.Sub(d.at) >= dyingTime {
			hasLostMuch := float64(seg.liveGuess()) <= (1-dyingShare)*float64(d.live)
			d = decline{now, seg.liveGuess(), !isKnown || hasLostMuch}
		}
		declines[seg.id] = d
	}
	t.declines = declines
}

func (t *maintainer) isDying(seg *segment) bool {
	return t.declines[seg.id].isDying && !t.alarms.starving(bulk)
}
