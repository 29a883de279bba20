package txn

import (
	"context"
	"slices"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/tree"
)

// endOfKeys is above every key that the layers use.
var endOfKeys = []byte{0xff}

func endOf(leaf tree.Leaf) []byte {
	if len(leaf.High()) == 0 {
		return endOfKeys
	}
	return leaf.High()
}

// GuessEndOfLeaf returns the least key above a leaf that has covered the given one, or nil if it can find none.
func (db *DB) GuessEndOfLeaf(ctx context.Context, key []byte) []byte {
	leaf, _, err := db.tree.Hint(ctx, key)
	if err != nil {
		return nil
	}
	return endOf(leaf)
}

// TidyLeaf is Tidy for the leaf that covers a key. It returns the least key above that leaf.
func (db *DB) TidyLeaf(ctx context.Context, m *cluster.Map, key []byte, inspect func([]Record, []Version) error) (end []byte, _ error) {
	leaf, err := db.tree.Read(ctx, key)
	if err != nil {
		return nil, err
	}
	page := db.cells.Hint(leaf.Addr())
	if page == nil {
		page, err = db.cells.Read(ctx, leaf.Addr())
	}
	if err != nil || page.Empty() {
		return endOf(leaf), err
	}
	tidy := func(page *cell.Page) error {
		return db.Tidy(ctx, m, leaf.Addr(), page, func(records []Record) error { return inspect(records, db.VersionsIn(page)) })
	}
	err = tidy(page)
	switch tidied := db.cells.Hint(leaf.Addr()); {
	case err != nil || tidied == nil || tidied == page || tidied.Empty():
	case slices.ContainsFunc(tree.LeafRecords(page.Body()), func(r Record) bool { return isIntent(r.Value) }):
		err = tidy(tidied) // The records that were under intents have yet to be seen.
	default:
		err = db.tree.Tidy(ctx, m, leaf.Addr(), tidied) // It may be sparse only now.
	}
	return endOf(leaf), err
}

// MergeEmpty is tree.Tree.MergeEmpty.
func (db *DB) MergeEmpty(ctx context.Context, from, to []byte) error {
	return db.tree.MergeEmpty(ctx, from, to)
}

// Divide is tree.Tree.Divide.
func (db *DB) Divide(ctx context.Context, from, to []byte, parts int) ([][]byte, error) {
	return db.tree.Divide(ctx, from, to, parts)
}
