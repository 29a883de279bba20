package lookup

// The lookup that asks fewer than three members.

import (
	"math/bits"
	"slices"

	"shoal/test/models/explore"
)

// rules choose among the candidate protocols.
type rules struct {
	// asks is how many members a lookup hears from, and they must agree. With 0, lookups
	// are made only under a quiet map, from a hint or from any copy that has a note.
	asks int
	// needsProof: a lookup returns only a version that is known to have been complete.
	needsProof bool
	// proofIsRecent: it must have been seen complete since the member last joined the
	// group or restarted. Under a quiet map, it must have been seen under that map.
	proofIsRecent bool
	// sentinels is how many of those must accept the lookup's epoch.
	sentinels int
	// sentinelsAreFresh: they are asked after the lookup has begun.
	sentinelsAreFresh bool
	// sealsFirst: nobody uses a map that drops a member, or follows a quiet one, until all sentinels but two have its epoch.
	sealsFirst bool
	// remembersWrites: a drive reports a copy as unreadable if it is not what was last written since the drive started.
	remembersWrites bool
	// settlesQuiet: under a quiet map, a version of an earlier configuration is reissued before it counts as proven.
	settlesQuiet bool
}

// A lookup's epoch is 0 between lookups.
type lookup struct {
	epoch uint8
	begun bool
	floor value
	heard uint8 // a bit for each member
	page  version
	// vouched says that enough sentinels have accepted the epoch.
	vouched bool
}

// stepLookup takes one answer. A lookup that is refused, or finds no proof, just
// ends: its caller then reads all three members, as the model's reader does.
func (m *model) stepLookup(w *world, step *explore.Step) {
	l := &w.lookup
	if l.epoch == 0 {
		epoch := m.chooseMap(w, step)
		if epoch == 0 || m.asks == 0 && !w.maps[epoch].quiet {
			return
		}
		*l = lookup{epoch: epoch, vouched: m.sentinels == 0}
	}
	asksSentinels := step.Choose(2) == 0
	if !l.begun && (m.sentinelsAreFresh || !asksSentinels) {
		l.begun, l.floor = true, w.shown
		step.Tell("lookup, epoch %d: begins", l.epoch)
	}
	switch {
	case asksSentinels && !l.vouched:
		// At worst, the two that were never raised are among those that answer.
		if m.sentinels > maxHurt && l.epoch < w.sealed {
			*l = lookup{}
			return
		}
		l.vouched = true
		step.Tell("lookup: %d sentinels accept epoch %d", m.sentinels, l.epoch)
	case !asksSentinels && !m.hasPage(l):
		if !m.findPage(w, step) {
			*l = lookup{}
			return
		}
	}
	if l.vouched && m.hasPage(l) {
		step.Tell("lookup: returns %v", l.page.value)
		w.answer(l.page.value, l.floor, step)
		*l = lookup{}
	}
}

func (m *model) hasPage(l *lookup) bool {
	return !l.page.isBlank() && bits.OnesCount8(l.heard) == m.asks
}

// findPage reports whether the lookup may go on.
func (m *model) findPage(w *world, step *explore.Step) bool {
	l := &w.lookup
	if m.asks == 0 {
		l.page = w.proofs[step.Choose(int(w.proven))].version
		step.Tell("lookup: has a hint of %v", l.page)
		return m.isProven(w, l.page, l.epoch, l.epoch)
	}
	member := step.Choose(copies)
	id := w.maps[l.epoch].members[member]
	page, _ := m.ask(&w.drives[id], l.epoch)
	step.Tell("lookup: drive %d has %v", id, page)
	if page.isBlank() || l.heard != 0 && page != l.page {
		return false
	}
	l.page = page
	l.heard |= 1 << member
	return !m.needsProof || m.isProven(w, page, w.maps[l.epoch].since[member], w.epoch)
}

// isProven reports whether v was seen complete under an epoch in the given range.
func (m *model) isProven(w *world, v version, first, last uint8) bool {
	return slices.ContainsFunc(w.proofs[:w.proven], func(p proof) bool {
		return p.version == v && (first <= p.epoch && p.epoch <= last || !m.proofIsRecent)
	})
}
