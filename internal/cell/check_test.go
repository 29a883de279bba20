package cell

// An explicit-state model check of one cell, on the real code. It visits every
// order in which Ops can land and faults can strike. See journal/design/cell-model.md.

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"shoal/internal/cluster"
	"shoal/test/testtier"
)

var (
	deep      = flag.Bool("deep", false, "model check the large scenarios too, which takes minutes and gigabytes")
	chosen    = flag.String("scenarios", "", "model check just these, such as quiet:u,r:RG,B:0:5")
	walkCount = flag.Int("walks", 50, "random walks through a scenario that is too large to exhaust")
)

// A scenario bounds a search.
type scenario struct {
	policy
	origin
	// depth is that of pipelined updates, or 0 without the feature.
	depth    uint64
	scripts  []string // each session's calls, as verbs
	faults   []string // the choices for the first fault, the second, and so on
	mishaps  uint8    // swaps that time out or are resent
	versions uint8    // how far a counter may rise
	// lastVictims lists the members that the last fault may strike, if not all. A search
	// that is too large is split by this, into parts that together are the whole.
	lastVictims string
}

// An origin is how the cell begins. Every session but the last has it as a hint.
type origin string

const (
	unwritten origin = "blank"
	quiet     origin = "quiet"   // so that all swap at once
	owned     origin = "owned"   // by the first session, so that the others take two steps
	contended origin = "shared"  // so that all do
	emptied   origin = "emptied" // quiet, and then two members were emptied
	piled     origin = "piled"   // shared, and then two writers died whose pipelined updates only the first member has
	split     origin = "split"   // piled, and the others have a rival of the earlier one, which went to all at once
)

// plot reads a scenario's fields, which colons separate. A star is any fault that
// a drive can have. A depth and a > may come first, and then a policy and a slash. After an @, digits list the members
// that a fault may strike, and a dot keeps it from striking in the middle of a call.
func plot(text string) (s scenario) {
	if depth, rest, ok := strings.Cut(text, ">"); ok {
		s.depth, text = uint64(depth[0]-'0'), rest
	}
	if name, rest, ok := strings.Cut(text, "/"); ok {
		s.policy, text = policy(name), rest
	}
	fields := strings.Split(strings.ReplaceAll(text, "*", "SPBEXCMRGZ"), ":")
	list := func(field string) []string { return strings.Fields(strings.ReplaceAll(field, ",", " ")) }
	s.origin, s.scripts, s.faults = origin(fields[0]), list(fields[1]), list(fields[2])
	if _, err := fmt.Sscan(fields[3]+" "+fields[4], &s.mishaps, &s.versions); err != nil {
		panic(err)
	}
	if len(fields) > 5 {
		s.lastVictims = fields[5]
	}
	return s
}

var smallScenarios = []string{
	"quiet:u,u::0:9",
	"quiet:u,t::1:4",
	"shared:u,t::1:6",
	"owned:uu,r::0:5",
	"quiet:u,r:*:0:4",
	"quiet:u,m:RGZ:0:7",
	"quiet:u,s:V,*:0:8",
	"quiet:u:*,*:0:5",
	"quiet:u,r:L:0:5",
	"quiet:u,r:A:0:5",
	"blank:u:Z,Z:0:5",
	"blank:u,u:Z:0:3",
	"blank:u,u:Z,Z:0:1",
	"quiet:u,s:V,B,B:0:8",
	"quiet:u:V,B,F,B,P:0:8",
	"quiet:u:SP,T,T:0:5",
	"map/quiet:u:O@0,O@0,RB@.:0:6",
	"map/quiet:ur:O@0.,O@0.,ZG@.:0:6",
	"map/quiet:uu:O@0.,O@0.,Z@.:0:6",
	"map/quiet:urr:ZG@2.,O@0,O@0:0:6",
	"map/blank:ur:O@0,O@0,Z@.:0:6",
	"map/quiet:u:W@0.,W@0,I@.,I@.,RB@.:0:4",
	"map/quiet:u:O@0,I@.,BE@.,BE@.:0:4",
	"map/quiet:u:O@0,Y,F,E@.,E@.:0:6",
	"map/quiet:u:D@2.,N,O@1,I@.,F@.,E@0.,E@0.:0:8",
	"map/quiet:u:H@.,O@0,I,RE@.:0:6",
	"map/quiet:u,r:H@.,W:0:6",
	"map/quiet:u,r:K@.,W:0:6",
	"map/quiet:r,r:H@.,O@0,S@0:0:6",
}

