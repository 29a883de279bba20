package stripe

import (
	"context"
	"hash/crc32"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
)

// Status must not read every segment's record. Each session reads its own share
// every few seconds anyway, so it adds up the health of the segments there, and puts
// that in its report. Status adds up the reports, and reads only the arenas for
// which it has none that it can believe.
//
// A report is a moment old, and a false "healthy" can lose data. But a segment loses
// redundancy only when a drive changes in the map: even rot is recorded there. So a
// report names the state of the drives that it was made under, and is believed only
// under the same. It also expires, in case its session has got stuck.

const (
	// healthLife is how long a share's health is believed, beyond the time that the
	// scans of so large a share are apart.
	healthLife = 10 * time.Second
	// Reports give bytes in units of this many, rounded up.
	reportedUnit = 64 << 10
)

// A shareHealth is what one scan found in a range of arenas.
type shareHealth struct {
	Health
	drives driveState
	// expires is in Unix seconds of the cluster's clock, or 0 if nothing is known.
	expires int64
}

// A driveState is a checksum of all that the map says of the drives' contents.
type driveState uint32

func driveStateOf(m *cluster.Map) driveState {
	w := make(codec.Writer, 0, 16*len(m.Drives))
	for _, d := range m.Drives {
		w = w.Byte(byte(d.State)).Int(d.Since.UnixMilli()).Uint(d.Started).Uint(d.Blanked).Uint(d.Rotted)
		if d.Draining {
			w = w.Byte(0xff)
		}
	}
	return driveState(crc32.ChecksumIEEE(w))
}

func (h shareHealth) holdsUnder(drives driveState, now time.Time) bool {
	return h.drives == drives && now.Unix() < h.expires
}

// isQuiet reports whether the share is known to need no work.
func (h shareHealth) isQuiet() bool {
	return h.expires != 0 && h.Margin() == parityStrips && h.ToRebuild+h.ToVerify+h.ToDrain == 0
}

func (h shareHealth) append(w codec.Writer) codec.Writer {
	w = w.Int(h.expires)
	if h.expires == 0 {
		return w
	}
	w = w.Uint(uint64(h.drives)).Byte(byte(h.MostDoubted))
	for _, t := range h.troubles() {
		w = w.Uint(uint64(t.Segments))
	}
	for _, bytes := range h.byteCounts() {
		w = w.Uint(uint64((*bytes + reportedUnit - 1) / reportedUnit))
	}
	return w
}

func readShareHealth(r *codec.Reader) (h shareHealth) {
	h.expires = r.Int()
	if h.expires == 0 {
		return h
	}
	h.drives = driveState(r.Uint())
	h.MostDoubted = int(r.Byte())
	for _, t := range h.troubles() {
		t.Segments = int(r.Uint())
	}
	for _, bytes := range h.byteCounts() {
		*bytes = int64(r.Uint()) * reportedUnit
	}
	return h
}

// scanWithHealth is scan, and also adds up the health of the segments under m.
func (sp *space) scanWithHealth(ctx context.Context, m *cluster.Map, r arenaRange, visit func(*segment)) (*share, error) {
	began := sp.session.Now()
	var health Health
	sh, err := sp.scan(ctx, r, func(seg *segment) {
		health.add(m, began, seg)
		if visit != nil {
			visit(seg)
		}
	})
	if err == nil {
		life := healthLife + 2*time.Duration(sh.records)*recordCost
		sh.health = shareHealth{health, driveStateOf(m), began.Add(life).Unix()}
	}
	return sh, err
}

// overview returns the room and the health of a whole tier.
func (sp *space) overview(ctx context.Context, m *cluster.Map, t tier) (total room, health Health, _ error) {
	drives := driveStateOf(m)
	for left := t.everyArena(m.Layout); left.count() > 0; {
		part, believed := sp.firstPart(m, left, drives)
		if !believed {
			sh, err := sp.scanWithHealth(ctx, m, part.arenaRange, nil)
			if err != nil {
				return room{}, Health{}, err
			}
			part.room = sh.room(m)
			part.health = sh.health
		}
		total.add(part.room)
		health.merge(part.health.Health)
		left.first = part.end
	}
	return total, health, nil
}

// firstPart returns a report of the arenas with which r begins, if there is one to
// believe. Otherwise it returns only a range to read, which ends where another share
// begins. All reports are void just after a drive has changed, but by the time one
// share has been read, the others' owners have read theirs.
func (sp *space) firstPart(m *cluster.Map, r arenaRange, drives driveState) (_ shareReport, believed bool) {
	now := sp.session.Now()
	for _, p := range sp.session.Peers() {
		heard, ok := decodeReport(m.Layout, p.SpaceNote)
		reported := heard.shares[r.tier]
		switch {
		case !ok || !p.Active || reported.count() == 0:
		case reported.first == r.first && reported.health.holdsUnder(drives, now):
			return reported, true
		case reported.first > r.first:
			r.end = min(r.end, reported.first)
		}
	}
	return shareReport{arenaRange: r}, false
}

// ReportedHealth is Health at the cost of a report from each front-end. It goes by
// the session's map, but may be a few seconds behind with repairs. It leaves out
// DriveBytes, and the tally of the segments that have all their strips.
func (s *Store) ReportedHealth(ctx context.Context) (Health, error) {
	m := s.session.Map()
	var total Health
	for t := range tier(tiers) {
		_, health, err := s.space.overview(ctx, m, t)
		if err != nil {
			return Health{}, err
		}
		total.merge(health)
	}
	return total, nil
}
