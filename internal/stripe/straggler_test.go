package stripe

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestStripesGoOnPastAStalledDriveAndNoneIsAckedWithoutIt(t *testing.T) {
	loadScenario(t, func(r *rig, frontEnds []*frontEnd) {
		const stripes, size = maxStripesInFlight + 4, 2 * mib
		for _, e := range r.Enclosures() {
			e.SetSpeed(0)
		}
		f := frontEnds[0]
		stalled := f.drive(f.segmentOf(f.create(size)).strips[0].drive)
		var straggling, acked atomic.Int64
		f.OnStragglers(func(bytes int) { straggling.Store(int64(bytes)) })

		stalled.SetSpeed(size / 4) // Its first strip outlasts the loop.
		var writers sync.WaitGroup
		for range stripes {
			writers.Go(func() {
				f.create(size)
				acked.Add(1)
			})
			time.Sleep(minStraggle / 4)
		}
		time.Sleep(5 * minStraggle)
		if straggling.Load() <= maxStripesInFlight*size || acked.Load() > 0 {
			r.Errorf("%d MiB have reached the quick drives, and %d writes are acked", straggling.Load()/mib, acked.Load())
		}
		stalled.SetSpeed(0)
		writers.Wait()
		if straggling.Load() != 0 {
			r.Errorf("%d bytes still count as stragglers", straggling.Load())
		}
		f.verifyAll()
	})
}
