// Package tree is a B-link tree of cells: one ordered map that every front-end
// reads and changes without a lock.
//
// Only the chain of right pointers at each level is the truth. The nodes on it
// cover all keys, without overlap, and every change to it is one CAS. Parents
// only shorten the way: a pointer in one may be missing or dead, and whoever
// notices mends it. So inner nodes can be used straight from hints, and a leaf's
// birth and fence keys show whether they led to the right place.
package tree

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"shoal/internal/cell"
	"shoal/internal/cluster"
)

// ErrApart means that the keys of one change are not all in the same leaf.
var ErrApart = errors.New("keys are in different leaves")

// errStale means that a hint misled a search, and has been replaced.
var errStale = errors.New("stale hint")

// A Tree is one session's access to the tree.
type Tree struct {
	session *cluster.Session
	cells   *cell.Store
	births  atomic.Uint64
	splits  singleflight.Group // by address
	posting sync.Map           // of pointers on their way to a parent
	burying sync.Map           // of pointers to frozen nodes that searches have met
	moving  sync.Map           // of pointers to leaves that readers have lately tried to move
	merges  ration
	moves   *rate.Limiter
	packing atomic.Bool
	merging chan struct{}               // a semaphore
	plans   sync.Map                    // by the first byte of the body that a round of edits has just sealed
	regions [256]atomic.Pointer[Region] // by the first byte of a key
}

// Open returns the cluster's tree, and plants it if the cluster is new.
func Open(ctx context.Context, session *cluster.Session, cells *cell.Store) (*Tree, error) {
	page, err := cells.Read(ctx, cell.Root)
	if err == nil && page.Empty() {
		page, err = cells.Update(ctx, cell.Root, func(body []byte) bool {
			return node(body).birth() == 0 && copy(body, shape{birth: rootPointer.birth}.build(nil)) > 0
		})
	}
	if err != nil {
		return nil, fmt.Errorf("read the root of the tree: %w", err)
	}
	if err := node(page.Body()).checkFormat(); err != nil {
		return nil, err
	}
	return &Tree{
		session: session, cells: cells, merging: make(chan struct{}, maxMerging), moves: rate.NewLimiter(movesPerSecond, moveBurst),
	}, nil
}

// A Leaf is one value of a leaf node. It never changes.
type Leaf struct {
	n        node
	addr     cell.Addr
	readOnly bool
}

func (p place) leaf() Leaf { return Leaf{p.node, p.addr, p.readOnly} }

// ReadOnly is that of the leaf's cell.Page, if the leaf came from Read.
func (l Leaf) ReadOnly() bool { return l.readOnly }

func (l Leaf) pointer() pointer { return pointer{l.addr, l.n.birth()} }

// Addr is the cell that the leaf was read from.
func (l Leaf) Addr() cell.Addr { return l.addr }

// Covers reports whether key belongs in this leaf.
func (l Leaf) Covers(key []byte) bool { return l.n.covers(target{key: key}) }

// Low is the least key that the leaf covers.
func (l Leaf) Low() []byte { return l.n.low() }

// High is the least key above the leaf, or empty for the last leaf.
func (l Leaf) High() []byte { return l.n.high() }

// Is reports whether both are one value, so that nothing happened between their
// reads. It may miss that.
func (l Leaf) Is(other Leaf) bool { return &l.n[0] == &other.n[0] }

// Get returns a key's value, or nil.
func (l Leaf) Get(key []byte) []byte { return l.n.get(key) }

// Each visits the records in [from, to), until visit returns false.
func (l Leaf) Each(from, to []byte, visit func(Record) bool) (finished bool) {
	for i, _ := l.n.search(from); i < l.n.count(); i++ {
		r := l.n.record(i)
		if bytes.Compare(r.Key, to) >= 0 {
			break
		}
		if !visit(r) {
			return false
		}
	}
	return true
}

// Barrier is a number that Raise increases. For any one key it never decreases,
// whatever leaves the key passes through.
func (l Leaf) Barrier() uint64 { return l.n.barrier() }

// A place is a node, and how it was reached.
type place struct {
	pointer
	node
	fresh    bool // read from the media just now, not from a hint
	readOnly bool
	// heldBy is set for a frozen node that was seen to be still in the chain: see stepRight.
	heldBy *link
}

// A link is an open node's pointer to a run of frozen ones.
type link struct{ from, to pointer }

