package restart

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// The bad sectors fall on pages, marks, generations, beats and the map alike.
func TestTwoMoreDrivesCanBeLostOnceBadSectorsHaveBeenMended(t *testing.T) {
	seeds := uint64(6)
	if testtier.Quick() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed+1), func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: seed + 1}, func(w *stack.World) {
				f := w.Start().WithUpkeep()
				store(w, f, "before", 1)
				drives := rand.New(rand.NewPCG(seed, 0)).Perm(3 * len(w.Enclosures()))
				for _, n := range drives[:2] {
					w.Enclosure(n/3).Drive(n%3).WearOut(fabric.Fast, 100)
					w.Enclosure(n/3).Drive(n%3).WearOut(fabric.Bulk, 20)
				}
				store(w, f, "after", 1)
				time.Sleep(2 * time.Minute) // for the scrub
				w.Within(time.Minute, func() error { return trusted(w, f) })

				for _, n := range drives[2:4] {
					w.Enclosure(n / 3).Drive(n % 3).Empty()
				}
				time.Sleep(5 * time.Second)
				w.Within(2*time.Minute, f.Swept)
			})
		})
	}
}
