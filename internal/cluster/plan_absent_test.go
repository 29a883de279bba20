package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"shoal/internal/fabric"
)

// An outage keeps a drive from serving, and harms nothing on it.
type outage uint8

const (
	noOutage outage = iota
	silent
	misplaced
)

// A groupHistory follows one group through the policy, on one drive in each
// enclosure, and knows which writes each slab really has. Nothing is ever rebuilt.
type groupHistory struct {
	m       *Map
	devices []fabric.DriveReport
	outages []outage
	// Each write goes to a cell of its own, and has a bit in acked and in slabs.
	acked uint64
	slabs [][SlabsPerDrive]uint64
	// shown has a bit for each write that was only read, from a group of fewer than three.
	shown uint64
	story []string
}

// historyMaps has a first map for each number of drives, since a format takes milliseconds.
var historyMaps sync.Map

func newGroupHistory(drives int) *groupHistory {
	first, ok := historyMaps.Load(drives)
	if !ok {
		first, _ = historyMaps.LoadOrStore(drives, testMap(drives, 1))
	}
	m := first.(*Map).nextEpoch()
	m.Epoch--
	h := &groupHistory{m: m, outages: make([]outage, drives), slabs: make([][SlabsPerDrive]uint64, drives)}
	h.m.Groups = []Group{{Config: 1, Members: []Member{{Drive: 0}, {Drive: 1}, {Drive: 2}}}}
	for _, d := range h.m.Drives {
		h.devices = append(h.devices, fabric.DriveReport{Size: 256 << 20, Media: d.Media, Incarnation: d.Incarnation})
	}
	return h
}

func (h *groupHistory) observe() observations {
	o := healthy(h.m)
	for id, device := range h.devices {
		e := EnclosureID(id)
		o.reports[e].Drives[0] = device
		switch h.outages[id] {
		case silent:
			o.down.add(e)
			delete(o.reports, e)
		case misplaced:
			o.reports[e].Drives[0] = fabric.DriveReport{Size: device.Size, Media: 999, Incarnation: 999, Owner: 999}
		}
	}
	return o
}

// advance lets the map catch up, and then makes a write if the group takes one.
func (h *groupHistory) advance(t *testing.T, event string) {
	for next := plan(h.m, h.observe()); next != nil; next = plan(h.m, h.observe()) {
		taken := h.m.slabs()
		for _, x := range next.Groups[0].Members {
			if taken[x.Drive]&(1<<x.Slab) == 0 {
				h.slabs[x.Drive][x.Slab] = 0
			}
		}
		h.m = next
	}
	for id, d := range h.m.Drives {
		if d.State == Up {
			h.devices[id].Epoch = h.m.Epoch
		}
	}
	g := h.m.Groups[0]
	event += ":"
	for _, x := range g.Members {
		event += fmt.Sprintf("  %d/%d %v", x.Drive, x.Slab, x.State)
	}
	h.story = append(h.story, event)
	if !h.m.Readable(g) {
		return
	}
	var held uint64
	for _, x := range g.Members {
		held |= h.slabs[x.Drive][x.Slab]
	}
	if held&h.acked != h.acked {
		t.Fatalf("the group serves without some acked writes:\n%s", strings.Join(h.story, "\n"))
	}
	if held&h.shown != h.shown {
		t.Fatalf("the group serves without what a reader was shown:\n%s", strings.Join(h.story, "\n"))
	}
	write := uint64(1) << len(h.story)
	if g.Short() {
		h.shown |= write
	} else {
		h.acked |= write
	}
	for _, x := range g.Members {
		h.slabs[x.Drive][x.Slab] |= write
	}
}

// left returns the writes that some working drive of the group still has.
func (h *groupHistory) left() (left uint64) {
	for x := range h.m.Groups[0].copies() {
		if !h.devices[x.Drive].Lost {
			left |= h.slabs[x.Drive][x.Slab]
		}
	}
	return left
}

// giveUpWhatWasOnlyShown plays the operator, but only if such a write is truly gone.
func (h *groupHistory) giveUpWhatWasOnlyShown(t *testing.T) {
	if h.left()&h.shown == h.shown {
		return
	}
	d := newDraft(h.m, h.observe())
	for _, id := range h.m.MissingSoleCopies(h.m.Groups[0]) {
		d.giveUpSoleCopies(id)
	}
	h.m, h.shown = d.Map, 0
	h.advance(t, "give up")
}

func (h *groupHistory) empty(id DriveID) {
	h.devices[id].Lost = false
	h.devices[id].Media += 100
	h.devices[id].Incarnation++
	h.devices[id].Epoch = 0
	clear(h.slabs[id][:])
}

