package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"time"

	"shoal/internal/clusterfile"
	"shoal/internal/failover"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
)

const (
	// leastPatience is how long a client must wait for an answer. One that moves on
	// sooner has made two concurrent requests, which may take effect in either order.
	leastPatience = 500 * time.Millisecond
	// firstTimeout is when a client gives up on a front-end and tries another.
	firstTimeout   = 2 * time.Second
	longestTimeout = 16 * time.Second
	// shunTime is how long a client prefers other front-ends to one that failed it.
	shunTime   = 4 * time.Second
	retryPause = 50 * time.Millisecond
	// socketRoom is a payload that a frozen peer's socket surely takes whole.
	socketRoom = 32 << 10
)

// A Client sends one request at a time, each to a front-end picked at random,
// and repeats it until it is answered.
type Client struct {
	*rand.Rand
	rig  *Rig
	name string
	// lingers keeps the connections of abandoned requests open, so that nothing
	// but its age tells a front-end that a request is unwanted.
	lingers bool
	trying  bool // see Try
	key     AccessKey
	among   []int // the front-ends that it uses
	links   map[int]*Link
	shunned map[int]time.Time
	failure Failure // of the latest attempt
	via     string  // the front-ends that the latest request went to
}

// A Link is both protocols to one front-end. It sends each request exactly once.
type Link struct {
	NFS nfsclient.Client
	S3  *s3client.Client
}

// Link connects, when first used, to one front-end.
func (r *Rig) Link(frontend int) *Link { return r.linkTo(r.File.Frontends[frontend], r.ownKey()) }

// An AccessKey signs S3 requests.
type AccessKey struct{ ID, Secret string }

func (r *Rig) ownKey() AccessKey { return AccessKey{r.File.AccessKey, r.File.SecretKey} }

func (r *Rig) linkTo(fe clusterfile.Frontend, key AccessKey) *Link {
	s3, err := s3client.New(s3client.Config{
		Endpoints: []string{fe.S3}, AccessKey: key.ID, SecretKey: key.Secret, Region: r.File.Region,
	})
	if err != nil {
		panic(err)
	}
	l := &Link{NFS: nfsclient.Client{Transport: nfsclient.NewFailover([]string{fe.NFS}, failover.Policy{})}, S3: s3}
	context.AfterFunc(r.t.Context(), l.Close)
	return l
}

// Close hangs up.
func (l *Link) Close() {
	l.NFS.Close()
	l.S3.Close()
}

// Client returns a new client of the given front-ends, or of all.
func (r *Rig) Client(among ...int) *Client {
	if len(among) == 0 {
		for f := range r.Frontends {
			among = append(among, f)
		}
	}
	n := r.clients.Add(1)
	return &Client{
		Rand: rand.New(rand.NewPCG(*seed, n)), rig: r, name: fmt.Sprint("c", n), lingers: n%2 == 0,
		key: r.ownKey(), among: among, links: map[int]*Link{}, shunned: map[int]time.Time{},
	}
}

// ClientWith returns a new client of all front-ends, which signs with the given key.
func (r *Rig) ClientWith(key AccessKey) *Client {
	c := r.Client()
	c.key = key
	return c
}

func (c *Client) pick() int {
	var frontend int
	for _, i := range c.Perm(len(c.among)) {
		if frontend = c.among[i]; time.Since(c.shunned[frontend]) > shunTime {
			break
		}
	}
	return frontend
}

// A Failure is an attempt that got no answer to act on.
type Failure string

const (
	TimedOut Failure = "timed out"
	Dropped  Failure = "dropped"  // the connection failed
	Deferred Failure = "deferred" // NFS3ERR_JUKEBOX or 503, which real clients repeat
	Failed   Failure = "failed"   // an error that a real client hands to its application
)

var errTimeout = errors.New("no answer in time")

// classify returns "" for an answer, which may be a refusal such as "not found".
func classify(err error) Failure {
	nfs, isNFS := errors.AsType[nfsclient.Status](err)
	s3 := s3client.StatusOf(err)
	switch {
	case err == nil:
		return ""
	case errors.Is(err, errTimeout):
		return TimedOut
	case errors.Is(err, nfsclient.ErrBroken), errors.Is(err, s3client.ErrBroken):
		return Dropped
	case nfs == nfsclient.ErrJukebox, s3 == http.StatusServiceUnavailable:
		return Deferred
	case isNFS && nfs != nfsclient.ErrIO && nfs != nfsclient.ErrServerFault, s3/100 == 4, s3 == http.StatusInsufficientStorage:
		return ""
	}
	return Failed
}

