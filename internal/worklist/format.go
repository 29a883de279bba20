package worklist

import (
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// An item has the first and the last key of each of its spans. A key is stored
// as the length of what it shares with the one before, and then the rest.
//
//	| WorkList | period | session | serial |  =  | version | { shared | rest } ... |
const (
	itemVersion = 1
	itemKeySize = 1 + 8 + 8 + 8

	// atEviction stands for the period in an item that is due when its session has ended.
	atEviction period = 0
)

func periodStart(p period) codec.Writer { return codec.Writer{keyspace.WorkList}.Word(uint64(p)) }

func itemKey(due period, s cluster.SessionID, serial uint64) []byte {
	return periodStart(due).Word(uint64(s)).Word(serial)
}

func parseItemKey(key []byte) (period, cluster.SessionID) {
	r := codec.NewReader(key[1:])
	return period(r.Word()), cluster.SessionID(r.Word())
}

// encodeSpans encodes as many as fit in a record.
func encodeSpans(spans []Span) (value []byte, rest []Span) {
	w := codec.Writer{itemVersion}
	var previous []byte
	for i, s := range spans {
		longer := appendKey(appendKey(w, previous, s.First), s.First, s.Last)
		if i > 0 && len(longer) > txn.MaxValue {
			return w, spans[i:]
		}
		w, previous = longer, s.Last
	}
	return w, nil
}

func appendKey(w codec.Writer, previous, key []byte) codec.Writer {
	shared := 0
	for shared < min(len(previous), len(key)) && previous[shared] == key[shared] {
		shared++
	}
	return w.Uint(uint64(shared)).Bytes(key[shared:])
}

func decodeSpans(value []byte) (spans []Span, _ error) {
	r := codec.NewReader(value)
	r.Require(r.Byte() == itemVersion)
	var key []byte
	next := func() []byte {
		shared := r.Uint()
		r.Require(shared <= uint64(len(key)))
		key = slices.Concat(key[:min(shared, uint64(len(key)))], r.Bytes())
		return key
	}
	for r.Err() == nil && r.More() {
		spans = append(spans, Span{next(), next()})
	}
	return spans, r.End()
}

func checkItem(key, value []byte) error {
	if len(key) != itemKeySize {
		return txn.ErrMalformed
	}
	_, err := decodeSpans(value)
	return err
}
