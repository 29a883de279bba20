package fsck

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/job"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// Reading all the data is most of a check, so the front-ends share that. They only vouch for what is
// sound. A range in which one finds anything is referred to the checker, which reads it again, and reports.

// Job is the kind of that work. Its items are the segments.
const Job job.Kind = "fsck"

const (
	// A segment takes two grids of memory. These costs let the checker read 32 at once, and a front-end 8.
	checkersSegmentCost  = 4 * job.ChangeCost
	frontendsSegmentCost = 16 * job.ChangeCost
	// bytesPerPage is how much data counts as one page against the budget.
	bytesPerPage = 64 << 10
	// progressPoll is how often the checker looks how far the others have got.
	progressPoll = time.Second
)

// Help makes a front-end take part in the checks of others.
func Help(files *fs.FS, data *stripe.Store) {
	files.Jobs().Define(Job, func(context.Context, []byte) (job.Step, error) {
		return stepThroughSegments(frontendsSegmentCost, func(ctx context.Context, id stripe.SegmentID, pacer stripe.Pacer) error {
			var hasFound atomic.Bool
			check := stripe.SegmentCheck{Store: data, Index: files.Index(), Report: func(stripe.Problem) { hasFound.Store(true) }, IsImpatient: true}
			if err := check.Run(ctx, id, pacer); err != nil || !hasFound.Load() {
				return err
			}
			return job.ErrRefer
		}), nil
	})
}

func stepThroughSegments(cost job.Cost, check func(context.Context, stripe.SegmentID, stripe.Pacer) error) job.Step {
	const recordsPerStep = 2
	return func(ctx context.Context, s *job.Slice, cursor []byte) (job.Progress, error) {
		var read atomic.Int64
		pacer := func(bytes int, do func() error) error {
			read.Add(int64(bytes))
			return s.Paying(ctx, job.PageCost*job.Cost(1+bytes/bytesPerPage), do)
		}
		return s.StepThroughKeys(ctx, cursor, recordsPerStep, func(records []txn.Record) (job.Counts, error) {
			var ids []stripe.SegmentID
			for _, r := range records {
				if id, isSegment := stripe.SegmentOf(r.Key); isSegment {
					ids = append(ids, id)
				}
			}
			err := job.Each(ctx, s, ids, cost, func(id stripe.SegmentID) error { return check(ctx, id, pacer) })
			return job.Counts{Items: int64(len(ids)), Bytes: read.Load()}, err
		})
	}
}

// checkSegments checks the accounts of space, and then all live data.
func (c *Checker) checkSegments(ctx context.Context) (problems []stripe.Problem, _ error) {
	const unit = "segments of data"
	c.reach(Progress{Unit: unit})
	var mu sync.Mutex
	check := &stripe.SegmentCheck{Store: c.Data, Index: c.FS.Index(), Report: func(p stripe.Problem) {
		mu.Lock()
		defer mu.Unlock()
		problems = append(problems, p)
	}}
	segments, err := c.Data.CheckSpace(ctx, check.Report)
	if err != nil {
		return problems, err
	}
	c.reach(Progress{Unit: unit, Of: segments})
	all := []byte{keyspace.Segments}
	reading := job.Job{
		Kind: Job, Spec: codec.Writer(nil).Word(c.Session.Random()), Subject: func() string { return "all data" },
		Start: job.KeyRange{From: all, To: keyspace.End(all)}.Cursor(), IsAttended: true,
		IsAlone: c.report.Verdict != Clean && c.report.Verdict != Degraded, // A damaged tree is no place for new records.
		Step: stepThroughSegments(checkersSegmentCost, func(ctx context.Context, id stripe.SegmentID, pacer stripe.Pacer) error {
			defer c.step()
			return check.Run(ctx, id, pacer)
		}),
	}
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	if !reading.IsAlone {
		watcher.Go(func() { c.followOthers(watching, reading.ID()) })
	}
	_, err = c.FS.Jobs().Do(ctx, reading)
	stop()
	watcher.Wait()
	return problems, err
}

// followOthers adds their part to the progress, until ctx ends.
func (c *Checker) followOthers(ctx context.Context, id job.ID) {
	for pace.Sleep(ctx, progressPoll) == nil {
		list, _ := c.FS.Jobs().List(ctx) // A failure only leaves the figure behind.
		c.mu.Lock()
		for _, s := range list {
			if s.ID == id {
				c.progress.Done = max(c.progress.Done, int(s.Items))
			}
		}
		c.mu.Unlock()
	}
}
