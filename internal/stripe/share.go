package stripe

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/pace"
)

// The arenas of each tier are dealt out among the serving sessions, in runs of
// equal length. A session claims in its own share while that has room, and does
// the upkeep of the segments there. So one session, as a rule, writes an arena's
// leaf, and nobody reads all the arenas. Each session's heartbeat says how much
// room its share has, and how healthy it is. Those reports add up to the cluster's.
//
// The deal is only a preference. Sessions may disagree about it, and one that has
// filled its share borrows from another's.

// A seat is a session's place in the deal.
type seat struct {
	index, of int
	// serving is false for a session that has been left out of the deal. It still
	// needs somewhere to claim.
	serving bool
}

func seatOf(session *cluster.Session) seat {
	index, of, serving := session.Seat()
	return seat{index, of, serving}
}

// owned returns the arenas whose upkeep falls to the seat. There may be none.
func (s seat) owned(l cluster.Layout, t tier) arenaRange {
	first := s.index * t.arenas(l) / s.of
	if !s.serving {
		return arenaRange{t, first, first}
	}
	return arenaRange{t, first, (s.index + 1) * t.arenas(l) / s.of}
}

// home returns the arenas in which the seat claims first. If there are more
// sessions than arenas, several have the same one.
func (s seat) home(l cluster.Layout, t tier) arenaRange {
	s.serving = true
	r := s.owned(l, t)
	r.end = max(r.end, r.first+1)
	return r
}

// startsShare reports whether some seat's share begins with an arena.
func (s seat) startsShare(l cluster.Layout, id arenaID) bool {
	arenas := id.tier.arenas(l)
	first := seat{index: divideUp(id.index*s.of, arenas), of: s.of}
	return first.home(l, id.tier).first == id.index
}

// A share is a session's view of a range of arenas. It is out of date, and only
// guides choices: the transaction that claims a zone decides.
type share struct {
	arenaRange
	arenas  []arenaView
	scanned time.Time // when the last scan began
	records int       // and how many it read
	// health is known only of the session's own share.
	health shareHealth
}

type arenaView struct {
	arena
	// asOf is the last event of the space that the view is known to include.
	asOf uint64
	// unusable is set if the record does not decode.
	unusable bool
	// room was worked out under this map, or is out of date if that is nil.
	roomUnder *cluster.Map
	room      room
}

// room counts the zones of data that segments could hold, which leaves out parity
// and the zones of which no segment can be made.
type room struct {
	capacity, free int64
	// widest is the width of the widest segment that could be claimed.
	widest int
}

func (r *room) add(o room) {
	r.capacity += o.capacity
	r.free += o.free
	r.widest = max(r.widest, o.widest)
}

func newShare(r arenaRange) *share {
	return &share{arenaRange: r, arenas: make([]arenaView, r.count())}
}

func (sh *share) id(i int) arenaID { return arenaID{sh.tier, sh.first + i} }

// roomIn returns the room of the i'th arena.
func (sh *share) roomIn(m *cluster.Map, i int) room {
	view := &sh.arenas[i]
	if view.roomUnder == m || view.unusable {
		return view.room
	}
	view.room = sh.id(i).room(m, view.arena)
	view.roomUnder = m
	return view.room
}

// room works out the arena's, given its record.
func (a arenaID) room(m *cluster.Map, record arena) room {
	all := make([]int64, len(m.Drives))
	free := make([]int64, len(m.Drives))
	for d := range cluster.DriveID(len(m.Drives)) {
		if takesStrips(m, d) {
			zones := a.zonesOn(m, d)
			all[d] = int64(bits.OnesCount64(zones))
			free[d] = int64(bits.OnesCount64(zones &^ record.taken.on(d)))
		}
	}
	reserve := forClients.reserve(m, a.tier)
	return room{
		capacity: reserve.withoutRemainder(a, a.tier.dataBlocks(m, all)),
		free:     reserve.withoutRemainder(a, a.tier.dataBlocks(m, free)),
		widest:   a.tier.widest(m, free),
	}
}

func (sh *share) room(m *cluster.Map) (total room) {
	for i := range sh.arenas {
		total.add(sh.roomIn(m, i))
	}
	return total
}

