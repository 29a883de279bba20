package txn_test

// Each test here fails without one rule of the commit across leaves.
// journal/design/simulation.md has the list.

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/fabric"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// The swaps of an owner that meets nobody, in order.
const (
	placing = iota
	committing
	resolving
	forgetting
)

// pauseBefore starts the owner's transaction, and pauses it before one of its swaps.
func (d *duel) pauseBefore(swap int) *stack.Sleeper {
	time.Sleep(10 * time.Millisecond) // for what earlier calls left running
	owner := stack.Interrupt(d.a.host, d.pauseAfterSwaps(swap), d.owning())
	if !owner.Caught {
		d.Fatalf("the owner made no swap %d", swap)
	}
	return owner
}

func (d *duel) raiseAnchorsBarrier() {
	_, err := d.b.fence(neighbour)
	d.Must(err)
}

func TestAnAbortedOwnerCannotCommit(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		owner := d.pauseBefore(committing)
		d.Must(d.adding(d.c, intended)())
		d.Must(owner.Wake())
		d.expect("at the end")
	})
}

func TestNobodyWaitsForAnOwnerWhoseBarrierHasBeenRaised(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		owner := d.pauseBefore(committing)
		d.raiseAnchorsBarrier()
		woken := time.AfterFunc(40*time.Millisecond, d.a.host.Resume)
		d.Must(d.adding(d.c, intended)())
		if !woken.Stop() {
			d.Error("a writer waited for an owner that could not commit")
		}
		d.Must(owner.Wake())
		d.expect("at the end")
	})
}

func TestADecisionStandsThoughTheBarrierIsRaisedLater(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		d.pauseBefore(resolving)
		d.raiseAnchorsBarrier()
		d.expect("after the fence")
	})
}

func TestAnotherTransactionsDecisionCommitsNothing(t *testing.T) {
	t.Parallel()
	playDuel(t, true, func(d *duel) { // The first transaction has left its decision.
		before := d.value(intended)
		d.pauseBefore(committing)
		if d.value(intended) != before {
			d.Error("an intent reads as committed")
		}
	})
}

func TestAnAnchorThatIsOnlyReadGetsTheDecisionToo(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		for step, pause := range stack.EveryPause() {
			d.want[intended]++
			acked := make(chan struct{})
			owner := pause(d.a.host, func() error {
				defer time.Sleep(5 * time.Millisecond)
				defer close(acked)
				return d.a.Run(d.Context(), func(tx *txn.Tx) error {
					increment(tx, intended)
					get(tx, anchor)
					return nil
				})
			})
			select {
			case <-acked:
				d.expect(fmt.Sprint("step ", step))
			default:
			}
			d.Must(owner.Wake())
		}
	})
}

// A transaction that has been forgotten looks pending, or after a fence, aborted.
func TestAReaderThatFindsNoDecisionReadsAgain(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		for _, fenced := range []bool{false, true} {
			for step, pause := range stack.EveryPause() {
				_, err := d.a.Get(d.Context(), []byte(anchor)) // so that its first attempt commits
				d.Must(err)
				owner := d.pauseBefore(resolving)
				reader := pause(d.c.host, d.reading(intended, anchor))
				d.Must(errors.Join(owner.Wake(), d.tidying(d.b)()))
				d.expectOnlyPlainRecords()
				if fenced {
					d.raiseAnchorsBarrier()
				}
				if err := reader.Wake(); err != nil {
					d.Fatalf("fenced %v, step %d: %v", fenced, step, err)
				}
			}
		}
	})
}

func TestAnAbortThatComesTooLateFindsTheDecision(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		owner := d.pauseBefore(committing)
		beforeRaising := d.c.host.PauseBefore(func(_ int, op *fabric.Op) bool { return isWrite(op) })
		aborter := stack.Interrupt(d.c.host, beforeRaising, d.adding(d.c, intended))
		d.allowOneSwap()
		if d.acked.Load() != 2 {
			d.Fatal("the owner did not commit")
		}
		d.Must(errors.Join(aborter.Wake(), owner.Wake()))
		d.expect("at the end")
	})
}

