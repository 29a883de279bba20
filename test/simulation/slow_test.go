package simulation

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/test/openbug"
	"shoal/test/testtier"
)

// firstSlowSeed is the first in which one enclosure is slow throughout each round.
// That costs nothing from the budget, so all the usual faults strike too.
const firstSlowSeed = 12 * firstImpatientSeed

func TestSlowEnclosures(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstSlowSeed+*firstSeed, max(4, *seeds/12))
}

// slowDown returns what mends the enclosure.
func (r *run) slowDown() (mend func()) {
	at := r.random.IntN(len(r.Enclosures()))
	e := r.Enclosure(at)
	how := "throttle"
	if r.random.IntN(3) == 0 {
		e.Throttle(256 * kib)
	} else {
		stopped := 50*time.Millisecond + r.upTo(800*time.Millisecond)
		how = fmt.Sprint("stop for ", stopped, " at a time")
		e.Stutter(stopped, stopped/10)
	}
	r.story.tell("FAULT slow down %s: %s", cluster.EnclosureID(at).Name(), how)
	return func() {
		e.Throttle(0)
		e.Stutter(0, 0)
	}
}

// The seed throttles an enclosure, cuts the power, and damages a drive in it and one elsewhere.
// A change to the code can move its story, so a pass calls for a search of other seeds.
func TestASlowEnclosureAfterAPowerCutKeepsNobodyWaiting(t *testing.T) {
	openbug.OnRequest(t, "MIRE1", `no answer to .* in 1m30s`)
	simulateSeeds(t, firstSlowSeed+45_001_506, 1)
}
