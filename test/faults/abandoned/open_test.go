package abandoned

import (
	"testing"
	"time"

	"shoal/test/faults/rig"
	"shoal/test/openbug"
)

// The cut is of these connections alone, and is over before any keep-alive has been missed.
func TestRequestsThatALinkLostForUnderASecondStayOld(t *testing.T) {
	openbug.OnRequest(t, "KNOWN2", `the held request changed the newer, acked`)
	r := rig.Start(t, smallCluster)
	wires := r.Wires(0)
	var plays []*play
	for _, s := range shortStories {
		plays = append(plays, stage(r, s, wires.Link(), "behind a partition"))
	}
	for _, p := range plays {
		p.connect(t)
	}
	r.Phase("away", rig.Dropped)
	wires.Cut()
	sendAndMoveOn(t, r, plays, 300*time.Millisecond, wires.Heal)
}
