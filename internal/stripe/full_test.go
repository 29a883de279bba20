package stripe

import (
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/test/testtier"
)

// A cluster with 30 front-ends is full. It loses two drives of one enclosure, and is given two blank
// ones of the same size in their place. Nobody deletes anything. Its data must get its redundancy back.
func TestAFullClusterIsRebuiltOntoNewDrives(t *testing.T) {
	testtier.Heavy(t)
	scenario(t, small, func(r *rig) {
		c := r.joinCrowd(30)
		c.fill(256 * kib)
		f := c[0]
		enclosure := f.enclosureOf(0)
		enclosure.Drive(0).Lose()
		enclosure.Drive(1).Lose()
		time.Sleep(time.Minute)
		enclosure.AddDrive()
		enclosure.AddDrive()
		_, err := f.session.Apply(r.ctx, cluster.AddEnclosure(enclosure.Addresses()))
		r.must(err)
		r.within(4*time.Minute, f.sound)
	})
}
