package rpc

import (
	"errors"
	"os"
	"time"

	"shoal/internal/flow"
)

// A client that is only slow may take many seconds for one call or reply. The budget would take
// it for stalled, and drop it, unless it heard of the bytes as they move.

// progressInterval is how often a write that is blocked looks how far it has come.
const progressInterval = 500 * time.Millisecond

// A receiver reads a connection's socket.
type receiver struct{ *conn }

func (r receiver) Read(p []byte) (int, error) {
	n, err := r.socket.Read(p)
	r.memory.Receiving.Advance(n)
	return n, err
}

// writeVector sends the flusher's vector, which has so many bytes.
func (c *conn) writeVector(size int) error {
	c.unsent = c.vector // WriteTo consumes its receiver
	isLong := size > flow.MinProgress
	if isLong {
		defer c.socket.SetWriteDeadline(time.Time{})
	}
	for {
		if isLong {
			c.socket.SetWriteDeadline(time.Now().Add(progressInterval))
		}
		sent, err := c.unsent.WriteTo(c.socket)
		c.shed.CountSent(int(sent))
		c.memory.Sending.Advance(int(sent))
		if !isLong || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}
