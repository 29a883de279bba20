// Package hardware takes away servers, enclosures and drives.
package hardware

import (
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func TestServersKilled(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	for which := range 2 {
		servers := r.ServerOfEach(which)
		r.Phase("a server of every enclosure killed")
		r.Kill(servers...)
		r.Work()
		r.Phase("restarted")
		r.Restart(servers...)
		r.Work()
	}
	r.Finish()
}

// A frozen server wakes with writes in its hands, which have since been sent
// through its twin and overwritten.
func TestServersFrozen(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	for which := range 2 {
		servers := r.ServerOfEach(which)
		r.Phase("a server of every enclosure frozen")
		r.Freeze(servers...)
		r.Work()
		r.Work()
		r.Phase("thawed")
		r.Thaw(servers...)
		r.Sleep(time.Second)
		r.Work()
	}
	r.Finish()
}

// Three enclosures can still hold three copies, and stripes of 4+2, so writes go on too.
func TestEnclosureKilled(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	r.Phase("an enclosure killed")
	r.Kill(r.Enclosures[0])
	r.Work()
	r.ReadBack()
	r.Phase("restarted")
	r.Restart(r.Enclosures[0])
	r.Work()
	r.Finish()
}

func TestEnclosureFrozen(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	r.Phase("an enclosure frozen")
	r.Freeze(r.Enclosures[1])
	r.Work()
	r.ReadBack()
	r.Phase("thawed")
	r.Thaw(r.Enclosures[1])
	r.Work()
	r.Finish()
}
