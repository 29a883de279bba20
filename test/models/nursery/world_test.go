// Package nursery is a model of storing a small PUT in one round trip, outside the tree.
// The design is in journal/design/nursery.md.
//
// While the map says that a directory has a nursery, each name in it has a slot on three drives.
// A PUT fills an empty slot, and writes its record beside it, without having read anything: it is blind.
// Whatever is not that simple is decided in the name's entry in the tree. At last the nursery is
// closed, and its slots are drained into the tree.
//
// The model has one name. The word of another name in its slot acts as a plug does.
package nursery

import (
	"fmt"

	"shoal/test/models/explore"
)

const (
	copies      = 3
	maxRequests = 5
)

// A phase is what the map says of the nursery. Each has a higher epoch than the last, so it stands for that too.
type phase uint8

const (
	plain phase = iota
	open
	closing
	closed
)

func (p phase) String() string { return [...]string{"plain", "open", "closing", "closed"}[p] }

// A word is what a slot holds. Those from oldFile on also stand for values of the name.
type word uint8

const (
	empty word = iota
	// plug keeps blind PUTs out. A word or a record that fails its checksum acts as one too.
	plug
	// oldFile is what the name held at the start.
	oldFile
	// firstChange is the file, or the absence, that the first PUT or DELETE leaves. The others follow, in order of arrival.
	firstChange
	// foreignFile is left over from an earlier use of the same space.
	foreignFile = firstChange + maxRequests - 1
)

func (x word) isFile() bool { return x >= oldFile }

func (x word) String() string {
	switch x {
	case empty, plug, oldFile:
		return [...]string{"nothing", "a plug", "the old file"}[x]
	case foreignFile:
		return "a foreign file"
	}
	return fmt.Sprintf("v%d", 1+x-firstChange)
}

// A wordSet has a bit for each word.
type wordSet uint8

func (s wordSet) has(x word) bool { return s&(1<<x) != 0 }

// A sound drive holds one copy of the slot, with the record that it names.
type drive struct {
	word word
	// epoch is the highest that the drive has seen. It refuses any that is lower.
	epoch phase
}

// An entry is the name's record in the tree, which is linearizable and refuses old epochs as a drive does.
type entry struct {
	value word
	// overrides says that the entry was written with the slot in mind, so that the slot no longer counts.
	overrides bool
	epoch     phase
}

// A world is one state of the model. A front-end that is paused or dead is one that makes no step.
type world struct {
	drives [copies]drive
	entry  entry
	// halfDone is a change to the entry that has reached only one copy of its page, if any. Readers pass it. It takes
	// effect at any later time, under any epoch, and at the latest when somebody else would change the entry.
	halfDone entry
	phase    phase
	// sealed says that every drive of the tree has been raised to the epoch of the opening.
	sealed   bool
	requests [maxRequests]request
	// sent has the words of the blind PUTs so far.
	sent    wordSet
	history history
}

// bounds limit a search.
type bounds struct {
	// kinds has a letter for each request. The changes come first, in the order in which they arrive.
	// At most one is conditional.
	kinds string
	// faulty is how many of the three drives are. They come first.
	faulty int
	// opens has the search begin before the nursery is opened, and not just after.
	opens bool
	// clocksRunBackwards gives the later of two requests the earlier stamp. Promise 3 is then not checked.
	clocksRunBackwards bool
}

// A model is a protocol within bounds.
type model struct {
	rules
	bounds
}

func (m *model) build() explore.Model[world] {
	w := world{entry: entry{value: oldFile}, history: history{finished: 1 << oldFile}}
	if !m.opens {
		w.phase, w.sealed, w.entry.epoch = open, true, open
	}
	return explore.Model[world]{Start: w, Next: m.next}
}

func (m *model) next(w *world, step *explore.Step) {
	switch actor := step.Choose(3 + len(m.kinds)); actor {
	case 0:
		m.stepMap(w, step)
	case 1:
		m.stepResentSwap(w, step)
	case 2:
		w.completeEntry(step)
	default:
		m.stepRequest(w, actor-3, step)
	}
}

func (w *world) completeEntry(step *explore.Step) {
	if w.halfDone.value != empty {
		step.Tell("the half-done change to %v is completed", w.halfDone.value)
		w.entry.value, w.entry.overrides = w.halfDone.value, w.halfDone.overrides
		w.halfDone = entry{}
	}
}

// stepMap opens the nursery, or closes it, as when a drive restarts or is replaced.
func (m *model) stepMap(w *world, step *explore.Step) {
	switch {
	case w.phase == plain:
		w.phase = open
		step.Tell("map: the nursery is open")
	case !w.sealed && step.Choose(2) == 0:
		w.sealed, w.entry.epoch = true, max(w.entry.epoch, open)
		step.Tell("map: the opening is sealed")
	case w.phase == open:
		w.phase = closing
		step.Tell("map: the nursery is closing")
	}
}

// stepResentSwap lands a copy of any blind PUT's swap, however early or late.
func (m *model) stepResentSwap(w *world, step *explore.Step) {
	x := firstChange + word(step.Choose(len(m.kinds)))
	i := m.faulty + step.Choose(copies-m.faulty)
	if d := &w.drives[i]; w.sent.has(x) && d.epoch <= open && d.word == empty {
		d.word, d.epoch = x, open
		step.Tell("a resent swap puts %v on drive %d", x, i)
	}
}

// swap fills the slot on drive i if it is empty, and returns what it then holds. A swap to empty is a read.
func (m *model) swap(w *world, i int, epoch phase, to word, step *explore.Step) (held word, served bool) {
	if i < m.faulty {
		return m.answerFaultily(w, epoch, to, step)
	}
	d := &w.drives[i]
	if epoch < d.epoch {
		return empty, false
	}
	if d.epoch = epoch; d.word == empty {
		d.word = to
	}
	return d.word, true
}

// answerFaultily is a faulty drive, which keeps nothing in this model. Each time, it may answer as if the slot were
// empty, or held a damaged word, or any word that has ever been sent. It may serve an old epoch, or refuse it.
// That covers zeros, rot in a word or its record, old disks and lost writes, at any step and any number of times.
// It also covers a drive that has been replaced: that looks empty to a drain, and still serves those with an old map.
func (m *model) answerFaultily(w *world, epoch phase, to word, step *explore.Step) (held word, served bool) {
	if epoch < w.phase && step.Choose(2) == 1 {
		return empty, false
	}
	switch x := word(step.Choose(int(foreignFile) + 1)); {
	case x == empty:
		return to, true
	case w.sent.has(x), x == foreignFile && !m.bindsWords:
		return x, true
	}
	return plug, true
}

// isLater compares the stamps of two values.
func (m *model) isLater(a, b word) bool {
	if m.clocksRunBackwards && a >= firstChange && b >= firstChange {
		return a < b
	}
	return a > b
}
