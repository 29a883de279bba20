package s3

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"shoal/internal/fs"
	"shoal/internal/txn"
)

// A body that the front-end holds back is dated long before its end, since its client may have written
// the rest, and given up, by then. That date can outlast the stamps that would show a newer change.
// So an upload looks at its target's stamps meanwhile, as a long copy does. It does so too
// while it waits for its first turn, or for memory.
//
// The date is known only at the end. So a look that finds something newer refuses nothing: the
// looks begin again from then, and vouch only for a date that is no earlier.

// firstLookAfter spares most uploads any look, and leaves one time to end before stamps can be dropped.
const firstLookAfter = txn.StampLifetime / 2

// A targetCheck fails with fs.ErrTooOld if a change by the caller would now be refused for its age.
type targetCheck func(context.Context, fs.Caller) error

// A lookout looks on a goroutine of its own, since one read of a body can wait for minutes.
type lookout struct {
	// caller has the date since which nothing newer was found, and the start of the last look.
	caller fs.Caller
	timer  *time.Timer
	cancel context.CancelFunc
	ended  sync.WaitGroup
}

// beginLookout starts the lookout of a request that uploads a body.
func (r *request) beginLookout() {
	switch r.operation.name {
	case "PutObject":
		r.lookout = startLookout(r.ctx, r.caller, func(ctx context.Context, c fs.Caller) error {
			return r.fs.CheckPut(ctx, c, r.bucket, r.key)
		})
	case "UploadPart":
		id, idErr := r.uploadIno()
		number, numberErr := r.partNumber()
		if idErr != nil || numberErr != nil {
			return // It will be refused.
		}
		r.lookout = startLookout(r.ctx, r.caller, func(ctx context.Context, c fs.Caller) error {
			return r.fs.CheckPart(ctx, c, r.bucket, r.key, id, number)
		})
	}
}

func (r *request) endLookout() {
	if r.lookout != nil {
		r.caller.Checked, r.lookout = r.lookout.end(r.caller), nil
	}
}

// startLookout returns a lookout, whose end must be called.
func startLookout(ctx context.Context, c fs.Caller, check targetCheck) *lookout {
	ctx, cancel := context.WithCancel(ctx)
	l := &lookout{caller: c, cancel: cancel}
	l.ended.Add(1)
	l.timer = time.AfterFunc(firstLookAfter-time.Since(c.Arrived), func() {
		defer l.ended.Done()
		for ctx.Err() == nil {
			l.look(ctx, check)
			select {
			case <-ctx.Done():
			case <-time.After(renewCopyAfter):
			}
		}
	})
	return l
}

func (l *lookout) look(ctx context.Context, check targetCheck) {
	began := time.Now()
	l.caller.Fingerprint = rand.Uint64() // A look that fails is no defeat, and must earn no head start.
	switch err := check(ctx, l.caller); {
	case err == nil:
		l.caller.Checked = began
	case errors.Is(err, fs.ErrTooOld):
		now := time.Now()
		l.caller.Arrived, l.caller.Received, l.caller.Checked = now, now, time.Time{}
	}
}

// end stops the looks, and returns Checked for a caller that has its final dates.
func (l *lookout) end(final fs.Caller) time.Time {
	l.cancel()
	if !l.timer.Stop() {
		l.ended.Wait()
	}
	if final.Arrived.Before(l.caller.Arrived) || final.Received.Before(l.caller.Received) {
		return time.Time{}
	}
	return l.caller.Checked
}
