package cell

// With the real policy, a fault strikes only the hardware, and package cluster says what the
// map then does. So the check takes in moves, absentees and their returns, full hosts, groups
// of one to six members, and the marks by which a rebuild passes over a cell.

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// A policy says who draws the charts.
type policy string

const (
	sketched  policy = "" // check_faults_test.go does
	current   policy = "map"
	forgetful policy = "forgetful" // the same, but each map forgets its absentees
	unfenced  policy = "unfenced"  // as sketched, but nobody fences a configuration before using it
)

// These faults need the real policy.
const (
	silencing   fault = 'O' // an outage, which harms nothing
	losing      fault = 'W' // the enclosure gives the drive up, with its contents whole
	returning   fault = 'I' // from either
	rebooting   fault = 'Y' // the same, after a restart
	draining    fault = 'D'
	renewing    fault = 'N' // no fault: an epoch begins
	doubting    fault = 'Q' // rot is found elsewhere on the drive
	noSlabs     fault = 'K' // no other drive can take a successor
	oneHostFull fault = 'J'
	hostsFull   fault = 'H'
	relieving   fault = 'U' // there are slabs and room again
)

// isUnseen reports whether the map does not learn of a fault.
func (f fault) isUnseen() bool {
	return f == rotting || f == twinRot || f == garbling || f == zeroing || f == lostWrite
}

type planID uint32

// hardware is the truth about the drives, each in an enclosure of its own. The sets have a bit for each.
type hardware struct {
	silent, lost, full uint8
	media              [maxDrives]uint8
}

func (h hardware) isAway(drive uint8) bool { return (h.silent|h.lost)&(1<<drive) != 0 }

const everyDrive = 1<<maxDrives - 1

// isWithinBudget notes whether calls may now fail, and reports whether they must still not lie.
// Silent drives do not count against the two.
func (k *checker) isWithinBudget(w *world) bool {
	h := k.chart(w.chart).hardware
	w.wasAway |= h.silent | h.lost // a session may hold the map of an outage after that has ended
	if w.hurt|h.lost != 0 && bits.OnesCount8(w.hurt|w.wasAway) > maxHurt {
		w.strained = true
	}
	return bits.OnesCount8(w.hurt|h.lost) <= maxHurt
}

// patience is maxAlone, or enough for a call to begin again under the maps that its own reports bring.
func (k *checker) patience() int {
	if k.policy == sketched {
		return maxAlone
	}
	return 4 * maxAlone
}

// adoptPolicy gives the first world a real map.
func (k *checker) adoptPolicy(w *world) {
	c := *k.chart(w.chart)
	m := &cluster.Map{Epoch: 1, Groups: []cluster.Group{c.group()}, Enclosures: make([]cluster.Enclosure, maxDrives)}
	m.Layout = cluster.Layout{SlabSize: 1 << 20, BulkZoneSize: 1 << 20}
	m.Features = k.features(cluster.KnownFeatures())
	for id := range maxDrives {
		m.Drives = append(m.Drives, cluster.Drive{Enclosure: cluster.EnclosureID(id), Media: mediaOf(id, 0), Incarnation: 1, Started: 1, Blanked: 1})
		w.disks[id].epoch = 1
		if w.disks[id].page != k.blank {
			w.disks[id].mark = 1
		}
	}
	k.replanned = map[replanning]replanned{}
	w.chart = k.chartOf(c, m)
	for i := range k.scripts {
		w.actors[i].chart = w.chart
	}
}

func mediaOf(drive int, generation uint8) uint64 { return uint64(1+drive) + uint64(generation)<<8 }

// chartOf returns c, brought into line with m.
func (k *checker) chartOf(c chart, m *cluster.Map) chartID {
	for i := range m.Drives { // time stands still, and no drive needs any to settle
		m.Drives[i].Since, m.Drives[i].RottedAt = time.Time{}, time.Time{}
	}
	g := m.Groups[0]
	c.plan = planID(k.plans.number(fmt.Sprint(*m), func() *cluster.Map { return m }))
	c.epoch, c.config, c.size = uint8(m.Epoch), uint8(g.Config), uint8(len(g.Members))
	clear(c.seats[:])
	for i, x := range g.Members {
		c.seats[i] = seat{uint8(x.Drive), x.State}
	}
	return k.chartID(c)
}

