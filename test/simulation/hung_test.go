package simulation

import (
	"fmt"
	"testing"
	"time"

	"shoal/test/testtier"
)

// firstHungSeed is the first in which disks hang in each round, beside all the usual faults.
const firstHungSeed = 11 * firstImpatientSeed

func TestHungDrives(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstHungSeed+*firstSeed, max(4, *seeds/24))
}

// hang costs nothing from the budget, since the disk wakes by itself. What it has held then lands,
// perhaps long after its sender has given up and the same places have been written again.
func (r *run) hang() fault {
	at, slot := r.random.IntN(len(r.Enclosures())), r.random.IntN(3)
	length, withReads := r.upTo(oneOf(r.random, time.Second, 3*time.Second, 15*time.Second)), r.random.IntN(2) == 0
	return fault{fmt.Sprintf("hang drive %d/%d for %v (its reads too: %v)", at, slot, length, withReads), func() func() {
		r.Enclosure(at).Drive(slot).Hang(length, withReads)
		return nothing
	}}
}
