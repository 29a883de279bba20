package s3

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/shed"
)

// A connection that is shed is closed after its next answer, so that DNS or a balancer chooses again.
// But a client sends all the parts of a small checkpoint at once, and has no next request. So with Options.ShedsParts,
// a part that is less than half received is refused. Nothing of it has taken effect.

// largeBody is the size from which a body counts as a transfer.
const largeBody = 256 << 10

var errShed = &apiError{503, "ServiceUnavailable", "This front-end is far behind the others. Send the request again, on a new connection."}

// A transfer is the shed.Exit of an exchange.
type transfer struct {
	isBegun bool
	// left is the bytes that have yet to move.
	left atomic.Int64
	size int64
	// state goes from refusable to one of the others, and never back.
	state     atomic.Int32
	interrupt func()
}

const (
	toBeServed = iota
	refusable
	refused
)

func (t *transfer) Cost() int64 {
	if t.state.Load() == refusable {
		return t.size - t.left.Load()
	}
	return t.size + t.left.Load() // more than for any that can go at once
}

func (t *transfer) Way() shed.Way { return shed.Reconnects }

func (t *transfer) Leave() {
	if t.state.CompareAndSwap(refusable, refused) {
		t.interrupt()
	}
}

// advance counts bytes that have moved. They must not be used if it reports that the request has been refused.
func (t *transfer) advance(bytes int) (isRefused bool) {
	if t.left.Add(-int64(bytes)) <= t.size/2 {
		t.state.CompareAndSwap(refusable, toBeServed)
	}
	return t.isRefused()
}

func (t *transfer) isRefused() bool { return t.state.Load() == refused }

// beginTransfer is told the size of the request's body, and of its answer's.
func (r *request) beginTransfer(size int64) {
	t := &r.transfer
	if size < largeBody || t.isBegun || r.shed == nil {
		return
	}
	t.isBegun, t.size = true, size
	t.left.Store(size)
	if !r.canGoElsewhere() {
		r.shed.Begin(nil)
		return
	}
	if r.shedsParts && r.isFirstAttemptAtPart() {
		ctx, cancel := context.WithCancel(r.ctx)
		r.ctx = ctx
		t.state.Store(refusable)
		t.interrupt = func() {
			cancel()
			r.control.SetReadDeadline(time.Now())
		}
	}
	r.shed.Begin(t)
}

// endTransfer returns the error with which the request must fail, given that of its operation.
func (r *request) endTransfer(err error) error {
	if r.transfer.isBegun {
		r.transfer.isBegun = false
		r.shed.End()
	}
	if err != nil && r.transfer.isRefused() {
		return errShed
	}
	return err
}

// canGoElsewhere is false for a client that has named this very front-end.
func (r *request) canGoElsewhere() bool {
	isInDomain := func(suffix string) bool { return strings.HasSuffix("."+r.hostName(), suffix) }
	return r.isBehindBalancer || slices.ContainsFunc(r.suffixes, isInDomain)
}

// isFirstAttemptAtPart picks the requests that may be refused. An SDK has only a few attempts, so shedding takes
// no more than one. And the body of a whole object often comes from a stream that cannot be rewound.
func (r *request) isFirstAttemptAtPart() bool {
	isOnlyAttempt := strings.HasSuffix(strings.TrimSpace(r.header("Amz-Sdk-Request")), "max=1")
	return r.operation.name == "UploadPart" && r.caller.Attempt.Number == 1 && !isOnlyAttempt
}
