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
// But a client sends all the parts of a small checkpoint at once, and has no next request. So with Options.ShedsForcibly,
// a part that is less than half received is refused. Nothing of it has taken effect. So is a download whose answer has not begun.
//
// No request shows that its client will try again. A redirection is no way round that: an old boto3 follows it to Amazon,
// and sends its later uploads there too. See journal/design/shedding-on-trial.md.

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
	interrupt func() // nil unless the request may be refused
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
		t.keep()
	}
	return t.isRefused()
}

// keep makes sure that the request will be served, unless it has been refused already.
func (t *transfer) keep() { t.state.CompareAndSwap(refusable, toBeServed) }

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
	if r.shedsForcibly && r.operation.name == "UploadPart" && r.isFirstOfAttempts() {
		r.allowRefusal()
	}
	if t.interrupt != nil {
		t.state.Store(refusable)
	}
	r.shed.Begin(t)
}

// allowRefusal must come before the request's context is passed to whatever a refusal is to interrupt.
func (r *request) allowRefusal() {
	ctx, cancel := context.WithCancel(r.ctx)
	r.ctx = ctx
	r.transfer.interrupt = func() {
		cancel()
		r.control.SetReadDeadline(time.Now())
	}
}

// expectDownload is for a GET, before its size is known.
func (r *request) expectDownload() {
	if r.shedsForcibly && r.transfer.interrupt == nil && r.http.ContentLength == 0 && r.canGoElsewhere() && r.isFirstOfAttempts() {
		r.allowRefusal()
	}
}

// refuseAtOnce sends a download's refusal without waiting for its reads of the enclosures, which can take many seconds to end.
// The download must then pass its error through finish, and may not use the request before that if it has been refused.
func (r *request) refuseAtOnce() (finish func(error) error) {
	if r.transfer.interrupt == nil {
		return func(err error) error { return err }
	}
	wasSent := make(chan bool, 1)
	stop := context.AfterFunc(r.ctx, func() {
		isRefused := r.transfer.isRefused()
		if isRefused {
			r.fail(errShed)
			r.control.Flush() // If that fails, the client has gone.
		}
		wasSent <- isRefused
	})
	return func(err error) error {
		if !stop() && <-wasSent {
			return nil
		}
		return err
	}
}

// endTransfer returns the error with which the request must fail, given that of its operation.
func (r *request) endTransfer(err error) error {
	if r.transfer.isBegun {
		r.transfer.isBegun = false
		r.shed.End()
	}
	if err == nil || !r.transfer.isRefused() {
		return err
	}
	return errShed
}

// isToClose reports whether the connection is shed once this request has been answered.
func (r *request) isToClose() bool {
	if r.shed.IsUnwelcome() && r.canGoElsewhere() {
		r.shed.Dismiss()
	}
	return r.shed.IsLeaving()
}

// canGoElsewhere is false for a client that has named this very front-end.
func (r *request) canGoElsewhere() bool {
	isInDomain := func(suffix string) bool { return strings.HasSuffix("."+r.hostName(), suffix) }
	return r.isBehindBalancer || slices.ContainsFunc(r.suffixes, isInDomain)
}

// isFirstOfAttempts picks the requests that may be refused. An SDK has only a few attempts, so shedding takes no more
// than one. Of uploads it takes only parts, since the body of a whole object often comes from a stream that cannot be rewound.
func (r *request) isFirstOfAttempts() bool {
	return r.attemptField("attempt") == "1" && r.attemptField("max") != "1"
}
