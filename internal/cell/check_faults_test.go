package cell

// What the model checker lets happen to drives, and what the map then says.

import (
	"math/bits"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/versions"
)

const (
	maxDrives = 6
	// maxHurt is how many drives may lose data between rebuilds.
	maxHurt = 2
)

// A chart is as much of the map as concerns one group.
type chart struct {
	epoch, config uint8
	seats         [maxMembers]seat
	size          uint8
	incarnations  [maxDrives]uint8
	used          uint8 // drives that have been members
	// former was replaced by successor while silent, if they differ.
	former, successor uint8
	// These are used only with the real policy: see check_policy_test.go.
	plan     planID
	hardware hardware
}

type seat struct {
	drive uint8
	state cluster.MemberState
}

func (c *chart) members() []seat { return c.seats[:c.size] }

func (c *chart) group() cluster.Group {
	g := cluster.Group{Config: uint32(c.config)}
	for _, s := range c.members() {
		g.Members = append(g.Members, cluster.Member{Drive: cluster.DriveID(s.drive), State: s.state})
	}
	return g
}

// A disk is one drive's copy of the cell, and its guard.
type disk struct {
	page  bytesID
	past  [4]bytesID // the latest earlier pages, while a roll-back may yet come
	epoch uint8
	mark  uint8 // only with the real policy
	driveMemory
}

// A driveMemory lasts until its drive restarts.
type driveMemory struct {
	// remembered is the page whose header the drive was last given, if writes can be lost.
	remembered bytesID
	note       bytesID
}

// A fault is one letter of a scenario's list.
type fault byte

const (
	restarting fault = 'S' // one member is suspect, with nothing lost
	powerCut   fault = 'P' // all are
	rollBack   fault = 'B'
	emptying   fault = 'E'
	replacing  fault = 'X' // a silent member, which still serves whoever has the old map
	recalling  fault = 'C' // the members other than its successor are emptied, and it is taken back
	moving     fault = 'M' // a fourth member joins, and the first leaves at the next rebuild
	rotting    fault = 'R' // the body; neither this nor the next two change the map
	garbling   fault = 'G' // the header
	zeroing    fault = 'Z'
	twinRot    fault = 'T' // rot in the same byte on every drive, so that two copies cannot be pieced together
	lostWrite  fault = 'L' // a roll-back that nobody is told of
	amnesia    fault = 'A' // the same, on a drive of a release that does not remember its headers
	evicting   fault = 'V' // the first session, whose Ops may still land
	rebuilding fault = 'F' // no fault: a scrub runs alone, and the members are full
)

var faultNames = map[fault]string{
	restarting: "restart", powerCut: "power cut", rollBack: "roll back", emptying: "empty", replacing: "replace", recalling: "recall",
	moving: "move", rotting: "rot", garbling: "garble", zeroing: "zero", twinRot: "rot alike",
	lostWrite: "lose a write", amnesia: "lose a write unnoticed", evicting: "evict", rebuilding: "rebuild",
	silencing: "silence", losing: "lose", returning: "bring back", rebooting: "bring back, restarted", draining: "drain",
	renewing: "begin an epoch", doubting: "find rot", noSlabs: "take every slab", oneHostFull: "fill a host", hostsFull: "fill every host", relieving: "make room",
}

