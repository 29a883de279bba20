package nfs

import (
	"testing"

	"shoal/internal/nfs/rpc"
)

func TestOnlyLinuxAndShoalAreKnownToSurviveAMove(t *testing.T) {
	for _, c := range []struct {
		machine  string
		stamp    uint32
		survives bool
	}{
		{"gpu7", 0, true}, {"", stampOfShoal, true}, {"gpu7", stampResends, true},
		{"libnfs", 0, false}, {"libnfs", 1234, false}, {"gpu7", 1234, false}, {"", 0, false},
	} {
		if got := survivesMove(&rpc.Credential{Machine: []byte(c.machine), Stamp: c.stamp}); got != c.survives {
			t.Errorf("%q with the stamp %#x survives: %v", c.machine, c.stamp, got)
		}
	}
}
