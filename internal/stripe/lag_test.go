package stripe

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

var wide = flag.Bool("wide", false, "run the tests of lag on 24 enclosures, with 16 front-ends")

// Drives are slow in these tests, so that seconds take few bytes.
const usualSpeed, crawl = 2 * mib, 100 * kib

func lagScenario(t *testing.T, test func(r *rig, frontEnds []*frontEnd)) {
	o, frontEnds := clustertest.Options{}, make([]*frontEnd, 2)
	if *wide {
		o.Enclosures, frontEnds = 24, make([]*frontEnd, 16)
	}
	scenario(t, o, func(r *rig) {
		for _, e := range r.Enclosures() {
			e.SetSpeed(usualSpeed)
		}
		for i := range frontEnds {
			frontEnds[i] = r.join()
		}
		test(r, frontEnds)
	})
}

// keepWriting returns how many files the front-ends stored in the given time.
func keepWriting(r *rig, frontEnds []*frontEnd, d time.Duration) int64 {
	var writers sync.WaitGroup
	var stored atomic.Int64
	end := time.Now().Add(d)
	for _, f := range frontEnds {
		for range maxStripesInFlight {
			writers.Go(func() {
				for time.Now().Before(end) {
					if _, err := f.tryCreate(64 * kib); err != nil {
						r.Error(err)
						return
					} else if time.Now().Before(end) {
						stored.Add(1)
					}
				}
			})
		}
	}
	writers.Wait()
	return stored.Load()
}

func TestWritesSteerRoundASlowEnclosure(t *testing.T) {
	lagScenario(t, func(r *rig, frontEnds []*frontEnd) {
		const spell = 6 * time.Second
		healthy := keepWriting(r, frontEnds, spell/3) * 3
		r.Enclosure(1).SetSpeed(crawl)
		slowed := keepWriting(r, frontEnds, spell)
		r.Logf("in %v: %d files when healthy, %d with a slow enclosure", spell, healthy, slowed)
		if slowed < healthy/4 {
			r.Error("the slow enclosure set the pace")
		}

		r.Enclosure(1).SetSpeed(usualSpeed)
		time.Sleep(2 * maxAvoidance)
		f := frontEnds[0]
		if seg := f.segmentOf(f.create(mib)); len(seg.strips) != fullWidth(f.session.Map(), bulk) {
			r.Errorf("stripes are still %d wide", len(seg.strips))
		}
		for _, e := range r.Enclosures() {
			e.SetSpeed(0)
		}
		r.letClose()
		r.must(f.sound())
		r.Enclosure(2).Kill()
		f.verifyAll()
	})
}

// One drive is a little slower than the rest, and so has the longest queue.
func TestOverloadIsNotLag(t *testing.T) {
	lagScenario(t, func(r *rig, frontEnds []*frontEnd) {
		keepWriting(r, frontEnds, time.Second)
		for _, e := range r.Enclosures() {
			e.SetSpeed(usualSpeed / 20)
		}
		r.Enclosure(1).Drive(0).SetSpeed(usualSpeed / 40)
		done := start(func() error { keepWriting(r, frontEnds, 10*time.Second); return nil })
		avoided := make(slowDrives)
		for len(done) == 0 {
			time.Sleep(lagInterval)
			for _, f := range frontEnds {
				maps.Copy(avoided, f.lag.slowDrives())
			}
		}
		if len(avoided) > 0 {
			r.Errorf("drives %v were taken to lag", slices.Sorted(maps.Keys(avoided)))
		}
	})
}

func TestTheReturnOfOneOfManyEnclosuresClosesNoBegunSegment(t *testing.T) {
	scenario(t, clustertest.Options{Enclosures: 8}, func(r *rig) {
		f := r.join()
		slow := make(slowDrives)
		for _, d := range f.session.Map().DrivesOf(1) {
			slow[d] = true
		}
		f.lag.current.Store(&slow)
		f.large.steer(slow)
		narrow := f.segmentOf(f.create(64 * kib))
		if len(narrow.strips) == fullWidth(f.session.Map(), bulk) {
			r.Fatal("the slow enclosure was not left out")
		}
		f.lag.current.Store(new(slowDrives))
		time.Sleep(idleTime)
		if next := f.segmentOf(f.create(64 * kib)); next.id != narrow.id {
			r.Error("a segment was closed while nearly empty")
		}
	})
}

