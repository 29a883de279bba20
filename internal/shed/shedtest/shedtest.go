// Package shedtest has a front-end shed on cue.
package shedtest

import (
	"context"
	"net/netip"
	"sync"
	"testing"

	"shoal/internal/shed"
)

// ShedAll runs a shedder among many idle fellows, until the test ends. It keeps two busy connections, so
// ShedAll gives it two that cannot move, and all those that can are asked to leave.
func ShedAll(t testing.TB, s *shed.Shedder) {
	for range 2 {
		s.Open(noAddress, noAddress).Begin(nil)
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx, idleFellows{}) })
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
}

var noAddress netip.Addr

type idleFellows struct{}

func (idleFellows) Tell(shed.Load)         {}
func (idleFellows) Reports() []shed.Report { return make([]shed.Report, 100) }
