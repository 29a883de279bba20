package tree

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
)

// A merge freezes a node, and takes effect with the CAS by which its left
// neighbour absorbs it. A frozen node never changes, so anybody can do that,
// and a search that meets one does, rather than wait, unless it only reads and
// there is no room to write. The rest, dropping the
// parent's pointer and freeing the cell, holds up no search: all the merges under
// one parent contend for it.

const (
	// A node with at most sparse bytes in use is merged, if it and its
	// neighbour together have at most crowded.
	sparse  = cell.BodySize / 4
	crowded = cell.BodySize * 3 / 4

	// Every merge spoils every front-end's hints of a leaf and its parent. So of
	// nodes that hold records the whole cluster merges at most mergeBurst in
	// mergePeriod, and leaves the rest for its next pass.
	mergeBurst  = 150
	mergePeriod = 10 * time.Second
	// maxMerging bounds a session's merges in progress. Neighbours empty together,
	// and each of a frozen run would repeat the work of all those to its left.
	maxMerging = 3
	// burialGrace is how long a frozen node is left to the session that froze it.
	burialGrace = 2 * time.Second
)

// LeafRecords returns the records in the body of a cell, if it is a leaf that this build can read.
func LeafRecords(body []byte) []Record {
	if n := node(body); n[0] == formatVersion && n.level() == 0 {
		return n.records()
	}
	return nil
}

// Tidy merges the node in a cell if it is sparse, and frees it if it is not in
// the tree. m must be a sealed map.
func (t *Tree) Tidy(ctx context.Context, m *cluster.Map, addr cell.Addr, page *cell.Page) error {
	n := node(page.Body())
	if err := n.checkFormat(); err != nil {
		return err
	}
	p := place{pointer: pointer{addr, n.birth()}, node: n}
	if p.pointer == rootPointer {
		return nil
	}
	if n.state() == frozen {
		return t.bury(ctx, p)
	}

	start := target{key: n.low()}
	found, err := t.find(ctx, start, n.level())
	if err != nil {
		return err
	}
	if found.pointer != p.pointer {
		if !m.Evicted(p.pointer.birth.session()) {
			return nil // a split in progress, or a stale hint
		}
		// Its maker can no longer link it, but may have begun to.
		if found, err = t.current(ctx, start, n.level(), t.cells.Settle); err != nil {
			return err
		}
		if found.pointer != p.pointer {
			return t.free(ctx, p.pointer)
		}
	}
	isPacking := t.packing.Load() && n.level() == 0
	if len(n.low()) == 0 || (n.used() > sparse && !isPacking) || t.keeps(m, n.low()) {
		return nil
	}
	select {
	case t.merging <- struct{}{}:
		defer func() { <-t.merging }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if isPacking {
		return t.pack(ctx, m, n.low())
	}
	left, err := t.current(ctx, target{key: n.low(), below: true}, n.level(), t.cells.Read)
	if err != nil || left.readOnly || n.count() > 0 && left.used()+n.used() > crowded {
		return err
	}
	if n.count() > 0 && !t.mayMerge() {
		return nil
	}
	return t.merge(ctx, p, sparse)
}

// merge gives a node's keys to its left neighbour, unless it has grown beyond limit bytes.
func (t *Tree) merge(ctx context.Context, p place, limit int) error {
	page, err := t.cells.Update(ctx, p.addr, func(body []byte) bool {
		now := place{pointer: p.pointer, node: body}
		if !now.exists() || now.state() != open || now.used() > limit {
			return false
		}
		now.setState(frozen)
		// Nobody can raise the barrier from here until the merge ends, and that may have to wait
		// for room. Whoever would need it raised, to shut out a paused writer, finds that done.
		now.raiseBarrierAbove(0)
		return true
	})
	if err != nil {
		return err
	}
	if p.node = page.Body(); p.exists() && p.state() == frozen {
		return t.bury(ctx, p)
	}
	return nil
}

// A ration counts the merges begun since a time.
type ration struct {
	sync.Mutex
	since time.Time
	used  int
}

func (t *Tree) mayMerge() bool {
	r := &t.merges
	r.Lock()
	defer r.Unlock()
	if time.Since(r.since) >= mergePeriod {
		r.since, r.used = time.Now(), 0
	}
	r.used++
	_, sessions, _ := t.session.Seat()
	return r.used <= max(1, mergeBurst/sessions)
}

// absorb gives a frozen node's keys to its left neighbour, unless that has been done.
func (t *Tree) absorb(ctx context.Context, gone place) error {
	return t.offerLeft(ctx, gone, func(left, merged node) verdict {
		copy(left, merged)
		return verdict{changed: true}
	})
}

// makeRoomFor splits a node's left neighbour until that could absorb it.
func (t *Tree) makeRoomFor(ctx context.Context, p place) error {
	return t.offerLeft(ctx, p, func(_, _ node) verdict { return verdict{} })
}

// offerLeft edits the node that points at p, if there is one, given what it would be with p's keys.
// It first splits that node as often as it takes for those to fit.
func (t *Tree) offerLeft(ctx context.Context, p place, change func(left, merged node) verdict) error {
	_, err := t.edit(ctx, target{key: p.low(), below: true}, p.level(), func(left node) verdict {
		if left.right() != p.pointer {
			return verdict{}
		}
		merged := left.shape()
		merged.high, merged.right = p.high(), p.right()
		merged.barrier = max(merged.barrier, p.barrier())
		records := append(left.records(), p.records()...)
		if !merged.fits(records) {
			return verdict{crowded: []arrival{{key: bytes.Clone(left.low())}}}
		}
		return change(left, merged.build(records))
	})
	return err
}

// bury finishes the merge of a frozen node.
func (t *Tree) bury(ctx context.Context, gone place) error {
	err := t.absorb(ctx, gone)
	if err == nil {
		err = t.unlink(ctx, gone.low(), gone.pointer, gone.level()+1)
	}
	if err != nil {
		return err
	}
	mergesTotal.Inc()
	return t.free(ctx, gone.pointer)
}

// buryLater finishes a merge whose maker may have died. If that fails, the next
// search or sweep that meets the node tries again.
func (t *Tree) buryLater(gone place) {
	if _, busy := t.burying.LoadOrStore(gone.pointer, true); busy {
		return
	}
	time.AfterFunc(burialGrace, func() {
		defer t.burying.Delete(gone.pointer)
		ctx := t.session.Context()
		if now, err := t.fetch(ctx, gone.pointer, t.cells.Read); err == nil && now.exists() {
			_ = t.bury(ctx, now)
		}
	})
}

// unlink drops a dead pointer from the given level.
func (t *Tree) unlink(ctx context.Context, key []byte, dead pointer, level int) error {
	_, err := t.edit(ctx, target{key: key}, level, func(n node) verdict {
		if !bytes.Equal(n.get(key), dead.encode()) {
			return verdict{}
		}
		return n.try(Record{Key: key})
	})
	return err
}

// MergeEmpty merges away the empty leaves in [from, to). It is for a range that is emptied as fast as it is
// filled, and is walked often. The sweep comes by only once in many hours.
func (t *Tree) MergeEmpty(ctx context.Context, from, to []byte) error {
	m := t.session.Map()
	var failure error
	err := t.Walk(ctx, from, to, t.Read, func(l Leaf, _, _ []byte) bool {
		if l.n.count() == 0 && len(l.Low()) > 0 && !l.readOnly && !t.keeps(m, l.Low()) {
			failure = t.merge(ctx, place{pointer: l.pointer(), node: l.n}, sparse)
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}
