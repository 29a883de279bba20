package popular

import (
	"container/list"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/bufpool"
	"shoal/internal/stripe"
)

const (
	// pieceOverhead is charged for each piece, so that tiny ones are bounded too.
	pieceOverhead = 4 << 10
	// maxFetchJoined is the age at which a fetch takes no more readers. It may be waiting
	// for a drive that has since been found to be slow, and that a new one would go round.
	maxFetchJoined = time.Second
)

var sharedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shoal_fs_shared_read_bytes_total",
	Help: "Bytes of popular files that a reader got from another's read of the drives.",
})

// A Reader is stripe.Store.Read.
type Reader func(ctx context.Context, ref stripe.Ref, into []byte) error

// A Cache keeps bytes by their place in a stripe, and never by their file.
//
// A segment's id is never used again, and each of its rows is written once. So a place never has other
// bytes: an overwrite, the cleaner's copy and reused space all have new places. Nothing need be told of
// a change, and each reader must still find its Refs in current metadata. Only bytes that have passed
// their checksums are kept.
type Cache struct {
	fetch Reader

	mu sync.Mutex
	// used counts the pieces that are listed or have users. It is never above limit.
	used, limit int
	// byStripe has the listed pieces in order. They do not overlap.
	byStripe map[stripe.Ref][]*piece
	byAge    list.List // of the same, the oldest first
	// isSweeping says that a call of sweep is due.
	isSweeping bool
}

// A piece is the bytes of one fetch.
type piece struct {
	stripe.Ref
	began  time.Time
	buffer *[]byte
	// ended is closed once the fetch has set isSound.
	ended   chan struct{}
	isSound bool
	// These are under the cache's lock. listing is nil once the piece takes no more users.
	listing *list.Element
	users   int
}

func endOf(ref stripe.Ref) uint32 { return ref.Offset + ref.Length }

func stripeOf(ref stripe.Ref) stripe.Ref { return between(ref, 0, 0) }

func between(ref stripe.Ref, from, to uint32) stripe.Ref {
	ref.Offset, ref.Length = from, to-from
	return ref
}

// partOf returns the part of a Ref's bytes that another, within it, stands for.
func partOf(bytes []byte, whole, part stripe.Ref) []byte {
	return bytes[part.Offset-whole.Offset:][:part.Length]
}

func costOf(ref stripe.Ref) int { return bufpool.Size(int(ref.Length)) + pieceOverhead }

// NewCache returns a cache that takes at most limit bytes, and none soon after its last read.
func NewCache(fetch Reader, limit int) *Cache {
	return &Cache{fetch: fetch, limit: limit, byStripe: map[stripe.Ref][]*piece{}}
}

