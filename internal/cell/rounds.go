package cell

import "sync"

// rounds lets the concurrent requests for one cell share a trip to the media.
// A request joins the next round that starts, never one in progress, so what a
// round learns is never older than any of its requests. The load on a hot cell
// therefore grows with front-ends, not with clients.
type rounds[T any] struct {
	serve  func(Addr, []T) (*Page, error)
	shards [64]roundShard[T]
}

type roundShard[T any] struct {
	sync.Mutex
	// next has a key for each cell with a round in progress, and under it the
	// round that will follow, if any.
	next map[Addr]*round[T]
	_    [48]byte // a cache line each
}

type round[T any] struct {
	requests []T
	done     sync.WaitGroup
	page     *Page
	err      error
}

// join returns the result of a round that included request.
func (r *rounds[T]) join(a Addr, request T) (*Page, error) {
	shard := &r.shards[uint64(a)*0x9e3779b97f4a7c15>>58]
	shard.Lock()
	next, busy := shard.next[a]
	if busy {
		if next == nil {
			next = new(round[T])
			next.done.Add(1)
			shard.next[a] = next
		}
		next.requests = append(next.requests, request)
		shard.Unlock()
		next.done.Wait()
		return next.page, next.err
	}
	if shard.next == nil {
		shard.next = make(map[Addr]*round[T])
	}
	shard.next[a] = nil
	shard.Unlock()

	page, err := r.serve(a, []T{request})
	if next := shard.take(a); next != nil {
		go func() {
			for ; next != nil; next = shard.take(a) {
				next.page, next.err = r.serve(a, next.requests)
				next.done.Done()
			}
		}()
	}
	return page, err
}

// take starts the cell's next round, or notes that the cell is idle.
func (s *roundShard[T]) take(a Addr) *round[T] {
	s.Lock()
	defer s.Unlock()
	next := s.next[a]
	if next == nil {
		delete(s.next, a)
	} else {
		s.next[a] = nil
	}
	return next
}
