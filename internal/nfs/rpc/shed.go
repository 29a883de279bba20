package rpc

import (
	"time"

	"shoal/internal/pace"
	"shoal/internal/shed"
)

// A connection that is shed reads no more, not even the rest of a call. It answers every call that it has read, and
// then closes. So what its client sends again elsewhere has never been served, and nothing is left here to land later.
// No time limit cuts that short, however slowly the client reads: libnfs never recovers from a break in mid-reply.
//
// A native mount has connections to all the front-ends, and chooses among them itself. It would take a close for a failure.

// moveLimit is how long a connection waits for its address to move.
const moveLimit = 5 * time.Second

// ShedIf lets a connection be closed to shed it, if all its calls' credentials satisfy mayClose.
// It must be called before any connection is served.
func (s *Server) ShedIf(mayClose func(*Credential) bool, isBehindBalancer bool) {
	s.mayClose, s.isBehindBalancer = mayClose, isBehindBalancer
}

// noteCaller is shown the head of each call.
func (c *conn) noteCaller(h *Header, credential *Credential) {
	isMount := credential.Mount != 0 || h.verifierFlavour == verifierDates
	c.mustStay = c.mustStay || isMount || c.server.mayClose == nil || !c.server.mayClose(credential)
}

// beginTransfer is for each large call.
func (c *conn) beginTransfer() {
	if c.mustStay {
		c.shed.Begin(nil)
	} else {
		c.shed.Begin(closingExit{c})
	}
}

type closingExit struct{ *conn }

func (e closingExit) Cost() int64 { return int64(e.running.Load()) * MaxPayload }

func (e closingExit) Way() shed.Way {
	if e.server.isBehindBalancer {
		return shed.Reconnects
	}
	return shed.WithAddress
}

func (e closingExit) Leave() {
	e.isShed.Store(true)
	e.stopReading()
}

// awaitMove comes before the close. With no balancer, that would only bring the client back with new calls.
// The move of its address ends the connection.
func (c *conn) awaitMove() {
	if c.isShed.Load() && !c.server.isBehindBalancer {
		pace.Sleep(c.ctx, moveLimit)
	}
}
