package nursery

// What a front-end does with a request.

import (
	"math/bits"

	"shoal/test/models/explore"
)

// rules are those of the design, which has them all.
type rules struct {
	// How many drives must answer a blind PUT, a GET, those who plug the slot, and a drain.
	ackedBy, readFrom, pluggedOn, drainedFrom int

	// sealsOpening: no PUT is blind until the opening has been sealed.
	sealsOpening bool
	// blindOnlyIfYoung: a blind PUT must also have arrived after that.
	blindOnlyIfYoung bool
	// bindsWords: the checksums of a word and its record cover the nursery's number.
	bindsWords bool
	// plugs: whoever will write the entry first fills each empty copy of the slot.
	plugs bool
	// settlesInTree: a GET that finds the copies different moves the winner to the tree before it answers.
	settlesInTree bool
	// latestWins: of the files in a slot's copies, the winner has the latest stamp. Otherwise it has most copies.
	latestWins bool
	// movesFirst: a PUT that writes the entry first moves the winner there, and so meets its stamp.
	movesFirst bool
	// movesOnce: nothing is moved to an entry that overrides its slot.
	movesOnce bool
	// readsEntry: a GET reads the entry even if the slot is full.
	readsEntry bool
	// drainsFirst: a DELETE or a listing closes the nursery, and waits for the drain.
	drainsFirst bool
	// drainFences: a drain reads under the epoch of the closing.
	drainFences bool
	// A blind swap, a drain's move, or a commit that is refused for its epoch is not just sent again under a later one.
	swapKeepsEpoch, moveKeepsEpoch, commitKeepsEpoch bool
}

// The kinds of request, as the letters of bounds.kinds.
const (
	smallPut = 'p'
	otherPut = 'o' // a large one
	// A conditional PUT has a condition that any value meets. It must replace the very value that it saw.
	conditionalPut = 'c'
	deletion       = 'd'
	listing        = 'l'
	get            = 'g' // made again and again
)

type stage uint8

const (
	unsent stage = iota
	// looking chooses a map, which is no older than the request's last.
	looking
	// These four each send one op to every drive, in one round trip. A GET reads the entry in the same trip.
	swappingBlind
	plugging
	glancing
	draining
	// moving ends a drain of this slot.
	moving
	// committing is a transaction on the entry, which answers the request.
	committing
	// finishing completes a commit that was left half done.
	finishing
	answered
)

var verbs = map[stage]string{swappingBlind: "swaps", plugging: "plugs", glancing: "reads", draining: "drains"}

type request struct {
	stage stage
	epoch phase
	// young says that the request arrived after the opening was sealed.
	young bool
	floor wordSet
	// heard has a bit for each drive that has answered in this stage.
	heard uint8
	// winner is the best of the files that they hold, if any. All hold it unless mixed is set.
	winner word
	mixed  bool
	// votes is the winner's lead, if it is chosen by majority.
	votes uint8
	// entry is what a GET has read there, if anything.
	entry entry
}

// enter begins a stage, and forgets all but the winner.
func (r *request) enter(s stage) {
	*r = request{stage: s, epoch: r.epoch, floor: r.floor, winner: r.winner}
}

// lookAgain starts over, under a later map.
func (r *request) lookAgain() {
	*r = request{stage: looking, epoch: r.epoch + 1, floor: r.floor, young: r.young}
}

// An actor is a request in the middle of a step.
type actor struct {
	*model
	*request
	w    *world
	step *explore.Step
	kind byte
	// own is the value that it writes, if it is a change.
	own  word
	name actorName
}

type actorName struct{ kind, place byte }

func (n actorName) String() string {
	kinds := map[byte]string{smallPut: "PUT v", otherPut: "large PUT v", conditionalPut: "conditional PUT v",
		deletion: "DELETE v", listing: "listing ", get: "GET "}
	return kinds[n.kind] + string('1'+rune(n.place))
}

func (a *actor) isChange() bool { return a.kind != get && a.kind != listing }

func (m *model) stepRequest(w *world, i int, step *explore.Step) {
	kind := m.kinds[i]
	a := actor{m, &w.requests[i], w, step, kind, firstChange + word(i), actorName{kind, byte(i)}}
	switch a.stage {
	case unsent:
		if a.isChange() && i > 0 && w.requests[i-1].stage == unsent {
			return
		}
		a.arrive()
	case looking:
		a.look()
	case swappingBlind, plugging, glancing, draining:
		a.askSlot()
	case moving:
		a.endDrain()
	case committing:
		a.commit()
	case finishing:
		if w.halfDone.value == a.own {
			w.completeEntry(step)
		}
		a.ack()
	}
}

