package stripe

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

// oneEach has an enclosure for each strip, and spare drives in each.
var oneEach = clustertest.Options{Enclosures: maxWidth, Drives: 3, DriveSize: 32 * mib, BufferSize: 9 * mib}

// sharedEnclosures counts, without the code under test, the strips that have a neighbour before them.
func (f *frontEnd) sharedEnclosures() (strips int) {
	m := f.session.Map()
	for _, seg := range f.segments(bulk) {
		enclosures := map[cluster.EnclosureID]bool{}
		for _, st := range seg.strips {
			enclosures[m.Drives[st.drive].Enclosure] = true
		}
		strips += len(seg.strips) - len(enclosures)
	}
	return strips
}

func (f *frontEnd) isSoundAndApart() error {
	if shared := f.sharedEnclosures(); shared > 0 {
		return fmt.Errorf("%d strips share an enclosure", shared)
	}
	return f.sound()
}

func TestARebuiltDriveDoublesNoStrip(t *testing.T) {
	scenario(t, oneEach, func(r *rig) {
		f := r.join().tending()
		file := f.createMany(60, mib)[0]
		r.letClose()
		victim := f.drive(f.segmentOf(file).strips[0].drive)
		neverDoubled := func() {
			for range 150 {
				time.Sleep(100 * time.Millisecond)
				if shared := f.sharedEnclosures(); shared > 0 {
					r.Fatalf("%d strips share an enclosure", shared)
				}
			}
			r.must(f.sound())
		}
		victim.Lose()
		neverDoubled()
		victim.Empty() // Rebalancing fills its replacement.
		victim.Recover()
		neverDoubled()
	})
}

func TestDoubledStripsAreCountedAndPartedWhenTheirEnclosureReturns(t *testing.T) {
	scenario(t, oneEach, func(r *rig) {
		f := r.join().skipping().tending()
		f.createMany(60, mib)
		r.letClose()
		r.Enclosure(5).Kill()
		time.Sleep(silenceLimit + 5*time.Second)
		r.within(20*time.Second, f.sound)
		time.Sleep(idleViewAge + time.Second)
		h, err := r.join().ReportedHealth(r.ctx)
		r.must(err)
		if shared := f.sharedEnclosures(); shared == 0 || h.Doubled != shared {
			r.Errorf("%d strips share an enclosure, and status says %d", shared, h.Doubled)
		}
		r.all()[1].tending()

		r.Enclosure(5).Restart()
		r.within(40*time.Second, f.isSoundAndApart)
		r.Enclosure(1).Kill()
		r.Enclosure(2).Kill()
		letMapSettle()
		f.verifyAll()
	})
}

func TestAStripIsDoubledRatherThanRebuiltOverASlowLink(t *testing.T) {
	scenario(t, clustertest.Options{Enclosures: 4, Drives: 3}, func(r *rig) {
		f := r.join()
		file := f.create(2 * mib)
		r.letClose()
		for range 4 { // so that there is an enclosure for each strip
			_, err := f.session.Apply(r.ctx, cluster.AddEnclosure(r.AddEnclosure().Addresses()))
			r.must(err)
		}
		upkeep := f.newMaintainer(f)
		m, seg := f.session.Map(), f.segmentOf(file)
		for ; seg.doubled(m) != 0; seg = f.segmentOf(file) {
			r.must(upkeep.relocate(r.ctx, m, seg, seg.doubled(m).nth(0), func(cluster.DriveID) bool { return true }))
		}
		f.slowUntilAvoided(seg.strips[0].drive)
		m = f.session.Map()
		seg, err := upkeep.rehomeAnywhere(r.ctx, m, seg, 0)
		r.must(err)
		if to := seg.strips[0].incoming.drive; m.Avoids(to) {
			r.Errorf("the strip goes to drive %d, in the slow enclosure", to)
		}
	})
}
