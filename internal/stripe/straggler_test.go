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
				for _, p := range r.model.pieces(f.create(size)) {
					if p.Ref.Segment != seg.id || !stripSet(p.Ref.Skipped).has(0) {
						r.Errorf("%+v is acked, and does not skip the stalled drive", p.Ref)
					}
				}
				acked.Add(1)
			})
			time.Sleep(minLateness / stripes / 2)
		}
		time.Sleep(minLateness) // No stripe is overdue yet.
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

func TestTheGateStretchesSoonOnlyWhileMostLinksAreIdle(t *testing.T) {
	for name, c := range map[string]struct {
		usual, slowest time.Duration
		stretches      bool
	}{
		"idle":   {0, minLateness / 2, true},
		"queued": {4 * minLateness, 7 * minLateness, false},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, roomy, func(r *rig) {
				f := r.join()
				f.create(mib)
				for _, e := range r.Enclosures() {
					e.Detour(c.usual, c.usual)
				}
				r.Enclosure(0).Detour(c.slowest, c.slowest)
				var stretched atomic.Bool
				f.OnStragglers(func(bytes int) {
					if bytes == 0 {
						return
					}
					if awaited, _ := f.large.backlogs.awaited(f.large.inFlight[0]); awaited != 0 {
						stretched.Store(true)
					}
				})
				f.create(mib)
				if stretched.Load() != c.stretches {
					r.Errorf("the gate stretched for a strip: %v", stretched.Load())
				}
			})
		})
	}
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
