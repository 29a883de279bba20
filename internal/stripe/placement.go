package stripe

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"shoal/internal/cluster"
)

// A privilege says how far a claim may dig into each drive's reserve. Cleaning
// goes furthest, because only it gives back more than it takes.
type privilege int

const (
	forCleaning privilege = iota
	forUpkeep             // flushing and rebuilding
	forClients
)

const (
	reserveShare    = 32 // one zone in so many
	minReserveZones = 4

	// placementNoise lets drives that are about as full share the load, even
	// when every session sees the same one as emptiest.
	placementNoise = 0.2
)

var (
	errNoRoom   = errors.New("too few drives have a free zone")
	errNoDrives = errors.New("too few drives are up for full protection")
)

// floor is how many of a drive's zones must be left free.
func (p privilege) floor(t tier, zones uint32) int {
	if t == buffer {
		return 0
	}
	reserve := min(max(int(zones)/reserveShare, minReserveZones), int(zones)/4)
	return reserve * int(p) / int(forClients)
}

// available counts the zones of a drive that p may take.
func (sp *space) available(m *cluster.Map, d cluster.DriveID, t tier, p privilege) int {
	_, count := t.zones(m, d)
	return int(count) - sp.drive(d).zones[t].busy - p.floor(t, count)
}

// freeShare is the part of a drive's zones that are free.
func (sp *space) freeShare(m *cluster.Map, d cluster.DriveID, t tier) float64 {
	_, count := t.zones(m, d)
	return 1 - float64(sp.drive(d).zones[t].busy)/float64(max(count, 1))
}

// accepts reports whether new strips may be put on a drive.
func (sp *space) accepts(m *cluster.Map, d cluster.DriveID, now time.Time) bool {
	return up(m, d) && !m.Drives[d].Draining && !now.Before(sp.drive(d).shunned)
}

// rank returns the drives on which p may take a zone, roughly emptiest first,
// and whether any was left out for lack of room.
func (sp *space) rank(m *cluster.Map, t tier, p privilege) (drives []cluster.DriveID, roomless bool) {
	type candidate struct {
		drive cluster.DriveID
		merit float64
	}
	var candidates []candidate
	now := time.Now()
	for i := range m.Drives {
		switch d := cluster.DriveID(i); {
		case !sp.accepts(m, d, now):
		case sp.available(m, d, t, p) <= 0:
			roomless = true
		default:
			noise := placementNoise * float64(sp.session.Random()>>11) / (1 << 53)
			candidates = append(candidates, candidate{d, sp.freeShare(m, d, t) * (1 + noise)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.merit, a.merit) })
	for _, c := range candidates {
		drives = append(drives, c.drive)
	}
	return drives, roomless
}

// choose returns the drives for a segment. It would rather be narrow than slow.
func (sp *space) choose(m *cluster.Map, t tier, p privilege) (chosen []cluster.DriveID, roomless bool) {
	ranked, roomless := sp.rank(m, t, p)
	if chosen = spread(m, t, ranked, sp.lag.laggards()); len(chosen) < minWidth {
		chosen = spread(m, t, ranked, nil)
	}
	return chosen, roomless
}

// spread takes a drive from each enclosure, before a second from any.
func spread(m *cluster.Map, t tier, ranked []cluster.DriveID, except laggards) (chosen []cluster.DriveID) {
	strips := make([]int, len(m.Enclosures))
	for round := range maxPerEnclosure {
		for _, d := range ranked {
			if e := m.Drives[d].Enclosure; strips[e] == round && len(chosen) < t.maxWidth() && !except[d] && !slices.Contains(chosen, d) {
				strips[e]++
				chosen = append(chosen, d)
			}
		}
	}
	return chosen
}

// canSpare reports whether p could open a segment now without the given drives.
func (sp *space) canSpare(m *cluster.Map, t tier, p privilege, slow laggards) bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	ranked, _ := sp.rank(m, t, p)
	return len(spread(m, t, ranked, slow)) >= minWidth
}

// width is that of the segment which p could open now.
func (sp *space) width(m *cluster.Map, t tier, p privilege) int {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	drives, _ := sp.choose(m, t, p)
	return len(drives)
}

