package stripe

import (
	"context"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/pace"
)

// timeRebuild empties a drive beside some readers, and returns how long its strips take to be rebuilt.
func timeRebuild(t *testing.T, readers int, pause time.Duration) (took time.Duration) {
	o := clustertest.Options{Drives: 2, DriveSize: 48 * mib, BufferSize: 6 * mib, Latency: time.Millisecond}
	inBubble(t, o, func(r *rig) {
		f := r.join()
		sample := f.create(smallWrite)
		f.createMany(100, mib)
		r.letClose()
		f.drive(0).Empty()
		letMapSettle()

		ctx, stop := context.WithCancel(r.ctx)
		defer stop()
		for range readers {
			r.upkeep.Go(func() {
				for pace.Sleep(ctx, pause) == nil {
					if err := f.verify(ctx, sample); err != nil && ctx.Err() == nil {
						r.Error(err)
					}
				}
			})
		}
		began := time.Now()
		_, _, err := f.newMaintainer(f).rebuild(r.ctx, f.session.Map())
		took = time.Since(began)
		r.must(err)
		stop()
		r.must(f.sound())
	})
	return took
}

func TestARebuildIgnoresATrickleOfReadsAndYieldsToACrowd(t *testing.T) {
	t.Parallel()
	alone, beside, among := timeRebuild(t, 0, 0), timeRebuild(t, 1, 20*time.Millisecond), timeRebuild(t, 4, 0)
	t.Logf("it took %v alone, %v beside a trickle, and %v among a crowd", alone, beside, among)
	if beside > 2*alone || among < 3*alone { // Chance moves each by a sixth, and any rest for the trickle would triple it.
		t.Fail()
	}
}

func TestOnlyAWholeLargeEnclosureIsGivenTimeToReboot(t *testing.T) {
	const zoneSize, drivesEach = 1 << 30, 2
	now := time.Now()
	for name, c := range map[string]struct {
		zones     uint32 // of each drive
		silent    []int
		since     time.Duration
		isEmptied bool // another enclosure's drive
		waits     bool
	}{
		"a reboot":               {zones: 14_000, silent: []int{0, 1}, since: 9 * time.Minute, waits: true},
		"too long":               {zones: 14_000, silent: []int{0, 1}, since: maxRebootPatience},
		"a small enclosure":      {zones: 100, silent: []int{0, 1}, since: silenceLimit},
		"one drive":              {zones: 14_000, silent: []int{0}, since: silenceLimit},
		"two enclosures":         {zones: 14_000, silent: []int{0, 1, 2, 3}, since: silenceLimit},
		"another strip is blank": {zones: 14_000, silent: []int{0, 1}, since: silenceLimit, isEmptied: true},
	} {
		m := &cluster.Map{Layout: cluster.Layout{BulkZoneSize: zoneSize}}
		seg := &segment{state: closed, written: 1}
		for d := range 4 * drivesEach {
			m.Drives = append(m.Drives, cluster.Drive{Enclosure: cluster.EnclosureID(d / drivesEach), State: cluster.Up, BulkZones: c.zones})
			if d%drivesEach == 0 {
				seg.strips = append(seg.strips, strip{place: place{drive: cluster.DriveID(d)}, verified: 1})
			}
		}
		for _, d := range c.silent {
			m.Drives[d].State = cluster.Silent
			m.Drives[d].Since = now.Add(-c.since)
		}
		if c.isEmptied {
			m.Drives[3*drivesEach].Blanked = 2
		}
		if d := seg.diagnose(m, now); d.leaving.has(0) == c.waits || d.margin() == parityStrips {
			t.Errorf("%s: the diagnosis is %+v", name, d)
		}
	}
}
