package crowd

// These tests have each writer save its small files one after another, beside an enclosure that answers late.
// See journal/design/stalling-enclosures.md.
//
//	SHOAL_TESTS=full go test ./test/crowd -v -run SmallFilesBeside -cycle -frontends 20

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// saveBeside has another enclosure ail in each round, and holds the middle round to a multiple of a calm one.
func saveBeside(t *testing.T, mostTimesCalm time.Duration, ail, cure func(*sim.Enclosure)) {
	const files, rounds, rest = 8, 5, 4 * time.Second
	if !*runCycle {
		t.Skip("needs -cycle")
	}
	o := options(t)
	o.Enclosures, o.BufferSize = latencyEnclosures, 256<<20
	o.Prices, o.Latency = nil, 3*time.Millisecond // A world with prices cannot stutter.
	runExactlyOn(t, o, 500*time.Millisecond, func(w *stack.World) {
		c := gather(w)
		c.startUpkeep()
		time.Sleep(2 * *forming)
		calm := c.fill(files, c.overNFS(c.mkdir(fs.Root, "calm")))
		var times []time.Duration
		for round := range rounds {
			e := w.Enclosure((5 + 7*round + int(*seed)) % latencyEnclosures)
			dir := c.mkdir(fs.Root, fmt.Sprint("round", round))
			time.Sleep(rest)
			ail(e)
			times = append(times, c.fill(files, c.overNFS(dir)).Round(10*time.Millisecond))
			cure(e)
		}
		c.Logf("calm: %v; otherwise: %v", calm.Round(10*time.Millisecond), times)
		slices.Sort(times)
		c.holdTo("the middle round", times[rounds/2], mostTimesCalm*calm)
	})
}

func TestSmallFilesBesideAStutteringEnclosure(t *testing.T) {
	saveBeside(t, 3, func(e *sim.Enclosure) { e.Stutter(450*time.Millisecond, 50*time.Millisecond) }, func(e *sim.Enclosure) { e.Stutter(0, 0) })
}

func TestSmallFilesBesideAnEnclosureWithSlowSyncs(t *testing.T) {
	saveBeside(t, 4, func(e *sim.Enclosure) { e.DelaySyncs(300 * time.Millisecond) }, func(e *sim.Enclosure) { e.DelaySyncs(0) })
}
