package job_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/job"
	"shoal/internal/pace"
	"shoal/test/stack"
)

// An endless job forks once, and its fork never ends. So its first range must never be left.
type endless struct {
	*counting
	isOver atomic.Bool // has each range end at once
	fails  atomic.Bool
	steps  atomic.Int64
}

func (e *endless) step(ctx context.Context, _ *job.Slice, cursor []byte) (job.Progress, error) {
	e.steps.Add(1)
	switch {
	case e.isOver.Load():
		return job.Progress{}, nil
	case e.fails.Load():
		return job.Progress{}, errors.New("broken")
	case string(cursor) == "enter":
		return job.Progress{Forks: [][]byte{[]byte("fork")}, Next: []byte("leave")}, nil
	case string(cursor) == "leave":
		e.Error("a range is left, although its fork has not been done")
		return job.Progress{}, nil
	}
	return job.Progress{Next: cursor}, pace.Sleep(ctx, 100*time.Millisecond)
}

func (e *endless) job() *job.Job {
	return &job.Job{Kind: kind, Subject: func() string { return "nothing" }, Start: []byte("enter"), Step: e.step}
}

// playEndless begins the job, and leaves it to f, which has yet to serve.
func playEndless(t *testing.T, script func(e *endless, f *stack.Frontend)) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		e, f := &endless{counting: &counting{World: w}}, w.Start()
		f.Jobs().Define(kind, func(context.Context, []byte) (job.Step, error) { return e.step, nil })
		ctx, cancel := context.WithTimeout(w.Context(), 1500*time.Millisecond)
		defer cancel()
		if _, err := f.Jobs().Do(ctx, *e.job()); !errors.Is(err, context.DeadlineExceeded) {
			w.Fatalf("the job ends with %v", err)
		}
		script(e, f)
	})
}

func (e *endless) awaitState(f *stack.Frontend, want job.State) {
	e.Helper()
	e.Within(2*time.Minute, func() error {
		if s := e.status(f); s.State != want {
			return fmt.Errorf("it stands as %+v", s)
		}
		return nil
	})
}

// The fork is cleared away while a session is paused, who has yet to hear that the job has been cancelled.
// If that left the first range, 'project add' would take a directory for adopted whose files are not.
func TestNoRangeGoesOnAfterItsForksHaveBeenClearedAway(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		if step == 20 { // It holds the fork by then.
			break
		}
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			const lasts = 2 * time.Second
			playEndless(t, func(e *endless, f *stack.Frontend) {
				operator, onlooker := e.Start(), e.Start()
				operator.Host.Delay(20*time.Millisecond, 20*time.Millisecond)
				serving, stopServing := context.WithTimeout(e.Context(), 2*lasts)
				defer stopServing()
				sleeper := pause(f.Host, func() error {
					f.Jobs().Serve(serving)
					return nil
				})
				cancelling, interrupt := context.WithTimeout(e.Context(), lasts)
				go operator.Jobs().Cancel(cancelling, e.job().ID())
				for cancelling.Err() == nil && e.status(onlooker).Ranges > 1 {
					time.Sleep(time.Millisecond)
				}
				interrupt()
				e.Must(sleeper.Wake())
				if s := e.status(onlooker); s.State != job.Cancelled {
					e.Errorf("it ends as %+v", s)
				}
			})
		})
	}
}

// Without room a slice goes on to the end of its range, and a caller works in memory.
func TestACancelledJobStopsAlthoughMetadataIsFull(t *testing.T) {
	t.Parallel()
	playEndless(t, func(e *endless, f *stack.Frontend) {
		caller := e.Start()
		f.PretendMetadataIsFull(true, false)
		caller.PretendMetadataIsFull(true, false)
		ctx, cancel := context.WithTimeout(e.Context(), 20*time.Second)
		defer cancel()
		go f.Jobs().Serve(ctx)
		ended := make(chan error, 1)
		go func() {
			_, err := caller.Jobs().Do(ctx, *e.job())
			ended <- err
		}()
		time.Sleep(5 * time.Second)
		_, err := f.Jobs().Cancel(ctx, e.job().ID())
		if callersErr := <-ended; err != nil || !errors.Is(callersErr, job.ErrCancelled) {
			e.Errorf("cancelling returns %v, and the job %v", err, callersErr)
		}
	})
}

// Nobody calls Do again once a tree has been put back, or a bucket's rules have changed.
func TestAJobEndsAlthoughItsFailureIsReferredToNobody(t *testing.T) {
	t.Parallel()
	playEndless(t, func(e *endless, f *stack.Frontend) {
		e.fails.Store(true)
		before := e.steps.Load()
		go f.Jobs().Serve(f.Session.Context())
		time.Sleep(10 * time.Second)
		if failures := e.steps.Load() - before; failures != 1 {
			e.Errorf("it has failed %d times", failures)
		}
		e.isOver.Store(true)
		e.awaitState(f, job.Done)
	})
}
