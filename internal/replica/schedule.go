package replica

import (
	"context"
	"errors"
	"slices"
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
	// maxRuns bounds a front-end's runs. With only one, a first copy or a store that hangs would hold up the other schedules.
	maxRuns = 4
)

// Tend makes the scheduled copies that fall to a front-end, until ctx ends. open is Target.Open, but for tests.
func (s Source) Tend(ctx context.Context, clusterKey []byte, open func(Target) (Store, error)) {
	ctx = pace.InBackground(ctx)
	var runs sync.WaitGroup
	defer runs.Wait()
	running, ended := map[string]bool{}, make(chan string, maxRuns)
	for pace.Sleep(ctx, schedulePoll) == nil {
		// This comes first, so that the records are read after those runs have noted their outcomes.
		for len(ended) > 0 {
			delete(running, <-ended)
		}
		list, _ := Schedules(ctx, s.DB) // Status tells of a cluster that cannot be read.
		slices.SortStableFunc(list, func(a, b Replica) int { return a.due().Compare(b.due()) })
		for _, r := range list {
			key := string(replicaKey(r.Top, r.URL))
			isDue := !running[key] && !s.isTaken(&r) && !r.due().After(s.Session.Now())
			if !isDue || len(running) == maxRuns || !s.Session.Owns(xxhash.Sum64String(key)) {
				continue
			}
			running[key] = true
			runs.Go(func() {
				s.runScheduled(ctx, &r, clusterKey, open)
				ended <- key
			})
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
		var report Report
		if report, err = s.Run(ctx, r.Top, r.Target, store, Options{}); report.Number != 0 {
			s.Session.Logger().Info("made a scheduled copy", "url", r.URL, "copy", report.Number, "sent_bytes", report.SentBytes, "expired", report.Expired)
		}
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
