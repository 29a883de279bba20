package pool_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/mount/pool"
)

func TestASharedAnswerIsNeverOlderThanItsQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, questions, trips, trip = 300, 3, 10, time.Millisecond
		type answer struct {
			question int
			askedAt  time.Time
		}
		var rounds pool.Rounds[int, answer]
		var calls atomic.Int64
		var all sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 1))
		for caller := range callers {
			question, delay := caller%questions, time.Duration(random.Int64N(int64(trips*trip)))
			all.Go(func() {
				time.Sleep(delay)
				began := time.Now()
				got := rounds.Ask(t.Context(), question, func(context.Context) answer {
					calls.Add(1)
					defer time.Sleep(trip)
					return answer{question, time.Now()}
				})
				if got.question != question || got.askedAt.Before(began) || time.Since(began) > 2*trip {
					t.Errorf("question %d of %v has the answer %v at %v", question, began, got, time.Now())
				}
			})
		}
		all.Wait()
		if calls.Load() > questions*(trips+1) {
			t.Errorf("%d calls were made", calls.Load())
		}
	})
}

func TestACallerThatGivesUpCostsTheOthersOfItsRoundNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds pool.Rounds[int, bool]
		ask := func(ctx context.Context) bool {
			time.Sleep(time.Minute)
			return ctx.Err() == nil
		}
		go rounds.Ask(t.Context(), 0, ask)
		synctest.Wait()
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if rounds.Ask(impatient, 0, ask) {
			t.Error("the caller has not given up")
		}
		if !rounds.Ask(t.Context(), 0, ask) {
			t.Error("the next caller has no answer")
		}
	})
}
