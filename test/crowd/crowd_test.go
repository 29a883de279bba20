// Package crowd sets as many front-ends as a full-size cluster has on the same few
// records. Time is virtual, and the fabric charges for messages, bytes and syncs.
//
//	SHOAL_TESTS=full go test ./test/crowd -v                   # 80 front-ends over 24 enclosures
//	SHOAL_TESTS=full go test ./test/crowd -v -frontends 320    # over 96
//	SHOAL_TESTS=full go test ./test/crowd -v -drives 24        # 576 drives in all
package crowd

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fsck"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var (
	frontendsFlag  = flag.Int("frontends", 0, "the size of the crowd (default 80, or 20 in the quick tier)")
	enclosuresFlag = flag.Int("enclosures", 0, "(default 3 for every 10 front-ends, and at least 4)")
	drives         = flag.Int("drives", 3, "in each enclosure")
	driveGiB       = flag.Int64("drive-gib", 1, "the size of each drive")
	writersFlag    = flag.Int("writers", 0, "in all (default 25 for each front-end)")
	prices         = flag.String("prices", "tunnelled", "what the fabric charges: tunnelled, direct or none")
	unpipelined    = flag.Bool("unpipelined", false, "leave the feature pipelined-updates off")
	roundTrip      = flag.Duration("round-trip", time.Millisecond, "with -prices none; longer stands for an overloaded cluster")
)

const bufferSize = 32 << 20 // of each enclosure

func init() {
	// Package stack expects small worlds, and lets their garbage pile up.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(100)
	}
}

func frontends() int {
	if testtier.Quick() {
		return cmp.Or(*frontendsFlag, 20)
	}
	return cmp.Or(*frontendsFlag, 80)
}

func enclosures() int { return cmp.Or(*enclosuresFlag, max(4, frontends()*3/10)) }
func writers() int    { return cmp.Or(*writersFlag, 25*frontends()) }

// options returns the cluster that the flags ask for.
func options(t *testing.T) clustertest.Options {
	charged, known := map[string]*sim.Prices{"tunnelled": &sim.Tunnelled, "direct": &sim.Direct, "none": nil}[*prices]
	if !known {
		t.Fatalf("there are no prices called %q", *prices)
	}
	var without []cluster.Feature
	if *threeCopies {
		without = append(without, cluster.OneCopy)
	}
	if *unpipelined {
		without = append(without, cluster.PipelinedUpdates)
	}
	return clustertest.Options{
		Seed: *seed, Enclosures: enclosures(), Drives: *drives, DriveSize: *driveGiB << 30, BufferSize: bufferSize,
		Prices: charged, Latency: *roundTrip / 2, Without: without,
	}
}

// runBesideOthers is stack.Run for a test that may run in parallel. A crowd keeps little
// more than one core busy, so on a shared machine they would take too long in turn.
// With -v they do take turns, since the costs that they log come from the process's metrics.
func runBesideOthers(t *testing.T, test func(*stack.World)) {
	if !testing.Verbose() {
		t.Parallel()
	}
	stack.Run(t, options(t), test)
}

// A crowd is a cluster and all its front-ends.
type crowd struct {
	*stack.World
	all      []*stack.Frontend
	refusals *atomic.Int64 // that its clients have met
}

func gather(w *stack.World) crowd {
	c := crowd{World: w, refusals: new(atomic.Int64)}
	for range frontends() {
		c.all = append(c.all, w.Start())
	}
	time.Sleep(time.Second) // all learn the last epoch
	return c
}

func (c crowd) startUpkeep() {
	for _, f := range c.all {
		f.WithUpkeep()
	}
}

// client returns a client of the n'th front-end, counting round and round.
func (c crowd) client(n int) client { return client{c.all[n%len(c.all)], c.refusals} }

// everyWriter has all writers work at once, and returns how long the slowest took.
func (c crowd) everyWriter(work func(rank int) error) time.Duration {
	c.Helper()
	start := time.Now()
	var group errgroup.Group
	for rank := range writers() {
		group.Go(func() error { return work(rank) })
	}
	c.Must(group.Wait())
	return time.Since(start)
}

func (c crowd) mustBeClean() {
	c.Helper()
	report, err := c.all[0].Fsck(c.Context(), false)
	c.Must(err)
	if report.Verdict != fsck.Clean {
		c.Errorf("fsck: %+v", report)
	}
}

// counters are the totals of all front-ends, by the names of their metrics.
type counters map[string]float64

// The simulated fabric has no metrics, so its figures get the names of the real one's.
const (
	fabricOps           = "shoal_fabric_ops_total"
	fabricMessages      = "shoal_fabric_messages_total"
	fabricSentBytes     = "shoal_fabric_sent_bytes_total"
	fabricReceivedBytes = "shoal_fabric_received_bytes_total"
)

// sentAgain is counted by the clients, and has no metric.
const sentAgain = "requests sent again"

func (c crowd) counters() counters {
	families, err := prometheus.DefaultGatherer.Gather()
	c.Must(err)
	total := counters{sentAgain: float64(c.refusals.Load())}
	for _, family := range families {
		total.add(family)
	}
	for _, f := range c.all {
		stats := f.Host.Stats()
		total[fabricOps] += float64(stats.Ops)
		total[fabricMessages] += float64(stats.Messages)
		total[fabricSentBytes] += float64(stats.BytesWritten)
		total[fabricReceivedBytes] += float64(stats.BytesRead)
	}
	return total
}

func (total counters) add(family *dto.MetricFamily) {
	for _, metric := range family.Metric {
		total[family.GetName()] += metric.GetCounter().GetValue()
	}
}

func (total counters) since(earlier counters) counters {
	growth := make(counters)
	for name, value := range total {
		growth[name] = value - earlier[name]
	}
	return growth
}

// per describes what each of so many operations cost.
func (total counters) per(operations int) string {
	n := float64(operations)
	return strings.Join([]string{
		fmt.Sprintf("%.1f Ops", total[fabricOps]/n),
		fmt.Sprintf("%.1f messages", total[fabricMessages]/n),
		fmt.Sprintf("%.1f KB", (total[fabricSentBytes]+total[fabricReceivedBytes])/n/1000),
		fmt.Sprintf("%.2f lost races", total["shoal_cell_conflicts_total"]/n),
		fmt.Sprintf("%.3f waits", total["shoal_txn_waits_total"]/n),
	}, ", ")
}