// inflict applies a fault to the i'th member, if it can happen. A roll-back goes
// to the given one of its past pages.
func (k *checker) inflict(w *world, f fault, i, past int) bool {
	if k.policy != sketched && !f.isUnseen() {
		return k.inflictOnHardware(w, f, i, past)
	}
	c := *k.chart(w.chart)
	s := &c.seats[i]
	d := &w.disks[s.drive]
	restart := func(s *seat, to cluster.MemberState) {
		c.incarnations[s.drive]++
		s.state, w.disks[s.drive].epoch = max(s.state, to), 0
	}
	hurt := func() bool {
		w.hurt |= 1 << s.drive
		return bits.OnesCount8(w.hurt) <= maxHurt
	}
	switch f {
	case rotting, twinRot, garbling, zeroing:
		page := k.image(d.page).clone()
		switch f {
		case rotting:
			page[Size-1-64*int(s.drive)] = 1
		case twinRot:
			page[Size/2+1] = 1
		case garbling:
			if page[6] = 1 + s.drive; s.drive%2 == 0 { // so that some look newer, and some older
				page[8] = 0
			}
		case zeroing:
			*page = image{}
		}
		k.write(w, s.drive, k.bytesID(page[:]))
		return hurt()
	case restarting:
		restart(s, cluster.Suspect)
	case powerCut:
		for j := range c.members() {
			restart(&c.seats[j], cluster.Suspect)
		}
	case rollBack, lostWrite, amnesia:
		if d.past[past] == 0 || !hurt() {
			return false
		}
		if k.write(w, s.drive, d.past[past]); f != rollBack {
			return true
		}
		restart(s, cluster.Suspect)
	case emptying:
		if !hurt() {
			return false
		}
		if *d = (disk{page: k.blank}); s.drive == c.successor {
			c.former = c.successor
		}
		restart(s, cluster.Wiped)
	case replacing:
		gone, full := *s, func(o seat) bool { return o != *s && o.state == cluster.Full }
		if !slices.ContainsFunc(c.members(), full) || c.size > cluster.Copies || c.used == maxDrives {
			return false
		}
		sound := w.hurt&(1<<s.drive) == 0 && gone.state != cluster.Wiped
		if !hurt() {
			return false
		}
		_ = append(slices.Delete(c.members(), i, i+1), seat{c.used, cluster.Wiped})
		if sound && c.former == c.successor {
			c.former, c.successor = gone.drive, c.used
		}
		c.used++
	case recalling:
		if c.former == c.successor || s.drive == c.successor || w.hurt&(1<<c.successor) != 0 {
			return false
		}
		w.hurt = 0
		for j, o := range c.members() {
			if o.drive != c.successor {
				w.disks[o.drive], w.hurt = disk{page: k.blank}, w.hurt|1<<o.drive
				restart(&c.seats[j], cluster.Wiped)
			}
		}
		*s, c.former = seat{c.former, cluster.Suspect}, c.successor
	case moving:
		if c.size > cluster.Copies || c.used == maxDrives {
			return false
		}
		c.seats[c.size] = seat{c.used, cluster.Wiped}
		c.size, c.used = c.size+1, c.used+1
	case evicting:
		a := &w.actors[0]
		if a.step == 0 {
			return false
		}
		for i, o := range k.step(a.step).orders {
			if a.replies[i].outcome == 0 && k.order(o).Patches != nil {
				w.stray(o)
			}
		}
		c.epoch++
		w.chart, w.eviction, w.orphan = k.chartID(c), c.epoch, k.step(a.step).entry
		*a = actor{calls: uint8(len(k.scripts[0]))}
		return true
	case rebuilding:
		k.alone(w, scouring)
		k.fill(w)
		return true
	}
	wiped := func(s seat) int { return int(s.state / cluster.Wiped) }
	slices.SortStableFunc(c.members(), func(a, b seat) int { return wiped(a) - wiped(b) })
	c.epoch, c.config = c.epoch+1, c.config+1
	w.chart = k.chartID(c)
	return true
}

// fill ends a rebuild.
func (k *checker) fill(w *world) {
	c := *k.chart(w.chart)
	for i := range c.members() {
		c.seats[i].state = cluster.Full
	}
	if c.size > cluster.Copies {
		c.size, c.config = uint8(len(slices.Delete(c.members(), 0, 1))), c.config+1
	}
	if c.former, w.hurt = c.successor, 0; c != *k.chart(w.chart) {
		c.epoch++
		w.chart = k.chartID(c)
	}
}

func (k *checker) write(w *world, drive uint8, page bytesID) {
	d := &w.disks[drive]
	if w.faults < k.lastRollBack && page != d.page && !slices.Contains(d.past[:], d.page) {
		d.past = [...]bytesID{d.page, d.past[0], d.past[1], d.past[2]}
	}
	d.page = page
}

// shown returns the page that a drive shows, which may differ from the one on its disk.
func (k *checker) shown(d *disk) bytesID {
	if d.remembered == 0 || d.remembered == d.page {
		return d.page
	}
	var memory versions.Memory
	version := fabric.Patch{Data: k.image(d.remembered).header()[:]}
	memory.Wrote(version, []fabric.Patch{version})
	page := k.image(d.page).clone()
	memory.Check(page[:], 0)
	return k.bytesID(page[:])
}
