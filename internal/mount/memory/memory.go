// Package memory hands out the buffers that hold file data, within a bound.
package memory

import (
	"context"
	"math/bits"
	"sync"

	"golang.org/x/sync/semaphore"
)

// The capacity of a buffer is a power of two between these.
const (
	minBufferBits = 12
	maxBufferBits = 20

	// MaxBuffer is also the most that one READ or WRITE carries.
	MaxBuffer = 1 << maxBufferBits
)

var freeBuffers [maxBufferBits + 1]sync.Pool

// A Budget bounds the capacity of the buffers that are out at once.
type Budget struct {
	free  *semaphore.Weighted
	arena *arena
}

// NewBudget returns a budget of the given bytes, which must be at least MaxBuffer.
func NewBudget(bytes int64) *Budget {
	return &Budget{free: semaphore.NewWeighted(bytes), arena: newArena(int(bytes / MaxBuffer))}
}

// NewBudgets returns two budgets of the given bytes each. Memory that one has touched serves the other too.
func NewBudgets(bytes int64) (first, second *Budget) {
	shared := newArena(2 * int(bytes/MaxBuffer))
	return &Budget{free: semaphore.NewWeighted(bytes), arena: shared}, &Budget{free: semaphore.NewWeighted(bytes), arena: shared}
}

// A Buffer belongs to whoever took it, until Release. Bytes may be resliced
// within its capacity. Its contents are at first whatever was there before.
type Buffer struct {
	Bytes  []byte
	budget *Budget
	arena  *arena // nil if it is on the heap
}

// Take waits for a buffer of up to MaxBuffer bytes. Callers are served in order.
func (b *Budget) Take(ctx context.Context, size int) (*Buffer, error) {
	if err := b.free.Acquire(ctx, 1<<capacityBits(size)); err != nil {
		return nil, err
	}
	return b.allocate(size), nil
}

// TryTake returns nil if Take would wait.
func (b *Budget) TryTake(size int) *Buffer {
	if !b.free.TryAcquire(1 << capacityBits(size)) {
		return nil
	}
	return b.allocate(size)
}

func (b *Budget) allocate(size int) *Buffer {
	class := capacityBits(size)
	buffer, _ := freeBuffers[class].Get().(*Buffer)
	if buffer == nil && class == maxBufferBits {
		buffer = b.arena.take()
	}
	if buffer == nil {
		buffer = &Buffer{Bytes: make([]byte, 1<<class)}
	}
	buffer.Bytes = buffer.Bytes[:size]
	buffer.budget = b
	return buffer
}

// Release gives the buffer back.
func (b *Buffer) Release() {
	capacity := cap(b.Bytes)
	defer b.budget.free.Release(int64(capacity)) // Whoever gets the room must find the buffer free.
	b.budget = nil
	if b.arena != nil {
		b.arena.put(b)
	} else {
		freeBuffers[capacityBits(capacity)].Put(b)
	}
}

func capacityBits(size int) int { return max(minBufferBits, bits.Len(uint(max(size, 1)-1))) }
