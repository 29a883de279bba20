package cluster

import "shoal/internal/fabric"

// An Allotment is the bytes that one use of a drive holds, and may still take.
type Allotment struct{ Used, Free int64 }

// Backings say what space is behind each drive that is Up, by DriveID. Those of
// other drives, and of enclosures that have not answered, are zero.
type Backings []fabric.Backing

// Backings returns what the latest probes have said.
func (s *Session) Backings(m *Map) Backings {
	s.mu.Lock()
	defer s.mu.Unlock()
	return m.backings(func(e EnclosureID) fabric.Report { return s.sightings[e].report })
}

// Backings returns what the inspection's probes have said.
func (in *Inspection) Backings() Backings {
	return in.Map.backings(func(e EnclosureID) fabric.Report { return in.Enclosures[e].Report })
}

func (m *Map) backings(reportOf func(EnclosureID) fabric.Report) Backings {
	backings := make(Backings, len(m.Drives))
	for id, d := range m.Drives {
		reported := reportOf(d.Enclosure).Backings
		if d.State == Up && int(d.Slot) < len(reported) {
			backings[id] = reported[d.Slot]
		}
	}
	return backings
}

// Limit cuts allotments, which are by DriveID and lie in the given space, down to
// what the drives' hosts can give them.
//
// A drive can write again where it has written before. For the rest, the drives
// on one file system share what that has left, in proportion to what they want.
// Other uses of the drives compete for the same room, so each result is what one
// use could get if the others stood still.
func (backings Backings) Limit(space fabric.Space, allotments []Allotment) {
	reusable := func(id int) int64 {
		spare := backings[id].Taken[space] - allotments[id].Used
		return min(max(spare, 0), allotments[id].Free)
	}
	wanted := make(map[uint64]int64) // by file system
	for id, b := range backings {
		wanted[b.FileSystem] += allotments[id].Free - reusable(id)
	}
	for id, b := range backings {
		if b.FileSystem == 0 || wanted[b.FileSystem] <= b.Free {
			continue
		}
		granted := float64(b.Free) / float64(wanted[b.FileSystem])
		reused := reusable(id)
		allotments[id] = Allotment{
			Used: min(allotments[id].Used, b.Taken[space]),
			Free: reused + int64(granted*float64(allotments[id].Free-reused)),
		}
	}
}
