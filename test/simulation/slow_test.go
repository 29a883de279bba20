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
	simulateSeeds(t, firstSlowSeed+*firstSeed, max(8, *seeds/6)) // About half last until the enclosure is avoided.
}

// slowDown returns what mends the enclosure.
func (r *run) slowDown() (mend func()) {
	at := r.random.IntN(len(r.Enclosures()))
	e := r.Enclosure(at)
	how := "throttle"
	if r.random.IntN(3) == 0 || r.isMired {
		e.Throttle(r.throttle)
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

// firstMiredSeed is the first of the slow seeds in which every round throttles the enclosure,
// and cuts the power. Every page with a copy there then needs that link for a while.
const firstMiredSeed = firstSlowSeed + firstImpatientSeed/2

func TestASlowEnclosureAfterAPowerCutKeepsNobodyWaiting(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstMiredSeed+*firstSeed, max(4, *seeds/100))
}

// firstThreeEnclosureSeed is the first of those in which the cluster has only three.
const firstThreeEnclosureSeed = firstSlowSeed + firstImpatientSeed*8/10

func TestOneSlowEnclosureOfThreeKeepsNobodyWaiting(t *testing.T) {
	openbug.OnRequest(t, "LOG11", `no answer to .* in 1m30s`)
	simulateSeeds(t, firstThreeEnclosureSeed, 48)
}

// firstChokedSeed is the first of those in which the link is four times slower still.
const firstChokedSeed = firstSlowSeed + firstImpatientSeed*9/10

func TestAChokedEnclosureAfterAPowerCutKeepsNobodyWaiting(t *testing.T) {
	openbug.OnRequest(t, "MIRE1", `no answer to .* in 1m30s`)
	simulateSeeds(t, firstChokedSeed, 48)
}
