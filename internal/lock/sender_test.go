package lock_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/lock"
)

// lockOf returns the exclusive lock that a call with an xid means, on a connection.
func lockOf(f *frontend, connection uint64, xid uint32) (l lock.Lock, err error) {
	l = whole(1, host(0), lock.Exclusive)
	l.Owner, err = f.locks.OwnerOf(ctx, l, lock.Origin{Connection: connection, XID: xid, CountsXIDs: true})
	return l, err
}

func (w *world) lockOnNewConnection(f *frontend, xid uint32) lock.Lock {
	l, err := lockOf(f, w.calls.Add(1), xid)
	w.Must(err)
	return l
}

func TestEachSenderKeepsItsOwnOwnersAsItCountsAndReconnects(t *testing.T) {
	const seed = 1
	run(t, seed, func(w *world) {
		random := rand.New(rand.NewPCG(seed, 0))
		frontends := []*frontend{w.start(), w.start()}
		xids := []uint32{1 << 24, 1 << 31, math.MaxUint32 - 5000}
		connections := make([]uint64, len(xids))
		machineOf := map[lock.Owner]int{}
		for range 600 {
			machine := random.IntN(len(xids))
			if connections[machine] == 0 || random.IntN(30) == 0 {
				connections[machine] = w.calls.Add(1)
			}
			xids[machine] += random.Uint32N(2000)
			sentAgain := random.Uint32N(100)
			l, err := lockOf(frontends[connections[machine]%2], connections[machine], xids[machine]-sentAgain)
			w.Must(err)
			if other, isKnown := machineOf[l.Owner]; isKnown && other != machine {
				w.Fatalf("machines %d and %d share an owner", machine, other)
			}
			machineOf[l.Owner] = machine
		}
		if len(machineOf) != len(xids) {
			w.Fatalf("%d machines had %d owners", len(xids), len(machineOf))
		}
	})
}

func TestSendersAreBoundedAndOnlyThoseWithoutLocksAreForgotten(t *testing.T) {
	run(t, 1, func(w *world) {
		const apart, limit = 0x01010101, 80 // far apart in either byte order
		f := w.start().tending()
		w.set(f, w.lockOnNewConnection(f, 0), true)
		for n := uint32(1); n < limit; n++ {
			w.set(f, w.lockOnNewConnection(f, n*apart), false)
		}
		if _, err := lockOf(f, w.calls.Add(1), limit*apart); !errors.Is(err, lock.ErrTooMany) {
			w.Fatalf("a sender too many got %v", err)
		}
		time.Sleep(7 * time.Minute)
		newcomer := w.lockOnNewConnection(f, limit*apart)
		w.set(f, newcomer, false)
		w.set(f, released(w.lockOnNewConnection(f, 1)), true)
		w.set(f, newcomer, true)
		w.wantClean(f)
	})
}
