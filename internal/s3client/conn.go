package s3client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	readBufferSize  = 4 << 10 // also the longest header line
	maxHeaderSize   = 64 << 10
	maxBufferedBody = 1 << 30
	// pieceSize is small enough for a piece to stay in the processor's cache
	// between the socket and the caller.
	pieceSize = 256 << 10
)

var (
	errMalformed = errors.New("malformed HTTP response")
	pieces       = sync.Pool{New: func() any { return new([pieceSize]byte) }}
)

// conn carries one request at a time.
type conn struct {
	socket    net.Conn
	host      string
	config    *Config
	signer    signer
	reader    *bufio.Reader
	head      []byte // of the request, and then of the response
	reusable  bool
	idleSince time.Time
}

// callerError is a failure of a Stream or a Sink, which no other front-end can cure.
type callerError struct{ error }

func dial(ctx context.Context, endpoint *url.URL, config *Config) (*conn, error) {
	plain := &net.Dialer{Timeout: config.Policy.Timeout}
	connect := plain.DialContext
	if endpoint.Scheme == "https" {
		connect = (&tls.Dialer{NetDialer: plain, Config: config.TLS}).DialContext
	}
	socket, err := connect(ctx, "tcp", net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), endpoint.Scheme)))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	c := &conn{socket: socket, host: endpoint.Host, config: config, signer: signer{config: config}}
	c.reader = bufio.NewReaderSize(c, readBufferSize)
	return c, nil
}

// Read times out only if the server is silent.
func (c *conn) Read(p []byte) (int, error) {
	c.socket.SetReadDeadline(c.config.Policy.Deadline())
	return c.socket.Read(p)
}

func (c *conn) roundTrip(ctx context.Context, req *Request) (resp Response, err error) {
	if ctx.Err() != nil {
		return Response{}, context.Cause(ctx)
	}
	c.reusable = false
	disarm := context.AfterFunc(ctx, func() { c.socket.Close() })
	err = c.send(req)
	if err == nil {
		resp, err = c.receive(req)
	} else if _, lost := errors.AsType[*net.OpError](err); lost && !errors.Is(err, os.ErrDeadlineExceeded) {
		// A server may refuse a request and hang up without reading its body.
		if refusal, failure := c.receive(req); failure == nil && refusal.Status >= http.StatusMultipleChoices {
			resp, err = refusal, nil
		}
		c.reusable = false
	}
	if !disarm() {
		c.reusable = false
		if err != nil {
			return Response{}, context.Cause(ctx)
		}
	}
	if own, ok := err.(callerError); ok {
		return Response{}, own.error
	}
	if err != nil {
		return Response{}, fmt.Errorf("%w: %s: %w", ErrBroken, c.host, err)
	}
	return resp, nil
}

func (c *conn) send(req *Request) error {
	size := int64(len(req.Body))
	var buffer *[pieceSize]byte
	if req.Stream != nil {
		size = req.Stream.Size()
		buffer = pieces.Get().(*[pieceSize]byte)
		defer pieces.Put(buffer)
	}
	c.head = c.signer.appendHead(c.head[:0], c.host, req, time.Now())
	if size > 0 || req.Method == http.MethodPut || req.Method == http.MethodPost {
		c.head = append(strconv.AppendInt(append(c.head, "content-length: "...), size, 10), "\r\n"...)
	}
	c.head = append(c.head, "\r\n"...)

	for head, sent := c.head, int64(0); head != nil || sent < size; head = nil {
		var piece []byte
		if n := min(pieceSize, size-sent); req.Stream == nil {
			piece = req.Body[sent : sent+n]
		} else {
			piece = buffer[:n]
			if got, err := req.Stream.ReadAt(piece, sent); got < len(piece) {
				return callerError{err}
			}
		}
		c.socket.SetWriteDeadline(c.config.Policy.Deadline())
		if _, err := (&net.Buffers{head, piece}).WriteTo(c.socket); err != nil {
			return err
		}
		sent += int64(len(piece))
	}
	return nil
}

func (c *conn) receive(req *Request) (resp Response, err error) {
	for resp.Status < http.StatusOK {
		if resp.header, err = c.readLines(); err != nil {
			return resp, err
		}
		if len(resp.header) < len("HTTP/1.1 200") || !strings.HasPrefix(resp.header, "HTTP/1.") {
			return resp, errMalformed
		}
		if resp.Status, err = strconv.Atoi(resp.header[9:12]); err != nil {
			return resp, errMalformed
		}
	}
	length, err := strconv.ParseUint(resp.Header("content-length"), 10, 63)
	hasLength := err == nil
	keepAlive := !resp.endsConnection()

	switch {
	case req.Method == http.MethodHead || resp.Status == http.StatusNoContent || resp.Status == http.StatusNotModified:
		resp.Size, err = int64(length), nil
	case hasLength:
		err = readBody(&resp, io.LimitReader(c.reader, int64(length)), req.Sink)
		if err == nil && resp.Size < int64(length) {
			err = io.ErrUnexpectedEOF
		}
	case strings.EqualFold(resp.Header("transfer-encoding"), "chunked"):
		if err = readBody(&resp, httputil.NewChunkedReader(c.reader), req.Sink); err == nil {
			_, err = c.readLines() // trailers
		}
	default:
		keepAlive, err = false, readBody(&resp, c.reader, req.Sink)
	}
	c.reusable = keepAlive && err == nil
	return resp, err
}

// readLines reads up to and including an empty line.
func (c *conn) readLines() (string, error) {
	for c.head = c.head[:0]; len(c.head) < maxHeaderSize; {
		line, err := c.reader.ReadSlice('\n')
		if err != nil {
			return "", err
		}
		if len(line) <= len("\r\n") {
			return string(c.head), nil
		}
		c.head = append(c.head, line...)
	}
	return "", errMalformed
}

func readBody(resp *Response, body io.Reader, sink io.WriterAt) error {
	buffer := pieces.Get().(*[pieceSize]byte)
	defer pieces.Put(buffer)
	for {
		n, err := body.Read(buffer[:])
		if sink == nil || resp.Status >= http.StatusMultipleChoices {
			if resp.Body = append(resp.Body, buffer[:n]...); len(resp.Body) > maxBufferedBody {
				return callerError{errors.New("response too large to hold: use a Sink")}
			}
		} else if n > 0 {
			if _, err := sink.WriteAt(buffer[:n], resp.Size); err != nil {
				return callerError{err}
			}
		}
		resp.Size += int64(n)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}
