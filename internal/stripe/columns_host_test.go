package stripe

import (
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/test/openbug"
)

// A hole takes no room on its host, but its zone counts as written once it is freed.
func TestDeletesBringWritingBackOnFullHostsWhoseZonesHadHoles(t *testing.T) {
	openbug.OnRequest(t, "ROOM1", "data space is full")
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		var files []uint64
		for i := range 160 {
			f.skip(0b11 << (2 * (i % 4)))
			files = append(files, f.create(256*kib))
		}
		f.skip(0)
		r.letClose()
		f.fillHosts()
		for _, file := range append(files, f.fill()...) {
			f.remove(file)
		}
		for range 12 {
			r.within(3*time.Minute, func() error { _, err := f.tryCreate(mib); return err })
		}
	})
}
