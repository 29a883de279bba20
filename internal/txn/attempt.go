package txn

// An Attempt is one copy of a request whose client numbers its copies. A later attempt changes a
// record before it does anything else, and an earlier one commits only while that record allows it.
// So no clock decides, and it does not matter where the earlier attempt has been held.
//
// A Guard would do, but would make every commit write the record's leaf. This only watches the
// record, in the same round trip as the transaction's other watches. Like a guard's, the record must
// be changed without stamps.
type Attempt struct {
	Key []byte
	// IsLatest is given nil if there is no record.
	IsLatest func(value []byte) bool
}

func (r *Request) hasLaterAttempt() bool { return r != nil && r.isVoid.Load() }

// FencedByLaterAttempts says that a later attempt fences a record which the transaction writes.
// It then need not claim its records for that attempt's sake.
func (tx *Tx) FencedByLaterAttempts() { tx.isFencedByLaterAttempts = true }

// watchAttempt adds the request's attempt to a transaction that is about to commit.
func (tx *Tx) watchAttempt() {
	if tx.request == nil || tx.request.attempt == nil {
		return
	}
	strongest := unstamped
	for _, it := range tx.items {
		if it.edit != nil {
			strongest = max(strongest, it.conflict)
		}
	}
	if strongest == unstamped {
		return // No client can see the change.
	}
	attempt := tx.request.attempt
	if !attempt.IsLatest(tx.Peek(attempt.Key)) {
		tx.request.isVoid.Store(true)
		tx.Refuse(ErrTooOld)
		return
	}
	tx.Watch(attempt.Key, attempt.IsLatest)
	// A front-end can be paused between a watch and its swap. A merge may land even so, since it undoes nothing.
	if strongest == replacing && !tx.isFencedByLaterAttempts {
		tx.HoldWatches()
	}
}
