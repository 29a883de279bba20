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
	tx.outwait(max(tx.stamp.at, micros(tx.lastDated.Load())).time())
}

func (tx *Tx) outwait(t time.Time) {
	if wait := tx.db.session.UntilPast(t); wait > 0 {
		commitWaitsTotal.Inc()
		time.Sleep(wait)
	}
}

// CommitAfter moves the wait for one time ahead of the commit. Whoever sees the change then knows
// that this time had passed when it was made. The reads that come first have usually taken that long.
func (tx *Tx) CommitAfter(t time.Time) { tx.notBefore = t }

func (tx *Tx) awaitEarliestCommit() {
	if !tx.notBefore.IsZero() {
		tx.outwait(tx.notBefore)
	}
}
