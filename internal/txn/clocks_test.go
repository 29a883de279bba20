package txn_test

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// A record was written before the clocks were put back by an hour. Ten minutes later a slow request changes it.
func TestASlowRequestIsServedAfterTheClocksWerePutBack(t *testing.T) {
	openbug.Certain(t, "CORE7", "older than what it would replace")
	for name, step := range map[string]time.Duration{"control: no step": 0, "an hour back": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				writeSlowly := func() error {
					f := join(w)
					time.Sleep(time.Second)
					request := f.NewRequest(txn.Arrival{Arrived: time.Now()})
					time.Sleep(time.Second)
					return f.Run(txn.WithRequest(f.ctx, request), func(tx *txn.Tx) error {
						tx.Put([]byte("key"), number(1))
						return nil
					})
				}
				w.Must(writeSlowly())
				for _, e := range w.Enclosures() {
					e.SkewClock(step)
				}
				time.Sleep(10 * time.Minute)
				w.Must(writeSlowly())
			})
		})
	}
}

func TestARepetitionIsServedAfterTheClocksWerePutBack(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := join(w)
		write := func(arrived time.Time) error {
			return f.Run(txn.WithRequest(f.ctx, f.NewRequest(txn.Arrival{Arrived: arrived})), func(tx *txn.Tx) error {
				tx.Put([]byte("key"), number(1))
				return nil
			})
		}
		w.Must(write(time.Now()))
		for _, e := range w.Enclosures() {
			e.SkewClock(-time.Hour)
		}
		time.Sleep(time.Minute)
		f = join(w)
		time.Sleep(time.Second)

		first := time.Now()
		for range 2 {
			if err := write(first); !errors.Is(err, txn.ErrTooOld) {
				w.Errorf("a request that the stamp may hide a successor of got: %v", err)
			}
			time.Sleep(time.Second)
		}
		w.Must(write(time.Now()))
	})
}

// A front-end that has heard the enclosures only over a slow link gives out times that are ahead. Its link then becomes quick.
func TestWhatFollowsAnAckIsDatedLaterOnEveryFrontEnd(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		other := join(w)
		host := w.NewHost()
		host.Delay(60*time.Millisecond, 0)
		ahead, err := w.StartOn(w.Context(), host, 0)
		w.Must(err)
		time.Sleep(time.Second)
		host.Delay(0, 0)
		if lead := ahead.DB.Now().Sub(other.Now()); lead < 20*time.Millisecond {
			w.Fatalf("the first front-end is only %v ahead", lead)
		}
		request := ahead.DB.NewRequest(txn.Arrival{Arrived: time.Now()})
		w.Must(ahead.DB.Run(txn.WithRequest(w.Context(), request), func(tx *txn.Tx) error {
			tx.Put([]byte("key"), number(1))
			return nil
		}))
		if now := other.Now(); !now.After(request.Latest()) {
			w.Errorf("after the ack of a change that is dated %v, another front-end's time is %v", request.Latest(), now)
		}
	})
}
