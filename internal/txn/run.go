package txn

import (
	"context"
	"errors"
	"time"

	"shoal/internal/delay"
)

// errRetry means that something which the transaction read has changed.
var errRetry = errors.New("transaction must start again")

// Retry is the error with which an edit makes the transaction start again.
func Retry() error { return errRetry }

// Run calls body and commits what it wrote, atomically, provided that what it
// read still holds; otherwise it calls body again. Body may see stale hints, so
// it must have no other effect, and even its error counts only once its reads
// are confirmed. Unless the session has ended, an error means that nothing was
// written, and never will be.
//
// Records that share a leaf commit with one CAS, which concurrent transactions
// of this session share. Others cost two in a row.
//
// If ctx has a request, Run fails with ErrTooOld rather than commit once that
// has been overtaken.
func (db *DB) Run(ctx context.Context, body func(*Tx) error) error {
	err := db.run(ctx, body)
	if errors.Is(err, ErrTooOld) {
		RequestOf(ctx).redateFuture(ctx)
		RequestOf(ctx).noteDefeat(ctx)
	}
	return err
}

func (db *DB) run(ctx context.Context, body func(*Tx) error) error {
	tx := &Tx{db: db, ctx: ctx, request: RequestOf(ctx), past: pastOf(ctx)}
	tx.leaves, tx.items, tx.watches = tx.leafRoom[:0], tx.itemRoom[:0], tx.watchRoom[:0]
	var contended delay.Wait
	defer func() { contended.End() }()
	isRehearsal := runsBodiesTwice
	for attempt := 0; ; attempt++ {
		tx.items, tx.failure, tx.watches, tx.first = tx.items[:0], nil, tx.watches[:0], nil
		tx.attempt = attempt
		tx.inspectors = tx.inspectorRoom[:0]
		tx.traceless = false
		tx.alsoTraced = nil
		tx.tracesOnlyExisting = false
		tx.refusal = nil
		tx.claiming = never
		tx.stampsAsOfClaim = false
		tx.sharedTraces = tx.sharedTraces[:0]
		tx.sharesTrace = false
		tx.traceOfMissing = nil
		tx.under = db.session.Map()
		result := body(tx)
		if isRehearsal {
			isRehearsal = false
			attempt--
			continue
		}
		if result == nil {
			tx.watchAttempt()
			tx.applyGuard()
		}
		if tx.refusal != nil {
			result = tx.refusal
		}
		err := tx.concludePast(result)
		switch {
		case err != nil:
		case result == nil && tx.Writes():
			tx.meetSharedTrace()
			if err = tx.commit(); err == nil {
				tx.request.noteVictory()
			}
		case tx.sharesTrace && len(tx.sharedTraces) > 0:
			err = tx.concludeSharingTrace()
		case tx.traceOfMissing != nil:
			err = tx.concludeFencingMissing()
		default:
			err = tx.concludeWithoutWriting()
		}
		if err == nil {
			return result
		}
		if !errors.Is(err, errRetry) {
			return err
		}
		if err := tx.request.checkClock(ctx); err != nil {
			return err
		}
		retriesTotal.Inc()
		if attempt == eagerAttempts {
			contended = delay.Page.Begin(1)
		}
		if attempt >= eagerAttempts {
			time.Sleep(time.Duration(db.session.Random() % uint64(min(maxBackoff, time.Duration(attempt)*backoffStep))))
			// A failed commit renews only the hints of the leaves that it reached.
			// One from before a split or a merge may keep leading it astray.
			if err := tx.refresh(tx.keys()); err != nil {
				return err
			}
		}
	}
}

// After eagerAttempts a transaction backs off for a random time, of up to
// backoffStep for each attempt.
const (
	eagerAttempts = 4
	backoffStep   = 250 * time.Microsecond
	maxBackoff    = 20 * time.Millisecond
)
