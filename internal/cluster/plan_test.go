package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/fabric"
)

// testMap formats enclosures of equal drives, numbered enclosure by enclosure.
func testMap(enclosures, drives int) *Map {
	var (
		o       = FormatOptions{Seed: 1}
		reports = make([]fabric.Report, enclosures)
	)
	for e := range reports {
		o.Enclosures = append(o.Enclosures, []string{fmt.Sprint("enc", e, ":0"), fmt.Sprint("enc", e, ":1")})
		for slot := range drives {
			reports[e].Drives = append(reports[e].Drives, fabric.DriveReport{Size: 256 << 20, Media: uint64(1 + e*drives + slot), Incarnation: 1})
		}
	}
	m, err := firstMap(o, reports)
	if err != nil {
		panic(err)
	}
	return m
}

// healthy returns what a session would see if the map were right, and all were up.
func healthy(m *Map) observations {
	o := observations{now: time.Unix(1e9, 0), reports: make(map[EnclosureID]fabric.Report)}
	for _, d := range m.Drives {
		r := o.reports[d.Enclosure]
		r.Drives = append(r.Drives, fabric.DriveReport{Size: 256 << 20, Media: d.Media, Incarnation: d.Incarnation})
		o.reports[d.Enclosure] = r
		o.up.add(d.Enclosure)
	}
	return o
}

// Each case is a story about one group, on drives a, b and c of five enclosures
// with two drives each. A step lists the faults in force, and is followed by the
// members that the plan must give the group: + is any other drive, and a
// trailing ! means that the group is lost.
func TestPlanForOneGroup(t *testing.T) {
	for name, story := range map[string][]string{
		"nothing happens":              {"", "a:full b:full c:full"},
		"restart":                      {"restart b", "a:full b:suspect c:full"},
		"emptied member goes last":     {"empty a", "b:full c:full a:wiped"},
		"wiped stays wiped":            {"empty a", "b:full c:full a:wiped", "empty a, restart a", "b:full c:full a:wiped"},
		"lost drive":                   {"lose a", "b:full c:full +:wiped"},
		"two lost drives":              {"lose a, lose b", "c:full +:wiped +:wiped"},
		"silent enclosure":             {"silence a", "b:full c:full +:wiped"},
		"only this session is cut off": {"cut a", "a:full b:full c:full"},
		"silent, and the rest restarted": {
			"silence a, restart b, restart c", "a:full b:suspect c:suspect",
			"restart a, restart b, restart c", "a:suspect b:suspect c:suspect"},
		"silent, and the full one does not answer this session": {
			"silence a, cut b, restart c", "a:full b:full c:suspect"},
		"lost, and the rest restarted": {"lose a, restart b, restart c", "b:suspect c:suspect +:wiped"},
		"lost, and the last one silent": {
			"lose a, lose b, silence c", "a:full b:full c:full",
			"lose a, lose b", "c:full +:wiped +:wiped"},
		"all lost, and one returns": {
			"lose a, lose b, lose c", "a:full b:full c:full!",
			"lose a, restart b, lose c", "b:suspect +:wiped +:wiped"},
		"all emptied, and one's media returns": {
			"empty a, empty b, empty c", "a:wiped b:wiped c:wiped!",
			"empty a, empty b, empty c, restart a", "a:wiped b:wiped c:wiped!",
			"empty a, restart b, empty c", "b:suspect a:wiped c:wiped"},
		"media that missed writes does not count": {
			"empty a", "b:full c:full a:wiped",
			"empty a, empty b, empty c", "b:wiped c:wiped a:wiped!",
			"restart a, empty b, empty c", "b:wiped c:wiped a:wiped!"},
		"a stranger from a later epoch": {"swap a", "b:full c:full +:wiped"},
		"drain":                         {"drain a", "a:full b:full c:full +:wiped"},
		"the leaver fails":              {"drain a", "a:full b:full c:full +:wiped", "lose a", "b:full c:full +:wiped"},
		"another fails during a move":   {"drain a", "a:full b:full c:full +:wiped", "lose b", "a:full c:full +:wiped"},
	} {
		t.Run(name, func(t *testing.T) {
			first := testMap(5, 2)
			first.Groups = []Group{{Config: 1, Members: []Member{{Drive: 0}, {Drive: 2}, {Drive: 4}}}}
			m := first
			for step := range slices.Chunk(story, 2) {
				o := faults(first, m, step[0])
				before := m.Groups[0]
				if next := plan(m, o); next != nil {
					m = next
				}
				g := m.Groups[0]
				if got := sketch(g); got != step[1] {
					t.Fatalf("after %q: %s, want %s", step[0], got, step[1])
				}
				if !slices.EqualFunc(before.Members, g.Members, func(a, b Member) bool { return a.Drive == b.Drive && a.State == b.State }) && g.Config != before.Config+1 {
					t.Errorf("after %q the configuration went from %d to %d", step[0], before.Config, g.Config)
				}
			}
		})
	}
}

