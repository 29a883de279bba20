package txn

import (
	"slices"

	"shoal/internal/tree"
)

// A transaction keeps a copy of each leaf that it has used. Most begin as hints, and no two overlap.

type heldLeaf struct {
	tree.Leaf
	fresh  bool // was current at some time during Run
	latest bool // and that time was after every other leaf had been got
}

// Together guesses whether two records share a leaf.
func (tx *Tx) Together(a, b []byte) bool {
	held := tx.leaf(a)
	return held != nil && held.Covers(b)
}

// leaf returns the transaction's copy of the leaf that covers key, or nil after
// a failure. The pointer is good until the next leaf is got.
func (tx *Tx) leaf(key []byte) *heldLeaf {
	if tx.failure != nil {
		return nil
	}
	for i := range tx.leaves {
		if tx.leaves[i].Covers(key) {
			return &tx.leaves[i]
		}
	}
	leaf, fresh, err := tx.db.tree.Hint(tx.ctx, key)
	// Two leaves overlap only if there was a split or a merge between their reads, and
	// the hint may be the older. It would then displace the newer, and hide records that
	// have moved. If it was displaced in turn before the commit, nothing would renew it,
	// and every attempt would be misled in the same way.
	if err == nil && !fresh && slices.ContainsFunc(tx.leaves, overlapping(leaf)) {
		leaf, err = tx.db.tree.Read(tx.ctx, key)
		fresh = true
	}
	if tx.failure = err; err != nil {
		return nil
	}
	return tx.hold(heldLeaf{leaf, fresh, fresh})
}

// hold adds a leaf, in place of any that it overlaps.
func (tx *Tx) hold(leaf heldLeaf) *heldLeaf {
	tx.leaves = slices.DeleteFunc(tx.leaves, overlapping(leaf.Leaf))
	for i := range tx.leaves {
		tx.leaves[i].latest = false
	}
	tx.leaves = append(tx.leaves, leaf)
	return &tx.leaves[len(tx.leaves)-1]
}

// overlapping returns a test of whether a held leaf covers any of the same keys as leaf.
func overlapping(leaf tree.Leaf) func(heldLeaf) bool {
	return func(held heldLeaf) bool { return held.Covers(leaf.Low()) || leaf.Covers(held.Low()) }
}

// refresh reads the leaves that cover keys.
func (tx *Tx) refresh(keys [][]byte) error {
	for _, key := range keys {
		leaf, err := tx.db.tree.Read(tx.ctx, key)
		if err != nil {
			return err
		}
		tx.hold(heldLeaf{leaf, true, true})
	}
	return nil
}

// outdate notes that the transaction has seen a later state than its leaves.
func (tx *Tx) outdate() {
	for i := range tx.leaves {
		tx.leaves[i].fresh, tx.leaves[i].latest = false, false
	}
}

// holdLeavesOf gets leaves until every check has one at once. Getting one may displace
// another. If that happened after confirm had chosen which leaves to read again, a
// hint could come in for the displaced one, and its check would pass on an old value.
func (tx *Tx) holdLeavesOf(checks []watch) error {
	lacksLeaf := func(c watch) bool {
		return !slices.ContainsFunc(tx.leaves, func(held heldLeaf) bool { return held.Covers(c.key) })
	}
	for {
		i := slices.IndexFunc(checks, lacksLeaf)
		if i < 0 {
			return nil
		}
		if tx.leaf(checks[i].key) == nil {
			return tx.failure
		}
	}
}
