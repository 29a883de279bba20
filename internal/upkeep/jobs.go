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

// watchRush lets nothing yield while the checkpoint may need what is yet to be freed.
// That goes for all jobs, since one that has stopped keeps its place on the front-end's worker.
func (k *keeper) watchRush(context.Context) (time.Duration, error) {
	k.db.Foreground().WatchRush(k.fs.IsShortOfRoom() || k.isRemovalAwaited.Load())
	return pace.RushPoll, nil
}

// watchRemovals reads only while the answer matters.
func (k *keeper) watchRemovals(ctx context.Context) (time.Duration, error) {
	const period = time.Second
	if !k.isRemovalAwaited.Load() && !k.db.Foreground().MustYield(ctx) {
		return period, nil
	}
	isAwaited, err := k.fs.IsAnyRemovalAwaited(ctx)
	if err == nil {
		k.isRemovalAwaited.Store(isAwaited)
	}
	return period, err
}

func (k *keeper) tendJobs(ctx context.Context) (time.Duration, error) {
	const period = 5 * time.Second
	if !k.session.Owns(uint64(keyspace.Jobs)) {
		return period, nil
	}
	return period, k.fs.Jobs().Tend(ctx)
}
