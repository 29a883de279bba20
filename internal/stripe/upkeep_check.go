package stripe

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/bufpool"
	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
)

// A Fault is a kind of Problem.
type Fault string

const (
	// Degraded data reads right, and upkeep will restore its redundancy.
	Degraded Fault = "degraded"
	// An Unavailable piece needs drives that may return; a Damaged one is lost.
	Unavailable Fault = "unavailable"
	Damaged     Fault = "damaged"

	// The rest are broken invariants.
	BadParity      Fault = "bad-parity"      // sound blocks that disagree
	Misplaced      Fault = "misplaced"       // too many strips on a drive or in an enclosure
	LeakedZone     Fault = "leaked-zone"     // taken, but in no segment
	UnclaimedZone  Fault = "unclaimed-zone"  // in a segment, but not taken
	SharedZone     Fault = "shared-zone"     // in two segments
	OrphanBackRefs Fault = "orphan-backrefs" // their segment has no record
	BadRecord      Fault = "bad-record"
)

// A Problem is something that Check has found.
type Problem struct {
	Fault   Fault
	Segment SegmentID // if it concerns one
	Piece   Piece     // if Unavailable or Damaged
	Detail  string
}

func (p Problem) String() string { return fmt.Sprintf("%s: %s", p.Fault, p.Detail) }

const (
	// zoneLooks is how often a zone must look wrong before it is reported. The
	// scans are not atomic, and a running cluster is not still.
	zoneLooks = 3
	// A segment is read again, segmentLooks times and lookPause apart, while drives fail
	// that the map has as Up. They have restarted, say, or the network was away.
	segmentLooks = 30
	lookPause    = time.Second
)

// ErrNoBackRef means that upkeep does not know of a piece, and would free it.
var ErrNoBackRef = errors.New("data has no back-reference")

// CheckSpace verifies the accounts of space, and returns how many segments there are. Like a SegmentCheck, it changes
// nothing, is safe in a running cluster, and may call report from several goroutines.
func (s *Store) CheckSpace(ctx context.Context, report func(Problem)) (segments int, _ error) {
	ids, err := s.checkZones(ctx, report)
	if err != nil {
		return 0, err
	}
	return len(ids), s.checkBackRefs(ctx, report)
}

// A SegmentCheck verifies the checksums and parity of live data, and tells the session of rot.
type SegmentCheck struct {
	Store  *Store
	Index  Index
	Report func(Problem)
	// IsImpatient reports at once a drive that fails although the map has it as Up.
	IsImpatient bool

	hasWaitedInVain atomic.Bool
}

// A Pacer is given each read of so many bytes, and must call it.
type Pacer func(bytes int, read func() error) error

func unpaced(_ int, read func() error) error { return read() }

// SegmentOf returns the segment that a record under keyspace.Segments describes, if it is such a one.
func SegmentOf(key []byte) (_ SegmentID, isSegment bool) {
	if len(key) != len(segmentKey(0)) {
		return 0, false
	}
	return SegmentID(binary.BigEndian.Uint64(key[len(key)-8:])), true
}

// CheckPiece verifies that upkeep knows of a piece that a file points at. It
// returns ErrGone or ErrNoBackRef if not; in a running cluster that counts only
// if the file still points at the piece afterwards.
func (s *Store) CheckPiece(ctx context.Context, p Piece) error {
	seg, err := s.fetch(ctx, p.Ref.Segment)
	if err != nil {
		return err
	}
	if seg.state == empty {
		return ErrGone
	}
	if seg.tier() == buffer {
		if isRecorded, err := s.hasSpanRefs(ctx, p); isRecorded || err != nil {
			return err
		}
	}
	const positionSize = 4
	recorded, err := backRefs(ctx, s.db.Scan, backRefKey(p.Ref)[:backRefKeySize-positionSize])
	if err != nil {
		return err
	}
	var covered uint32
	for _, r := range recorded {
		if part, ok := r.within(p); ok {
			if same, _ := p.within(r); same == part {
				covered += part.Ref.Length
			}
		}
	}
	if covered != p.Ref.Length {
		return ErrNoBackRef
	}
	return nil
}

// checkZones returns the segments, having compared them with the zones taken.
func (s *Store) checkZones(ctx context.Context, report func(Problem)) (ids []SegmentID, err error) {
	var problems []Problem
	for look := 0; look == 0 || look < zoneLooks && len(problems) > 0; look++ {
		found := make(map[Problem]bool)
		ids, err = s.lookAtZones(ctx, func(p Problem) {
			if found[p] = true; look == 0 {
				problems = append(problems, p)
			}
		})
		if err != nil {
			return nil, err
		}
		problems = slices.DeleteFunc(problems, func(p Problem) bool { return !found[p] })
	}
	for _, p := range problems {
		report(p)
	}
	return ids, nil
}

