package cluster

// A drive whose disk hangs would hold up every page that has a copy there, while its enclosure answers as ever.
// So the enclosure reports it, and the map makes that one drive Silent. Each session then gives up the Ops that it has
// in that enclosure. They may land when the disk wakes, like those of an enclosure that was frozen, and the same
// guards keep them from overwriting anything newer. The drive comes back as it was, and catches up on what is recent.
//
// Disks that share a host, or a storage network, pause together, and going round them would gain nothing. So a report counts
// only if few enclosures make one, and if the witnesses have synced a heartbeat while it has stood.

import (
	"slices"
	"time"

	"shoal/internal/fabric"
)

// reportsHung reports whether the drive's enclosure says that it is hung.
func (o observations) reportsHung(d Drive) bool {
	return slices.Contains(o.reports[d.Enclosure].Hung, d.Slot)
}

// staysHung reports whether the map after m must have a drive out of use because it is hung.
func (o observations) staysHung(m *Map, d Drive) bool {
	return m.Has(HungDrives) && o.reportsHung(d) && (d.State != Up || o.hanging.has(d.Enclosure))
}

// hangingEnclosures returns those whose reports of hung drives count. The caller holds s.mu.
func (s *Session) hangingEnclosures(m *Map) (believed enclosureSet) {
	reporting := 0
	for e, seen := range s.sightings {
		if len(seen.report.Hung) == 0 {
			continue
		}
		reporting++
		if s.heart.lastStored >= seen.hungSince {
			believed.add(e)
		}
	}
	if reporting > max(1, len(m.Enclosures)/avoidedShare) {
		return enclosureSet{}
	}
	return believed
}

// noteHung returns since when an enclosure has reported the drives that it now does. The caller holds s.mu.
func (s *Session) noteHung(old sighting, report fabric.Report, now time.Duration) (since time.Duration) {
	if slices.Equal(report.Hung, old.report.Hung) {
		return old.hungSince
	}
	s.beatStale.raise()
	s.planStale.raise()
	return now
}

// noteStored is called when a quorum has stored the heartbeat of a round that began at the given uptime.
func (s *Session) noteStored(began time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heart.lastStored = max(s.heart.lastStored, began)
	if s.hangingEnclosures(s.Map()) != (enclosureSet{}) {
		s.planStale.raise()
	}
}

// isHung takes any drive, even one that a later map has added.
func (m *Map) isHung(id DriveID) bool { return int(id) < len(m.Drives) && m.Drives[id].Hung }

// abandons reports whether the Ops that were sent to an enclosure under an earlier map are not worth waiting for under m.
func (m *Map) abandons(e EnclosureID, earlier *Map) bool {
	if m.Enclosures[e].Avoided && !earlier.Enclosures[e].Avoided && m.inUse().has(e) {
		return true
	}
	for id, was := range earlier.Drives {
		if was.Enclosure == e && was.State == Up && m.Drives[id].Hung {
			return true
		}
	}
	return false
}