func TestAWriterStopsWaitingOnceTheIntentHasGone(t *testing.T) {
	t.Parallel()
	playDuel(t, false, func(d *duel) {
		d.pauseBefore(committing)
		time.AfterFunc(14*time.Millisecond, d.a.host.Resume) // It is done between two polls.
		start := time.Now()
		d.Must(d.adding(d.c, intended)())
		if waited := time.Since(start); waited > 40*time.Millisecond {
			d.Errorf("waited %v for a transaction that had been forgotten", waited)
		}
	})
}

func TestASessionDoesNotReadItsOwnIntentsBeforeTheyCommit(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		refusal := errors.New("refused")
		err := d.a.Run(d.Context(), func(tx *txn.Tx) error {
			increment(tx, intended)
			tx.Edit([]byte(anchor), func([]byte) ([]byte, error) {
				if value, err := d.a.Get(d.Context(), []byte(intended)); err != nil || numberIn(value) != d.want[intended] {
					d.Errorf("got %d, %v", numberIn(value), err)
				}
				return nil, refusal
			})
			return nil
		})
		if !errors.Is(err, refusal) {
			d.Errorf("got %v", err)
		}
		d.expect("after the refusal")
	})
}

func TestAWriterCarriesOutADecisionBeforeItWritesOverIt(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		d.pauseBefore(resolving)
		d.value(anchor) // which leaves a hint that shows the decision
		d.Must(d.adding(d.b, anchor)())
		d.expect("after the write")
	})
}

func TestAWriterDoesNotWriteOverADecisionThatItsHintLacked(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		d.value(anchor)
		d.pauseBefore(resolving)
		d.Must(d.adding(d.b, anchor)())
		d.expect("after the write")
	})
}

func TestADecisionIsCarriedOutInEveryLeaf(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		for step, pause := range stack.PausesAt(isWrite) {
			owner := pause(d.a.host, func() error {
				defer time.Sleep(5 * time.Millisecond)
				return d.a.incrementing("b0", "c0", "t2")()
			})
			d.Must(d.tidying(d.b)())
			if last := d.value("t2"); d.value("b0") != last || d.value("c0") != last {
				d.Fatalf("step %d: only some of it happened", step)
			}
			d.Must(owner.Wake())
		}
	})
}

func TestTidyCarriesOutADecisionBeforeItForgetsIt(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		d.pauseBefore(resolving)
		d.Must(d.tidying(d.b)())
		d.expect("after Tidy")
		d.expectOnlyPlainRecords()
	})
}

// Tidy has read one decision, and by the time that it wakes there is another.
func TestALateTidyTouchesNoOtherTransaction(t *testing.T) {
	t.Parallel()
	playDuel(t, true, func(d *duel) {
		for _, swap := range []int{committing, resolving} {
			for step, pause := range stack.EveryPause() {
				tidy := pause(d.c.host, d.tidying(d.c))
				owner := d.pauseBefore(swap)
				d.Must(tidy.Wake())
				if d.value(intended) != d.value(anchor) {
					d.Fatalf("swap %d, step %d: half of it happened", swap, step)
				}
				d.Must(owner.Wake())
			}
		}
	})
}

func TestAnOwnerForgetsItsDecisionUnlessTheLeafIsShared(t *testing.T) {
	t.Parallel()
	playDuel(t, false, func(d *duel) {
		d.Must(d.pauseBefore(forgetting).Wake())
		time.Sleep(10 * time.Millisecond)
		d.expectOnlyPlainRecords()
	})
}

func TestASessionKeepsItsOwnDecisionUntilItsIntentsAreResolved(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		// Hold up the resolving, by holding up the next round of the intent's leaf.
		release := make(chan struct{})
		d.Must(d.a.Run(d.Context(), func(tx *txn.Tx) error {
			increment(tx, anchor)
			tx.Edit([]byte(intended), func([]byte) ([]byte, error) {
				go d.a.holdLeafOf(intended+"0", release)
				return number(2), nil
			})
			return nil
		}))
		time.Sleep(10 * time.Millisecond)
		overwritten := make(chan error)
		go func() { overwritten <- d.a.incrementing("c", anchor)() }()
		time.Sleep(10 * time.Millisecond)
		if d.value(intended) != 2 {
			d.Error("an acked commit reads as if it had not happened")
		}
		close(release)
		d.Must(<-overwritten)
	})
}

