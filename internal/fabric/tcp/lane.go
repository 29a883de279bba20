package tcp

import (
	"bufio"
	"context"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/congestion"
	"shoal/internal/fabric/socket"
	"shoal/internal/fabric/wire"
)

// A laneKind keeps traffic apart, so that nothing small waits behind megabytes
// and no read waits behind a write that the drive is not ready for.
type laneKind int

const (
	urgentLane laneKind = iota
	smallLane
	largeFastLane
	sampleLane
	bulkReadLane
	bulkWriteLane
	laneKinds
)

const (
	// maxBatch is the size at which a batch is sent without gathering more.
	maxBatch = 256 << 10
	// A lane with more than busyLane Ops outstanding that sends thinBatch or fewer
	// then waits a round trip, and gathers meanwhile. Among many enclosures nearly
	// every Op would otherwise be a packet, and packets are what runs out.
	busyLane  = 4
	thinBatch = 2

	// Replies to small Ops are read many at a time. Others mostly bypass the
	// buffer and land in their Op.
	smallReadBuffer = 64 << 10
	otherReadBuffer = 4 << 10
)

func kindOf(op *fabric.Op) laneKind {
	r := wire.RequestFor(op)
	switch {
	case r.Urgent:
		return urgentLane
	case r.Space == fabric.Bulk && len(r.Patches) > 0:
		return bulkWriteLane
	case r.Space == fabric.Bulk && op.IsSample:
		return sampleLane
	case r.Space == fabric.Bulk:
		return bulkReadLane
	case max(r.Length, r.DataLength()) > wire.MaxSmall:
		return largeFastLane
	}
	return smallLane
}

func (k laneKind) traffic() wire.Traffic {
	switch k {
	case smallLane:
		return wire.SmallMessages
	case bulkReadLane:
		return wire.BulkReads
	}
	return wire.AnyTraffic
}

// A lane is one connection. Its sender and receiver touch callers' memory, so
// calls that are cut short are rerouted only once both have stopped.
type lane struct {
	path        *path
	receipts    receipts
	kind        laneKind
	wake        chan struct{} // the queue is no longer empty, or the path is down
	echoed      chan struct{} // the ping that paces the lane has been answered
	outstanding atomic.Int32
	heard       atomic.Bool // bytes have arrived since the last tick
	silence     int         // the watch's own
	// quietFrom is the uptime at which bytes last arrived, or at which it began to await some.
	quietFrom atomic.Int64

	mu      sync.Mutex
	queue   []call // bounded by callers, whose memory it points to
	started bool
	ended   bool

	sent   ledger
	load   laneLoad
	socket atomic.Pointer[net.TCPConn] // nil until it is connected
}

func (ln *lane) init(p *path, kind laneKind) {
	ln.path, ln.kind, ln.wake, ln.echoed = p, kind, make(chan struct{}, 1), make(chan struct{}, 1)
}

// enqueue takes charge of c, unless the lane has ended.
func (ln *lane) enqueue(c call) bool {
	ln.mu.Lock()
	if ln.ended {
		ln.mu.Unlock()
		return false
	}
	if ln.outstanding.Load() == 0 {
		ln.quietFrom.Store(int64(uptime()))
	}
	ln.outstanding.Add(1)
	ln.load.begin(&c)
	ln.queue = append(ln.queue, c)
	first := len(ln.queue) == 1
	if !ln.started {
		ln.started = true
		go ln.run()
	}
	ln.mu.Unlock()
	if first {
		ln.wakeSender()
	}
	return true
}

func (ln *lane) wakeSender() {
	select {
	case ln.wake <- struct{}{}:
	default:
	}
}

func (ln *lane) run() {
	ln.path.fail(ln.converse())

	ln.mu.Lock()
	orphans := ln.queue
	ln.queue, ln.ended = nil, true
	ln.mu.Unlock()
	for _, c := range ln.sent.appendOpen(orphans) {
		ln.path.link.reroute(c)
	}
}

// converse connects, and carries calls until the path goes down.
func (ln *lane) converse() error {
	p := ln.path
	dialer := net.Dialer{Control: congestion.Mark}
	bare, err := dialer.DialContext(p.ctx, "tcp", p.link.servers[p.server])
	if err != nil {
		return err
	}
	congestion.TuneForFabric(bare)
	ln.socket.Store(bare.(*net.TCPConn))
	// Reset rather than linger: what the kernel still holds has been resent.
	bare.(*net.TCPConn).SetLinger(0)
	context.AfterFunc(p.ctx, func() { bare.Close() })
	greeted, server, err := p.link.credentials.Meet(bare, ln.kind.traffic())
	if err != nil {
		return err
	}
	p.link.lastMet.Store(&server)
	var forms wire.Forms
	if ln.kind == bulkWriteLane || ln.kind == urgentLane { // No other carries a Bulk write.
		if forms, err = wire.AskForForms(greeted); err != nil {
			return err
		}
	}
	if ln.kind == bulkWriteLane {
		congestion.SetPriority(bare, false)
	}
	var conn io.ReadWriter = greeted
	if greeted == bare { // there is no TLS
		conn, err = socket.Adopt(bare)
		if err != nil {
			return err
		}
	}
	context.AfterFunc(p.ctx, ln.wakeSender)
	var sender sync.WaitGroup
	sender.Go(func() { p.fail(ln.send(conn, forms)) })
	err = ln.receive(conn)
	p.fail(err)
	sender.Wait()
	return err
}