var largeScenarios = []string{
	"quiet:u,u,r::0:4",
	"quiet:u,u,u::0:3",
	"owned:ut,tu::1:5",
	"quiet:t,t::2:4",
	"quiet:u,u:*:0:4",
	"owned:t,u:*:0:4",
	"quiet:u,u:B,B:0:3",
	"quiet:u,u:X,C:0:3",
	"quiet:u,u:RGZ,RGZ:0:3",
	"quiet:u,r:RGZ,RGZ:0:5",
	"quiet:u,u:L:0:3",
	"quiet:u,u:A:0:3",
	"quiet:u,u:L,L:0:3",
	"quiet:u,r:L,L:0:5",
	"quiet:uu:L,L,SP:0:6",
	"quiet:u,u:S,R,R:0:1",
	"quiet:u,m,r:G:0:2",
	"quiet:t,m:G,B,E:0:4:0",
	"quiet:t,m:G,B,E:0:4:1",
	"quiet:t,m:G,B,E:0:4:2",
	"owned:u,m:P,R,R:0:5",
	"owned:u,m:P,R,G:0:5",
	"owned:u,m:P,G,R:0:5",
	"quiet:uu,m:S,R,R:0:3",
	"quiet:uu,m:S,R,G:0:3",
	"quiet:uu,m:S,G,R:0:3",
	"quiet:uu,m:P,R,R:0:3",
	"quiet:uu,m:P,R,G:0:3",
	"quiet:uu,m:P,G,R:0:3",
	"quiet:uu,m:P,G,G:0:3",
	// These two outgrow maxSteps, and so end undecided.
	"owned:u,m:P,G,G:0:5",
	"quiet:uu,m:S,G,G:0:3",
	"quiet:t:*,*:1:6",
	"quiet:u:BE,BE,F,BE:0:6",
	"blank:u:*,*:0:5",
	"blank:u,u:Z,Z:0:2",
	"blank:u:V,B,F,B,P:0:8",
	"quiet:u:E,Z,F,E,E:0:5",
	"emptied:u,r:Z,Z:0:3",
	"map/quiet:u:O,O,R:0:6",
	"map/quiet:u:O,I,BE,BE:0:4",
	"map/quiet:u:E,Q,F,R,F,E,E:0:8",
	"map/quiet:u,r:K,W,W:0:6",
}

func TestEveryInterleaving(t *testing.T) {
	scenarios := slices.Concat(smallScenarios, lookupScenarios, pipelineScenarios)
	switch {
	case *chosen != "":
		scenarios = strings.Fields(*chosen)
	case *deep:
		scenarios = slices.Concat(scenarios, largeScenarios, largeLookupScenarios, largePipelineScenarios)
	case testtier.Quick():
		scenarios = scenarios[:1]
	}
	for _, s := range scenarios {
		t.Run(s, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { // where time stands still
				if story := exhaust(t, plot(s)); story != "" {
					t.Fatal(story)
				}
			})
		})
	}
}

func TestRandomWalksThroughTheModel(t *testing.T) {
	const walksPerMachine = 50 // bounds the memory that its steps take
	for _, o := range []origin{unwritten, quiet, owned, contended} {
		t.Run(string(o), func(t *testing.T) {
			t.Parallel()
			huge := plot(fmt.Sprintf("%s:utr,tur,rsm,mru:%s:%d:60", o, strings.Repeat("*F,", 6), maxStrays))
			synctest.Test(t, func(t *testing.T) {
				for seed := 0; seed < *walkCount; seed += walksPerMachine {
					k, start := newChecker(huge)
					for i := range walksPerMachine {
						k.walk(t, start, rand.New(rand.NewPCG(uint64(seed+i), 0)))
					}
				}
			})
		})
	}
}

func TestRandomWalksThroughTheModelWithTheRealPolicy(t *testing.T) {
	testtier.Heavy(t)
	const walksPerMachine = 10
	for name, faults := range map[string]string{
		"outages":    "OOOIIIYWDNFFSPQBERGZ",
		"full hosts": "OOIIYWDNFSPKJHHUBERGZ",
	} {
		for _, o := range []origin{unwritten, quiet} {
			t.Run(name+"/"+string(o), func(t *testing.T) {
				t.Parallel()
				huge := plot(fmt.Sprintf("map/%s:utr,tur,rsm,rru:%s:%d:120", o, strings.Repeat(faults+",", 12), maxStrays))
				synctest.Test(t, func(t *testing.T) {
					for seed := 0; seed < *walkCount; seed += walksPerMachine {
						k, start := newChecker(huge)
						for i := range walksPerMachine {
							k.walk(t, start, rand.New(rand.NewPCG(uint64(seed+i), 0)))
						}
					}
				})
			})
		}
	}
}

// The check must be able to see what the rules of absentees are for.
func TestTheModelFindsTheLossesOfAPolicyWithoutAbsentees(t *testing.T) {
	for _, s := range []string{"quiet:u:O@0,O@0,R@.:0:6", "quiet:u:O@0,O@0,B@.:0:6", "quiet:u:W@0.,W@0,I@.,I@.,RB@.:0:4"} {
		synctest.Test(t, func(t *testing.T) {
			if exhaust(t, plot(string(forgetful)+"/"+s)) == "" {
				t.Errorf("nothing was found in %s", s)
			}
		})
	}
}

