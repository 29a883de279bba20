package activity

import (
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fair"
)

func client(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

func (t *table[K]) sum() counts {
	total := t.others
	for _, row := range t.rows {
		total.add(*row)
	}
	return total
}

// A client with a hundredth of the load hides among very many that send one request each.
func TestABusyClientIsFoundInACrowdAndNothingIsDropped(t *testing.T) {
	const requests = 100_000
	var m Meter
	busy := Who{Client: client(0), HasUser: true, UID: math.MaxUint32}
	for i := range requests {
		r := Request{Meter: &m, Who: busy}
		if i%100 != 99 {
			r.Who = Who{Client: client(1 + i), HasUser: true, UID: uint32(i), Key: Key{strings.Repeat("k", 120) + client(i).String(), strings.Repeat("n", 128)}}
		}
		r.End(10, 20, time.Millisecond)
		if n := len(m.tables.clients.rows); n > maxRows {
			t.Fatalf("a table has %d rows", n)
		}
	}
	sent := summary{span: time.Second}
	sent.addCounted(m.drain(), new(projectPaths))
	bulletin := sent.encode()
	got, err := decodeSummary(bulletin)
	if err != nil || len(bulletin) > cluster.MaxBulletin {
		t.Fatalf("a summary of %d bytes: %v", len(bulletin), err)
	}

	want := counts{requests, 10 * requests, 20 * requests, requests * time.Millisecond, time.Millisecond, 0}
	for _, sum := range []counts{got.total, got.tables[byClient].sum(), got.tables[byUser].sum()} {
		if sum != want {
			t.Errorf("counted %+v, want %+v", sum, want)
		}
	}
	first := busiest([]*summary{got}, byClient, 1)[0]
	if first.Name != busy.Client.String() || first.Operations != requests/100 {
		t.Errorf("the busiest is %+v", first)
	}
}

func TestALongTransferCountsAsItGoesAndOnlyOnce(t *testing.T) {
	var m Meter
	r := Request{Meter: &m}
	r.Progress(0, progressStep+1)
	if got := m.tables.total; got != (counts{written: progressStep + 1}) {
		t.Errorf("midway, counted %+v", got)
	}
	r.End(5, 2*progressStep, time.Minute)
	if got := m.tables.total; got != (counts{1, 5, 2 * progressStep, time.Minute, time.Minute, 0}) {
		t.Errorf("in the end, counted %+v", got)
	}
}

func FuzzDecodeSummary(f *testing.F) {
	s := summary{span: time.Second}
	s.tables[byKey].add(subject{"id", "name"}, counts{operations: 1})
	f.Add(s.encode())
	f.Fuzz(func(t *testing.T, bulletin []byte) {
		if got, err := decodeSummary(bulletin); err == nil {
			busiest([]*summary{got}, byKey, 1)
		}
	})
}

func near(got, want float64) bool { return math.Abs(got-want) <= want/20 }

// findPath waits for ever on all projects but one, as if their metadata were out of reach.
func findPath(ctx context.Context, project uint64) (string, error) {
	if project == 1 {
		return "/vision", nil
	}
	<-ctx.Done()
	return "", ctx.Err()
}

// One client is spread evenly over all the front-ends, and is the busiest on none.
func TestReportsAddUpAllFrontendsThroughFaults(t *testing.T) {
	const frontends = 20 // more than there are drives
	const tick = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := clustertest.New(t, clustertest.Options{Seed: 1})
		var hosts []*sim.Host
		for f := range frontends {
			session, host := c.Join(t)
			hosts = append(hosts, host)
			meter := new(Meter)
			go Publish(session, meter, fair.NewScheduler(fair.Options{}), findPath)
			go func() {
				for session.Context().Err() == nil {
					local := Request{Meter: meter, Who: Who{Client: client(1 + f), HasUser: true, UID: 7, Project: 1}}
					local.End(3<<20, 0, time.Millisecond)
					spread := Request{Meter: meter, Who: Who{Client: client(0), HasUser: true, Key: Key{"SK1", "trainer"}, Project: 2}}
					spread.End(0, 1<<20, time.Duration(1+f)*time.Second)
					select {
					case <-time.After(tick):
					case <-session.Context().Done():
					}
				}
			}()
		}
		observer := c.Observe(t)
		expect := func(when string, serving int) {
			t.Helper()
			time.Sleep(Window + 2*Interval)
			r, err := Collect(t.Context(), observer, 2)
			if err != nil || r.Frontends != serving || len(r.Missing) > 0 || len(r.Clients) != 3 || len(r.Users) != 2 || len(r.Keys) != 1 || len(r.Projects) != 2 {
				t.Fatalf("%s: got %+v, %v", when, r, err)
			}
			each := float64(serving) / tick.Seconds()
			spread, others := r.Clients[0], r.Clients[2]
			for what, holds := range map[string]bool{
				"total":          near(r.Total.Operations, 2*each) && near(r.Total.ReadBytes, each*(3<<20)),
				"busiest client": spread.Name == client(0).String() && near(spread.WrittenBytes, each*(1<<20)),
				"latency":        near(spread.MeanSeconds, float64(serving+1)/2) && spread.SlowestSeconds == float64(serving),
				"others":         others.Name == Others && near(others.Operations, each-1/tick.Seconds()),
				"users":          r.Users[0].Name == "7" && r.Users[1].Name == "0",
				"projects":       r.Projects[0].Name == "/vision" && r.Projects[1].Name == "inode 2" && near(r.Projects[1].Operations, each),
				"key":            r.Keys[0].Label == "trainer" && near(r.Keys[0].Operations, each),
			} {
				if !holds {
					t.Errorf("%s: wrong %s in %+v", when, what, r)
				}
			}
		}
		expect("at first", frontends)
		c.Enclosure(0).Kill()
		expect("without an enclosure", frontends)
		hosts[frontends-1].Kill()
		expect("without a front-end", frontends-1)

		c.Join(t) // It publishes nothing, in the place that the dead one had.
		if r, err := Collect(t.Context(), observer, 2); err != nil || r.Frontends != frontends-1 || len(r.Missing) != 1 {
			t.Errorf("with a silent front-end: got %+v, %v", r, err)
		}
	})
}

// The clients are many enough, in the second case, to keep their table full.
func BenchmarkCountARequest(b *testing.B) {
	for name, clients := range map[string]int{"50 clients": 50, "4000 clients": 4000} {
		b.Run(name, func(b *testing.B) {
			var m Meter
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					r := Request{Meter: &m, Who: Who{Client: client(rand.IntN(clients)), HasUser: true, UID: 1000, Key: Key{"SKABCDEFGHIJKLMNOPQR", "trainer"}}}
					r.End(100<<10, 0, time.Millisecond)
				}
			})
		})
	}
}
