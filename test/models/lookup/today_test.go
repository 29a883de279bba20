package lookup

// Updates and reads of all three copies, as package cell makes them.

import (
	"slices"

	"shoal/test/models/explore"
)

const allMembers = 1<<copies - 1

// A writer swaps each member from a complete version to its own. Its epoch is 0 between updates.
type writer struct {
	epoch      uint8
	base, next version
	landed     uint8 // a bit for each member
	lost       bool
	floor      value
}

func (m *model) stepWriter(w *world, u *writer, step *explore.Step) {
	if u.epoch == 0 {
		// It may start from any hint, however old.
		hint := w.proofs[step.Choose(int(w.proven))]
		if w.updates == m.updates || w.maps[hint.epoch].quiet {
			return
		}
		next := version{epoch: hint.epoch, counter: hint.version.counter + 1, value: hint.version.value | 1<<w.updates}
		*u = writer{epoch: hint.epoch, base: hint.version, next: next, floor: w.shown}
		w.updates++
	}
	member := step.Choose(copies)
	if u.landed&(1<<member) != 0 {
		return
	}
	id := w.maps[u.epoch].members[member]
	if page, _ := m.ask(&w.drives[id], u.epoch); page == u.base {
		m.write(w, &w.drives[id], u.next)
		step.Tell("writer, epoch %d: swaps drive %d to %v", u.epoch, id, u.next)
	} else {
		u.lost = true
		step.Tell("writer, epoch %d: fails on drive %d", u.epoch, id)
	}
	if u.landed |= 1 << member; u.landed != allMembers {
		return
	}
	if !u.lost {
		step.Tell("writer: acks %v", u.next.value)
		w.answer(u.next.value, u.floor, step)
		w.prove(u.epoch, u.next)
	}
	*u = writer{}
}

// A reader asks all three members. Its epoch is 0 between reads.
type reader struct {
	epoch uint8
	heard uint8 // a bit for each member
	pages [copies]version
	floor value
}

func (m *model) stepReader(w *world, step *explore.Step) {
	r := &w.reader
	if r.epoch == 0 {
		epoch := m.chooseMap(w, step)
		if epoch == 0 {
			return
		}
		*r = reader{epoch: epoch, floor: w.shown}
	}
	member := step.Choose(copies)
	if r.heard&(1<<member) != 0 {
		return
	}
	id := w.maps[r.epoch].members[member]
	page, served := m.ask(&w.drives[id], r.epoch)
	if !served {
		step.Tell("reader, epoch %d: is refused by drive %d", r.epoch, id)
		*r = reader{}
		return
	}
	step.Tell("reader, epoch %d: drive %d has %v", r.epoch, id, page)
	r.pages[member] = page
	if r.heard |= 1 << member; r.heard != allMembers {
		return
	}
	v := completeAmong(r.pages, r.epoch)
	unsettled := m.settlesQuiet && w.maps[r.epoch].quiet && v.epoch != r.epoch
	switch {
	case !v.isBlank() && !unsettled:
		step.Tell("reader: returns %v", v.value)
		w.answer(v.value, r.floor, step)
		w.prove(r.epoch, v)
	case r.epoch == w.epoch:
		m.mend(w, unsettled, step)
	}
	*r = reader{}
}

// completeAmong returns the version that a read of all members may return without writing, if any.
// That is one on which they agree, or from which an update has reached just one of them.
func completeAmong(pages [copies]version, epoch uint8) version {
	slices.SortFunc(pages[:], version.compare)
	base, ahead := pages[0], pages[2]
	isUpdate := ahead.epoch == epoch && ahead.counter == base.counter+1 && !ahead.reissued
	if pages[1] == base && (ahead == base || isUpdate) {
		return base
	}
	return version{}
}

// mend writes the newest copy to all members under a higher version, and returns it to a client. Unless
// forced, it leaves alone members that agree. It is one step here: package cell checks the real steps.
func (m *model) mend(w *world, forced bool, step *explore.Step) {
	members := w.maps[w.epoch].members
	var pages [copies]version
	for i, id := range members {
		pages[i], _ = m.ask(&w.drives[id], w.epoch)
	}
	slices.SortFunc(pages[:], version.compare)
	newest := pages[2]
	if pages[0] == pages[1] && pages[0].compare(newest) == 0 {
		newest = pages[0] // of two rivals, the one that most members hold
	}
	if newest.isBlank() {
		step.Fail("lost: no member has the page")
	}
	if !forced && pages == [copies]version{newest, newest, newest} {
		return
	}
	highest := max(pages[0].counter, pages[1].counter, pages[2].counter)
	reissue := version{epoch: w.epoch, counter: highest + 2, value: newest.value, reissued: true}
	for _, id := range members {
		m.write(w, &w.drives[id], reissue)
	}
	step.Tell("mender, epoch %d: writes %v to all members, and returns it", w.epoch, reissue)
	w.answer(reissue.value, w.shown, step)
	w.prove(w.epoch, reissue)
}
