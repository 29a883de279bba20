package txn

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sort"

	"shoal/internal/tree"
)

// A View reads scattered records, and keeps the leaves that it has read. Every record that it
// returns was current at some moment since it was made.
type View struct {
	db     *DB
	ctx    context.Context
	past   past
	leaves []viewedLeaf // by Low
	guess  *guess       // or nil, unless it reads only hints
}

// A viewedLeaf has the start of its Low at hand. A search would otherwise touch the memory of a dozen pages.
type viewedLeaf struct {
	tree.Leaf
	start keyStart
}

func viewed(leaf tree.Leaf) viewedLeaf { return viewedLeaf{leaf, startOf(leaf.Low())} }

// A keyStart is the first 16 bytes of a key, padded with zeros.
type keyStart struct{ first, second uint64 }

func startOf(key []byte) keyStart {
	var padded [16]byte
	copy(padded[:], key)
	return keyStart{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// compare agrees with the order of the whole keys, unless it returns 0.
func (s keyStart) compare(o keyStart) int {
	if s.first != o.first {
		return cmp.Compare(s.first, o.first)
	}
	return cmp.Compare(s.second, o.second)
}

func compareLows(a, b viewedLeaf) int {
	if order := a.start.compare(b.start); order != 0 {
		return order
	}
	return bytes.Compare(a.Low(), b.Low())
}

// maxViewLeaves bounds the leaves that a view keeps, beyond those of one call of
// Prefetch. A listing may pass over any number of records that it does not return.
const maxViewLeaves = 4096

// makeRoom forgets all the leaves if there are too many.
func (v *View) makeRoom() {
	if len(v.leaves) >= maxViewLeaves {
		v.Forget()
	}
}

// Forget drops the leaves, so that what is read from now on was current at some moment since.
func (v *View) Forget() { v.leaves = nil }

// ForgetAllBut is Forget, but keeps the leaf that covers key. What is read from now on is no older than that.
func (v *View) ForgetAllBut(key []byte) {
	if i, held := v.search(key); held {
		v.leaves = []viewedLeaf{v.leaves[i-1]}
	} else {
		v.Forget()
	}
}

// Holds reports whether the view has the leaf that covers key.
func (v *View) Holds(key []byte) bool {
	_, held := v.search(key)
	return held
}

// Leaves counts those that the view holds.
func (v *View) Leaves() int { return len(v.leaves) }

// View starts a view, for use by one goroutine.
func (db *DB) View(ctx context.Context) *View { return &View{db: db, ctx: ctx, past: pastOf(ctx)} }

func (v *View) isPast(key []byte) bool { return v.guess == nil && v.db.isPast(v.past, key) }

// Prefetch reads the leaves that cover keys, in about one round trip.
func (v *View) Prefetch(keys [][]byte) error {
	if v.guess != nil {
		return nil
	}
	v.makeRoom()
	if err := v.prefetchPast(keys); err != nil {
		return err
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		_, held := v.search(key)
		return held || v.isPast(key)
	})
	if len(keys) == 0 {
		return nil
	}
	slices.SortFunc(keys, bytes.Compare)
	leaves, err := v.db.tree.ReadAll(v.ctx, keys)
	if err != nil {
		return err
	}
	v.leaves = slices.Grow(v.leaves, len(leaves))
	for _, leaf := range leaves {
		v.leaves = append(v.leaves, viewed(leaf))
	}
	slices.SortStableFunc(v.leaves, compareLows)
	return nil
}

// prefetchPast is Prefetch for the keys that are read as of a cut. Their leaves are kept as hints.
func (v *View) prefetchPast(keys [][]byte) error {
	if v.past.cut == 0 || v.past.ignoresHints {
		return nil
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !v.isPast(key) })
	slices.SortFunc(keys, bytes.Compare)
	return v.db.tree.PrefetchFinal(v.ctx, keys, v.past.cut)
}

// search returns the position after the last leaf that starts at or below key,
// and whether that leaf covers it.
func (v *View) search(key []byte) (int, bool) {
	start := startOf(key)
	i := sort.Search(len(v.leaves), func(i int) bool {
		if order := v.leaves[i].start.compare(start); order != 0 {
			return order > 0
		}
		return bytes.Compare(v.leaves[i].Low(), key) > 0
	})
	return i, i > 0 && v.leaves[i-1].Covers(key)
}

func (v *View) leaf(key []byte) (tree.Leaf, error) {
	if i, held := v.search(key); held {
		return v.leaves[i-1].Leaf, nil
	}
	var leaf tree.Leaf
	var err error
	if v.guess != nil {
		leaf, err = v.hintedLeaf(key)
	} else {
		leaf, err = v.db.tree.Read(v.ctx, key)
	}
	if err == nil {
		v.makeRoom()
		i, _ := v.search(leaf.Low())
		v.leaves = slices.Insert(v.leaves, i, viewed(leaf))
	}
	return leaf, err
}

func (v *View) recordOf(ctx context.Context, key []byte, s stored) (record, error) {
	if v.guess != nil {
		return v.hintedRecordOf(ctx, key, s)
	}
	return v.db.recordOf(ctx, key, s)
}

// Get returns a record's value, or nil.
func (v *View) Get(key []byte) ([]byte, error) {
	if v.isPast(key) {
		return v.db.getAsOf(v.ctx, key)
	}
	leaf, err := v.leaf(key)
	if err != nil {
		return nil, err
	}
	rec, err := v.recordOf(v.ctx, key, leaf.Get(key))
	RequestOf(v.ctx).meetRecord(key, rec, unstamped)
	return rec.value, err
}

// Together reports whether one leaf holds all of [from, to).
func (v *View) Together(from, to []byte) (bool, error) {
	if v.isPast(from) {
		leaf, err := v.db.tree.HintFinal(v.ctx, from, v.past.cut)
		return err == nil && reaches(leaf, to), err
	}
	leaf, err := v.leaf(from)
	return err == nil && reaches(leaf, to), err
}

func reaches(leaf tree.Leaf, to []byte) bool {
	return len(leaf.High()) == 0 || bytes.Compare(leaf.High(), to) >= 0
}

// Scan visits the records in [from, to).
func (v *View) Scan(from, to []byte, visit Visitor) (err error) {
	for from != nil && err == nil {
		from, err = v.ScanHeld(Range{from, to}, visit)
	}
	return err
}
