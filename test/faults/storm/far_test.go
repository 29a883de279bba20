package storm

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// farBy must be many times what the other enclosures take, even on a busy machine.
const farBy = 100 * time.Millisecond

// One enclosure after another is far, so that busy leaves are moving when the front-ends are frozen or killed.
func TestCrowdsWhileLeavesMove(t *testing.T) {
	if !*wide {
		t.Skip("give -wide")
	}
	r := rig.Start(t, local.Options{Shape: local.Shape{Frontends: 6, Enclosures: 6, Drives: 2, DriveSize: 1 << 30, BufferSize: 32 << 20}})
	s := storm{Rig: r, random: r.Client(), network: r.Interpose()}
	r.Phase("relayed", rig.Dropped)
	founder := r.Client()
	shared := new(rig.Shared)
	shared.Crowd(founder, "step0", ranks)
	r.StartLoad(shared, shared, shared, shared)
	r.StartLoad()

	var moves float64
	for step := range s.Shape.Enclosures * rig.Rounds() {
		before := r.Metric("shoal_tree_moves_total")
		s.network.MakeFar(step%s.Shape.Enclosures, farBy)
		var crowd sync.WaitGroup
		crowd.Go(func() { shared.Crowd(founder, fmt.Sprint("step", step+1), ranks) })
		r.Sleep(time.Duration(500+s.random.IntN(1500)) * time.Millisecond)
		moves += r.Metric("shoal_tree_moves_total") - before

		victims := s.random.Perm(len(s.Frontends))
		r.Phase(fmt.Sprintf("enc%d far, fe%d frozen, fe%d killed", step%s.Shape.Enclosures, victims[0], victims[1]))
		s.Freeze(s.Frontends[victims[0]])
		s.Kill(s.Frontends[victims[1]])
		r.Sleep(outage)
		for _, n := range s.Frontends {
			s.revive(n)
		}
		crowd.Wait()
		s.Await(s.Frontends...)
	}
	s.network.MakeFar(0, 0)
	r.Finish()
	t.Logf("%v moves were begun just before a fault", moves)
	if moves == 0 {
		t.Error("no leaf has moved")
	}
}
