package tree_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster/clustertest"
	"shoal/test/stack"
)

// busyKey is in a leaf that begins at "n", beside one that has all the lower keys.
const busyKey = "n"

// plantTwoLeaves gives each of those leaves so many records of 1,000 bytes.
func plantTwoLeaves(w *stack.World, f *frontend, left, right int) *model {
	m := newModel(func([]byte) bool { return true })
	w.Must(m.set(f, busyKey, small))
	w.Must(f.Cut(f.ctx, []byte(busyKey)))
	for side, count := range []int{left, right} {
		for i := range count {
			w.Must(m.set(f, fmt.Sprintf("%c%d", "ap"[side], i), bytes.Repeat([]byte{1}, 1000)))
		}
	}
	return m
}

func TestOthersFinishAReadersMoveWhereverItStops(t *testing.T) {
	for name, c := range map[string]struct {
		key         string
		left, right int
	}{
		"a split":                 {"p0", 1, 3},
		"a merge":                 {busyKey, 1, 3},
		"a merge that needs room": {busyKey, 7, 3},
		"a split before a merge":  {busyKey, 1, 7},
	} {
		for _, isKilled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, killed %v", name, isKilled), func(t *testing.T) {
				t.Parallel()
				for step, pause := range stack.EveryPause() {
					stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
						a, b := join(w), join(w)
						m := plantTwoLeaves(w, b, c.left, c.right)
						w.Must(m.compare(a)) // for its hints
						mover := pause(a.host, func() error { return a.Move([]byte(c.key)) })
						if isKilled {
							a.host.Kill()
						}
						for _, key := range []string{"a0", busyKey, "p0"} {
							w.Must(m.set(b, key, []byte{byte(step)}))
						}
						if isKilled {
							time.Sleep(8 * time.Second) // until it is evicted
						} else {
							w.Must(mover.Wake())
							w.Must(m.compare(a))
						}
						w.Must(m.compare(b))
						for _, key := range m.keys() {
							w.Must(m.set(b, key, nil))
						}
						b.expectBare(w)
					})
				}
			})
		}
	}
}

// A frozen leaf takes no change until its neighbour has absorbed it, and a full neighbour must be split for that.
func TestAMoveThatFindsNoFreePageHoldsUpNoDelete(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{MetadataShare: 1e-9}, func(w *stack.World) {
		f := join(w)
		m := plantTwoLeaves(w, f, 7, 3)
		for {
			_, err := f.cells.Claim(f.ctx, bytes.Repeat([]byte{1}, cell.BodySize))
			if errors.Is(err, cell.ErrFull) {
				break
			}
			w.Must(err)
		}
		if err := f.Move([]byte(busyKey)); !errors.Is(err, cell.ErrFull) {
			w.Errorf("the move has returned %v", err)
		}
		w.Must(m.set(f, "p0", nil))
		w.Must(m.compare(f))
	})
}
