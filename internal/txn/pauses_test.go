package txn_test

// The commit across leaves, checked at every pair of pauses. An owner is paused at
// one of its Ops, and then an actor at one of its own. They wake in either order.

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/tree"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var everyOp = flag.Bool("every-op", false, "pause before and after every Op, and reshape the anchor's leaf under every actor")

// The owner adds one to intended and to anchor. The anchor shares its leaf with its
// neighbour, unless that leaf has been cut. Every other key has a leaf to itself.
const intended, neighbour, anchor = "b", "t0", "t1"

// A duel is a scene in which a owns the transaction, b judges, and c acts.
type duel struct {
	*scene
	c      *frontend
	shared bool
	// want is what each key holds once everybody has woken.
	want map[string]int
	// acked counts the owner's transactions that have returned.
	acked atomic.Int64
	// anchorCell and neighbourCell hold the leaves of those keys, unless reshaped is set.
	anchorCell, neighbourCell cell.Addr
	reshaped                  bool
}

// inBothRegions plays a script with the anchor in a Shared region, and in another.
func inBothRegions(t *testing.T, script func(*duel)) {
	t.Parallel()
	for name, shared := range map[string]bool{"shared": true, "private": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playDuel(t, shared, script)
		})
	}
}

func playDuel(t *testing.T, shared bool, script func(*duel)) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		d := &duel{scene: &scene{World: w}, shared: shared, want: map[string]int{}}
		d.a = d.join()
		d.b = d.join()
		d.c = d.join()
		for _, letter := range []byte(firstLetters) {
			w.Must(d.b.Cut(w.Context(), []byte{letter}))
		}
		w.Must(d.adding(d.b, neighbour)())
		w.Must(d.owning()())
		d.findCells()
		script(d)
	})
}

// firstLetters each begin a leaf that Tidy does not merge away.
const firstLetters = "bctw"

func (d *duel) join() *frontend {
	f := join(d.World)
	isOneLetter := func(_ *cluster.Map, low []byte) bool { return len(low) == 1 }
	for _, letter := range []byte(firstLetters) {
		f.Declare(letter, txn.Region{Shared: d.shared, Keeps: isOneLetter})
	}
	return f
}

func (d *duel) adding(f *frontend, keys ...string) func() error {
	for _, key := range keys {
		d.want[key]++
	}
	return f.incrementing(keys...)
}

func (d *duel) owning() func() error {
	commit := d.adding(d.a, intended, anchor)
	return func() error {
		err := commit()
		if err == nil {
			d.acked.Add(1)
		}
		time.Sleep(5 * time.Millisecond) // It resolves its intents after it has returned.
		return err
	}
}

func (d *duel) expect(when string) {
	d.Helper()
	for key, want := range d.want {
		if got := d.value(key); got != want {
			d.Fatalf("%s: %s holds %d, and should hold %d", when, key, got, want)
		}
	}
}

func holds(page *cell.Page, key string) bool {
	return slices.ContainsFunc(tree.LeafRecords(page.Body()), func(r tree.Record) bool { return string(r.Key) == key })
}

// cellsOf returns the cell that holds each key.
func (s *scene) cellsOf(keys ...string) []cell.Addr {
	found := make([]cell.Addr, len(keys))
	s.Must(stack.EveryPage(s.b.session, s.b.Cells(), func(a cell.Addr, page *cell.Page) error {
		for i, key := range keys {
			if holds(page, key) {
				found[i] = a
			}
		}
		return nil
	}))
	return found
}

// findCells is called only while nobody is paused, since a scrub would complete
// their swaps for them.
func (d *duel) findCells() {
	time.Sleep(100 * time.Millisecond) // Merges are rationed.
	cells := d.cellsOf(anchor, neighbour)
	d.anchorCell = cells[0]
	d.neighbourCell = cells[1]
	d.reshaped = false
}

