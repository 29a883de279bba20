package cluster

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"shoal/internal/fabric"
)

const (
	// maxPerEnclosure bounds a group's members in one enclosure.
	maxPerEnclosure = 2
	// settleTime is how long a drive must have been Up before members move to
	// it without need.
	settleTime = 5 * time.Second
)

// maxDrives leaves the map room to grow. After a power cut it must record that every drive
// has restarted, which makes it half as large again, and until it does so no drive serves.
const maxDrives = 1536

// addDrives adds the drives in the given slots, and their enclosure if it is new.
func (d *draft) addDrives(servers []string, report fabric.Report, slots []uint8) error {
	e := d.enclosureAt(servers)
	if e < 0 {
		if err := checkServerCount(servers); err != nil {
			return err
		}
		e = len(d.Enclosures)
		d.Enclosures = append(d.Enclosures, d.newEnclosure(servers))
	}
	if e >= MaxEnclosures || len(d.bootstrapRecord().Data) > maxBootstrapRecord {
		return fmt.Errorf("the map has no room for the enclosure at %s", linkKey(servers))
	}
	if len(slots) > 0 && len(d.Drives)+len(slots) > maxDrives {
		return fmt.Errorf("the map has no room for the drives at %s: it holds %d, retired ones included", linkKey(servers), maxDrives)
	}
	for _, slot := range slots {
		r := report.Drives[slot]
		if slices.ContainsFunc(d.Drives, func(x Drive) bool { return x.Media == r.Media && x.State != Removed }) {
			return fmt.Errorf("the enclosure at %s is listed twice, or its drive %d is a copy of another", linkKey(servers), slot)
		}
		zones := d.Layout.bulkZones(r.Size)
		if zones == 0 {
			return fmt.Errorf("drive %d of the enclosure at %s is too small, at %d MiB", slot, linkKey(servers), r.Size>>20)
		}
		drive := Drive{
			Enclosure: EnclosureID(e), Slot: slot, Owner: ownerAt(d.ID, d.Enclosures[e], slot), BulkZones: zones,
			Media: r.Media, Incarnation: r.Incarnation, Started: d.Epoch, Blanked: d.Epoch,
		}
		if drive.Excludes(r) {
			return fmt.Errorf("drive %d of the enclosure at %s %w: empty it to use it afresh", slot, linkKey(servers), ErrFormatted)
		}
		d.Drives = append(d.Drives, drive)
		d.taken, d.load = append(d.taken, 0), append(d.load, 0)
	}
	if d.seen.reports == nil {
		d.seen.reports = make(map[EnclosureID]fabric.Report)
	}
	d.seen.reports[EnclosureID(e)] = report
	return nil
}

// enclosureAt returns the index of the enclosure behind any of the servers, or -1.
func (m *Map) enclosureAt(servers []string) int {
	return slices.IndexFunc(m.Enclosures, func(e Enclosure) bool {
		return slices.ContainsFunc(e.Servers, func(s string) bool { return slices.Contains(servers, s) })
	})
}

// addGroups makes empty groups, up to three for every two drives. That uses 4.5
// of a drive's 8 slabs, and leaves room to lose a third of the drives.
// It does not count those that are about to be drained.
func (d *draft) addGroups(replaced []DriveID) {
	drives := 0
	for id, drive := range d.Drives {
		drives += bit(drive.State == Up && !drive.Draining && !slices.Contains(replaced, DriveID(id)))
	}
	for len(d.Groups) < drives*3/2 {
		id := GroupID(len(d.Groups))
		var members []Member
		for range Copies {
			target, ok := d.pick(id, members, d.answers)
			if !ok {
				return
			}
			members = append(members, d.allocate(target, Full))
		}
		d.Groups = append(d.Groups, Group{Config: 1, Members: members})
		d.chooseFirst(id)
	}
}

// chooseFirst puts first the member whose drive is first in the fewest groups,
// since a contended swap goes to the first member before the others.
func (d *draft) chooseFirst(id GroupID) {
	leads := make([]int, len(d.Drives))
	for other, g := range d.Groups {
		leads[g.Members[0].Drive] += bit(GroupID(other) != id)
	}
	slices.SortStableFunc(d.Groups[id].Members, func(a, b Member) int { return leads[a.Drive] - leads[b.Drive] })
}

