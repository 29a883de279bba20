package stripe

import (
	"context"
	"time"

	"shoal/internal/cluster"
)

// A Tally counts segments, and about how many live bytes they hold. Those of
// segments that are still being written are not known.
type Tally struct {
	Segments int
	Bytes    int64
}

func (t *Tally) count(seg *segment) { t.Segments, t.Bytes = t.Segments+1, t.Bytes+seg.liveGuess() }

// Health is what the map and the segments' records say of the data's safety.
// Rot that nobody has read yet is not in it: see Check.
type Health struct {
	// CanLose is indexed by how many more drives the segments can lose.
	CanLose [parityStrips + 1]Tally
	// Unavailable segments have more than two strips missing, and Damaged ones
	// have been found to hold live rows that cannot be decoded.
	Unavailable, Damaged Tally
	// Curable are those of the Damaged that have a strip on a drive out of reach,
	// whose return may cure them.
	Curable Tally
	// MostDoubted is the most strips of one segment that are missing or unverified.
	MostDoubted int
	// Doubled counts the strips that share an enclosure with another of their segment, though
	// the cluster has one for each. While there are any, some pairs of enclosures cannot be lost.
	Doubled int
	// Raw bytes that are yet to be rewritten or moved, and to be verified
	// because their drive has restarted, or rots.
	ToRebuild, ToVerify int64
	// ToDrain is the part of DriveBytes that is on draining drives.
	ToDrain int64
	// DriveBytes are the bytes of the zones in use on each drive of the map. A
	// drain is over at 0.
	DriveBytes []int64
}

// Margin is how many more drives can be lost, or -1 if too many have been.
func (h Health) Margin() int {
	if h.Unavailable.Segments+h.Damaged.Segments > 0 {
		return -1
	}
	for margin, tally := range h.CanLose {
		if tally.Segments > 0 {
			return margin
		}
	}
	return parityStrips
}

// Health reads the record of every segment, so nothing may call it periodically:
// see ReportedHealth.
func (s *Store) Health(ctx context.Context) (Health, error) {
	m, now := s.session.Map(), s.session.Now()
	h := Health{DriveBytes: make([]int64, len(m.Drives))}
	for t := range tier(tiers) {
		metUnknownDrive := false
		_, err := s.space.scan(ctx, t.everyArena(m.Layout), func(seg *segment) {
			if !seg.knownTo(m) {
				metUnknownDrive = true
				return
			}
			for _, p := range seg.places() {
				h.DriveBytes[p.drive] += t.zoneBytes(m.Layout)
			}
			h.add(m, now, seg)
		})
		if err != nil {
			return Health{}, err
		}
		// Drives were added during the scan. A segment that has begun to move there still
		// has strips on the old ones, and a drain must not take those for empty.
		if metUnknownDrive {
			if latest, err := s.session.Refresh(ctx); err != nil {
				return Health{}, err
			} else if len(latest.Drives) > len(m.Drives) {
				return s.Health(ctx)
			}
		}
	}
	return h, nil
}

func (t tier) zoneBytes(l cluster.Layout) int64 { return int64(t.zoneRows(l) * t.blockSize()) }

// add counts a segment in all but DriveBytes.
func (h *Health) add(m *cluster.Map, now time.Time, seg *segment) {
	if !seg.knownTo(m) {
		return
	}
	for _, p := range seg.places() {
		if m.Drives[p.drive].Draining {
			h.ToDrain += seg.tier().zoneBytes(m.Layout)
		}
	}
	if seg.state == empty || seg.rows == 0 {
		return
	}

	d := seg.diagnose(m, now)
	tally := &h.Unavailable
	if seg.damaged {
		tally = &h.Damaged
	} else if d.margin() >= 0 {
		tally = &h.CanLose[d.margin()]
	}
	tally.count(seg)
	if seg.damaged && d.in[away]|d.in[lost] != 0 {
		h.Curable.count(seg)
	}

	h.Doubled += seg.doubled(m).count()
	h.MostDoubted = max(h.MostDoubted, len(seg.strips)-d.in[whole].count())

	stripBytes := int64(seg.rows * seg.tier().blockSize())
	rebuild := d.in[lacking] | d.in[away] | d.leaving
	h.ToRebuild += stripBytes * int64(rebuild.count())
	h.ToVerify += stripBytes * int64((d.in[suspect] &^ rebuild).count())
}

// troubles returns the tallies of the segments that lack something.
func (h *Health) troubles() []*Tally {
	return []*Tally{&h.CanLose[0], &h.CanLose[1], &h.Unavailable, &h.Damaged, &h.Curable}
}

// byteCounts returns those of the troubles, and of the work to be done.
func (h *Health) byteCounts() []*int64 {
	counts := []*int64{&h.ToRebuild, &h.ToVerify, &h.ToDrain}
	for _, t := range h.troubles() {
		counts = append(counts, &t.Bytes)
	}
	return counts
}

// merge adds what a report would say of other segments.
func (h *Health) merge(other Health) {
	troubles := h.troubles()
	for i, t := range other.troubles() {
		troubles[i].Segments += t.Segments
	}
	counts := h.byteCounts()
	for i, bytes := range other.byteCounts() {
		*counts[i] += *bytes
	}
	h.Doubled += other.Doubled
	h.MostDoubted = max(h.MostDoubted, other.MostDoubted)
}
