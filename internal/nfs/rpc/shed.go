package rpc

import (
	"cmp"
	"context"
	"errors"
	"time"

	"shoal/internal/flow"
	"shoal/internal/pace"
	"shoal/internal/shed"
)

// A connection that is shed takes no more large calls: it reads past them, so that the small ones behind need not wait.
// It drops the large reads that it has not begun to answer, since those change nothing. Once its other large calls have
// been answered it reads no more, answers the small ones, and closes.
// So a change that its client sends again elsewhere has never been served, and nothing is left here to land later.
// No time limit cuts that short, however slowly the client reads: libnfs never recovers from a break in mid-reply.
//
// A native mount has connections to all the front-ends, and chooses among them itself. It would take a close for a failure.

const (
	// moveLimit is how long a connection waits for its address to move.
	moveLimit = 5 * time.Second
	// maxSkipped bounds the large calls that a client sends in vain.
	maxSkipped = connBytes / MaxPayload
)

var errSkipped = errors.New("the call is left for another front-end")

// Shedding says what a server's clients can bear. Each test must hold for all the credentials of a connection.
type Shedding struct {
	// MayClose lets the connection be closed between replies.
	MayClose func(*Credential) bool
	// SurvivesMove lets it be reset at any moment.
	SurvivesMove func(*Credential) bool
	// IsBehindBalancer says that its client's next connection may reach another front-end.
	IsBehindBalancer bool
}

// Shed lets connections be shed. It must be called before any is served.
func (s *Server) Shed(how Shedding) { s.shedding = &how }

// noteCaller is shown the head of each call.
func (c *conn) noteCaller(h *Header, credential *Credential) {
	how := c.server.shedding
	if how == nil {
		return
	}
	isMount := credential.Mount != 0 || h.verifierFlavour == verifierDates
	c.mustStay = c.mustStay || isMount || !how.MayClose(credential)
	if h.flavour != authNone && c.listed != nil {
		c.isFragile = c.isFragile || !how.SurvivesMove(credential)
		c.listed.SetSurvivesMove(!c.isFragile)
	}
	if how.IsBehindBalancer && !c.mustStay && c.shed.IsUnwelcome() {
		c.shed.Dismiss()
		closingExit{c}.Leave()
	}
}

// beginTransfer is for each large call.
func (c *conn) beginTransfer() { c.shed.Begin(c.exit()) }

// exit is nil for a connection that cannot leave. With no balancer, a fragile one keeps its address here.
func (c *conn) exit() shed.Exit {
	if how := c.server.shedding; how == nil || c.mustStay || c.isFragile && !how.IsBehindBalancer {
		return nil
	}
	return closingExit{c}
}

type closingExit struct{ *conn }

func (e closingExit) Cost() int64 { return int64(e.running.Load()) * MaxPayload }

func (e closingExit) Way() shed.Way {
	if e.server.shedding.IsBehindBalancer {
		return shed.Reconnects
	}
	return shed.WithAddress
}

func (e closingExit) Leave() {
	e.stopKeeping()
	e.stopIfDrained()
}

func (c *conn) prepareToBeShed() {
	keeping, stopKeeping := context.WithCancelCause(c.ctx)
	admitting, stopAdmitting := context.WithCancel(c.reading)
	c.keeping, c.admitting = keeping, admitting
	c.stopKeeping = func() {
		stopKeeping(errSkipped)
		stopAdmitting()
	}
}

func (c *conn) isShed() bool { return c.keeping.Err() != nil && context.Cause(c.keeping) == errSkipped }

func (c *conn) stopIfDrained() {
	if c.isShed() && c.largeCalls.Load() == 0 {
		c.stopReading()
	}
}

// skip reads past the rest of a large call.
func (c *conn) skip(record *recordReader) error {
	if record.left >= largeRequest || !record.last {
		c.skipped++
	}
	if c.skipped > maxSkipped {
		c.stopReading()
		return c.reading.Err()
	}
	return cmp.Or(record.discard(), errSkipped)
}

// take reports whether a call that has been read is to be served.
// It counts the call first, so that the connection cannot be found drained in between.
func (c *conn) take(s *slot) bool {
	if s.isOwed = s.share != flow.LargeReplies; s.isOwed {
		c.owed.Add(1)
	}
	if s.share == flow.LargeCalls {
		c.largeCalls.Add(1)
	}
	return s.share == flow.Short || !c.isShed()
}

// settle undoes take, if that was called.
func (c *conn) settle(s *slot) {
	if !s.isOwed {
		return
	}
	s.isOwed = false
	if s.share == flow.LargeCalls {
		c.largeCalls.Add(-1)
		c.stopIfDrained()
	}
	c.owed.Done()
}

// contextOf returns that in which a call is served.
func (c *conn) contextOf(s *slot) context.Context {
	if s.share == flow.LargeReplies {
		return c.keeping
	}
	return c.ctx
}

// drops reports whether a call is to get no answer.
func (c *conn) drops(s *slot) bool { return s.share == flow.LargeReplies && c.isShed() }

// closeAheadOfReads lets the client go as soon as it has had all its answers. A read that has been
// dropped may take seconds to end, since it waits for the bytes that it has asked the enclosures for.
//
// With no balancer, a close would only bring the client back with new calls. The move of its address ends the connection.
func (c *conn) closeAheadOfReads() {
	c.owed.Wait()
	if !c.server.shedding.IsBehindBalancer {
		pace.Sleep(c.ctx, moveLimit)
	}
	c.writing.Lock() // A large reply may have begun before the connection was shed.
	defer c.writing.Unlock()
	if half, ok := c.socket.(interface{ CloseWrite() error }); ok {
		half.CloseWrite() // If that fails, so does linger's.
	}
}
