package stripe

import (
	"context"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

// loadScenario has the fewest enclosures of which one may rest, and one drive in each.
func loadScenario(t *testing.T, test func(r *rig, frontEnds []*frontEnd)) {
	scenario(t, clustertest.Options{Enclosures: restingShare, Drives: 1}, func(r *rig) {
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

func TestAnEnclosureAtHalfSpeedDoesNotHalveTheCluster(t *testing.T) {
	loadScenario(t, func(r *rig, frontEnds []*frontEnd) {
		const spell = 6 * time.Second
		healthy := keepWriting(r, frontEnds, spell)
		r.Enclosure(1).SetSpeed(usualSpeed / 2)
		slowed := keepWriting(r, frontEnds, spell)
		r.Logf("in %v: %d files when healthy, %d with an enclosure at half speed", spell, healthy, slowed)
		// Even filling would give a half, and leaving the enclosure out for good five sixths.
		if slowed < healthy*2/3 {
			r.Error("the slow enclosure set the pace")
		}

		r.Enclosure(1).SetSpeed(usualSpeed)
		time.Sleep(2*maxRest + lagInterval)
		for _, f := range frontEnds {
			if resting := f.load.resting(); len(resting) > 0 {
				r.Errorf("enclosures %v are still resting", resting)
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
func TestAHiccupIsNotOverload(t *testing.T) {
	loadScenario(t, func(r *rig, frontEnds []*frontEnd) {
		r.Enclosure(1).SetSpeed(0) // so that it catches up at once
		done := start(func() error { keepWriting(r, frontEnds, 3*time.Second); return nil })
		time.Sleep(time.Second)
		r.Enclosure(1).Freeze()
		time.Sleep(200 * time.Millisecond)
		r.Enclosure(1).Thaw()
		<-done
		for _, f := range frontEnds {
			for e, load := range f.load.loads {
				if load.rest > 0 {
					r.Errorf("enclosure %d was given a rest", e)
				}
			}
		}
	})
}

// All the stripes are sent before the first has ended, as a stretched gate allows.
func TestAGrowingBacklogIsOverloadBehindAStretchedGate(t *testing.T) {
	const gap = 100 * time.Millisecond // between stripes
	for name, c := range map[string]struct {
		stripTime              time.Duration
		isStretched, wantsRest bool
	}{
		"it grows":                  {2 * gap, true, true},
		"it is being worked off":    {gap / 2, true, false},
		"the gate does not stretch": {2 * gap, false, false},
	} {
		play := func(r *rig) {
			f := r.join()
			m, sent := f.session.Map(), time.Now()
			time.Sleep(lateStripes * gap)
			for range lateStripes {
				time.Sleep(c.stripTime)
				writes := make([]cluster.Op, len(m.Drives))
				for d := range writes {
					writes[d].Drive = cluster.DriveID(d)
					writes[d].Ended = sent.Add(gap)
				}
				writes[0].Ended = time.Now()
				f.load.observe(m, sent, writes, c.isStretched)
				sent = sent.Add(gap)
			}
			if rests := f.load.resting().holds(m, 0); rests != c.wantsRest {
				r.Errorf("the enclosure rests: %v", rests)
			}
		}
		t.Run(name, func(t *testing.T) { scenario(t, clustertest.Options{Enclosures: restingShare, Drives: 1}, play) })
	}
}

// Each enclosure in turn is slow, for less time than it takes to fill a segment.
func TestSegmentsThatAreSetAsideDoNotPileUp(t *testing.T) {
	loadScenario(t, func(r *rig, frontEnds []*frontEnd) {
		f := frontEnds[0]
		for _, e := range r.Enclosures() {
			e.SetSpeed(usualSpeed / 3)
			keepWriting(r, frontEnds[:1], 2*time.Second)
			e.SetSpeed(usualSpeed)
			f.large.mu.Lock()
			open := len(f.large.open)
			f.large.mu.Unlock()
			if open > maxSetAside+3 {
				r.Errorf("%d segments are open", open)
			}
		}
		time.Sleep(2 * idleTime)
		f.large.mu.Lock()
		defer f.large.mu.Unlock()
		if open := len(f.large.open); open > 2 {
			r.Errorf("an idle session keeps %d segments open", open)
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

// When a rest ends, the segments that were set aside are usable again, beside those that replaced them.
func TestWritesGoOnAfterTooManySegmentsWereOpen(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		const tooMany = maxOpenSegments + 2
		var open []*openSegment
		for len(open) < tooMany {
			more, err := f.large.openSegments(r.ctx, f.session.Map(), tooMany-len(open), nil)
			r.must(err)
			open = append(open, more...)
		}
		f.large.mu.Lock()
		f.large.open = open
		f.large.used = time.Now()
		f.large.mu.Unlock()
		f.large.keepStock()
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		defer cancel()
		for file := range uint64((tooMany + 2) * open[0].size() / MaxWrite) {
			r.must(f.writeAt(ctx, file, 0, noise(file, MaxWrite)))
		}
	})
}
