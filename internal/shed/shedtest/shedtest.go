// Package shedtest has a front-end shed on cue.
package shedtest

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/shed"
)

// ShedAll runs a shedder among fellows that are far quicker, until the test ends. It gets a crowd of busy connections
// that cannot move, so all those that can are asked to leave.
func ShedAll(t testing.TB, s *shed.Shedder) {
	for range 50 {
		s.Open(noAddress, noAddress).Begin(nil)
	}
	run(t, s, fellows{Busy: 100, Rate: 9 << 30, Withheld: 1}) // On a busy machine it must not stand aside as well.
}

// StandAside runs a shedder that gets hardly any processor time, until the test ends. It returns once that stands aside.
func StandAside(t testing.TB, s *shed.Shedder) {
	var ticks shed.Ticks
	s.Ticks = func() shed.Ticks {
		ticks.Stolen += 100
		return ticks
	}
	run(t, s, fellows{})
	for !s.IsAside() {
		time.Sleep(time.Millisecond)
	}
}

func run(t testing.TB, s *shed.Shedder, f fellows) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx, f) })
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
}

var noAddress netip.Addr

// fellows all have one load.
type fellows shed.Load

func (fellows) Tell(shed.Load) {}
func (f fellows) Reports() []shed.Report {
	return slices.Repeat([]shed.Report{{Load: shed.Load(f)}}, 100)
}
