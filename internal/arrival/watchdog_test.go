package arrival

import (
	"testing"
	"testing/synctest"
	"time"
)

// The watchdog has no goroutine here, so the test's own calls are the only signs of life.
func TestWhoeverAsksFirstFindsAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Watchdog{start: time.Now()}
		w.stops.Store(new([]stop))
		for range 100 {
			time.Sleep(shortestStop / 2)
			if woke := w.Woke(0); !woke.IsZero() {
				t.Fatal("a process that runs now and then was taken for stopped")
			}
		}
		time.Sleep(2 * time.Second)
		long := time.Now()
		w.Woke(0)
		time.Sleep(time.Second)
		if !w.Woke(time.Second).Equal(time.Now()) || !w.Woke(2*time.Second).Equal(long) || !w.Woke(3*time.Second).IsZero() {
			t.Errorf("the stops are %v", *w.stops.Load())
		}
	})
}
