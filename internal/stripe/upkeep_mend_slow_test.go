package stripe

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

// slowUntilAvoided throttles a drive's enclosure, and reads until the map avoids it.
func (f *frontEnd) slowUntilAvoided(drive cluster.DriveID) {
	f.enclosureOf(drive).Throttle(256 * kib)
	f.rig.within(time.Minute, func() error {
		m := f.session.Map()
		if m.Avoids(drive) {
			return nil
		}
		for range 20 {
			var ops []cluster.Op
			for id := range m.Drives {
				ops = append(ops, cluster.Op{Drive: cluster.DriveID(id), Op: fabric.Op{Space: fabric.Bulk, Into: make([]byte, 32*kib)}})
			}
			f.session.Do(m, ops)
		}
		return errors.New("the enclosure is not avoided")
	})
}

// besideASlowEnclosure gives a test a closed segment that has two strips in an avoided enclosure. The
// turn for steps over that link is taken for good, so a mender that would rest gets nowhere.
func besideASlowEnclosure(t *testing.T, test func(f *frontEnd, upkeep *maintainer, seg *segment, slow stripSet)) {
	scenario(t, clustertest.Options{Enclosures: 4, Drives: 2}, func(r *rig) {
		f := r.join()
		file := f.create(2 * mib)
		r.letClose()
		seg := f.segmentOf(file)
		drive := seg.strips[0].drive
		f.slowUntilAvoided(drive)
		slow := seg.slowStrips(f.session.Map())
		if slow.count() != 2 {
			r.Fatalf("strips %b are slow", slow)
		}
		upkeep := f.newMaintainer(f)
		upkeep.stepTurn <- struct{}{}
		test(f, upkeep, seg, slow)
	})
}

func TestARebuildOverASlowLinkNeverRests(t *testing.T) {
	besideASlowEnclosure(t, func(f *frontEnd, upkeep *maintainer, seg *segment, slow stripSet) {
		quick := 0
		for slow.has(quick) {
			quick++
		}
		f.drive(seg.strips[quick].drive).Empty()
		letMapSettle()
		margin := func() int {
			h, err := f.Health(f.rig.ctx)
			f.rig.must(err)
			return h.Margin()
		}
		if margin() != 1 {
			f.rig.Fatalf("the margin is %d before the rebuild", margin())
		}
		ctx, cancel := context.WithTimeout(f.rig.ctx, time.Minute)
		defer cancel()
		f.rig.must(upkeep.restore(ctx, seg.id))
		if margin() != parityStrips {
			f.rig.Fatalf("the margin is %d after the rebuild", margin())
		}
		f.verifyAll()
	})
}

func TestAScrubLeavesASlowLinkAlone(t *testing.T) {
	besideASlowEnclosure(t, func(f *frontEnd, upkeep *maintainer, seg *segment, _ stripSet) {
		ctx, cancel := context.WithTimeout(f.rig.ctx, time.Minute)
		defer cancel()
		_, err := f.fetch(ctx, seg.id)
		f.rig.must(err)
		began := time.Now()
		f.rig.must(upkeep.scrub(ctx, seg.id))
		if took := time.Since(began); took > time.Second {
			f.rig.Errorf("it took %v of virtual time", took)
		}
	})
}