func (a *actor) arrive() {
	a.step.Tell("%v arrives", a.name)
	a.stage = looking
	a.young = a.kind == smallPut && (a.w.sealed || a.clocksRunBackwards)
	if !a.opens {
		a.epoch = open // the seal has shut out any earlier map
	}
	if a.isChange() {
		a.w.history.follow(a.own, a.w.history.finished)
	} else {
		a.floor = a.w.history.finished
		a.look()
	}
}

func (a *actor) look() {
	a.epoch += phase(a.step.Choose(1 + int(a.w.phase-a.epoch)))
	mayBeBlind := !a.sealsOpening || a.w.sealed && (a.young || !a.blindOnlyIfYoung)
	switch {
	case a.epoch == plain || a.epoch == closed:
		a.enter(committing)
	case a.epoch == closing:
		a.enter(draining)
	case a.kind == get:
		a.enter(glancing)
	case a.kind == smallPut && mayBeBlind:
		a.w.sent |= 1 << a.own
		a.enter(swappingBlind)
	case a.kind == smallPut || a.kind == otherPut || a.kind == conditionalPut:
		a.enter(plugging)
	case a.drainsFirst:
		a.step.Tell("%v closes the nursery", a.name)
		a.w.phase = max(a.w.phase, closing)
		a.lookAgain()
	default:
		a.enter(committing)
	}
}

// askSlot takes one answer of a round trip.
func (a *actor) askSlot() {
	i := a.step.Choose(copies + 1)
	switch {
	case i == copies && a.stage == glancing && a.entry.value == empty:
		if !a.reachEntry() {
			return
		}
		a.entry = entry{value: a.w.entry.value, overrides: a.w.entry.overrides}
		a.step.Tell("%v finds %v in the tree", a.name, a.entry.value)
	case i == copies || a.heard&(1<<i) != 0 || a.hasHeardEnough() || a.isOutOfTurn(i):
		return
	default:
		if !a.askDrive(i) {
			return
		}
	}
	if a.hasHeardEnough() && (a.stage != glancing || a.entry.value != empty) {
		a.conclude()
	}
}

func (a *actor) answersNeeded() int {
	return [...]int{swappingBlind: a.ackedBy, plugging: a.pluggedOn, glancing: a.readFrom, draining: a.drainedFrom}[a.stage]
}

func (a *actor) hasHeardEnough() bool { return bits.OnesCount8(a.heard) == a.answersNeeded() }

// isOutOfTurn spares the search some orders, by having faulty drives answer last. Their answers change
// nothing that others can see, and whatever they could have said earlier they can still say then.
func (a *actor) isOutOfTurn(i int) bool {
	if i >= a.faulty || a.answersNeeded() < copies {
		return false
	}
	return bits.OnesCount8(a.heard) != copies-1-i || a.stage == glancing && a.entry.value == empty
}

// askDrive reports whether the drive accepted the epoch. If not, the request starts over.
func (a *actor) askDrive(i int) bool {
	epoch, to := a.epoch, empty
	switch {
	case a.stage == swappingBlind:
		to = a.own
		if !a.swapKeepsEpoch {
			epoch = a.w.phase
		}
	case a.stage == plugging && a.plugs:
		to = plug
	case a.stage == draining && !a.drainFences:
		epoch = max(open, a.w.drives[i].epoch)
	}
	held, served := a.swap(a.w, i, epoch, to, a.step)
	if !served {
		a.step.Tell("%v is refused by drive %d", a.name, i)
		a.lookAgain()
		return false
	}
	a.step.Tell("%v %s drive %d (%v), which has %v", a.name, verbs[a.stage], i, epoch, held)
	if a.stage == swappingBlind || a.stage == glancing {
		a.mixed = a.mixed || !held.isFile() || a.heard != 0 && held != a.winner
	}
	a.heard |= 1 << i
	if held.isFile() {
		a.weigh(held)
	}
	return true
}

