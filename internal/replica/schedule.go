package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/pace"
	"shoal/internal/project"
)

const (
	// schedulePoll is how often a front-end looks at the schedules.
	schedulePoll = 5 * time.Second
	// maxRetryPause is the longest that a run which has failed is put off.
	maxRetryPause = time.Minute
)

// Tend makes the scheduled copies that fall to a front-end, one at a time, until ctx ends. open is Target.Open, but for tests.
func (s Source) Tend(ctx context.Context, clusterKey []byte, open func(Target) (Store, error)) {
	for pace.Sleep(ctx, schedulePoll) == nil {
		list, _ := Schedules(ctx, s.DB) // Status tells of a cluster that cannot be read.
		var longestDue *Replica
		for _, r := range list {
			if s.isTaken(&r) || r.due().After(s.Session.Now()) || !s.Session.Owns(xxhash.Sum64(replicaKey(r.Top, r.URL))) {
				continue
			}
			if longestDue == nil || r.due().Before(longestDue.due()) {
				longestDue = &r
			}
		}
		if longestDue != nil {
			s.runScheduled(ctx, longestDue, clusterKey, open)
		}
	}
}

// due is when the next run should begin.
func (r *Replica) due() time.Time {
	next := r.Added
	if !r.Newest.IsZero() {
		next = r.Newest.Add(r.Every)
	}
	if retry := r.FailedAt.Add(min(r.Every, maxRetryPause)); retry.After(next) {
		return retry
	}
	return next
}

func (s Source) runScheduled(ctx context.Context, r *Replica, clusterKey []byte, open func(Target) (Store, error)) {
	if p, err := s.FS.Ledger().Get(ctx, project.ID(r.Top)); err == nil && p.ID == 0 {
		_ = s.Unschedule(ctx, r.Top, r.URL) // Its project has gone for good. If this fails, it is tried again.
		return
	}
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() { s.stopOnceUnscheduled(ctx, r, stop) })
	var store Store
	t, err := r.target(clusterKey)
	if err == nil {
		store, err = open(t)
	}
	if err != nil {
		err = errors.Join(err, s.noteOutcome(r.Top, r.Target, Report{}, err))
	} else {
		_, err = s.Run(ctx, r.Top, r.Target, store, Options{})
	}
	if err != nil && ctx.Err() == nil {
		s.Session.Logger().Error("a scheduled copy has failed, and will be tried again", "url", r.URL, "error", err)
	}
}

// stopOnceUnscheduled ends a run whose schedule has been removed, since a first copy can take weeks.
func (s Source) stopOnceUnscheduled(ctx context.Context, r *Replica, stop func()) {
	for pace.Sleep(ctx, schedulePoll) == nil {
		list, err := Schedules(ctx, s.DB)
		isScheduled := err != nil
		for _, other := range list {
			isScheduled = isScheduled || (other.Top == r.Top && other.URL == r.URL && other.Endpoint == r.Endpoint)
		}
		if !isScheduled {
			stop()
		}
	}
}
