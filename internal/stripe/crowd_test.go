package stripe

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
)

// Every session claims at once, well within its own share of the zones.
func TestACrowdClaimsZones(t *testing.T) {
	if !*wide {
		t.Skip("a measurement, which needs -wide")
	}
	const sessions, claims, segmentsEach = 80, 4, 2
	o := clustertest.Options{Enclosures: 24, DriveSize: 7 << 30, Latency: 5 * time.Millisecond}
	scenario(t, o, func(r *rig) {
		crowd := make([]*frontEnd, sessions)
		for i := range crowd {
			crowd[i] = r.join()
		}
		time.Sleep(3 * time.Second)
		var mu sync.Mutex
		var waits []time.Duration
		var claimers sync.WaitGroup
		start := time.Now()
		for _, f := range crowd {
			claimers.Go(func() {
				for range claims {
					began, err := time.Now(), errTaken
					for errors.Is(err, errTaken) {
						_, err = f.large.openSegments(r.ctx, f.session.Map(), segmentsEach)
					}
					if err != nil {
						r.Error(err)
					}
					mu.Lock()
					waits = append(waits, time.Since(began))
					mu.Unlock()
				}
			})
		}
		claimers.Wait()
		slices.Sort(waits)
		r.Logf("%v in all; a claim's median %v, slowest %v; %.0f%% free", time.Since(start), waits[len(waits)/2], waits[len(waits)-1], 100*crowd[0].space.freeShare(crowd[0].session.Map(), 0, bulk))
	})
}
