package upkeep

import (
	"context"
	"time"

	"shoal/internal/job"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
)

// timeForJobs gives the cluster's jobs, while clients wait, a budget as large as that of the sweep.
func (k *keeper) timeForJobs(cost job.Cost) time.Duration {
	return k.timeToSweep(int(cost)) / time.Duration(job.PageCost)
}

// watchRush lets nothing yield while room is short, since the checkpoint may need what is yet to be freed.
func (k *keeper) watchRush(context.Context) (time.Duration, error) {
	k.db.Foreground().WatchRush(k.fs.IsShortOfRoom())
	return pace.RushPoll, nil
}

func (k *keeper) tendJobs(ctx context.Context) (time.Duration, error) {
	const period = 5 * time.Second
	if !k.session.Owns(uint64(keyspace.Jobs)) {
		return period, nil
	}
	return period, k.fs.Jobs().Tend(ctx)
}
