package txn

import "time"

// A stamp is dropped StampLifetime after its own time, and not after its commit. That will do for a
// request that is refused at maxAge. But a long copy goes on for as long as it finds no newer stamp
// on its target, and that of a rival which took 110 s to commit could come and go between two looks.
//
// So no stamp is older than oldestCommitted when it commits, and the looks are closer together than
// the rest of its life. A slow request writes a later stamp than its own, which is always safe.

const (
	oldestCommitted = StampLifetime / 2
	// oldestWritten leaves a commit time to end. One that takes longer starts again.
	oldestWritten = oldestCommitted / 2
	// maxUnchecked refuses a request before a stamp that has committed since its last look is dropped.
	maxUnchecked = maxAge - oldestCommitted
)

// mayMissStamps reports whether a stamp that has overtaken r may have been dropped.
func (r *Request) mayMissStamps() bool {
	return time.Since(r.arrived) > maxAge && time.Since(r.checked) > maxUnchecked
}

// chooseStamp sets the stamp that the attempt is about to write.
func (tx *Tx) chooseStamp() {
	r := tx.request
	if r == nil {
		return
	}
	tx.stamp = r.stamp
	if tx.stampsAsOfClaim && tx.Writes() {
		tx.stamp = Stamp{r.guessClaimTime(), r.signature()}
	}
	if oldest := toMicros(tx.db.Now().Add(-oldestWritten)); r.stamp.at < oldest {
		// The signature keeps it from overtaking r itself.
		tx.stamp = Stamp{oldest, r.signature()}
	}
}

// hasStaleStamp reports whether the attempt has taken too long to commit the stamp that it chose.
func (tx *Tx) hasStaleStamp() bool {
	return tx.request != nil && tx.stamp.at < toMicros(tx.db.Now().Add(-oldestCommitted))
}
