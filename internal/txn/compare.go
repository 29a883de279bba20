package txn

import (
	"bytes"
	"context"
	"errors"

	"shoal/internal/tree"
)

// A Pair is one record as two cuts see it. A value is nil if that cut sees none.
type Pair struct {
	Key    []byte
	Values [2][]byte
	born   [2]uint64
}

// Differs reports whether the record has changed between the cuts. A change that was made InPlace is none.
func (p Pair) Differs() bool {
	if p.Values[0] == nil || p.Values[1] == nil {
		return true
	}
	return p.born[0] != p.born[1] && !bytes.Equal(p.Values[0], p.Values[1])
}

// Compare visits in order the records in [from, to) that either of two cuts sees, until visit returns
// false. It reads each leaf once. A cut of 0 sees nothing. As for AsOf, the answers are right only
// while nobody has dropped a version that one of them sees.
func (db *DB) Compare(ctx context.Context, cuts [2]uint64, from, to []byte, visit func(Pair) bool) error {
	later := max(cuts[0], cuts[1])
	read := func(ctx context.Context, key []byte) (tree.Leaf, error) { return db.tree.ReadFinal(ctx, key, later) }
	hint := func(ctx context.Context, key []byte) (tree.Leaf, error) { return db.tree.HintFinal(ctx, key, later) }
	var pair Pair
	more := true
	flush := func() {
		if more && (pair.Values[0] != nil || pair.Values[1] != nil) {
			more = visit(pair)
		}
	}
	err := db.walkVersions(ctx, from, to, hint, read, func(r Record) (step, error) {
		if key := recordKeyOf(r); !bytes.Equal(key, pair.Key) {
			flush()
			pair = Pair{Key: key}
		}
		for i, cut := range cuts {
			if !more || pair.Values[i] != nil { // An abort can leave one value in several places.
				continue
			}
			var err error
			pair.Values[i], pair.born[i], err = db.seenBy(ctx, cut, r)
			if errors.Is(err, errResolved) {
				return reread, nil
			}
			if err != nil {
				return stop, err
			}
		}
		return proceedIf(more), nil
	})
	if err == nil {
		flush()
	}
	return err
}
