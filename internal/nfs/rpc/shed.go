package rpc

import (
	"time"

	"shoal/internal/pace"
)

// A connection that is shed reads no more, not even the rest of a call. It answers every call that it has read, and
// then closes. So what its client sends again elsewhere has never been served, and nothing is left here to land later.

const (
	// shedLimit bounds the wait for those calls, and then for the client to take their answers over a slow link.
	shedLimit = 30 * time.Second
	// moveLimit is how long a connection waits for its address to move.
	moveLimit = 5 * time.Second
)

// ShedIf lets connections be shed whose calls' credentials satisfy mayMove. It must be called before any connection is served.
func (s *Server) ShedIf(mayMove func(*Credential) bool, isBehindBalancer bool) {
	s.mayMove, s.isBehindBalancer = mayMove, isBehindBalancer
}

// awaitMove comes before the close. With no balancer, that would only bring the client back with new calls.
// The move of its address ends the connection.
func (c *conn) awaitMove() {
	if c.shed.IsLeaving() && !c.server.isBehindBalancer {
		pace.Sleep(c.ctx, moveLimit)
	}
}

// An exit is the shed.Exit of a connection.
type exit struct{ *conn }

func (e exit) Cost() int64 { return int64(e.running.Load()) * MaxPayload }

func (e exit) Leave() {
	e.stopReading()
	time.AfterFunc(shedLimit, func() { e.drop(ErrReconnect) })
}

// noteCaller is shown the head of each call. One that may not move keeps its connection here for good.
func (c *conn) noteCaller(credential *Credential) {
	if c.server.mayMove == nil || !c.server.mayMove(credential) {
		c.mustStay = true
	}
}

// beginTransfer is for each large call.
func (c *conn) beginTransfer() {
	if c.mustStay || c.server.mayMove == nil {
		c.shed.Begin(nil)
	} else {
		c.shed.Begin(exit{c})
	}
}
