package activity

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fair"
	"shoal/internal/pace"
)

// readEveryDrive keeps asking all drives at once, as the writers of stripes do.
func readEveryDrive(s *cluster.Session) {
	for pace.Sleep(s.Context(), 5*time.Millisecond) == nil {
		m := s.Map()
		ops := make([]cluster.Op, len(m.Drives))
		for id := range ops {
			ops[id] = cluster.Op{Drive: cluster.DriveID(id), Op: fabric.Op{Verb: fabric.Read, Space: fabric.Bulk, Into: make([]byte, fabric.BulkBlock)}}
		}
		s.Do(m, ops)
	}
}

func TestOnlyAnEnclosureThatIsSlowerThanTheRestHoldsThemUp(t *testing.T) {
	for name, c := range map[string]struct {
		stuttering []int
		want       []string
	}{
		"none is slow": {},
		"one is slow":  {[]int{2}, []string{"enc2"}},
		"all are slow": {stuttering: []int{0, 1, 2, 3}},
	} {
		synctest.Test(t, func(t *testing.T) {
			world := clustertest.New(t, clustertest.Options{Seed: 1})
			for range 3 {
				session, _ := world.Join(t)
				meter := new(Meter)
				go Publish(session, meter, fair.NewScheduler(fair.Options{}), findPath)
				go meter.SampleWaits(session, func() int { return 0 })
				go readEveryDrive(session)
			}
			for _, e := range c.stuttering {
				world.Enclosure(e).Stutter(40*time.Millisecond, 10*time.Millisecond)
			}
			time.Sleep(2*Interval + Interval/2)
			r, err := Collect(t.Context(), world.Observe(t), 10)
			if err != nil || !slices.Equal(r.HoldingUp, c.want) {
				t.Errorf("%s: %v hold the others up, of %+v: %v", name, r.HoldingUp, r.Enclosures, err)
			}
		})
	}
}

func TestAFrontendHoldsOthersUpOnlyIfItIsBothBehindAndSlow(t *testing.T) {
	type load struct {
		requests uint64
		each     time.Duration
	}
	usual := load{1000, 10 * time.Millisecond}
	for name, c := range map[string]struct {
		first, others load
		holdsUp       bool
	}{
		"like the rest":            {usual, usual, false},
		"slow":                     {load{1000, 80 * time.Millisecond}, usual, true},
		"more clients, as quick":   {load{9000, 10 * time.Millisecond}, usual, false},
		"a few long transfers":     {load{2, time.Second}, usual, false},
		"the only one with a load": {load{1000, time.Second}, load{}, false},
	} {
		var summaries []*summary
		for i, l := range []load{c.first, c.others, c.others, c.others} {
			total := counts{operations: l.requests, took: time.Duration(l.requests) * l.each}
			summaries = append(summaries, &summary{span: time.Second, total: total, frontend: string(rune('a' + i))})
		}
		if got := slowFrontends(frontendRows(summaries)); slices.Equal(got, []string{"a"}) != c.holdsUp || len(got) > 1 {
			t.Errorf("%s: %v hold the others up", name, got)
		}
	}
}
