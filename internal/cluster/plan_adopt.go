package cluster

// An enclosure serves nothing from a copy of a drive's files until the copy is adopted, since
// the original may be running too. The first session adopts one when it can do no harm:
//
//  1. Every group could be read without any copy. So the copy is only one more old disk to verify.
//  2. A map is chosen, by witnesses that are no copies, that takes the vote from all older headers in
//     that drive's place. So neither the copy nor its original votes before it has caught up.
//
// Otherwise the copy is left untouched, for an operator to adopt. Meanwhile a group that has no Full
// member waits for it, since the copy may be current and the others old disks.

import (
	"context"
	"slices"

	"shoal/internal/fabric"
)

// CopyIn returns the report of a copy of d that waits in d's slot, if there is one.
func (d Drive) CopyIn(r fabric.Report) (_ fabric.DriveReport, found bool) {
	if d.State == Removed || int(d.Slot) >= len(r.Drives) {
		return fabric.DriveReport{}, false
	}
	inSlot := r.Drives[d.Slot]
	return inSlot, inSlot.IsCopy() && inSlot.Owner == d.Owner
}

// hasUnopenedCopyIn reports whether d's slot has a copy of d that waits, or has only just been adopted.
func (d Drive) hasUnopenedCopyIn(r fabric.Report) bool {
	return int(d.Slot) < len(r.Drives) && r.Drives[d.Slot].IsUnopenedCopy() && r.Drives[d.Slot].Owner == d.Owner
}

// Copies returns the drives in whose slots a copy waits to be adopted.
func (in *Inspection) Copies() (ids []DriveID) {
	for id, d := range in.Map.Drives {
		if _, found := d.CopyIn(in.Enclosures[d.Enclosure].Report); found {
			ids = append(ids, DriveID(id))
		}
	}
	return ids
}

// adoptable returns the drives whose copies may be adopted under m.
func (o observations) adoptable(m *Map) (ids []DriveID) {
	for id, d := range m.Drives {
		if _, found := d.CopyIn(o.reports[d.Enclosure]); found && d.State == Lost {
			ids = append(ids, DriveID(id))
		}
	}
	if ids == nil || !o.couldDoWithoutCopies(m) {
		return nil
	}
	return ids
}

// couldDoWithoutCopies reports whether every group could be read, if the copies were given up.
func (o observations) couldDoWithoutCopies(m *Map) bool {
	d := newDraft(m, o)
	for id := range d.Drives {
		d.Drives[id].Copied = false
	}
	for id := range d.Groups {
		d.heal(GroupID(id))
	}
	return !slices.ContainsFunc(d.Groups, func(g Group) bool { return !d.Readable(g) })
}

// isSuperseded reports whether a header may have been left behind by a drive's twin, and so has no vote.
func (m *Map) isSuperseded(id DriveID, h header) bool {
	return int(id) < len(m.Drives) && h.epoch < m.Drives[id].VotesFrom
}

// adoptCopies takes the steps above.
func (s *Session) adoptCopies(ctx context.Context) error {
	var copies []DriveID
	var reports map[EnclosureID]fabric.Report
	m, err := s.rearrange(ctx, func(base *Map, o observations) (*Map, error) {
		d := newDraft(base, o)
		d.observeDrives()
		d.respond()
		copies, reports = o.adoptable(d.Map), o.reports
		// A drive that has just fallen silent may turn out to be one more copy.
		if slices.ContainsFunc(d.upDrives(), func(id DriveID) bool { return !d.answers(id) }) {
			copies = nil
		}
		for _, id := range copies {
			d.Drives[id].VotesFrom = d.Epoch
		}
		return d.finish(), nil
	})
	if err != nil {
		return err
	}
	for _, id := range copies {
		d := m.Drives[id]
		found, _ := d.CopyIn(reports[d.Enclosure])
		// The answer is always a failure. If the Op goes astray, the copy is reported again.
		_ = s.links.port(m, id).do(fabric.Op{Guard: fabric.Guard{Incarnation: found.Incarnation}})
	}
	return nil
}
