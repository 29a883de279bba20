package arrival

import (
	"testing"
	"time"
)

func TestOnlyRepeatedLongStopsAreAStutter(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		stopped, running time.Duration
		times            int
		want             bool
	}{
		{450 * ms, 50 * ms, 3, true},
		{200 * ms, 20 * ms, 8, true},
		{450 * ms, 50 * ms, 2, false},
		{5000 * ms, 0, 1, false},
		{200 * ms, 400 * ms, 20, false},
		{60 * ms, 10 * ms, 100, false}, // a crowded machine
	} {
		var log stutterLog
		now := time.Now()
		for range c.times {
			now = now.Add(c.running + c.stopped)
			log.add(stop{now, c.stopped})
		}
		if got := !log.last.IsZero(); got != c.want {
			t.Errorf("%d stops of %v, %v apart: a stutter is %v", c.times, c.stopped, c.running, got)
		}
	}
}