// holdLeafOf keeps the session's other changes to a leaf waiting, with an edit that blocks.
func (f *frontend) holdLeafOf(key string, release <-chan struct{}) {
	_ = f.Run(f.ctx, func(tx *txn.Tx) error {
		tx.Edit([]byte(key), func(old []byte) ([]byte, error) {
			<-release
			return old, nil
		})
		return nil
	})
}

// flipPage spoils every copy of a page, or mends them if it has spoiled them.
func (s *scene) flipPage(a cell.Addr) {
	m := s.b.session.Map()
	for _, member := range m.Groups[a.Group()].Members {
		at := m.Layout.SlabOffset(member.Slab) + int64(uint32(a))*cell.Size + cell.Size/2
		s.Drive(m, member.Drive).Flip(fabric.Fast, at)
	}
}

func TestADecisionIsKeptIfItsIntentsCannotBeResolved(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		addr := d.cellsOf(intended)[0]
		owner := d.pauseBefore(committing)
		d.Must(d.adding(d.b, intended+"0")()) // The owner must read the leaf again.
		d.flipPage(addr)
		d.Must(owner.Wake())
		time.Sleep(time.Second)
		for _, f := range []*frontend{d.a, d.c} {
			if err := f.incrementing(anchor)(); !errors.Is(err, txn.ErrDamaged) {
				d.Errorf("a write over the decision gives %v", err)
			}
		}
		d.flipPage(addr)
		d.expect("once the leaf is back")
	})
}

func TestTheLargestRecordsCommitAcrossLeaves(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		short, long := "c"+strings.Repeat("x", 63), "w"+strings.Repeat("x", txn.MaxKey-1)
		for _, fill := range []string{"1", "2"} {
			d.Must(d.a.Run(d.Context(), func(tx *txn.Tx) error {
				tx.Put([]byte(short), []byte(strings.Repeat(fill, txn.MaxValue)))
				tx.Put([]byte(long), []byte(strings.Repeat(fill, txn.MaxValue)))
				return nil
			}))
		}
	})
}

// The anchor changes more often than the other leaf can be swapped, as when that
// leaf is on a slow drive. It has then changed whenever its turn comes.
func TestASlowTransactionGetsPastABusyAnchor(t *testing.T) {
	play(t, func(s *scene) {
		done := make(chan error, 1)
		go func() {
			done <- s.a.Run(s.Context(), func(tx *txn.Tx) error {
				put(tx, "t", get(tx, "t")+1)
				tx.Edit([]byte("a"), func([]byte) ([]byte, error) {
					time.Sleep(10 * time.Millisecond)
					return number(1), nil
				})
				return nil
			})
		}()
		for start := time.Now(); len(done) == 0; time.Sleep(4 * time.Millisecond) {
			if time.Since(start) > time.Second {
				s.Error("the transaction starves")
				break
			}
			s.Must(s.b.incrementing("t")())
		}
		s.Must(<-done)
	})
}

func TestSalvageCarriesOnPastAnIntentWhoseAnchorIsLost(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		d.Must(d.adding(d.b, "c")())
		d.pauseBefore(committing)
		d.flipPage(d.anchorCell)
		var seen, lost []string
		d.Must(d.c.Salvage(d.Context(), []byte("a"), []byte("d"), func(key, _ []byte) bool {
			seen = append(seen, string(key))
			return true
		}, func(from []byte, _ error) { lost = append(lost, string(from)) }))
		if fmt.Sprint(seen, lost) != "[c] [b]" {
			d.Errorf("saw %v, and lost %v", seen, lost)
		}
	})
}

func TestAJudgeSeesWhatAnIntentWouldWrite(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		owner := d.pauseBefore(committing)
		intent, err := d.b.ShownToJudge(d.b.ctx, []byte(intended))
		d.Must(errors.Join(err, owner.Wake()))
		written, err := d.b.Get(d.b.ctx, []byte(intended))
		if d.Must(err); !bytes.Equal(intent, written) {
			d.Errorf("it saw %q, and the commit wrote %q", intent, written)
		}
	})
}
