package tree_test

// Splits into many pieces, and the edits that share a round with the seal.

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cell"
	"shoal/internal/fabric"
	"shoal/internal/tree"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func isSwap(op *fabric.Op) bool { return len(op.Patches) > 0 }

// sow puts a record after each of a few cuts, in a leaf other than the root.
func sow(w *stack.World, f *frontend, m *model) (cuts [][]byte) {
	w.Must(f.Cut(f.ctx, []byte("a")))
	for _, key := range []string{"b", "c", "d", "e"} {
		w.Must(m.set(f, key+"1", small))
		cuts = append(cuts, []byte(key))
	}
	return cuts
}

func (m *model) clear(w *stack.World, f *frontend) {
	for _, key := range m.keys() {
		w.Must(m.set(f, key, nil))
	}
	f.expectBare(w)
}

func TestOthersFinishAManyWaySplitWhereverItPauses(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		for step, pause := range stack.PausesAt(isSwap) {
			cuts := sow(w, b, m)
			sleeper := pause(a.host, func() error { return a.Cut(a.ctx, cuts...) })
			_, err := b.tidy() // must spare the pieces, linked to each other or not
			w.Must(err)
			if step%4 < 2 { // which makes b split the leaf itself, and a's pieces useless
				w.Must(m.set(b, "d2", large))
			}
			w.Must(sleeper.Wake())
			w.Must(m.set(a, "e2", small))
			w.Must(m.compare(a))
			w.Must(m.compare(b))
			m.clear(w, b)
		}
	})
}

func TestAManyWaySplitWhoseMakerDiedLeavesNothingBehind(t *testing.T) {
	testtier.Heavy(t)
	play(t, func(w *stack.World, _, b *frontend, m *model) {
		for _, pause := range stack.PausesAt(isSwap) {
			a, cuts := join(w), sow(w, b, m)
			pause(a.host, func() error { return a.Cut(a.ctx, cuts...) })
			a.host.Kill()
			time.Sleep(8 * time.Second) // until it is evicted
			_, err := b.tidy()
			w.Must(err)
			w.Must(m.set(b, "d2", small))
			w.Must(m.compare(b))
			m.clear(w, b)
		}
	})
}

// A hint can be of any moment, such as before a piece knew where the next one is.
func TestAHintOfAPieceFromBeforeItWasLinkedMisleadsNobody(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		for _, pause := range stack.PausesAt(isSwap) {
			cuts := sow(w, b, m)
			sleeper := pause(a.host, func() error { return a.Cut(a.ctx, cuts...) })
			w.Must(stack.EveryPage(b.session, b.cells, func(addr cell.Addr, _ *cell.Page) error {
				_, err := b.cells.Read(b.ctx, addr)
				return err
			}))
			w.Must(sleeper.Wake())
			w.Must(m.set(b, "e2", small))
			w.Must(m.compare(b))
			m.clear(w, b)
		}
	})
}

// One round holds edits that need room, and others that fit, before and after the
// one that seals. A rival makes the round run again, wherever it is paused.
func TestEditsThatShareARoundWithTheSealAreEachAppliedOnce(t *testing.T) {
	const edits = 12
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		for _, pause := range stack.PausesAt(isSwap) {
			sow(w, b, m)
			counter := []byte("c0")
			count := func(f *frontend) error {
				return f.Apply(f.ctx, counter, counter, func(l tree.Leaf) ([]tree.Record, error) {
					return []tree.Record{{Key: counter, Value: append(bytes.Clone(l.Get(counter)), 1)}}, nil
				})
			}
			sleeper := pause(a.host, func() error {
				var round errgroup.Group
				for i := range edits {
					round.Go(func() error { return count(a) })
					if i%3 == 0 {
						key := fmt.Sprintf("c%02d", i+1)
						m.records[key] = large
						round.Go(func() error { return a.set(key, large) })
					}
				}
				return round.Wait()
			})
			w.Must(count(b))
			w.Must(sleeper.Wake())
			m.records[string(counter)] = bytes.Repeat([]byte{1}, edits+1)
			w.Must(m.compare(b))
			m.clear(w, b)
		}
	})
}

func TestAnEditThatFitsIsNotHeldUpByTheSealOfItsOwnRound(t *testing.T) {
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		cuts := sow(w, a, m)
		first := stack.Interrupt(a.host, a.host.PauseBefore(func(_ int, op *fabric.Op) bool { return isSwap(op) }), func() error {
			return m.set(a, "b2", small)
		})
		var round errgroup.Group // which gathers behind the first
		round.Go(func() error { return a.Cut(a.ctx, cuts...) })
		time.Sleep(time.Millisecond)
		var uncut bool
		round.Go(func() error {
			key := []byte("c2")
			return a.Apply(a.ctx, key, key, func(l tree.Leaf) ([]tree.Record, error) {
				uncut = l.Covers([]byte("e1"))
				return []tree.Record{{Key: key, Value: small}}, nil
			})
		})
		time.Sleep(time.Millisecond)
		w.Must(first.Wake())
		if w.Must(round.Wait()); !uncut {
			w.Error("the edit waited for the split")
		}
		m.records["c2"] = small
		w.Must(m.compare(b))
	})
}

// The packer has seen room in a leaf, which then takes one record that no split can make smaller.
func TestAMergeEndsThoughItsNeighbourGrowsWhileItIsPacked(t *testing.T) {
	testtier.Heavy(t)
	play(t, func(w *stack.World, a, b *frontend, m *model) {
		a.SetPacking(true)
		for _, pause := range stack.PausesAt(isSwap) {
			w.Must(m.set(b, "a", small))
			for _, key := range []string{"m1", "m2", "m3", "m4", "m5", "m6"} {
				w.Must(m.set(b, key, make([]byte, cell.BodySize/8)))
			}
			w.Must(b.Cut(b.ctx, []byte("m")))
			w.Must(m.compare(a)) // Tidy goes by hints.
			ctx, cancel := context.WithTimeout(a.ctx, 10*time.Second)
			packer := *a
			packer.ctx = ctx
			sleeper := pause(a.host, func() error { _, err := packer.tidy(); return err })
			w.Must(m.set(b, "a", make([]byte, tree.MaxRecord-1)))
			w.Must(sleeper.Wake())
			cancel()
			w.Must(m.compare(b))
			m.clear(w, b)
		}
	})
}
