package crowd

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/test/stack"
)

// TestCheckpointsWithChangeMarks is the worst case for the marks: a snapshot comes before each checkpoint, so every
// mark is written anew. Both clusters have the snapshots. The bill includes the narrowing of the last checkpoint's marks.
//
//	SHOAL_TESTS=full go test ./test/crowd -v -run WithChangeMarks -cycle -timeout 1h
func TestCheckpointsWithChangeMarks(t *testing.T) {
	if !*runCycle {
		t.Skip("needs -cycle")
	}
	work := func(j *job) {
		// Sessions make leaves for their marks once, after the first snapshot.
		_, err := j.all[0].CreateSnapshot(j.Context(), j.top, "first")
		j.Must(err)
		time.Sleep(*forming)
		for round := range *rounds {
			before := j.counters()
			_, err := j.all[0].CreateSnapshot(j.Context(), j.top, fmt.Sprint(round))
			j.Must(err)
			time.Sleep(time.Second)
			for name, growth := range j.counters().since(before) {
				j.spent[name] += growth
			}
			dir := j.newDir(round)
			j.bill(func() time.Duration { return j.save(round, dir) })
		}
	}
	without, with := counters{}, counters{}
	var worlds []func(*stack.World)
	for pair := range *pairs {
		worlds = append(worlds, func(w *stack.World) { work(startJob(w, true, without)) })
		worlds = append(worlds, func(w *stack.World) {
			j := startJob(w, true, with)
			_, err := j.all[0].Session.Apply(w.Context(), cluster.EnableFeatures())
			w.Must(err)
			work(j)
			*seed++
			if pair == *pairs-1 {
				judgeBills(w, "change marks", without, with, allowedGrowth)
			}
		})
	}
	o := options(t)
	o.Without = []cluster.Feature{cluster.ChangeMarks}
	runExactlyOn(t, o, 2*time.Second, worlds...)
}
