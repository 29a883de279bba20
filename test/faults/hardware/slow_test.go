package hardware

import (
	"testing"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

func TestAnEnclosureAndThenAFrontendStutter(t *testing.T) {
	r := rig.Start(t, local.Options{Shape: local.Shape{Enclosures: 5}})
	r.StartLoad()
	r.Phase("an enclosure stutters")
	mend := r.Stutter(r.Enclosures[1])
	r.AwaitCode("ENCLOSURE_SLOW")
	r.Work()
	r.ReadBack()
	mend()

	r.Phase("a front-end stutters", rig.Dropped)
	mend = r.Stutter(r.Frontends[1])
	r.AwaitCode("FRONTEND_SLOW")
	r.AwaitCode("FRONTEND_DOWN")
	r.Work()
	mend()

	r.Phase("both are well")
	r.Await(r.Frontends[1])
	r.Work()
	r.Finish()
}
