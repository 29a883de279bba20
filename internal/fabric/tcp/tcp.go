// Package tcp is the real fabric.
//
// A link has a path through each server, and a path has a connection, or lane,
// for each kind of traffic, dialled when first needed. A path lives and dies as
// a whole: when a lane breaks or the path falls silent, all its lanes are
// closed, their Ops go to another path, and a new path through the same server
// is tried until the enclosure answers on it.
package tcp

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

// maxDetours bounds the paths that may go down under one Op, lest one that
// breaks every connection go round for ever.
const maxDetours = 8

// Options configure a fabric.
type Options struct {
	Key []byte // the cluster's
	TLS bool   // must agree with the servers
	// OnSilence, if not nil, is called when a connection with Ops outstanding has been silent
	// for 40 ms or more: at each tick while that lasts, and before the Op that ends it is done.
	OnSilence func(length time.Duration)
	// OnTransfer, if not nil, is told the size of each read or write of Bulk that has been answered.
	OnTransfer func(bytes int, isWrite bool)
}

// New returns a fabric that reaches enclosures over TCP.
func New(opts Options) fabric.Fabric {
	return network{wire.NewCredentials(opts.Key, opts.TLS), opts.OnSilence, opts.OnTransfer}
}

type network struct {
	credentials *wire.Credentials
	onSilence   func(time.Duration)
	onTransfer  func(int, bool)
}

func (n network) Dial(servers []string) fabric.Link {
	l := &link{
		credentials: n.credentials,
		onSilence:   n.onSilence,
		onTransfer:  n.onTransfer,
		window:      newWindow(),
		readWindow:  newReadWindow(),
		servers:     servers,
		paths:       make([]atomic.Pointer[path], len(servers)),
		crawlsUntil: make([]atomic.Int64, len(servers)),
		refused:     make([]bool, len(servers)),
		closed:      make(chan struct{}),
	}
	l.favourite.Store(rand.Uint32())
	for i := range servers {
		l.paths[i].Store(l.newPath(i))
	}
	return l
}

// A call is an Op on its way.
type call struct {
	op      *fabric.Op
	done    *sync.WaitGroup
	sent    bool // at least partly, on some path
	detours int
	pinned  bool   // to its path, with which it fails
	share   *share // of a window, if it has had to pass one

	bulkBytes int           // that it reads from Bulk, or writes there
	enqueued  time.Duration // the uptime at which a lane took it, if it has bulkBytes
}

func (c call) finish(err error) {
	if c.share != nil {
		c.share.end()
	}
	c.op.End(err)
	c.done.Done()
}

type link struct {
	credentials *wire.Credentials
	onSilence   func(time.Duration) // or nil
	onTransfer  func(int, bool)     // likewise
	window      *window
	readWindow  *window
	servers     []string
	paths       []atomic.Pointer[path]   // by server; nil while down; stored under mu
	favourite   atomic.Uint32            // picks the server for small Ops, which batch best together
	turns       [laneKinds]atomic.Uint32 // pick the server for large ones, if both are as quick
	echoes      atomic.Uint64            // pings that have been answered, on paths that were up
	watching    atomic.Bool              // the watch goroutine is running
	patience    patience
	racing      atomic.Bool    // see favourite.go
	crawlsUntil []atomic.Int64 // an uptime, by server: see crawl.go
	closed      chan struct{}

	// compared says that the paths that are up have been seen to lead to one enclosure.
	compared  atomic.Bool
	comparing sync.Mutex

	windowsReadsUntil atomic.Int64 // an uptime: see window_reads.go

	lastMet atomic.Pointer[wire.Peer] // the server of the latest handshake

	mu      sync.Mutex
	parked  []call // waiting for any path to come up
	cause   error  // why a path last went down or failed to come up
	refused []bool // by server, since a path last came up or went down
	verdict error  // while not nil, no path is up and Ops fail with it at once
}

func (l *link) Start(op *fabric.Op, done *sync.WaitGroup) {
	op.Resent = false
	c := call{op: op, done: done}
	r := wire.RequestFor(op)
	if r.Space == fabric.Bulk {
		c.bulkBytes = r.Length + r.DataLength()
	}
	switch {
	case !r.Valid(math.MaxInt64) || op.ScattersWrongly():
		c.finish(fabric.ErrInvalid)
	case r.Space == fabric.Bulk && !r.Urgent && r.DataLength() >= minWindowed:
		l.routeInTurn(c, l.window)
	case c.bulkBytes >= minWindowed && kindOf(op) == bulkReadLane && l.windowsReads():
		l.routeInTurn(c, l.readWindow)
	default:
		l.route(c)
	}
}

// routeInTurn routes a large transfer once a window has room for it.
func (l *link) routeInTurn(c call, w *window) {
	c.share = &share{bytes: c.bulkBytes}
	c.share.send = func() { l.route(c) }
	w.enter(c.share)
}

// route hands c to a path, or parks it until there is one.
func (l *link) route(c call) {
	if !l.offer(c) {
		l.mu.Lock()
		switch {
		case l.verdict != nil:
			c.finish(l.verdict)
		case !l.offer(c):
			l.parked = append(l.parked, c)
		}
		l.mu.Unlock()
	}
	l.startWatch()
}

func (l *link) offer(c call) bool {
	kind, first := l.choose(c)
	for i := range l.paths {
		p := l.paths[(uint(first)+uint(i))%uint(len(l.paths))].Load()
		if p != nil && p.lanes[kind].enqueue(c) {
			return true
		}
	}
	return false
}

// reroute finds another way for a call whose path went down.
func (l *link) reroute(c call) {
	if c.detours++; c.op.Verb == wire.Ping || c.pinned || c.detours > maxDetours {
		c.finish(fabric.ErrUnreachable)
		return
	}
	if c.sent {
		c.op.Resent = true
		resentOps.Inc()
	}
	l.route(c)
}

var reportBuffers = sync.Pool{New: func() any { return new([wire.MaxReportSize]byte) }}

func (l *link) Probe() (fabric.Report, error) {
	l.pingUnused()
	l.comparePaths()
	buffer := reportBuffers.Get().(*[wire.MaxReportSize]byte)
	defer reportBuffers.Put(buffer)
	op := fabric.Op{Verb: wire.Probe, Urgent: true, Offset: wire.WithThroughput, Into: buffer[:]}
	var done sync.WaitGroup
	done.Add(1)
	defer time.AfterFunc(slowProbe, l.startRace).Stop()
	l.route(call{op: &op, done: &done})
	if done.Wait(); op.Err != nil {
		return fabric.Report{}, op.Err
	}
	report, err := wire.DecodeReport(op.Into)
	if err != nil {
		return fabric.Report{}, fmt.Errorf("%w: %w", fabric.ErrUnreachable, err)
	}
	for i := range l.paths {
		report.Paths = append(report.Paths, l.paths[i].Load() != nil)
	}
	return report, nil
}

func (l *link) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isClosed() {
		close(l.closed)
		l.condemn(fabric.ErrUnreachable)
	}
}

func (l *link) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

// condemn fails every Op with verdict until a path comes up. It needs l.mu.
func (l *link) condemn(verdict error) {
	l.verdict = verdict
	for i := range l.paths {
		if p := l.paths[i].Load(); p != nil {
			l.takeDown(p)
		}
	}
	for _, c := range l.parked {
		c.finish(verdict)
	}
	l.parked = nil
}
