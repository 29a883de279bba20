package crowd

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/test/replay"
	"shoal/test/stack"
)

var (
	seed     = flag.Uint64("seed", 0, "of the simulated cluster")
	replayed = flag.Bool("replayed", false, "this process is the copy in which a test repeats exactly")
)

// replayMemoryGiB is far more than a crowd holds, so that only collectWhileIdle collects.
const replayMemoryGiB = 24

// runExactly is stack.Run for a test that holds counters to limits. The test runs in
// a process where it repeats, so its verdict does not depend on the scheduler. Each of
// several functions gets a new cluster.
func runExactly(t *testing.T, tests ...func(*stack.World)) {
	runExactlyOn(t, options(t), 2*time.Second, tests...)
}

// runExactlyOn is runExactly for any cluster. It collects the garbage once in each period of virtual time.
func runExactlyOn(t *testing.T, o clustertest.Options, period time.Duration, tests ...func(*stack.World)) {
	if *replayed {
		for _, test := range tests {
			stack.Run(t, o, func(w *stack.World) {
				ctx, cancel := context.WithCancel(w.Context())
				defer cancel()
				go collectWhileIdle(ctx, period)
				test(w)
			})
		}
		return
	}
	t.Parallel()
	binary, err := replay.Build(t)
	if err != nil {
		t.Fatal(err)
	}
	flags := []string{"-replayed"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			flags = append(flags, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	log, err := binary.Run(t.Context(), t.Name(), replayMemoryGiB, flags...)
	t.Log("\n" + strings.Join(log, "\n"))
	if err != nil {
		t.Fatalf("%v; to replay it: SHOAL_TESTS=full go test ./test/crowd -v -run %s -cycle -seed %d", err, t.Name(), *seed)
	}
}

// collectWhileIdle stands in for the collector, since a crowd makes too much garbage
// to do without. It collects only while every other goroutine waits for the virtual
// clock, so it cannot change their order.
func collectWhileIdle(ctx context.Context, period time.Duration) {
	for ctx.Err() == nil {
		time.Sleep(period)
		synctest.Wait()
		runtime.GC()
	}
}
