// Package rpc serves ONC RPC (RFC 5531) over TCP, in bounded memory.
//
// Each connection has one goroutine, which reads. Before it reads a call it pays
// for all that the call will hold: the request, the reply, a worker's stack. So an
// admitted call never waits for memory, and a server that is behind pushes back
// by not reading. A worker serves the call and writes the reply itself, along
// with any others that are ready by then.
//
// Until a call has shown that its client has rights, a connection is a stranger's:
// it gets one small call at a time, and nothing from the budget.
package rpc

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"shoal/internal/flow"
)

// drainLimit is how long Drain waits for calls that are stuck.
const drainLimit = 10 * time.Second

// A Server serves some programs on any number of connections.
type Server struct {
	programs  []Program
	logger    *slog.Logger
	budget    *flow.Budget
	workers   workers
	now       func() time.Time // the cluster's clock, or nil
	balancers []netip.Prefix
	shedding  *Shedding // or nil

	mu       sync.Mutex
	conns    map[*conn]struct{}
	draining bool
	serving  sync.WaitGroup
}

// NewServer returns a server whose calls are paid for from budget, apart from one
// small call on each connection.
func NewServer(logger *slog.Logger, budget *flow.Budget, programs ...Program) *Server {
	return &Server{programs: programs, logger: flow.Throttle(logger), budget: budget, conns: map[*conn]struct{}{}}
}

// ServeConn serves a connection until it fails, ctx ends or the server is
// drained. It closes the connection, and returns when none of its calls runs.
//
// It reports whether the client has shown that it had every reply, by hanging up after ErrReconnect.
// A hang-up after Drain or shedding does not count: it may be that of a proxy which has lost its client.
func (s *Server) ServeConn(ctx context.Context, socket net.Conn) (isHeard bool) {
	c := newConn(ctx, s, socket)
	defer c.drop(nil)
	defer socket.Close()
	if s.enter(c) {
		defer s.leave(c)
		c.serve()
	}
	return c.isHeard && !s.isDraining() && !c.isShed()
}

func (s *Server) isDraining() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.draining
}

// Drain stops reading calls, answers those that have been read, and returns
// when every connection is closed. Later connections are closed at once.
func (s *Server) Drain() {
	s.mu.Lock()
	s.draining = true
	s.mu.Unlock()
	for _, c := range s.connections() {
		c.stopReading()
	}
	giveUp := time.AfterFunc(drainLimit, func() {
		for _, c := range s.connections() {
			c.drop(context.DeadlineExceeded)
		}
	})
	defer giveUp.Stop()
	s.serving.Wait()
}

func (s *Server) enter(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining {
		return false
	}
	s.conns[c] = struct{}{}
	s.serving.Add(1)
	connections.Inc()
	return true
}

func (s *Server) leave(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	if len(s.conns) == 0 {
		s.workers.dismiss()
	}
	connections.Dec()
	s.serving.Done()
}

func (s *Server) connections() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.conns))
}
