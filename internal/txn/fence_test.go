package txn_test

// Levels of fences, and the fence that shares a CAS with a change.

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"shoal/internal/txn"
	"shoal/test/stack"
)

// level needs more than 32 bits, as a time does.
const level = txn.Level(1 << 60)

func (f *frontend) fenceAt(l txn.Level, key string) error {
	return f.FenceAt(f.ctx, l, []byte(key), []byte(key+"\x00"), func(_, _ []byte) bool { return true })
}

func TestAWriterIgnoresOnlyTheFencesBelowItsLevel(t *testing.T) {
	for name, c := range map[string]struct {
		fences   []txn.Level
		attempts int
	}{
		"below":             {[]txn.Level{level - 1}, 1},
		"at":                {[]txn.Level{level}, 2},
		"at and then below": {[]txn.Level{level, level - 10}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				attempts := 0
				s.Must(s.a.Run(s.Context(), func(tx *txn.Tx) error {
					attempts++
					tx.IgnoreFences([]byte(turnstile), level)
					increment(tx, turnstile)
					for i := 0; attempts == 1 && i < len(c.fences); i++ {
						s.Must(s.b.fenceAt(c.fences[i], turnstile))
					}
					return nil
				}))
				if attempts != c.attempts {
					s.Errorf("it took %d attempts, want %d", attempts, c.attempts)
				}
			})
		})
	}
}

// An abort raises the anchor's barrier by one, which may leave it below the owner's level.
func TestAnOwnerThatIgnoresFencesCanStillBeAborted(t *testing.T) {
	play(t, func(s *scene) {
		s.Must(s.b.fenceAt(level/2, "t"))
		for step, pause := range stack.EveryPause() {
			owner := pause(s.a.host, func() error {
				return s.a.Run(s.Context(), func(tx *txn.Tx) error {
					tx.IgnoreFences([]byte("t"), level)
					increment(tx, "b")
					increment(tx, "t")
					return nil
				})
			})
			s.Must(s.b.incrementing("b")())
			s.Must(owner.Wake())
			if both, one := s.value("b"), s.value("t"); both != 2*step+2 || one != step+1 {
				s.Fatalf("step %d: the records hold %d and %d", step, both, one)
			}
		}
	})
}

// rewriteAndFence adds one to key, and fences up to to.
func (f *frontend) rewriteAndFence(key, to string) error {
	return f.RewriteAndFence(f.ctx, []byte(key), []byte(to), func(old []byte) ([]byte, error) {
		return number(numberIn(old) + 1), nil
	})
}

func TestRewriteAndFenceRefusesARangeBeyondItsLeaf(t *testing.T) {
	play(t, func(s *scene) {
		s.Must(s.b.rewriteAndFence("b", "c"))
		if err := s.b.rewriteAndFence("b", "c0"); !errors.Is(err, txn.ErrApart) {
			s.Errorf("got %v", err)
		}
	})
}

// The barrier does not stop an owner whose anchor is in another leaf.
func TestRewriteAndFenceRefusesARangeWithAnIntent(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		d.Must(d.adding(d.b, intended)())
		owner := d.pauseBefore(committing)
		if err := d.b.rewriteAndFence(intended, "c"); !errors.Is(err, txn.ErrApart) {
			d.Errorf("got %v", err)
		}
		d.Must(owner.Wake())
		d.expect("at the end")
	})
}

// Raising the barrier aborts a claim whose anchor is in the same leaf.
func TestFencesPassAClaimThatTheyAbort(t *testing.T) {
	for name, fence := range map[string]func(*duel) error{
		"unread":       func(d *duel) error { return d.b.FenceUnread(d.Context(), []byte(neighbour), []byte("u")) },
		"with rewrite": func(d *duel) error { d.want[neighbour]++; return d.b.rewriteAndFence(neighbour, "u") },
	} {
		t.Run(name, func(t *testing.T) {
			inBothRegions(t, func(d *duel) {
				time.Sleep(10 * time.Millisecond) // for what earlier calls left running
				d.Must(d.adding(d.a, anchor)())
				attempts := 0
				owner := stack.Interrupt(d.a.host, d.pauseAfterSwaps(committing), func() error {
					return d.a.Run(d.Context(), func(tx *txn.Tx) error {
						attempts++
						tx.HoldWatches()
						tx.Watch([]byte(intended), func([]byte) bool { return true })
						increment(tx, anchor)
						return nil
					})
				})
				attempts = 0
				began := time.Now()
				d.Must(fence(d))
				if took := time.Since(began); !owner.Caught || took > 10*time.Millisecond {
					d.Errorf("the fence took %v, and that it met the claim is %v", took, owner.Caught)
				}
				d.expect("after the fence")
				d.Must(owner.Wake())
				if attempts == 0 {
					d.Error("the claim has committed behind the fence")
				}
				d.want[anchor]++
				d.expect("at the end")
			})
		})
	}
}

func TestAnUnreadFenceAbortsAnOwnerWhoseAnchorIsElsewhere(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		attempts := 0
		time.Sleep(10 * time.Millisecond) // for what earlier calls left running
		owner := stack.Interrupt(d.a.host, d.pauseAfterSwaps(committing), func() error {
			return d.a.Run(d.Context(), func(tx *txn.Tx) error {
				attempts++
				increment(tx, intended)
				increment(tx, anchor)
				return nil
			})
		})
		attempts = 0
		d.Must(d.b.FenceUnread(d.Context(), []byte(intended), []byte("c")))
		d.Must(owner.Wake())
		if !owner.Caught || attempts == 0 {
			d.Error("it has committed behind the fence, or was never stopped")
		}
	})
}

func TestRewriteAndFenceKeepsADecision(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		d.pauseBefore(resolving)
		d.Must(d.b.rewriteAndFence(anchor, "u"))
		d.want[anchor]++
		d.expect("after the rewrite")
	})
}

func TestRewriteAndFenceKeepsStamps(t *testing.T) {
	play(t, func(s *scene) {
		write := func(r *txn.Request) error {
			return s.a.Run(txn.WithRequest(s.Context(), r), func(tx *txn.Tx) error {
				increment(tx, "b")
				return nil
			})
		}
		held := s.a.NewRequest(txn.Arrival{Arrived: time.Now()})
		time.Sleep(txn.Patience)
		s.Must(write(s.a.NewRequest(txn.Arrival{Arrived: time.Now()})))
		s.Must(s.b.rewriteAndFence("b", "c"))
		s.Must(s.a.set("b0", 1)) // which renews a's hint
		if err := write(held); !errors.Is(err, txn.ErrTooOld) {
			s.Errorf("the held request got %v", err)
		}
	})
}

// An intent makes a reader read again, which must not show each watch another value.
func TestTheWatchesOfOneRecordSeeOneValue(t *testing.T) {
	inBothRegions(t, func(d *duel) {
		for step, pause := range stack.EveryPause() {
			owner := d.pauseBefore(committing)
			var seen [2][]byte
			watcher := pause(d.c.host, func() error {
				return d.c.Run(d.Context(), func(tx *txn.Tx) error {
					for i := range seen {
						tx.Watch([]byte(intended), func(value []byte) bool {
							seen[i] = bytes.Clone(value)
							return true
						})
					}
					increment(tx, "c")
					return nil
				})
			})
			d.Must(owner.Wake())
			d.Must(watcher.Wake())
			if !bytes.Equal(seen[0], seen[1]) {
				d.Fatalf("step %d: they saw %d and %d", step, numberIn(seen[0]), numberIn(seen[1]))
			}
		}
	})
}