// alive reports whether the pointer still led to a node of the tree.
func (p place) alive() bool { return p.exists() && p.state() != frozen }

// exists is false for a node of another format, so that every search goes on to fetch it, and fails there.
func (p place) exists() bool {
	return p.node != nil && p.node[0] == formatVersion && p.node.birth() == p.pointer.birth
}

func (p place) holds(t target, level int) bool {
	return p.alive() && p.level() == level && p.covers(t)
}

// load follows a pointer, by a hint if there is one of the right birth.
func (t *Tree) load(ctx context.Context, p pointer) (place, error) {
	if hint := t.hinted(p); hint.exists() {
		return hint, nil
	}
	return t.fetch(ctx, p, t.cells.Read)
}

func (t *Tree) hinted(p pointer) place {
	if hint := t.cells.Hint(p.addr); hint != nil {
		return place{pointer: p, node: hint.Body()}
	}
	return place{pointer: p}
}

type reader func(context.Context, cell.Addr) (*cell.Page, error)

func (t *Tree) fetch(ctx context.Context, p pointer, read reader) (place, error) {
	page, err := read(ctx, p.addr)
	if err != nil {
		return place{}, err
	}
	found := place{pointer: p, node: page.Body(), fresh: true, readOnly: page.ReadOnly()}
	// The hint of a piece that was not linked yet points at address 0, which is a ledger: see bear.
	if err := found.checkFormat(); err != nil && p.addr != 0 {
		return place{}, err
	}
	if p == rootPointer && !found.exists() {
		return place{}, fmt.Errorf("the root of the tree is missing: %w", cell.ErrDamaged)
	}
	return found, nil
}

const observerPause = 50 * time.Millisecond

// find returns a node that covered at, at some time. If the root is below level
// it returns the root.
func (t *Tree) find(ctx context.Context, at target, level int) (place, error) {
	for {
		p, err := t.load(ctx, rootPointer)
		for err == nil && p.level() > level {
			p, err = t.descend(ctx, p, at)
		}
		if errors.Is(err, cell.ErrObserver) { // it cannot finish a merge, so it waits for one who can
			time.Sleep(observerPause)
			t.cells.ForgetHints()
		} else if !errors.Is(err, errStale) {
			return p, err
		}
	}
}

func (t *Tree) descend(ctx context.Context, parent place, at target) (child place, err error) {
	i := parent.route(at)
	if i >= 0 {
		child, err = t.load(ctx, parent.child(i))
		if err != nil || child.alive() && child.covers(at) {
			return child, err
		}
		// A split that this session has seen need not wait for the parent to hear of it.
		for next := child; next.alive(); next = t.hinted(next.right()) {
			if next.covers(at) {
				t.postLater(next)
				return next, nil
			}
		}
	}
	if !parent.fresh {
		if err := t.checkRoute(ctx, parent, at); err != nil {
			return place{}, err
		}
	}
	// A frozen node's keys are, or are about to be, with a node to its left.
	// So are those of one that has been freed, if a reader cannot drop the pointer to it.
	passesDead := at.isReading && (parent.heldBy != nil || t.isReadOnly(parent))
	for i >= 0 && !child.alive() && (child.exists() || passesDead) {
		if child.exists() {
			t.buryLater(child)
		}
		if i--; i >= 0 {
			if child, err = t.load(ctx, parent.child(i)); err != nil {
				return place{}, err
			}
		}
	}
	switch {
	case i < 0: // the first child has been absorbed by a node under another parent
		child, err = t.find(ctx, target{key: parent.low(), below: true, isReading: at.isReading}, parent.level()-1)
	case !child.exists():
		err = orStale(t.unlink(ctx, parent.key(i), child.pointer, parent.level()))
	}
	for steps := 0; err == nil && !child.covers(at); steps++ {
		if steps > 0 && parent.heldBy == nil { // a split into many, of which the parent may have heard by now
			if err := t.checkRoute(ctx, parent, at); err != nil {
				return place{}, err
			}
		}
		child, err = t.stepRight(ctx, child, at)
	}
	return child, err
}

// checkRoute returns errStale if parent now sends a search for at elsewhere.
func (t *Tree) checkRoute(ctx context.Context, parent place, at target) error {
	now, err := t.fetch(ctx, parent.pointer, t.cells.Read)
	if err == nil && (!now.holds(at, parent.level()) || now.child(now.route(at)) != parent.child(parent.route(at))) {
		return errStale
	}
	return err
}

