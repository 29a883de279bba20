package cluster

import (
	"slices"

	"shoal/internal/fabric"
)

// Tolerance returns how many more drives, whichever they are, can be lost with
// the metadata and the map still in service. It is -1 if some is not now. It
// says nothing of stripes.
func (m *Map) Tolerance() int {
	tolerance := m.WitnessTolerance()
	for _, g := range m.Groups {
		tolerance = min(tolerance, m.GroupTolerance(g))
	}
	return tolerance
}

// GroupTolerance is Tolerance for one group. Only Full members count.
func (m *Map) GroupTolerance(g Group) int {
	if !m.Usable(g) {
		return -1
	}
	full := 0
	for _, x := range g.Members {
		full += bit(x.State == Full)
	}
	return max(full-1, 0)
}

// WitnessTolerance is Tolerance for the map itself.
func (m *Map) WitnessTolerance() int {
	up := 0
	for _, id := range m.Witnesses {
		up += bit(m.Drives[id].State == Up)
	}
	return max(up-quorum, -1)
}

// Holds returns how many members a drive holds, and whether it is a witness.
func (m *Map) Holds(id DriveID) (members int, witness bool) {
	for _, g := range m.Groups {
		members += bit(holds(g.Members, id))
	}
	for _, w := range m.Witnesses {
		witness = witness || w == id
	}
	return members, witness
}

// Backs returns how many groups keep a copy on a drive, though it is not a member.
// Each needs it until its rebuild has ended.
func (m *Map) Backs(id DriveID) (groups int) {
	for _, g := range m.Groups {
		isForebear := slices.ContainsFunc(g.Members, func(x Member) bool { return x.descendsFrom(id) })
		groups += bit(isForebear || m.keepsOn(g, id))
	}
	return groups
}

// CanLoseEnclosure reports whether the metadata and the map would stay in service if any
// one enclosure fell silent. Stripes would too, as long as they have all their strips.
func (m *Map) CanLoseEnclosure() bool {
	inUse := m.inUse().list()
	for _, lost := range inUse {
		o := observations{reports: make(map[EnclosureID]fabric.Report)}
		for _, e := range inUse {
			if e != lost {
				o.reports[e] = fabric.Report{}
			}
		}
		d := newDraft(m, o)
		for _, id := range m.DrivesOf(lost) {
			d.Drives[id].State = max(d.Drives[id].State, Silent)
		}
		for g := range d.Groups {
			d.heal(GroupID(g))
		}
		if d.Tolerance() < 0 {
			return false
		}
	}
	return true
}
