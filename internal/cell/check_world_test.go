package cell

// The model checker's states, the moves between them, and what must hold.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

const (
	maxActors = 4
	maxStrays = 3
	// maxAlone is how many round trips a call may take with nobody in its way: to
	// glance, survey, salvage, bid, complete, and swap in two steps.
	maxAlone = 7
)

// A world is one state. A session that dies is one that makes no more moves.
type world struct {
	disks   [maxDrives]disk
	actors  [maxActors]actor
	strays  [maxStrays]orderID // nobody waits for them, and they land at any time or never
	chart   chartID
	shown   diary  // the longest value that a call has returned
	denied  uint16 // a bit for each update that was reported as not applied
	hurt    uint8  // a bit for each drive that has lost data since the last rebuild
	faults  uint8  // so far
	mishaps uint8
	// The first session was evicted in this epoch, if ever, with this update undecided.
	eviction, orphan uint8
	// strained says that more than two drives have been hurt or away at once. A call may then fail.
	strained bool
	wasAway  uint8 // a bit for each drive that has been
	// fenced is the configuration below which no roll call can end.
	fenced uint8
}

// stray drops the order if there are too many, as the network might have.
func (w *world) stray(o orderID) {
	if i := slices.Index(w.strays[:], 0); i >= 0 {
		w.strays[i] = o
	}
}

type actor struct {
	step    stepID // 0 between calls
	replies [maxMembers]reply
	floor   diary // what had been shown when the call began
	calls   uint8 // that have returned
	calm    bool  // there has been no fault during the call, which is a scrub

	// Between calls:
	chart      chartID
	hint       bytesID
	hintConfig uint32
}

type checker struct {
	*machine
	scenario
	blank        bytesID
	lastRollBack uint8
	// drivesRemember their headers only where writes can be lost. Elsewhere zeros stay zeros, as they do after a restart.
	drivesRemember bool
	firstCounter   uint64
	landings       map[[2]uint32]landing
	probed         map[world]bool
	replanned      map[replanning]replanned

	violation string
	story     *strings.Builder // if the moves are being told
}

func (k *checker) fail(format string, args ...any) {
	if k.violation == "" {
		k.violation = fmt.Sprintf(format, args...)
	}
}

// A move is one thing that can happen next.
type move struct {
	kind        moveKind
	who, which  uint8 // an actor and its order; or a member and one of its past pages
	fault       fault
	keepsItsMap bool
}

type moveKind uint8

const (
	lands moveKind = iota
	timesOut
	isResent
	isCutOff // by an outage of its drive
	strayLands
	strikes
)

// moves lists what may be possible. apply has the last word.
func (k *checker) moves(w *world, moves []move) []move {
	for who, script := range k.scripts {
		a := &w.actors[who]
		if int(a.calls) == len(script) {
			continue
		}
		for _, keeps := range []bool{false, true} {
			s := k.step(k.stepOf(w, who, keeps))
			if keeps && s.chart == w.chart {
				continue
			}
			for i, o := range s.orders {
				if m := (move{who: uint8(who), which: uint8(i), keepsItsMap: keeps}); a.replies[i].outcome == 0 {
					if k.chart(w.chart).hardware.isAway(k.order(o).drive) {
						moves = append(moves, move{kind: isCutOff, who: m.who, which: m.which})
					}
					if moves = append(moves, m); w.mishaps < k.mishaps && k.order(o).Patches != nil && !a.replies[i].resent {
						m.kind = timesOut
						moves = append(moves, m)
						m.kind = isResent
						moves = append(moves, m)
					}
				}
			}
		}
	}
	for i, o := range w.strays {
		if o != 0 {
			moves = append(moves, move{kind: strayLands, which: uint8(i)})
		}
	}
	if int(w.faults) < len(k.faults) {
		choices, narrowing, _ := strings.Cut(k.faults[w.faults], "@")
		if strings.Contains(narrowing, ".") && slices.ContainsFunc(w.actors[:], func(a actor) bool { return a.step != 0 }) {
			return moves
		}
		victims := strings.Trim(narrowing, ".")
		if int(w.faults) == len(k.faults)-1 {
			victims += k.lastVictims
		}
		for _, f := range []fault(choices) {
			members, pasts := k.chart(w.chart).size, 1
			switch f {
			case powerCut, moving, rebuilding, evicting, renewing, noSlabs, hostsFull, relieving:
				members = 1
			case returning, rebooting:
				members = maxDrives
			case rollBack, lostWrite, amnesia:
				pasts = len(disk{}.past)
			}
			for i := range int(members) * pasts {
				if victims != "" && !strings.ContainsRune(victims, rune('0'+i/pasts)) {
					continue
				}
				moves = append(moves, move{kind: strikes, fault: f, who: uint8(i / pasts), which: uint8(i % pasts)})
			}
		}
	}
	return moves
}

