package tree

import (
	"context"

	"shoal/internal/cell"
)

// A leaf is final for a cut if it has every change from before that cut that will ever take effect.

// ReadFinal is Read, and returns a leaf that is final for the cut.
func (t *Tree) ReadFinal(ctx context.Context, key []byte, cut uint64) (Leaf, error) {
	read := func(ctx context.Context, a cell.Addr) (*cell.Page, error) { return t.cells.ReadFinal(ctx, a, cut) }
	p, err := t.current(ctx, target{key: key}, 0, read)
	return p.leaf(), err
}

// HintFinal is ReadFinal, but any past value of the leaf that is final will do.
func (t *Tree) HintFinal(ctx context.Context, key []byte, cut uint64) (Leaf, error) {
	at := target{key: key, isReading: true}
	// A search would first fetch an unknown leaf by an ordinary read.
	if err := t.PrefetchFinal(ctx, [][]byte{key}, cut); err != nil {
		return Leaf{}, err
	}
	p, err := t.find(ctx, at, 0)
	if err != nil {
		return Leaf{}, err
	}
	if hint := t.cells.Hint(p.addr); hint != nil && hint.FinalFor(cut) {
		if p.node = hint.Body(); p.holds(at, 0) {
			return p.leaf(), nil
		}
	}
	return t.ReadFinal(ctx, key, cut)
}

// PrefetchFinal makes it likely that HintFinal needs no round trip for some sorted keys.
func (t *Tree) PrefetchFinal(ctx context.Context, keys [][]byte, cut uint64) error {
	if len(keys) > 1 {
		if err := t.readParents(ctx, keys, t.lacksHint); err != nil {
			return err
		}
	}
	_, leaves, err := t.locate(ctx, keys, 0)
	var due []cell.Addr
	for _, p := range leaves {
		if hint := t.cells.Hint(p.addr); hint == nil || !hint.FinalFor(cut) {
			due = append(due, p.addr)
		}
	}
	if len(due) > 0 {
		_, err = t.cells.ReadAllFinal(ctx, due, cut)
	}
	return err
}
