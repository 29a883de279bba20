// Package rpc serves ONC RPC (RFC 5531) over TCP, in bounded memory.
//
// Each connection has one goroutine, which reads. Before it reads a call it pays
// for all that the call will hold: the request, the reply, a worker's stack. So an
// admitted call never waits for memory, and a server that is behind pushes back
// by not reading. A worker serves the call and writes the reply itself, along
// with any others that are ready by then.
package rpc

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

// drainLimit is how long Drain waits for calls that are stuck.
const drainLimit = 10 * time.Second

// A Server serves some programs on any number of connections.
type Server struct {
	programs []Program
	logger   *slog.Logger
	memory   *memory
	workers  workers

	mu       sync.Mutex
	conns    map[*conn]struct{}
	draining bool
	serving  sync.WaitGroup
}

// NewServer returns a server whose calls share budget bytes of memory, apart
// from one small call on each connection. The budget must be at least MinBudget.
func NewServer(logger *slog.Logger, budget int64, programs ...Program) *Server {
	s := &Server{programs: programs, logger: logger, conns: map[*conn]struct{}{}}
	s.memory = newMemory(budget, s.connections)
	return s
}

// ServeConn serves a connection until it fails, ctx ends or the server is
// drained. It closes the connection, and returns when none of its calls runs.
func (s *Server) ServeConn(ctx context.Context, socket net.Conn) {
	c := newConn(ctx, s, socket)
	defer c.drop(nil)
	defer socket.Close()
	if s.enter(c) {
		defer s.leave(c)
		c.serve()
	}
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
