package tree

// A leaf that requests are queueing for, because one of its copies is very far, moves to a new cell.
// That takes no step of its own kind. The leaf is split just above its lower fence, so nearly all its keys
// go to the new piece, and that is made near. Tidy merges what is left behind, as it does any sparse leaf.
// No split can take the record at the fence itself, so a leaf that is busy for that one is merged into its neighbour.
// An inner node moves as a leaf does, but only when it is written.
//
// Sessions may disagree on what is far, and the delay may follow the load. So moves are damped: a leaf
// stays for minStay wherever it is born, and a session has a ration of them. See journal/design/far-enclosures.md.

import (
	"bytes"
	"context"
	"time"
)

const (
	minStay = time.Second
	// A session may move moveBurst leaves at once, and then movesPerSecond.
	moveBurst      = 16
	movesPerSecond = 4
)

// newBirth returns a birth that no other node has had. Its serial is the time in milliseconds, or a little more.
func (t *Tree) newBirth() birth {
	now := uint64(t.session.Now().UnixMilli())
	for {
		last := t.births.Load()
		if serial := max(last+1, now); t.births.CompareAndSwap(last, serial) {
			return birth(t.session.ID())<<birthSerialBits | birth(serial%(1<<birthSerialBits))
		}
	}
}

// isRecent reports whether a birth is within minStay of now. An earlier release's serials are no times, and pass for old.
func (b birth) isRecent(now time.Time) bool {
	const otherBits = 64 - birthSerialBits
	// The serial has only the low bits of the time, and the shifts extend the sign of their difference.
	age := (now.UnixMilli() - int64(b)) << otherBits >> otherBits
	return max(age, -age) < minStay.Milliseconds()
}

// shouldMove reports whether a node is in the way where it is, and may move now.
func (t *Tree) shouldMove(p pointer) bool {
	if p == rootPointer || !t.cells.IsBottleneck(p.addr) {
		return false
	}
	return !t.packing.Load() && t.moves.Tokens() >= 1 && !p.birth.isRecent(t.session.Now())
}

// cutsToMove returns nil, unless an edit of key should move the node, and key would go with it.
// The seal then shares the edit's swap, and need not win a race of its own.
func (t *Tree) cutsToMove(p place, key []byte) [][]byte {
	if !t.shouldMove(p.pointer) {
		return nil
	}
	cut := t.firstCut(p.node)
	if cut == nil || bytes.Compare(key, cut) < 0 {
		return nil
	}
	return [][]byte{cut}
}

// countMove takes one from the ration. An edit calls it only once it has sealed the leaf, since most lose their race.
func (t *Tree) countMove() {
	t.moves.Reserve()
	movesTotal.Inc()
}

// moveIfInTheWay is for a leaf that has been read for key, and may never be written. It does not wait.
func (t *Tree) moveIfInTheWay(l Leaf, key []byte) {
	leaf := place{pointer: l.pointer(), node: l.n}
	if !t.shouldMove(leaf.pointer) || leaf.state() != open || t.isReadOnly(leaf) || t.session.ID() == 0 {
		return
	}
	if _, isBusy := t.moving.LoadOrStore(leaf.pointer, true); isBusy {
		return
	}
	key = bytes.Clone(key)
	go func() {
		_ = t.move(t.session.Context(), leaf, key) // It costs only speed if it fails.
		time.AfterFunc(minStay, func() { t.moving.Delete(leaf.pointer) })
	}()
}

// move takes the next step that gets key out of a leaf's cell. Other sessions try the same at about the same time.
func (t *Tree) move(ctx context.Context, leaf place, key []byte) error {
	cut := t.firstCut(leaf.node)
	if cut == nil || bytes.Compare(key, cut) < 0 {
		if len(leaf.low()) == 0 || t.keeps(t.session.Map(), leaf.low()) {
			return nil
		}
		left, err := t.current(ctx, target{key: leaf.low(), below: true}, 0, t.cells.Read)
		if err != nil || left.readOnly || t.cells.IsVeryFar(left.addr) {
			return err
		}
		// A frozen node must fit beside any one record of its neighbour's.
		if leaf.used() <= MaxRecord {
			t.countMove()
			// A leaf that is frozen refuses even deletes, for as long as there is no page for its neighbour's split.
			if err := t.makeRoomFor(ctx, leaf); err != nil {
				return err
			}
			return t.merge(ctx, leaf, MaxRecord)
		}
		if cut = t.cutToShrink(leaf.node); cut == nil {
			return nil
		}
	}
	t.countMove()
	return t.Cut(ctx, cut)
}

// firstCut returns the shortest key that parts a node's lower fence from the first unit or record above that, or nil.
// It is a prefix of a record's key, so fences cannot keep growing however often a leaf moves.
func (t *Tree) firstCut(n node) []byte {
	if n.level() > 0 { // Only a child's own key can part an inner node.
		if n.count() < 2 {
			return nil
		}
		return bytes.Clone(n.key(1))
	}
	low := n.low()
	for i := range n.count() {
		key := n.key(i)
		if unit := t.regionOf(key).Unit; unit > 0 && len(key) > unit {
			isPartedAlready := len(low) > unit && bytes.HasPrefix(low, key[:unit])
			if !isPartedAlready {
				key = key[:unit]
			}
		}
		if bytes.Compare(key, low) > 0 {
			return bytes.Clone(key[:commonPrefix(low, key)+1])
		}
	}
	return nil
}

// cutToShrink returns the last key at which a leaf can be split so that its first piece can be merged, or nil.
func (t *Tree) cutToShrink(n node) (cut []byte) {
	if cut := t.cutWithin(n, MaxRecord); cut != nil {
		return cut
	}
	// Its first unit is too large to stay whole.
	size := nodeHeader + len(n.low())
	for i := 1; i < n.count(); i++ {
		if size += n.record(i - 1).size(); size+len(n.key(i)) <= MaxRecord {
			cut = n.key(i)
		}
	}
	return bytes.Clone(cut)
}
