package cluster

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATickChargesNoTimeFromBeforeItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w stopwatch
		w.begin(1)
		time.Sleep(5 * time.Millisecond)
		w.tick()
		time.Sleep(time.Minute) // a pause of this process
		w.tick()
		if got, want := w.total(0), 5*time.Millisecond+latencyTick; got != want {
			t.Errorf("the round is charged %v, want %v", got, want)
		}
	})
}