func (ln *lane) send(conn io.Writer, forms wire.Forms) error {
	var (
		calls []call
		batch wire.Batch
		tags  []uint32
		echo  sync.WaitGroup // nobody waits on it
	)
	for {
		<-ln.wake
		if err := ln.path.ctx.Err(); err != nil {
			return err
		}
		if ln.kind == smallLane || ln.kind == sampleLane || ln.kind == bulkReadLane {
			runtime.Gosched() // let callers that are ready to run join the batch
		}
		ln.mu.Lock()
		calls, ln.queue = ln.queue, calls[:0]
		ln.mu.Unlock()

		// A ping marks the round trip, since an Op's answer may wait for a disk.
		paced := ln.kind == smallLane && 0 < len(calls) && len(calls) <= thinBatch && ln.outstanding.Load() > busyLane
		if paced {
			ln.outstanding.Add(1)
			echo.Add(1)
			calls = append(calls, call{op: &fabric.Op{Verb: wire.Ping}, done: &echo})
		}
		tags = ln.sent.reserve(tags[:0], len(calls))
		ln.receipts.addTo(&batch)
		for rest, tags := calls, tags; len(rest) > 0 || batch.Len() > 0; {
			n := encode(&batch, rest, tags, forms)
			ln.sent.enter(rest[:n], tags)
			rest, tags = rest[n:], tags[n:]

			messages.Inc()
			sentBytes.Add(float64(batch.Len()))
			if err := batch.Flush(conn); err != nil {
				ln.mu.Lock()
				ln.queue = append(ln.queue, rest...)
				ln.mu.Unlock()
				return err
			}
		}
		clear(calls)
		if paced {
			select {
			case <-ln.echoed:
			case <-ln.path.ctx.Done():
			}
		}
	}
}

// encode adds calls to batch, each with its tag, until it is full, and
// returns how many it took.
func encode(batch *wire.Batch, calls []call, tags []uint32, forms wire.Forms) (n int) {
	var counts [len(opsByVerb)]int
	for ; n < len(calls) && batch.Len() < maxBatch; n++ {
		r := wire.RequestFor(calls[n].op)
		r.Tag = tags[n]
		forms.Apply(&r)
		batch.AddRequest(&r)
		counts[min(int(r.Verb), len(counts)-1)]++
	}
	for verb, count := range counts {
		if count > 0 {
			opsByVerb[verb].Add(float64(count))
		}
	}
	return n
}

func (ln *lane) receive(conn io.Reader) error {
	size := otherReadBuffer
	if ln.kind == smallLane {
		size = smallReadBuffer
	}
	source := ear{conn, ln}
	in := bufio.NewReaderSize(source, size)
	for {
		reply, err := wire.DecodeReply(in)
		if err != nil {
			return err
		}
		c, ok := ln.sent.take(reply.Tag)
		if !ok {
			return wire.ErrCorrupt
		}
		if c.op.Scatter != nil && reply.Length > 0 {
			err = source.scatter(in, reply.Length, c.op)
		} else {
			err = reply.ReadBody(in, c.op.Space, c.op.Into)
		}
		if err != nil {
			ln.sent.putBack(c)
			return err
		}
		ln.noteReceived(reply)
		if c.op.Verb == wire.Probe || c.op.Verb == wire.Describe {
			c.op.Into = c.op.Into[:reply.Length]
		}
		if c.op.Verb == wire.Ping && ln.kind == smallLane {
			ln.echoed <- struct{}{}
		}
		ln.outstanding.Add(-1)
		ln.load.end(&c)
		if onTransfer := ln.path.link.onTransfer; onTransfer != nil && c.bulkBytes > 0 {
			onTransfer(c.bulkBytes, ln.kind == bulkWriteLane)
		}
		if ln.kind == bulkReadLane {
			ln.noteLongRead(c)
		} else if c.share != nil {
			c.share.answered(ln.queueing(), ln.path.link.smallQueueing())
		}
		c.finish(reply.Err)
	}
}

// queueing returns how long the lane's packets have lately waited in the network.
func (ln *lane) queueing() time.Duration {
	conn := ln.socket.Load()
	if conn == nil || congestion.IsLoopback(conn) {
		return 0 // On loopback the kernel measures only its own delay of acknowledgements.
	}
	_, queued := congestion.RoundTrip(conn)
	return queued
}

func (l *link) smallQueueing() (longest time.Duration) {
	for i := range l.paths {
		if p := l.paths[i].Load(); p != nil {
			longest = max(longest, p.lanes[smallLane].queueing())
		}
	}
	return longest
}

// An ear notes that bytes arrive, even in the middle of a long reply.
type ear struct {
	conn io.Reader
	lane *lane
}

func (e ear) Read(b []byte) (int, error) {
	n, err := e.conn.Read(b)
	e.hear(n)
	return n, err
}

func (e ear) hear(bytes int) {
	if bytes > 0 {
		now := uptime()
		e.lane.reportSilence(now)
		e.lane.quietFrom.Store(int64(now))
		e.lane.heard.Store(true)
		receivedBytes.Add(float64(bytes))
	}
}

// scatter reads a reply's body into op.Scatter. in is the buffer in front of e. Once that
// is empty, a bare socket has the kernel put the rest of the bytes in their places.
func (e ear) scatter(in *bufio.Reader, length int, op *fabric.Op) error {
	if length != op.ReadLength() {
		return wire.ErrCorrupt
	}
	bare, isBare := e.conn.(*socket.Socket)
	filled := 0
	for _, piece := range op.Scatter {
		if isBare && in.Buffered() < len(piece) {
			n, _ := io.ReadFull(in, piece[:in.Buffered()])
			return bare.ReadVector(op.Scatter, filled+n, e.hear)
		}
		if _, err := io.ReadFull(in, piece); err != nil {
			return err
		}
		filled += len(piece)
	}
	return nil
}
