package cluster

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"shoal/internal/fabric"
)

// A slot is only a position in an operator's list, and a drive can end up in
// another's. So each place in a cluster has a number, its owner, which every Op
// carries. A blank drive takes the owner of the first write for good, and refuses
// any other. That covers heartbeats, bootstrap records and the map too, which are written
// outside the guards, and it does not depend on what the sender knows.
//
// The map counts a place that holds a misplaced drive as Lost and Misplaced, so
// that the right drive can come back to it with all its data.
//
//	| the high half of the cluster's ID (4) | hash of the servers and the slot (4) |
//
// The hash is of addresses and not of the EnclosureID, which a proposal that adds
// an enclosure may lose to a rival after it has written to the drives. They are the
// addresses with which the enclosure joined, which it keeps as its Origin if it moves.
const ownerPlaceBits = 1<<32 - 1

func (e Enclosure) origin() string { return cmp.Or(e.Origin, linkKey(e.Servers)) }

// wasAt reports whether one of the enclosure's servers is or was at an address, as far as is known.
func (e Enclosure) wasAt(address string) bool {
	first := strings.Split(strings.TrimRight(e.origin(), "+"), ",")
	return slices.Contains(slices.Concat(e.Servers, e.FormerServers, first), address)
}

// movedTo returns the enclosure with other servers, or with none if it has been retired.
func (e Enclosure) movedTo(servers []string) Enclosure {
	moved := Enclosure{Servers: servers, Origin: e.origin()}
	for _, address := range slices.Concat(e.Servers, e.FormerServers) {
		if !moved.wasAt(address) && len(moved.FormerServers) < maxFormerServers {
			moved.FormerServers = append(moved.FormerServers, address)
		}
	}
	return moved
}

const maxFormerServers = 8

// newEnclosure returns one whose drives cannot be taken for those of an enclosure that has moved away from its addresses.
func (m *Map) newEnclosure(servers []string) Enclosure {
	e := Enclosure{Servers: servers}
	for slices.ContainsFunc(m.Enclosures, func(other Enclosure) bool { return other.origin() == e.origin() }) {
		e.Origin = e.origin() + "+"
	}
	return e
}

func ownerAt(cluster uint64, e Enclosure, slot uint8) uint64 {
	hash := fnv.New32a()
	hash.Write(append([]byte(e.origin()), slot))
	return cluster&^ownerPlaceBits | uint64(max(hash.Sum32(), 1))
}

// Excludes reports whether the device in d's slot belongs in another place.
func (d Drive) Excludes(r fabric.DriveReport) bool {
	return !r.Lost && r.Owner != 0 && r.Owner != d.Owner
}

// misplaces reports whether the device in d's slot must not serve as d, because it
// is another's or because d's own has only moved. In the second case, what was
// written to the stand-in would be gone once the list of drives is put right.
func (o observations) misplaces(d Drive, r fabric.DriveReport) bool {
	return d.Excludes(r) || (r.Media != d.Media && o.seenElsewhere(d))
}

// seenElsewhere reports whether the device that the map records for a drive has
// turned up in a slot other than its own.
func (o observations) seenElsewhere(d Drive) bool {
	for e, report := range o.reports {
		for slot, r := range report.Drives {
			atHome := e == d.Enclosure && slot == int(d.Slot)
			if !atHome && !r.Lost && r.Media == d.Media && r.Owner != 0 {
				return true
			}
		}
	}
	return false
}

// Misplaced describes each drive that is in another's slot or belongs to another cluster.
func (in *Inspection) Misplaced() (found []string) {
	m := in.Map
	for e, status := range in.Enclosures {
		if status.TwoMachines {
			continue // the fault is in an address, and no drive need have moved
		}
		for slot, r := range status.Report.Drives {
			if r.Lost || r.Owner == 0 || r.Owner == ownerAt(m.ID, m.Enclosures[e], uint8(slot)) {
				continue
			}
			home := slices.IndexFunc(m.Drives, func(d Drive) bool { return d.Owner == r.Owner })
			name := driveName(EnclosureID(e), uint8(slot))
			switch {
			case home >= 0:
				found = append(found, fmt.Sprintf("%s belongs at %s", name, m.DriveName(DriveID(home))))
			case (r.Owner^m.ID)&^ownerPlaceBits == 0:
				found = append(found, name+" was being added elsewhere")
			default:
				found = append(found, name+" is from another cluster")
			}
		}
	}
	return found
}