// isReadOnly reports whether a node's page had no room for its third copy when it was last read.
func (t *Tree) isReadOnly(p place) bool {
	hint := t.cells.Hint(p.addr)
	return p.readOnly || hint != nil && hint.ReadOnly()
}

// stepRight returns the next node of the chain. If that is frozen, it finishes the merge first.
//
// But that takes a write, and perhaps a split, for which there may never be room. A reader then
// uses the frozen node itself. That never changes, so its records were current at the moment
// when the open node to its left was seen not to have absorbed it.
func (t *Tree) stepRight(ctx context.Context, p place, at target) (place, error) {
	next, err := t.load(ctx, p.right())
	if err != nil {
		return place{}, err
	}
	if next.alive() {
		t.postLater(next)
		return next, nil
	}
	held := cmp.Or(p.heldBy, &link{p.pointer, next.pointer})
	now, err := t.fetch(ctx, held.from, t.cells.Read)
	switch {
	case err != nil || !now.alive() || now.right() != held.to:
		return place{}, orStale(err)
	case next.exists() && at.isReading && (now.readOnly || now.used()+next.used() > crowded):
		t.buryLater(next)
		next.fresh = true
		next.heldBy = held
		return next, nil
	case next.exists():
		t.buryLater(next)
		return place{}, orStale(t.absorb(ctx, next))
	}
	return place{}, fmt.Errorf("%v is missing from the tree: %w", next.addr, cell.ErrDamaged)
}

func orStale(err error) error {
	if err == nil {
		return errStale
	}
	return err
}

// current returns the node that covers at, as read returns it now.
func (t *Tree) current(ctx context.Context, at target, level int, read reader) (place, error) {
	for {
		p, err := t.find(ctx, at, level)
		if err == nil {
			p, err = t.fetch(ctx, p.pointer, read)
		}
		if err != nil || p.holds(at, level) || p.exists() && p.level() < level {
			return p, err
		}
	}
}

// Hint returns a leaf that covered key at some time, and whether that time was
// during the call.
func (t *Tree) Hint(ctx context.Context, key []byte) (l Leaf, fresh bool, err error) {
	p, err := t.find(ctx, target{key: key, isReading: true}, 0)
	return p.leaf(), p.fresh, err
}

// Hinted is Hint, but sends nothing. It fails unless hints alone lead to the leaf.
func (t *Tree) Hinted(key []byte) (_ Leaf, isFound bool) {
	p := t.findHinted(key, 0)
	return p.leaf(), p.holds(target{key: key}, 0)
}

// findHinted is find, but sends nothing. Where hints end, it returns a place that does not hold the key.
func (t *Tree) findHinted(key []byte, level int) place {
	p := t.hinted(rootPointer)
	for p.alive() && p.level() > level {
		i := p.route(target{key: key})
		if i < 0 {
			return place{}
		}
		p = t.hinted(p.child(i))
		for p.alive() && len(p.high()) > 0 && bytes.Compare(key, p.high()) >= 0 {
			p = t.hinted(p.right())
		}
	}
	return p
}

// HintedNext guesses where the leaf after that of key begins. It sends nothing, and returns nothing if hints do not tell.
func (t *Tree) HintedNext(key []byte) []byte {
	at := target{key: key}
	parent := t.findHinted(key, 1)
	if !parent.holds(at, 1) {
		return nil
	}
	if i := parent.route(at) + 1; i < parent.count() {
		return parent.key(i)
	}
	return parent.high()
}

// Runs divides keys into runs [from, to) that probably share a leaf. It judges by hints of the leaves' parents,
// and sends nothing. A key for which it has none is a run by itself.
func (t *Tree) Runs(keys [][]byte) iter.Seq2[int, int] {
	leafOf := func(key []byte) pointer {
		switch p := t.findHinted(key, 1); {
		case p.holds(target{key: key}, 1):
			return p.child(p.route(target{key: key}))
		case p.alive() && p.level() == 0:
			return p.pointer
		}
		return pointer{}
	}
	return func(yield func(from, to int) bool) {
		for from, to := 0, 0; from < len(keys); from = to {
			leaf := leafOf(keys[from])
			for to++; to < len(keys) && leaf != (pointer{}) && leafOf(keys[to]) == leaf; {
				to++
			}
			if !yield(from, to) {
				return
			}
		}
	}
}

