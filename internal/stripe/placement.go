package stripe

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"shoal/internal/cluster"
)

var (
	errNoRoom   = errors.New("too few drives have a free zone")
	errNoDrives = errors.New("too few drives are up for full protection")
)

// An arenaChoice is where to claim segments, and on what terms.
type arenaChoice struct {
	id arenaID
	// A segment must have at least width strips.
	width int
	// segments is how many may be claimed without touching the reserve.
	segments int
	// floor is the zones of data that the arena must be left with.
	floor int64
	// onlyWritten keeps drives whose hosts are full to the zones that have held data.
	onlyWritten bool
	// maySkip lets the segment's stripes have masks.
	maySkip bool
}

// maxLenders bounds the other sessions' shares that one claim reads.
const maxLenders = 4

// maxClaimAttempts bounds the races that one claim may lose. Its caller then looks
// at the map, and at what it needs, afresh.
const maxClaimAttempts = 64

// claim takes up to count new segments, and records them.
func (s *Store) claim(ctx context.Context, m *cluster.Map, t tier, p privilege, count int) ([]*segment, error) {
	for range maxClaimAttempts {
		choice, err := s.space.choose(ctx, m, t, p)
		if err != nil {
			return nil, err
		}
		choice.maySkip = t == bulk && p == forClients && m.Has(cluster.Columns)
		segments, err := s.claimAs(ctx, m, p, choice, count)
		if !errors.Is(err, errTaken) {
			return segments, err
		}
		claimConflicts.Inc()
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
	}
	return nil, errTaken
}

// claimAs is one attempt at a claim.
func (s *Store) claimAs(ctx context.Context, m *cluster.Map, p privilege, choice arenaChoice, count int) ([]*segment, error) {
	segments, left, err := s.claimIn(ctx, m, choice, min(count, choice.segments))
	if err == nil {
		err = s.keepLastResort(ctx, m, p, segments, left)
	}
	if err != nil {
		return nil, err
	}
	return segments, nil
}

// choose finds an arena for a segment: the first that has room for one as wide
// as the hardware allows, or else the one with room for the widest.
func (sp *space) choose(ctx context.Context, m *cluster.Map, t tier, p privilege) (arenaChoice, error) {
	attainable := sp.attainableWidth(m, t)
	if attainable < minWidth {
		return arenaChoice{}, errNoDrives
	}
	if sp.anyHostFull() {
		// No report says who has free zones that have held data, so all are asked.
		choice, err := sp.chooseAmong(sp.shares(ctx, m, t, p, cluster.MaxSessions), m, p, attainable, true)
		if !errors.Is(err, errNoRoom) {
			return choice, err
		}
	}
	return sp.chooseAmong(sp.shares(ctx, m, t, p, maxLenders), m, p, attainable, false)
}

func (sp *space) chooseAmong(shares iter.Seq2[*share, error], m *cluster.Map, p privilege, attainable int, onlyWritten bool) (arenaChoice, error) {
	var best arenaChoice
	for sh, err := range shares {
		if err != nil {
			return arenaChoice{}, err
		}
		if choice := sp.chooseIn(m, sh, p, attainable, onlyWritten); choice.width > best.width {
			best = choice
		}
		if best.width >= attainable {
			break
		}
	}
	if best.width < minWidth {
		return arenaChoice{}, errNoRoom
	}
	return best, nil
}