// tidying tidies the anchor's leaf, and so merges it away if it has been cut.
func (d *duel) tidying(f *frontend) func() error {
	addr := d.anchorCell
	return func() error {
		page, err := f.Cells().Read(f.ctx, addr)
		if err != nil || !holds(page, anchor) {
			return err
		}
		return f.Tidy(f.ctx, f.session.Map(), addr, page, func([]txn.Record) error { return nil })
	}
}

// reshaping cuts the anchor's leaf, or merges it if it has been cut.
func (d *duel) reshaping(f *frontend) func() error {
	d.reshaped = true
	if d.anchorCell == d.neighbourCell {
		return func() error { return f.Cut(f.ctx, []byte(anchor)) }
	}
	return d.tidying(f)
}

// reading checks that neither key is behind an ack, and that the second is not
// behind the first.
func (d *duel) reading(first, second string) func() error {
	return func() error {
		least := int(d.acked.Load())
		for _, key := range []string{first, second} {
			value, err := d.c.Get(d.c.ctx, []byte(key))
			if err != nil {
				return err
			}
			if numberIn(value) < least {
				return fmt.Errorf("%s reads as %d, after %d was seen", key, numberIn(value), least)
			}
			least = numberIn(value)
		}
		return nil
	}
}

// An actor is what another session does while the owner is paused.
type actor struct {
	name string
	call func(*duel) func() error
	// reshapes says that the actor splits and merges the anchor's leaf by itself.
	reshapes bool
}

var actors = []actor{
	{name: "reads the anchor first", call: func(d *duel) func() error { return d.reading(anchor, intended) }},
	{name: "reads the intent first", call: func(d *duel) func() error { return d.reading(intended, anchor) }},
	{name: "reads both at once", call: func(d *duel) func() error { return d.c.comparing(intended, anchor) }},
	{name: "writes over the intent", call: func(d *duel) func() error { return d.adding(d.c, intended) }},
	{name: "writes over the decision", call: func(d *duel) func() error { return d.adding(d.c, anchor) }},
	{name: "puts a decision over the decision", call: func(d *duel) func() error { return d.adding(d.c, "c", anchor) }},
	{name: "puts an intent over the decision", call: func(d *duel) func() error { return d.adding(d.c, anchor, "w") }},
	{name: "tidies", call: func(d *duel) func() error { return d.tidying(d.c) }},
	{name: "splits or merges", call: func(d *duel) func() error { return d.reshaping(d.c) }, reshapes: true},
	aborter,
}

var aborter = actor{name: "aborts", call: func(d *duel) func() error {
	return func() error {
		least := int(d.acked.Load())
		value, err := d.c.fence(intended)
		if err == nil && numberIn(value) < least {
			return fmt.Errorf("a fence shows %d, after %d acks", numberIn(value), least)
		}
		return err
	}
}}

func isWrite(op *fabric.Op) bool { return len(op.Patches) > 0 }

// pauseAfterSwaps sets a trap for the owner's first write after so many swaps.
func (d *duel) pauseAfterSwaps(swaps int) <-chan struct{} {
	nth := sim.Nth(swaps*cluster.Copies + 1)
	return d.a.host.PauseBefore(func(e int, op *fabric.Op) bool { return isWrite(op) && nth(e, op) })
}

// allowOneSwap lets a paused owner go on for the writes of one swap.
func (d *duel) allowOneSwap() {
	d.pauseAfterSwaps(1)
	d.a.host.Resume()
	time.Sleep(5 * time.Millisecond)
	d.a.host.Disarm()
}

// everyPair calls wake at every pair of pauses, and then checks every key.
func (d *duel) everyPair(act actor, wake func(owner, other *stack.Sleeper) error) {
	pairs := 0
	for first, pauseOwner := range stack.PausesAt(func(op *fabric.Op) bool { return *everyOp || isWrite(op) }) {
		// To the others, a pause after one write is much like a pause before the next.
		if !*everyOp && first%2 == 1 {
			d.Must(pauseOwner(d.a.host, d.owning()).Wake())
			continue
		}
		for second, pauseActor := range stack.PausesAt(func(op *fabric.Op) bool { return *everyOp || !act.reshapes || isWrite(op) }) {
			owner := pauseOwner(d.a.host, d.owning())
			other := pauseActor(d.c.host, act.call(d))
			when := fmt.Sprintf("owner at step %d, actor at step %d", first, second)
			if err := wake(owner, other); err != nil {
				d.Fatalf("%s: %v", when, err)
			}
			d.expect(when)
			if d.reshaped {
				d.findCells()
			}
			pairs++
		}
	}
	d.Logf("%d pairs", pairs)
}

