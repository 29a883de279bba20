package tree

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"shoal/internal/cell"
)

// A split seals the node, claims a cell for each piece but the first, and takes
// effect with the CAS that drops those pieces and points at the second. Without
// the seal, a hot node would keep changing under the copy and never split.

// Another session's split is given splitPolls reads, ever further apart, to
// finish before it is done again. It needs up to a dozen round trips.
const (
	splitPolls    = 16
	splitPollStep = 500 * time.Microsecond
)

// split returns once the node that was sealed in page has been dealt with. why
// is nil unless the caller's own round sealed it.
func (t *Tree) split(ctx context.Context, p pointer, page *cell.Page, why *plan) error {
	select {
	case result := <-t.startSplit(p, page, why):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startSplit is split without the wait. If it fails, the node's next edit tries again.
func (t *Tree) startSplit(p pointer, page *cell.Page, why *plan) <-chan singleflight.Result {
	key := strconv.FormatUint(uint64(p.addr), 36)
	if why != nil { // do not join somebody who is still waiting for an earlier split
		why.begun.Do(func() { t.splits.Forget(key) })
	}
	return t.splits.DoChan(key, func() (any, error) {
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
			if why != nil || polls == splitPolls {
				return nil, t.divide(ctx, old, cmp.Or(why, new(plan)))
			}
			time.Sleep(time.Duration(polls+1) * splitPollStep)
			var err error
			if page, err = t.cells.Read(ctx, p.addr); err != nil {
				return nil, err
			}
		}
	})
}

func (t *Tree) divide(ctx context.Context, old place, why *plan) error {
	pieces := t.planPieces(old, why)
	if pieces == nil {
		return t.unseal(ctx, old)
	}
	born, replacement := pieces[1:], &pieces[0]
	if old.pointer == rootPointer { // the root stays where it is, and grows a level
		born, replacement = pieces, &piece{shape: shape{birth: rootPointer.birth, level: old.level() + 1}}
	}
	won, err := false, t.bear(ctx, born)
	if err == nil {
		if old.pointer == rootPointer {
			for _, p := range born {
				replacement.records = append(replacement.records, Record{p.low, p.pointer().encode()})
			}
		} else {
			replacement.right = born[0].pointer()
		}
		won, err = t.replace(ctx, old, replacement.node())
	} else if errors.Is(err, cell.ErrFull) {
		err = errors.Join(err, t.unseal(ctx, old))
	}

	for _, p := range born {
		switch {
		case !won && p.addr != 0:
			err = errors.Join(err, t.free(ctx, p.pointer()))
		case won && old.pointer != rootPointer:
			go t.post(ctx, place{pointer: p.pointer(), node: p.node(), fresh: true})
		}
	}
	if won {
		splitsTotal.Inc()
	}
	return err
}

// bear gives each piece a cell, and then links each to the next.
func (t *Tree) bear(ctx context.Context, pieces []piece) error {
	for i := range pieces {
		if pieces[i].birth = t.newBirth(); i > 0 {
			pieces[i-1].right = pieces[i].pointer() // as yet without its address
		}
	}
	if err := t.cells.Stock(ctx, len(pieces)); err != nil {
		return err
	}
	var claims errgroup.Group
	for i := range pieces {
		p := &pieces[i]
		claims.Go(func() error {
			addr, err := t.cells.Claim(ctx, p.node())
			if err == nil {
				p.addr = addr
			}
			return err
		})
	}
	if err := claims.Wait(); err != nil {
		return err
	}
	var links errgroup.Group
	for i, p := range pieces[:len(pieces)-1] {
		links.Go(func() error {
			_, err := t.cells.Update(ctx, p.addr, func(body []byte) bool {
				node(body).setRight(pieces[i+1].pointer())
				return true
			})
			return err
		})
	}
	return links.Wait()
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

// Cut makes a leaf begin at each of the keys, which are in order, so that its
// writers do not contend with those of the keys below it.
func (t *Tree) Cut(ctx context.Context, keys ...[]byte) error {
	for i, key := range keys {
		if i > 0 { // probably cut along with an earlier one
			if leaf, _, err := t.Hint(ctx, key); err == nil && bytes.Equal(leaf.Low(), key) {
				continue
			}
		}
		_, err := t.edit(ctx, target{key: key}, 0, func(n node) verdict {
			if bytes.Equal(n.low(), key) {
				return verdict{}
			}
			return verdict{cuts: keys[i:]}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// post tells a node's parent of it. If that fails, a search that has to step right
// to the node posts it again.
func (t *Tree) post(ctx context.Context, child place) {
	entry := Record{child.low(), child.pointer.encode()}
	_, _ = t.edit(ctx, target{key: entry.Key}, child.level()+1, func(n node) verdict {
		if bytes.Equal(n.get(entry.Key), entry.Value) {
			return verdict{}
		}
		return n.try(entry)
	})
}

// postGrace is how long posting a node is left to the session that made it. If
// every session that met the node posted it too, they would all contend for its parent.
const postGrace = 500 * time.Millisecond

// postLater posts a node that a search had to step right to, unless its parent
// turns out to know of it. That also renews the hint of the parent.
func (t *Tree) postLater(child place) {
	if _, busy := t.posting.LoadOrStore(child.pointer, true); busy {
		return
	}
	time.AfterFunc(postGrace, func() {
		defer t.posting.Delete(child.pointer)
		ctx := t.session.Context()
		at := target{key: child.low()}
		isPostedIn := func(parent place) bool { return bytes.Equal(parent.get(at.key), child.pointer.encode()) }
		if parent, err := t.find(ctx, at, child.level()+1); err != nil || isPostedIn(parent) {
			return
		}
		if parent, err := t.current(ctx, at, child.level()+1, t.cells.Read); err != nil || isPostedIn(parent) {
			return
		}
		// The node may have been merged away, and this session would then put its
		// pointer back as often as the others dropped it.
		if now, err := t.fetch(ctx, child.pointer, t.cells.Read); err == nil && now.alive() {
			t.post(ctx, now)
		}
	})
}
