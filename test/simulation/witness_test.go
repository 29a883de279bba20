package simulation

import (
	"testing"

	"shoal/test/openbug"
)

// The seed throttles one enclosure of four, and kills another for 14 s, so that a witness must move.
// A change to the code can move its story, so a pass calls for a search of other seeds.
func TestTheMapChangesWithoutAnAvoidedEnclosure(t *testing.T) {
	openbug.OnRequest(t, "MIRE2", `cannot bring the map up to date`)
	simulateSeeds(t, firstSlowSeed+78_000_497, 1)
}
