package stripe

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/test/testtier"
)

// Each of 80 front-ends has two or three stripes in flight, and so learns little from its own strips. A single
// strip from each is already seconds of work for the slowest enclosures. Stripes that used them all would get 30%.
func TestACrowdWithFewStripesEachKeepsRaggedEnclosuresBusy(t *testing.T) {
	testtier.Long(t)
	const enclosures, speed = 24, 4 * mib
	for name, c := range map[string]struct {
		slow                 []float64
		leastShare, mostHole float64
	}{
		"steady": {nil, 0.8, 0.05},
		"ragged": {[]float64{0.25, 0.25, 0.25, 0.6, 0.6, 0.6, 0.6, 0.6}, 0.6, 0.35},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, clustertest.Options{Enclosures: enclosures, Drives: 1, DriveSize: 4 << 30}, func(r *rig) {
				frontEnds := make([]*frontEnd, 80)
				for i := range frontEnds {
					frontEnds[i] = r.join()
					frontEnds[i].large.keepStock()
				}
				time.Sleep(time.Second)
				roofline := 0.0
				for i, e := range rand.New(rand.NewPCG(1, 2)).Perm(enclosures) {
					level := 1.0
					if i < len(c.slow) {
						level = c.slow[i]
					}
					r.Enclosure(e).ThrottleInbound(int64(level * speed))
					roofline += level * speed * (enclosures - parityStrips) / enclosures
				}
				rate, holes := measureWrites(r, frontEnds, 5*time.Second)
				r.Logf("%.0f%% of the roofline, with %.1f%% more space", 100*rate/roofline, 100*holes)
				if rate < c.leastShare*roofline || holes > c.mostHole {
					r.Fail()
				}
			})
		})
	}
}

// measureWrites returns the bytes a second that some writers store, and the holes for each byte. The simulated
// fabric has no window, so their first stripes hold up the metadata for seconds. It does not count that time.
func measureWrites(r *rig, frontEnds []*frontEnd, spell time.Duration) (rate, holes float64) {
	const writersEach, size, warmUp = 3, 350 * kib, 5 * time.Second
	var writers sync.WaitGroup
	var stored, skipped atomic.Int64
	began, data := time.Now(), make([]byte, size)
	for _, f := range frontEnds {
		for range writersEach {
			writers.Go(func() {
				for time.Since(began) < warmUp+spell {
					w, err := f.Write(r.ctx, r.lastFile.Add(1), 0, data)
					if err != nil {
						r.Error(err)
						return
					}
					w.Done()
					if at := time.Since(began); at < warmUp || at > warmUp+spell {
						continue
					}
					columns := stripSet(w.Pieces[0].Ref.Skipped).count()
					stored.Add(size)
					skipped.Add(int64(size * columns / (maxWidth - columns)))
				}
			})
		}
	}
	writers.Wait()
	return float64(stored.Load()) / spell.Seconds(), float64(skipped.Load()) / float64(stored.Load())
}
