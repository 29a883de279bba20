package tree

import (
	"bytes"
	"context"
)

// Join tries to bring two keys into one leaf, by moving the fence between them to just beyond the
// second. At most one record may lie between the two. A rival may part them again at any time.
func (t *Tree) Join(ctx context.Context, first, last []byte) error {
	for {
		p, err := t.current(ctx, target{key: last}, 0, t.cells.Read)
		if err != nil || p.covers(target{key: first}) {
			return err
		}
		// A frozen node must fit beside any one record of its neighbour's.
		if p.used() <= MaxRecord {
			return t.merge(ctx, p, MaxRecord)
		}
		beyond := append(bytes.Clone(last), 0)
		if bytes.Equal(p.high(), beyond) {
			return ErrApart
		}
		if err := t.Cut(ctx, beyond); err != nil {
			return err
		}
	}
}

// extends reports whether key is base, a zero byte, and something more.
func extends(key, base []byte) bool {
	rest, ok := bytes.CutPrefix(key, base)
	return ok && len(rest) > 1 && rest[0] == 0
}

// keepingJoined moves each cut that would part a waiting record from another which extends its key.
// Their writer would only join them again, and still find no room.
func keepingJoined(cuts [][]byte, waiting []arrival) [][]byte {
	for i, cut := range cuts {
		for _, base := range waiting {
			if len(cut) <= len(base.key) || !bytes.HasPrefix(cut, base.key) {
				continue
			}
			for _, next := range waiting {
				if !extends(next.key, base.key) || bytes.Compare(cut, next.key) > 0 {
					continue
				}
				// One of these two may leave nothing on its far side, and so make no room.
				cuts[i] = base.key
				cuts = append(cuts, append(bytes.Clone(next.key), 0))
			}
		}
	}
	return cuts
}
