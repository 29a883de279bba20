// Package lookup is a model of reading a metadata page from fewer than its three copies.
// The design is in journal/design/one-copy-lookups.md.
//
// A page has a copy on each of three drives, the members of its group. A version is complete once
// all three have held it. The map says who the members are, and each new map has a higher epoch.
// A drive refuses any epoch below the highest that it has seen. Every epoch in this model also
// begins a new configuration of the group, so one number stands for both.
package lookup

import (
	"cmp"
	"fmt"
	"slices"

	"shoal/test/models/explore"
)

const (
	copies = 3
	// maxHurt is how many drives may be silent, or lose data, between rebuilds.
	maxHurt   = 2
	maxDrives = 6
	maxEpochs = 7
)

// A value is what a page says: it has a bit for each update that has been applied.
type value uint8

func (v value) includes(other value) bool { return v&other == other }

func (v value) String() string {
	text := "old"
	for update := range 8 {
		if v&(1<<update) != 0 {
			text += "+" + string(rune('a'+update))
		}
	}
	return text
}

// A version is a page's header and contents. The zero version is a copy that is blank or unreadable.
type version struct {
	epoch, counter uint8
	value          value
	reissued       bool
}

func (v version) isBlank() bool { return v == version{} }

func (v version) compare(other version) int {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.counter, other.counter))
}

func (v version) String() string {
	if v.isBlank() {
		return "nothing"
	}
	return fmt.Sprintf("%v (%d.%d)", v.value, v.epoch, v.counter)
}

type drive struct {
	page version
	// past has the latest pages before that, for as long as a fault may bring one back.
	past [3]version
	// written is what the enclosure remembers having written since the drive last started.
	written version
	epoch   uint8
	hurt    bool
}

// A groupMap is what one epoch's map says about the group.
type groupMap struct {
	members [copies]uint8
	// since is the epoch in which each member last joined the group or restarted.
	since [copies]uint8
	// quiet forbids updates.
	quiet bool
	// needsSeal is the epoch to which the sentinels must have been raised before this map is used.
	needsSeal uint8
}

// A proof says that somebody saw a version complete under an epoch. It stands for every hint and every
// note that could record this. A lookup has the use of each proof from the moment that it exists.
type proof struct {
	epoch   uint8
	version version
}

// A world is one state of the model. A session that is paused or dead is one that makes no step.
type world struct {
	drives [maxDrives]drive
	maps   [maxEpochs]groupMap
	epoch  uint8
	// sealed is the epoch of all the sentinels but two, which stay silent and are never raised.
	sealed uint8
	proofs [12]proof
	proven uint8

	writers [2]writer
	reader  reader
	lookup  lookup

	// shown is the latest value that has been acked or returned.
	shown                       value
	updates, events, drivesUsed uint8
}

// bounds limit a search. Reads and lookups are not limited in number.
type bounds struct {
	writers, updates uint8
	// events may happen up to count times in all, in any order and at any step.
	events []event
	count  uint8
	// hurtsOne allows faults on only one drive between rebuilds.
	hurtsOne bool
	// startsQuiet begins with a map that forbids updates.
	startsQuiet bool
}

// A model is a protocol within bounds.
type model struct {
	rules
	bounds
}

func (m *model) build() explore.Model[world] {
	first := version{epoch: 1, counter: 1}
	w := world{epoch: 1, drivesUsed: copies}
	w.maps[1] = groupMap{members: [copies]uint8{0, 1, 2}, quiet: m.startsQuiet}
	for i := range copies {
		w.drives[i] = drive{page: first, epoch: 1}
	}
	w.prove(1, first)
	return explore.Model[world]{Start: w, Next: m.next}
}

func (m *model) next(w *world, step *explore.Step) {
	switch actor := step.Choose(4 + int(m.writers)); actor {
	case 0:
		m.stepLookup(w, step)
	case 1:
		m.stepReader(w, step)
	case 2:
		m.stepEvent(w, step)
	case 3:
		w.sealed = w.maps[w.epoch].needsSeal
		step.Tell("all sentinels but two are raised to epoch %d", w.sealed)
	default:
		m.stepWriter(w, &w.writers[actor-4], step)
	}
}

// chooseMap returns the epoch of any map that a session may use, however old, or else 0.
func (m *model) chooseMap(w *world, step *explore.Step) uint8 {
	epoch := uint8(1 + step.Choose(int(w.epoch)))
	if !m.mayUse(w, epoch) {
		return 0
	}
	return epoch
}

func (m *model) mayUse(w *world, epoch uint8) bool {
	return !m.sealsFirst || w.sealed >= w.maps[epoch].needsSeal
}

// ask reads a drive's copy, unless the drive refuses the epoch.
func (m *model) ask(d *drive, epoch uint8) (page version, served bool) {
	if epoch < d.epoch {
		return version{}, false
	}
	d.epoch = epoch
	if !d.written.isBlank() && d.page != d.written {
		return version{}, true
	}
	return d.page, true
}

func (m *model) write(w *world, d *drive, page version) {
	m.replacePage(w, d, page)
	if m.remembersWrites {
		d.written = page
	}
}

func (m *model) replacePage(w *world, d *drive, page version) {
	mayComeBack := slices.Contains(m.events, lostWrite) || slices.Contains(m.events, oldDisk)
	if mayComeBack && w.events < m.count && !d.page.isBlank() && !slices.Contains(d.past[:], d.page) {
		d.past = [...]version{d.page, d.past[0], d.past[1]}
	}
	d.page = page
}

func (w *world) prove(epoch uint8, v version) {
	p := proof{epoch, v}
	if slices.Contains(w.proofs[:w.proven], p) {
		return
	}
	w.proofs[w.proven] = p
	w.proven++
	slices.SortFunc(w.proofs[:w.proven], func(a, b proof) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), a.version.compare(b.version))
	})
}

// answer checks that a call is linearizable. floor is what had been shown when it began.
func (w *world) answer(v, floor value, step *explore.Step) {
	switch {
	case !v.includes(floor):
		step.Fail("stale: %v was returned after %v", v, floor)
	case !v.includes(w.shown) && !w.shown.includes(v):
		step.Fail("forked: both %v and %v were returned", w.shown, v)
	}
	w.shown |= v
}
