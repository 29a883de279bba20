package tree_test

// Each test here fails without one rule. journal/design/simulation.md has the list.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/tree"
	"shoal/test/stack"
)

func play(t *testing.T, script func(w *stack.World, a, b *frontend, m *model)) {
	t.Parallel()
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		script(w, join(w), join(w), newModel(func([]byte) bool { return true }))
	})
}

// Two large values fill a leaf.
const maxValue = tree.MaxRecord - tree.MaxKey

var large, small = bytes.Repeat([]byte{1}, maxValue), []byte{2}

func TestOthersFinishASplitWhereverItPauses(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		for step, pause := range stack.EveryPause() {
			key := func(name string) string { return fmt.Sprintf("%03d%s", step, name) }
			w.Must(m.set(b, key("a"), large))
			w.Must(m.set(b, key("c"), large))
			sleeper := pause(a.host, func() error { return a.set(key("b"), large) })
			w.Must(m.set(b, key("c"), small))
			w.Must(m.set(b, key("d"), large))
			_, err := b.tidy() // must spare the half that a has claimed, and not yet linked
			w.Must(err)
			w.Must(sleeper.Wake())
			m.records[key("b")] = large
			w.Must(m.compare(b))
			for _, key := range m.keys() {
				w.Must(m.set(b, key, nil))
			}
		}
	})
}

func TestTheHalfOfALiveSessionsSplitIsNotSweptUp(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		w.Must(m.set(b, "z", small))
		for step, pause := range stack.EveryPause() {
			sleeper := pause(a.host, func() error { return a.Cut(a.ctx, fmt.Appendf(nil, "%03d", step)) })
			_, err := b.tidy()
			w.Must(err)
			w.Must(sleeper.Wake())
			w.Must(m.compare(b))
		}
	})
}

func TestASplitWhoseMakerDiedLeavesNothingBehind(t *testing.T) {
	play(t, func(w *stack.World, _, b *frontend, m *model) {
		for step, pause := range stack.EveryPause() {
			w.Must(m.set(b, "z", small))
			a := join(w)
			pause(a.host, func() error { return a.Cut(a.ctx, fmt.Appendf(nil, "%03d", step)) })
			a.host.Kill()
			time.Sleep(8 * time.Second) // until it is evicted
			_, err := b.tidy()
			w.Must(err)
			w.Must(m.set(b, "y", small))
			w.Must(m.compare(b))
		}
		b.expectBare(w)
	})
}

func TestOthersFinishAMergeWhereverItPauses(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		for step, pause := range stack.EveryPause() {
			w.Must(m.set(b, "n", small))
			w.Must(b.Cut(b.ctx, []byte("m")))
			w.Must(m.compare(a)) // Tidy goes by hints.
			addr, page := b.leafFrom(w, "m")
			sleeper := pause(a.host, func() error {
				return a.Tidy(a.ctx, a.session.Map(), addr, page)
			})
			w.Must(m.set(b, "n", []byte{byte(step)}))
			w.Must(sleeper.Wake())
			w.Must(m.compare(a))
		}
	})
}

func TestAnObserverWaitsOutAMerge(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		observer, err := open(w.Observe(w.T))
		w.Must(err)
		for _, pause := range stack.EveryPause() {
			w.Must(m.set(b, "n", small))
			w.Must(b.Cut(b.ctx, []byte("m")))
			w.Must(m.compare(a)) // Tidy goes by hints.
			addr, page := b.leafFrom(w, "m")
			sleeper := pause(a.host, func() error {
				return a.Tidy(a.ctx, a.session.Map(), addr, page)
			})
			woken := make(chan error)
			time.AfterFunc(time.Second, func() { woken <- sleeper.Wake() })
			_, err := observer.Read(observer.ctx, []byte("n"))
			w.Must(errors.Join(err, <-woken))
		}
	})
}

// leafFrom finds the cell of the leaf that starts at key.
func (f *frontend) leafFrom(w *stack.World, key string) (addr cell.Addr, page *cell.Page) {
	leaf, err := f.Read(f.ctx, []byte(key))
	w.Must(err)
	w.Must(stack.EveryPage(f.session, f.cells, func(a cell.Addr, p *cell.Page) error {
		for _, r := range tree.LeafRecords(p.Body()) {
			if leaf.Covers(r.Key) {
				addr, page = a, p
			}
		}
		return nil
	}))
	return addr, page
}

func TestARecycledCellWithTheRightFencesIsNotTheLeaf(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		w.Must(m.set(b, "n", []byte("old")))
		w.Must(b.Cut(b.ctx, []byte("m")))
		addr, page := b.leafFrom(w, "m")
		w.Must(m.compare(a)) // a now has hints that lead to the leaf

		// The leaf is merged away. Its cell is then claimed for the same keys, by a
		// split that never takes effect: the same bytes, but for the birth.
		_, err := b.tidy()
		w.Must(err)
		_, err = b.cells.Update(b.ctx, addr, func(body []byte) bool {
			const birthOffset = 8
			copy(body, page.Body())
			body[birthOffset]++
			return true
		})
		w.Must(err)

		w.Must(m.set(b, "n", []byte("new")))
		if leaf, err := a.Read(a.ctx, []byte("n")); err != nil || string(leaf.Get([]byte("n"))) != "new" {
			w.Errorf("read from a cell that is not in the tree: %v", err)
		}
		w.Must(m.compare(a))
	})
}