// Read is a Reader. It fetches only what no other reader has lately fetched, or is fetching.
func (c *Cache) Read(ctx context.Context, ref stripe.Ref, into []byte) error {
	c.mu.Lock()
	others, gap := c.join(ref)
	own := c.claim(gap)
	c.mu.Unlock()
	defer c.release(append(others, own))

	// A fetch never waits for another, or two readers could wait for each other.
	if err := c.fillGap(ctx, gap, own, partOf(into, ref, gap)); err != nil {
		return err
	}
	for _, p := range others {
		overlap := between(ref, max(ref.Offset, p.Offset), min(endOf(ref), endOf(p.Ref)))
		if err := c.deliver(ctx, p, overlap, partOf(into, ref, overlap)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cache) fillGap(ctx context.Context, gap stripe.Ref, own *piece, into []byte) error {
	if gap.Length == 0 {
		return nil
	}
	if own == nil {
		return c.fetch(ctx, gap, into)
	}
	own.buffer = bufpool.Borrow(len(into))
	err := c.fetch(ctx, gap, *own.buffer)
	own.isSound = err == nil
	close(own.ended)
	if own.isSound {
		copy(into, *own.buffer)
	}
	return err
}

// deliver does not pass on another's failure, which may be only that its client has gone.
func (c *Cache) deliver(ctx context.Context, p *piece, ref stripe.Ref, into []byte) error {
	select {
	case <-p.ended:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if !p.isSound {
		return c.fetch(ctx, ref, into)
	}
	sharedBytes.Add(float64(copy(into, partOf(*p.buffer, p.Ref, ref))))
	return nil
}

// overlapping returns the bounds of the pieces that have any of ref.
func overlapping(pieces []*piece, ref stripe.Ref) (from, to int) {
	from = sort.Search(len(pieces), func(i int) bool { return endOf(pieces[i].Ref) > ref.Offset })
	to = sort.Search(len(pieces), func(i int) bool { return pieces[i].Offset >= endOf(ref) })
	return from, to
}

// join returns the pieces that cover the start and the end of ref, and the gap between them.
// Any in the middle are left out, so that no read takes more than one fetch.
func (c *Cache) join(ref stripe.Ref) (joined []*piece, gap stripe.Ref) {
	pieces := c.byStripe[stripeOf(ref)]
	first, end := overlapping(pieces, ref)
	from, to := ref.Offset, endOf(ref)
	for ; first < end && pieces[first].Offset <= from && pieces[first].isWorthJoining(); first++ {
		joined = append(joined, pieces[first])
		from = min(endOf(pieces[first].Ref), to)
	}
	for ; first < end && endOf(pieces[end-1].Ref) >= to && pieces[end-1].isWorthJoining(); end-- {
		joined = append(joined, pieces[end-1])
		to = max(pieces[end-1].Offset, from)
	}
	for _, p := range joined {
		p.users++
	}
	return joined, between(ref, from, to)
}

func (p *piece) isWorthJoining() bool {
	select {
	case <-p.ended:
		return p.isSound
	default:
		return time.Since(p.began) < maxFetchJoined
	}
}

// claim lists a piece for the caller to fetch, in place of those that it overlaps. It returns nil if there is no room.
func (c *Cache) claim(gap stripe.Ref) *piece {
	if gap.Length == 0 || !c.makeRoom(costOf(gap)) {
		return nil
	}
	key := stripeOf(gap)
	first, end := overlapping(c.byStripe[key], gap)
	for range end - first {
		c.unlist(c.byStripe[key][first])
	}
	p := &piece{Ref: gap, began: time.Now(), ended: make(chan struct{}), users: 1}
	p.listing = c.byAge.PushBack(p)
	c.byStripe[key] = slices.Insert(c.byStripe[key], first, p)
	c.used += costOf(gap)
	c.sweepLater()
	return p
}

func (c *Cache) makeRoom(cost int) bool {
	for e := c.byAge.Front(); e != nil && c.used+cost > c.limit; {
		p := e.Value.(*piece)
		e = e.Next()
		if p.users == 0 {
			c.unlist(p)
		}
	}
	return c.used+cost <= c.limit
}

func (c *Cache) unlist(p *piece) {
	key := stripeOf(p.Ref)
	i, _ := overlapping(c.byStripe[key], p.Ref)
	c.byStripe[key] = slices.Delete(c.byStripe[key], i, i+1)
	if len(c.byStripe[key]) == 0 {
		delete(c.byStripe, key)
	}
	c.byAge.Remove(p.listing)
	p.listing = nil
	c.freeIfUnused(p)
}

// release passes over nil.
func (c *Cache) release(pieces []*piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range pieces {
		if p != nil {
			p.users--
			c.freeIfUnused(p)
		}
	}
}

func (c *Cache) freeIfUnused(p *piece) {
	if p.listing == nil && p.users == 0 {
		c.used -= costOf(p.Ref)
		bufpool.Recycle(p.buffer)
	}
}

func (c *Cache) sweepLater() {
	if !c.isSweeping && c.byAge.Len() > 0 {
		c.isSweeping = true
		time.AfterFunc(lifetime/4, c.sweep)
	}
}

// sweep drops old pieces, however many read them. So memory comes back, and readers still meet a drive's rot and report it.
func (c *Cache) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.byAge.Len() > 0 {
		oldest := c.byAge.Front().Value.(*piece)
		if time.Since(oldest.began) < lifetime {
			break
		}
		c.unlist(oldest)
	}
	c.isSweeping = false
	c.sweepLater()
}