// lookAtZones compares the zones that are taken with those that segments name.
func (s *Store) lookAtZones(ctx context.Context, report func(Problem)) (ids []SegmentID, err error) {
	m := s.session.Map()
	taken, named := make(map[arenaID]zoneSet), make(map[arenaID]zoneSet)
	reportZones := func(fault Fault, id arenaID, d cluster.DriveID, zones uint64) {
		for ; zones != 0; zones &= zones - 1 {
			zone := bits.TrailingZeros64(zones)*id.tier.arenas(m.Layout) + id.index
			report(Problem{Fault: fault, Detail: fmt.Sprintf("%v zone %d of %s", id.tier, zone, driveName(m, d))})
		}
	}
	visitor := arenaVisitor{
		arena: func(id arenaID, a arena) { taken[id] = a.taken },
		segment: func(seg *segment) {
			ids = append(ids, seg.id)
			for _, p := range seg.places() {
				id, bit := p.arena(m)
				zones := named[id]
				reportZones(SharedZone, id, p.drive, zones.on(p.drive)&bit)
				zones.add(p.drive, bit)
				named[id] = zones
			}
			if seg.knownTo(m) && !seg.wellPlaced(m) {
				report(Problem{Fault: Misplaced, Segment: seg.id, Detail: fmt.Sprintf("segment %v would not survive the loss of an enclosure", seg.id)})
			}
		},
		malformed: func(_ []byte, err error) { report(Problem{Fault: BadRecord, Detail: err.Error()}) },
	}
	for t := range tier(tiers) {
		if _, err := scanArenas(ctx, s.db, t.everyArena(m.Layout), visitor); err != nil {
			return nil, err
		}
	}
	reportSurplus := func(fault Fault, these, beyond map[arenaID]zoneSet) {
		for id, set := range these {
			for d, zones := range set {
				reportZones(fault, id, cluster.DriveID(d), zones&^beyond[id].on(cluster.DriveID(d)))
			}
		}
	}
	reportSurplus(LeakedZone, taken, named)
	reportSurplus(UnclaimedZone, named, taken)
	return ids, nil
}

func (seg *segment) wellPlaced(m *cluster.Map) bool {
	drives, enclosures := make(map[cluster.DriveID]int), make(map[cluster.EnclosureID]int)
	for _, st := range seg.strips {
		e := m.Drives[st.drive].Enclosure
		drives[st.drive]++
		if enclosures[e]++; drives[st.drive] > 1 || enclosures[e] > maxPerEnclosure {
			return false
		}
	}
	return true
}

func (s *Store) checkBackRefs(ctx context.Context, report func(Problem)) error {
	var ids []SegmentID
	prefix := []byte{keyspace.BackRefs}
	err := s.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		id, err := segmentOfBackRef(key, value)
		if err != nil {
			report(Problem{Fault: BadRecord, Detail: err.Error()})
		} else if ids == nil || ids[len(ids)-1] != id {
			ids = append(ids, id)
		}
		return true
	})
	if err != nil {
		return err
	}
	return parallel.Each(ids, maxRecordsInFlight, func(id SegmentID) error {
		_, err := s.fetch(ctx, id)
		if errors.Is(err, ErrGone) {
			// Freeing drops them first, so any that outlast the record are orphans.
			err = s.db.Scan(ctx, backRefPrefix(id), keyspace.End(backRefPrefix(id)), func(_, _ []byte) bool {
				report(Problem{Fault: OrphanBackRefs, Segment: id, Detail: fmt.Sprintf("segment %v is gone", id)})
				return false
			})
		}
		if errors.Is(err, codec.ErrMalformed) {
			return nil // it has been reported
		}
		return err
	})
}

