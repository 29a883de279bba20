package lookup

// What happens to the drives and to the map.

import (
	"slices"

	"shoal/test/models/explore"
)

type event uint8

const (
	// replaced takes a silent member out of the group. It still serves whoever has an old map.
	replaced event = iota
	// recalled does the same, but puts a former member in its place, with whatever that has kept.
	recalled
	// oldDisk restarts a member with any earlier copy of the page.
	oldDisk
	// restart is the same with nothing lost. The enclosure still forgets what it wrote.
	restart
	// lostWrite brings back any earlier copy of the page, and nobody is told.
	lostWrite
	// zeroed blanks a copy, and nobody is told.
	zeroed
	// rebuilt is no fault: the page is mended, and two more drives may then be hurt.
	rebuilt
	// quietOrNot is no fault: a new map forbids updates, or allows them again.
	quietOrNot
)

func (m *model) stepEvent(w *world, step *explore.Step) {
	if w.events == m.count {
		return
	}
	before := *w
	if !m.happen(w, m.events[step.Choose(len(m.events))], step) {
		*w = before
		return
	}
	if w.events++; w.events == m.count {
		for i := range w.drives {
			w.drives[i].past, w.drives[i].hurt = [3]version{}, false
		}
	}
}

// happen reports whether the event is possible, and within the promise of two drives.
func (m *model) happen(w *world, e event, step *explore.Step) bool {
	switch e {
	case rebuilt:
		if !m.mayUse(w, w.epoch) {
			return false
		}
		step.Tell("the group is rebuilt")
		m.mend(w, true, step)
		for i := range w.drives {
			w.drives[i].hurt = false
		}
		return true
	case quietOrNot:
		next := w.beginEpoch()
		next.quiet = !next.quiet
		step.Tell("epoch %d: quiet is %v", w.epoch, next.quiet)
		return true
	}

	member := step.Choose(copies)
	id := w.maps[w.epoch].members[member]
	d := &w.drives[id]
	switch e {
	case replaced, recalled:
		heir := w.drivesUsed
		if e == recalled {
			heir = uint8(step.Choose(int(w.drivesUsed)))
		}
		if heir == maxDrives || slices.Contains(w.maps[w.epoch].members[:], heir) {
			return false
		}
		w.drivesUsed = max(w.drivesUsed, heir+1)
		w.drives[heir].hurt = e == recalled // it lacks what was written while it was away
		next := w.beginEpoch()
		next.members[member], next.since[member], next.needsSeal = heir, w.epoch, w.epoch
		step.Tell("epoch %d: drive %d is silent, and is replaced by %d", w.epoch, id, next.members[member])
	case zeroed:
		m.replacePage(w, d, version{})
		step.Tell("drive %d silently zeroes the page", id)
	case lostWrite, oldDisk:
		earlier := d.past[step.Choose(len(d.past))]
		if earlier.isBlank() {
			return false
		}
		m.replacePage(w, d, earlier)
		step.Tell("drive %d goes back to %v", id, earlier)
	}
	if e == restart || e == oldDisk {
		// The drive has a new incarnation, which no earlier map names. So it refuses all of those.
		next := w.beginEpoch()
		next.since[member] = w.epoch
		d.epoch, d.written = w.epoch, version{}
		step.Tell("epoch %d: drive %d has restarted", w.epoch, id)
	}
	d.hurt = d.hurt || e != restart
	if m.hurtsOne {
		return w.hurtDrives() <= 1
	}
	return w.hurtDrives() <= maxHurt
}

func (w *world) beginEpoch() *groupMap {
	w.epoch++
	next := &w.maps[w.epoch]
	*next = w.maps[w.epoch-1]
	if next.quiet { // lookups under the last map ask no member, so only the sentinels can stop them
		next.needsSeal = w.epoch
	}
	return next
}

func (w *world) hurtDrives() (n int) {
	for i := range w.drives {
		if w.drives[i].hurt {
			n++
		}
	}
	return n
}