// edit returns c with a later map, whose drives the given function may change.
func (k *checker) edit(c chart, change func(id int, d *cluster.Drive)) chart {
	m := *k.plans.values[c.plan]
	m.Epoch++
	m.Drives = slices.Clone(m.Drives)
	for id := range m.Drives {
		change(id, &m.Drives[id])
	}
	return *k.chart(k.chartOf(c, &m))
}

// inflictOnHardware is inflict with the real policy. For a return, i is a drive and not a member.
func (k *checker) inflictOnHardware(w *world, f fault, i, past int) bool {
	c := *k.chart(w.chart)
	h, drive := &c.hardware, c.seats[i].drive
	if f == returning || f == rebooting {
		drive = uint8(i)
	}
	d, bit := &w.disks[drive], uint8(1)<<drive
	var rotten uint8
	switch f {
	case silencing, losing:
		if h.isAway(drive) {
			return false
		}
		if f == silencing {
			h.silent |= bit
		} else {
			h.lost |= bit
		}
	case returning, rebooting:
		if !h.isAway(drive) {
			return false
		}
		k.bringBack(w, &c, drive, f == rebooting)
	case restarting:
		c.incarnations[drive]++
	case powerCut:
		for id := range c.incarnations {
			c.incarnations[id]++
		}
	case rollBack:
		if d.past[past] == 0 {
			return false
		}
		k.write(w, drive, d.past[past])
		d.epoch, d.mark = 0, 0
		c.incarnations[drive]++
		w.hurt |= bit
	case emptying:
		*d = disk{page: k.blank}
		h.media[drive]++
		c.incarnations[drive]++
		w.hurt |= bit
	case doubting:
		rotten = bit
	case renewing:
		c = k.edit(c, func(int, *cluster.Drive) {})
	case draining:
		c = k.edit(c, func(id int, d *cluster.Drive) { d.Draining = d.Draining || id == int(drive) })
	case noSlabs:
		c = k.edit(c, func(id int, d *cluster.Drive) { d.Draining = d.Draining || id >= cluster.Copies })
	case oneHostFull:
		h.full |= bit
	case hostsFull:
		h.full = everyDrive
	case relieving:
		c = k.relieve(c)
	case rebuilding:
		return k.rebuild(w)
	default:
		panic(fmt.Sprintf("the real policy has no fault %c", f))
	}
	k.replan(w, c, rotten)
	return true
}

func (k *checker) bringBack(w *world, c *chart, drive uint8, restarted bool) {
	h, bit := &c.hardware, uint8(1)<<drive
	if h.lost&bit != 0 { // it is reopened, and cannot show how recent it is
		w.disks[drive].epoch = 0
		restarted = true
	}
	if restarted {
		c.incarnations[drive]++
	}
	h.silent &^= bit
	h.lost &^= bit
}

func (k *checker) relieve(c chart) chart {
	c.hardware.full = 0
	return k.edit(c, func(_ int, d *cluster.Drive) { d.Draining = false })
}

// A replanning is all that the policy goes by.
type replanning struct {
	chart
	epochs [maxDrives]uint8
	rotten uint8
}

type replanned struct {
	chart chartID
	// wiped is the epoch under which each drive was given a blank slab, if it was.
	wiped [maxDrives]uint8
	// raised is the epoch to which a reader that waited for the map brought each drive, if one did.
	raised [maxDrives]uint8
}

// replan lets the map catch up with the hardware of c, and with reports of rot.
func (k *checker) replan(w *world, c chart, rotten uint8) {
	key := replanning{chart: c, rotten: rotten}
	for id, d := range w.disks {
		key.epochs[id] = d.epoch
	}
	r, known := k.replanned[key]
	if !known {
		r = k.rehearse(key)
		k.replanned[key] = r
	}
	w.chart = r.chart
	for id, epoch := range r.wiped {
		if epoch != 0 {
			w.disks[id] = disk{page: k.blank, epoch: epoch}
		}
		w.disks[id].epoch = max(w.disks[id].epoch, r.raised[id])
	}
}

