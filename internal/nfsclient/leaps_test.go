package nfsclient

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTimeThatThisMachineHasMissedCountsAsALeap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		for _, step := range []struct {
			what   string
			ahead  time.Duration
			isLeap bool
		}{
			{"the first reading", 100 * time.Millisecond, true},
			{"a front-end that is behind", 0, false},
			{"the first one again", 100 * time.Millisecond, false},
			{"a pause", 110 * time.Millisecond, true},
			{"clocks that were put back", -time.Hour, false},
			{"a pause after that", -time.Hour + 10*time.Millisecond, true},
		} {
			time.Sleep(time.Second)
			before := clock.Leaps()
			clock.learn(Date(time.Now().Add(step.ahead).UnixNano()), time.Now())
			if isLeap := clock.Leaps() > before; isLeap != step.isLeap {
				t.Errorf("%s counts as a leap: %v", step.what, isLeap)
			}
		}
	})
}
