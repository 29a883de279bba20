package txn_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// A lag is how long a front-end's messages are held up on their way out, and on their way back.
type lag struct{ out, back time.Duration }

var lags = map[string]lag{
	"slow to send": {out: 60 * time.Millisecond},
	"slow to hear": {back: 60 * time.Millisecond},
	"slow at both": {out: 30 * time.Millisecond, back: 30 * time.Millisecond},
}

// withStarvedFrontend runs test with a front-end that has only had slow answers about the time.
// Its messages are prompt from then on.
func withStarvedFrontend(t *testing.T, test func(w *stack.World, starved, prompt *frontend)) {
	for name, lag := range lags {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				prompt := join(w)
				host := w.NewHost()
				host.Delay(lag.out, lag.back)
				session, err := w.JoinFrom(w.Context(), w.T, host, cluster.Options{})
				w.Must(err)
				starved, err := open(session)
				w.Must(err)
				w.Must(starved.put(starved.receive())) // It learns the tree.
				if doubt := session.ClockDoubt(); doubt < 25*time.Millisecond {
					w.Fatalf("the time is in doubt by only %v", doubt)
				}
				host.Delay(0, 0)
				test(w, starved, prompt)
			})
		})
	}
}

// receive returns the context of a request that arrives now.
func (f *frontend) receive() context.Context {
	return txn.WithRequest(f.ctx, f.NewRequest(txn.Arrival{Arrived: time.Now(), Received: time.Now()}))
}

func (f *frontend) put(ctx context.Context) error {
	return f.Run(ctx, func(tx *txn.Tx) error {
		tx.Put([]byte("key"), number(1))
		return nil
	})
}

func TestAStarvedFrontendKeepsItsOwnRequestsInOrder(t *testing.T) {
	for _, isCorrected := range []bool{false, true} {
		withStarvedFrontend(t, func(w *stack.World, starved, _ *frontend) {
			held := starved.receive()
			time.Sleep(10 * time.Microsecond)
			if isCorrected {
				w.Must(starved.session.CheckClock(w.Context(), time.Now()))
			}
			w.Must(starved.put(starved.receive()))
			if err := starved.put(held); !errors.Is(err, txn.ErrTooOld) {
				w.Errorf("the earlier request got %v; the clock was corrected in between: %t", err, isCorrected)
			}
		})
	}
}

func TestAStarvedFrontendOvertakesWhatAnotherHolds(t *testing.T) {
	withStarvedFrontend(t, func(w *stack.World, starved, prompt *frontend) {
		held := prompt.receive()
		time.Sleep(time.Millisecond)
		w.Must(starved.put(starved.receive()))
		if err := prompt.put(held); !errors.Is(err, txn.ErrTooOld) {
			w.Errorf("the earlier request got %v", err)
		}
	})
}

func TestAClientOfAStarvedFrontendIsNotRefusedForItsLastRequest(t *testing.T) {
	withStarvedFrontend(t, func(w *stack.World, starved, prompt *frontend) {
		for range 50 {
			w.Must(starved.put(starved.receive()))
			w.Must(prompt.put(prompt.receive()))
		}
	})
}
