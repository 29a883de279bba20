package txn

import (
	"sync"
	"time"
)

// A front-end that is short of CPU, or whose drives are slow, seems to be held briefly all the
// time. If no request there had any grace, one for a record that others keep changing would meet
// a newer stamp at every try, and would never end.
//
// So a record is contested once a request that was held only briefly has met a newer stamp on it.
// That request is refused, and so are those that were held with it. But those that arrive
// afterwards, such as its repetition, keep their grace unless they are surely held.

const (
	// contestedFor is longer than the 5 s after which Linux repeats a call.
	contestedFor = 8 * time.Second
	maxContested = 4096
)

// contestedRecords are those of a session.
type contestedRecords struct {
	mu    sync.Mutex
	byKey map[string]contest
}

type contest struct{ began, renewed time.Time }

// meetRival notes that r has met a stamp after its cutoff, on the given record.
func (r *Request) meetRival(key []byte) {
	if !r.ages() {
		return
	}
	perhapsHeld, surelyHeld := r.wasHeld()
	began := r.db.contested.since(key, perhapsHeld && !surelyHeld)
	if !began.IsZero() && began.Before(r.arrived) {
		r.isContested.Store(true)
	}
}

// since returns when a record came to be contested, or the zero time if it is not. If renew
// is set, the record is contested from now on.
func (all *contestedRecords) since(key []byte, renew bool) time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	c := all.byKey[string(key)]
	if now.Sub(c.renewed) > contestedFor {
		c = contest{}
	}
	if !renew {
		return c.began
	}
	if c.began.IsZero() {
		c.began = now
	}
	c.renewed = now
	if all.byKey == nil || len(all.byKey) >= maxContested {
		all.byKey = map[string]contest{}
	}
	all.byKey[string(key)] = c
	return c.began
}
