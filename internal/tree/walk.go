package tree

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cell"
)

// An Access gets the leaf that covers a key: Read, Settle or Raise.
type Access func(ctx context.Context, key []byte) (Leaf, error)

// maxReadAhead bounds the leaves that a walk gets at once.
const maxReadAhead = 64

// Walk visits in order the leaves that cover [from, to), each with the part of
// that range which it answers for, until visit returns false. The longer it
// goes on, the further it gets ahead of visit.
func (t *Tree) Walk(ctx context.Context, from, to []byte, access Access, visit func(l Leaf, from, to []byte) bool) error {
	for ahead := 1; bytes.Compare(from, to) < 0; ahead = min(ahead*4, maxReadAhead) {
		starts := [][]byte{from}
		if ahead > 1 {
			var err error
			if starts, err = t.starts(ctx, from, to, ahead); err != nil {
				return err
			}
		}
		leaves, err := gather(ctx, starts, access)
		if err != nil {
			return err
		}
		for len(leaves) > 0 && bytes.Compare(from, to) < 0 {
			l := leaves[0]
			if bytes.Compare(from, l.Low()) < 0 { // the parent has not heard of a split
				if l, err = access(ctx, from); err != nil {
					return err
				}
			} else if leaves = leaves[1:]; !l.Covers(from) { // or of a merge
				continue
			}
			end := l.High()
			if len(end) == 0 || bytes.Compare(end, to) > 0 {
				end = to
			}
			if !visit(l, from, end) {
				return nil
			}
			from = end
		}
	}
	return nil
}

// starts guesses, from one parent, where up to limit leaves in [from, to) begin.
func (t *Tree) starts(ctx context.Context, from, to []byte, limit int) ([][]byte, error) {
	starts := [][]byte{from}
	parent, err := t.find(ctx, target{key: from, isReading: true}, 1)
	if err != nil || parent.level() != 1 {
		return starts, err
	}
	for i := parent.route(target{key: from}) + 1; i < parent.count() && len(starts) < limit; i++ {
		if bytes.Compare(parent.key(i), to) >= 0 {
			break
		}
		starts = append(starts, parent.key(i))
	}
	return starts, nil
}

// ReadAll reads the leaves that cover sorted keys, in about one round trip. Where hints of their parents are
// stale it takes a few more, however many those are. The leaves are in no order, and some may overlap.
func (t *Tree) ReadAll(ctx context.Context, keys [][]byte) ([]Leaf, error) {
	leaves, missed, err := t.readVia(ctx, keys, t.lacksHint)
	if err != nil || missed == nil {
		return leaves, err
	}
	more, missed, err := t.readVia(ctx, missed, func(cell.Addr) bool { return true })
	leaves = append(leaves, more...)
	// Even their parents have not heard of the rest.
	for some := range slices.Chunk(missed, maxReadAhead) {
		if err != nil {
			break
		}
		more, err = gather(ctx, some, t.Read)
		leaves = append(leaves, slices.CompactFunc(more, func(a, b Leaf) bool { return err == nil && a.Is(b) })...)
	}
	return leaves, err
}

func (t *Tree) lacksHint(a cell.Addr) bool { return t.cells.Hint(a) == nil }

// readVia reads the leaves that parents lead to, after those parents that are due. It also returns the keys that none of them covers.
func (t *Tree) readVia(ctx context.Context, keys [][]byte, due func(parent cell.Addr) bool) (leaves []Leaf, missed [][]byte, _ error) {
	if err := t.readParents(ctx, keys, due); err != nil {
		return nil, nil, err
	}
	_, pointers, err := t.locate(ctx, keys, 0)
	if err != nil {
		return nil, nil, err
	}
	places, err := t.fetchAll(ctx, pointers)
	if err != nil {
		return nil, nil, err
	}
	for _, p := range places {
		if p.alive() && p.level() == 0 {
			leaves = append(leaves, p.leaf())
		}
	}
	rest := leaves
	for _, key := range keys {
		for len(rest) > 1 && bytes.Compare(rest[1].Low(), key) <= 0 {
			rest = rest[1:]
		}
		if len(rest) == 0 || !rest[0].Covers(key) {
			missed = append(missed, key)
		}
	}
	return leaves, missed, nil
}

// readParents renews the hints that are due. Scattered keys have hundreds of parents, too many to fetch one by one.
func (t *Tree) readParents(ctx context.Context, keys [][]byte, due func(parent cell.Addr) bool) error {
	_, parents, err := t.locate(ctx, keys, 1)
	if err != nil {
		return err
	}
	var addrs []cell.Addr
	for _, p := range parents {
		if due(p.addr) {
			addrs = append(addrs, p.addr)
		}
	}
	_, err = t.cells.ReadAll(ctx, addrs)
	return err
}

// locate guesses which nodes of a level cover sorted keys, and picks one key for
// each. It starts from the root every time: the hint of one key's parent may be
// from before a split, and claim keys that it knows nothing of.
func (t *Tree) locate(ctx context.Context, keys [][]byte, level int) (firsts [][]byte, nodes []pointer, err error) {
	for _, key := range keys {
		at := target{key: key, isReading: true}
		parent, err := t.find(ctx, at, level+1)
		if err != nil {
			return nil, nil, err
		}
		p := rootPointer
		if parent.level() > level {
			p = parent.child(parent.route(at))
		}
		if p != (pointer{}) && (nodes == nil || p != nodes[len(nodes)-1]) {
			firsts, nodes = append(firsts, key), append(nodes, p)
		}
	}
	return firsts, nodes, nil
}

// gather gets the leaf for each key, side by side.
func gather(ctx context.Context, keys [][]byte, access Access) ([]Leaf, error) {
	leaves := make([]Leaf, len(keys))
	if len(keys) == 0 {
		return leaves, nil
	}
	var others errgroup.Group
	for i := 1; i < len(keys); i++ {
		others.Go(func() (err error) {
			leaves[i], err = access(ctx, keys[i])
			return err
		})
	}
	var err error
	leaves[0], err = access(ctx, keys[0])
	if failure := others.Wait(); err == nil {
		err = failure
	}
	return leaves, err
}