// Read returns the leaf that covers key, as it was at some time during the call.
func (t *Tree) Read(ctx context.Context, key []byte) (Leaf, error) {
	at := target{key: key, isReading: true}
	for {
		p, err := t.find(ctx, at, 0)
		if err == nil && !p.fresh {
			p, err = t.fetch(ctx, p.pointer, t.cells.Read)
		}
		if err != nil || p.holds(at, 0) || p.heldBy != nil {
			return p.leaf(), err
		}
	}
}

// Reread is Read for several keys, in one round trip, given past values of their leaves.
func (t *Tree) Reread(ctx context.Context, keys [][]byte, past []Leaf) ([]Leaf, error) {
	pointers := make([]pointer, len(past))
	for i, l := range past {
		pointers[i] = l.pointer()
	}
	leaves, err := t.readAt(ctx, keys, pointers)
	for i := 0; i < len(leaves) && err == nil; i++ {
		t.moveIfInTheWay(leaves[i], keys[i])
	}
	return leaves, err
}

// readAt reads the leaves for keys, which are probably where pointers say.
func (t *Tree) readAt(ctx context.Context, keys [][]byte, pointers []pointer) ([]Leaf, error) {
	places, err := t.fetchAll(ctx, pointers)
	leaves := make([]Leaf, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		if p := places[i]; p.holds(target{key: keys[i]}, 0) {
			leaves[i] = p.leaf()
		} else {
			leaves[i], err = t.Read(ctx, keys[i])
		}
	}
	return leaves, err
}

// fetchAll reads what pointers lead to now, in one round trip. That may be no node.
func (t *Tree) fetchAll(ctx context.Context, pointers []pointer) ([]place, error) {
	if len(pointers) == 0 {
		return nil, nil
	}
	addrs := make([]cell.Addr, len(pointers))
	for i, p := range pointers {
		addrs[i] = p.addr
	}
	pages, err := t.cells.ReadAll(ctx, addrs)
	if err != nil {
		return nil, err
	}
	places := make([]place, len(pointers))
	for i, p := range pointers {
		places[i] = place{pointer: p, node: pages[i].Body()}
	}
	return places, nil
}

// Settle is Read, but first completes any change to the leaf that has begun.
func (t *Tree) Settle(ctx context.Context, key []byte) (Leaf, error) {
	p, err := t.current(ctx, target{key: key}, 0, t.cells.Settle)
	return p.leaf(), err
}

// Raise is Settle, and increases the leaf's barrier. It returns the leaf as it was at
// that instant. A later value would not do: the leaf may since have absorbed a
// neighbour, for whose keys the barrier has not changed.
func (t *Tree) Raise(ctx context.Context, key []byte) (Leaf, error) { return t.RaiseAbove(ctx, key, 0) }

// RaiseAbove is Raise, and leaves the barrier higher than floor.
func (t *Tree) RaiseAbove(ctx context.Context, key []byte, floor uint64) (Leaf, error) {
	var raised node
	at, err := t.edit(ctx, target{key: key}, 0, func(n node) verdict {
		n.raiseBarrierAbove(floor)
		raised = append(raised[:0], n...)
		return verdict{changed: true}
	})
	if err != nil {
		return Leaf{}, err
	}
	return Leaf{n: raised, addr: at}, nil
}

// Apply calls decide with the leaf that covers first and last, and atomically
// makes the changes that it returns, which must lie between them. decide may be
// called many times, must not block, and must not keep the leaf. An error means
// that nothing was changed, unless the session has ended.
func (t *Tree) Apply(ctx context.Context, first, last []byte, decide func(Leaf) ([]Record, error)) error {
	return t.apply(ctx, first, last, decide, parting)
}

// ApplyInPassing is Apply for records that are unlikely to be changed again soon. Lost races do not split their leaf.
func (t *Tree) ApplyInPassing(ctx context.Context, first, last []byte, decide func(Leaf) ([]Record, error)) error {
	return t.apply(ctx, first, last, decide, passing)
}

// ApplyAndRaise is Apply, and if it changes anything, also Raise in the same CAS.
func (t *Tree) ApplyAndRaise(ctx context.Context, first, last []byte, decide func(Leaf) ([]Record, error)) error {
	return t.apply(ctx, first, last, decide, raising)
}

// A manner is that of Apply, ApplyInPassing or ApplyAndRaise.
type manner uint8

const (
	parting manner = iota
	passing
	raising
)

