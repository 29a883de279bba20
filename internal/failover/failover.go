// Package failover holds what the NFS and S3 clients have in common: when to
// give up on a front-end, and how long to keep trying the others.
package failover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	firstPause   = time.Millisecond
	longestPause = 250 * time.Millisecond
)

// Policy bounds the attempts at one request. The zero Policy makes a single
// attempt and waits for as long as its context allows.
type Policy struct {
	// Timeout is how long a front-end may stay silent while it owes an answer.
	// A transfer that is slow but moving does not time out.
	Timeout time.Duration
	// Patience is how long after the first attempt another may still start.
	Patience time.Duration
	// OnRetry, if set, is told why each failed attempt is repeated.
	OnRetry func(cause error)
	// Balancer, if set, chooses the front-end of each connection.
	Balancer *Balancer
}

// Run calls attempt until it succeeds, fails for good, or patience runs out.
// The first repeat is immediate, because it usually goes to another front-end.
func (p *Policy) Run(ctx context.Context, attempt func() (retry bool, err error)) error {
	start := time.Now()
	var pause time.Duration
	for {
		retry, err := attempt()
		if err == nil || !retry || p.Patience == 0 {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if time.Since(start) >= p.Patience {
			return fmt.Errorf("gave up after %v: %w", p.Patience, err)
		}
		if p.OnRetry != nil {
			p.OnRetry(err)
		}
		if pause > 0 {
			select {
			case <-time.After(pause/2 + rand.N(pause/2)):
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		pause = min(max(2*pause, firstPause), longestPause)
	}
}

// Deadline returns when silence that begins now becomes a time-out, or the
// zero time if it never does.
func (p *Policy) Deadline() time.Time {
	if p.Timeout == 0 {
		return time.Time{}
	}
	return time.Now().Add(p.Timeout)
}
