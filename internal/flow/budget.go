package flow

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/delay"
)

// DefaultBudget is the memory for a front-end's requests in flight. The layers
// below hold up to as much again for them.
const DefaultBudget = 512 << 20

// MinBudget is the least whose shares each have room for several of their largest requests.
const MinBudget = 256 << 20

// StackCost is what a request should be charged for its goroutine's stack.
const StackCost = 32 << 10

// A Share is the part of a budget that one kind of request may fill. Each has a
// queue of its own, so that short requests do not wait behind a checkpoint or a
// restore, nor the one behind the other.
type Share int

const (
	Short        Share = iota // all requests that are not named below
	LargeCalls                // NFS writes, which wait for a stripe
	LargeReplies              // long NFS reads
	Uploads                   // S3 requests that stream a body in
	Downloads                 // S3 requests that stream a body out
	Documents                 // S3 requests that parse or build long XML
	Unstable                  // NFS writes that have been answered, and are not yet stored
	shareCount
)

// The shares add up to more than the budget, since they are seldom all in use.
// Those of S3, whose requests can last for minutes, cannot fill it between them.
var shareRules = [shareCount]struct {
	name  string
	parts int64 // of budgetParts
	// When a queue outlasts its clients' patience, serving it in order serves only
	// those who are about to give up, and finishes nothing. So where newestFirst is
	// set, the newest goes first while the oldest has waited for longWait. NFS does
	// not need that, because its clients hear replies to their other calls meanwhile.
	newestFirst bool
}{
	Short:        {"short", 11, false},
	LargeCalls:   {"large_calls", 6, false},
	LargeReplies: {"large_replies", 3, false},
	Uploads:      {"uploads", 12, true},
	Downloads:    {"downloads", 10, false},
	Documents:    {"documents", 4, false},
	Unstable:     {"unstable", 8, false},
}

const (
	budgetParts = 32

	longWait = 750 * time.Millisecond
	// The oldest still gets one turn in oldestOneIn, so that it cannot starve.
	oldestOneIn = 8

	// A client must leave free one part in sparedOneIn of what the others have left of a share. So
	// a newcomer finds room at once, even if a few clients hold all that they can and then stall.
	sparedOneIn = 8

	// A holder is stalled once it has been found waiting for its client at more
	// than stallTicks ticks, with no progress in between. Unlike the time of day,
	// ticks stop while this process does, which is no client's fault.
	stallTick  = 250 * time.Millisecond
	stallTicks = 8

	// departureCheck is how often a request that waits looks whether its client has left.
	departureCheck = 500 * time.Millisecond
)

// ErrStalled is the reason for which a Budget drops a holder.
var ErrStalled = errors.New("client is stalled, and others need its memory")

// ErrDeparted ends the wait of a request whose client has left.
var ErrDeparted = errors.New("client left while its request waited for memory")

// A Budget is memory for the requests of clients that have rights. A request pays
// in advance for all that it will hold. Clients that wait take turns, and memory
// is taken back from a stalled one only when somebody is waiting for it.
type Budget struct {
	limit int64

	mu      sync.Mutex
	used    int64
	shares  [shareCount]share
	clients map[string]*client
	// projects has each that has drawn on the budget while it had a limit.
	projects map[uint64]*client
	holders  map[*Holder]struct{}
	// turn is the share that is served next. If exhausted is set, its next request
	// lacks only room in the budget as a whole, and no other may pass it.
	turn      Share
	exhausted bool
	policing  bool
}

type share struct {
	limit, clientLimit int64
	used               int64
	usedAtLimits       int64     // the part of used whose accounts have a binding limit
	waiting            list.List // of *queue that are not empty, in the order of their turns
}

// A client is whoever the budget is fair to: an address, an access key, or a project that has a limit.
type client struct {
	name    string
	holders int
	queues  [shareCount]queue
}

// A queue is one client's use of one share.
type queue struct {
	used       int64
	waiters    list.List     // of *waiter, oldest first
	place      *list.Element // in share.waiting, or nil
	passedOver int           // times in a row that the oldest has not gone first
}

type waiter struct {
	account Account
	bytes   int64
	since   time.Time
	granted chan struct{}
}

// NewBudget returns a budget of the given size.
func NewBudget(bytes int64) *Budget {
	b := &Budget{limit: bytes, clients: map[string]*client{}, projects: map[uint64]*client{}, holders: map[*Holder]struct{}{}}
	for i := range b.shares {
		s := &b.shares[i]
		s.limit = bytes / budgetParts * shareRules[i].parts
		s.clientLimit = s.limit - s.limit/sparedOneIn
	}
	// One document can cost nearly half of its share. If another client left less than
	// that, it would wait for as long as that client liked, and all behind it too.
	b.shares[Documents].clientLimit = b.shares[Documents].limit / 2
	return b
}

