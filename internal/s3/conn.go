package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"shoal/internal/arrival"
)

// maxSilence bounds how long a client may leave a body, either way, at a standstill.
const maxSilence = time.Minute

// A body that has been left unread for abandonedAfter is read on only if its
// client is still there. Otherwise it would be stored for nothing.
const abandonedAfter = 250 * time.Millisecond

type connKey struct{}

// ConnContext is the http.Server hook that lets the handler date requests. The
// server's listener should come from arrival.Listen, with or without TLS on top.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	if dated, ok := c.(*arrival.Conn); ok {
		return context.WithValue(ctx, connKey{}, dated)
	}
	return ctx
}

// A wire carries the two bodies of an exchange. It counts their bytes, limits
// silence, and dates the request.
type wire struct {
	conn    *arrival.Conn // nil if the listener does not date its connections
	in      io.Reader
	out     http.ResponseWriter
	control http.ResponseController

	arrived        time.Time // when the last byte read so far can have arrived
	lastRead       time.Time // when the last Read began, or else the exchange
	received, sent int64
}

func (w *wire) open(out http.ResponseWriter, r *http.Request) {
	w.conn, _ = r.Context().Value(connKey{}).(*arrival.Conn)
	w.in, w.out, w.control = r.Body, out, *http.NewResponseController(out)
	w.date()
	w.lastRead = w.arrived
	if r.ContentLength != 0 {
		// This bounds net/http's skipping of a body that is left unread.
		w.control.SetReadDeadline(time.Now().Add(maxSilence))
	} else if r.Header["Expect"] != nil {
		// net/http omits this for an empty body. Older versions of botocore then
		// take the answer's status for that of their next request too, and hang.
		out.WriteHeader(http.StatusContinue)
	}
}

func (w *wire) date() {
	if w.conn != nil {
		w.arrived = w.conn.Arrived()
	} else {
		w.arrived = time.Now()
	}
}

// Read reads the request's body, and reports failures as the client should see them.
func (w *wire) Read(p []byte) (int, error) {
	if w.in == http.NoBody {
		return 0, io.EOF
	}
	now := time.Now()
	if now.Sub(w.lastRead) > abandonedAfter && w.conn != nil && w.conn.PeerClosed() {
		return 0, errClientGone
	}
	w.control.SetReadDeadline(now.Add(maxSilence))
	n, err := w.in.Read(p)
	w.lastRead = now
	w.received += int64(n)
	switch {
	case err == nil:
	case err == io.EOF:
		w.in = http.NoBody // net/http now watches the connection: a new deadline would cancel the request
		w.date()
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = errRequestTimeout
	default:
		err = errIncompleteBody
	}
	return n, err
}

// Write writes the response's body.
func (w *wire) Write(p []byte) (int, error) {
	w.control.SetWriteDeadline(time.Now().Add(maxSilence))
	n, err := w.out.Write(p)
	w.sent += int64(n)
	if err != nil {
		return n, errClientGone
	}
	return n, nil
}
