// Package stack runs whole front-ends, from the session up to the namespace, on
// a simulated cluster and in virtual time.
package stack

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/keyspace"
	"shoal/internal/stripe"
	"shoal/internal/txn"
	"shoal/internal/upkeep"
)

const (
	defaultHints = 4 << 20
	// timeLimit is virtual. Heartbeats keep a bubble from noticing a deadlock.
	timeLimit = 20 * time.Minute
)

func init() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(800) // worlds are small, and soon garbage
	}
}

// A World is a cluster, and the test that it belongs to.
type World struct {
	*testing.T
	*clustertest.Cluster
	// watchdog ends a test that is stuck, at the deadline.
	watchdog *time.Timer
	deadline time.Time
}

// Run calls test with a new cluster, and then kills all that runs on it.
func Run(t *testing.T, o clustertest.Options, test func(*World)) {
	synctest.Test(t, func(t *testing.T) {
		w := &World{T: t, Cluster: clustertest.New(t, o)}
		defer time.Sleep(time.Minute) // a bubble must outlive its sleepers
		defer w.Close()
		w.deadline = time.Now().Add(timeLimit)
		w.watchdog = time.AfterFunc(timeLimit, func() {
			debug.SetTraceback("all")
			panic(t.Name() + " is stuck")
		})
		defer w.watchdog.Stop()
		test(w)
	})
}

// Idle lets time pass that does not count towards the test's limit. It is cheap only while no front-end runs.
func (w *World) Idle(d time.Duration) {
	w.deadline = w.deadline.Add(d)
	w.watchdog.Reset(time.Until(w.deadline))
	time.Sleep(d)
}

// Must ends the test if err is not nil.
func (w *World) Must(err error) {
	if err != nil {
		w.Helper()
		w.Fatal(err)
	}
}

// Within waits until holds returns nil, and looks less often as time goes on.
func (w *World) Within(limit time.Duration, holds func() error) {
	w.Helper()
	for start := time.Now(); ; time.Sleep(time.Second/4 + time.Since(start)/3) {
		err := holds()
		if err == nil {
			return
		}
		if time.Since(start) > limit {
			w.Fatalf("after %v: %v", limit, err)
		}
	}
}

// A Frontend is one session and its layers.
type Frontend struct {
	*fs.FS
	Host    *sim.Host
	Session *cluster.Session
	DB      *txn.DB
	Data    *stripe.Store
}

// Start starts a front-end that does no upkeep.
func (w *World) Start() *Frontend {
	w.Helper()
	f, err := w.StartOn(w.Context(), w.NewHost(), defaultHints)
	w.Must(err)
	return f
}

// StartOn is Start for when it may fail.
func (w *World) StartOn(ctx context.Context, host *sim.Host, hintBytes int64) (*Frontend, error) {
	return w.start(ctx, host, hintBytes, cluster.Options{})
}

// StartTool starts the session of a command, to which no upkeep falls.
func (w *World) StartTool() *Frontend {
	w.Helper()
	f, err := w.start(w.Context(), w.NewHost(), defaultHints, cluster.Options{Tool: true})
	w.Must(err)
	return f
}

func (w *World) start(ctx context.Context, host *sim.Host, hintBytes int64, o cluster.Options) (*Frontend, error) {
	session, err := w.JoinFrom(ctx, w.T, host, o)
	if err != nil {
		return nil, err
	}
	f := &Frontend{Host: host, Session: session}
	if f.DB, err = txn.Open(ctx, session, hintBytes); err == nil {
		f.Data = stripe.Open(session, f.DB)
		f.FS, err = fs.Open(ctx, session, f.DB, f.Data)
	}
	if err != nil {
		session.Abandon(err)
		return nil, err
	}
	return f, nil
}

// WithUpkeep makes f do its share of the upkeep from now on.
func (f *Frontend) WithUpkeep() *Frontend {
	go upkeep.Run(f.Session.Context(), f.Session, f.DB, f.Data, f.FS, nil)
	return f
}

// Fsck checks the cluster.
func (f *Frontend) Fsck(ctx context.Context, repair bool) (fsck.Report, error) {
	return (&fsck.Checker{Session: f.Session, DB: f.DB, Data: f.Data, FS: f.FS, Repair: repair}).Run(ctx)
}

// Swept returns nil if fsck finds neither a problem nor garbage.
func (f *Frontend) Swept() error {
	report, err := f.Fsck(f.Session.Context(), false)
	if err == nil && (report.Verdict != fsck.Clean || report.Garbage > 0) {
		err = fmt.Errorf("fsck: %+v", report)
	}
	return err
}

// Scatter starts a leaf at each record of the namespace that pick accepts. A few
// files then need the protocols that otherwise only a large tree would.
func (f *Frontend) Scatter(ctx context.Context, pick func(key []byte) bool) error {
	var keys [][]byte
	inodes := []byte{keyspace.Inodes}
	err := f.DB.Scan(ctx, inodes, keyspace.End(inodes), func(key, _ []byte) bool {
		if pick(key) {
			keys = append(keys, key)
		}
		return true
	})
	for i := 0; i < len(keys) && err == nil; i++ {
		err = f.DB.Cut(ctx, keys[i])
	}
	return err
}