// chooseIn takes the lowest arena that will do, so that sparse drives stay compact.
func (sp *space) chooseIn(m *cluster.Map, sh *share, p privilege, attainable int, onlyWritten bool) (best arenaChoice) {
	reserve := p.reserve(m, sh.tier)
	spare := sp.spare(m, sh.tier, reserve)
	sp.mu.Lock()
	defer sp.mu.Unlock()
	spare = min(spare, reserve.allowance(sh.arenaRange, sh.room(m)).free)
	for i := 0; i < len(sh.arenas) && spare > 0 && best.width < attainable; i++ {
		choice := arenaChoice{id: sh.id(i), floor: reserve.floor(sh.id(i).alone()), onlyWritten: onlyWritten}
		spareHere := sh.roomIn(m, i).free - choice.floor
		if spareHere <= 0 {
			continue
		}
		choice.width = len(sp.chooseDrives(m, sh.tier, sp.usable(m, choice, sh.arenas[i].arena)))
		if choice.width < minWidth || choice.width <= best.width {
			continue
		}
		dataStrips := choice.width - parityStrips
		choice.segments = min(int(spareHere)/dataStrips, divideUp(int(spare), dataStrips))
		if choice.segments > 0 {
			best = choice
		}
	}
	return best
}

// accepts reports whether new strips may be put on a drive.
func (sp *space) accepts(m *cluster.Map, d cluster.DriveID, now time.Time) bool {
	return takesStrips(m, d) && !now.Before(sp.avoided[d])
}

// usable returns the zones of an arena that a claim may take. The caller holds sp.mu.
func (sp *space) usable(m *cluster.Map, choice arenaChoice, a arena) zoneSet {
	now := time.Now()
	usable := make(zoneSet, len(m.Drives))
	for d := range cluster.DriveID(len(m.Drives)) {
		if !sp.accepts(m, d, now) {
			continue
		}
		usable[d] = choice.id.zonesOn(m, d) &^ a.taken.on(d)
		if choice.onlyWritten && now.Before(sp.hostFull[d]) {
			usable[d] &= a.written.on(d) &^ sp.unbacked[choice.id].on(d)
		}
	}
	return usable
}

// chooseDrives returns the drives for a segment. It prefers the enclosures, and
// then the drives, with the most usable zones, so that what is left over can make
// full segments too. It would rather be narrow than slow.
func (sp *space) chooseDrives(m *cluster.Map, t tier, usable zoneSet) []cluster.DriveID {
	type candidate struct {
		drive    cluster.DriveID
		distance cluster.Distance
		zones    int
		luck     uint64
	}
	// A small write waits for all its copies, and the next batch waits for it. So the buffer uses far enclosures last.
	var distances cluster.Distances
	if t == buffer {
		distances = sp.session.Distances()
	}
	var candidates []candidate
	inEnclosure := make([]int, len(m.Enclosures))
	for d, zones := range usable {
		if count := bits.OnesCount64(zones); count > 0 {
			distance := distances.Of(m.Drives[d].Enclosure)
			candidates = append(candidates, candidate{cluster.DriveID(d), distance, count, sp.session.Random()})
			inEnclosure[m.Drives[d].Enclosure] += count
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(
			cmp.Compare(a.distance, b.distance),
			cmp.Compare(inEnclosure[m.Drives[b.drive].Enclosure], inEnclosure[m.Drives[a.drive].Enclosure]),
			cmp.Compare(b.zones, a.zones),
			cmp.Compare(a.luck, b.luck))
	})
	ranked := make([]cluster.DriveID, len(candidates))
	for i, c := range candidates {
		ranked[i] = c.drive
	}
	if chosen := spread(m, t, ranked, sp.lag.slowDrives()); len(chosen) >= minWidth {
		return chosen
	}
	return spread(m, t, ranked, nil)
}

// spread takes a drive from each enclosure, before a second from any.
func spread(m *cluster.Map, t tier, ranked []cluster.DriveID, except slowDrives) (chosen []cluster.DriveID) {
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

// withoutDoubles narrows a segment if a few enclosures have a second strip, because some
// others are away. They would have twice the load of all the rest.
func withoutDoubles(m *cluster.Map, drives []cluster.DriveID) []cluster.DriveID {
	const mostDroppedOneIn = 8
	var oneEach []cluster.DriveID
	used := make(map[cluster.EnclosureID]bool)
	for _, d := range drives {
		if e := m.Drives[d].Enclosure; !used[e] {
			used[e] = true
			oneEach = append(oneEach, d)
		}
	}
	couldHaveOneEach := len(m.Enclosures) >= len(drives)
	if couldHaveOneEach && len(drives)-len(oneEach) <= len(drives)/mostDroppedOneIn {
		return oneEach
	}
	return drives
}

// accepting returns the drives on which new strips may be put.
func (sp *space) accepting(m *cluster.Map) (drives []cluster.DriveID) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	now := time.Now()
	for d := range cluster.DriveID(len(m.Drives)) {
		if sp.accepts(m, d, now) {
			drives = append(drives, d)
		}
	}
	return drives
}