// stepOf returns where an actor is, or else how its next call begins.
func (k *checker) stepOf(w *world, who int, keepsItsMap bool) stepID {
	a := &w.actors[who]
	if a.step != 0 {
		return a.step
	}
	c := call{verb(k.scripts[who][a.calls]), cluster.SessionID(1 + who), uint8(1+3*who) + a.calls, w.chart, a.hint, a.hintConfig}
	if keepsItsMap {
		c.chart = a.chart
	}
	return k.first(c)
}

// apply makes a move, and reports whether the result is within bounds.
func (k *checker) apply(w *world, m move) bool {
	switch m.kind {
	case strikes:
		k.tell("%s, member %d", faultNames[m.fault], m.who)
		for i := range w.actors {
			w.actors[i].calm = false
		}
		before := k.chart(w.chart).incarnations
		ok := k.inflict(w, m.fault, int(m.who), int(m.which))
		for id, now := range k.chart(w.chart).incarnations {
			if now != before[id] {
				w.disks[id].driveMemory = driveMemory{}
			}
		}
		if k.policy != sketched {
			ok = ok && k.isWithinBudget(w)
		}
		if w.faults++; w.faults >= k.lastRollBack {
			for i := range w.disks {
				clear(w.disks[i].past[:])
			}
		}
		return ok
	case strayLands:
		k.tell("a stray op lands")
		k.land(w, w.strays[m.which])
		w.strays[m.which] = 0
	default:
		k.advance(w, m)
	}
	return !slices.ContainsFunc(w.disks[:], func(d disk) bool {
		// The large steps that reservations take do not count. A takeover counts as the
		// reissue that it is made for.
		h := k.image(d.page).header()
		rise := uint8(h.counter() - k.firstCounter)
		if h.isReservation() && h.intact(0, checked) {
			return h.takeovers() > 0 && max(rise+2, 2*h.takeovers()) > k.versions
		}
		return rise > k.versions && d.page != k.blank
	})
}

// advance deals with one of an actor's orders. A call begins as late as it can,
// and returns as early, which leaves it the least room to be linearized in.
func (k *checker) advance(w *world, m move) {
	a := &w.actors[m.who]
	if a.step == 0 {
		id := k.stepOf(w, int(m.who), m.keepsItsMap)
		*a = actor{step: id, floor: w.shown, calls: a.calls, calm: k.step(id).verb == scouring && k.step(id).chart == w.chart}
		a.calm = a.calm && k.policy == sketched
	}
	s, r := k.step(a.step), &a.replies[m.which]
	if k.story != nil {
		k.tell("session %d (%c): %s %s", s.session, s.verb, k.describe(s.orders[m.which]), [...]string{"lands", "times out", "is resent", "is cut off"}[m.kind])
	}
	switch m.kind {
	case lands:
		r.seen, r.outcome = k.land(w, s.orders[m.which])
	case isCutOff:
		r.outcome = unanswered
	default:
		w.stray(s.orders[m.which])
		if w.mishaps, r.resent = w.mishaps+1, m.kind == isResent; m.kind == timesOut {
			r.outcome = unanswered
		}
	}
	replies := a.replies[:len(s.orders)]
	if slices.ContainsFunc(replies, func(r reply) bool { return r.outcome == 0 }) {
		return
	}
	e := exchange{a.replies, w.chart}
	learnsMap := func(r reply) bool { return r.outcome == refused || r.outcome == unanswered && k.policy != sketched }
	if m.keepsItsMap && !slices.ContainsFunc(replies, learnsMap) {
		e.chart = s.chart
	}
	a.step, a.replies = k.next(a.step, e), [maxMembers]reply{}
	if s = k.step(a.step); s.returned {
		for _, note := range s.notes {
			w.stray(note)
		}
		if k.judge(w, s, a.floor); a.calm {
			k.fill(w)
		}
		if *a = (actor{calls: a.calls + 1}); int(a.calls) < len(k.scripts[m.who]) {
			a.chart, a.hint, a.hintConfig = s.chart, s.hint, s.hintConfig
		}
	}
}

