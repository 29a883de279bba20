package rpc

import (
	"maps"

	"shoal/internal/nfs/xdr"
)

// A connection's calls are served side by side. But a client may send the writes of one file without waiting for
// each answer, and they must then be taken in their order. Program.StreamOf says which calls form such a stream.
//
// A turn would order them too. But it orders all the calls of a program, and lets none begin before the last has ended.

// A streamPlace places a call in its stream. Both channels are nil for a call that is in none.
type streamPlace struct {
	previous chan struct{} // closed when all the earlier calls have been served; nil if there are none
	served   chan struct{}
}

// joinStream is called by the reader, so in the order of the calls.
func (c *conn) joinStream(s *slot) {
	message := s.Args.Rest()
	if len(message) < largeRequest {
		return
	}
	name := c.server.streamOf(message)
	if name == "" {
		return
	}
	if c.streams == nil {
		c.streams = map[string]chan struct{}{}
	}
	if len(c.streams) >= connCalls {
		maps.DeleteFunc(c.streams, func(_ string, last chan struct{}) bool { return isClosed(last) })
	}
	s.place = streamPlace{previous: c.streams[name], served: make(chan struct{})}
	c.streams[name] = s.place.served
}

func (s *Server) streamOf(message []byte) string {
	var h Header
	args := xdr.NewDecoder(message)
	if h.decode(&args) != nil {
		return ""
	}
	if p := s.program(h.program); p != nil && p.StreamOf != nil {
		return p.StreamOf(h.Procedure, args)
	}
	return ""
}

// AwaitStream returns when the earlier calls of this one's stream have been served.
func (c *Call) AwaitStream() {
	if c.place.previous != nil {
		<-c.place.previous
	}
}

// leaveStream never waits, since the answer to a call that has not waited either is due.
func (c *Call) leaveStream() {
	place := c.place
	c.place = streamPlace{}
	switch {
	case place.served == nil:
	case place.previous == nil || isClosed(place.previous):
		close(place.served)
	default:
		go func() {
			<-place.previous
			close(place.served)
		}()
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
