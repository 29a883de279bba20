package bench

import (
	"context"
	"sync/atomic"
	"time"

	"shoal/internal/bench/usage"
	"shoal/internal/parallel"
)

const (
	messagesMetric = "shoal_fabric_messages_total"
	sharedMetric   = "shoal_fs_shared_read_bytes_total"
	fetchedMetric  = "shoal_stripe_read_bytes_total"
	scrapeTimeout  = 2 * time.Second
	scrapeDepth    = 16
)

// count returns a function that says by how much one of the front-ends' counters has
// grown since. It says 0 if the cluster is not here, or a front-end does not tell.
func (n *localNodes) count(ctx context.Context, counter string) (since func() int64) {
	before, isKnown := n.total(ctx, counter)
	return func() int64 {
		if !isKnown {
			return 0
		}
		after, _ := n.total(ctx, counter)
		return max(0, after-before)
	}
}

func (n *localNodes) total(ctx context.Context, counter string) (_ int64, isKnown bool) {
	if n == nil {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var total atomic.Int64
	err := parallel.Each(n.admins, scrapeDepth, func(admin string) error {
		families, err := usage.Scrape(ctx, admin)
		for _, metric := range families[counter].GetMetric() {
			total.Add(int64(metric.GetCounter().GetValue()))
		}
		return err
	})
	if err != nil {
		return 0, false
	}
	return total.Load(), true
}

// reportCost adds to the summary what one operation of a phase cost the cluster, if that is known.
func (r *Result) reportCost(name string, phase Phase) {
	used := phase.ClusterCPU
	if used == nil || phase.Messages == 0 {
		return
	}
	ops := float64(phase.Ops)
	r.headline(phase.Name, "%.1f messages and %.0f µs of the cluster's CPU each",
		r.figure(name+"_messages", ratio(float64(phase.Messages), ops)),
		r.figure(name+"_cpu_us", ratio(1e6*(used.Frontends+used.Servers+used.Enclosures), ops)))
}
