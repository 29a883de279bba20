package arrival

import (
	"testing"
	"time"

	"shoal/test/openbug"
)

// One packet of the backlog is lost twice, so nothing comes for 600 ms.
func TestABacklogThatStandsStillStaysOld(t *testing.T) {
	openbug.Certain(t, "KNOWN7", `the rest of the backlog is 0s old`)
	s := newScript()
	began := s.now
	s.pass(time.Second)
	s.lastAway = s.now
	s.drain(128 << 10)
	s.sweeps(int(600*time.Millisecond/sweepInterval) + 1)
	if age := s.drain(1000); age != s.now.Sub(began) {
		t.Errorf("the rest of the backlog is %v old", age)
	}
}
