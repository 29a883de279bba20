package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MaxPayload bounds the bulk in a request or a reply.
	MaxPayload = 1 << 20
	// maxHead bounds the rest of a request, and smallReply the rest of a reply.
	maxHead    = 1 << 10
	smallReply = 512
	maxRecord  = maxHead + MaxPayload

	// stackCost is charged to each call for its worker's stack.
	stackCost = 32 << 10
	// MinBudget admits the largest call.
	MinBudget = 4 << 20
	// A call is large from either of these sizes. A request of 64 KiB is a write
	// that waits for a stripe, while replies of a few hundred are quick reads.
	largeRequest = 64 << 10
	largeReply   = 512 << 10

	// What one connection may have in flight.
	connBytes = 32 << 20
	connCalls = 256

	// While calls wait for memory, a connection is dropped if its client takes
	// stallTicks to send one request or to accept one batch of replies.
	stallTick  = 250 * time.Millisecond
	stallTicks = 8
)

var errStalled = errors.New("client is stalled, and others need its memory")

// A slot holds a call, from its first byte to its reply's last. Request and reply
// share the buffer, and payloads are used where they lie in it.
type slot struct {
	Call
	conn   *conn
	buffer []byte
	class  int
	seated bool                // in its connection's seat, and so not charged to the budget
	share  *semaphore.Weighted // that it has taken from too, if it is large

	afterSilence bool // see conn.date
}

// bufferSizes leave room for the headers around a payload that is a power of two.
var bufferSizes = func() []int {
	sizes := []int{1 << 10}
	for payload := 4 << 10; payload <= 2*MaxPayload; payload *= 2 {
		sizes = append(sizes, payload+maxHead+smallReply)
	}
	return sizes
}()

var freeSlots = make([]sync.Pool, len(bufferSizes))

func cost(class int) int64     { return int64(bufferSizes[class] + stackCost) }
func connCost(class int) int64 { return max(cost(class), connBytes/connCalls) }

// admit waits until the connection and the server can afford a call.
// One small call at a time takes the connection's seat, and so gets by even when
// transfers have used up the budget.
func (c *conn) admit(requestRoom, replyRoom int) (*slot, error) {
	class, _ := slices.BinarySearch(bufferSizes, requestRoom+replyRoom)
	share := c.server.memory.shareFor(requestRoom, replyRoom)
	if err := c.window.Acquire(c.reading, connCost(class)); err != nil {
		return nil, err
	}
	seated := class == 0 && c.seatTaken.CompareAndSwap(false, true)
	if !seated {
		if err := c.server.memory.acquire(c.reading, cost(class), share); err != nil {
			c.window.Release(connCost(class))
			return nil, err
		}
	}
	s, _ := freeSlots[class].Get().(*slot)
	if s == nil {
		s = &slot{buffer: make([]byte, bufferSizes[class]), class: class}
	}
	s.conn, s.seated, s.share = c, seated, share
	return s, nil
}

func (c *conn) release(s *slot) {
	class := s.class
	if s.seated {
		c.seatTaken.Store(false)
	} else {
		c.server.memory.release(cost(class), s.share)
	}
	s.conn, s.Reply = nil, nil
	freeSlots[class].Put(s)
	c.window.Release(connCost(class))
}

// A memory is a server's budget. It is granted in order of asking, and taken back
// from stalled clients only when somebody else wants it.
type memory struct {
	budget *semaphore.Weighted
	// Large calls first queue for a share of the budget, so that the rest do
	// not wait behind a checkpoint or a restore, nor the one behind the other.
	largeRequests, largeReplies *semaphore.Weighted

	conns func() []*conn
	// clock counts ticks of scarcity, from 1. Unlike the time of day it stands
	// still while this process does, which is no client's fault.
	clock atomic.Int64

	mu       sync.Mutex
	waiters  int
	policing bool
}

func newMemory(budget int64, conns func() []*conn) *memory {
	share := func(bytes int64) *semaphore.Weighted {
		return semaphore.NewWeighted(max(bytes, cost(len(bufferSizes)-1)))
	}
	m := &memory{budget: semaphore.NewWeighted(budget), largeRequests: share(budget / 2), largeReplies: share(budget / 4), conns: conns}
	m.clock.Store(1)
	return m
}

// shareFor returns nil for a call that is not large.
func (m *memory) shareFor(requestRoom, replyRoom int) *semaphore.Weighted {
	switch {
	case requestRoom >= largeRequest:
		return m.largeRequests
	case replyRoom >= largeReply:
		return m.largeReplies
	}
	return nil
}

func (m *memory) acquire(ctx context.Context, n int64, share *semaphore.Weighted) error {
	if share == nil {
		return m.take(ctx, m.budget, n)
	}
	err := m.take(ctx, share, n)
	if err == nil {
		if err = m.take(ctx, m.budget, n); err != nil {
			share.Release(n)
		}
	}
	return err
}

func (m *memory) release(n int64, share *semaphore.Weighted) {
	if m.budget.Release(n); share != nil {
		share.Release(n)
	}
}

func (m *memory) take(ctx context.Context, from *semaphore.Weighted, n int64) error {
	if from.TryAcquire(n) {
		return nil
	}
	memoryWaits.Inc()
	m.addWaiters(1)
	defer m.addWaiters(-1)
	return from.Acquire(ctx, n)
}

func (m *memory) addWaiters(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiters += n
	if m.waiters > 0 && !m.policing {
		m.policing = true
		go m.police()
	}
}

func (m *memory) scarce() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.policing = m.waiters > 0
	return m.policing
}

func (m *memory) police() {
	for time.Sleep(stallTick); m.scarce(); time.Sleep(stallTick) {
		now := m.clock.Add(1)
		for _, c := range m.conns() {
			if c.receiving.stalled(now) || c.sending.stalled(now) {
				c.drop(errStalled)
			}
		}
	}
}

// A transfer notes since when a connection has held memory while waiting for its client.
type transfer struct{ since atomic.Int64 }

func (t *transfer) begin(m *memory) { t.since.Store(m.clock.Load()) }
func (t *transfer) end()            { t.since.Store(0) }

func (t *transfer) stalled(now int64) bool {
	since := t.since.Load()
	return since != 0 && now-since > stallTicks
}
