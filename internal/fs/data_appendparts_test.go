package fs

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/txn"
)

func TestAnAppendsTurnIsKeptWhileALimitMayHoldItsNextPart(t *testing.T) {
	for name, c := range map[string]struct {
		heldFor, gap time.Duration
		isKept       bool
	}{
		"not held":       {0, 2 * keptTurnLimit, false},
		"held":           {time.Hour, time.Minute, true},
		"no longer held": {time.Minute / 2, time.Minute, false},
		"too old":        {time.Hour, 2 * txn.StampLifetime, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var turns keptTurns
			var hasEnded atomic.Bool
			began := time.Now()
			turns.keep(1, Caller{Mount: 7, IsHeldBack: func() bool { return time.Since(began) < c.heldFor }}, func() { hasEnded.Store(true) })
			time.Sleep(c.gap + time.Second)
			if isKept := turns.resume(1, 7) != nil; isKept != c.isKept || hasEnded.Load() == isKept {
				t.Errorf("%s: the turn is kept: %t, and has ended: %t", name, isKept, hasEnded.Load())
			}
		})
	}
}