// judge checks what a call has returned.
func (k *checker) judge(w *world, s *step, floor diary) {
	k.tell("session %d (%c) returns %x", s.session, s.verb, s.value)
	if w.strained && errors.Is(s.err, ErrDamaged) || errors.Is(s.err, ErrCramped) && s.verb == scouring {
		return
	}
	if errors.Is(s.err, ErrFull) && k.origin == unwritten && s.verb != reading && !s.verb.looksUp() {
		return // a first write may be refused for room
	}
	if s.declined {
		w.denied |= 1 << s.entry
	}
	settles := s.verb == settling || s.verb == scouring
	if settles && w.orphan != 0 && k.chart(s.call.chart).epoch >= w.eviction && !s.value.has(w.orphan) {
		w.denied |= 1 << w.orphan
	}
	switch {
	case s.err != nil:
		k.fail("a call failed: %v", s.err)
	case !s.value.extends(floor):
		k.fail("%x was returned after %x", s.value, floor)
	case !s.value.extends(w.shown) && !w.shown.extends(s.value):
		k.fail("both %x and %x were returned", w.shown, s.value)
	case s.value.repeats():
		k.fail("an update was applied twice: %x", s.value)
	case s.verb.updates() && !s.declined && !s.value.has(s.entry):
		k.fail("update %x was acked, but is not in %x", s.entry, s.value)
	}
	w.shown = max(w.shown, s.value)
	for d := w.shown; d != 0; d >>= 4 {
		if w.denied&(1<<(d&15)) != 0 {
			k.fail("update %x was reported as not applied, but is in %x", d&15, w.shown)
		}
	}
}

type landing struct {
	page, seen bytesID
	outcome    outcome
}

// land is a drive.
func (k *checker) land(w *world, id orderID) (seen bytesID, _ outcome) {
	o := k.order(id)
	if w.fenced = max(w.fenced, o.fenced); o.isRollCall {
		return 0, k.callRoll(w, o)
	}
	d, guard := &w.disks[o.drive], k.chart(o.chart)
	if o.Space == fabric.Scratch && guard.incarnations[o.drive] == k.chart(w.chart).incarnations[o.drive] {
		return k.useNote(d, o), applied
	}
	if guard.epoch < d.epoch || guard.incarnations[o.drive] != k.chart(w.chart).incarnations[o.drive] {
		return 0, refused
	}
	if guard.plan != 0 && k.plans.values[guard.plan].Drives[o.drive].State != cluster.Up {
		return 0, refused
	}
	if o.readsMark {
		d.epoch = guard.epoch
		return k.bytesID([]byte{d.mark, 0, 0, 0}), applied
	}
	shown := k.shown(d)
	key := [2]uint32{uint32(id), uint32(shown)}
	l, known := k.landings[key]
	if !known {
		l = landing{page: shown, outcome: applied}
		switch page := k.image(shown).clone(); {
		case o.Verb == fabric.Read:
			l.seen = k.bytesID(page[:o.into])
		case !bytes.HasPrefix(page[:], o.Compare.Data):
			l.seen, l.outcome = k.bytesID(page[:o.into]), mismatched
		default:
			for _, patch := range o.Patches {
				copy(page[patch.Offset:], patch.Data)
			}
			l.page = k.bytesID(page[:])
		}
		k.landings[key] = l
	}
	d.epoch = guard.epoch
	if writes := o.Patches != nil && l.outcome == applied; !writes {
		return l.seen, l.outcome
	}
	if k.policy != sketched {
		if d.page == k.blank && d.remembered == 0 && k.chart(w.chart).hardware.full&(1<<o.drive) != 0 {
			return 0, noSpace
		}
		if o.setsMark {
			d.mark = guard.epoch
		}
	}
	if k.write(w, o.drive, l.page); k.drivesRemember {
		d.remembered = l.page
	}
	return l.seen, l.outcome
}

