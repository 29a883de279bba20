package tree

// A leaf that requests are queueing for, because one of its copies is very far, moves to a new cell.
// That takes no step of its own kind. An edit has the leaf split just above its lower fence, so nearly
// all its keys go to the new piece, and that is made near. Tidy merges what is left behind, as it does any sparse leaf.
//
// Sessions may disagree on what is far, and the delay may follow the load. So moves are damped: a leaf
// stays for minStay wherever it is born, and a session has a ration of them. See journal/design/far-enclosures.md.

import (
	"bytes"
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

// cutsToMove returns nil, unless an edit of key should move the leaf, and key would go with it.
func (t *Tree) cutsToMove(leaf place, key []byte) [][]byte {
	if leaf.pointer == rootPointer || !t.cells.IsBottleneck(leaf.addr) {
		return nil
	}
	if t.packing.Load() || t.moves.Tokens() < 1 || leaf.pointer.birth.isRecent(t.session.Now()) {
		return nil
	}
	cut := t.firstCut(leaf.node)
	if cut == nil || bytes.Compare(key, cut) < 0 {
		return nil
	}
	return [][]byte{cut}
}

// countMove follows the swap that has sealed a leaf. Most that ask for a move lose their race, and cost none of the ration.
func (t *Tree) countMove() {
	t.moves.Reserve()
	movesTotal.Inc()
}

// firstCut returns the shortest key that parts a leaf's lower fence from the first unit or record above that, or nil.
// It is a prefix of a record's key, so fences cannot keep growing however often a leaf moves.
func (t *Tree) firstCut(n node) []byte {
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