// pick returns the best drive to join the given members, among those that are
// eligible: one in another enclosure if possible, and then the least loaded.
func (d *draft) pick(group GroupID, beside []Member, eligible func(DriveID) bool) (best DriveID, ok bool) {
	var enclosureLoad [MaxEnclosures]int
	for id, drive := range d.Drives {
		enclosureLoad[drive.Enclosure] += d.load[id]
	}
	var bestRank [4]int
	for i, drive := range d.Drives {
		id := DriveID(i)
		crowd := d.crowd(beside, id)
		if drive.Draining || d.freeSlabs(id) == 0 || crowd >= maxPerEnclosure || holds(beside, id) ||
			slices.Contains(d.seen.noSpace, id) || !eligible(id) {
			continue
		}
		// The last key scatters each drive's partners, so that many share its rebuild.
		rank := [...]int{crowd, d.load[id], enclosureLoad[drive.Enclosure], int(mix(uint64(group)<<16|uint64(id)) >> 33)}
		if !ok || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank, ok = id, rank, true
		}
	}
	return best, ok
}

// pickSuccessor is pick for a group that lacks a member. A drive whose host is full is the
// last resort: its ballast may be enough, and the group takes no writes without it.
func (d *draft) pickSuccessor(group GroupID, beside []Member, eligible func(DriveID) bool) (DriveID, bool) {
	for _, isGoodEnough := range []func(DriveID) bool{d.isFit, d.hasRoom} {
		if id, ok := d.pick(group, beside, func(id DriveID) bool { return eligible(id) && isGoodEnough(id) }); ok {
			return id, true
		}
	}
	return d.pick(group, beside, eligible)
}

// isFit reports whether a drive has room, and is neither avoided nor hung.
func (d *draft) isFit(id DriveID) bool {
	return d.hasRoom(id) && !d.Avoids(id) && !d.seen.reportsHung(d.Drives[id])
}

// minRoom is what a drive's host must have left for the drive to be given more metadata.
const minRoom = 4 << 20

// hasRoom reports whether a drive can take pages that it has not held before, as far as is known.
func (d *draft) hasRoom(id DriveID) bool { return d.seen.hasRoom(d.Drives[id]) }

func (o observations) hasRoom(drive Drive) bool {
	backings := o.reports[drive.Enclosure].Backings
	if int(drive.Slot) >= len(backings) {
		return true
	}
	b := backings[drive.Slot]
	return !b.Refusing && (b.FileSystem == 0 || b.Free >= minRoom)
}

// crowd counts the members in the same enclosure as a drive.
func (m *Map) crowd(members []Member, id DriveID) (n int) {
	for _, x := range members {
		n += bit(m.Drives[x.Drive].Enclosure == m.Drives[id].Enclosure)
	}
	return n
}

func holds(members []Member, id DriveID) bool {
	return slices.ContainsFunc(members, func(x Member) bool { return x.Drive == id })
}

func (d *draft) freeSlabs(id DriveID) int { return SlabsPerDrive - bits.OnesCount8(d.taken[id]) }

func (d *draft) allocate(id DriveID, state MemberState) Member {
	slab := uint8(bits.TrailingZeros8(^d.taken[id]))
	d.taken[id] |= 1 << slab
	d.load[id]++
	return Member{Drive: id, Slab: slab, State: state}
}