// attainableWidth is that of a segment in an empty arena.
func (sp *space) attainableWidth(m *cluster.Map, t tier) int {
	drives := sp.accepting(m)
	if width := len(spread(m, t, drives, sp.lag.slowDrives())); width >= minWidth {
		return width
	}
	return len(spread(m, t, drives, nil))
}

// canSpare reports whether p could open a segment now without the given drives.
func (sp *space) canSpare(m *cluster.Map, t tier, p privilege, slow slowDrives) bool {
	return sp.width(m, t, p) >= minWidth && len(spread(m, t, sp.accepting(m), slow)) >= minWidth
}

// width guesses, without reading anything, that of the segment which p could open now.
func (sp *space) width(m *cluster.Map, t tier, p privilege) int {
	attainable := sp.attainableWidth(m, t)
	sp.mu.Lock()
	home := sp.home[t]
	sp.mu.Unlock()
	onLoan := sp.widestOnLoan(m, t, p)
	if home == nil || onLoan >= attainable {
		return attainable
	}
	return max(onLoan, sp.chooseIn(m, home, p, attainable, false).width)
}

// pickSegment picks the zones of a segment in an arena, or returns nil if that
// has too few. The segment has no id yet.
func (sp *space) pickSegment(m *cluster.Map, choice arenaChoice, a arena) *segment {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	t := choice.id.tier
	usable := sp.usable(m, choice, a)
	drives := sp.chooseDrives(m, t, usable)
	if len(drives) < choice.width {
		return nil
	}
	drives = withoutDoubles(m, drives)
	if choice.floor > 0 && choice.id.room(m, a).free-int64(len(drives)-parityStrips) < choice.floor {
		return nil
	}
	// Parity is not read, so each drive must get its share of it.
	turn := int(sp.session.Random() % uint64(len(drives)))
	seg := &segment{rows: t.zoneRows(m.Layout), maySkip: choice.maySkip}
	for _, d := range slices.Concat(drives[turn:], drives[:turn]) {
		seg.strips = append(seg.strips, strip{place: place{drive: d, zone: choice.id.zone(m, d, usable[d])}, verified: m.Epoch})
	}
	return seg
}

// pickPlace picks a zone for a strip of a segment to move to, on a drive that
// suits. The place has no generation yet.
func (sp *space) pickPlace(ctx context.Context, m *cluster.Map, id SegmentID, suits func(cluster.DriveID) bool) (place, error) {
	return sp.pickPlaceAmong(m, id, suits, sp.shares(ctx, m, id.tier(), forUpkeep, maxLenders), sp.everyShare(ctx, m, id.tier()))
}

func (sp *space) pickPlaceAmong(m *cluster.Map, id SegmentID, suits func(cluster.DriveID) bool, searches ...iter.Seq2[*share, error]) (place, error) {
	if !slices.ContainsFunc(sp.accepting(m), suits) {
		return place{}, errNoRoom
	}
	for _, shares := range searches {
		for sh, err := range shares {
			if err != nil {
				return place{}, err
			}
			if p, ok := sp.pickPlaceIn(m, sh, id.arena(), suits); ok {
				return p, nil
			}
		}
	}
	return place{}, errNoRoom
}

// searchRest is how many times as long as a vain search of every share has taken a session goes without another.
const searchRest = 4

