package table

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/bench/usage"
)

const horizon = 1000 // seconds; later than any made-up worker ends

// steady returns a history whose counters rise at the given rates.
func steady(rates map[string]float64) usage.History {
	h := make(usage.History)
	for name, rate := range rates {
		h[name] = usage.Series{{}, {At: horizon, Value: rate * horizon}}
	}
	return h
}

// A scene is a made-up phase. Until it is changed, 160 workers on 4 machines of 4 cores
// end between 10 and 11 s, through 8 front-ends over 6 enclosures, and nothing stands out.
type scene struct{ Record }

func newScene() *scene {
	s := &scene{Record{Name: "save 1", Seconds: 11, Limit: 5, Moved: []int64{1}}}
	add := func(role, name string) {
		s.Nodes = append(s.Nodes, Node{Role: role, Name: name, Host: "host-" + name, Machine: name, Relay: name + ":1", BareRate: 100e6, History: steady(map[string]float64{
			usage.User: 0.4, usage.Kernel: 0.6, usage.Busy: 1.6, usage.DiskWait: 0.2, usage.Idle: 2, usage.Withheld: 0.2,
			usage.DiskBusy: 0.3, usage.Received: 5e6, usage.Sent: 7e6,
		})})
	}
	for i := range 4 {
		add(Client, fmt.Sprint("client ", i))
	}
	for i := range 6 {
		add(Enclosure, fmt.Sprint("enc", i))
	}
	for i := range 8 {
		name := fmt.Sprint("fe", i)
		add(Frontend, name)
		s.set(name, usage.WaitPrefix+"storing", 3)
		s.set(name, usage.WaitPrefix+"page", 1)
		for e := range 6 {
			s.set(name, fmt.Sprintf("%senc%d:1", usage.TripsPrefix, e), 1)
			s.set(name, fmt.Sprintf("%senc%d:1", usage.TripSecondsPrefix, e), 0.002)
		}
	}
	for rank := range 160 {
		s.Workers = append(s.Workers, Worker{
			Client: fmt.Sprint("client ", rank/8%4), Frontend: fmt.Sprint("fe", rank%8), Bytes: 1e6, End: 10 + float64(rank+1)/160,
		})
	}
	return s
}

func (s *scene) node(name string) *Node {
	return &s.Nodes[slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Name == name })]
}

func (s *scene) set(node, counter string, rate float64) {
	s.node(node).History[counter] = steady(map[string]float64{counter: rate})[counter]
}

func (s *scene) setOnFrontends(counter string, rate float64) {
	for _, n := range s.nodes(Frontend) {
		s.set(n.Name, counter, rate)
	}
}

// delay makes the workers of a client machine or a front-end take longer, with so many times the bytes.
func (s *scene) delay(node string, times float64, bytes int64) {
	for i, w := range s.Workers {
		if w.Client == node || w.Frontend == node {
			s.Workers[i].End *= times
			s.Workers[i].Bytes *= bytes
		}
	}
}

func (s *scene) withhold(node string) {
	s.set(node, usage.Withheld, 2)
	s.set(node, usage.Idle, 0.2)
}

func (s *scene) countHoldUps(rate float64) {
	for e := range 6 {
		s.setOnFrontends(fmt.Sprint(usage.EnclosureWaitPrefix, "enc", e), rate)
	}
}

func TestVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*scene)
		cause    string
		nodes    []string
		evidence string
	}{
		"nothing": {func(*scene) {}, Waiting, nil, `no node stands out, and requests waited most for "storing"`},
		"a starved front-end": {func(s *scene) {
			s.delay("fe3", 2, 1)
			s.withhold("fe3")
		}, SlowerMachine, []string{"fe3"}, "front-end fe3 on host-fe3 took 2.0 times as long as others: its host withheld 50% of its time (others 5%)"},
		"two slow front-ends": {func(s *scene) {
			s.delay("fe3", 2, 1)
			s.delay("fe5", 2, 1)
			s.node("fe3").BareRate, s.node("fe5").BareRate = 40e6, 40e6
		}, SlowerMachine, []string{"fe3", "fe5"}, "the bare relay moved 40 MB/s there (others 100)"},
		"a front-end behind a queue": {func(s *scene) {
			s.delay("fe3", 2, 1)
			for e := range 6 {
				s.set("fe3", fmt.Sprintf("%senc%d:1", usage.TripSecondsPrefix, e), 0.2)
			}
		}, SlowerMachine, []string{"fe3"}, "a bare round trip took 200 ms (others 2.0)"},
		"a slow client machine": {func(s *scene) {
			s.delay("client 2", 1.5, 1)
			s.set("client 2", usage.Idle, 0)
		}, SlowerMachine, []string{"client 2"}, "it was 0% idle (others 50%)"},
		"a crowded front-end, which is busy for that reason": {func(s *scene) {
			s.delay("fe0", 3, 3)
			s.set("fe0", usage.Idle, 0)
		}, MoreWork, []string{"fe0"}, "3.0 times the bytes"},
		"a front-end that is far later than its work explains": {func(s *scene) {
			s.delay("fe0", 6, 2)
			s.withhold("fe0")
		}, SlowerMachine, []string{"fe0"}, "withheld"},
		"a frozen front-end": {func(s *scene) {
			s.delay("fe1", 2, 1)
			s.set("fe1", usage.Stopped, 0.5)
		}, Fault, []string{"fe1"}, "stopped for 50% of the time"},
		"a frozen front-end that held everybody up": {func(s *scene) {
			s.set("fe1", usage.Stopped, 0.5)
		}, Fault, []string{"fe1"}, "stopped for 50% of the time"},
		"a front-end that was cut off": {func(s *scene) {
			s.delay("fe1", 2, 1)
			s.node("fe1").Resent = 20
		}, Fault, []string{"fe1"}, "its clients sent 20 requests again"},
		"time-outs on a starved front-end": {func(s *scene) {
			s.delay("fe1", 2, 1)
			s.withhold("fe1")
			s.node("fe1").Resent = 20
		}, SlowerMachine, []string{"fe1"}, "its clients sent 20 requests again"},
		"a late front-end on a good machine": {func(s *scene) {
			s.delay("fe6", 2, 1)
			s.set("fe6", usage.WaitPrefix+"claim", 9)
		}, Waiting, []string{"fe6"}, `its machine was no slower, and requests waited most for "claim"`},
		"another server's late front-end": {func(s *scene) {
			s.delay("fe6", 2, 1)
			s.Nodes = nil
		}, SlowerMachine, []string{"fe6"}, "its machine was not measured"},
		"a starved front-end whose workers kept up": {func(s *scene) { s.withhold("fe3") }, Waiting, nil, "no node stands out"},
		"a starved front-end under mounts": {func(s *scene) {
			for i := range s.Workers {
				s.Workers[i].Frontend = ""
			}
			s.withhold("fe3")
		}, Waiting, []string{"fe3"}, "withheld"},
		"an enclosure that answers last": {func(s *scene) {
			s.countHoldUps(0.1)
			s.setOnFrontends(usage.EnclosureWaitPrefix+"enc4", 2)
			s.set("enc4", usage.DiskBusy, 1)
		}, Waiting, []string{"enc4"}, "it caused 80% of the waits for a last answer, its disk was busy for 100%"},
		"an enclosure that answers last, but hardly later": {func(s *scene) {
			s.setOnFrontends(usage.EnclosureWaitPrefix+"enc4", 0.01)
		}, Waiting, nil, "no node stands out"},
		"an enclosure that answers last, where all are short of cores": {func(s *scene) {
			s.countHoldUps(0.1)
			s.setOnFrontends(usage.EnclosureWaitPrefix+"enc4", 2)
			for _, n := range s.nodes(Enclosure) {
				s.set(n.Name, usage.Busy, 3.5)
				s.set(n.Name, usage.Idle, 0.1)
			}
		}, Waiting, nil, "no node stands out, the enclosures' cores were busy, and"},
		"a starved enclosure that stripes leave out": {func(s *scene) {
			s.countHoldUps(1)
			s.withhold("enc4")
		}, Waiting, nil, "no node stands out"},
		"slow enclosures, where front-ends do not count hold-ups": {func(s *scene) {
			s.withhold("enc1")
			s.setOnFrontends(usage.TripSecondsPrefix+"enc4:1", 0.05)
		}, Waiting, []string{"enc4", "enc1"}, "a bare round trip took 50 ms (others 2.0)"},
		"a slow enclosure that is avoided, where front-ends do not count hold-ups": {func(s *scene) {
			s.withhold("enc1")
			s.set("enc1", usage.Received, 1e5)
			s.set("enc1", usage.Sent, 1e6)
		}, Waiting, nil, "no node stands out"},
		"an enclosure that died": {func(s *scene) {
			s.node("enc2").History[usage.Ended] = usage.Series{{At: 3}, {At: 3.2, Value: 1}}
			s.withhold("enc1")
		}, Fault, []string{"enc2", "enc1"}, "its process ended"},
		"large shards": {func(s *scene) {
			for i := 150; i < 160; i++ {
				s.Workers[i].Bytes *= 2
			}
		}, MoreWork, nil, "2.0 times the median one's bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			c.change(s)
			got := Summarize(&s.Record).Verdict
			if got.Cause != c.cause || !slices.Equal(got.Nodes, c.nodes) || !strings.Contains(got.Evidence, c.evidence) {
				t.Errorf("got %+v, want %s, %v and %q", got, c.cause, c.nodes, c.evidence)
			}
		})
	}
}

