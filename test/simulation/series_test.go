package simulation

import (
	"testing"

	"shoal/test/stack"
	"shoal/test/testtier"
)

// firstShortSeriesSeed is the first whose sessions keep taking new series of segment
// numbers. Most segments then have a number that begins with no session's ID.
const firstShortSeriesSeed = 3 * firstImpatientSeed

func TestSessionsThatKeepTakingNewSeries(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstShortSeriesSeed+*firstSeed, max(1, *seeds/8))
}

func (r *run) shortenSeries(f *stack.Frontend) {
	if r.seriesLength > 0 {
		f.Data.RenewSeriesAfter(r.seriesLength)
	}
}
