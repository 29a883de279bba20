package fair

import (
	"container/list"
	"context"
	"sync/atomic"
	"time"

	"shoal/internal/flow"
	"shoal/internal/project"
)

// A Request is what is known of one before it is served.
type Request struct {
	Owner Owner
	Clues Clues
	// Work is the most that it will do before it ends or calls Continue.
	Work Work
}

// A Ticket is one request's turn. A nil one never waits.
type Ticket struct {
	scheduler *Scheduler
	request   Request
	jobName   string
	// guessed is the project that it was first taken for, and limit is what that had then.
	guessed        project.ID
	limit          flow.Limit
	isHeldOnAGuess bool
	wasMisguessed  atomic.Bool

	// The scheduler's mutex guards the rest.
	job      *job // nil once it has ended
	work     Work
	place    *list.Element // in job.waiting, or nil
	queuedAt time.Time
	called   chan struct{} // closed when it leaves the queue; nil if it was never there
	held     time.Duration
}

// Queue returns a request's ticket, on which the caller must call Wait, and then End or Cancel.
func (s *Scheduler) Queue(r Request) *Ticket {
	if s == nil {
		return nil
	}
	t := &Ticket{scheduler: s, request: r, work: r.Work}
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	guessed, isByObject := s.guesses.guess(r.Clues)
	s.enqueue(t, guessed, now)
	t.guessed = guessed
	t.isHeldOnAGuess = !isByObject && t.place != nil && t.job.share.HasLimit() && now.Sub(t.job.heldAt) < heldLately
	t.jobName, t.limit = t.job.name, t.job.limit(s.frontends, now)
	return t
}

// Job names the job that the request was first taken for, so that later queues can give jobs turns too.
func (t *Ticket) Job() string {
	if t == nil {
		return ""
	}
	return t.jobName
}

// Limit says how the request's memory must be counted. in is its project, or 0 while that is unknown.
func (t *Ticket) Limit(in project.ID) flow.Limit {
	if t == nil || (in == 0 && t.wasMisguessed.Load()) {
		return flow.Limit{}
	}
	if in == 0 || in == t.guessed {
		return t.limit
	}
	s, now := t.scheduler, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(jobID{project: in}, now).limit(s.frontends, now)
}

// IsHeldOnAGuess reports whether the request waits for the limit of a project that may not be its own.
// The caller should then call CheckGuess.
func (t *Ticket) IsHeldOnAGuess() bool { return t != nil && t.isHeldOnAGuess }

// CheckGuess calls find in the background, and moves the request to the queue of the project that it returns.
// The limit paces these reads too, since a client has only so many requests waiting.
func (t *Ticket) CheckGuess(find func(context.Context) (project.ID, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), jobMemory)
		defer cancel()
		in, err := find(ctx)
		if err != nil || in == t.guessed {
			return
		}
		t.change(func(s *Scheduler, now time.Time) {
			if t.place == nil {
				return
			}
			t.wasMisguessed.Store(true)
			t.job.waiting.Remove(t.place)
			t.job = s.find(jobOf(in, t.request.Owner), now)
			t.place = t.job.waiting.PushBack(t)
			s.noteArrival(t.job, now)
			s.contend(t.job, now)
		})
	}()
}

// IsHolding reports whether a project's limit has lately kept a request waiting here.
func (s *Scheduler) IsHolding(in project.ID) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	j := s.jobs[jobID{project: in}]
	return j != nil && time.Since(j.heldAt) < heldLately
}

// Wait returns once the request may go on. It fails only if ctx ends.
func (t *Ticket) Wait(ctx context.Context) error {
	if t == nil || t.called == nil {
		return nil
	}
	select {
	case <-t.called:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Continue is for a long transfer that has moved all the bytes of its turn, in a
// project that is now known. It waits for another turn, of the given bytes.
func (t *Ticket) Continue(ctx context.Context, in project.ID, bytes int64) error {
	if t == nil {
		return nil
	}
	t.change(func(s *Scheduler, now time.Time) {
		t.settle(in, t.work, now)
		t.work = Work{Bytes: bytes}
		s.enqueue(t, in, now)
	})
	return t.Wait(ctx)
}

// End says in which project the request has worked, and how many bytes it has moved in its
// last turn. It returns for how long the request has been held back in all.
func (t *Ticket) End(in project.ID, bytes int64) (held time.Duration) {
	if t == nil {
		return 0
	}
	t.change(func(_ *Scheduler, now time.Time) {
		done := t.work
		done.Bytes = bytes
		t.settle(in, done, now)
		held = t.held
	})
	if held > 0 {
		heldRequests.Inc()
		heldSeconds.Add(held.Seconds())
	}
	return held
}

// Cancel ends the ticket of a request that has not been served. It does nothing after End.
func (t *Ticket) Cancel() {
	if t != nil {
		t.change(func(_ *Scheduler, now time.Time) { t.withdraw(now) })
	}
}

// change calls f under the scheduler's mutex, unless the ticket has ended, and lets others in afterwards.
func (t *Ticket) change(f func(*Scheduler, time.Time)) {
	s := t.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	j := t.job
	if j == nil {
		return
	}
	now := time.Now()
	f(s, now)
	s.contend(j, now)
	s.dispatch(now)
}

// settle replaces the charge for a turn, which rested on guesses, by the true one.
func (t *Ticket) settle(in project.ID, done Work, now time.Time) {
	wasServed := t.place == nil
	t.withdraw(now)
	if wasServed {
		s := t.scheduler
		s.guesses.learn(t.request.Clues, in)
		s.find(jobOf(in, t.request.Owner), now).charge(done, 1)
	}
}

// withdraw undoes Scheduler.enqueue.
func (t *Ticket) withdraw(now time.Time) {
	if t.place != nil {
		t.leaveQueue(now)
	} else {
		t.job.charge(t.work, -1)
		t.job.inProgress -= t.work.room()
		t.scheduler.window.inProgress -= t.work.room()
	}
	t.job = nil
}

func (t *Ticket) leaveQueue(now time.Time) {
	t.job.waiting.Remove(t.place)
	t.place = nil
	t.held += now.Sub(t.queuedAt)
	close(t.called)
}
