// Package s3client is a path-style S3 client for benchmarks and tests.
//
// It writes HTTP/1.1 directly on persistent connections, in the caller's
// goroutine, so that a load generator costs less than the server it measures.
// With the zero failover.Policy it sends each request exactly once.
package s3client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/failover"
)

// maxIdleTime is below the time after which servers commonly close a connection.
const maxIdleTime = 25 * time.Second

// ErrBroken wraps the failure of a connection. The request's outcome is unknown.
var ErrBroken = errors.New("connection broken")

// Config says where a Client sends requests, and as whom.
type Config struct {
	// Endpoints are URLs such as http://127.0.0.1:9000. A Client stays with
	// the first until that fails or ends a connection, then moves to the next.
	// If Policy has a balancer, that chooses instead, and the other connections stay where they are.
	Endpoints                    []string
	AccessKey, SecretKey, Region string
	Policy                       failover.Policy
	// SignPayload makes signatures cover Request.Body.
	SignPayload bool
	TLS         *tls.Config // for https endpoints; nil for the defaults
}

// Field is a header or a query parameter. Headers' names are in lower case.
type Field struct{ Name, Value string }

// Request is any S3 request. Its buffers are the caller's again once Do returns.
type Request struct {
	Method, Bucket, Key string
	Query, Header       []Field
	Body                []byte
	// Stream, if set, is sent in place of Body, a piece at a time.
	Stream *io.SectionReader
	// Sink, if set, receives a successful response's body, a piece at a time.
	// A repeated attempt starts again at offset zero.
	Sink io.WriterAt
	// NumbersAttempts sends the headers by which the AWS SDKs tell their attempts apart.
	NumbersAttempts bool
}

// Response is a successful answer.
type Response struct {
	Status int
	Body   []byte // nil if it went to a Sink
	Size   int64  // of the body; for HEAD, of the object
	header string
}

// Header returns the value of the named header, or "".
func (r *Response) Header(name string) string {
	for line := range strings.Lines(r.header) {
		if len(line) > len(name) && line[len(name)] == ':' && strings.EqualFold(line[:len(name)], name) {
			return strings.TrimSpace(line[len(name)+1:])
		}
	}
	return ""
}

func (r *Response) endsConnection() bool { return strings.EqualFold(r.Header("connection"), "close") }

// ETag returns the entity tag, with its quotes.
func (r *Response) ETag() string { return r.Header("etag") }

// Error is a refusal by the server. Answers to HEAD have only a Status.
type Error struct {
	Status        int `xml:"-"`
	Code, Message string
}

func (e *Error) Error() string {
	return strings.TrimSpace(fmt.Sprintf("S3 status %d %s %s", e.Status, e.Code, e.Message))
}

// StatusOf returns the HTTP status of the refusal in err, or 0 if there is none.
func StatusOf(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status
	}
	return 0
}

// CodeOf returns the S3 code of the refusal in err, or "".
func CodeOf(err error) string {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Code
	}
	return ""
}

// Client is safe for concurrent use. It keeps one connection for each request
// in flight.
type Client struct {
	config    Config
	endpoints []*url.URL
	hosts     []string // of the endpoints

	mu     sync.Mutex
	moves  int     // how often it has left an endpoint; selects the current one
	idle   []*conn // to the current endpoint, most recently used last
	closed bool
}

// New returns a Client, which connects when first used.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no S3 endpoint")
	}
	c := &Client{config: config}
	for _, endpoint := range config.Endpoints {
		u, err := url.Parse(endpoint)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("S3 endpoint %q is not an http or https URL", endpoint)
		}
		c.endpoints, c.hosts = append(c.endpoints, u), append(c.hosts, u.Host)
	}
	return c, nil
}

// Close closes idle connections now, and busy ones when their requests end.
func (c *Client) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.closeIdle()
	return nil
}

// Do sends req. Any status from 300 up is returned as an *Error.
func (c *Client) Do(ctx context.Context, req Request) (resp Response, err error) {
	number := c.numberer(&req)
	err = c.config.Policy.Run(ctx, func() (retry bool, err error) {
		number()
		conn, moves, err := c.acquire(ctx)
		if err == nil {
			resp, err = c.roundTrip(ctx, conn, &req)
			c.release(conn, moves)
		}
		if err == nil && resp.endsConnection() {
			c.abandon(moves) // as DNS or a balancer would choose again
		}
		if err == nil && resp.Status >= http.StatusMultipleChoices {
			refusal := &Error{Status: resp.Status}
			xml.Unmarshal(resp.Body, refusal) // a refusal need not have a body
			err = refusal
		}
		if err == nil || ctx.Err() != nil {
			return false, err
		}
		switch StatusOf(err) {
		case http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
			if CodeOf(err) != "SlowDown" { // which any other front-end would say too
				c.abandon(moves)
			}
			return true, err
		}
		if errors.Is(err, ErrBroken) {
			c.abandon(moves)
			return true, err
		}
		return false, err
	})
	return resp, err
}

// numberer returns what must be called before each attempt at req.
func (c *Client) numberer(req *Request) func() {
	if !req.NumbersAttempts {
		return func() {}
	}
	header, attempt := append(slices.Clone(req.Header), Field{"amz-sdk-invocation-id", rand.Text()}), 0
	return func() {
		attempt++
		numbered := fmt.Sprintf("attempt=%d", attempt)
		if c.config.Policy.Patience == 0 {
			numbered += "; max=1"
		}
		req.Header = append(slices.Clip(header), Field{"amz-sdk-request", numbered})
	}
}

func (c *Client) acquire(ctx context.Context) (_ *conn, moves int, err error) {
	c.mu.Lock()
	moves, closed := c.moves, c.closed
	if n := len(c.idle); n > 0 && time.Since(c.idle[n-1].idleSince) < maxIdleTime {
		conn := c.idle[n-1]
		c.idle = c.idle[:n-1]
		c.mu.Unlock()
		return conn, moves, nil
	}
	c.closeIdle()
	c.mu.Unlock()
	if closed {
		return nil, moves, net.ErrClosed
	}
	chosen := moves % len(c.endpoints)
	if balancer := c.config.Policy.Balancer; balancer != nil {
		chosen = balancer.Choose(c.hosts, moves == 0)
	}
	conn, err := dial(ctx, c.endpoints[chosen], &c.config)
	return conn, moves, err
}

func (c *Client) roundTrip(ctx context.Context, conn *conn, req *Request) (Response, error) {
	if balancer := c.config.Policy.Balancer; balancer != nil {
		defer balancer.Track(conn.host, conn.socket)()
	}
	return conn.roundTrip(ctx, req)
}

func (c *Client) release(conn *conn, moves int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !conn.reusable || c.closed || moves != c.moves && c.config.Policy.Balancer == nil {
		conn.socket.Close()
		return
	}
	conn.idleSince = time.Now()
	c.idle = append(c.idle, conn)
}

// abandon moves on from an endpoint, once for all the requests that failed on it.
func (c *Client) abandon(moves int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if moves == c.moves {
		c.moves++
		if c.config.Policy.Balancer == nil {
			c.closeIdle()
		}
	}
}

func (c *Client) closeIdle() {
	for _, conn := range c.idle {
		conn.socket.Close()
	}
	c.idle = nil
}