// everyShare yields the shares of all seats. Reports count only the room for whole segments, so they do
// not show the zones of a new drive in a full cluster. It begins with the share that was last borrowed
// from, and yields only that soon after a search that found nothing.
func (sp *space) everyShare(ctx context.Context, m *cluster.Map, t tier) iter.Seq2[*share, error] {
	return func(yield func(*share, error) bool) {
		began := time.Now()
		sp.mu.Lock()
		last, isResting := sp.borrowed[t], began.Before(sp.nextSearch)
		sp.mu.Unlock()
		if last != nil && !yield(sp.refresh(ctx, &sp.borrowed[t], last.arenaRange, viewAge)) {
			return
		}
		seats := seatOf(sp.session).of
		if isResting || seats == 1 {
			return
		}
		first := int(sp.session.Random() % uint64(seats))
		for n := range seats {
			other := seat{index: (first + n) % seats, of: seats}
			if !yield(sp.refresh(ctx, &sp.borrowed[t], other.home(m.Layout, t), viewAge)) {
				return
			}
		}
		sp.mu.Lock()
		defer sp.mu.Unlock()
		sp.nextSearch = time.Now().Add(searchRest * time.Since(began))
	}
}

// pickPlaceIn tries the segment's own arena first, where the move takes one CAS.
func (sp *space) pickPlaceIn(m *cluster.Map, sh *share, own arenaID, suits func(cluster.DriveID) bool) (_ place, ok bool) {
	hasSpare := sp.spare(m, sh.tier, forUpkeep.reserve(m, sh.tier)) > 0
	sp.mu.Lock()
	defer sp.mu.Unlock()
	var order []int
	if sh.contains(own) {
		order = append(order, own.index-sh.first)
	}
	for i := range sh.arenas {
		order = append(order, i)
	}
	for _, i := range order {
		usable := sp.usable(m, arenaChoice{id: sh.id(i), onlyWritten: true}, sh.arenas[i].arena)
		// Equal drives must have equal chances. If one of two new drives filled up first, a
		// segment that needs a zone on each would stay without.
		best, mostZones, bestLuck := cluster.DriveID(0), 0, uint64(0)
		salt := sp.session.Random()
		for d := range cluster.DriveID(len(usable)) {
			zones, luck := bits.OnesCount64(usable[d]), rand.NewPCG(salt, uint64(d)).Uint64()
			if cmp.Or(cmp.Compare(zones, mostZones), cmp.Compare(luck, bestLuck)) > 0 && suits(d) {
				best, mostZones, bestLuck = d, zones, luck
			}
		}
		if mostZones == 0 || sh.arenas[i].unusable {
			continue
		}
		to := place{drive: best, zone: sh.id(i).zone(m, best, usable[best])}
		after := arena{taken: slices.Clone(sh.arenas[i].taken)}
		_, bit := to.arena(m)
		after.taken.add(best, bit)
		cost := moveCost{arena: sh.id(i), before: sh.roomIn(m, i), after: sh.id(i).room(m, after)}
		if !cost.takesRoom() || (hasSpare && !cost.digsIntoReserve(m)) {
			return to, true
		}
	}
	return place{}, false
}

// fits reports whether a strip may move to a drive. It must leave the segment
// well placed whichever of the other moves under way are completed.
func (seg *segment) fits(m *cluster.Map, moving int, d cluster.DriveID) bool {
	holds := func(st strip) bool { return st.drive == d || st.incoming.claimed() && st.incoming.drive == d }
	return !slices.ContainsFunc(seg.strips, holds) && seg.neighbours(m, moving, d) < maxPerEnclosure
}

// neighbours counts the other strips that are in a drive's enclosure, or are moving there.
func (seg *segment) neighbours(m *cluster.Map, moving int, d cluster.DriveID) (count int) {
	isThere := func(p place) bool { return m.Drives[p.drive].Enclosure == m.Drives[d].Enclosure }
	for i, st := range seg.strips {
		if i != moving && (isThere(st.place) || st.incoming.claimed() && isThere(st.incoming)) {
			count++
		}
	}
	return count
}
