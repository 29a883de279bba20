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
	scrapeTimeout  = 2 * time.Second
	scrapeDepth    = 16
)

// countMessages returns a function that says how many messages the front-ends have sent to the
// enclosures since. It says 0 if the cluster is not here, or a front-end does not tell.
func (n *localNodes) countMessages(ctx context.Context) (since func() int64) {
	before := n.messages(ctx)
	return func() int64 {
		if before == 0 {
			return 0
		}
		return max(0, n.messages(ctx)-before)
	}
}

func (n *localNodes) messages(ctx context.Context) int64 {
	if n == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var total atomic.Int64
	err := parallel.Each(n.admins, scrapeDepth, func(admin string) error {
		families, err := usage.Scrape(ctx, admin)
		for _, metric := range families[messagesMetric].GetMetric() {
			total.Add(int64(metric.GetCounter().GetValue()))
		}
		return err
	})
	if err != nil {
		return 0
	}
	return total.Load()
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
