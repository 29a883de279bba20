package cell

import "sync"

// rounds lets the concurrent requests for one cell share a trip to the media.
// A request joins the next round that starts, never one in progress, so what a
// round learns is never older than any of its requests. The load on a hot cell
// therefore grows with front-ends, not with clients.
type rounds[T any] struct {
	serve func(*turn[T]) (*Page, error)
	// onQueue, if not nil, is called for the first request of each round that has to wait.
	onQueue func(Addr)
	shards  [64]roundShard[T]
}

type roundShard[T any] struct {
	sync.Mutex
	// next has a key for each cell with a turn in progress, and under it the
	// round that will follow, if any.
	next map[Addr]*round[T]
	_    [48]byte // a cache line each
}

// A round is requests that wait together.
type round[T any] struct {
	requests []T
	done     sync.WaitGroup
	page     *Page
	err      error
}

func (r *round[T]) wait() (*Page, error) {
	r.done.Wait()
	return r.page, r.err
}

// A turn is the sole right to serve a cell's requests, until it ends.
type turn[T any] struct {
	addr     Addr
	requests []T

	of      *rounds[T]
	waiting []*round[T] // whose requests those are
}

func (r *rounds[T]) shard(a Addr) *roundShard[T] { return &r.shards[a.hash()>>58] }

// join returns the result of a turn that included request.
func (r *rounds[T]) join(a Addr, request T) (*Page, error) {
	t, next := r.enter(a, request)
	if next != nil {
		return next.wait()
	}
	page, err := r.serve(t)
	t.end(page, err)
	return page, err
}

// enter returns either a turn, which the caller must serve and end, or a round
// to wait for.
func (r *rounds[T]) enter(a Addr, request T) (*turn[T], *round[T]) {
	shard := r.shard(a)
	shard.Lock()
	defer shard.Unlock()
	next, busy := shard.next[a]
	if !busy {
		if shard.next == nil {
			shard.next = make(map[Addr]*round[T])
		}
		shard.next[a] = nil
		return &turn[T]{addr: a, requests: []T{request}, of: r}, nil
	}
	if next == nil {
		if r.onQueue != nil {
			r.onQueue(a)
		}
		next = new(round[T])
		next.done.Add(1)
		shard.next[a] = next
	}
	next.requests = append(next.requests, request)
	return nil, next
}

// gather adds the requests that are waiting to a turn that is about to start,
// or to start again, and reports whether there were any.
func (t *turn[T]) gather() bool { return t.takeNext(false) }

func (t *turn[T]) takeNext(orLeave bool) bool {
	shard := t.of.shard(t.addr)
	shard.Lock()
	next := shard.next[t.addr]
	if next != nil {
		shard.next[t.addr] = nil
	} else if orLeave {
		delete(shard.next, t.addr)
	}
	shard.Unlock()
	if next != nil {
		t.requests, t.waiting = append(t.requests, next.requests...), append(t.waiting, next)
	}
	return next != nil
}

// end answers the turn's requests. Any that came meanwhile get a goroutine.
func (t *turn[T]) end(page *Page, err error) {
	if t.answer(page, err) {
		go func() {
			for t.answer(t.of.serve(t)) {
			}
		}()
	}
}

func (t *turn[T]) answer(page *Page, err error) (more bool) {
	for _, r := range t.waiting {
		r.page, r.err = page, err
		r.done.Done()
	}
	t.requests, t.waiting = t.requests[:0], t.waiting[:0]
	return t.takeNext(true)
}
