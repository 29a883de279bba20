package simulation

import (
	"context"
	"fmt"
	"sync"
	"time"

	"shoal/internal/fabric/sim"
	"shoal/test/stack"
)

const (
	joinTimeout  = 10 * time.Second
	joinInterval = 200 * time.Millisecond
)

// A post is an address at which one front-end after another serves.
type post struct {
	name  string
	close context.CancelFunc

	mu       sync.Mutex
	host     *sim.Host
	frontend *stack.Frontend // nil while it joins
	// woken is closed when the present freeze ends, and nil if there is none.
	woken chan struct{}
	// stops are those that its front-ends have found.
	stops stack.Stops
}

// newPost returns once its first front-end serves.
func (r *run) newPost(number int, hintBytes int64) *post {
	ctx, cancel := context.WithCancel(r.Context())
	p := &post{name: fmt.Sprint("fe", number), close: cancel, host: r.NewHost()}
	f, err := r.StartOn(ctx, p.host, hintBytes)
	r.Must(err)
	r.shortenSeries(f)
	r.skipColumns(f)
	p.serve(f)
	go func() {
		for {
			if f != nil {
				<-f.Session.Context().Done()
				r.story.tell("%s: session %d ended: %v", p.name, f.Session.ID(), context.Cause(f.Session.Context()))
			}
			if time.Sleep(joinInterval); ctx.Err() != nil {
				return
			}
			joining, cancel := context.WithTimeout(ctx, joinTimeout)
			f, err = r.StartOn(joining, p.boot(r), hintBytes)
			cancel()
			if err == nil {
				r.story.tell("%s: session %d serves", p.name, f.Session.ID())
				r.shortenSeries(f)
				r.skipColumns(f)
				p.serve(f)
			} else {
				r.story.tell("%s cannot start: %v", p.name, err)
			}
		}
	}()
	return p
}

func (r *run) closePosts() {
	for _, p := range r.posts {
		p.close()
		p.machine().Kill()
	}
}

// boot returns the post's host, or a new one if that was killed.
func (p *post) boot(r *run) *sim.Host {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.host.Context().Err() != nil {
		p.host = r.NewHost()
	}
	return p.host
}

func (p *post) serve(f *stack.Frontend) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f.DB.Watch(&p.stops)
	p.frontend = f.WithUpkeep()
}

func (p *post) machine() *sim.Host {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.host
}

// current returns the front-end that accepts connections, or nil. A frozen
// one's kernel still does.
func (p *post) current() *stack.Frontend {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f := p.frontend; f.Session.Context().Err() == nil && (p.woken != nil || f.Session.Serving() == nil) {
		return f
	}
	return nil
}

// stopReading leaves new requests unread in their sockets, until resume is called.
func (p *post) stopReading() (resume func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.woken != nil {
		return func() {}
	}
	p.woken = make(chan struct{})
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		close(p.woken)
		p.woken = nil
	}
}

// read waits until the front-end takes a request out of its socket.
func (p *post) read() {
	p.mu.Lock()
	woken := p.woken
	p.mu.Unlock()
	if woken != nil {
		<-woken
	}
}
