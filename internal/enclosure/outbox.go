package enclosure

import (
	"sync"

	"shoal/internal/fabric"
	"shoal/internal/fabric/shared"
	"shoal/internal/fabric/socket"
	"shoal/internal/fabric/wire"
)

// An outbox holds a connection's answers until they are sent. Only its own
// goroutine and the connection's reader ever wait for the socket, so a frozen
// peer holds up no drive.
type outbox struct {
	socket *socket.Socket
	wake   chan struct{}

	// These are the reader's own.
	mayShare bool          // until its first request
	memory   *serverMemory // nil if it shares none

	mu          sync.Mutex
	queued      *parcel
	closed      bool
	unconfirmed []*shared.Region // of the answers that have been queued, in order

	sending sync.Mutex
	leaving *parcel // may be partly sent
}

// A parcel is answers, in no order.
type parcel struct {
	batch    wire.Batch
	borrowed []*buffer // by batch
	pages    []socket.Pages
	paged    int // bytes in pages
}

func (p *parcel) size() int { return p.batch.Len() + p.paged }

// send empties p. If the socket fails, the peer is left to hang up.
func (p *parcel) send(s *socket.Socket) {
	if p.batch.Len() > 0 && p.batch.Flush(s) != nil {
		s.CloseWrite()
	}
	for _, b := range p.borrowed {
		b.release()
	}
	for i := range p.pages {
		if s.WritePages(p.pages[i]) != nil {
			s.CloseWrite()
		}
		p.pages[i].Release()
	}
	clear(p.borrowed)
	p.borrowed, p.pages, p.paged = p.borrowed[:0], p.pages[:0], 0
}

func newOutbox(s *socket.Socket) *outbox {
	o := &outbox{socket: s, wake: make(chan struct{}, 1), queued: new(parcel), leaving: new(parcel)}
	go func() {
		for range o.wake {
			if o.flush() {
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

// addPages takes over a whole answer.
func (o *outbox) addPages(answer socket.Pages) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		answer.Release()
		return
	}
	o.queued.pages = append(o.queued.pages, answer)
	o.queued.paged += answer.Len
}

func (o *outbox) size() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queued.size()
}

// kick has the answers sent in the background.
func (o *outbox) kick() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// flush sends the answers, however long that takes, and reports whether they
// were the last.
func (o *outbox) flush() (closed bool) {
	o.sending.Lock()
	defer o.sending.Unlock()
	o.leaving.send(o.socket)
	closed = o.swap()
	o.leaving.send(o.socket)
	return closed
}

// hurry is kick, but saves the wake-up if the answers can be sent at once.
func (o *outbox) hurry() {
	if o.size() == 0 {
		return
	}
	sent := false
	if o.sending.TryLock() {
		if o.leaving.size() == 0 {
			o.swap()
			o.leaving.batch.Offer(o.socket.Offer)
			sent = o.leaving.size() == 0
		}
		o.sending.Unlock()
	}
	if !sent {
		o.kick()
	}
}

func (o *outbox) swap() (closed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queued, o.leaving = o.leaving, o.queued
	return o.closed
}

func (o *outbox) close() {
	o.socket.Close()
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	o.kick()
}
