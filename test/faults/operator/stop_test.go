package operator

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

// Some of the front-end's updates are in doubt, and can be settled only by the frozen enclosures.
func TestAFrontendStopsWhileTheEnclosuresAreAway(t *testing.T) {
	r := rig.Start(t, local.Options{Shape: local.Shape{Frontends: 1}})
	dir := r.Client().Dir("busy")
	for writer := range 32 {
		link := r.Link(0)
		go func() {
			for n := 0; ; n++ {
				if _, err := link.NFS.Symlink(t.Context(), dir.Handle, fmt.Sprint(writer, "-", n), "target", nfsclient.SetAttr{}); err != nil {
					return
				}
			}
		}()
	}
	r.Sleep(2 * time.Second)
	r.Freeze(r.Enclosures[:2]...)
	defer r.Thaw(r.Enclosures[:2]...)
	r.Sleep(time.Second)
	r.Frontends[0].Stop() // This fails the test if it has to kill.
}
