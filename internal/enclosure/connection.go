package enclosure

import (
	"bufio"
	"errors"
	"net"
	"sync"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

const (
	readBufferSize = 32 << 10
	// flushSize is how much of answers may wait before their connection stops
	// reading requests to send them.
	flushSize = 128 << 10
)

// serveConn answers what it can as it reads, and sends those answers together
// when it runs out of requests, so a burst of small reads wakes nobody else.
func (e *Enclosure) serveConn(conn net.Conn) {
	o := newOutbox(conn)
	defer o.close()
	in := bufio.NewReaderSize(flushingReader{o}, readBufferSize)
	for {
		r := newRequest(o)
		if err := r.Decode(in, r.allocateData); err != nil {
			if errors.Is(err, wire.ErrCorrupt) {
				e.log.Warn("dropped a connection that sent a corrupt request")
			}
			return
		}
		e.dispatch(r)
		if o.size() >= flushSize {
			o.flush()
		}
	}
}

func (e *Enclosure) dispatch(r *request) {
	o, outcome := r.outbox, error(nil)
	switch {
	case r.Verb == wire.Ping:
	case r.Verb == wire.Probe:
		body := getBuffer(wire.MaxReportSize)
		body.bytes = wire.AppendReport(body.bytes[:0], e.report())
		o.add(r.Tag, nil, fabric.Fast, body)
		r.recycle()
		return
	case int(r.Slot) >= len(e.bays):
		outcome = fabric.ErrInvalid
	default:
		d := e.bays[r.Slot].drive.Load()
		if d == nil {
			outcome = fabric.ErrDriveLost
			break
		}
		var full *backlog
		if full, outcome = d.submit(r); full != nil {
			o.kick()
			d.await(full)
		}
	}
	if outcome != errHeld {
		r.reply(outcome)
		r.recycle()
	}
}

// A flushingReader sends the answers at hand before it waits for more requests.
type flushingReader struct{ outbox *outbox }

func (f flushingReader) Read(p []byte) (int, error) {
	f.outbox.flushIfIdle()
	return f.outbox.conn.Read(p)
}

// An outbox holds a connection's answers until they are sent. Adding one never
// waits, so that a frozen peer holds up no drive.
type outbox struct {
	conn net.Conn
	wake chan struct{}
	done chan struct{}

	mu     sync.Mutex
	queued *parcel

	sending sync.Mutex
	spare   *parcel
}

// A parcel is answers, and the buffers that they have borrowed.
type parcel struct {
	batch    wire.Batch
	borrowed []*buffer
}

func newOutbox(conn net.Conn) *outbox {
	o := &outbox{
		conn: conn, wake: make(chan struct{}, 1), done: make(chan struct{}),
		queued: new(parcel), spare: new(parcel),
	}
	go func() {
		for {
			select {
			case <-o.wake:
				o.flush()
			case <-o.done:
				return
			}
		}
	}()
	return o
}

// add takes over body, which may be nil.
func (o *outbox) add(tag uint32, outcome error, space fabric.Space, body *buffer) {
	var bytes []byte
	if body != nil {
		bytes = body.bytes
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if p := o.queued; p.batch.AddReply(tag, outcome, space, bytes) {
		p.borrowed = append(p.borrowed, body)
	} else {
		body.release()
	}
}

func (o *outbox) size() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queued.batch.Len()
}

// kick has the answers sent in the background.
func (o *outbox) kick() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *outbox) flush() {
	o.sending.Lock()
	o.sendAndUnlock()
}

// flushIfIdle is flush, but does not wait for an earlier one.
func (o *outbox) flushIfIdle() {
	if o.sending.TryLock() {
		o.sendAndUnlock()
	} else if o.size() > 0 {
		o.kick()
	}
}

func (o *outbox) sendAndUnlock() {
	defer o.sending.Unlock()
	o.mu.Lock()
	o.queued, o.spare = o.spare, o.queued
	o.mu.Unlock()

	p := o.spare
	if p.batch.Len() > 0 && p.batch.Flush(o.conn) != nil {
		o.conn.Close()
	}
	for _, b := range p.borrowed {
		b.release()
	}
	clear(p.borrowed)
	p.borrowed = p.borrowed[:0]
}

func (o *outbox) close() { close(o.done) }
