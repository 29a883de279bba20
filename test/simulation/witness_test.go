package simulation

import (
	"testing"

	"shoal/test/testtier"
)

// The seed throttles one enclosure of four, and kills another for 14 s, so that a witness must move.
func TestTheMapChangesWithoutAnAvoidedEnclosure(t *testing.T) {
	testtier.Long(t)
	simulateSeeds(t, firstSlowSeed+78_000_497, 1)
}
