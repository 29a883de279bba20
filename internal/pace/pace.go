// Package pace makes work wait: for a time, or to keep upkeep out of the clients' way.
package pace

import (
	"context"
	"sync/atomic"
	"time"
)

// Sleep waits for a time, or until ctx ends, and then returns ctx's cause.
func Sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return context.Cause(ctx)
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

type backgroundKey struct{}

// InBackground returns a context whose calls no client waits for, although they are made as a client's are.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// IsBackground reports whether ctx comes from InBackground. Its calls must not count in a Foreground.
func IsBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

// A Foreground counts the calls that clients are waiting for. Its zero value is ready.
type Foreground struct {
	// ServedWithin, unless nil, returns how much of the last d was no outage. It is set before any use.
	ServedWithin func(d time.Duration) time.Duration
	// Peers, unless nil, share their rushes. It is set before any use too.
	Peers Peers

	begun, ended atomic.Uint64
	rush         rush
}

// Begin says that a client waits, until End.
func (f *Foreground) Begin() { f.begun.Add(1) }

// End goes with Begin.
func (f *Foreground) End() { f.ended.Add(1) }

// Waiting returns how many clients wait now.
func (f *Foreground) Waiting() int {
	ended := f.ended.Load()
	return int(f.begun.Load() - ended)
}

// A Mark is a moment in the life of a Foreground.
type Mark uint64

// Mark returns the present moment.
func (f *Foreground) Mark() Mark { return Mark(f.ended.Load()) }

// BusySince reports whether any client has waited since the mark. One whose call
// began earlier counts too: clients that are stuck need the drives most of all.
func (f *Foreground) BusySince(m Mark) bool { return f.begun.Load() != uint64(m) }

// Rest sleeps for d. For as long as clients have been waiting meanwhile it sleeps
// again, up to so many more times. So upkeep slows down under load, but never stops.
func (f *Foreground) Rest(ctx context.Context, d time.Duration, more int) error {
	for {
		mark := f.Mark()
		if err := Sleep(ctx, d); err != nil || more == 0 || !f.BusySince(mark) {
			return err
		}
		more--
	}
}

// WorkSince returns the time since work began, less what that has spent waiting for an outage to end.
func (f *Foreground) WorkSince(began time.Time) time.Duration {
	if f.ServedWithin == nil {
		return time.Since(began)
	}
	return f.ServedWithin(time.Since(began))
}

// Yielding runs work and then, if clients were waiting meanwhile, rests for so many
// times as long as it took.
func (f *Foreground) Yielding(ctx context.Context, times float64, work func()) {
	began := time.Now()
	mark := f.Mark()
	work()
	if f.BusySince(mark) {
		_ = Sleep(ctx, time.Duration(times*float64(f.WorkSince(began)))) // The caller watches ctx.
	}
}