func near(got []float64, want ...float64) bool {
	return slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-9 })
}

func TestEnds(t *testing.T) {
	r := &Record{Seconds: 100}
	for i := range 100 {
		r.Workers = append(r.Workers, Worker{Client: fmt.Sprint(i / 50), Frontend: fmt.Sprint(i % 10), End: float64(i + 1)})
	}
	p := Summarize(r)
	if p.Workers != (Ends{50, 90, 100}) || p.Frontends != (Ends{95, 99, 100}) || p.Clients != (Ends{50, 100, 100}) {
		t.Errorf("got %v, %v and %v", p.Workers, p.Frontends, p.Clients)
	}
}

func TestSharesEndAtNinetyPercent(t *testing.T) {
	s := newScene()
	const ninety = 10.9
	s.node("enc0").History[usage.Idle] = usage.Series{{}, {At: ninety, Value: 2 * ninety}, {At: 11, Value: 1e6}}
	s.node("fe2").History[usage.Epoch] = usage.Series{{At: -1, Value: 40}, {At: 0, Value: 50}, {At: 11, Value: 57}, {At: 12, Value: 90}}
	p := Summarize(&s.Record)
	for i, count := range []float64{4, 8, 6} {
		m := p.Machines[i]
		got := []float64{float64(m.Count), m.Computing, m.Kernel, m.Other, m.DiskWait, m.Idle, m.Withheld, m.MostWithheld, m.DiskBusy, m.ReceivedMBPerSecond, m.SentMBPerSecond}
		if !near(got, count, 0.1, 0.15, 0.15, 0.05, 0.5, 0.05, 0.05, 0.3, 5*count, 7*count) {
			t.Errorf("got %+v", m)
		}
	}
	if w := p.Waits; w[0].For != "storing" || !near([]float64{w[0].Mean, w[0].Share, w[1].Mean, w[1].Share}, 24, 0.75, 8, 0.25) || p.Epochs != 7 {
		t.Errorf("got the waits %+v, and %d epochs", w, p.Epochs)
	}
}

