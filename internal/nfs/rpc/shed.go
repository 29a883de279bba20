package rpc

import (
	"encoding/binary"
	"time"

	"shoal/internal/pace"
	"shoal/internal/shed"
)

// A connection that is shed reads no more, not even the rest of a call. It answers every call that it has read, and
// then closes. So what its client sends again elsewhere has never been served, and nothing is left here to land later.
// No time limit cuts that short, however slowly the client reads: libnfs never recovers from a break in mid-reply.
//
// A native mount has connections to all the front-ends, and takes a close for a failure. It is only advised to leave.

const (
	// moveLimit is how long a connection waits for its address to move.
	moveLimit = 5 * time.Second

	// verifierLeave is the flavour of the verifier in a reply that bears that advice. Earlier mounts ignore it.
	verifierLeave = 0x53484731 // "SHG1"
)

// ShedIf lets a connection be closed to shed it, if all its calls' credentials satisfy mayClose.
// It must be called before any connection is served.
func (s *Server) ShedIf(mayClose func(*Credential) bool, isBehindBalancer bool) {
	s.mayClose, s.isBehindBalancer = mayClose, isBehindBalancer
}

// noteCaller is shown the head of each call.
func (c *conn) noteCaller(h *Header, credential *Credential) {
	c.isMount = c.isMount || credential.Mount != 0 || h.verifierFlavour == verifierDates
	c.mustStay = c.mustStay || c.server.mayClose == nil || !c.server.mayClose(credential)
}

// beginTransfer is for each large call.
func (c *conn) beginTransfer() {
	switch {
	case c.isMount:
		c.shed.Begin(adviceExit{c})
	case c.mustStay:
		c.shed.Begin(nil)
	default:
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

type adviceExit struct{ *conn }

func (e adviceExit) Cost() int64   { return 0 }
func (e adviceExit) Way() shed.Way { return shed.Chooses }
func (e adviceExit) Leave()        { e.owesAdvice.Store(true) }

// advise changes the flavour of a finished reply's verifier, if advice is owed. That reply then tells no time.
func (c *conn) advise(call *Call) {
	const statusAt, flavourAt = markSize + 8, markSize + 12
	if c.owesAdvice.Load() && binary.BigEndian.Uint32(call.Reply[statusAt:]) == accepted && c.owesAdvice.Swap(false) {
		binary.BigEndian.PutUint32(call.Reply[flavourAt:], verifierLeave)
	}
}
