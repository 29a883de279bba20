package pool

import (
	"context"
	"sync"
)

// Rounds lets callers that have the same question share one call. A caller joins the next call that starts, and never
// one that is under way, as with singleflight it would. So no answer is older than its question.
// The zero value is ready, and safe for concurrent use.
type Rounds[Question comparable, Answer any] struct {
	mu sync.Mutex
	// next has a key for each question that is being asked, and under it the round that will follow, or nil.
	next map[Question]*round[Answer]
}

type round[Answer any] struct {
	ask func(context.Context) Answer
	// answer may be read once done is closed.
	done   chan struct{}
	answer Answer
}

// Ask returns what ask does, or the ask of another caller with the same question. If ctx ends first, it may return the zero value.
func (all *Rounds[Question, Answer]) Ask(ctx context.Context, q Question, ask func(context.Context) Answer) (answer Answer) {
	next := all.join(q, ask)
	if next == nil {
		defer all.startNext(q)
		return ask(ctx)
	}
	select {
	case <-next.done:
		return next.answer
	case <-ctx.Done():
		return answer
	}
}

// join returns nil if the caller is to ask at once.
func (all *Rounds[Question, Answer]) join(q Question, ask func(context.Context) Answer) *round[Answer] {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.next == nil {
		all.next = map[Question]*round[Answer]{}
	}
	next, isBeingAsked := all.next[q]
	if isBeingAsked && next == nil {
		next = &round[Answer]{ask: ask, done: make(chan struct{})}
	}
	all.next[q] = next
	return next
}

func (all *Rounds[Question, Answer]) startNext(q Question) {
	all.mu.Lock()
	defer all.mu.Unlock()
	next := all.next[q]
	if next == nil {
		delete(all.next, q)
		return
	}
	all.next[q] = nil
	go func() {
		defer all.startNext(q)
		defer close(next.done)
		next.answer = next.ask(context.Background()) // It must outlive any one of its callers.
	}()
}