// ClientLimit returns how much of a share one client may hold. A request that
// asks for more is charged only this, and so runs alone.
func (b *Budget) ClientLimit(s Share) int64 { return b.shares[s].clientLimit }

// Used returns the bytes that are held now.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// An Allowance is memory from one share, for work that outlasts its request and can be
// done in another way if there is none. It belongs to no client, and nobody waits for it.
type Allowance struct {
	budget *Budget
	share  Share
}

// Allowance returns an allowance from a share that no Holder draws on.
func (b *Budget) Allowance(from Share) Allowance { return Allowance{b, from} }

// TryAcquire takes memory, unless the share is full or requests need the rest of the budget.
func (a Allowance) TryAcquire(bytes int64) bool {
	b := a.budget
	s := &b.shares[a.share]
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.exhausted || s.used+bytes > s.limit || b.used+bytes > b.limit {
		return false
	}
	s.used += bytes
	b.used += bytes
	return true
}

// Release gives back memory.
func (a Allowance) Release(bytes int64) {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shares[a.share].used -= bytes
	b.used -= bytes
	b.grantAll()
}

// A Holder is one connection's part in a budget.
type Holder struct {
	// Account is that of its requests which work in no project with a limit.
	Account
	// Receiving and Sending tell the budget when the holder waits for its client.
	Receiving, Sending Transfer
	// Departed, if not nil, reports whether the client has left. Nobody reads from a
	// connection while its request waits, so nothing else would notice that, and its
	// unread bytes would stay in the kernel until its turn came.
	Departed func() bool

	budget *Budget
	client *client
	drop   func(cause error)
	held   [shareCount]int64 // guarded by budget.mu
}

// Join returns a holder for the named client. If the holder stalls, drop is
// called, and must make it release its memory. The caller must call Leave.
func (b *Budget) Join(clientName string, drop func(cause error)) *Holder {
	h := &Holder{budget: b, drop: drop}
	h.Account = Account{holder: h}
	b.mu.Lock()
	defer b.mu.Unlock()
	h.client = b.clients[clientName]
	if h.client == nil {
		h.client = &client{name: clientName}
		b.clients[clientName] = h.client
	}
	h.client.holders++
	b.holders[h] = struct{}{}
	return h
}

// Leave ends a holder, which must have released all its memory.
func (h *Holder) Leave() {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.holders, h)
	h.client.holders--
	if h.client.holders == 0 {
		delete(b.clients, h.client.name)
	}
}

// Acquire waits for memory. It fails only if ctx ends or the client departs.
func (a Account) Acquire(ctx context.Context, from Share, bytes int64) error {
	b := a.holder.budget
	s := &b.shares[from]
	bytes = min(bytes, s.clientLimit)

	b.mu.Lock()
	if a.tryCharge(from, bytes) {
		b.mu.Unlock()
		return nil
	}
	q := a.queue(from)
	w := &waiter{account: a, bytes: bytes, since: time.Now(), granted: make(chan struct{})}
	place := q.waiters.PushBack(w)
	if q.place == nil {
		q.place = s.waiting.PushBack(q)
	}
	b.grantAll()
	if !b.policing {
		b.policing = true
		go b.police()
	}
	b.mu.Unlock()
	memoryWaits.WithLabelValues(shareRules[from].name).Inc()
	var timer delay.Timer
	timer.Start()
	defer timer.Stop()
	defer delay.Admission.Begin(1).End()

	err := w.wait(ctx)
	if err == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-w.granted:
		a.charge(from, -bytes)
	default:
		s.remove(q, place)
	}
	b.grantAll()
	return err
}

// TryAcquire takes memory only if that needs no wait.
func (a Account) TryAcquire(from Share, bytes int64) bool {
	a.holder.budget.mu.Lock()
	defer a.holder.budget.mu.Unlock()
	return a.tryCharge(from, min(bytes, a.holder.budget.shares[from].clientLimit))
}

func (a Account) tryCharge(from Share, bytes int64) bool {
	b := a.holder.budget
	s := &b.shares[from]
	hasRoom := a.mayHold(s, a.queue(from), bytes) && s.used+bytes <= s.limit && b.used+bytes <= b.limit
	if !hasRoom || s.waiting.Len() > 0 || b.exhausted {
		return false
	}
	a.charge(from, bytes)
	return true
}

func (w *waiter) wait(ctx context.Context) error {
	var checks <-chan time.Time
	if w.account.holder.Departed != nil {
		checks = time.Tick(departureCheck)
	}
	for {
		select {
		case <-w.granted:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-checks:
			if w.account.holder.Departed() {
				return ErrDeparted
			}
		}
	}
}

