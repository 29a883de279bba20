// Package localtest starts clusters of real processes for tests.
package localtest

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"shoal/internal/local"
)

// Binary returns the path of a shoal binary: $SHOAL_BINARY, or else one built
// from this tree, which lasts as long as the test.
func Binary(t testing.TB) string {
	t.Helper()
	if binary := os.Getenv("SHOAL_BINARY"); binary != "" {
		return binary
	}
	binary := filepath.Join(t.TempDir(), "shoal")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "shoal/cmd/shoal").CombinedOutput(); err != nil {
		t.Fatalf("build shoal: %v\n%s", err, out)
	}
	return binary
}

// Start runs a cluster, on free ports and small drives unless o says otherwise,
// until the test ends. A node that crashes by itself fails the test.
func Start(t testing.TB, o local.Options) *local.Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	o.Dir = cmp.Or(o.Dir, t.TempDir())
	o.DriveSize = cmp.Or(o.DriveSize, local.MinDriveSize)
	o.BufferSize = cmp.Or(o.BufferSize, 64<<20)
	o.BasePort = cmp.Or(o.BasePort, local.FreePorts)
	o.DieWithParent = true
	if o.OnDeath == nil {
		o.OnDeath = func(n *local.Node, state *os.ProcessState) {
			if state.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
				t.Errorf("%s ended by itself (%v):\n%s", n.Name, state, Tail(n))
			}
		}
	}
	c, err := local.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	return c
}

// Tail returns the end of a node's log.
func Tail(n *local.Node) string {
	const limit = 32 << 10
	log, _ := os.ReadFile(n.Log)
	return string(log[max(0, len(log)-limit):])
}