func TestEveryPauseOfAnOwnerAgainstEveryPauseOfAnother(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for _, act := range actors {
		// The owner is as good as dead for as long as the actor runs.
		t.Run(act.name+"/actor wakes first", func(t *testing.T) {
			inBothRegions(t, func(d *duel) {
				d.everyPair(act, func(owner, other *stack.Sleeper) error {
					return errors.Join(other.Wake(), owner.Wake())
				})
			})
		})
		// All trace of the transaction has gone by the time that the actor wakes.
		t.Run(act.name+"/owner wakes first", func(t *testing.T) {
			inBothRegions(t, func(d *duel) {
				d.everyPair(act, func(owner, other *stack.Sleeper) error {
					if err := owner.Wake(); err != nil || act.reshapes {
						return errors.Join(err, other.Wake())
					}
					return errors.Join(d.tidying(d.b)(), other.Wake())
				})
			})
		})
		// The owner commits, say, between an aborter's last look and its swap.
		t.Run(act.name+"/owner makes one more swap", func(t *testing.T) {
			if act.reshapes && !*everyOp {
				t.Skip("needs -every-op")
			}
			inBothRegions(t, func(d *duel) {
				d.everyPair(act, func(owner, other *stack.Sleeper) error {
					d.allowOneSwap()
					return errors.Join(other.Wake(), owner.Wake())
				})
			})
		})
		if act.reshapes || (act.name != aborter.name && !*everyOp) {
			continue
		}
		t.Run(act.name+"/the anchor changes leaves", func(t *testing.T) {
			inBothRegions(t, func(d *duel) {
				d.everyPair(act, func(owner, other *stack.Sleeper) error {
					return errors.Join(d.reshaping(d.b)(), owner.Wake(), other.Wake())
				})
			})
		})
	}
}

// Once a dead owner has been evicted, what Settle shows of one key holds for both,
// and for good. Tidy then leaves nothing but plain records.
func TestAnOwnerKilledAtEveryPause(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		for _, settled := range []string{intended, anchor} {
			for step, pause := range stack.EveryPause() {
				d.a = d.join()
				before := d.value(anchor)
				d.acked.Store(int64(before))
				pause(d.a.host, d.owning())
				acked := int(d.acked.Load())
				d.a.host.Kill()
				time.Sleep(8 * time.Second) // until it is evicted
				_, err := d.c.session.Seal(d.Context())
				d.Must(err)
				shown := 0
				d.Must(d.c.Settle(d.Context(), []byte(settled), []byte(settled+"\x00"), func(_, value []byte) bool {
					shown = numberIn(value)
					return true
				}))
				when := fmt.Sprintf("settling %s, step %d", settled, step)
				if shown < acked || shown > before+1 {
					d.Fatalf("%s: %d is shown, after %d acks", when, shown, acked)
				}
				d.want[intended] = shown
				d.want[anchor] = shown
				d.expect(when)
				d.Must(d.b.tidy())
				d.expect(when + ", after Tidy")
				d.expectOnlyPlainRecords()
			}
		}
	})
}

func (d *duel) expectOnlyPlainRecords() {
	d.Must(stack.EveryPage(d.b.session, d.b.Cells(), func(_ cell.Addr, page *cell.Page) error {
		for _, r := range tree.LeafRecords(page.Body()) {
			if tag := r.Value[0]; tag != 0 {
				return fmt.Errorf("%s is left with tag %d", r.Key, tag)
			}
		}
		return nil
	}))
}
