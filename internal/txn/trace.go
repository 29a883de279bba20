package txn

import (
	"errors"
	"slices"
)

// A request that is answered without writing leaves its stamp all the same: see rule 4 in request.go.

// LeaveNoTrace says that, should the transaction write nothing, it is not the
// answer to its request.
func (tx *Tx) LeaveNoTrace() { tx.traceless = true }

// WouldLeaveTrace reports whether the transaction, should it write nothing, is the answer to a request that may have another copy.
func (tx *Tx) WouldLeaveTrace() bool { return tx.request.ages() && !tx.traceless }

// TraceOn says that, should the transaction write nothing, its trace must go on
// this record too. Unlike Get, it does not depend on the record's value.
func (tx *Tx) TraceOn(key []byte) { tx.alsoTraced = append(tx.alsoTraced, key) }

// TraceOnlyExisting says that, should the transaction write nothing, its trace
// must add no record to the tree.
func (tx *Tx) TraceOnlyExisting() { tx.tracesOnlyExisting = true }

// concludeWithoutWriting confirms the reads of a transaction that changes no
// value. If it is the answer to a request, it also leaves a trace: the request's
// stamp, on each record that Get, Stamp or TraceOn named.
func (tx *Tx) concludeWithoutWriting() error {
	if tx.request == nil || tx.traceless {
		return tx.confirmReads()
	}
	tx.first = nil
	tx.items = slices.DeleteFunc(tx.items, func(it item) bool { return !it.read })
	if tx.contended && tx.tracedAhead == nil && len(tx.alsoTraced) > 0 && !tx.tracesOnlyExisting {
		return tx.traceAhead()
	}
	for _, key := range tx.alsoTraced {
		if tx.tracedAhead[string(key)] {
			continue
		}
		if it := tx.item(key); !it.read {
			it.seen = tx.peek(key)
		}
	}
	if tx.failure != nil {
		return tx.failure
	}
	due, required := false, tx.isTraceRequired
	for i := range tx.items {
		it := &tx.items[i]
		if it.edit != nil || it.conflict == unstamped {
			it.conflict = merging
		}
		it.edit = nil
		if tx.tracesOnlyExisting && it.seen.value == nil {
			it.conflict = unstamped
			continue
		}
		required = required || it.conflict == replacing
		due = due || !tx.request.isOn(it.seen, it.conflict)
	}
	if !due {
		return tx.confirmReads()
	}
	// An answer that changes nothing often rests on a stale hint, such as one from before
	// a name was created. A trace in several leaves would put intents on records before it
	// found that out. One of those may be a directory, for which a whole crowd then waits.
	//
	// Later attempts go straight to the commit. Their hints have been renewed, and reads
	// alone may never confirm two absent records whose leaves keep changing.
	if tx.attempt <= eagerAttempts && !tx.isInOneLeaf() {
		if err := tx.confirmReads(); err != nil {
			return err
		}
	}
	err := tx.commit()
	if errors.Is(err, ErrFull) && !required {
		// The answer is a refusal anyway, and one for space would be no more final.
		return tx.confirmReads()
	}
	return err
}

// traceAhead stamps each record that TraceOn has named by itself, and has the transaction start again.
//
// A crowd may share such a record, as the keys of a batch do their directory. With intents on it
// they would go one at a time. Stamps only grow, so whoever changes the record after the next
// attempt has confirmed its reads will meet the stamp, just as if that attempt had written it.
func (tx *Tx) traceAhead() error {
	tx.tracedAhead = map[string]bool{}
	for _, key := range tx.alsoTraced {
		err := tx.db.Run(tx.ctx, func(alone *Tx) error {
			alone.TraceOn(key)
			alone.isTraceRequired = true
			alone.tracedAhead = map[string]bool{} // It must not go ahead of itself.
			return nil
		})
		if err != nil && !errors.Is(err, ErrFull) {
			return err
		}
		tx.tracedAhead[string(key)] = err == nil
	}
	tx.leaves = tx.leaves[:0] // No read from before the stamps may count as confirmed.
	return errRetry
}

func (tx *Tx) isInOneLeaf() bool {
	isElsewhere := func(it item) bool { return !tx.Together(tx.items[0].key, it.key) }
	return !slices.ContainsFunc(tx.items, isElsewhere)
}