// startMoves begins to move the members that are ill placed, and reports whether
// there were any. A move adds a fourth member, so that the group never has fewer
// than three Full ones. A drive receives one member at a time.
func (d *draft) startMoves() (started bool) {
	receiving := make([]bool, len(d.Drives))
	for _, g := range d.Groups {
		for _, x := range g.Members {
			receiving[x.Drive] = receiving[x.Drive] || x.State == Wiped && d.Usable(g)
		}
	}
	settled := func(id DriveID) bool {
		since := d.Drives[id].Since
		return d.answers(id) && d.isFit(id) && (since.IsZero() || d.seen.now.Sub(since) >= settleTime)
	}
	lightest := SlabsPerDrive
	for id, drive := range d.Drives {
		if !drive.Draining && settled(DriveID(id)) {
			lightest = min(lightest, d.load[id])
		}
	}
	for id, g := range d.Groups {
		if len(g.Members) != Copies || len(g.Absent) > 0 || !d.Usable(g) {
			continue
		}
		for _, x := range slices.SortedStableFunc(slices.Values(g.Members), func(a, b Member) int { return d.load[b.Drive] - d.load[a.Drive] }) {
			draining, crowd := d.Drives[x.Drive].Draining, d.crowd(g.Members, x.Drive)-1
			if !draining && crowd == 0 && d.load[x.Drive] <= lightest+1 {
				continue
			}
			rest := without(g.Members, x)
			// A drive that keeps rotting may never be Full again, and must still be drained.
			isRotting := draining && x.Rotted && (Group{Members: rest}).Whole()
			if !g.Whole() && !isRotting {
				continue
			}
			target, ok := d.pick(GroupID(id), rest, func(t DriveID) bool {
				return t != x.Drive && settled(t) && d.crowd(g.Members, t) < maxPerEnclosure
			})
			if !ok || receiving[target] {
				continue
			}
			if gain := crowd - d.crowd(rest, target); draining || gain > 0 || gain == 0 && d.load[x.Drive] > d.load[target]+1 {
				d.move(GroupID(id), x, target)
				receiving[target], started = true, true
				break
			}
		}
	}
	return started
}

func (d *draft) move(id GroupID, from Member, to DriveID) {
	g := &d.Groups[id]
	g.Members[slices.Index(g.Members, from)].Leaving = true
	d.load[from.Drive]--
	g.Members = append(g.Members, d.allocate(to, Wiped))
	d.reconfigure(id)
}

// witnessesPerEnclosure counts the witnesses that are staying.
func (d *draft) witnessesPerEnclosure() (count [MaxEnclosures]int) {
	for _, id := range d.Witnesses {
		count[d.Drives[id].Enclosure] += bit(d.Drives[id].State == Up && !d.Drives[id].Draining)
	}
	return count
}

// pickWitness returns a drive in the enclosure with the fewest witnesses. Of enclosures
// with equally few, one that is avoided comes last, so that a quorum can do without it.
func (d *draft) pickWitness() (best DriveID, ok bool) {
	count := d.witnessesPerEnclosure()
	rank := func(id DriveID) int { return 2*count[d.Drives[id].Enclosure] + bit(d.Avoids(id)) }
	for i, drive := range d.Drives {
		id := DriveID(i)
		if d.seen.mapWasRefused && !d.hasRoom(id) {
			continue
		}
		if d.answers(id) && !drive.Draining && !slices.Contains(d.Witnesses, id) && (!ok || rank(id) < rank(best)) {
			best, ok = id, true
		}
	}
	return best, ok
}

// appointWitnesses fills the vacant places among the witnesses, as far as it can.
func (d *draft) appointWitnesses() {
	for len(d.Witnesses) < witnessCount {
		id, ok := d.pickWitness()
		if !ok {
			return
		}
		d.Witnesses = append(d.Witnesses, id)
	}
}

// moveWitness replaces the worst placed witness, if there is a better place. It
// never replaces two: quorums of the old set and the new must overlap.
func (d *draft) moveWitness() {
	target, ok := d.pickWitness()
	if !ok {
		return
	}
	count := d.witnessesPerEnclosure()
	worst, worstBadness := -1, count[d.Drives[target].Enclosure]+1
	for i, id := range d.Witnesses {
		drive := d.Drives[id]
		badness := count[drive.Enclosure] + witnessCount*(2*bit(drive.Draining)+4*bit(drive.State != Up))
		if badness > worstBadness {
			worst, worstBadness = i, badness
		}
	}
	if worst >= 0 {
		d.FormerWitnesses, d.Witnesses[worst] = d.base.Witnesses, target
	}
}

// mix scrambles a number (the finaliser of SplitMix64).
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
