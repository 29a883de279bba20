package flow

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fieldCost is what net/http spends on a header field or a parameter of the
	// query, besides its text. A field can be as short as five bytes.
	fieldCost      = 128
	headerByteCost = fieldCost / 5
	// targetCopies is how often a request's target may be copied, and expanded by
	// escaping, on its way to a signature or into an error message.
	targetCopies = 8
	// usualHeader is the cost of a header that is not worth accounting for.
	usualHeader = 16 << 10
	// readAhead is how much net/http and TLS may have buffered beyond a request.
	readAhead = 32 << 10

	// shortHeader is the longest header that Amazon's S3 accepts. Beyond it, the headers
	// of all strangers together get one read in each longHeaderPause.
	shortHeader     = 8 << 10
	longHeaderPause = 10 * time.Millisecond
	// A header also counts as long once it has more fields than a short one has room
	// for, if each is as short as S3's metadata can be.
	shortHeaderFields = shortHeader / int64(len("x-amz-meta-a:b\r\n"))
	// tlsRecord may have to be read whole before a short header at its start can be parsed.
	tlsRecord = 17 << 10
)

// A ClientConn is what a handler needs of its connection. A Conn is one. A test in
// virtual time, which cannot use sockets, brings its own.
type ClientConn interface {
	Arrived() time.Time
	Answering()
	PeerClosed() bool
	Trust()
	Reset()
}

type connKey struct{}

// MeterHeaders makes a server charge the memory of its requests' headers to their
// connections. The server must speak HTTP/1 only and have its Handler set, and its
// listener should come from Table.Listen, with or without TLS on top.
//
// net/http parses a header as it arrives, before any handler can object. It limits
// the length, but 64 KiB of short fields become over a megabyte.
func MeterHeaders(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		ctx = withSequence(ctx)
		if c := beneathTLS(conn); c != nil {
			ctx = c.Context(ctx)
			c.meter.closed = ctx.Done()
			_, c.meter.secure = conn.(*tls.Conn)
			return context.WithValue(ctx, connKey{}, c)
		}
		if c, ok := conn.(ClientConn); ok {
			return context.WithValue(ctx, connKey{}, c)
		}
		return ctx
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if c := beneathTLS(conn); c != nil {
			c.enter(state)
		}
	}
	// net/http would answer "OPTIONS *" itself, and hold its header unmetered meanwhile.
	server.DisableGeneralOptionsHandler = true
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := ConnOf(r).(*Conn); ok {
			c.endHeader(r)
		}
		next.ServeHTTP(w, r)
	})
}

// ConnOf returns the connection of a request to a server that meters its
// headers, or nil if the connection is not a ClientConn.
func ConnOf(r *http.Request) ClientConn {
	c, _ := r.Context().Value(connKey{}).(ClientConn)
	return c
}

func beneathTLS(conn net.Conn) *Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	c, _ := conn.(*Conn)
	return c
}

func headerCost(r *http.Request) int64 {
	cost := len(r.Method) + len(r.Host) + targetCopies*len(r.RequestURI)
	cost += fieldCost * (len(r.Trailer) + strings.Count(r.URL.RawQuery, "&"))
	for name, values := range r.Header {
		for _, value := range values {
			cost += fieldCost + len(name) + len(value)
		}
	}
	return int64(cost)
}

// A headerMeter counts the bytes that may belong to an unfinished header. It is
// beneath TLS, so it cannot see the header itself, and assumes the worst.
type headerMeter struct {
	phase atomic.Int32
	bytes atomic.Int64
	// carried is how many of the bytes were read before the last answer.
	carried atomic.Int64
	// lines counts those read since the last answer. It means nothing under TLS.
	lines  atomic.Int64
	secure bool
	closed <-chan struct{} // ends with the connection
	// charging keeps an estimate from replacing the exact cost. They can race, because
	// net/http starts a read in the background just before it calls the handler.
	charging sync.Mutex
}

// Between requests, net/http sets one read deadline to wait for a first byte, and
// a second to read the header. Those calls are the only sign that a header has begun
// if its start was buffered along with the request before it.
const (
	notInHeader = iota
	answered
	awaitingHeader
	inHeader
)

func (c *Conn) enter(state http.ConnState) {
	switch state {
	case http.StateNew:
		c.meter.phase.Store(inHeader)
	case http.StateIdle:
		c.meter.phase.Store(answered)
		c.meter.bytes.Store(min(c.meter.bytes.Load(), readAhead))
		c.meter.lines.Store(0)
		c.meter.carried.Store(c.meter.bytes.Load())
		c.hold(0)
	}
}

// SetReadDeadline also tells the meter how far net/http has come.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	if phase := c.meter.phase.Load(); phase == answered || phase == awaitingHeader {
		c.meter.phase.Store(phase + 1)
	}
	return c.Conn.SetReadDeadline(deadline)
}

// Read charges for the part of a header that has been read, before it waits for
// more. So a header that arrives in one piece, as nearly all do, is never charged.
func (c *Conn) Read(p []byte) (int, error) {
	c.estimateHeader()
	if c.isStrangerInLongHeader() && !c.awaitTurn() {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: net.ErrClosed}
	}
	n, err := c.Conn.Read(p)
	c.shareWindow(n)
	c.Shed.CountReceived(n)
	c.meter.bytes.Add(int64(n))
	if c.meter.phase.Load() != notInHeader {
		c.meter.lines.Add(int64(bytes.Count(p[:n], []byte("\n"))))
	}
	return n, err
}

func (c *Conn) isStrangerInLongHeader() bool {
	if c.meter.phase.Load() != inHeader || c.lastUsed.Load() != 0 {
		return false
	}
	length := c.meter.bytes.Load() - c.meter.carried.Load()
	if c.meter.secure {
		return length >= shortHeader+tlsRecord
	}
	return length >= shortHeader || c.meter.lines.Load() > shortHeaderFields
}

// awaitTurn rations the processor time that strangers' long headers can take. It
// returns false if c is closed meanwhile.
//
// 64 KiB of short fields take milliseconds to parse, and Go runs its goroutines in turn.
// With a thousand such headers ready, every step of an honest request, and of the accept
// loop, would wait for all of them. Here they wait at no cost, until they are crowded out.
func (c *Conn) awaitTurn() bool {
	select {
	case c.table.longHeaderTurn <- struct{}{}:
		time.Sleep(longHeaderPause)
		<-c.table.longHeaderTurn
		return true
	case <-c.meter.closed:
		return false
	}
}

// Write charges likewise, for a request that net/http refuses without calling the handler.
func (c *Conn) Write(p []byte) (int, error) {
	c.estimateHeader()
	return c.Conn.Write(p)
}

func (c *Conn) estimateHeader() {
	if c.meter.phase.Load() != inHeader {
		return
	}
	c.meter.charging.Lock()
	defer c.meter.charging.Unlock()
	if c.meter.phase.Load() == inHeader {
		c.hold(headerByteCost * c.meter.bytes.Load())
	}
}

// endHeader replaces the estimate with the true cost, which stands until r has been answered.
func (c *Conn) endHeader(r *http.Request) {
	c.meter.charging.Lock()
	defer c.meter.charging.Unlock()
	c.meter.phase.Store(notInHeader)
	c.hold(max(headerCost(r)-usualHeader, 0))
}