// Release gives back memory. What exceeded ClientLimit must be given back in one piece.
func (a Account) Release(to Share, bytes int64) {
	b := a.holder.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	a.charge(to, -min(bytes, b.shares[to].clientLimit))
	b.grantAll()
}

func (a Account) charge(s Share, bytes int64) {
	a.holder.held[s] += bytes
	a.queue(s).used += bytes
	if a.limit.IsBinding {
		a.holder.budget.shares[s].usedAtLimits += bytes
	}
	a.holder.budget.shares[s].used += bytes
	a.holder.budget.used += bytes
}

// grantAll goes round the shares until none can admit another request.
func (b *Budget) grantAll() {
	b.exhausted = false
	for idle := Share(0); idle < shareCount; b.turn = (b.turn + 1) % shareCount {
		s := &b.shares[b.turn]
		q, place := s.next(shareRules[b.turn].newestFirst)
		if q == nil {
			idle++
			continue
		}
		w := place.Value.(*waiter)
		if b.used+w.bytes > b.limit {
			b.exhausted = true
			return
		}
		if place == q.waiters.Front() {
			q.passedOver = 0
		} else {
			q.passedOver++
		}
		s.waiting.MoveToBack(q.place)
		s.remove(q, place)
		w.account.charge(b.turn, w.bytes)
		close(w.granted)
		idle = 0
	}
}

// next returns the request whose turn it is, or nil if the share has no room for it.
func (s *share) next(newestFirst bool) (*queue, *list.Element) {
	for e := s.waiting.Front(); e != nil; e = e.Next() {
		q := e.Value.(*queue)
		place := q.waiters.Front()
		if newestFirst && q.passedOver+1 < oldestOneIn && time.Since(place.Value.(*waiter).since) >= longWait {
			place = q.waiters.Back()
		}
		w := place.Value.(*waiter)
		if !w.account.mayHold(s, q, w.bytes) {
			continue // this client waits for itself, and must not hold up the others
		}
		if s.used+w.bytes > s.limit {
			break
		}
		return q, place
	}
	return nil, nil
}

func (s *share) remove(q *queue, place *list.Element) {
	q.waiters.Remove(place)
	if q.waiters.Len() == 0 {
		s.waiting.Remove(q.place)
		q.place = nil
	}
}

// police drops stalled holders, for as long as any request waits.
func (b *Budget) police() {
	for {
		time.Sleep(stallTick)
		stalled, anyWaits := b.findStalled()
		if !anyWaits {
			return
		}
		for _, h := range stalled {
			closedConnections.WithLabelValues("stalled").Inc()
			h.drop(ErrStalled)
		}
	}
}

func (b *Budget) findStalled() (stalled []*Holder, anyWaits bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.shares {
		anyWaits = anyWaits || b.shares[i].waiting.Len() > 0
	}
	b.policing = anyWaits
	for h := range b.holders {
		if h.isInTheWay() && max(h.Receiving.tick(), h.Sending.tick()) > stallTicks {
			stalled = append(stalled, h)
		}
	}
	return stalled, anyWaits
}

// isInTheWay reports whether some request waits for memory that h holds.
func (h *Holder) isInTheWay() bool {
	for i, held := range h.held {
		if held > 0 && (h.budget.exhausted || h.budget.shares[i].waiting.Len() > 0) {
			return true
		}
	}
	return false
}

// A Transfer is one direction of a holder's traffic with its client.
type Transfer struct {
	waiting atomic.Bool
	ticks   atomic.Int32
	moved   int // the mover's own: bytes since the last progress
}

// MinProgress is how much of a transfer must move every two seconds, if it is to keep memory that others are waiting for.
const MinProgress = 256 << 10

// Advance is told of bytes that have moved, while the wait may go on.
func (t *Transfer) Advance(bytes int) {
	if t.moved += bytes; t.moved >= MinProgress {
		t.moved = 0
		t.ticks.Store(0)
	}
}

// Begin says that the holder is about to wait for its client.
func (t *Transfer) Begin() { t.waiting.Store(true) }

// End says that the wait is over. If it did not bring enough to count as
// progress, then its length is added to that of the next.
func (t *Transfer) End(progress bool) {
	t.waiting.Store(false)
	if progress {
		t.ticks.Store(0)
	}
}

// tick returns for how many ticks the transfer has waited, or 0 if it does not wait now.
func (t *Transfer) tick() int32 {
	if !t.waiting.Load() {
		return 0
	}
	return t.ticks.Add(1)
}
