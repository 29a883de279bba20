// Package audit holds the long tests of unstable writes, restarts, projects, locks, late requests,
// repair, slow hardware, snapshots, leases, limits, grants, clocks and ordinary use.
// They run only with -audit, which scripts/audit.sh gives them.
package audit

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

var audit = flag.Bool("audit", false, "run these tests, which take minutes and need root and FUSE")

func TestMain(m *testing.M) {
	if name := os.Getenv(mapperVariable); name != "" {
		if err := serveAsMapper(name); err != nil {
			fmt.Fprintln(os.Stderr, "a mapper:", err)
		}
		return
	}
	if flag.Parse(); *audit {
		rig.Main(m)
	}
}

func start(t *testing.T) *rig.Rig {
	return rig.Start(t, local.Options{Shape: local.Shape{DriveSize: 1 << 30}})
}

// harassFrontends strikes the front-ends in each of several ways, twice, in a random order.
func harassFrontends(t *testing.T, r *rig.Rig) {
	random := r.Client()
	freezeFor := func(pause time.Duration) func(*local.Node) {
		return func(n *local.Node) {
			r.Freeze(n)
			r.Sleep(pause)
			r.Thaw(n)
		}
	}
	faults := []struct {
		name   string
		strike func(*local.Node)
	}{
		{"killed", func(n *local.Node) { r.Kill(n); r.Restart(n) }},
		{"killed with all the others", func(*local.Node) { r.Kill(r.Frontends...); r.Restart(r.Frontends...) }},
		{"drained", func(n *local.Node) { n.Stop(); r.Restart(n) }},
		{"frozen, then killed", func(n *local.Node) { r.Freeze(n); r.Sleep(time.Second); r.Kill(n); r.Restart(n) }},
		{"frozen for a moment", freezeFor(300 * time.Millisecond)},
		{"frozen until mounts leave it", freezeFor(1500 * time.Millisecond)},
		{"frozen until clients leave it", freezeFor(rig.BriefPause)},
		{"frozen until it is evicted", freezeFor(rig.LongPause)},
	}
	for range 2 * rig.Rounds() {
		for _, i := range random.Perm(len(faults)) {
			victim := r.Frontends[random.IntN(len(r.Frontends))]
			r.Phase(victim.Name+" "+faults[i].name, rig.Dropped)
			faults[i].strike(victim)
			r.Sleep(time.Second + time.Duration(random.Int64N(int64(2*time.Second))))
		}
	}
	r.Phase("calm")
	r.Work()
	t.Logf("%d faults struck", 2*rig.Rounds()*len(faults))
}

// wantReached fails a test whose load has missed what it was meant for.
func wantReached[N int | int64 | float64](t *testing.T, what string, count N) {
	t.Helper()
	t.Logf("reached: %d %s", int64(count), what)
	if count == 0 {
		t.Errorf("there were no %s, so the test shows nothing about them", what)
	}
}

// record adds an operation that ends now.
func record(r *rig.Rig, call time.Duration, op history.Op, via ...any) {
	if op.Outcome == "" {
		op.Outcome = history.Done
	}
	op.Call, op.Return, op.Via = call, r.Record.Now(), fmt.Sprint(via...)
	r.Record.Add(op)
}
