package txn_test

import (
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/test/stack"
)

func TestUpkeepDoesNotRestForTheLengthOfAnOutage(t *testing.T) {
	const outage, restPerWork = 30 * time.Second, 4
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 4}, func(w *stack.World) {
		foreground := join(w).Foreground()
		time.Sleep(time.Minute)
		foreground.Begin()
		defer foreground.End()
		var ended time.Time
		foreground.Yielding(w.Context(), restPerWork, func() {
			for e := range 4 {
				w.Enclosure(e).Freeze()
				defer w.Enclosure(e).Thaw()
			}
			time.Sleep(outage)
			ended = time.Now()
		})
		if rest := time.Since(ended); rest <= 0 || rest > outage {
			w.Errorf("it has rested for %v", rest)
		}
	})
}
