package sim_test

import (
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/sim"
)

func TestContract(t *testing.T) {
	fabrictest.Run(t, func(t *testing.T) fabrictest.Rig {
		w := sim.New(sim.Options{Seed: 1, Enclosures: 1, Drives: fabrictest.Drives, DriveSize: fabrictest.DriveSize})
		t.Cleanup(w.Close)
		return rig{w.NewHost(), w.Enclosure(0)}
	})
}

type rig struct {
	host      *sim.Host
	enclosure *sim.Enclosure
}

func (r rig) Dial() fabric.Link               { return r.host.Dial(r.enclosure.Addresses()) }
func (r rig) Server(i int) fabrictest.Process { return r.enclosure.Server(i) }
func (r rig) RestartEnclosure()               { r.enclosure.Restart() }
func (r rig) EmptyDrive(slot int)             { r.enclosure.Drive(slot).Empty() }
