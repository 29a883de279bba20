package txn_test

// Each test here fails without one rule. journal/design/simulation.md has the list.

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// A scene has two front-ends, and a leaf for each key that a test uses.
type scene struct {
	*stack.World
	a, b *frontend
}

func play(t *testing.T, script func(*scene)) {
	t.Parallel()
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		s := &scene{w, join(w), join(w)}
		for _, key := range "bcdgmnt" {
			w.Must(s.a.Cut(s.Context(), []byte{byte(key)}))
		}
		script(s)
	})
}

func (s *scene) value(key string) int {
	value, err := s.b.Get(s.Context(), []byte(key))
	s.Must(err)
	return numberIn(value)
}

func (f *frontend) incrementing(keys ...string) func() error {
	return func() error {
		return f.Run(f.ctx, func(tx *txn.Tx) error {
			for _, key := range keys {
				increment(tx, key)
			}
			return nil
		})
	}
}

func TestNobodyWaitsForAPausedTransaction(t *testing.T) {
	play(t, func(s *scene) {
		for step, pause := range stack.EveryPause() {
			sleeper, start := pause(s.a.host, s.a.incrementing("a", "b")), time.Now()
			if s.value("a") != s.value("b") {
				s.Fatalf("step %d: a reader sees half of it", step)
			}
			s.Must(s.b.incrementing("a", "b")())
			if waited := time.Since(start); waited > time.Second {
				s.Fatalf("step %d: waited %v", step, waited)
			}
			s.Must(sleeper.Wake())
			if a, b := s.value("a"), s.value("b"); a != 2*step+2 || b != a {
				s.Fatalf("step %d: the records hold %d and %d", step, a, b)
			}
		}
	})
}

func TestATransactionWhoseOwnerDiedIsWholeOrAbsent(t *testing.T) {
	play(t, func(s *scene) {
		for step, pause := range stack.EveryPause() {
			owner := join(s.World)
			s.Must(owner.incrementing("a", "b")())
			pause(owner.host, func() error {
				defer time.Sleep(5 * time.Millisecond) // its intents are resolved after it returns
				return owner.incrementing("a", "b")()
			})
			owner.host.Kill()
			time.Sleep(8 * time.Second) // until it is evicted
			s.Must(s.b.tidy())
			if a, b := s.value("a"), s.value("b"); a != b {
				s.Fatalf("step %d: the records hold %d and %d", step, a, b)
			}
		}
	})
}

func TestReadingARecordTreatsAnIntentAsAWriterDoes(t *testing.T) {
	play(t, func(s *scene) {
		for paused := range doctors {
			for step, pause := range stack.EveryPause() {
				s.Must(errors.Join(s.a.set(doctors[0], 1), s.a.set(doctors[1], 1)))
				sleeper := pause(s.a.host, func() error { return s.a.toggle(paused) })
				s.Must(s.b.toggle(1 - paused))
				s.Must(sleeper.Wake())
				if s.value(doctors[0])+s.value(doctors[1]) != 1 {
					s.Fatalf("doctor %d, step %d: write skew", paused, step)
				}
			}
		}
	})
}

func TestAFenceStopsWhoeverWatchedTheGateBeforeItShut(t *testing.T) {
	play(t, func(s *scene) {
		for step, pause := range stack.EveryPause() {
			s.Must(s.b.set(gate, 0))
			sleeper := pause(s.a.host, s.a.pass)
			s.Must(s.b.set(gate, 1))
			fenced, err := s.b.fence(turnstile)
			s.Must(errors.Join(err, sleeper.Wake()))
			if s.value(turnstile) != numberIn(fenced) {
				s.Fatalf("step %d: a write passed the fence", step)
			}
		}
	})
}

func (s *scene) setBoth(name, inode string, n int) {
	s.Must(s.b.Run(s.Context(), func(tx *txn.Tx) error {
		put(tx, name, n)
		put(tx, inode, n)
		return nil
	}))
	time.Sleep(10 * time.Millisecond)
}

func (f *frontend) comparing(name, inode string) func() error {
	return func() error {
		return f.Run(f.ctx, func(tx *txn.Tx) error {
			if get(tx, name) != get(tx, inode) {
				return errors.New("a name without its inode")
			}
			return nil
		})
	}
}

// A reader has a name that is new, and a hint from before its inode was made.
// It checks the name, both are removed, and it checks the inode: absent, as in
// the hint. But the name and no inode never held at once.
func TestARecordThatCameAndWentWasNotAbsentThroughout(t *testing.T) {
	play(t, func(s *scene) {
		const name, inode = "a", "b"
		for step, pause := range stack.EveryPause() {
			_, err := s.a.Get(s.Context(), []byte(inode))
			s.Must(err)
			s.setBoth(name, inode, 1)
			_, err = s.a.Get(s.Context(), []byte(name))
			s.Must(err)
			reader := pause(s.a.host, s.a.comparing(name, inode))
			s.setBoth(name, inode, 0)
			if err := reader.Wake(); err != nil {
				s.Fatalf("step %d: %v", step, err)
			}
		}
	})
}

// The same, but the inode's hint is from before a split, and claims both keys.
func TestAHintFromBeforeASplitDoesNotMakeTwoLeavesOne(t *testing.T) {
	for step, pause := range stack.EveryPause() {
		stack.Run(t, clustertest.Options{}, func(w *stack.World) {
			const inode, name = "g", "h"
			s := &scene{w, join(w), join(w)}
			s.Must(errors.Join(s.a.Cut(s.Context(), []byte(inode)), s.a.set("g0", 1)))
			s.Must(errors.Join(s.b.Cut(s.Context(), []byte(name)), s.b.Cut(s.Context(), []byte("e"))))
			s.setBoth(name, inode, 1)
			s.Must(s.a.set("e", 1)) // which renews a's hint of the parent
			reader := pause(s.a.host, s.a.comparing(name, inode))
			s.setBoth(name, inode, 0)
			if err := reader.Wake(); err != nil {
				s.Fatalf("step %d: %v", step, err)
			}
		})
	}
}

// The gate's hint says that its leaf holds the turnstile too. The commit goes to
// the turnstile's true leaf, fails there, and has learned nothing of the gate's.
func TestAStaleHintDoesNotMisleadEveryAttempt(t *testing.T) {
	play(t, func(s *scene) {
		const gate, turnstile = "g", "h"
		_, err := s.a.Get(s.Context(), []byte(gate))
		s.Must(errors.Join(err, s.b.Cut(s.Context(), []byte(turnstile)), s.b.Cut(s.Context(), []byte("e"))))
		time.Sleep(10 * time.Millisecond)
		s.Must(s.a.set("e", 1)) // which renews a's hint of the parent
		attempts := 0
		s.Must(s.a.Run(s.Context(), func(tx *txn.Tx) error {
			if attempts++; attempts > 100 {
				s.Fatal("the transaction makes no progress")
			}
			tx.Watch([]byte(gate), func([]byte) bool { return true })
			increment(tx, turnstile)
			return nil
		}))
	})
}
