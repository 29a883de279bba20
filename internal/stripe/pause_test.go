package stripe

import (
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
)

// stall has the drives of some strips refuse all data for a while, as when their disks pause.
func (f *frontEnd) stall(strips []strip, d time.Duration) {
	for _, st := range strips {
		drive := f.drive(st.drive)
		drive.SetStalled(true)
		time.AfterFunc(d, func() { drive.SetStalled(false) })
	}
}

func TestAReadWaitsForDisksThatPause(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.create(mib)
		f.stall(f.segmentOf(file).strips[:3], 6*time.Second)
		r.must(f.verify(r.ctx, file))
	})
}

func TestAReadDoesNotWaitForDrivesThatAreLost(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.create(mib)
		f.verifyAll()
		seg := f.segmentOf(file)
		f.rot(seg, 0, 0)
		f.rot(seg, 1, 0)
		f.drive(seg.strips[2].drive).Lose()
		select {
		case err := <-start(func() error { return f.verify(r.ctx, file) }):
			if !errors.Is(err, ErrDamaged) {
				r.Errorf("with two strips bad and one lost, the read ended with %v", err)
			}
		case <-time.After(10 * time.Second):
			r.Error("the read waits for a drive that is lost")
		}
	})
}

func TestDataOnDisksThatPauseIsNotCalledDamaged(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		seg := f.segmentOf(f.create(mib))
		r.letClose()
		f.drive(seg.strips[0].drive).Empty()
		letMapSettle()

		f.stall(seg.strips[1:3], 6*time.Second)
		if err := f.newMaintainer(f).mend(r.ctx, seg.id, false); !errors.Is(err, errUndecided) {
			r.Errorf("the rebuild ended with %v", err)
		}
		if h, err := f.Health(r.ctx); err != nil || h.Damaged.Segments > 0 {
			r.Errorf("health is %+v, %v", h, err)
		}
		if problems := f.problems(); slices.ContainsFunc(problems, func(p Problem) bool { return p.Fault == Damaged }) {
			r.Errorf("the check finds %v", problems)
		}
		r.within(time.Minute, f.tending().sound)
	})
}
