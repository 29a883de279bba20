package cluster

import (
	"math/rand/v2"
	"sync"
	"time"
)

// dice are a source of random numbers that goroutines can share.
type dice struct {
	mu     sync.Mutex
	source *rand.Rand
}

// newDice returns dice that repeat if seed is not 0.
func newDice(seed uint64) *dice {
	if seed == 0 {
		seed = rand.Uint64()
	}
	return &dice{source: rand.New(rand.NewPCG(seed, 0))}
}

func (d *dice) roll() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.source.Uint64()
}

func (d *dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.roll() % uint64(limit))
}

// around returns a time within a tenth of the given one.
func (d *dice) around(t time.Duration) time.Duration { return t - t/10 + d.upTo(t/5) }

const (
	minBackoff = 4 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// backoff returns a random wait whose bound doubles with each attempt.
func (d *dice) backoff(attempt int) time.Duration {
	return d.upTo(min(minBackoff<<min(attempt, 16), maxBackoff))
}