func (k *checker) rehearse(from replanning) (r replanned) {
	h := from.hardware
	reports := map[cluster.EnclosureID]fabric.Report{}
	var rotten []cluster.DriveID
	for id := range maxDrives {
		if from.rotten&(1<<id) != 0 {
			rotten = append(rotten, cluster.DriveID(id))
		}
		if h.silent&(1<<id) == 0 {
			reports[cluster.EnclosureID(id)] = fabric.Report{
				Drives: []fabric.DriveReport{{
					Size: 1 << 30, Media: mediaOf(id, h.media[id]), Incarnation: 1 + uint64(from.incarnations[id]),
					Epoch: uint64(from.epochs[id]), Lost: h.lost&(1<<id) != 0,
				}},
				Backings: []fabric.Backing{{Refusing: h.full&(1<<id) != 0}},
			}
		}
	}
	const maxEpochs = 8
	m := k.plans.values[from.plan]
	for range maxEpochs {
		if g := m.Groups[0]; g.AwaitsDating() && m.Readable(g) && cluster.Rehearse(m, reports, rotten) == nil {
			for _, x := range g.Members {
				reports[cluster.EnclosureID(x.Drive)].Drives[0].Epoch = m.Epoch
				r.raised[x.Drive] = uint8(m.Epoch)
			}
		}
		next := cluster.Rehearse(m, reports, rotten)
		if next == nil {
			r.chart = k.chartOf(from.chart, m)
			return r
		}
		for _, x := range next.Groups[0].Members {
			if members, _ := m.Holds(x.Drive); x.State == cluster.Wiped && members+m.Backs(x.Drive) == 0 {
				r.wiped[x.Drive] = uint8(m.Epoch)
			}
		}
		if k.policy == forgetful {
			next.Groups[0].Absent = nil
		}
		k.chartOf(from.chart, next)
		m, rotten = next, nil
	}
	panic(fmt.Sprintf("the map never comes to rest: %+v", m.Groups[0]))
}

// heed tells the map of the rot that a lone call has found. It reports whether the call
// can go on, and need not wait for a silent drive.
func (k *checker) heed(w *world, rotten uint8) bool {
	if rotten == 0 {
		return true
	}
	k.replan(w, *k.chart(w.chart), rotten)
	c := k.chart(w.chart)
	return !slices.ContainsFunc(c.members(), func(s seat) bool { return c.hardware.silent&(1<<s.drive) != 0 })
}

// rebuild does what upkeep does, and reports whether that can end.
func (k *checker) rebuild(w *world) bool {
	c := *k.chart(w.chart)
	m := k.plans.values[c.plan]
	g := m.Groups[0]
	if g.Whole() || !m.Usable(g) || w.strained && c.hardware.silent != 0 {
		return false
	}
	var marks []markTable
	for _, s := range c.members() {
		w.disks[s.drive].epoch = c.epoch // by the read of its marks
		marks = append(marks, markTable{w.disks[s.drive].mark, 0, 0, 0})
	}
	isRecent := group{Group: &g}.needsScrub(marks, 0, g.RecentFrom())
	if isRecent {
		if c.hardware.full != 0 {
			return false
		}
		k.alone(w, scouring)
	}
	c = *k.chart(w.chart)
	next := cluster.RehearseRebuild(k.plans.values[c.plan], map[cluster.GroupID]uint32{0: g.Config})
	if next == nil {
		return true // it has met rot, and must begin again
	}
	if isRecent && next.Groups[0].Whole() {
		w.hurt = 0
	}
	k.replan(w, *k.chart(k.chartOf(c, next)), 0)
	return true
}

// probeHardware is probe with the real policy. Unless a drive is silent, the cell can be
// read as things stand. Once all drives are back and have room, it can be
// scrubbed and updated too. Either may fail only while the group misses a sole copy.
func (k *checker) probeHardware(w *world) {
	left := world{chart: w.chart, shown: w.shown, denied: w.denied, faults: k.lastRollBack, disks: w.disks, hurt: w.hurt}
	for i := range left.disks {
		clear(left.disks[i].past[:])
	}
	left.strained = w.strained && k.missesSoleCopy(left)
	if k.probed[left] && k.story == nil {
		return
	}
	k.probed[left] = true
	c := *k.chart(w.chart)
	if after := left; c.hardware.silent == 0 {
		k.alone(&after, reading)
	}
	k.tell("every drive comes back, and has room")
	for drive := range uint8(maxDrives) {
		k.bringBack(&left, &c, drive, false)
	}
	k.replan(&left, k.relieve(c), 0)
	left.strained = w.strained && k.missesSoleCopy(left)
	for _, v := range []verb{reading, scouring, updating} {
		if after := left; k.violation == "" {
			k.alone(&after, v)
		}
	}
}

func (k *checker) missesSoleCopy(w world) bool {
	m := k.plans.values[k.chart(w.chart).plan]
	return m.MissingSoleCopies(m.Groups[0]) != nil
}