func (t *Tree) apply(ctx context.Context, first, last []byte, decide func(Leaf) ([]Record, error), how manner) error {
	var refusal error
	tries := 0
	_, err := t.edit(ctx, target{key: first}, 0, func(n node) verdict {
		changes, err := []Record(nil), ErrApart
		if n.covers(target{key: last}) {
			changes, err = decide(Leaf{n: n})
		}
		if refusal = err; err != nil {
			return verdict{}
		}
		v := n.try(changes...)
		if how == raising && v.changed {
			n.raiseBarrierAbove(0)
		}
		tries++
		isContended := tries > contendedAfter && how != passing
		if isContended && v.changed && bytes.Equal(first, last) && !t.IsShared(first) {
			v.cuts = n.inside(t.betweenUnits(n, [][]byte{bytes.Clone(first)}), 1)
		}
		return v
	})
	if err != nil {
		return err
	}
	return refusal
}

// A change to one record that has lost contendedAfter races has the leaf split at
// that record as it wins. That parts busy neighbours which no Region foresaw, such
// as popular files. Tidy merges them again.
const contendedAfter = 3

// A verdict is what an edit did to a node.
type verdict struct {
	changed bool
	// crowded lists records that the node must be split to make room for.
	crowded []arrival
	// cuts are keys at which the node must be split.
	cuts [][]byte
	// isMove says that they are only to get its records into another cell.
	isMove bool
}

func (n node) try(changes ...Record) verdict {
	if n.apply(changes) {
		return verdict{changed: len(changes) > 0}
	}
	var v verdict
	for _, c := range changes {
		v.crowded = append(v.crowded, arrival{bytes.Clone(c.Key), c.size()})
	}
	return v
}

func (v verdict) wantsSplit() bool { return len(v.crowded) > 0 || len(v.cuts) > 0 }

// edit applies change to the open node that covers at, and returns the node's cell.
// It does not return the page, which may be from after a later split or merge. A
// caller that needs the node must copy it in change, whose last call counts.
func (t *Tree) edit(ctx context.Context, at target, level int, change func(node) verdict) (cell.Addr, error) {
	for {
		p, err := t.find(ctx, at, level)
		if err != nil {
			return 0, err
		}
		e := editing{tree: t, node: p.pointer, at: at, level: level, change: change}
		page, err := t.cells.Update(ctx, p.addr, e.run)
		e.unpublish()
		switch {
		case err != nil:
			return 0, err
		case e.ran && (e.changed || !e.wantsSplit()):
			if e.isMove {
				t.countMove()
			}
			if e.wantsSplit() {
				t.startSplit(p.pointer, page, e.plan)
			}
			return p.addr, nil
		case e.held:
			// A full tree refuses only the edits that need room.
			if err := t.split(ctx, p.pointer, page, e.plan); err != nil && (e.ran || !errors.Is(err, cell.ErrFull)) {
				return 0, err
			}
		}
	}
}

// An editing is one edit on its way through a cell's round. Nobody outside the
// round has seen a seal that it sets, so its other edits carry on past the seal,
// and add to the plan what they need of the split.
type editing struct {
	tree   *Tree
	node   pointer
	at     target
	level  int
	change func(node) verdict

	// What came of the last run:
	verdict
	held, ran bool
	plan      *plan
	sealed    *byte // the key in Tree.plans, if this edit made the plan
}

func (e *editing) run(body []byte) (changed bool) {
	e.unpublish()
	n := place{pointer: e.node, node: body}
	e.verdict, e.plan, e.held = verdict{}, nil, n.holds(e.at, e.level)
	if e.held && n.state() == sealed {
		if p, ok := e.tree.plans.Load(&body[0]); ok {
			e.plan = p.(*plan)
		}
	}
	if e.ran = e.held && (n.state() == open || e.plan != nil); !e.ran {
		return false
	}
	e.verdict = e.change(n.node)
	if e.changed && e.plan == nil && !e.wantsSplit() {
		e.cuts = e.tree.cutsToMove(n, e.at.key)
		e.isMove = e.cuts != nil
	}
	if e.plan == nil && e.wantsSplit() {
		e.plan, e.sealed = new(plan), &body[0]
		e.tree.plans.Store(e.sealed, e.plan)
	}
	if e.plan == nil {
		return e.changed
	}
	e.plan.add(e.verdict)
	n.setState(sealed)
	return true
}

func (e *editing) unpublish() {
	if e.sealed != nil {
		e.tree.plans.Delete(e.sealed)
		e.sealed = nil
	}
}
