package rpc

import (
	"context"

	"shoal/internal/bufpool"
	"shoal/internal/flow"
)

const (
	// MaxPayload bounds the bulk in a request or a reply.
	MaxPayload = 1 << 20
	// maxHead bounds the rest of a request, and smallReply the rest of a reply.
	maxHead    = 1 << 10
	smallReply = 512
	maxRecord  = maxHead + MaxPayload
	// strangerRoom is how much of a stranger's call is kept: enough to mount any path.
	strangerRoom = 2 * maxHead

	// A call is large from either of these sizes. A request of 64 KiB is a write
	// that waits for a stripe, while replies of a few hundred are quick reads.
	largeRequest = 64 << 10
	largeReply   = 512 << 10

	// What one connection may have in flight.
	connBytes = 32 << 20
	connCalls = 256
)

// A slot holds a call, from its first byte to its reply's last. Request and reply
// share the buffer, and payloads are used where they lie in it.
type slot struct {
	Call
	conn    *conn
	buffer  []byte
	seated  bool // in its connection's seat, and so not charged to the budget
	share   flow.Share
	account flow.Account

	isOwed       bool // see conn.take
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

var freeSlots = bufpool.New(bufferSizes, func(size int) *slot { return &slot{buffer: make([]byte, size)} })

func cost(size int) int64     { return int64(size + flow.StackCost) }
func connCost(size int) int64 { return max(cost(size), connBytes/connCalls) }

// shareFor returns the share of the budget that pays for a call.
func shareFor(requestRoom, replyRoom int) flow.Share {
	switch {
	case requestRoom >= largeRequest:
		return flow.LargeCalls
	case replyRoom >= largeReply:
		return flow.LargeReplies
	}
	return flow.Short
}

// admit waits until the connection and the budget can afford a call.
// One small call at a time takes the connection's seat, and so gets by even when
// transfers have used up the budget. A stranger's call always takes the seat.
func (c *conn) admit(ctx context.Context, account flow.Account, requestRoom, replyRoom int) (_ *slot, err error) {
	size := freeSlots.Size(requestRoom + replyRoom)
	share := shareFor(requestRoom, replyRoom)
	if share != flow.Short {
		c.beginTransfer()
		defer func() {
			if err != nil {
				c.shed.End()
			}
		}()
	}
	if err := c.window.Acquire(ctx, connCost(size)); err != nil {
		return nil, err
	}
	seated := (size == bufferSizes[0] || c.stranger) && c.seatTaken.CompareAndSwap(false, true)
	if !seated {
		if err := account.Acquire(ctx, share, cost(size)); err != nil {
			c.window.Release(connCost(size))
			return nil, err
		}
	}
	s := freeSlots.Get(size)
	s.conn = c
	s.seated = seated
	s.share, s.account = share, account
	return s, nil
}

func (c *conn) release(s *slot) {
	s.Ticket.Cancel()
	size := len(s.buffer)
	if s.seated {
		c.seatTaken.Store(false)
	} else {
		s.account.Release(s.share, cost(size))
	}
	if s.share != flow.Short {
		c.shed.End()
	}
	c.settle(s)
	s.conn, s.Reply, s.Ticket = nil, nil, nil
	freeSlots.Put(size, s)
	c.window.Release(connCost(size))
}
