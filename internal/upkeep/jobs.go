package upkeep

import (
	"context"
	"time"

	"shoal/internal/job"
	"shoal/internal/keyspace"
)

// timeForJobs gives the cluster's jobs, while clients wait, a budget as large as that of the sweep.
func (k *keeper) timeForJobs(cost job.Cost) time.Duration {
	return k.timeToSweep(int(cost)) / time.Duration(job.PageCost)
}

func (k *keeper) tendJobs(ctx context.Context) (time.Duration, error) {
	const period = 5 * time.Second
	if !k.session.Owns(uint64(keyspace.Jobs)) {
		return period, nil
	}
	return period, k.fs.Jobs().Tend(ctx)
}
