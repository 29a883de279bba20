package cluster

import (
	"math/bits"
	"slices"

	"shoal/internal/fabric"
)

// Tolerance returns how many more drives, whichever they are, can be lost with
// the metadata and the map still in service. It is -1 if some is not now. It
// says nothing of stripes. If free slabs are scarce, it takes some milliseconds.
func (m *Map) Tolerance() int {
	tolerance := m.CopyTolerance()
	for lost := 1; lost <= tolerance; lost++ {
		if !m.hasSlabsToLose(lost) {
			return lost - 1
		}
	}
	return tolerance
}

// maxTriedDrives bounds the clusters in which every pair of drives is tried.
const maxTriedDrives = 64

// hasSlabsToLose reports whether successors would be found for the members of any one or two drives.
func (m *Map) hasSlabsToLose(count int) bool {
	up := m.upDrives()
	if m.hasSlabsToSpare(count) {
		return true
	}
	if count > 1 && len(up) > maxTriedDrives {
		return false
	}
	for _, first := range up {
		after := m.losing(first)
		if after == nil {
			return false
		}
		for _, second := range up {
			if count == 1 || second == first {
				continue
			}
			// The second may fail later, when it has been given successors, or at the same moment.
			if after.losing(second) == nil || second > first && m.losing(first, second) == nil {
				return false
			}
		}
	}
	return true
}

// hasSlabsToSpare is a quick test that may say no wrongly. A successor cannot go to a drive
// that has a copy of its group, nor to an enclosure that has the two other members.
func (m *Map) hasSlabsToSpare(lost int) bool {
	var inEnclosure [MaxEnclosures]int
	total, most := 0, 0
	for id, taken := range m.slabs() {
		if d := m.Drives[id]; d.State == Up && !d.Draining {
			free := SlabsPerDrive - bits.OnesCount8(taken)
			inEnclosure[d.Enclosure] += free
			total += free
			most = max(most, free)
		}
	}
	return total-slices.Max(inEnclosure[:])-(MaxMembers+lost)*most >= lost*SlabsPerDrive
}

// losing returns the map after some drives are lost, or nil if a group finds no successor.
func (m *Map) losing(drives ...DriveID) *Map {
	o := observations{reports: make(map[EnclosureID]fabric.Report)}
	for _, e := range m.inUse().list() {
		o.reports[e] = fabric.Report{}
	}
	d := newDraft(m, o)
	for _, id := range drives {
		d.Drives[id].State = Lost
	}
	for id := range d.Groups {
		if d.heal(GroupID(id)); !d.Usable(d.Groups[id]) {
			return nil
		}
	}
	return d.Map
}

// CopyTolerance is Tolerance, if there were a free slab for every successor. So many drives can
// be lost with nothing lost, and all still readable. It is quick.
func (m *Map) CopyTolerance() int {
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
		groups += bit(m.keepsOn(g, id))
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
		if d.CopyTolerance() < 0 {
			return false
		}
	}
	return true
}
