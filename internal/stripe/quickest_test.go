package stripe

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/parallel"
)

// flattening has the front-end lay its writes as if enclosures were uneven.
func (f *frontEnd) flattening() *frontEnd {
	f.large.mu.Lock()
	defer f.large.mu.Unlock()
	f.large.meanSkips = 1e9
	return f
}

// isFlat reports whether a piece has its stripe to itself.
func (f *frontEnd) isFlat(p Piece) bool {
	rowBytes := f.segmentOf(p.File).columnsOf(p.Ref).rowBytes()
	return p.Ref.Offset == 0 && int(p.Ref.Rows) == divideUp(int(p.Ref.Length), rowBytes)
}

func TestFlatStripesShareBatchesWithOtherWritesAndOutliveTwoDrives(t *testing.T) {
	scenario(t, clustertest.Options{Enclosures: 8, Drives: 2}, func(r *rig) {
		f := r.join().skipping().flattening().tending()
		dice := rand.New(rand.NewPCG(1, 2))
		sizes := make([]int, 80)
		for i := range sizes {
			sizes[i] = []int{flatSize, flatSize, smallWrite + dice.IntN(2*flatSize)}[dice.IntN(3)]
		}
		r.must(parallel.Each(sizes, 32, func(size int) error {
			_, err := f.tryCreate(size)
			return err
		}))
		flat := 0
		for _, file := range f.model.files() {
			if p := f.model.pieces(file)[0]; p.Ref.Length == flatSize && f.isFlat(p) {
				flat++
			}
		}
		if flat < len(sizes)/2 {
			r.Errorf("%d of %d writes have flat stripes", flat, len(sizes))
		}
		r.letClose()
		r.must(f.sound())
		for _, pair := range [][2]int{{0, 1}, {2, 3}} {
			seg := f.segmentOf(1)
			f.drive(seg.strips[pair[0]].drive).Empty()
			f.drive(seg.strips[pair[1]].drive).Empty()
			f.verifyAll()
			letMapSettle()
			r.within(time.Minute, f.sound)
		}
	})
}

func TestEvenEnclosuresGetTallStripes(t *testing.T) {
	scenario(t, roomy, func(r *rig) {
		f := r.join()
		flat := 0
		for _, file := range f.createMany(64, flatSize) {
			if f.isFlat(f.model.pieces(file)[0]) {
				flat++
			}
		}
		if flat > maxThinInFlight+1 { // The first writes find nobody to share with.
			r.Errorf("%d writes have stripes to themselves", flat)
		}
	})
}

// readOverAndOver has readers check files for a while, and returns the bytes that they were served.
func (f *frontEnd) readOverAndOver(files []uint64, readers int, spell time.Duration) int64 {
	var all sync.WaitGroup
	var next, served atomic.Int64
	began := time.Now()
	for range readers {
		all.Go(func() {
			for time.Since(began) < spell {
				file := files[int(next.Add(1))%len(files)]
				if err := f.verify(f.rig.ctx, file); err != nil {
					f.rig.Error(err)
					return
				}
				served.Add(int64(f.model.pieces(file)[0].Ref.Length))
			}
		})
	}
	all.Wait()
	return served.Load()
}

var twentyFour = clustertest.Options{Enclosures: maxWidth, Drives: 1, DriveSize: 4 << 30}

func TestReadsOfFlatStripesLeaveOutTheSlowestEnclosures(t *testing.T) {
	const speed = 20 * mib
	for name, c := range map[string]struct {
		slow []float64
		// least is a share of what the links would give if none were slow. Reads of their own strips get that of the slowest.
		least float64
	}{
		"two at a quarter": {[]float64{0.25, 0.25}, 0.8},
		"ragged":           {[]float64{0.25, 0.25, 0.25, 0.6, 0.6, 0.6, 0.6, 0.6}, 0.45},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, twentyFour, func(r *rig) {
				f := r.join().flattening()
				files := f.createMany(32, flatSize)
				for e := range maxWidth {
					r.Enclosure(e).Throttle(speed)
				}
				for e, level := range c.slow {
					r.Enclosure(3 * e).Throttle(int64(level * speed))
				}
				f.readOverAndOver(files, 8, 100*time.Millisecond)
				began := time.Now()
				served := f.readOverAndOver(files, 8, 400*time.Millisecond)
				share := float64(served) / time.Since(began).Seconds() / (maxWidth * speed)
				r.Logf("%.0f%%", 100*share)
				if share < c.least {
					r.Fail()
				}
			})
		})
	}
}

func TestDetoursFetchLittleMoreThanIsServed(t *testing.T) {
	scenario(t, twentyFour, func(r *rig) {
		f := r.join()
		files := append(f.createMany(40, flatSize), f.createMany(40, 150*kib)...)
		before := f.host.Stats().BytesRead
		r.Enclosure(0).Throttle(2 * mib)
		served := f.readOverAndOver(files, 8, 5*time.Second)
		ratio := float64(f.host.Stats().BytesRead-before) / float64(served)
		if ratio < 1.05 || ratio > 1.15 {
			r.Errorf("%.3f bytes were fetched for each of %d that were served", ratio, served)
		}
	})
}

func TestTheRoundTripOfATinyReadIsNotTakenForALinksSpeed(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		const trip = 5 * time.Millisecond
		f := r.join()
		m, seg := f.session.Map(), f.segmentOf(f.create(mib))
		var bs backlogs
		bs.of(m, seg.strips[0]).add(&flight{sent: time.Now(), strips: make([]sentStrip, 1)}, 0, 4*kib)
		time.Sleep(trip)
		if wait := bs.readWaits(m, seg, mib)[0]; wait < trip.Seconds() || wait >= minDearGain.Seconds() {
			r.Errorf("after %v, a read is thought to take %.3f s", trip, wait)
		}
	})
}

func TestADetourThatMeetsRotReturnsNoneOfIt(t *testing.T) {
	scenario(t, twentyFour, func(r *rig) {
		f := r.join().flattening()
		file := f.create(flatSize)
		seg, ref := f.segmentOf(file), f.model.pieces(file)[0].Ref
		f.enclosureOf(seg.strips[0].drive).Throttle(mib)
		got := make([]byte, flatSize)
		for strip := 1; strip < len(seg.strips); strip++ {
			f.rot(seg, strip, int(ref.Row)+strip%int(ref.Rows))
			f.reads.spareBytes.Store(maxSpareBytes)
			r.must(f.Read(r.ctx, ref, got))
			if !bytes.Equal(got, f.model.content(file)) {
				r.Fatalf("with rot in strip %d: %v", strip, errWrongBytes)
			}
			f.rot(seg, strip, int(ref.Row)+strip%int(ref.Rows)) // which undoes it
		}
	})
}

func TestRotThatOnlyADetourMeetsIsReported(t *testing.T) {
	scenario(t, twentyFour, func(r *rig) {
		f := r.join().flattening()
		file := f.create(flatSize)
		seg := f.segmentOf(file)
		f.enclosureOf(seg.strips[0].drive).Throttle(mib)
		f.enclosureOf(seg.strips[1].drive).Throttle(mib)
		f.rot(seg, len(seg.strips)-1, int(f.model.pieces(file)[0].Ref.Row)) // in the parity
		for range 3 {
			r.must(f.verify(r.ctx, file))
		}
		if reports := f.alarms.takeReports(); !slices.Contains(reports, seg.id) {
			r.Errorf("segment %v has rot, and %v are to be repaired", seg.id, reports)
		}
	})
}