func TestABarrierSurvivesSplitsAndMerges(t *testing.T) {
	play(t, func(w *stack.World, a, _ *frontend, _ *model) {
		key := []byte("n")
		w.Must(a.Cut(a.ctx, []byte("m")))
		before, err := a.Raise(a.ctx, key)
		w.Must(err)
		_, err = a.tidy()
		w.Must(err)
		w.Must(a.Cut(a.ctx, key))
		after, err := a.Read(a.ctx, key)
		w.Must(err)
		if after.Barrier() < before.Barrier() {
			w.Errorf("the barrier fell from %d to %d", before.Barrier(), after.Barrier())
		}
	})
}

// An update that was in doubt returns its cell as it is when the doubt ends. By
// then the cell may be free, which must not be taken for a leaf with no records.
func TestRaiseReturnsTheLeafEvenIfItIsMergedAwayMeanwhile(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		key := []byte("n")
		w.Must(m.set(b, "n", small))
		for step, pause := range stack.EveryPause() {
			w.Must(b.Cut(b.ctx, []byte("m")))
			w.Must(m.compare(a))
			var leaf tree.Leaf
			sleeper := pause(a.host, func() (err error) {
				leaf, err = a.Raise(a.ctx, key)
				return err
			})
			_, err := b.tidy()
			w.Must(err)
			if w.Must(sleeper.Wake()); leaf.Get(key) == nil {
				w.Fatalf("step %d: the record is missing", step)
			}
		}
	})
}

// A front-end that cannot read the root gives up its session. If all do, one of
// those that follow must still put the drives back in the map.
func TestTheRootCanBeOpenedOnceItsDrivesAreBack(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, _ *model) {
		m := a.session.Map()
		members := m.Groups[cell.Root.Group()].Members
		for _, x := range members {
			w.Drive(m, x.Drive).Lose()
		}
		w.Within(time.Minute, func() error {
			if !a.session.Map().Groups[cell.Root.Group()].Lost {
				return errors.New("the map has not noticed")
			}
			return nil
		})
		a.host.Kill()
		b.host.Kill()
		for _, x := range members {
			w.Drive(m, x.Drive).Recover()
		}
		w.Within(time.Minute, func() error {
			session, host := w.Join(w.T)
			defer host.Kill()
			_, err := open(session)
			return err
		})
	})
}

func TestStaleHintsDoNotPutBackThePointersOfMergedLeaves(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		w.Must(m.set(b, "y", small))
		w.Must(b.Cut(b.ctx, []byte("x"), []byte("y"), []byte("z")))
		time.Sleep(time.Second)
		addr, page := a.leafFrom(w, "y")
		w.Must(a.Tidy(a.ctx, a.session.Map(), addr, page))

		before, err := b.cells.Read(b.ctx, cell.Root)
		w.Must(err)
		_, err = b.Read(b.ctx, []byte("y"))
		w.Must(err)
		time.Sleep(time.Second)
		after, err := a.cells.Read(a.ctx, cell.Root)
		if w.Must(err); !bytes.Equal(before.Body(), after.Body()) {
			w.Error("a read changed the parent")
		}
	})
}

// Wherever a merge stops, every host then fills, and the left leaf and the root each lose a drive.
func TestAReaderPassesAMergeThatHasNoRoom(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
			a, b, m := join(w), join(w), newModel(func([]byte) bool { return true })
			for _, key := range []string{"a", "n", "y"} {
				w.Must(m.set(b, key, small))
			}
			w.Must(b.Cut(b.ctx, []byte("m"), []byte("x")))
			left, _ := b.leafFrom(w, "a")
			addr, page := b.leafFrom(w, "m")
			w.Must(m.compare(a)) // for its hints
			pause(a.host, func() error { return a.Tidy(a.ctx, a.session.Map(), addr, page) })
			a.host.Kill()

			now := b.session.Map()
			for id := range now.Drives {
				w.Drive(now, cluster.DriveID(id)).SetFull(true)
			}
			for _, at := range []cell.Addr{left, cell.Root} {
				w.Drive(now, now.Groups[at.Group()].Members[0].Drive).Lose()
			}
			time.Sleep(time.Second)

			reader := join(w)
			ctx, cancel := context.WithTimeout(reader.ctx, time.Minute)
			defer cancel()
			for _, key := range []string{"a", "n", "y"} {
				if leaf, err := reader.Read(ctx, []byte(key)); err != nil || !bytes.Equal(leaf.Get([]byte(key)), small) {
					w.Fatalf("step %d: %q cannot be read: %v", step, key, err)
				}
			}
			reader.ctx = ctx
			w.Must(m.compare(reader))
		})
	}
}
