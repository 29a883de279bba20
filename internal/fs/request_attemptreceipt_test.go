package fs_test

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

var errKeyExists = errors.New("the key exists")

func ifAbsent(current *fs.Object) error {
	if current != nil {
		return errKeyExists
	}
	return nil
}

// putIfAbsent is one attempt of an SDK's call.
func (s *scene) putIfAbsent(key, data string, call, attempt uint64) request {
	return func(f *stack.Frontend, c fs.Caller) error {
		c.OpID, c.Attempt = 0, fs.Attempt{Request: call, Number: attempt, Receipt: call, FencesKey: true}
		if attempt > 1 {
			s.Must(errors.Join(f.VoidEarlierAttempts(s.Context(), c.Attempt, time.Hour), f.FenceKey(s.Context(), bucket, key)))
		}
		return withDraft(f, []byte(data), func(d *fs.Draft) error {
			_, err := f.Put(s.Context(), c, bucket, key, d, fs.Label{}, ifAbsent)
			return err
		})
	}
}

func TestALateRetryIsNotToldThatItHasLost(t *testing.T) {
	const winner, loser, unchanged, newcomer = 1, 2, 3, 4
	play(t, func(s *scene) {
		s.do(s.putIfAbsent("k", "one", winner, 1), s.putIfAbsent("same", "one", unchanged, 1))
		s.expectError(s.putIfAbsent("k", "two", loser, 1)(s.b, s.caller()), errKeyExists)
		time.Sleep(outage)
		s.do(s.put("k", "new"))
		s.sweep()
		s.expectError(s.putIfAbsent("k", "one", winner, 2)(s.b, s.caller()), fs.ErrOutcomeUnknown)
		s.expectError(s.putIfAbsent("k", "two", loser, 2)(s.b, s.caller()), errKeyExists)
		s.do(s.putIfAbsent("same", "one", unchanged, 2), s.putIfAbsent("other", "one", newcomer, 2))
		s.expect("k=new other=one same=one")
		s.expectSound()
	})
}

// The first attempt is paused at each step, and its directory is then replaced by one in which the key is another's.
func TestARetryKnowsWhetherItsFirstAttemptHasWon(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		first := s.interrupt(pause, s.putIfAbsent("d/k", "one", 1, 1), s.caller())
		time.Sleep(patience)
		s.do(s.rename("d", "e"), s.put("d/k", "two"))
		hasWon := s.either(s.putIfAbsent("d/k", "one", 1, 2)(s.b, s.caller()), errKeyExists)
		s.either(first.Wake(), fs.ErrTooOld, errKeyExists)
		if hasWon {
			s.expect("d/ d/k=two e/ e/k=one")
		} else {
			s.expect("d/ d/k=two e/")
		}
	})
}
