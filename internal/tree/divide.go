package tree

import (
	"bytes"
	"context"
)

// Divide returns fewer than so many keys, in order, that cut (from, to) into parts of much the same size.
// It reads no leaf but the first, and only if the range lies within that. It goes by hints, and may return none.
func (t *Tree) Divide(ctx context.Context, from, to []byte, parts int) ([][]byte, error) {
	root, err := t.load(ctx, rootPointer)
	if err != nil {
		return nil, err
	}
	for level := root.level(); level >= 0; level-- {
		p, err := t.find(ctx, target{key: from, isReading: true}, level)
		if err != nil {
			return nil, err
		}
		var inside [][]byte
		for i := p.route(target{key: from}) + 1; i < p.count() && bytes.Compare(p.key(i), to) < 0; i++ {
			inside = append(inside, p.key(i))
		}
		if high := p.high(); len(high) > 0 && bytes.Compare(high, to) < 0 {
			inside = append(inside, high)
		}
		parts := min(parts, len(inside)+1)
		var cuts [][]byte
		for i := 1; i < parts; i++ {
			cuts = append(cuts, bytes.Clone(inside[i*(len(inside)+1)/parts-1]))
		}
		if cuts != nil {
			return cuts, nil
		}
	}
	return nil, nil
}
