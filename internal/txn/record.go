package txn

import (
	"time"

	"shoal/internal/codec"
)

// A record is a value, and the stamps of the last requests that wrote it. The
// flags say which of the next four are present.
//
//	| flags | replaced | merged | born | head start | value |
//
// A record with stamps and no value is the trace of a request that found nothing
// there. It reads as absent.
type record struct {
	// replaced is the stamp of the last change that conflicts with every other.
	replaced Stamp
	// merged is that of the last change which conflicts only with a replacement.
	merged Stamp
	// born is the latest cut when the value was written, if snapshots show it. See version.go.
	born      uint64
	headStart headStart
	value     []byte
}

const (
	hasReplaced = 1 << iota
	hasMerged
	hasHeadStart
	hasBorn

	maxCutSize    = 9
	maxStampSize  = 9 + 5 + 10 + 10
	maxRecordSize = 1 + 2*maxStampSize + maxCutSize + MaxValue
)

func (rec record) isStamped() bool { return rec.replaced.at != 0 || rec.merged.at != 0 }

// encode returns nil for a record that has neither a value nor a stamp.
func (rec record) encode() []byte {
	if rec.value != nil && (len(rec.value) == 0 || len(rec.value) > MaxValue) {
		panic("txn: a value is empty or too long")
	}
	if !rec.isStamped() && rec.value == nil {
		return nil
	}
	const usualStamps = 32
	w := make(codec.Writer, 1, usualStamps+len(rec.value))
	if rec.replaced.at != 0 {
		w[0] |= hasReplaced
		w = rec.replaced.Append(w, Stamp{})
	}
	if rec.merged.at != 0 {
		w[0] |= hasMerged
		w = rec.merged.Append(w, Stamp{})
	}
	if rec.born != 0 && rec.value != nil {
		w[0] |= hasBorn
		w = w.Uint(rec.born)
	}
	// Only a value of nearly MaxValue, with two signed stamps, leaves it no room.
	if rec.headStart.until != 0 && len(w)+maxHeadStartSize+len(rec.value) <= maxRecordSize {
		w[0] |= hasHeadStart
		w = rec.headStart.append(w)
	}
	return append(w, rec.value...)
}

// decodeRecord returns a record whose value aliases encoded.
func decodeRecord(key, encoded []byte) (rec record, _ error) {
	if encoded == nil {
		return rec, nil
	}
	r := codec.NewReader(encoded)
	flags := r.Byte()
	if flags&hasReplaced != 0 {
		rec.replaced = ReadStamp(&r, Stamp{})
	}
	if flags&hasMerged != 0 {
		rec.merged = ReadStamp(&r, Stamp{})
	}
	if flags&hasBorn != 0 {
		rec.born = r.Uint()
	}
	if flags&hasHeadStart != 0 {
		rec.headStart = readHeadStart(&r)
	}
	rec.value = orNil(r.Rest())
	r.Require(flags <= hasReplaced|hasMerged|hasHeadStart|hasBorn && (flags != 0 || rec.value != nil))
	if err := r.Err(); err != nil {
		return record{}, inRecord(key, err)
	}
	return rec, nil
}

// withoutExpiredStamps drops the stamps that can refuse no request any more.
func (rec record) withoutExpiredStamps(now time.Time) record {
	oldest := toMicros(now.Add(-StampLifetime))
	if rec.replaced.at < oldest {
		rec.replaced = Stamp{}
	}
	if rec.merged.at < oldest {
		rec.merged = Stamp{}
	}
	return rec
}

// A conflict says which other requests a change to a record conflicts with.
type conflict uint8

const (
	// unstamped changes are those of Tx.Rewrite, and reads.
	unstamped conflict = iota
	merging
	replacing
)

// changeRecord returns old with the given value, and the stamps that are due.
func (tx *Tx) changeRecord(old record, value []byte, changed bool, c conflict) record {
	r := tx.request
	next := tx.redates.apply(old)
	next.value = value
	next.headStart = tx.nextHeadStart(old.headStart, changed)
	switch {
	case r == nil || c == unstamped:
		if changed && old.isStamped() {
			return next.withoutExpiredStamps(tx.db.session.Now())
		}
	case changed && value == nil:
		// Whoever deletes a record on behalf of a request must never use its key again.
		return record{}
	case !changed && r.isOn(old, c):
	case c == merging:
		next.merged = r.restamp(old.merged, tx.stamp)
	default:
		next.replaced = r.restamp(old.replaced, tx.stamp)
		if next.merged.at <= next.replaced.at && !r.overtakenBy(next.merged) {
			next.merged = Stamp{}
		}
	}
	return next
}

// isOn reports whether a record has a stamp that can stand for r's.
func (r *Request) isOn(rec record, c conflict) bool {
	return r.stampedBy(rec.replaced) || (c == merging && r.stampedBy(rec.merged))
}
