package pace

import (
	"context"
	"sync/atomic"
	"time"
)

// A GrowingLimit is the time limit of something that is tried again until it works. It doubles
// whenever an attempt runs out of time, since a fixed limit would throw away every attempt on
// hardware that needs longer. It is Least again after an attempt that has worked within that.
type GrowingLimit struct {
	Least, Most time.Duration

	extra atomic.Int64 // what the limit has grown by
}

// Try runs one attempt, which must keep to the limit that it is given.
func (l *GrowingLimit) Try(attempt func(limit time.Duration) error) error {
	began, limit := time.Now(), l.Least+time.Duration(l.extra.Load())
	err := attempt(limit)
	switch took := time.Since(began); {
	case err != nil && took >= limit:
		l.extra.Store(int64(min(2*limit, l.Most) - l.Least))
	case err == nil && took < l.Least:
		l.extra.Store(0)
	}
	return err
}

// TryWithin is Try for an attempt that ends with its context.
func (l *GrowingLimit) TryWithin(ctx context.Context, attempt func(context.Context) error) error {
	return l.Try(func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return attempt(ctx)
	})
}
