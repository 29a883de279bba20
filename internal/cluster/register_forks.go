package cluster

// If enough drives are put back from old copies while the others are away, nothing can tell, and
// the cluster goes on from the old map. Its history has then forked. The drives that were left out
// hold the other branch, whose epochs, sessions and segments have the same numbers. When one returns:
//
//   - Its map may have the higher epoch. Nobody may follow that, or all that has been acked since
//     the restore would be lost: see checkOneHistory.
//   - Its contents must never pass for this branch's. So it stays Lost, and untouched: see IsOfAnotherHistory.

import (
	"fmt"
	"slices"

	"shoal/internal/fabric"
)

var errForked = fmt.Errorf("%w, and has gone on since, but some witnesses hold its other history; see HISTORY_FORKED in the runbook", ErrRolledBack)

// IsOfAnotherHistory reports whether the device in d's slot has served maps under which
// this history has sent it nothing.
func (d Drive) IsOfAnotherHistory(r fabric.DriveReport) bool {
	return d.AwayFrom != 0 && !r.Lost && r.Media == d.Media && r.Epoch > d.AwayFrom
}

// contradicts reports whether m cannot have followed from a map of an earlier epoch,
// since they disagree about a session or a restart that both should know.
func (m *Map) contradicts(earlier *Map) bool {
	hasAnothersNumber := func(x SessionInfo) bool {
		return slices.ContainsFunc(earlier.Sessions, func(was SessionInfo) bool { return was.ID == x.ID && was.Nonce != x.Nonce })
	}
	if m.NextSession < earlier.NextSession || slices.ContainsFunc(m.Sessions, hasAnothersNumber) {
		return true
	}
	for id, was := range earlier.Drives[:min(len(m.Drives), len(earlier.Drives))] {
		is := m.Drives[id]
		isKnownToBoth := is.Started <= earlier.Epoch && is.State != Removed && is.Incarnation != 0
		if isKnownToBoth && (is.Started != was.Started || is.Incarnation != was.Incarnation) {
			return true
		}
	}
	return false
}

// checkOneHistory fails if more witnesses than may be old disks hold a chosen map that m contradicts.
// The headers are of guide's witnesses.
func (l *links) checkOneHistory(guide, m *Map, headers map[DriveID]header) error {
	earlier := make(map[DriveID]header)
	for id, h := range headers {
		if !h.blank && h.chosen && h.epoch < m.Epoch {
			earlier[id] = h
		}
	}
	id, latest := top(earlier)
	holders := 0
	for _, h := range earlier {
		holders += bit(h.sameBody(latest))
	}
	if holders <= witnessCount-quorum {
		return nil
	}
	// A witness that fails to give it has most likely just moved on to m.
	if other, err := l.port(guide, id).readMap(latest); err == nil && m.contradicts(other) {
		return errForked
	}
	return nil
}

// OfAnotherHistory names the drives that are kept out for that reason.
func (in *Inspection) OfAnotherHistory() (names []string) {
	for id, d := range in.Map.Drives {
		found := in.Enclosures[d.Enclosure].Report.Drives
		if d.State == Lost && int(d.Slot) < len(found) && d.IsOfAnotherHistory(found[d.Slot]) {
			names = append(names, in.Map.DriveName(DriveID(id)))
		}
	}
	return names
}
