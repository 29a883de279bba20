// Package rig runs a cluster of real processes under recorded load, breaks it,
// and checks the record. It reaches the cluster only from outside: by its
// protocols, commands, processes and files.
package rig

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/nfsclient"
	"shoal/test/faults/history"
	"shoal/test/testtier"
)

var (
	seed      = flag.Uint64("faults.seed", 1, "seed of the clients' and the faults' choices")
	rounds    = flag.Int("faults.rounds", 1, "multiplies the work between faults, and the number of random faults")
	thinkTime = flag.Duration("faults.think", defaultThinkTime, "a client's mean pause between operations")
	all       = flag.Bool("faults.all", false, "run every variant, even on a machine with few cores")
	mounts    = flag.Int("faults.mounts", 0, "give every cluster this many native mounts, which then carry half of its load")
	durable   = flag.Bool("faults.durable", false, "make native mounts without write-behind, as they are by default")
	untrusted = flag.Bool("faults.untrusted-clock", false, "make native mounts without directory leases, as they are by default in a virtual machine")
	large     = flag.Bool("faults.large", false, "add large files with unstable writes to the usual load")
	project   = flag.Bool("faults.project", false, "make the bucket a project, with a quota and a trash that soon expires")
	logs      = flag.String("faults.logs", "", "a `directory` that keeps the nodes' logs of failed tests")
)

const (
	// Bucket holds all that clients write.
	Bucket = "faults"
	// Patience is how long anything may take before it counts as never.
	Patience = 3 * time.Minute
	// BriefPause outlasts the clients' patience, but not the session. LongPause outlasts both.
	BriefPause = 3 * time.Second
	LongPause  = 15 * time.Second
	// coresPerCluster sets how many tests of a package run at once.
	coresPerCluster = 8
)

var (
	binary string
	// The load takes about two cores, or its share of a machine that has few.
	defaultThinkTime = 40 * time.Millisecond * time.Duration(max(1, coresPerCluster/runtime.GOMAXPROCS(0)))
	clusters         = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerCluster))
)

// Main is a package's TestMain. It builds shoal once.
func Main(m *testing.M) {
	if flag.Parse(); testtier.Quick() {
		return
	}
	if binary = os.Getenv("SHOAL_BINARY"); binary == "" {
		dir, err := os.MkdirTemp("", "shoal")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		binary = filepath.Join(dir, "shoal")
		if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "shoal/cmd/shoal").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("build shoal: %v\n%s", err, out))
		}
	}
	m.Run()
}

// Rounds is 1 unless a longer run was asked for.
func Rounds() int { return *rounds }

// Cramped reports whether there are too few cores to run everything in ten minutes.
func Cramped() bool { return runtime.GOMAXPROCS(0) < coresPerCluster && !*all }

// SkipIfCramped is for variants of a fault that another test covers too. It spares the named subtests.
func SkipIfCramped(t *testing.T, except ...string) {
	if Cramped() && !slices.Contains(except, strings.ReplaceAll(path.Base(t.Name()), "_", " ")) {
		t.Skip("few cores: give -faults.all")
	}
}

// A Rig is a cluster, its clients, and their record.
type Rig struct {
	*local.Cluster
	Record *history.Record
	Top    Dir // the bucket

	t       *testing.T
	ctx     context.Context // ends when the test cannot go on
	cancel  func()
	drafts  Dir // of files that wait to be renamed into place
	clients atomic.Uint64
	values  atomic.Uint64
	load    load
	mounts  []string // the bucket's directory in each native mount

	mu     sync.Mutex
	phases []*phase
	// These count, by front-end, the closes that wasStarved knows of, and the broken connections that it has accounted for.
	closes, excused map[int]float64
}

// Start runs a cluster until the test ends, in parallel with other tests.
func Start(t *testing.T, o local.Options) *Rig {
	t.Parallel()
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
	if o.Binary == "" {
		o.Binary = binary
	}
	r := &Rig{Cluster: localtest.Start(t, o), Record: history.New(), t: t, closes: map[int]float64{}, excused: map[int]float64{}}
	r.ctx, r.cancel = context.WithCancel(t.Context())
	t.Cleanup(r.report)
	r.Phase("start")

	c := r.Client()
	root, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Handle, error) {
		return n.Mount(ctx, r.File.Export)
	})
	c.Must("MOUNT", err)
	bucket, err := c.Mkdir(Dir{Handle: root}, Bucket)
	c.Must("MKDIR", err)
	r.Top = Dir{Handle: bucket.Handle}
	if *project {
		r.must(r.Tool("project", "add", "/"+Bucket, "--quota", "1TiB", "--trash", "5s"))
	}
	r.drafts = c.Dir("drafts")
	r.Mount(*mounts)
	return r
}

// abort fails the test, and ends the calling goroutine. The others follow.
func (r *Rig) abort(format string, args ...any) {
	if r.ctx.Err() == nil {
		r.t.Errorf("at %.3f: %s", r.Record.Now().Seconds(), fmt.Sprintf(format, args...))
		r.cancel()
	}
	r.Sleep(0)
}

// Sleep lets time pass, and ends the calling goroutine if the test cannot go on.
func (r *Rig) Sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
	if r.ctx.Err() != nil {
		r.t.SkipNow() // a test that has failed stays failed
	}
}

// Eventually waits until check returns nil.
func (r *Rig) Eventually(what string, check func() error) {
	const interval = 500 * time.Millisecond
	start := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(start) > Patience {
			r.abort("waited %v until %s: %v", Patience, what, err)
		}
		r.Sleep(interval)
	}
	r.t.Logf("%.1f s until %s", time.Since(start).Seconds(), what)
}

// report checks the record, however the test has ended.
func (r *Rig) report() {
	const shownViolations = 3
	r.load.running.Wait()
	violations := r.Record.Check()
	for _, v := range violations[:min(len(violations), shownViolations)] {
		r.t.Error(v)
	}
	r.t.Logf("seed %d: %d operations checked, %d objects wrong", *seed, len(r.Record.Ops()), len(violations))
	r.reportPhases()
	if r.t.Failed() && *logs != "" {
		to := filepath.Join(*logs, r.t.Name())
		os.RemoveAll(to)
		if err := os.CopyFS(to, os.DirFS(filepath.Dir(r.Frontends[0].Log))); err != nil {
			r.t.Log(err)
		}
	}
}

// Binary returns the path of the build under test.
func Binary() string { return binary }
