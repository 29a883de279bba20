package costs

import (
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
)

var stormFrontends = flag.Int("storm", 0, "simulate a storm of creates in one directory, through this many front-ends")

// TestStorm shows what contention alone costs, since no CPU limits virtual time.
func TestStorm(t *testing.T) {
	const writers, files = 2000, 60_000
	if *stormFrontends == 0 {
		t.Skip("needs -storm")
	}
	stack.Run(t, clustertest.Options{DriveSize: 4 << 30, Latency: 250 * time.Microsecond}, func(w *stack.World) {
		frontends := make([]*stack.Frontend, *stormFrontends)
		for i := range frontends {
			var err error
			frontends[i], err = w.StartOn(w.Context(), w.NewHost(), 64*mib)
			w.Must(err)
		}
		var next atomic.Uint64
		var running sync.WaitGroup
		start := time.Now()
		for i := range writers {
			running.Go(func() {
				for n := next.Add(1); n <= files; n = next.Add(1) {
					_, _, err := frontends[i%len(frontends)].Create(w.Context(), fs.Caller{OpID: n}, fs.Root, fmt.Sprintf("file-%08d", n), fs.Spec{Kind: fs.Regular})
					if err != nil {
						w.Error(err)
					}
				}
			})
		}
		running.Wait()
		families, err := prometheus.DefaultGatherer.Gather()
		w.Must(err)
		count := make(map[string]float64)
		for _, family := range families {
			count[family.GetName()] = family.Metric[0].GetCounter().GetValue()
		}
		swaps := count["shoal_cell_swaps_total"]
		w.Logf("%.0f creates a second, %.2f swaps each, %.1f%% of them lost",
			files/time.Since(start).Seconds(), swaps/files, 100*count["shoal_cell_conflicts_total"]/swaps)
	})
}