func newChecker(s scenario) (*checker, world) {
	k := &checker{machine: newMachine(), scenario: s, landings: map[[2]uint32]landing{}, probed: map[world]bool{}}
	for i, choices := range s.faults {
		if strings.ContainsAny(choices, string([]byte{byte(rollBack), byte(lostWrite), byte(amnesia)})) {
			k.lastRollBack = uint8(i + 1)
		}
		k.drivesRemember = k.drivesRemember || strings.ContainsRune(choices, rune(lostWrite))
	}
	k.pipelineDepth = s.depth
	k.hasLookups = strings.ContainsAny(strings.Join(s.scripts, ""), "0123")
	if k.skipsFence = s.policy == unfenced; k.skipsFence {
		k.policy, s.policy = sketched, sketched
	}
	c := chart{epoch: 1, config: 1, seats: [maxMembers]seat{{drive: 0}, {drive: 1}, {drive: 2}}, size: cluster.Copies, used: cluster.Copies}
	page := new(image)
	if k.blank = k.bytesID(page[:]); s.origin != unwritten {
		k.firstCounter = 10
		if writer := map[origin]cluster.SessionID{owned: 1, contended: 9, piled: 9, split: 9}[s.origin]; writer != 0 {
			page.addReceipt(writer, k.firstCounter)
		}
		page.seal(group{Group: new(c.group()), m: new(cluster.Map), addr: checked}, k.firstCounter, 9, 0)
	}
	w := world{chart: k.chartID(c)}
	for i := range w.disks {
		if w.disks[i].page = k.blank; i < cluster.Copies {
			w.disks[i].page = k.bytesID(page[:])
		}
	}
	for i, script := range s.scripts {
		if w.actors[i].chart = w.chart; i < len(s.scripts)-1 || verb(script[0]).updates() {
			w.actors[i].hint, w.actors[i].hintConfig = w.disks[0].page, 1
		}
	}
	if s.policy != sketched {
		k.adoptPolicy(&w)
	}
	if s.origin == piled || s.origin == split {
		k.pileUp(&w)
	}
	if s.origin == emptied {
		k.inflict(&w, emptying, 0, 0)
		k.inflict(&w, emptying, 0, 0) // an emptied member goes last, so this is another
	}
	return k, w
}

// These keep a search within about ten gigabytes.
const maxStates, maxSteps = 32 << 20, 1 << 19

// exhaust searches breadth first, so that it returns a shortest story of a violation, if there is any.
func exhaust(t *testing.T, s scenario) string {
	type visit struct {
		from uint32
		move move
	}
	k, start := newChecker(s)
	seed, seen, visits := maphash.MakeSeed(), map[uint64]struct{}{}, []visit{{}}
	var moves []move
	at := uint32(0)
	for frontier := []world{start}; len(frontier) > 0; {
		var further []world
		for i := range frontier {
			moves = k.moves(&frontier[i], moves[:0])
			for _, m := range moves {
				w := frontier[i]
				within := k.apply(&w, m)
				if hash, before := maphash.Comparable(seed, w), len(seen); within {
					if seen[hash] = struct{}{}; len(seen) > before {
						k.probe(&w)
						further, visits = append(further, w), append(visits, visit{at, m})
					}
				}
				if k.violation != "" {
					path := []move{m}
					for ; at != 0; at = visits[at].from {
						path = append(path, visits[at].move)
					}
					slices.Reverse(path)
					return k.report(start, path)
				}
			}
			if at++; len(visits) > maxStates || len(k.steps.values) > maxSteps {
				t.Fatalf("undecided after %d states and %d steps", len(visits), len(k.steps.values))
			}
		}
		frontier = further
	}
	t.Logf("%d states, %d steps of the code", len(visits), len(k.steps.values))
	return ""
}

// walk favours the last mover, so that the others pause for long.
func (k *checker) walk(t *testing.T, start world, random *rand.Rand) {
	const longest = 400
	var path, moves []move
	var last move
	w, faultOdds, loyalty := start, 1+random.IntN(40), 1+random.IntN(12)
	for range longest {
		if moves = k.moves(&w, moves[:0]); len(moves) == 0 {
			return
		}
		m := moves[random.IntN(len(moves))]
		for range 4 * loyalty {
			if m.kind == lands && (m.who == last.who || random.IntN(loyalty) == 0) || m.kind != lands && random.IntN(faultOdds) == 0 {
				break
			}
			m = moves[random.IntN(len(moves))]
		}
		if next := w; k.apply(&next, m) || k.violation != "" {
			w, last, path = next, m, append(path, m)
			if k.probe(&w); k.violation != "" {
				t.Fatal(k.report(start, path))
			}
		}
	}
}

func (k *checker) report(w world, path []move) string {
	violation := k.violation
	k.violation, k.story = "", new(strings.Builder)
	for _, m := range path {
		before := w
		if k.apply(&w, m); w.disks != before.disks || w.chart != before.chart {
			k.tellDrives(&w)
		}
	}
	if k.violation == "" {
		k.probe(&w)
	}
	return fmt.Sprintf("%s:%s", violation, k.story)
}