// takesStrips reports whether the map lets new strips be put on a drive.
func takesStrips(m *cluster.Map, d cluster.DriveID) bool { return up(m, d) && !m.Drives[d].Draining }

// A report is what a session's heartbeat says of its shares.
type report struct {
	shares [tiers]shareReport
	// progress rises whenever the session sees space on its way back.
	progress uint64
}

type shareReport struct {
	arenaRange
	room
	// unfilled is the zones of data that the session has claimed and not yet written.
	unfilled int64
	// starving says that one of its writers has found no room in the tier.
	starving bool
	health   shareHealth
}

// encode leaves out the health of a share if that does not fit, which takes many
// kinds of trouble at once. The buffer's goes first, since it has few segments to read.
func (r report) encode() []byte {
	for _, t := range []tier{buffer, bulk} {
		if note := r.encodeWhole(); len(note) <= cluster.MaxSpaceNote {
			return note
		}
		r.shares[t].health = shareHealth{}
	}
	return r.encodeWhole()
}

func (r report) encodeWhole() []byte {
	w := codec.Writer(nil).Uint(r.progress % (1 << 14))
	for _, s := range r.shares {
		var starving byte
		if s.starving {
			starving = 1
		}
		w = w.Uint(uint64(s.first)).Uint(uint64(s.end)).Int(s.capacity).Int(s.free).Byte(byte(s.widest))
		w = s.health.append(w.Int(s.unfilled).Byte(starving))
	}
	return w.Uint(uint64(r.shares[bulk].health.Doubled))
}

// decodeReport fails for a session that has not reported yet. It ignores what a later
// release has appended.
func decodeReport(l cluster.Layout, note []byte) (_ report, ok bool) {
	r := codec.NewReader(note)
	result := report{progress: r.Uint()}
	for t := range tier(tiers) {
		s := &result.shares[t]
		s.arenaRange = arenaRange{t, int(uint32(r.Uint())), int(uint32(r.Uint()))}
		s.room = room{r.Int(), r.Int(), int(r.Byte())}
		s.unfilled = r.Int()
		s.starving = r.Byte() != 0
		s.health = readShareHealth(&r)
		r.Require(s.first <= s.end && s.end <= t.arenas(l))
	}
	if r.More() { // An earlier release does not say.
		result.shares[bulk].health.Doubled = int(uint32(r.Uint()))
	}
	return result, r.Err() == nil
}

const (
	// reportTime is how often a session reads the others' reports and renews its own.
	reportTime = 200 * time.Millisecond
	// idleViewAge is how old the view of a session's shares may be with nothing to do.
	idleViewAge = 2 * time.Second
)

// keepReporting runs until ctx ends.
func (s *Store) keepReporting(ctx context.Context) {
	var heardProgress uint64
	var last report
	for ok := true; ok; ok = pace.Sleep(ctx, reportTime) == nil {
		var progress uint64
		for _, r := range s.space.hear() {
			progress += r.progress
			for _, sh := range r.shares {
				if sh.starving {
					s.alarms.hearStarving(sh.tier)
				}
			}
		}
		if progress != heardProgress {
			heardProgress = progress
			s.alarms.hearProgress()
		}
		m := s.session.Map()
		own := report{progress: s.alarms.progressCount()}
		for t := range tier(tiers) {
			age := idleViewAge
			if s.space.pressure(m, t) > 0 {
				age = reportTime
				s.alarms.hurry(t)
			}
			if health := last.shares[t].health; health.expires != 0 && (!health.isQuiet() || health.drives != driveStateOf(m)) {
				age = reportTime
			}
			// A share that cannot be read is reported as it was.
			_, _ = s.space.homeShare(ctx, t, age)
			own.shares[t] = s.ownReport(m, t)
		}
		s.session.SetSpaceNote(own.encode(), own.isNewsAfter(last))
		last = own
	}
}

