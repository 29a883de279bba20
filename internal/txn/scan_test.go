package txn_test

import (
	"fmt"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/txn"
	"shoal/test/stack"
)

func TestAScanLooksUpEachTransactionOnce(t *testing.T) {
	play(t, func(s *scene) {
		keys := []string{"b"}
		for i := range 50 {
			keys = append(keys, fmt.Sprint("a", i))
		}
		s.Must(s.a.incrementing(keys...)())
		acked := 1
		for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 }) {
			sleeper, before, seen := pause(s.a.host, s.a.incrementing(keys...)), s.b.host.Stats().Ops, 0
			s.Must(s.b.Scan(s.Context(), []byte("a"), []byte("b"), func(key, value []byte) bool {
				if seen++; numberIn(value) != acked && numberIn(value) != acked+1 {
					s.Errorf("step %d: %s holds %d after %d acks", step, key, numberIn(value), acked)
				}
				return true
			}))
			if ops := s.b.host.Stats().Ops - before; seen != 50 || ops > 50 {
				s.Errorf("step %d: %d Ops for %d records", step, ops, seen)
			}
			s.Must(sleeper.Wake())
			acked++
		}
	})
}

func TestARecordThatNeverRestsCanBeReadBesideAnother(t *testing.T) {
	play(t, func(s *scene) {
		s.Must(s.a.incrementing("a", "b")())
		attempts := 0
		s.Must(s.b.Run(s.Context(), func(tx *txn.Tx) error {
			if attempts++; attempts > 3 {
				s.Fatal("the reader starves")
			}
			tx.Get([]byte("a"))
			tx.Get([]byte("b"))
			tx.Get([]byte("c"))
			return s.a.incrementing("b")()
		}))
	})
}