// alone has a new session make a call while nothing else moves.
func (k *checker) alone(w *world, v verb) {
	id := k.first(call{verb: v, session: maxActors + 1, entry: 15, chart: w.chart})
	for trips := 0; !k.step(id).returned; trips++ {
		if trips == k.patience() {
			k.fail("a call (%c) does not end, although it is alone", v)
			return
		}
		if !k.heed(w, k.step(id).rotten) {
			return
		}
		e := exchange{chart: w.chart}
		for i, o := range k.step(id).orders {
			if e.replies[i].seen, e.replies[i].outcome = k.land(w, o); k.story != nil {
				k.tell("alone (%c): %s", v, k.describe(o))
			}
		}
		id = k.next(id, e)
	}
	k.judge(w, k.step(id), w.shown)
}

// probe checks that if every session died now, a new one would be served rightly.
func (k *checker) probe(w *world) {
	if k.policy != sketched {
		k.probeHardware(w)
		return
	}
	left := world{chart: w.chart, shown: w.shown, denied: w.denied, faults: k.lastRollBack}
	for _, s := range k.chart(w.chart).members() {
		left.disks[s.drive].page = k.shown(&w.disks[s.drive])
	}
	if k.probed[left] && k.story == nil {
		return
	}
	k.probed[left] = true
	for _, v := range []verb{reading, scouring, updating} {
		if after := left; k.violation == "" {
			k.alone(&after, v)
		}
	}
}

func (k *checker) tell(format string, args ...any) {
	if k.story != nil {
		fmt.Fprintf(k.story, "\n"+format, args...)
	}
}

func describeVersion(h []byte) string {
	v := (*header)(h)
	if v.isReservation() {
		return fmt.Sprintf("reservation %d/%x", v.counter(), v[13:15])
	}
	return fmt.Sprintf("%d.%d by %d", v.config(), v.counter(), v.writer())
}

func (k *checker) describe(id orderID) string {
	o := k.order(id)
	if o.isRollCall {
		return "roll call"
	}
	if o.Space == fabric.Scratch {
		return fmt.Sprintf("%s of the note on drive %d", [...]string{"read", "write"}[o.Verb], o.drive)
	}
	if o.readsMark {
		return fmt.Sprintf("read of the mark on drive %d", o.drive)
	}
	if o.Patches == nil {
		return fmt.Sprintf("read of drive %d", o.drive)
	}
	return fmt.Sprintf("swap of drive %d from %s to %s", o.drive, describeVersion(o.Compare.Data), describeVersion(o.Patches[0].Data))
}

func (k *checker) tellDrives(w *world) {
	var line []string
	for _, s := range k.chart(w.chart).members() {
		page := k.image(w.disks[s.drive].page)
		line = append(line, fmt.Sprintf("%d %v: %s = %x", s.drive, s.state, describeVersion(page[:]), diaryIn(page.body())))
	}
	k.tell("\t\t%s", strings.Join(line, " | "))
}
