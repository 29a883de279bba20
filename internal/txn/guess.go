package txn

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/tree"
)

// A reader that follows records to others takes a round trip for each step. If it first follows them
// through hints, it can guess all the leaves that it will need, and read those in one trip.

// ErrNoHint means that a guess has come to a leaf of which the session has no hint, or to too many.
var ErrNoHint = errors.New("no hint")

// maxLeavesGuessed leaves a view room for the leaves that a guess leads to.
const maxLeavesGuessed = maxViewLeaves * 5 / 8

// A guess is the state of a View that reads only hints.
type guess struct {
	// keys has one in each leaf that was wanted.
	keys [][]byte
	// isInexact says that a leaf was missing, or that the old value of an intent was taken for its record's.
	isInexact bool
}

// Guess starts a view that sends nothing. Every record that it returns was current at some
// moment before it returned. Where it has no hint, or reads as of a cut, it fails with ErrNoHint.
func (db *DB) Guess(ctx context.Context) *View {
	v := db.View(ctx)
	v.guess = new(guess)
	return v
}

// Wanted returns a key in each leaf that a guess has used, or lacked.
func (v *View) Wanted() [][]byte { return slices.Clip(v.guess.keys) }

// IsOfOneInstant reports whether all that a guess has returned is from one value of one leaf, and was current together.
func (v *View) IsOfOneInstant() bool { return !v.guess.isInexact && len(v.guess.keys) == 1 }

// Confirms reports whether v would have returned just what a guess did, from the leaves that it holds.
func (v *View) Confirms(guess *View) bool {
	if guess.guess.isInexact {
		return false
	}
	for _, hint := range guess.leaves {
		if i, held := v.search(hint.Low()); !held || !v.leaves[i-1].Is(hint.Leaf) {
			return false
		}
	}
	return true
}

func (v *View) hintedLeaf(key []byte) (tree.Leaf, error) {
	if len(v.guess.keys) == maxLeavesGuessed {
		v.guess.isInexact = true
		return tree.Leaf{}, ErrNoHint
	}
	v.guess.keys = append(v.guess.keys, key)
	leaf, isFound := v.db.tree.Hinted(key)
	if !isFound || v.past.cut != 0 {
		v.guess.isInexact = true
		return tree.Leaf{}, ErrNoHint
	}
	return leaf, nil
}

// hintedRecordOf does not look up the outcome of an intent.
func (v *View) hintedRecordOf(_ context.Context, key []byte, s stored) (record, error) {
	encoded, in, err := parse(key, s)
	if err != nil {
		return record{}, err
	}
	if in != nil {
		encoded = in.old
		v.guess.isInexact = true
	}
	return v.db.checked(key, encoded)
}