func TestAGroupSurvivesAnyOutagesAndTwoLostDrives(t *testing.T) {
	const steps = 24
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newGroupHistory(witnessCount)
		h.m.Drives[0].Draining = seed%2 == 1 // which gives the group a fourth member
		h.advance(t, fmt.Sprint("seed ", seed))
		lostAt := []int{random.IntN(steps), random.IntN(steps)}
		for step := range steps {
			members := h.m.Groups[0].Members
			id := members[random.IntN(len(members))].Drive
			away := slices.IndexFunc(h.outages, func(o outage) bool { return o != noOutage })
			switch {
			case slices.Contains(lostAt, step) && random.IntN(2) == 0:
				h.devices[id].Lost = true
				h.advance(t, fmt.Sprint("lose ", id))
			case slices.Contains(lostAt, step):
				h.empty(id)
				h.advance(t, fmt.Sprint("empty ", id))
			case away >= 0 && random.IntN(3) > 0:
				h.outages[away] = noOutage
				h.devices[away].Incarnation += random.Uint64N(2)
				h.advance(t, fmt.Sprint("bring back ", away))
			default:
				h.outages[id] = silent + outage(random.IntN(2))
				h.advance(t, fmt.Sprint("take away ", id))
			}
		}
		clear(h.outages)
		for id, d := range h.m.Drives {
			// The map cannot tell that a drive has died while it was misplaced. It
			// waits for that one until a blank drive is put in its slot.
			if d.Misplaced && h.devices[id].Lost {
				h.empty(DriveID(id))
			}
		}
		h.advance(t, "bring back all")
		h.giveUpWhatWasOnlyShown(t)
		if !h.m.Usable(h.m.Groups[0]) {
			t.Fatalf("the group is lost:\n%s", strings.Join(h.story, "\n"))
		}
	}
}

// This is TestAGroupSurvivesAnyOutagesAndTwoLostDrives with old disks among the faults. To stay
// well within the budget, the faults come after the outages, when every drive is back.
func TestAGroupSurvivesAnyOutagesAndOldDisks(t *testing.T) {
	t.Run("one fault", func(t *testing.T) { outagesThenFaults(t, 1) })
	t.Run("two faults", func(t *testing.T) { outagesThenFaults(t, 2) })
}

func outagesThenFaults(t *testing.T, faults int) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newGroupHistory(witnessCount)
		h.m.Drives[0].Draining = seed%2 == 1
		h.advance(t, fmt.Sprint("seed ", seed))
		anyMember := func() DriveID {
			members := h.m.Groups[0].Members
			return members[random.IntN(len(members))].Drive
		}
		for range random.IntN(8) {
			if away := slices.Index(h.outages, silent); away >= 0 && random.IntN(3) > 0 {
				h.outages[away] = noOutage
				h.devices[away].Incarnation += random.Uint64N(2)
				h.advance(t, fmt.Sprint("bring back ", away))
			} else {
				id := anyMember()
				h.outages[id] = silent
				h.advance(t, fmt.Sprint("take away ", id))
			}
		}
		clear(h.outages)
		h.advance(t, "bring back all")
		for range faults {
			if id := anyMember(); random.IntN(3) == 0 {
				h.empty(id)
				h.advance(t, fmt.Sprint("empty ", id))
			} else {
				clear(h.slabs[id][:])
				h.devices[id].Incarnation++
				h.devices[id].Epoch = 0
				h.shown &= h.left() // An old disk that was the last to hold it looks like one that has restarted.
				h.advance(t, fmt.Sprint("roll back ", id))
			}
		}
	}
}

// A drive that hangs is given up, and reopened with all that it had.
func TestDrivesThatAreReopenedAreTakenBack(t *testing.T) {
	h := newGroupHistory(witnessCount)
	h.advance(t, "start")
	h.devices[0].Lost, h.devices[1].Lost = true, true
	h.advance(t, "lose 0 and 1")
	for id := range 2 {
		h.devices[id].Lost, h.devices[id].Epoch = false, 0
		h.devices[id].Incarnation++
	}
	h.advance(t, "reopen them")
	clear(h.slabs[2][:])
	h.devices[2].Epoch = 0
	h.devices[2].Incarnation++
	h.advance(t, "roll back 2")
	if !h.m.Usable(h.m.Groups[0]) {
		t.Errorf("the group does not serve:\n%s", strings.Join(h.story, "\n"))
	}
}

func TestAGroupWithNoFullMemberWaitsForItsAbsentee(t *testing.T) {
	h := newGroupHistory(witnessCount)
	h.outages[0] = silent
	h.advance(t, "take away 0")
	h.devices[1].Incarnation++
	h.devices[2].Incarnation++
	h.advance(t, "restart 1 and 2")
	if g := h.m.Groups[0]; h.m.Readable(g) || g.Lost {
		t.Errorf("both may be old disks, and the group is %+v", g)
	}
}

func TestADriveThatKeepsRottingIsDrainedAllTheSame(t *testing.T) {
	h := newGroupHistory(witnessCount)
	h.m.Drives[0].Draining = true
	for range 4 {
		for range 2 { // once to doubt it, and once during its verification
			o := h.observe()
			o.now = h.m.Drives[0].RottedAt.Add(rotPause)
			o.rot = map[DriveID]uint64{0: h.m.Epoch}
			h.m = plan(h.m, o)
		}
		h.m = cmp.Or(rebuilt(h.m, map[GroupID]uint32{0: h.m.Groups[0].Config}), h.m)
	}
	if g := h.m.Groups[0]; holds(g.Members, 0) || !g.Whole() {
		t.Errorf("the group is %+v", g)
	}
}
