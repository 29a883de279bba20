package stripe

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
)

func TestStripesGoOnPastAStalledDriveAndNoneIsAckedWithoutIt(t *testing.T) {
	scenario(t, clustertest.Options{Drives: 2, DriveSize: 64 << 30}, func(r *rig) {
		const stripes, size = maxStripesInFlight + 4, 2 * mib
		f := r.join()
		f.host.SetOvertaken(true)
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

func TestTheGateDoesNotStretchForABacklogThatNothingPasses(t *testing.T) {
	scenario(t, clustertest.Options{Drives: 2, DriveSize: 64 << 30}, func(r *rig) {
		f := r.join()
		f.drive(f.segmentOf(f.create(mib)).strips[0].drive).SetSpeed(mib)
		var reports, stretch atomic.Int64
		f.OnStragglers(func(bytes int) {
			reports.Add(1)
			stretch.Add(int64(bytes))
		})
		f.create(mib)
		if reports.Load() == 0 || stretch.Load() > 0 {
			r.Errorf("%d reports of stragglers stretched the gate by %d bytes", reports.Load(), stretch.Load())
		}
	})
}

func TestWritesThatAreGivenUpDoNotPileUpBehindASlowDrive(t *testing.T) {
	scenario(t, clustertest.Options{Drives: 2, DriveSize: 64 << 30}, func(r *rig) {
		const size = 2 * mib
		f := r.join()
		stalled := f.drive(f.segmentOf(f.create(size)).strips[0].drive)
		stalled.SetSpeed(size / 16) // Its first strip outlasts the loop.
		defer stalled.SetSpeed(0)
		for range 2 * maxStripesInFlight {
			ctx, cancel := context.WithTimeout(r.Context(), minStraggle+minStraggle/4)
			_, err := f.Write(ctx, 1, 0, make([]byte, size))
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) {
				r.Fatalf("a write to the stalled drive: %v", err)
			}
		}
		f.large.mu.Lock()
		defer f.large.mu.Unlock()
		if stripes := len(f.large.inFlight); stripes > maxStripesInFlight {
			r.Errorf("%d stripes are kept for writers that have left", stripes)
		}
	})
}
