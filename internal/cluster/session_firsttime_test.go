package cluster_test

import (
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

// Requests that come within the clock's doubt of each other cannot be put in order.
func TestAPauseDuringAJoinLeavesNoDoubtAboutTheTime(t *testing.T) {
	const pause, step = 60 * time.Millisecond, 100 * time.Microsecond
	wasPaused := true
	for at := time.Duration(0); wasPaused; at += step {
		synctest.Test(t, func(t *testing.T) {
			c := clustertest.New(t, clustertest.Options{})
			host := c.NewHost()
			pausing := time.AfterFunc(at, host.Pause)
			defer time.AfterFunc(at+pause, host.Resume).Stop()
			s, err := c.JoinFrom(t.Context(), t, host, cluster.Options{})
			wasPaused = !pausing.Stop()
			host.Resume()
			if err != nil {
				t.Fatal(err)
			}
			if doubt := s.ClockDoubt(); doubt > pause/10 {
				t.Errorf("after a pause at %v, the time is in doubt by %v", at, doubt)
			}
		})
	}
}