func TestAMachineWithSeveralNodesCountsOnce(t *testing.T) {
	s := newScene()
	s.Nodes = s.nodes(Frontend)[:2]
	for i := range s.Nodes {
		s.Nodes[i].Host, s.Nodes[i].Machine = "", ""
		s.set(s.Nodes[i].Name, usage.Kernel, 0.2)
	}
	m := Summarize(&s.Record).Machines[0]
	if !near([]float64{float64(m.Count), m.Computing, m.Kernel, m.Other, m.Idle, m.SentMBPerSecond}, 1, 0.2, 0.1, 0.1, 0.5, 7) {
		t.Errorf("got %+v", m)
	}
}

func TestPrint(t *testing.T) {
	s := newScene()
	s.Moved = slices.Concat(slices.Repeat([]int64{8e5}, 30), slices.Repeat([]int64{0}, 10), slices.Repeat([]int64{1e5}, 15))
	limit := &Limit{Relays: 8, Sinks: 6, SaveMBPerSecond: 100, RestoreMBPerSecond: 200, FilesPerSecond: 1000, Bytes: 450e6, Files: 500}
	var text strings.Builder
	if err := (&Table{Limit: limit, Phases: []Phase{Summarize(&s.Record)}, Missing: []string{"the weather"}}).Print(&text); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"5.00 s = 450 MB at 100 MB/s + 500 files at 1000 a second", "2.25 s = 450 MB at 200 MB/s", "2.2 times", "10.50, 10.90, 11.00",
		"storing 75% (24.0), page 25% (8.0)", "a column is 1 s, and the top 8 MB/s", "│███\n    │███ ▄▂\n    └──────\n", "Not measured: the weather",
	} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %q in:%s", want, &text)
		}
	}
}

// JSON refuses a figure that is not a number, which would lose the result of a whole run.
func TestAnyRecordGivesATable(t *testing.T) {
	for seed := range uint64(200) {
		dice, s := rand.New(rand.NewPCG(seed, 0)), newScene()
		s.Workers = s.Workers[:1+dice.IntN(len(s.Workers))]
		for i := range s.Workers {
			s.Workers[i].End *= 1e-6 + dice.Float64()
			s.Workers[i].Bytes *= dice.Int64N(3)
		}
		s.Nodes = slices.DeleteFunc(s.Nodes, func(Node) bool { return dice.IntN(4) == 0 })
		for i := range s.Nodes {
			if dice.IntN(3) == 0 {
				s.Nodes[i].History = nil
			}
		}
		s.Moved = make([]int64, dice.IntN(3000))
		table := &Table{Phases: []Phase{Summarize(&s.Record)}}
		var text strings.Builder
		table.Print(&text)
		if _, err := json.Marshal(table); err != nil || strings.Contains(text.String(), "NaN") || strings.Contains(text.String(), "Inf") {
			t.Fatalf("seed %d: %v in:%s", seed, err, &text)
		}
	}
}

func TestTheTailNamesItsWorkersAndTheirWaits(t *testing.T) {
	s := newScene()
	for i := range s.Workers {
		s.Workers[i].ShardEnd = 9
	}
	s.delay("fe3", 1.2, 2) // too little for a verdict on it
	s.withhold("fe3")
	s.node("fe3").History[usage.WaitPrefix+"claim"] = usage.Series{{}, {At: 12}, {At: 13, Value: 1000}, {At: horizon, Value: 1000}}
	tail := Summarize(&s.Record).Tail
	all, tenth := tail.Cohorts[0], tail.Cohorts[1]
	if all.Workers != 160 || all.MB != 1 || all.ShardEnd != 9 || all.SmallFiles > 2 {
		t.Errorf("all the workers: %+v", all)
	}
	if home := tenth.Homes[0]; tenth.MB != 2 || tenth.SmallFiles < 3 || home.Name != "fe3" || home.Workers != 16 || math.Abs(home.Withheld-0.5) > 0.01 {
		t.Errorf("the last tenth: %+v", tenth)
	}
	if tail.Waits[0].For != "claim" {
		t.Errorf("they waited for %+v", tail.Waits)
	}
}
