package txn

import "time"

// The times that a request writes can be ahead of other front-ends' clocks. Its client's next request
// would look the older there. So it is acked only once they have passed: see cluster/timeline.go.

// noteDates follows the edits of a leaf, which may have read the clock.
func (tx *Tx) noteDates() {
	if tx.request != nil {
		tx.lastDated.Store(int64(toMicros(tx.db.Now())))
	}
}

// outwaitDates follows a commit.
func (tx *Tx) outwaitDates() {
	if tx.request == nil {
		return
	}
	latest := max(tx.stamp.at, micros(tx.lastDated.Load()))
	if wait := tx.db.session.UntilPast(latest.time()); wait > 0 {
		commitWaitsTotal.Inc()
		time.Sleep(wait)
	}
}
