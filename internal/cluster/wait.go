package cluster

import (
	"context"
	"time"
)

// gather asks about every key at once. It returns as soon as the answers are
// enough, so that a frozen enclosure delays nobody; otherwise when all are in,
// with the last failure, if there was one. A nil enough waits for all.
func gather[K comparable, V any](ctx context.Context, keys []K, ask func(K) (V, error), enough func(map[K]V) bool) (map[K]V, error) {
	type answer struct {
		key   K
		value V
		err   error
	}
	answered := make(chan answer, len(keys))
	for _, key := range keys {
		go func() {
			value, err := ask(key)
			answered <- answer{key, value, err}
		}()
	}
	answers := make(map[K]V, len(keys))
	var failure error
	for range keys {
		select {
		case <-ctx.Done():
			return answers, context.Cause(ctx)
		case a := <-answered:
			if a.err != nil {
				failure = a.err
				continue
			}
			answers[a.key] = a.value
		}
		if enough != nil && enough(answers) {
			return answers, nil
		}
	}
	return answers, failure
}

// A signal wakes a goroutine. Raising it many times is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns when the signal is raised or d has passed; with an error, if ctx has ended.
func (s signal) wait(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-s:
	case <-timer.C:
	}
	return context.Cause(ctx)
}

// await is wait with no limit.
func (s signal) await(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-s:
	}
	return context.Cause(ctx)
}
