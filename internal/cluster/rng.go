package cluster

import (
	"math/rand/v2"
	"sync"
	"time"
)

// An rng is a source of random numbers that goroutines can share.
type rng struct {
	mu     sync.Mutex
	source *rand.Rand
}

// newRNG returns one that repeats if seed is not 0.
func newRNG(seed uint64) *rng {
	if seed == 0 {
		seed = rand.Uint64()
	}
	return &rng{source: rand.New(rand.NewPCG(seed, 0))}
}

func (r *rng) uint64() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.source.Uint64()
}

func (r *rng) upTo(limit time.Duration) time.Duration {
	return time.Duration(r.uint64() % uint64(limit))
}

// around returns a time within a tenth of the given one.
func (r *rng) around(t time.Duration) time.Duration { return t - t/10 + r.upTo(t/5) }

const (
	minBackoff = 4 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// backoff returns a random wait whose bound doubles with each attempt.
func (r *rng) backoff(attempt int) time.Duration {
	return r.upTo(min(minBackoff<<min(attempt, 16), maxBackoff))
}
