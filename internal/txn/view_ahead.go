package txn

import (
	"bytes"

	"shoal/internal/tree"
)

// A scan learns of each leaf from the one before, so by itself it takes a round trip for each.
// Hints of the leaves' parents say where the next ones probably begin, and those can be read together.

// A Range is the keys in [From, To).
type Range struct{ From, To []byte }

// Ranges are those that At returns for 0 up to Count. A scan seldom needs them all.
type Ranges struct {
	Count int
	At    func(int) Range
}

// maxLeavesAhead bounds the leaves that ScanEach reads at once.
const maxLeavesAhead = 1024

// ScanEach is Scan for one range after another. When it comes to a leaf that the view
// lacks, it reads the next so many in one round trip, and four times as many the next time.
func (v *View) ScanEach(ranges Ranges, ahead int, visit Visitor) error {
	more := true
	visitWhileWanted := func(key, value []byte) bool {
		more = visit(key, value)
		return more
	}
	prefetched := 0 // the ranges that have had their hints made final, as of a cut
	for i := 0; i < ranges.Count && more; i++ {
		for rest := ranges.At(i); rest.From != nil; {
			if v.guess == nil && !v.Holds(rest.From) && i >= prefetched {
				ahead = min(max(ahead, 1), maxLeavesAhead)
				keys, end := v.lacking(rest, ranges, i, ahead)
				if err := v.Prefetch(keys); err != nil {
					return err
				}
				if ahead *= 4; v.isPast(rest.From) {
					prefetched = end
				}
			}
			var err error
			if rest.From, err = v.ScanHeld(rest, visitWhileWanted); err != nil {
				return err
			}
		}
	}
	return nil
}

// Lacking returns a key in each of the first leaves of some ranges that the view lacks, as far as hints tell.
func (v *View) Lacking(ranges Ranges, limit int) [][]byte {
	if ranges.Count == 0 {
		return nil
	}
	keys, _ := v.lacking(ranges.At(0), ranges, 0, limit)
	return keys
}

// lacking begins with the rest of the i'th range. It also returns the index after the last range that it has looked at.
func (v *View) lacking(rest Range, ranges Ranges, i, limit int) (keys [][]byte, end int) {
	keys = v.AppendLacking(nil, rest, limit)
	for end = i + 1; end < ranges.Count && len(keys) < limit; end++ {
		keys = v.AppendLacking(keys, ranges.At(end), limit-len(keys))
	}
	return keys, end
}

// AppendLacking is Lacking for one range.
func (v *View) AppendLacking(keys [][]byte, r Range, limit int) [][]byte {
	for key := r.From; limit > 0 && len(key) > 0 && bytes.Compare(key, r.To) < 0; {
		if i, held := v.search(key); held {
			key = v.leaves[i-1].High()
			continue
		}
		keys = append(keys, key)
		key = v.db.tree.HintedNext(key)
		limit--
	}
	return keys
}

// ScanHeld is Scan, but beyond its first leaf it stops at one that the view lacks, and returns where that begins.
// Otherwise it returns nil. It never stops so in a guess, or as of a cut.
func (v *View) ScanHeld(r Range, visit Visitor) (next []byte, _ error) {
	if v.isPast(r.From) {
		return nil, v.db.scanAsOf(v.ctx, r.From, r.To, visit)
	}
	for from := r.From; ; {
		leaf, err := v.leaf(from)
		if err != nil {
			return nil, err
		}
		finished := visitLeaves(v.ctx, v.recordOf, visit, &err)(leaf, from, r.To)
		if !finished || reaches(leaf, r.To) {
			return nil, err
		}
		if from = leaf.High(); v.guess == nil && !v.Holds(from) {
			return from, nil
		}
	}
}

// WouldRead reports whether ScanHeld would take a round trip for a range that begins at key.
func (v *View) WouldRead(key []byte) bool { return v.guess == nil && !v.isPast(key) && !v.Holds(key) }

// NextWithin returns where a range goes on in another leaf, if its first leaf is held and has at most n of its records.
func (v *View) NextWithin(r Range, n int) []byte {
	i, held := v.search(r.From)
	if !held || reaches(v.leaves[i-1].Leaf, r.To) {
		return nil
	}
	leaf := v.leaves[i-1]
	if leaf.Each(r.From, r.To, func(tree.Record) bool { n--; return n >= 0 }) {
		return leaf.High()
	}
	return nil
}
