package stripe

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

// roomy has segments that hold dozens of stripes.
var roomy = clustertest.Options{Drives: 2, DriveSize: 64 << 30}

func TestStripesGoOnPastAStalledDriveAndNoneIsAckedWithoutAllItsStrips(t *testing.T) {
	scenario(t, roomy, func(r *rig) {
		const stripes, size = maxStripesInFlight + 4, 2 * mib
		f := r.join()
		seg := f.segmentOf(f.create(size))
		stalled := f.drive(seg.strips[0].drive)
		var straggling, acked atomic.Int64
		f.OnStragglers(func(bytes int) { straggling.Store(int64(bytes)) })

		stalled.SetSpeed(size / 16) // Its first strip outlasts the test.
		began := time.Now()
		var writers sync.WaitGroup
		for range stripes {
			writers.Go(func() {
				f.create(size)
				acked.Add(1)
			})
			time.Sleep(minLateness / stripes / 2)
		}
		time.Sleep(3 * minLateness)
		if straggling.Load() <= maxStripesInFlight*size || acked.Load() > 0 {
			r.Errorf("%d MiB have reached the quick drives, and %d writes are acked", straggling.Load()/mib, acked.Load())
		}
		writers.Wait()
		if took := time.Since(began); took > time.Second {
			r.Errorf("the writes took %v", took)
		}
		if straggling.Load() != 0 {
			r.Errorf("%d bytes still count as stragglers", straggling.Load())
		}
		stalled.SetSpeed(0)
		f.drive(seg.strips[1].drive).Empty()
		f.drive(seg.strips[2].drive).Empty()
		f.verifyAll()
	})
}

func TestTheGateDoesNotStretchForStripesThatCannotSkip(t *testing.T) {
	o := roomy
	o.Without = withoutColumns.Without
	scenario(t, o, func(r *rig) {
		f := r.join()
		f.drive(f.segmentOf(f.create(mib)).strips[0].drive).SetSpeed(mib / 3)
		var stretch atomic.Int64
		f.OnStragglers(func(bytes int) { stretch.Add(int64(bytes)) })
		began := time.Now()
		f.create(mib)
		if took := time.Since(began); took < 2*minLateness || stretch.Load() > 0 {
			r.Errorf("a stripe that took %v stretched the gate by %d bytes", took, stretch.Load())
		}
	})
}

func TestWritesThatAreGivenUpDoNotPileUpBehindASlowDrive(t *testing.T) {
	scenario(t, roomy, func(r *rig) {
		const size = 2 * mib
		f := r.join()
		stalled := f.drive(f.segmentOf(f.create(size)).strips[0].drive)
		stalled.SetSpeed(size / 64) // Its first strip outlasts the loop.
		defer stalled.SetSpeed(0)
		for range 2 * maxStripesInFlight {
			ctx, cancel := context.WithTimeout(r.ctx, 25*time.Millisecond)
			w, err := f.Write(ctx, 1, 0, make([]byte, size))
			cancel()
			w.Done()
			if err != nil && !errors.Is(err, context.DeadlineExceeded) {
				r.Fatalf("a write to the stalled drive: %v", err)
			}
		}
		f.large.backlogs.mu.Lock()
		defer f.large.backlogs.mu.Unlock()
		for i := range f.large.backlogs.links {
			if strips := len(f.large.backlogs.links[i].strips); strips > maxStripesInFlight {
				r.Errorf("%d stripes are kept for writers that have left", strips)
			}
		}
	})
}

func TestASilentDriveIsSkippedUntilThereIsANewSegment(t *testing.T) {
	scenario(t, roomy, func(r *rig) {
		f := r.join()
		seg := f.segmentOf(f.create(mib))
		m, victim := f.session.Map(), seg.strips[0].drive
		silent := *m
		silent.Drives = slices.Clone(m.Drives)
		silent.Drives[victim].State = cluster.Silent
		f.large.mu.Lock()
		defer f.large.mu.Unlock()
		open := f.large.open[0]
		if c := f.large.chooseColumns(&silent, open); !open.writable(&silent) || c.skipped != 1 {
			r.Errorf("the next stripe would skip %b", c.skipped)
		}
	})
}
