package job

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// These bound what one call of Do or Serve has in progress: slices, goroutines that run steps besides, and
	// calls by Each. One of those counts for as many as the ChangeCosts that it has.
	maxSlices     = 8
	maxHelpers    = 16
	maxOperations = 128

	// A session looks for ranges every busyPoll while there are jobs, and for jobs every idlePoll.
	idlePoll = time.Second
	busyPoll = 250 * time.Millisecond
	// claimGap lets a session see whether one range keeps it busy, before it takes another from the others.
	claimGap = 50 * time.Millisecond
	// afterFailure is how long a front-end that has failed at a range leaves the referred ones to their callers.
	afterFailure = time.Minute
)

// A worker is one call of Do or Serve.
type worker struct {
	*Board
	isPart     bool // of some work that has had its own head start
	budget     *budget
	helpers    *semaphore.Weighted
	turn       *semaphore.Weighted // of one, to begin operations
	operations *semaphore.Weighted

	slices     sync.WaitGroup
	running    atomic.Int64
	sliceEnded chan struct{}
	failedAt   atomic.Pointer[time.Time]
}

func (b *Board) newWorker(ctx context.Context) *worker {
	return &worker{
		Board: b, budget: budgetOf(ctx), helpers: semaphore.NewWeighted(maxHelpers), turn: semaphore.NewWeighted(1),
		operations: semaphore.NewWeighted(maxOperations), sliceEnded: make(chan struct{}, 1),
	}
}

// hasCapacity reports whether another step would get anywhere. If not, its range is better left to other sessions.
func (w *worker) hasCapacity() bool {
	if w.budget.isSpent() || !w.operations.TryAcquire(1) {
		return false
	}
	w.operations.Release(1)
	return true
}

func (w *worker) wantsRange() bool {
	running := w.running.Load()
	return running == 0 || (running < maxSlices && w.hasCapacity())
}

// pause returns early when a slice ends.
func (w *worker) pause(ctx context.Context, d time.Duration) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-w.sliceEnded:
	case <-ctx.Done():
	}
}

// workOn works for a slice on a range that the session has claimed, and returns what is left of it.
// A job that has been stopped needs no other clearing up: each of its ranges counts as done.
func (w *worker) workOn(ctx context.Context, h *header, s *savedRange, open Opener) (*piece, error) {
	p := s.piece()
	// h is older than the claim. The range's forks may have been cleared away since, and not done.
	err := w.requireUnstopped(ctx, h)
	if err == nil {
		err = w.untilStopped(ctx, h, func(ctx context.Context) (err error) {
			slice := &Slice{worker: w, header: h}
			if slice.step, err = open(ctx, h.spec); err != nil {
				return err
			}
			return slice.work(ctx, p)
		})
	}
	if errors.Is(err, errStopped) {
		return &piece{counts: p.counts}, nil
	}
	return p, err
}

// start calls workOn in the background, and gives the range back.
func (w *worker) start(ctx context.Context, h *header, s *savedRange, open Opener, fail func(error)) {
	w.running.Add(1)
	w.slices.Go(func() {
		p, err := w.workOn(ctx, h, s, open)
		refers := err != nil && ctx.Err() == nil
		if refers {
			w.failedAt.Store(new(time.Now()))
		}
		if err = errors.Join(err, w.giveBack(h, s, p, refers)); err != nil && ctx.Err() == nil {
			fail(err)
		}
		w.running.Add(-1)
		select {
		case w.sliceEnded <- struct{}{}:
		default:
		}
	})
}

// Serve does the session's share of all jobs, until ctx ends. It is for front-ends.
func (b *Board) Serve(ctx context.Context) {
	w := b.newWorker(ctx)
	defer w.slices.Wait()
	for ctx.Err() == nil {
		pause, err := w.serveOne(ctx)
		if err != nil && ctx.Err() == nil {
			b.session.Logger().Error("could not take part in the cluster's jobs, and will try again", "error", err)
			pause = idlePoll
		}
		w.pause(ctx, pause)
	}
}

// servesReferred reports whether Serve takes a job's referred ranges too. The purpose of a job
// that is not attended may have gone, and then nobody calls Do again.
func (w *worker) servesReferred(h *header) bool {
	failedAt := w.failedAt.Load()
	return h.verdict != unstopped || (h.attendant == 0 && (failedAt == nil || time.Since(*failedAt) > afterFailure))
}

// serveOne starts a slice if it can, and returns how long to wait before the next.
func (w *worker) serveOne(ctx context.Context) (time.Duration, error) {
	if !w.isEnabled() || w.session.Serving() != nil {
		return idlePoll, nil
	}
	if !w.wantsRange() || w.db.Foreground().MustYield(ctx) {
		return claimGap, nil
	}
	headers, err := w.readHeaders(ctx)
	if err != nil {
		return 0, err
	}
	pause := idlePoll
	// Each job is as likely to come first, so a large one holds up no others.
	first := w.session.Random() % uint64(max(len(headers), 1))
	for _, h := range append(headers[first:], headers[:first]...) {
		open, isDefined := w.openers.Load(h.kind)
		if h.hasEnded() || !isDefined {
			continue
		}
		pause = busyPoll
		s, claimErr := w.claim(ctx, h, w.servesReferred(h))
		if s != nil {
			w.start(ctx, h, s, open.(Opener), func(err error) {
				if !errors.Is(err, ErrRefer) {
					w.session.Logger().Warn("a part of a job failed, and is left to whoever began it", "job", h.id, "kind", h.kind, "error", err)
				}
			})
			return claimGap, nil
		}
		err = errors.Join(err, claimErr)
	}
	return pause, err
}
