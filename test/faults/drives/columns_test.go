package drives

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// Enclosures stop for a moment in turn, so that stripes skip each of them. Two drives
// then go, and two more once those are rebuilt. Every stripe has a strip on each of the four, or skips it.
func TestTwoDrivesGoUnderStripesThatSkipColumns(t *testing.T) {
	r := rig.Start(t, local.Options{Shape: local.Shape{Enclosures: 8, Drives: 1}})
	r.StartLoad()
	r.Phase("enclosures fall behind")
	files := writeMaskedFiles(t, r)

	c := r.Client()
	victims := c.Perm(r.Shape.Enclosures)
	for round, damages := range [][2]damage{{emptied, decayed}, {emptied, emptied}} {
		r.Phase(fmt.Sprint("two drives go, round ", round))
		for i, do := range damages {
			do(r.Drive(victims[2*round+i], 0), rig.Drive{})
		}
		r.Work()
		for _, key := range files {
			c.Get(c.Either(), key)
		}
		r.AwaitRepair()
	}
	for _, key := range files {
		c.Get(c.Either(), key)
	}
	r.Finish()
}

// writeMaskedFiles writes files that are never replaced, until many of their stripes have skipped columns.
func writeMaskedFiles(t *testing.T, r *rig.Rig) (files []rig.Key) {
	const writers, filesEach, size, enough = 6, 3, 256 << 10, 1 << 20
	dir := r.Client().Dir("masked")
	var mu sync.Mutex
	began := time.Now()
	for turn := 0; turn < r.Shape.Enclosures || r.Metric("shoal_stripe_skipped_bytes_total") < enough; turn++ {
		if time.Since(began) > rig.Patience {
			t.Fatalf("few stripes have skipped columns in %d turns", turn)
		}
		enclosure := r.Enclosures[turn%r.Shape.Enclosures]
		r.Freeze(enclosure)
		thawed := make(chan struct{})
		time.AfterFunc(700*time.Millisecond, func() {
			r.Thaw(enclosure)
			close(thawed)
		})
		r.Together(writers, func(_ int, c *rig.Client) {
			for range filesEach {
				key := rig.Key{Dir: dir, Name: r.NewValue().String()}
				c.Must("put "+key.String(), c.Put(c.Either(), key, size))
				mu.Lock()
				files = append(files, key)
				mu.Unlock()
			}
		})
		<-thawed
	}
	return files
}