// weigh sets a file against the winner so far.
func (a *actor) weigh(file word) {
	switch {
	case a.latestWins:
		if a.isLater(file, a.winner) {
			a.winner = file
		}
	case a.votes == 0 || file == a.winner:
		a.winner = file
		a.votes++
	default:
		a.votes--
	}
}

// conclude ends a round trip.
func (a *actor) conclude() {
	switch a.stage {
	case swappingBlind:
		if a.winner == a.own && !a.mixed {
			a.ack()
			return
		}
		a.enter(committing) // it has seen every copy full, so it need not plug them
	case plugging:
		a.enter(committing)
	case draining:
		a.enter(moving)
	case glancing:
		switch {
		case a.winner == empty, a.entry.overrides && (a.readsEntry || a.mixed):
			a.reply(a.entry.value)
		case !a.mixed || !a.settlesInTree:
			a.reply(a.winner)
		default:
			a.winner = empty
			a.enter(plugging)
		}
	}
}

// reachEntry reports whether the tree accepts the request's epoch. If not, the request starts over.
func (a *actor) reachEntry() bool {
	if a.epoch < a.w.entry.epoch {
		a.step.Tell("%v is refused by the tree", a.name)
		a.lookAgain()
		return false
	}
	a.w.entry.epoch = a.epoch
	return true
}

// move puts the slot's winner in the tree.
func (a *actor) move() {
	if e := &a.w.entry; a.winner != empty && (!e.overrides || !a.movesOnce) {
		e.value, e.overrides = a.winner, true
		a.step.Tell("%v moves %v to the tree (%v)", a.name, a.winner, a.epoch)
	}
}

// endDrain moves the winner, if any, and in a later step tells the map that the drain is over.
func (a *actor) endDrain() {
	if a.winner == empty {
		a.step.Tell("%v ends the drain: the nursery is closed", a.name)
		a.w.phase, a.epoch = closed, closing
		a.lookAgain()
		return
	}
	if !a.moveKeepsEpoch {
		a.epoch = a.w.phase
	}
	if !a.reachEntry() {
		return
	}
	a.w.completeEntry(a.step)
	before := a.w.entry
	a.move()
	a.winner = empty
	if a.stopsHalfway(before) {
		a.end()
	}
}

// stopsHalfway may leave half done the change that this step has made to the entry, and reports whether it did.
func (a *actor) stopsHalfway(before entry) bool {
	if a.w.entry == before || a.step.Choose(2) == 0 {
		return false
	}
	a.step.Tell("%v stops with that half done", a.name)
	a.w.halfDone = entry{value: a.w.entry.value, overrides: a.w.entry.overrides}
	a.w.entry = before
	return true
}

func (a *actor) commit() {
	overrides := a.epoch == open
	if !a.commitKeepsEpoch {
		a.epoch = a.w.phase
	}
	if !a.reachEntry() {
		return
	}
	if a.isChange() || a.winner != empty {
		a.w.completeEntry(a.step)
	}
	before := a.w.entry
	if a.movesFirst || !a.isChange() {
		a.move()
	}
	switch e := &a.w.entry; {
	case !a.isChange() && a.stopsHalfway(before):
		a.end()
	case !a.isChange():
		a.reply(e.value)
	case a.isLater(e.value, a.own):
		a.step.Tell("%v has been overtaken, and gets an error", a.name)
		a.end()
	default:
		if a.kind == conditionalPut {
			a.step.Tell("%v tests its condition on %v", a.name, e.value)
			a.w.history.replace(e.value, a.own)
		}
		// Once the nursery is closed, nothing is kept for its sake, as if a tombstone had expired at once.
		e.value, e.overrides = a.own, overrides
		a.step.Tell("%v writes the tree (%v)", a.name, a.epoch)
		if a.stopsHalfway(before) {
			*a.request = request{stage: finishing}
			return
		}
		a.ack()
	}
}

func (a *actor) ack() {
	a.step.Tell("%v is acked", a.name)
	a.w.history.finish(a.own, a.step)
	a.end()
}

func (a *actor) reply(value word) {
	a.step.Tell("%v returns %v", a.name, value)
	a.judgeRead(a.w, value, a.floor, a.step)
	a.end()
}

// end is an answer, or the death of the front-end.
func (a *actor) end() {
	*a.request = request{stage: answered}
	if a.kind == get {
		a.stage = unsent
	}
}