// isNewsAfter reports whether the other sessions must hear of a change at once. How
// much room a share has can wait, but not whether it has any.
func (r report) isNewsAfter(last report) bool {
	for t, now := range r.shares {
		was := last.shares[t]
		if now.arenaRange != was.arenaRange || now.starving != was.starving {
			return true
		}
		if now.health.drives != was.health.drives || now.health.isQuiet() != was.health.isQuiet() {
			return true
		}
		if tier(t) == bulk && now.widest != was.widest {
			return true
		}
	}
	return false
}

func (s *Store) ownReport(m *cluster.Map, t tier) shareReport {
	r := s.space.report(m, t)
	r.unfilled = s.clientAppender(t).unfilledZones()
	r.starving = s.alarms.starvingHere(t)
	return r
}

// hear takes in the reports of the other serving sessions, and returns them.
func (sp *space) hear() []report {
	l := sp.session.Map().Layout
	var reports []report
	for _, p := range sp.session.Peers() {
		if r, ok := decodeReport(l, p.SpaceNote); ok && p.Active && p.ID != sp.session.ID() {
			reports = append(reports, r)
		}
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.reports = reports
	return reports
}

// report describes the arenas that the session owns, if it has read them.
func (sp *space) report(m *cluster.Map, t tier) shareReport {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	home := sp.home[t]
	if home == nil || seatOf(sp.session).owned(m.Layout, t).count() == 0 {
		return shareReport{arenaRange: arenaRange{tier: t}}
	}
	return shareReport{arenaRange: home.arenaRange, room: home.room(m), health: home.health}
}

// total adds up the reports, with the session's own, into the room that clients
// have. It counts what is unfilled in their open segments too.
func (sp *space) total(m *cluster.Map, own shareReport) room {
	all, unfilled := sp.sum(m, own)
	total := forClients.reserve(m, own.tier).allowance(own.tier.everyArena(m.Layout), all)
	total.free = min(total.free+unfilled, total.capacity)
	return total
}

// sum adds up the reports, with the session's own. While the deal is changing they
// may overlap or leave gaps, so it scales the result to all the arenas.
func (sp *space) sum(m *cluster.Map, own shareReport) (sum room, unfilled int64) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	t := own.tier
	sum = own.room
	unfilled = own.unfilled
	covered := own.count()
	for _, r := range sp.reports {
		reported := r.shares[t]
		// The lender has not yet heard of what this session has just taken.
		if sh := sp.borrowed[t]; sh != nil && sh.arenaRange == reported.arenaRange && time.Since(sh.scanned) < viewAge {
			reported.room = sh.room(m)
		}
		sum.add(reported.room)
		unfilled += reported.unfilled
		covered += reported.count()
	}
	if home := sp.home[t]; covered == 0 && home != nil {
		sum = home.room(m)
		covered = home.count()
	}
	if covered == 0 {
		return room{}, 0
	}
	arenas := int64(t.arenas(m.Layout))
	return room{sum.capacity * arenas / int64(covered), sum.free * arenas / int64(covered), sum.widest}, unfilled
}

// widestOnLoan is the width of the widest segment that the lenders report.
func (sp *space) widestOnLoan(m *cluster.Map, t tier, p privilege) (width int) {
	reserve := p.reserve(m, t)
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for _, r := range sp.reports {
		if offer := reserve.allowance(r.shares[t].arenaRange, r.shares[t].room); offer.free > 0 {
			width = max(width, offer.widest)
		}
	}
	return width
}

// lenders returns the other sessions' shares that report room for p, in random
// order, with the roomier more likely to come early.
func (sp *space) lenders(m *cluster.Map, t tier, p privilege) []arenaRange {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	type lender struct {
		arenaRange
		merit uint64
	}
	var lenders []lender
	reserve := p.reserve(m, t)
	for _, r := range sp.reports {
		if free := reserve.allowance(r.shares[t].arenaRange, r.shares[t].room).free; free > 0 {
			lenders = append(lenders, lender{r.shares[t].arenaRange, uint64(free) * (sp.session.Random() >> 48)})
		}
	}
	slices.SortStableFunc(lenders, func(a, b lender) int { return cmp.Compare(b.merit, a.merit) })
	ranges := make([]arenaRange, len(lenders))
	for i, l := range lenders {
		ranges[i] = l.arenaRange
	}
	return ranges
}
