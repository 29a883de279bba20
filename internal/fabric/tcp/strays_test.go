package tcp_test

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/fabric"
)

func TestALinkKeepsToOneEnclosure(t *testing.T) {
	t.Parallel()
	r, other := smallRig(t, false), smallRig(t, false)
	probe := func(link fabric.Link) fabric.Report {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			report, err := link.Probe()
			if err == nil {
				return report
			}
			if time.Now().After(deadline) {
				t.Fatal(err)
			}
		}
	}
	// A busy machine can put off a comparison, so the stray may be in use for a moment.
	expectOnePath := func(link fabric.Link) {
		t.Helper()
		steady := 0
		for deadline := time.Now().Add(20 * time.Second); steady < 100; time.Sleep(10 * time.Millisecond) {
			steady++
			if !slices.Contains(probe(link).Paths, false) {
				steady = 0
			}
			if steady == 0 && time.Now().After(deadline) {
				t.Fatal("both servers are used, though they lead to different enclosures")
			}
		}
	}
	running := r.Dial()
	defer running.Close()
	probe(running)

	r.servers[1].role.Server = other.servers[1].role.Server
	r.servers[1].Restart()
	expectOnePath(running)

	fresh := r.Dial()
	defer fresh.Close()
	expectOnePath(fresh)
}
