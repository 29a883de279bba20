// Package shedtest has a front-end shed on cue.
package shedtest

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"shoal/internal/shed"
)

// ShedAll runs a shedder among fellows that are far quicker, until the test ends. It gets a crowd of busy connections
// that cannot move, so all those that can are asked to leave.
func ShedAll(t testing.TB, s *shed.Shedder) {
	for range 50 {
		s.Open(noAddress, noAddress).Begin(nil)
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx, quickFellows{}) })
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
}

var noAddress netip.Addr

type quickFellows struct{}

func (quickFellows) Tell(shed.Load) {}
func (quickFellows) Reports() []shed.Report {
	return slices.Repeat([]shed.Report{{Load: shed.Load{Busy: 100, Rate: 9 << 30}}}, 100)
}
