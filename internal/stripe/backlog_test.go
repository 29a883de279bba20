package stripe

import (
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

// loadScenario has the fewest enclosures of which a slow one is skipped, and one drive in each.
func loadScenario(t *testing.T, test func(r *rig, frontEnds []*frontEnd)) {
	scenario(t, clustertest.Options{Enclosures: minEnclosuresToSkip, Drives: 1}, func(r *rig) {
		for _, e := range r.Enclosures() {
			e.SetSpeed(usualSpeed)
		}
		frontEnds := []*frontEnd{r.join(), r.join()}
		for _, f := range frontEnds {
			f.large.keepStock()
		}
		test(r, frontEnds)
	})
}

// holeShare returns the share of the files' bytes that their stripes have left empty beside them.
func (f *frontEnd) holeShare(files []uint64) float64 {
	var holes, bytes float64
	for _, file := range files {
		for _, p := range f.model.pieces(file) {
			seg, err := f.fetch(f.rig.ctx, p.Ref.Segment)
			f.rig.must(err)
			c := seg.columnsOf(p.Ref)
			bytes += float64(p.Ref.Length)
			holes += float64(p.Ref.Length) * float64(c.skipped.count()) / float64(c.used().count())
		}
	}
	return holes / bytes
}

func TestAnEnclosureAtHalfSpeedDoesNotHalveTheCluster(t *testing.T) {
	loadScenario(t, func(r *rig, frontEnds []*frontEnd) {
		const spell = 6 * time.Second
		healthy := keepWriting(r, frontEnds, spell)
		if frontEnds[0].holeShare(r.model.files()) > 0 {
			r.Error("stripes have skipped enclosures that are all alike")
		}
		r.Enclosure(1).SetSpeed(usualSpeed / 2)
		slowed := keepWriting(r, frontEnds, spell)
		r.Logf("in %v: %d files when healthy, %d with an enclosure at half speed", spell, healthy, slowed)
		// Even filling would give a half, and leaving the enclosure out for good five sixths.
		if slowed < healthy*2/3 {
			r.Error("the slow enclosure set the pace")
		}

		r.Enclosure(1).SetSpeed(usualSpeed)
		time.Sleep(retryFactor * lateMemory)
		for _, f := range frontEnds {
			f.large.mu.Lock()
			if open := len(f.large.open); open > 2 {
				r.Errorf("an idle session keeps %d segments open", open)
			}
			f.large.mu.Unlock()
			if f.holeShare(f.createMany(8, 64*kib)) > 0 {
				r.Error("the enclosure is still skipped")
			}
		}
		for _, e := range r.Enclosures() {
			e.SetSpeed(0)
		}
		r.letClose()
		r.must(frontEnds[0].sound())
		r.Enclosure(2).Kill()
		frontEnds[0].verifyAll()
	})
}

// The stripes that are in flight together all wait for the same hiccup.
func TestAHiccupLeavesFewHoles(t *testing.T) {
	loadScenario(t, func(r *rig, frontEnds []*frontEnd) {
		r.Enclosure(1).SetSpeed(0) // so that it catches up at once
		done := start(func() error { keepWriting(r, frontEnds, 3*time.Second); return nil })
		time.Sleep(time.Second)
		r.Enclosure(1).Freeze()
		time.Sleep(200 * time.Millisecond)
		r.Enclosure(1).Thaw()
		<-done
		if share := frontEnds[0].holeShare(r.model.files()); share > 0.01 {
			r.Errorf("%.1f%% more space is taken", 100*share)
		}
	})
}

func TestASmallClusterDoesNotSkipAnEnclosureThatIsMerelySlow(t *testing.T) {
	lagScenario(t, func(r *rig, frontEnds []*frontEnd) {
		r.Enclosure(1).SetSpeed(usualSpeed / 2)
		keepWriting(r, frontEnds, 3*time.Second)
		if r.model.hasMasks() {
			r.Error("a stripe has skipped a quarter of the cluster")
		}
	})
}

func TestNoEnclosureTakesDoubleLoadForOneThatIsAway(t *testing.T) {
	scenario(t, clustertest.Options{Enclosures: 24, Drives: 2}, func(r *rig) {
		f := r.join()
		r.Enclosure(5).Kill()
		seg := f.segmentOf(f.create(mib))
		var drives []cluster.DriveID
		for _, st := range seg.strips {
			drives = append(drives, st.drive)
		}
		if used := len(byEnclosure(f.session.Map(), drives)); used != 23 || len(drives) != 23 {
			r.Errorf("%d strips are in %d enclosures, want 23 in 23", len(drives), used)
		}
	})
}
