package stripe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/test/testtier"
)

// restackWait is enough for an open segment to be closed, and then restacked.
const restackWait = 2*restackAge + 3*restackTime

// restackable has stripes of 6+2, and few nodes, since its tests last for many minutes.
var restackable = clustertest.Options{Enclosures: 4, Drives: 2, DriveSize: 4 << 30}

func (f *frontEnd) createLoneSamples(count int) (files []uint64) {
	for range count {
		files = append(files, f.create(sampleSize))
	}
	return files
}

// restacking runs only the upkeep that restacking needs.
func (f *frontEnd) restacking() *frontEnd {
	f.rig.upkeep.Go(func() { f.newMaintainer(f).keepRestacking(f.session.Context()) })
	return f
}

func (r *rig) refsOf(files []uint64) (refs []Ref) {
	for _, file := range files {
		for _, p := range r.model.pieces(file) {
			refs = append(refs, p.Ref)
		}
	}
	return refs
}

func TestLoneSamplesAreRestackedOnce(t *testing.T) {
	testtier.Long(t)
	for _, count := range []int{3, 45, 200} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			scenario(t, restackable, func(r *rig) {
				f := r.join().tending()
				files := f.createLoneSamples(count)
				before := r.refsOf(files)
				time.Sleep(restackAge - time.Second)
				if !slices.Equal(before, r.refsOf(files)) {
					r.Error("samples were moved before they had been quiet")
				}
				time.Sleep(restackWait - restackAge)
				if strips := f.meanStrips(files); strips > max(1.4, 1+6/float64(count)) {
					r.Errorf("a sample lies on %.2f strips", strips)
				}
				after := r.refsOf(files)
				time.Sleep(restackWait)
				if !slices.Equal(after, r.refsOf(files)) {
					r.Error("samples were moved again")
				}
				f.verifyAll()
				r.must(f.sound())
			})
		})
	}
}

func TestRestackingGoesOnAfterARestart(t *testing.T) {
	testtier.Long(t)
	scenario(t, restackable, func(r *rig) {
		f := r.join().restacking()
		f.foreground.Begin() // so that it rests between steps
		files := f.createLoneSamples(120)
		before := r.refsOf(files)
		r.letClose()
		time.Sleep(restackAge - 10*time.Second)
		for slices.Equal(before, r.refsOf(files)) && r.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		f.host.Kill()
		heir := r.join().tending()
		if heir.meanStrips(files) < 2 {
			r.Fatal("the first session had finished")
		}
		time.Sleep(restackWait)
		if strips := heir.meanStrips(files); strips > 1.4 {
			r.Errorf("a sample lies on %.2f strips", strips)
		}
		heir.verifyAll()
		r.must(heir.sound())
	})
}

func TestRestackingLeavesAloneLongFilesAndABusyWriter(t *testing.T) {
	testtier.Heavy(t)
	scenario(t, restackable, func(r *rig) {
		f := r.join().restacking()
		var long []uint64
		for range 8 {
			long = append(long, f.create(mib))
		}
		r.letClose()
		samples := f.createLoneSamples(20)
		r.letClose()
		before := r.refsOf(long)
		for began := time.Now(); time.Since(began) < restackAge+2*restackTime; time.Sleep(writeLull / 2) {
			f.create(smallWrite)
		}
		if f.meanStrips(samples) < 5 {
			r.Error("samples were restacked with no lull")
		}
		time.Sleep(2 * restackTime)
		if strips := f.meanStrips(samples); strips > 1.4 {
			r.Errorf("a sample lies on %.2f strips", strips)
		}
		if !slices.Equal(before, r.refsOf(long)) {
			r.Error("long files were moved")
		}
	})
}