// faults returns what is seen of the hardware of first, when m is the map.
func faults(first, m *Map, list string) observations {
	o := healthy(first)
	for fault := range strings.SplitSeq(list, ", ") {
		verb, name, ok := strings.Cut(fault, " ")
		if !ok {
			continue
		}
		e := EnclosureID(name[0] - 'a')
		r := &o.reports[e].Drives[0]
		switch verb {
		case "restart":
			r.Incarnation += 100 * m.Epoch
		case "empty":
			r.Media, r.Incarnation = r.Media+100, r.Incarnation+1
		case "swap":
			r.Media, r.Epoch = r.Media+100, 1000
		case "lose":
			r.Lost = true
		case "drain":
			m.Drives[2*e].Draining = true
		case "silence":
			o.down.add(e)
			fallthrough
		case "cut":
			delete(o.reports, e)
		}
	}
	return o
}

func sketch(g Group) string {
	var words []string
	for _, x := range g.Members {
		name := map[DriveID]string{0: "a", 2: "b", 4: "c"}[x.Drive]
		words = append(words, fmt.Sprintf("%s:%v", (name + "+")[:1], x.State))
	}
	return strings.Join(words, " ") + strings.Repeat("!", bit(g.Lost))
}

func TestFormerMediaIsAnOldDiskAndNotABlankOne(t *testing.T) {
	first := testMap(5, 2)
	emptied := plan(first, faults(first, first, "empty a"))
	restored := plan(emptied, faults(first, emptied, "restart a"))
	if d := emptied.Drives[0]; d.Blanked != 2 || d.Started != 2 {
		t.Errorf("emptied: %+v", d)
	}
	if d := restored.Drives[0]; d.Blanked != 1 || d.Started != 3 {
		t.Errorf("restored: %+v", d)
	}
}

func TestRebuiltCountsOnlyInItsConfiguration(t *testing.T) {
	first := testMap(5, 2)
	m := plan(first, faults(first, first, "restart a"))
	id := GroupID(slices.IndexFunc(m.Groups, func(g Group) bool { return !g.Whole() }))
	configs := map[GroupID]uint32{id: m.Groups[id].Config}
	if !rebuilt(m, configs).Groups[id].Whole() {
		t.Error("not made full")
	}
	if again := plan(m, faults(first, m, "restart a")); rebuilt(again, configs) != nil {
		t.Error("made full by a rebuild from before a restart")
	}
}

// checkPlacement checks what must hold of any map, and returns the widest gap in
// load between Up drives, and the most members of a group in one enclosure.
func checkPlacement(t *testing.T, m *Map) (gap, crowd int) {
	t.Helper()
	slabs := make(map[Member]bool)
	for id, g := range m.Groups {
		for _, x := range g.Members {
			crowd = max(crowd, m.crowd(g.Members, x.Drive))
			slab := Member{Drive: x.Drive, Slab: x.Slab}
			if slabs[slab] || len(without(g.Members, x)) != len(g.Members)-1 || crowd > maxPerEnclosure {
				t.Fatalf("group %d: %+v", id, g)
			}
			slabs[slab] = true
		}
	}
	var loads []int
	for _, id := range m.upDrives() {
		members, _ := m.Holds(id)
		loads = append(loads, members)
	}
	return slices.Max(loads) - slices.Min(loads), crowd
}

