// Package localtest starts clusters of real processes for tests.
package localtest

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/local"
	"shoal/test/testtier"
)

// Binary returns the path of a shoal binary: $SHOAL_BINARY, or else one built
// from this tree, which lasts as long as the test.
func Binary(t testing.TB) string {
	t.Helper()
	if binary := os.Getenv("SHOAL_BINARY"); binary != "" {
		return binary
	}
	binary := filepath.Join(t.TempDir(), "shoal")
	if err := build(binary); err != nil {
		t.Fatal(err)
	}
	return binary
}

// Main is the TestMain of a package in which many tests need a binary. It builds one
// for them all, since linking it takes seconds.
func Main(m *testing.M) {
	if flag.Parse(); os.Getenv("SHOAL_BINARY") == "" && !testtier.Quick() {
		dir, err := os.MkdirTemp("", "shoal")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		binary := filepath.Join(dir, "shoal")
		if err := build(binary); err != nil {
			panic(err)
		}
		os.Setenv("SHOAL_BINARY", binary)
	}
	m.Run()
}

func build(binary string) error {
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "shoal/cmd/shoal").CombinedOutput(); err != nil {
		return fmt.Errorf("build shoal: %w\n%s", err, out)
	}
	return nil
}

// ProvisionWith has an earlier build set up a cluster, which then has only the features that it knows.
func ProvisionWith(binary string) local.Provisioner {
	return func(ctx context.Context, c *clusterfile.Cluster, o cluster.FormatOptions) (id, secret string, err error) {
		format := []string{"format", "--yes", "--buffer-size", fmt.Sprint(o.BufferSize)}
		for _, servers := range o.Enclosures {
			format = append(format, strings.Join(servers, ","))
		}
		seeds := "--seed=" + strings.Join(c.Seeds, ",")
		export := []string{"export", "add", c.Export, "--network=127.0.0.0/8", "--network=::1/128", "--no-root-squash", "--any-port", seeds}
		createKey := []string{"key", "create", "root", "--uid=0", "--gid=0", "--grant=*=read-write", "--json", seeds}
		var out []byte
		for _, args := range [][]string{format, export, createKey} {
			var stderr strings.Builder
			step := exec.CommandContext(ctx, binary, append(args, "--key-file", c.KeyFile)...)
			step.Stderr = &stderr
			if out, err = step.Output(); err != nil {
				return "", "", fmt.Errorf("shoal %s: %w: %s", args[0], err, &stderr)
			}
		}
		var key struct{ ID, Secret string }
		err = json.Unmarshal(out, &key)
		return key.ID, key.Secret, err
	}
}

// Start runs a cluster, on free ports and small drives unless o says otherwise,
// until the test ends. A node fails the test if it ends by itself, if it does not stop
// when it is told to, or if its log shows a panic.
func Start(t testing.TB, o local.Options) *local.Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if o.Provision == nil && os.Getenv("SHOAL_BINARY_IS_EARLIER") != "" { // See scripts/audit.sh.
		o.Provision = ProvisionWith(o.Binary)
	}
	o.Dir = cmp.Or(o.Dir, t.TempDir())
	o.DriveSize = cmp.Or(o.DriveSize, local.MinDriveSize)
	o.BufferSize = cmp.Or(o.BufferSize, 64<<20)
	o.BasePort = cmp.Or(o.BasePort, local.FreePorts)
	o.DieWithParent = true
	if o.OnDeath == nil {
		o.OnDeath = func(n *local.Node, state *os.ProcessState) {
			t.Errorf("%s ended by itself (%v):\n%s", n.Name, state, Tail(n))
		}
	}
	o.OnHang = func(n *local.Node) { t.Errorf("%s would not stop, and was killed:\n%s", n.Name, Tail(n)) }
	c, err := local.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Stop()
		for _, n := range c.Nodes() {
			reportPanic(t, n)
		}
	})
	return c
}

// signOfPanic matches what Go's runtime, net/http and package rpc write about a panic.
var signOfPanic = regexp.MustCompile(`(?m)^panic: |^fatal error: |^WARNING: DATA RACE|http: panic serving|an RPC call panicked`)

// reportPanic reads a node's log, since a panic may leave no other trace. A server recovers
// from one in a request, and the client takes that for any other broken connection.
func reportPanic(t testing.TB, n *local.Node) {
	const shownBytes = 8 << 10
	log, err := os.ReadFile(n.Log)
	if err != nil {
		t.Error(err)
	}
	if at := signOfPanic.FindIndex(log); at != nil {
		t.Errorf("%s has panicked:\n%s", n.Name, log[at[0]:min(len(log), at[0]+shownBytes)])
	}
}

// Tail returns the end of a node's log.
func Tail(n *local.Node) string {
	const limit = 32 << 10
	log, _ := os.ReadFile(n.Log)
	return string(log[max(0, len(log)-limit):])
}