// A request is something to send until it is answered.
type request[T any] struct {
	payload int
	send    func(context.Context, *Link) (T, error)
	// abandoned, if set, hears of each attempt that failed, and of when it began.
	abandoned func(call time.Duration)
}

// do returns the answer, and when the attempt that got it began. Like t.Fatal,
// it ends the calling goroutine if there is none before the test is over.
func (q request[T]) do(c *Client) (_ T, call time.Duration, _ error) {
	r := c.rig
	c.via = c.name
	for start, timeout := time.Now(), firstTimeout; ; time.Sleep(retryPause) {
		frontend := c.pick()
		c.via += fmt.Sprint(" fe", frontend)
		call = r.Record.Now()
		answer, err := q.attempt(c, frontend, timeout)
		failure := classify(err)
		c.failure = failure
		if failure == "" {
			return answer, call, err
		}
		if q.abandoned != nil {
			q.abandoned(call)
		}
		if r.ctx.Err() != nil {
			runtime.Goexit()
		}
		if r.noteFailure(failure, frontend, err); c.trying {
			runtime.Goexit()
		}
		if time.Since(start) > Patience {
			r.abort("%s had no answer for %v; the last attempt, at fe%d: %v", c.name, Patience, frontend, err)
		}
		if failure != Deferred {
			c.shunned[frontend] = time.Now()
		}
		if failure == TimedOut {
			timeout = min(2*timeout, longestTimeout)
		}
		const longestVia = 60
		c.via = c.via[:min(len(c.via), longestVia)]
	}
}

func (q request[T]) attempt(c *Client, frontend int, timeout time.Duration) (none T, _ error) {
	link := c.links[frontend]
	if link == nil {
		link = c.rig.linkTo(c.rig.File.Frontends[frontend], c.key)
		c.links[frontend] = link
	}
	ctx, hangUp := context.WithCancel(c.rig.ctx)
	var answer T
	done := make(chan error, 1)
	go func() {
		defer hangUp()
		var err error
		answer, err = q.send(ctx, link)
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-time.After(timeout):
	}
	delete(c.links, frontend)
	// A client that is still sending has not given up.
	if !c.lingers || q.payload > socketRoom {
		hangUp()
		<-done
	}
	context.AfterFunc(ctx, link.Close)
	return none, errTimeout
}

// NFS makes one call, retransmitting it with the same xid until it is answered.
func NFS[T any](c *Client, call func(context.Context, nfsclient.Client) (T, error)) (T, error) {
	answer, _, err := request[T]{send: sameXID(call)}.do(c)
	return answer, err
}

func sameXID[T any](call func(context.Context, nfsclient.Client) (T, error)) func(context.Context, *Link) (T, error) {
	xid := nfsclient.NewXID()
	return func(ctx context.Context, l *Link) (T, error) { return call(ctx, l.NFS.WithXID(xid)) }
}

// S3 repeats one request until it is answered.
func S3[T any](c *Client, call func(context.Context, *s3client.Client) (T, error)) (T, error) {
	answer, _, err := request[T]{send: func(ctx context.Context, l *Link) (T, error) { return call(ctx, l.S3) }}.do(c)
	return answer, err
}

// Send repeats a request of either protocol until it is answered.
func (c *Client) Send(send func(context.Context, *Link) error) error {
	_, _, err := request[struct{}]{send: func(ctx context.Context, l *Link) (struct{}, error) { return struct{}{}, send(ctx, l) }}.do(c)
	return err
}

// Try runs requests without repeating any, and reports whether all were answered.
func (c *Client) Try(requests func()) (answered bool) {
	c.trying = true
	defer func() { c.trying = false }()
	done := make(chan struct{})
	go func() {
		defer close(done)
		requests()
		answered = true
	}()
	<-done
	return answered
}

// Must ends the test at a refusal that the caller has no reason to expect.
func (c *Client) Must(what string, err error) {
	if err != nil {
		c.rig.abort("%s (%s): %v", what, c.via, err)
	}
}
