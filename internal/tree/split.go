package tree

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"

	"shoal/internal/cell"
)

// A split seals the node, claims a cell for its right half, and takes effect
// with the CAS that drops that half and points at the new cell. Without the
// seal, a hot node would keep changing under the copy and never split.

// Another session's split is given splitPolls reads, ever further apart, to
// finish before it is done again. It needs up to a dozen round trips.
const (
	splitPolls    = 16
	splitPollStep = 500 * time.Microsecond
)

// split returns once the node that was sealed in page has been dealt with.
func (t *Tree) split(ctx context.Context, p pointer, page *cell.Page, why verdict) error {
	select {
	case result := <-t.startSplit(p, page, why):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startSplit is split without the wait. If it fails, the node's next edit tries again.
func (t *Tree) startSplit(p pointer, page *cell.Page, why verdict) <-chan singleflight.Result {
	return t.splits.DoChan(strconv.FormatUint(uint64(p.addr), 36), func() (any, error) {
		// Requests come and go, but a claimed cell must be linked or freed.
		ctx := t.session.Context()
		if hint := t.cells.Hint(p.addr); hint != nil {
			page = hint
		}
		for polls := 0; ; polls++ {
			old := place{pointer: p, node: page.Body()}
			if !old.exists() || old.state() != sealed {
				return nil, nil
			}
			if page.Writer() == t.session.ID() || polls == splitPolls {
				return nil, t.divide(ctx, old, why)
			}
			time.Sleep(time.Duration(polls+1) * splitPollStep)
			var err error
			if page, err = t.cells.Read(ctx, p.addr); err != nil {
				return nil, err
			}
		}
	})
}

func (t *Tree) divide(ctx context.Context, old place, why verdict) error {
	cut := why.cut
	if cut == nil || !old.covers(target{key: cut}) || bytes.Equal(cut, old.low()) {
		cut = old.separator(why.crowded)
	}
	records := old.records()
	i, _ := old.search(cut)
	left, right := old.shape(), old.shape()
	left.high, right.low = cut, cut
	if cut == nil || !left.fits(records[:i]) || !right.fits(records[i:]) {
		if cut = old.separator(nil); cut == nil {
			return t.unseal(ctx, old)
		}
		i, _ = old.search(cut)
		left.high, right.low = cut, cut
	}

	var born []place
	claim := func(s shape, records []Record) (pointer, error) {
		s.birth = birth(t.session.ID())<<birthSerialBits | birth(t.births.Add(1))
		n := s.build(records)
		addr, err := t.cells.Claim(ctx, n)
		if err == nil {
			born = append(born, place{pointer: pointer{addr, s.birth}, node: n})
		}
		return pointer{addr, s.birth}, err
	}
	var err error
	left.right, err = claim(right, records[i:])
	replacement := left.build(records[:i])
	if err == nil && old.pointer == rootPointer { // the root stays where it is, and grows a level
		var first pointer
		first, err = claim(left, records[:i])
		replacement = shape{birth: rootPointer.birth, level: left.level + 1}.build(
			[]Record{{nil, first.encode()}, {cut, left.right.encode()}})
	}
	won := false
	if err == nil {
		won, err = t.replace(ctx, old, replacement)
	} else if errors.Is(err, cell.ErrFull) {
		err = errors.Join(err, t.unseal(ctx, old))
	}

	if won {
		splitsTotal.Inc()
		if old.pointer != rootPointer {
			t.post(born[0])
		}
		return nil
	}
	for _, p := range born {
		err = errors.Join(err, t.free(ctx, p.pointer))
	}
	return err
}

// replace swaps a node for another, if it is exactly as it was.
func (t *Tree) replace(ctx context.Context, old place, replacement node) (won bool, err error) {
	_, err = t.cells.Update(ctx, old.addr, func(body []byte) bool {
		if won = bytes.Equal(body, old.node); won {
			copy(body, replacement)
		}
		return won
	})
	return won && err == nil, err
}

func (t *Tree) unseal(ctx context.Context, old place) error {
	_, err := t.replace(ctx, old, old.shape().build(old.records()))
	return err
}

func (t *Tree) free(ctx context.Context, p pointer) error {
	return t.cells.Free(ctx, p.addr, func(body []byte) bool { return node(body).birth() == p.birth })
}

// separator picks the key at which to split n so that crowded keys find room,
// or nil if there is nothing to separate.
func (n node) separator(crowded [][]byte) []byte {
	if n.count() < 2 {
		keys := slices.Clone(crowded)
		for i := range n.count() {
			keys = append(keys, n.key(i))
		}
		keys = slices.DeleteFunc(keys, func(k []byte) bool { return !n.covers(target{key: k}) })
		slices.SortFunc(keys, bytes.Compare)
		if keys = slices.CompactFunc(keys, bytes.Equal); len(keys) < 2 {
			return nil
		}
		return keys[len(keys)/2]
	}

	// Keys that arrive in order leave full nodes behind them, not half-empty ones.
	goal := n.used() / 2
	if len(crowded) > 0 {
		if i, _ := n.search(crowded[0]); i > n.count()*7/8 {
			goal = n.used() * 13 / 16
		}
	}
	// Near the goal, take the shortest separator: keys with a long common
	// prefix are the ones that are used together.
	const slack = cell.BodySize / 16
	var best []byte
	size := 0
	for i := 1; i < n.count(); i++ {
		size += n.record(i - 1).size()
		if size < goal-slack && i < n.count()-1 {
			continue
		}
		if best != nil && size > goal+slack {
			break
		}
		cut := n.key(i)
		if n.level() == 0 {
			cut = cut[:commonPrefix(n.key(i-1), cut)+1]
		}
		if best == nil || len(cut) < len(best) {
			best = cut
		}
	}
	return best
}

func commonPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// Cut makes a leaf begin at key, so that its writers do not contend with those
// of the keys below it.
func (t *Tree) Cut(ctx context.Context, key []byte) error {
	_, err := t.edit(ctx, target{key: key}, 0, func(n node) verdict {
		if bytes.Equal(n.low(), key) {
			return verdict{}
		}
		return verdict{cut: key}
	})
	return err
}

// post tells a node's parent of it, without waiting. If that fails, the next
// search that has to step right to the node posts it again.
func (t *Tree) post(child place) {
	if _, busy := t.posting.LoadOrStore(child.pointer, true); busy {
		return
	}
	go func() {
		defer t.posting.Delete(child.pointer)
		entry := Record{child.low(), child.encode()}
		_, _ = t.edit(t.session.Context(), target{key: entry.Key}, child.level()+1, func(n node) verdict {
			if bytes.Equal(n.get(entry.Key), entry.Value) {
				return verdict{}
			}
			return n.try(entry)
		})
	}()
}