func TestSlowDrivesAreUsedIfProtectionNeedsThem(t *testing.T) {
	scenario(t, clustertest.Options{Enclosures: 3}, func(r *rig) {
		f := r.join()
		seg, slow := f.segmentOf(f.create(mib)), make(slowDrives)
		for d, drive := range f.session.Map().Drives {
			slow[cluster.DriveID(d)] = drive.Enclosure > 0
		}
		f.lag.current.Store(&slow)
		f.large.steer(slow)
		if next := f.segmentOf(f.create(64 * kib)); next.id != seg.id {
			r.Error("a segment was given up, though no better could be had")
		}
		for _, file := range f.createMany(8, mib) {
			if width := len(f.segmentOf(file).strips); width != len(seg.strips) {
				r.Errorf("a stripe is %d wide", width)
			}
		}
		f.verifyAll()
	})
}

func TestReadsDecodeRoundASlowEnclosure(t *testing.T) {
	lagScenario(t, func(r *rig, frontEnds []*frontEnd) {
		f := frontEnds[0]
		file := f.create(200 * kib)
		seg := f.segmentOf(file)
		slow := f.enclosureOf(seg.strips[0].drive)
		slow.SetSpeed(crawl / 4)
		timeRead := func() time.Duration {
			began := time.Now()
			r.must(f.verify(r.ctx, file))
			return time.Since(began)
		}
		first := timeRead()
		if later := max(timeRead(), timeRead()); later > first/10 {
			r.Errorf("the first read took %v, and a later one %v", first, later)
		}

		// With too few other strips, the slow drive's are worth waiting for.
		quick := slices.DeleteFunc([]int{1, 2, 3, 4, 5, 6}, func(i int) bool { return f.enclosureOf(seg.strips[i].drive) == slow })
		f.rot(seg, quick[0], 0)
		f.rot(seg, quick[1], 0)
		timeRead()
	})
}

func TestRecalledWritesDoNotReachTheDisk(t *testing.T) {
	lagScenario(t, func(r *rig, frontEnds []*frontEnd) {
		f := frontEnds[0]
		slow := f.segmentOf(f.create(mib)).strips[0].drive
		f.drive(slow).SetSpeed(crawl)
		f.createMany(maxStripesInFlight, 2*mib)
		time.Sleep(5 * time.Second) // for the strip that the disk had begun
		enclosure := f.session.Map().Drives[slow].Enclosure
		before := f.session.Efforts(r.ctx, enclosure)[slow]
		if time.Sleep(time.Second); f.session.Efforts(r.ctx, enclosure)[slow] != before {
			r.Error("the slow drive is still working through stripes that were given up")
		}
	})
}

func TestASlowDriveIsFoundAmongManyEnclosuresWithFewProbes(t *testing.T) {
	for _, window := range []int{minLagWindow, lagWindow} {
		t.Run(fmt.Sprint(window), func(t *testing.T) { findASlowDrive(t, lagTurns*window, window) })
	}
}

func findASlowDrive(t *testing.T, enclosures, window int) {
	scenario(t, clustertest.Options{Enclosures: enclosures, Drives: 1}, func(r *rig) {
		for _, e := range r.Enclosures() {
			e.SetSpeed(usualSpeed)
		}
		r.join() // The first session probes more than the others.
		f := r.join()
		keepWriting(r, []*frontEnd{f}, time.Second)
		slow := f.segmentOf(f.create(64 * kib)).strips[0].drive
		time.Sleep(time.Second)

		count := func(work func()) int64 {
			before := f.host.Stats().Probes
			work()
			return f.host.Stats().Probes - before
		}
		const spell = 6 * time.Second
		idle := count(func() { time.Sleep(spell) })
		f.drive(slow).SetSpeed(crawl / 4)
		done := start(func() error { keepWriting(r, []*frontEnd{f}, spell); return nil })
		defer func() { <-done }()
		busy := count(func() { time.Sleep(spell) })
		if !f.lag.slowDrives()[slow] {
			r.Errorf("drive %d is not among the slow drives, %v", slow, f.lag.slowDrives())
		}
		if each := (busy - idle) / int64(spell/lagInterval); each > int64(window)*3/2 {
			r.Errorf("a sample takes %d probes", each)
		}
	})
}
