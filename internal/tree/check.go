package tree

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"shoal/internal/cell"
)

// Inspect says what is wrong with the node in the body of a cell, if anything.
// A node of another format is not damaged, and gives cluster.ErrFormatVersion.
func Inspect(body []byte) error {
	n := node(body)
	if err := n.checkFormat(); err != nil {
		return err
	}
	slotsEnd := nodeHeader + n.count()*slotSize
	recordsEnd := len(n) - n.field(40) - n.field(42)
	if n[0] != formatVersion || n.state() > frozen || slotsEnd > n.heap() || n.heap() > recordsEnd {
		return errors.New("its header is malformed")
	}
	if (len(n.high()) == 0) != (n.right() == pointer{}) {
		return errors.New("its upper fence and right pointer disagree")
	}
	for i := range n.count() {
		at := n.slot(i)
		switch {
		case at < n.heap() || at+recordHeader > recordsEnd || at+recordHeader+n.field(at)+n.field(at+2) > recordsEnd:
			return fmt.Errorf("record %d is out of bounds", i)
		case !n.covers(target{key: n.key(i)}):
			return fmt.Errorf("record %d is outside the fences", i)
		case i > 0 && bytes.Compare(n.key(i-1), n.key(i)) >= 0:
			return fmt.Errorf("record %d is out of order", i)
		case n.level() > 0 && len(n.record(i).Value) != pointerSize:
			return fmt.Errorf("record %d is not a pointer", i)
		}
	}
	return nil
}

// beyond returns where the leaf after the one for key begins, going by its
// parent alone, so that a walk can carry on past a lost leaf. It returns nil
// after the last.
func (t *Tree) beyond(ctx context.Context, key []byte) ([]byte, error) {
	parent, err := t.current(ctx, target{key: key}, 1, t.cells.Read)
	if err != nil || parent.level() != 1 {
		return nil, err
	}
	if i := parent.route(target{key: key}) + 1; i < parent.count() {
		return parent.key(i), nil
	}
	if len(parent.high()) == 0 {
		return nil, nil
	}
	return parent.high(), nil
}

// Salvage is Walk, but reports each range that cannot be read, and carries on.
func (t *Tree) Salvage(ctx context.Context, from, to []byte, visit func(l Leaf, from, to []byte) bool, lost func(from []byte, err error)) error {
	for from != nil && bytes.Compare(from, to) < 0 {
		err := t.Walk(ctx, from, to, t.Read, func(l Leaf, start, end []byte) bool {
			from = end
			return visit(l, start, end)
		})
		if !errors.Is(err, cell.ErrDamaged) {
			return err
		}
		// The failure may have been in a leaf that was being read ahead.
		if _, err = t.Read(ctx, from); errors.Is(err, cell.ErrDamaged) {
			lost(from, err)
			from, err = t.beyond(ctx, from)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
