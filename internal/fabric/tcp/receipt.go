package tcp

import (
	"sync/atomic"
	"time"

	"shoal/internal/fabric/wire"
)

// maxReceiptDelay is how long a receipt waits for a request to travel with.
const maxReceiptDelay = 50 * time.Millisecond

// receipts tell an enclosure which of its shared replies a lane has read, so that it can use their memory again.
type receipts struct {
	due   atomic.Int64 // 1 + the place of the last that has not been confirmed, or 0
	timer *time.Timer  // the receiver's own; nil before the first
}

// noteReceived follows the last byte of a reply.
func (ln *lane) noteReceived(reply wire.Reply) {
	r := &ln.receipts
	offset, isShared := reply.SharedAt()
	if !isShared {
		return
	}
	if wasDue := r.due.Swap(1+offset) != 0; wasDue {
		return
	}
	if r.timer == nil {
		r.timer = time.AfterFunc(maxReceiptDelay, ln.wakeSender)
	} else {
		r.timer.Reset(maxReceiptDelay)
	}
}

// addTo adds a receipt to the batch, if one is due.
func (r *receipts) addTo(batch *wire.Batch) {
	if r.due.Load() != 0 {
		batch.AddRequest(&wire.Request{Verb: wire.Receipt, Offset: r.due.Swap(0) - 1})
	}
}