func TestPlacementIsEvenAtFormatAndAfterAnEnclosureHasBeenAway(t *testing.T) {
	for _, shape := range [][2]int{{3, 3}, {4, 2}, {4, 3}, {5, 4}, {7, 1}, {24, 3}, {24, 22}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			m := testMap(shape[0], shape[1])
			if gap, crowd := checkPlacement(t, m); gap > 1 || crowd > 1 || len(m.Groups) != len(m.Drives)*3/2 {
				t.Errorf("at format: gap %d, crowd %d, %d groups", gap, crowd, len(m.Groups))
			}
			leads := make([]int, len(m.Drives))
			for _, g := range m.Groups {
				leads[g.Members[0].Drive]++
			}
			if slices.Min(leads) < 1 || slices.Max(leads) > 2 {
				t.Errorf("drives are first in %d to %d groups", slices.Min(leads), slices.Max(leads))
			}
			if next := plan(m, healthy(m)); next != nil {
				t.Errorf("a new cluster wants changes: %v", Describe(m, next))
			}

			m = project(plan(m, faults(m, m, "silence a")))
			if checkPlacement(t, m); slices.ContainsFunc(m.Groups, func(g Group) bool { return m.GroupTolerance(g) < 2 }) {
				t.Error("without enclosure 0, some group lacks three members")
			}
			m = project(plan(m, healthy(m)))
			if gap, crowd := checkPlacement(t, m); gap > 2 || crowd > 1 {
				t.Errorf("with it back: gap %d, crowd %d", gap, crowd)
			}
			count := newDraft(m, observations{}).witnessesPerEnclosure()
			if slices.Max(count[:]) > slices.Min(count[:shape[0]])+1 {
				t.Errorf("witnesses by enclosure: %v", count[:shape[0]])
			}
		})
	}
}

func TestWitnessesMoveOneAtATime(t *testing.T) {
	m := testMap(4, 3)
	o := faults(m, m, "silence a")
	for range 2 {
		next := plan(m, o)
		fresh := slices.DeleteFunc(slices.Clone(next.Witnesses), func(id DriveID) bool { return slices.Contains(m.Witnesses, id) })
		if len(fresh) != 1 || !slices.Equal(next.electorate(), m.Witnesses) {
			t.Fatalf("from %v to %v, chosen by %v", m.Witnesses, next.Witnesses, next.electorate())
		}
		m = next
	}
	if m.WitnessTolerance() != 2 || plan(m, o) != nil {
		t.Errorf("witnesses end on %v", m.Witnesses)
	}
}

func TestLayoutFitsTheDrive(t *testing.T) {
	for size, zone := range map[int64]int64{256 << 20: 1 << 20, 4 << 30: 8 << 20, 30 << 40: 256 << 20} {
		l := newLayout(size, defaultBufferSize/3, defaultMetadataShare)
		zones := l.bulkZones(size)
		used := l.ZoneOffset(l.BufferZones-1) + l.BufferZoneSize + int64(zones)*l.BulkZoneSize
		if l.BulkZoneSize != zone || used > size || size-used >= zone || l.SlabSize%slabUnit != 0 {
			t.Errorf("a drive of %d: %+v with %d bulk zones", size, l, zones)
		}
	}
}

func BenchmarkPlanAtFullSize(b *testing.B) {
	m := testMap(24, 22)
	body, _ := encodeMap(m)
	o := healthy(m)
	for b.Loop() {
		plan(m, o)
	}
	b.ReportMetric(float64(len(body)), "map-bytes")
}

func TestARetiredEnclosuresDrivesDoNotFitItsSuccessor(t *testing.T) {
	m := testMap(5, 3)
	retired, servers := m.DrivesOf(4), m.Enclosures[4].Servers
	for _, change := range []Change{Drain(retired...), Remove(retired...)} {
		next, err := change.plan(nil, m, healthy(m))
		if err != nil {
			t.Fatal(err)
		}
		m = project(next)
	}
	if ownerAt(m.ID, m.newEnclosure(servers), 0) == m.Drives[retired[0]].Owner {
		t.Error("a new enclosure at the same addresses would admit them")
	}
}
