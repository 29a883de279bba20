package job

import (
	"context"
	"sync"
	"time"

	"shoal/internal/pace"
)

// A Cost is an amount of work, in which listing one name counts 1.
type Cost int

const (
	// PageCost is for reading a page of metadata.
	PageCost Cost = 4
	// ChangeCost is for making, changing or deleting a file.
	ChangeCost Cost = 10
)

// A budget slows all of a session's jobs down while its clients wait. A nil one does not.
type budget struct {
	timeFor func(Cost) time.Duration

	mu        sync.Mutex
	spentUpTo time.Time
}

type budgetKey struct{}

// WithBudget returns a context under which Do and Serve take as long over their work as timeFor says,
// while the session's clients are waiting. Otherwise they go as fast as they can.
func WithBudget(ctx context.Context, timeFor func(Cost) time.Duration) context.Context {
	return context.WithValue(ctx, budgetKey{}, &budget{timeFor: timeFor})
}

func budgetOf(ctx context.Context) *budget {
	b, _ := ctx.Value(budgetKey{}).(*budget)
	return b
}

// Pay waits until the budget of ctx allows for some work outside a job, whether or not clients are waiting.
func Pay(ctx context.Context, cost Cost) error { return budgetOf(ctx).pay(ctx, cost) }

func (b *budget) pay(ctx context.Context, cost Cost) error {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	wait := max(time.Until(b.spentUpTo), 0) + b.timeFor(cost)
	b.spentUpTo = time.Now().Add(wait)
	b.mu.Unlock()
	return pace.Sleep(ctx, wait)
}

func (b *budget) isSpent() bool {
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Until(b.spentUpTo) > 0
}
