package txn

import (
	"bytes"
	"context"
	"time"
)

// After the clocks have been put back, stamps lie in the future, and would refuse every request until
// their time came. So a request that is refused for one brings it back to the present.
//
// Such a stamp may hide those of merges that have come since. The new one stands for them too:
//
//  1. The request reads the stamps, and only then asks the time.
//  2. It replaces them only if they are still the same. Every merge moves them by the least step.

// farAhead is more than a stamp can be ahead of a sound clock.
const farAhead = time.Second

// A redating brings the stamps of a record back to a time, if they are still as they were seen.
type redating struct {
	seen record
	to   micros
}

func (db *DB) isFarAhead(s Stamp) bool { return s.Time().After(db.Now().Add(farAhead)) }

// isInTheFuture is isFarAhead, but seldom needs to read the clock.
func (r *Request) isInTheFuture(s Stamp) bool { return s.at > r.deadline && r.db.isFarAhead(s) }

// redateFuture follows the refusal of r. If it fails, the next refusal tries again.
func (r *Request) redateFuture(ctx context.Context) {
	if r == nil || r.foreseen.Load() == nil || r.lostOn.Load() == nil {
		return
	}
	key := *r.lostOn.Load()
	_ = r.db.Run(WithoutRequest(ctx), func(tx *Tx) error {
		seen := tx.peek(key)
		if !r.db.isFarAhead(seen.replaced) && !r.db.isFarAhead(seen.merged) {
			return nil
		}
		// It may be this session's clock that is behind.
		if err := r.db.session.CheckClock(ctx, time.Now()); err != nil || r.sleptThroughAFault() {
			return err
		}
		tx.redates = &redating{seen, toMicros(r.db.Now().Add(worstClockError + youth))}
		tx.Rewrite(key, func(old []byte) ([]byte, error) { return bytes.Clone(old), nil })
		return nil
	})
}

func (d *redating) apply(rec record) record {
	if d == nil || rec.replaced != d.seen.replaced || rec.merged != d.seen.merged {
		return rec
	}
	for _, s := range []*Stamp{&rec.replaced, &rec.merged} {
		if s.at > d.to {
			*s = Stamp{at: d.to}
		}
	}
	return rec
}
