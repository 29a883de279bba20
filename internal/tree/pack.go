package tree

// Deleting records here and there leaves no leaf sparse, and no two that fit one page. New
// records seldom go into old leaves, so that room would never be used again. While pages are
// short, Tidy therefore packs: it fills a leaf with the first records of the next, then that one
// from the one after, and so on. The room gathers on the way, until a whole page is free.
//
// Each step is an ordinary split and an ordinary merge.

import (
	"bytes"
	"context"
	"errors"

	"shoal/internal/cell"
	"shoal/internal/cluster"
)

const (
	// packed is as full as keys that arrive in order leave a node.
	packed = cell.BodySize * 13 / 16
	// leastShift is the least room in a leaf for which the next is split.
	leastShift = cell.BodySize / 8
	// maxPackSteps bounds the work of one call of Tidy.
	maxPackSteps = 32
)

// SetPacking says whether pages are so short that Tidy must pack leaves.
func (t *Tree) SetPacking(on bool) { t.packing.Store(on) }

// pack moves records to the left, from the leaf that covers key onwards, for as long as they fit.
func (t *Tree) pack(ctx context.Context, m *cluster.Map, key []byte) (err error) {
	for step := 0; step < maxPackSteps && len(key) > 0 && err == nil; step++ {
		key, err = t.packStep(ctx, m, key)
	}
	if errors.Is(err, cell.ErrFull) {
		return nil // The merges that need no split will free a page for it.
	}
	return err
}

// packStep merges the leaf that covers key if it fits its left neighbour, and otherwise splits off
// a part that does. It returns the key at which to go on, or nil.
func (t *Tree) packStep(ctx context.Context, m *cluster.Map, key []byte) (next []byte, _ error) {
	leaf, err := t.current(ctx, target{key: key}, 0, t.cells.Read)
	if err != nil || leaf.readOnly || len(leaf.low()) == 0 || t.keeps(m, leaf.low()) {
		return nil, err
	}
	left, err := t.current(ctx, target{key: leaf.low(), below: true}, 0, t.cells.Read)
	if err != nil || left.readOnly {
		return nil, err
	}
	// Only a sparse node may be frozen. Its neighbour may grow before it absorbs it, and a
	// larger one need not fit beside even a single record, however often that neighbour is split.
	room := min(packed-left.used(), sparse)
	if leaf.count() == 0 {
		return nil, t.merge(ctx, leaf, leaf.used())
	}
	if leaf.used() <= room {
		return leaf.high(), t.merge(ctx, leaf, room)
	}
	if room < leastShift {
		// What a split has left of a leaf has room for the next, though its own neighbour is full.
		if packed-leaf.used() >= leastShift {
			return leaf.high(), nil
		}
		return nil, nil
	}
	cut := t.cutWithin(leaf.node, room)
	if cut == nil {
		return leaf.high(), nil
	}
	if err := t.Cut(ctx, cut); err != nil {
		return nil, err
	}
	return cut, t.merge(ctx, leaf, room)
}

// cutWithin returns the last key at which a leaf can be split, between units, so that the
// first piece has records, and takes at most room bytes. It returns nil if there is none.
func (t *Tree) cutWithin(n node, room int) (cut []byte) {
	size := nodeHeader + len(n.low())
	for i := 1; i < n.count(); i++ {
		size += n.record(i - 1).size()
		key := n.key(i)
		if unit := t.regionOf(key).Unit; unit > 0 && len(key) > unit {
			key = key[:unit]
		}
		if size+len(key) > room {
			break
		}
		if bytes.Compare(n.key(i-1), key) < 0 {
			cut = key
		}
	}
	return bytes.Clone(cut)
}