// Run reports on a segment whose zones stayed its own throughout. Once one segment
// has waited in vain for a drive, no other does, or the check might never end.
func (c *SegmentCheck) Run(ctx context.Context, id SegmentID, pacer Pacer) error {
	s := c.Store
	var inspected *segment
	var found inspection
	for looks := 1; ; looks++ {
		seg, err := s.fetch(ctx, id)
		if err == nil && inspected != nil && seg.state == empty {
			return nil // Its back-references, and the masks in them, may have been dropped while it was read.
		}
		if err == nil && (inspected == nil || !seg.samePlaces(inspected)) {
			found, err = s.inspect(ctx, c.Index, seg, pacer)
			if found.isInterrupted && (looks >= segmentLooks || c.IsImpatient) {
				c.hasWaitedInVain.Store(true)
			}
			if found.isInterrupted && !c.hasWaitedInVain.Load() {
				select {
				case <-time.After(lookPause):
					inspected, found = nil, inspection{}
					continue
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			if err == nil && len(found.problems) > 0 {
				inspected = seg
				continue
			}
		}
		if errors.Is(err, ErrGone) || errors.Is(err, codec.ErrMalformed) {
			return nil // the latter has been reported
		}
		for _, p := range found.problems {
			c.Report(p)
		}
		if err == nil {
			s.blameForRot(found.m, seg, found.rotten)
		}
		return err
	}
}

// An inspection is what one reading of a segment has found.
type inspection struct {
	m        *cluster.Map // under which it was read
	rows     int          // that were read
	problems []Problem
	rotten   stripSet // strips with bad blocks, although m has no doubt of them
	// isInterrupted says that a drive has not served its strip, although m has it as Up.
	isInterrupted bool
}

func (s *Store) inspect(ctx context.Context, index Index, seg *segment, pacer Pacer) (inspection, error) {
	live, err := s.live(ctx, index, seg.id)
	if err != nil {
		return inspection{}, err
	}
	m, err := s.mapFor(ctx, seg)
	if err != nil {
		return inspection{}, err
	}
	// They are read after the live pieces, whose masks are therefore among them.
	bands, err := s.bands(ctx, seg)
	if err != nil {
		return inspection{}, err
	}
	var problems []Problem
	found := func(fault Fault, p Piece, format string, args ...any) {
		problems = append(problems, Problem{fault, seg.id, p, fmt.Sprintf("segment %v: ", seg.id) + fmt.Sprintf(format, args...)})
	}

	var extent rowRange
	live = slices.DeleteFunc(live, func(p Piece) bool {
		holds := func(b band) bool { return b.rows.contains(p.Ref.rows()) && b.columns == seg.columnsOf(p.Ref) }
		if !slices.ContainsFunc(bands, holds) {
			found(BadRecord, p, "file %d and the back-references disagree about row %d", p.File, p.Ref.Row)
			return true
		}
		extent = extent.hull(p.Ref.rows())
		return false
	})

	var sound []stripSet
	var silent stripSet
	trusted := seg.diagnose(m, s.session.Now()).in[whole]
	for b := range gridBands(bands, extent) {
		g := newGrid(m, b)
		g.verifies = true
		err := pacer(b.rows.count()*b.used().count()*seg.tier().blockSize(), func() error { return g.load(ctx, s, m, b.used()) })
		if err == nil && !g.consistent() {
			found(BadParity, Piece{}, "rows %d to %d", b.rows.first, b.rows.end-1)
		}
		sound, silent = append(sound, g.sound...), silent|g.silent
		trusted &= g.read | b.skipped
		if g.free(); err != nil {
			return inspection{}, err
		}
		noteProgress(ctx)
	}

	awaited := silent
	for i, st := range seg.strips {
		if m.Drives[st.drive].MayReturn() {
			awaited |= 1 << i
		}
	}
	var bad stripSet
	for _, p := range live {
		fault, c := Degraded, seg.columnsOf(p.Ref)
		for sp := range seg.spans(p.Ref) {
			for _, have := range sound[sp.rows.first-extent.first : sp.rows.end-extent.first] {
				bad |= c.used() &^ have
				if !c.yields(have|awaited, sp.strip) {
					fault = Damaged
				} else if !c.yields(have, sp.strip) && fault != Damaged {
					fault = Unavailable
				}
			}
		}
		if fault != Degraded {
			found(fault, p, "%d bytes at %d of file %d", p.Ref.Length, p.Offset, p.File)
		}
	}
	var drives []string
	isInterrupted := false
	for i, st := range seg.strips {
		if silent.has(i) && m.Drives[st.drive].State == cluster.Up {
			isInterrupted = true
		}
		if bad.has(i) {
			drives = append(drives, driveName(m, st.drive))
		}
	}
	if drives != nil {
		found(Degraded, Piece{}, "blocks are bad or missing on %s", strings.Join(drives, ", "))
	}
	return inspection{m, extent.count(), problems, bad & trusted, isInterrupted}, nil
}

// consistent reports whether the sound parity blocks agree with the data.
func (g *grid) consistent() bool {
	fresh := &grid{band: g.band, seal: g.seal, block: g.block, memory: bufpool.Borrow(len(*g.memory))}
	defer fresh.free()
	decoded := make([]bool, 0, len(g.sound))
	for run, sound := range g.runs {
		decoded = append(decoded, slices.Repeat([]bool{g.decode(run, sound, g.data())}, run.count())...)
	}
	copy(*fresh.memory, *g.memory)
	fresh.encode()
	for i, sound := range g.sound {
		for n := range parityStrips {
			strip, row := g.parity().nth(n), g.rows.first+i
			if decoded[i] && sound.has(strip) && !bytes.Equal(g.at(strip, row), fresh.at(strip, row)) {
				return false
			}
		}
	}
	return true
}

// driveName allows for a record that is damaged, or newer than the map.
func driveName(m *cluster.Map, id cluster.DriveID) string {
	if int(id) >= len(m.Drives) {
		return fmt.Sprint("the unknown drive ", id)
	}
	return m.DriveName(id)
}
