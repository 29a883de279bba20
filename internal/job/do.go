package job

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"shoal/internal/pace"
	"shoal/internal/txn"
)

// stopPatience is how long Do waits for the other sessions to leave a job that has failed.
const stopPatience = 10 * time.Second

var errBegunByAnother = errors.New("another session has begun the job")

// Do does a job, and returns once it has ended. If it is long, the front-ends help. If it is under way already, Do joins it.
//
// A job that is not attended goes on when ctx ends, or the session. So that it comes to an end
// and is acted on, some session must call Do again. Two callers may each work on it for a slice before they meet.
func (b *Board) Do(ctx context.Context, j Job) (Result, error) {
	w := b.newWorker(ctx)
	w.isPart = pace.HasHeadStart(ctx)
	ctx = pace.WithHeadStart(ctx)
	if j.IsAlone {
		p := &piece{cursor: j.Start}
		_, err := w.begin(ctx, &j, p, nil)
		return Result{Counts: p.counts}, err
	}
	for {
		h, err := b.readHeader(ctx, j.ID())
		if err != nil {
			return Result{}, err
		}
		// Where there is no room, the others may be unable to end the job. It may be the one that would make room.
		if h == nil || h.hasEnded() || !b.hasRoom() {
			if h != nil && h.verdict == cancelled && !j.OverridesCancel {
				return Result{}, ErrCancelled
			}
			p := &piece{cursor: j.Start}
			h, err = w.beginBeside(ctx, &j, p, h)
			if h == nil && (errors.Is(err, errBegunByAnother) || errors.Is(err, errStopped)) {
				continue
			}
			if h == nil {
				return Result{Counts: p.counts}, err
			}
		}
		if err == nil {
			h, err = w.attend(ctx, j.Step, h)
		}
		switch {
		case err != nil:
			if j.IsAttended || ctx.Err() == nil {
				b.abandon(h, err)
			}
			return Result{WasShared: true}, err
		case h == nil: // It ended long ago, while this session was paused.
		case h.verdict == cancelled:
			return Result{h.counts, true}, ErrCancelled
		case h.verdict == failed:
			return Result{h.counts, true}, fmt.Errorf("the job has failed: %s", h.reason)
		default:
			return Result{h.counts, true}, nil
		}
	}
}

// beginBeside is begin, which ends with errStopped if the former run is still going on, and is then stopped.
func (w *worker) beginBeside(ctx context.Context, j *Job, p *piece, former *header) (h *header, err error) {
	if former == nil || former.state() != Running {
		return w.begin(ctx, j, p, former)
	}
	err = w.untilStopped(ctx, former, func(ctx context.Context) (err error) {
		h, err = w.begin(ctx, j, p, former)
		return err
	})
	return h, err
}

// begin works on a job in memory. If a slice does not finish it, it saves the job in place of the former header, and returns the new one.
func (w *worker) begin(ctx context.Context, j *Job, p *piece, former *header) (*header, error) {
	s := &Slice{worker: w, step: j.Step, unsaved: new(sync.Map), isAlone: j.IsAlone}
	for {
		if err := s.work(ctx, p); err != nil || p.isDone() {
			return nil, err
		}
		h := &header{id: j.ID(), run: w.session.Random(), kind: j.Kind, spec: j.Spec, subject: j.Subject(), began: w.session.Now()}
		if j.IsAttended {
			h.attendant = w.session.ID()
		}
		whole := &savedRange{run: h.run, holder: w.session.ID(), cursors: [][]byte{j.Start}}
		if former != nil && former.hasEnded() {
			if err := w.forget(ctx, former); err != nil {
				return nil, err
			}
		}
		err := w.transact(ctx, func(tx *txn.Tx) {
			tx.Edit(headerKey(h.id), func(old []byte) ([]byte, error) {
				if old != nil {
					return nil, errBegunByAnother
				}
				return h.encode(), nil
			})
			tx.Put(whole.key(), whole.encode())
		})
		if errors.Is(err, txn.ErrFull) {
			continue
		}
		if err != nil {
			return nil, err
		}
		err = s.saveMemos(w.session.Context(), h)
		if err != nil { // The first slice cannot be saved without them.
			p = whole.piece()
		}
		return h, errors.Join(err, w.giveBack(h, whole, p, err != nil))
	}
}

// attend works on a job until it has ended, and returns its last header. That is nil if the header has gone.
func (w *worker) attend(parent context.Context, step Step, h *header) (*header, error) {
	ctx, fail := context.WithCancelCause(parent)
	defer w.slices.Wait()
	defer fail(nil)
	open := func(context.Context, []byte) (Step, error) { return step, nil }
	for ctx.Err() == nil {
		if !w.wantsRange() {
			w.pause(ctx, claimGap)
			continue
		}
		current, err := w.readHeader(ctx, h.id)
		if err == nil && (current == nil || current.run != h.run) {
			return nil, nil
		}
		if err == nil && current.hasEnded() {
			return current, nil
		}
		var s *savedRange
		if err == nil {
			s, err = w.claim(ctx, current, true)
		}
		switch {
		case err != nil:
			fail(err)
		case s != nil:
			w.start(ctx, current, s, open, fail)
			w.pause(ctx, claimGap)
		default:
			w.pause(ctx, busyPoll)
		}
	}
	return h, context.Cause(ctx)
}

// abandon stops a job, and waits a while for the others to leave it. If that fails, they stop at the
// end of the session, or the next caller of Do comes to the same failure.
func (b *Board) abandon(h *header, why error) {
	ctx, cancel := context.WithTimeout(b.session.Context(), stopPatience)
	defer cancel()
	_, _ = b.stopAndClear(ctx, h, failed, why.Error())
}
