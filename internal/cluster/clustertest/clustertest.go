// Package clustertest gives tests a formatted cluster in a simulated world.
//
// Use it inside a synctest bubble, or anywhere with Options.Instant. Everything
// that it starts has ended when the test's cleanups have run.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric/sim"
)

// ErrKilled is the cause with which a session ends when its host is killed.
var ErrKilled = errors.New("front-end was killed")

const joinTimeout = time.Minute

// Options describe a cluster. Zero fields take their defaults.
type Options struct {
	Seed       uint64
	Enclosures int   // default 4
	Drives     int   // per enclosure; default 3
	DriveSize  int64 // default 256 MiB
	BufferSize int64 // per enclosure; default 256 MiB
	// MetadataShare is the part of each drive that holds cells; default 1/6.
	MetadataShare float64
	// Latency is as in sim.Options.
	Latency time.Duration
	// Prices are as in sim.Options.
	Prices *sim.Prices
	// Instant makes healthy Ops take no time.
	Instant bool
	// Without are features to leave off.
	Without []cluster.Feature
	// Logger gets the sessions' logs, which by default are dropped.
	Logger *slog.Logger
}

// A Cluster is a formatted world.
type Cluster struct {
	*sim.World
	options Options
	joins   atomic.Uint64
}

// New returns a cluster that no session has joined yet.
func New(t testing.TB, o Options) *Cluster {
	t.Helper()
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	w := sim.New(sim.Options{
		Seed: o.Seed, Enclosures: o.Enclosures, Drives: o.Drives, DriveSize: o.DriveSize,
		Latency: o.Latency, Prices: o.Prices, Instant: o.Instant,
	})
	t.Cleanup(w.Close)
	if err := cluster.Format(context.Background(), w.NewHost(), cluster.FormatOptions{
		Enclosures: w.Addresses(), BufferSize: o.BufferSize, MetadataShare: o.MetadataShare, Seed: o.Seed<<1 | 1,
		Without: o.Without, Tolerance: tolerances.get,
	}); err != nil {
		t.Fatalf("format: %v", err)
	}
	return &Cluster{World: w, options: o}
}

// Join starts a front-end on a host of its own. Killing the host ends the session.
func (c *Cluster) Join(t testing.TB) (*cluster.Session, *sim.Host) {
	t.Helper()
	host := c.NewHost()
	return c.mustJoin(t, host, cluster.Options{}), host
}

// Observe starts a session for a tool.
func (c *Cluster) Observe(t testing.TB) *cluster.Session {
	t.Helper()
	return c.mustJoin(t, c.NewHost(), cluster.Options{Observer: true})
}

func (c *Cluster) mustJoin(t testing.TB, host *sim.Host, o cluster.Options) *cluster.Session {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
	defer cancel()
	s, err := c.JoinFrom(ctx, t, host, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// JoinFrom is Join for when it may fail. It fills in the options left zero.
func (c *Cluster) JoinFrom(ctx context.Context, t testing.TB, host *sim.Host, o cluster.Options) (*cluster.Session, error) {
	n := c.joins.Add(1)
	if o.Name == "" {
		o.Name = fmt.Sprintf("fe%d", n-1)
	}
	if o.Seeds == nil {
		o.Seeds = c.Seeds()
	}
	if o.Logger == nil {
		o.Logger = c.options.Logger
	}
	if o.Seed == 0 {
		o.Seed = c.options.Seed<<20 + n
	}
	o.InstantOps = c.options.Instant
	s, err := cluster.Join(ctx, host, o)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(host.Context(), func() { s.Abandon(ErrKilled) })
	t.Cleanup(func() {
		s.Abandon(cluster.ErrClosed)
		s.Close()
	})
	return s, nil
}

// Seeds returns the addresses of both servers of the first few enclosures.
func (c *Cluster) Seeds() (seeds []string) {
	for _, servers := range c.Addresses()[:cluster.Copies] {
		seeds = append(seeds, servers...)
	}
	return seeds
}

// Drive returns the device that a map knows by the given ID.
func (c *Cluster) Drive(m *cluster.Map, id cluster.DriveID) *sim.Drive {
	d := m.Drives[id]
	return c.Enclosure(int(d.Enclosure)).Drive(int(d.Slot))
}
