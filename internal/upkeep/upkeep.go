// Package upkeep does what no client waits for: rebuilding, scrubbing, sweeping
// and cleaning. Every front-end runs all of it. The pieces are divided among
// live sessions by hash, and each is safe to do twice, or to leave half done.
package upkeep

import (
	"context"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

type keeper struct {
	session *cluster.Session
	db      *txn.DB
	fs      *fs.FS
}

// Run does the session's share of the upkeep until ctx ends.
func Run(ctx context.Context, s *cluster.Session, db *txn.DB, data *stripe.Store, fsys *fs.FS) {
	k := &keeper{s, db, fsys}
	var tasks sync.WaitGroup
	tasks.Go(func() { data.Tend(ctx, fsys.Index()) })
	tasks.Go(func() { k.repeat(ctx, "rebuild metadata", k.rebuild) })
	tasks.Go(func() { k.repeat(ctx, "sweep metadata", k.sweep) })
	tasks.Go(func() { k.repeat(ctx, "measure metadata", k.measure) })
	tasks.Wait()
}

// afterFailure is the least pause before a task that failed is tried again.
const afterFailure = 2 * time.Second

// repeat runs a task for ever, with the pauses that it asks for.
func (k *keeper) repeat(ctx context.Context, name string, task func(context.Context) (time.Duration, error)) {
	for ctx.Err() == nil {
		pause, err := task(ctx)
		if err != nil && ctx.Err() == nil {
			k.session.Logger().Error("upkeep failed, and will be tried again", "task", name, "error", err)
			pause = max(pause, afterFailure)
		}
		sleep(ctx, pause)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// measure keeps the namespace's idea of its free space fresh, the more so the
// less there is.
func (k *keeper) measure(ctx context.Context) (time.Duration, error) {
	const often, seldom, plenty = 250 * time.Millisecond, 4 * time.Second, 1_000_000
	usage, err := k.fs.Usage(ctx)
	if usage.FreeFiles > plenty {
		return seldom, err
	}
	return often, err
}
