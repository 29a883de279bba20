package job

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/pace"
	"shoal/internal/txn"
)

// sliceTime is how long a session works between two saves. It begins no step after that.
const sliceTime = time.Second

// A piece is a range in memory.
type piece struct {
	// cursor is that of the step which has forked, for as long as there is a fork.
	cursor  []byte
	counts  Counts
	fork    *fork
	isBegun bool
}

// A fork is a step whose new ranges are not all done.
type fork struct {
	pieces []*piece
	next   []byte
	counts Counts // of the step, and of the pieces that are done
}

func newFork(cursors [][]byte, next []byte, counts Counts) *fork {
	f := &fork{next: next, counts: counts}
	for _, cursor := range cursors {
		f.pieces = append(f.pieces, &piece{cursor: cursor})
	}
	return f
}

func (p *piece) isDone() bool { return p.cursor == nil && p.fork == nil }

// A Slice is one session's turn at a range, and at the forks of that.
type Slice struct {
	*worker
	step Step
	// header is nil while the job has no records. Its memos are then in unsaved.
	header    *header
	unsaved   *sync.Map
	isAlone   bool
	began     time.Time
	hasFailed atomic.Bool
}

func (s *Slice) isOver() bool {
	return s.hasFailed.Load() || (time.Since(s.began) >= sliceTime && !s.isAlone && s.maySave())
}

// mustEnd reports whether the slice goes on through a checkpoint. A job's first does,
// since nobody can list the job or cancel it until that has ended. A part of some other work gets no such start.
func (s *Slice) mustEnd() bool { return s.header == nil && !s.isPart && !s.isAlone && s.maySave() }

// work advances a piece until it is done, or the slice is over. Even after an error, the piece says what is left.
func (s *Slice) work(ctx context.Context, p *piece) error {
	s.began = time.Now()
	return s.advance(txn.WithoutRequest(pace.InBackground(ctx)), p)
}

func (s *Slice) advance(ctx context.Context, p *piece) error {
	for !p.isDone() {
		if p.fork == nil {
			if err := context.Cause(ctx); err != nil || s.isOver() {
				return err
			}
			progress, err := s.step(ctx, s, p.cursor)
			if errors.Is(err, errPostponed) {
				return nil
			}
			if err != nil {
				s.hasFailed.Store(true)
				return err
			}
			p.isBegun = true
			p.fork = newFork(progress.Forks, progress.Next, progress.Counts)
		}
		if err := s.advanceAll(ctx, p.fork); err != nil || len(p.fork.pieces) > 0 {
			return err
		}
		p.counts.Add(p.fork.counts)
		p.cursor = p.fork.next
		p.fork = nil
	}
	return nil
}

// advanceAll advances the pieces of a fork side by side, and drops those that are done.
func (s *Slice) advanceAll(ctx context.Context, f *fork) error {
	var helpers errgroup.Group
	var err error
	for _, p := range f.pieces {
		// To wait for a helper could be to wait for ever, since they all may be waiting too.
		if s.hasCapacity() && s.helpers.TryAcquire(1) {
			helpers.Go(func() error {
				defer s.helpers.Release(1)
				return s.advance(ctx, p)
			})
		} else {
			err = cmp.Or(err, s.advance(ctx, p))
		}
	}
	err = cmp.Or(helpers.Wait(), err)
	f.pieces = slices.DeleteFunc(f.pieces, func(p *piece) bool {
		if p.isDone() {
			f.counts.Add(p.counts)
		}
		return p.isDone()
	})
	return err
}

var errPostponed = errors.New("the slice has ended while the step waited for its turn")

// Each calls do with every item side by side, within the session's bounds and its budget. Each call costs so much.
// It goes on after a failure, and returns the first error, which the step must return. Calls of Each must not nest.
//
// Steps take turns, and one whose turn comes too late is left to a later slice. Otherwise a slice would
// last for as long as all the steps that it had begun, while other sessions had nothing to do.
func Each[T any](ctx context.Context, s *Slice, items []T, cost Cost, do func(T) error) error {
	if !s.turn.TryAcquire(1) {
		if err := s.turn.Acquire(ctx, 1); err != nil {
			return err
		}
		if s.isOver() {
			s.turn.Release(1)
			return errPostponed
		}
	}
	weight := int64(min(max(cost/ChangeCost, 1), maxOperations))
	var calls errgroup.Group
	var err error
	for _, item := range items {
		if err = s.operations.Acquire(ctx, weight); err != nil {
			break
		}
		calls.Go(func() error {
			defer s.operations.Release(weight)
			return s.Paying(ctx, cost, func() error { return do(item) })
		})
	}
	s.turn.Release(1)
	return cmp.Or(calls.Wait(), err)
}

// Paying calls do, once no checkpoint is being saved. If clients have been waiting meanwhile, it then waits until the budget allows for the cost.
func (s *Slice) Paying(ctx context.Context, cost Cost, do func() error) error {
	clients := s.db.Foreground()
	if !s.mustEnd() {
		if err := clients.YieldToRush(ctx); err != nil {
			return err
		}
	}
	mark := clients.Mark()
	err := do()
	if err == nil && clients.BusySince(mark) {
		err = s.budget.pay(ctx, cost)
	}
	return err
}