// pickSegment picks the zones of a segment, to be claimed and then settled.
func (sp *space) pickSegment(m *cluster.Map, id SegmentID, p privilege) (*segment, error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	t := id.tier()
	drives, roomless := sp.choose(m, t, p)
	switch {
	case len(drives) >= minWidth:
	case roomless:
		return nil, errNoRoom
	default:
		return nil, errNoDrives
	}
	// Parity is not read, so each drive must get its share of it.
	turn := int(sp.session.Random() % uint64(len(drives)))
	seg := &segment{id: id, rows: t.zoneRows(m.Layout)}
	for _, d := range slices.Concat(drives[turn:], drives[:turn]) {
		seg.strips = append(seg.strips, strip{place: place{d, sp.pickZone(m, d, t), uint64(id) &^ 1}, verified: m.Epoch})
	}
	return seg, nil
}

// pickPlace picks a zone for one strip, on a drive that suits.
func (sp *space) pickPlace(m *cluster.Map, t tier, generation uint64, suits func(cluster.DriveID) bool) (place, bool) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	ranked, _ := sp.rank(m, t, forUpkeep)
	i := slices.IndexFunc(ranked, suits)
	if i < 0 {
		return place{}, false
	}
	return place{ranked[i], sp.pickZone(m, ranked[i], t), generation}, true
}

// fits reports whether a strip may move to a drive. It must leave the segment
// well placed whichever of the other moves under way are completed.
func (seg *segment) fits(m *cluster.Map, moving int, d cluster.DriveID) bool {
	neighbours := 0
	for i, st := range seg.strips {
		other := st.drive
		if st.incoming.claimed() {
			other = st.incoming.drive
		}
		switch e := m.Drives[d].Enclosure; {
		case st.drive == d || other == d:
			return false
		case i != moving && (m.Drives[st.drive].Enclosure == e || m.Drives[other].Enclosure == e):
			neighbours++
		}
	}
	return neighbours < maxPerEnclosure
}

// pickZone picks a zone on a drive that has one free.
//
// The sessions deal the chunks out among themselves, and each takes the lowest
// free zone in its own, so that claims rarely meet and sparse drives stay
// compact. Sessions that must share a chunk deal out its zones too: a claim has
// dozens, so at random it would nearly always meet another. Only those who have
// run out of their own scatter.
func (sp *space) pickZone(m *cluster.Map, d cluster.DriveID, t tier) uint32 {
	first, count := t.zones(m, d)
	chunks := divideUp(int(count), chunkZones)
	sp.update(chunkID{d, t, uint32(chunks - 1)}, func(*chunkView) {})
	view := sp.drive(d)

	sessions := max(len(m.Sessions), 1)
	hands := min(sessions, chunks)
	seat := max(slices.IndexFunc(m.Sessions, func(s cluster.SessionInfo) bool { return s.ID == sp.session.ID() }), 0)
	hand := seat % hands
	var own uint64
	for zone, sharers := seat/hands, divideUp(sessions-hand, hands); zone < chunkZones; zone += sharers {
		own |= 1 << zone
	}

	type search struct {
		start, step int
		among       func(chunkView) uint64
		scatter     bool
	}
	all := func(chunkView) uint64 { return ^uint64(0) }
	searches := []search{
		{hand, hands, func(chunkView) uint64 { return own }, false},
		{int(sp.session.Random() % uint64(chunks)), 1, all, sessions > 1},
		{0, 1, all, sessions > 1},
	}
	if time.Now().Before(view.hostFull) {
		searches = slices.Insert(searches, 0,
			search{0, 1, func(c chunkView) uint64 { return c.used &^ c.unbacked }, false},
			search{0, 1, func(c chunkView) uint64 { return ^c.unbacked }, false})
	}
	for _, s := range searches {
		for i := s.start; i < chunks; i += s.step {
			c := view.zones[t].chunks[i]
			exist := ^uint64(0) >> max((i+1)*chunkZones-int(count), 0)
			free := exist &^ c.busy() & s.among(c)
			if free == 0 {
				continue
			}
			if s.scatter {
				for range sp.session.Random() % uint64(bits.OnesCount64(free)) {
					free &= free - 1
				}
			}
			sp.update(chunkID{d, t, uint32(i)}, func(c *chunkView) { c.picked |= free & -free })
			return first + uint32(i*chunkZones+bits.TrailingZeros64(free))
		}
	}
	panic("stripe: a drive's free zones are miscounted")
}
