package admit

import (
	"cmp"
	"container/list"
	"context"
	"math"
	"sync"
	"time"

	"shoal/internal/delay"
	"shoal/internal/fs/schema"
)

// A Gate admits long writes, a turn for each block, at the pace at which they
// are being stored. Once through it, bytes cost the fabric whether or not their
// client still waits. So the queue is kept on this side, where giving up is free,
// and the time beyond is kept to about GateTime.
type Gate struct {
	// When the queue outlasts clients' patience, first come, first served serves
	// only those who are about to give up, and finishes nothing. So while the
	// oldest has waited for patience, if that is set, the newest goes first, but
	// for one time in oldestOneIn, lest anyone starve.
	Patience time.Duration
	// Sessions, if not nil, returns how many front-ends share the links. It is set before the first write.
	Sessions func() int
	// least is the number of turns that it has however slow the work is. 0 means what floor says.
	least int

	Mu         sync.Mutex
	most       int               // turns, for which there is memory. 0 means MaxTurns.
	straggling float64           // of the turns that are taken: see SetStragglers
	Taken      float64           // a short write takes a part of a turn
	recent     float64           // turns' worth of work done, each fading over GateTime
	faded      time.Time         // up to when they have
	queues     map[string]*queue // those that are not empty, by client
	order      list.List         // of the same, in the order of their turns
}

// A queue is one client's applicants. Clients take turns, so that one whose
// uploads all stall keeps only itself waiting.
type queue struct {
	client  string
	place   *list.Element // in gate.order
	waiting list.List     // of *applicant, oldest first; bounded by the callers
	passed  int           // times in a row that the oldest has been passed over
}

type clientKey struct{}

// WithClient names the client whose uploads and reads are made with the context that it returns.
// When they have to wait, different clients take turns.
func WithClient(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, clientKey{}, name)
}

func clientOf(ctx context.Context) string {
	name, _ := ctx.Value(clientKey{}).(string)
	return name
}

const (
	GateTime           = 400 * time.Millisecond
	MinTurns, MaxTurns = 2 * BlocksAhead, 128
	maxStretch         = 6
	// Many front-ends share allMinTurns instead, down to crowdMinTurns each. With MinTurns
	// each they would put seconds of writes in the network, and all else would wait behind those.
	allMinTurns, crowdMinTurns = 128, 4

	UploadPatience = 750 * time.Millisecond
	oldestOneIn    = 8
)

type applicant struct {
	turns    float64
	since    time.Time
	admitted chan struct{}
}

// Enter waits for turns, which the caller must give back to leave.
func (g *Gate) Enter(ctx context.Context, turns float64) error {
	defer delay.Admission.Begin(1).End()
	a := &applicant{turns, time.Now(), make(chan struct{})}
	g.Mu.Lock()
	q := g.queueFor(ctx)
	place := q.waiting.PushBack(a)
	g.admit()
	g.Mu.Unlock()

	select {
	case <-a.admitted:
		return nil
	case <-ctx.Done():
	}
	g.Mu.Lock()
	defer g.Mu.Unlock()
	select {
	case <-a.admitted:
		g.Taken -= turns
	default:
		g.remove(q, place)
	}
	g.admit()
	return context.Cause(ctx)
}

// Leave gives back turns whose work is done.
func (g *Gate) Leave(turns float64) { g.Adjust(-turns, turns) }

// Adjust takes turns without waiting, or gives them back if the number is negative.
// It also counts the given turns' worth of work as done, which widens the gate.
func (g *Gate) Adjust(turns, done float64) {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	g.fade()
	g.Taken += turns
	g.recent += done
	g.admit()
}

func (g *Gate) fade() {
	now := time.Now()
	g.recent, g.faded = g.recent*math.Exp(-float64(now.Sub(g.faded))/float64(GateTime)), now
}

// limit is the number of turns that may be out at once.
func (g *Gate) limit() int { return min(max(int(g.recent), g.floor()), g.ceiling()) }

func (g *Gate) floor() int {
	if g.Sessions == nil {
		return cmp.Or(g.least, MinTurns)
	}
	return min(max(allMinTurns/g.Sessions(), crowdMinTurns), MinTurns)
}

func (g *Gate) ceiling() int { return cmp.Or(g.most, MaxTurns) }

// SetStragglers says how many of the admitted bytes wait only for slow links. The gate lets in
// that much more, so that the quick links have work, until it holds maxStretch times its limit.
func (g *Gate) SetStragglers(bytes int) {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	g.straggling = float64(bytes) / LargeBlock
	g.admit()
}

// stretchedLimit is limit, with the turns of stragglers.
func (g *Gate) stretchedLimit() float64 {
	limit := float64(g.limit())
	return min(limit+g.straggling, maxStretch*limit, float64(g.ceiling()))
}

// GatherBytes is how much the writes that have turns may gather before they are
// stored. It is half of what the gate admits, so the other half can be on its way.
func (g *Gate) GatherBytes() int {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	return g.limit() * LargeBlock / 2
}

func (g *Gate) isInUse() bool {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	return g.Taken >= 1
}

func (g *Gate) admit() {
	g.fade()
	limit := g.stretchedLimit()
	for g.order.Len() > 0 {
		q := g.order.Front().Value.(*queue)
		next := q.waiting.Front()
		passed := 0
		if g.Patience > 0 && q.passed+1 < oldestOneIn && time.Since(next.Value.(*applicant).since) >= g.Patience {
			next = q.waiting.Back()
			passed = q.passed + 1
		}
		a := next.Value.(*applicant)
		if g.Taken+a.turns > limit {
			return
		}
		g.Taken += a.turns
		q.passed = passed
		g.order.MoveToBack(q.place)
		g.remove(q, next)
		close(a.admitted)
	}
}

func (g *Gate) queueFor(ctx context.Context) *queue {
	client := clientOf(ctx)
	if g.queues == nil {
		g.queues = make(map[string]*queue)
	}
	q := g.queues[client]
	if q == nil {
		q = &queue{client: client}
		q.place = g.order.PushBack(q)
		g.queues[client] = q
	}
	return q
}

func (g *Gate) remove(q *queue, applicant *list.Element) {
	q.waiting.Remove(applicant)
	if q.waiting.Len() == 0 {
		g.order.Remove(q.place)
		delete(g.queues, q.client)
	}
}

// fileQueues bounds the files that a FairGate tells apart.
const fileQueues = 1021

// A FairGate lets only one write of each file wait at its gate. So the files
// take turns, and every client keeps hearing from its front-end.
type FairGate struct {
	Gate
	heads [fileQueues]chan struct{} // each holds a token while a write waits
}

func NewFairGate() *FairGate {
	g := new(FairGate)
	for i := range g.heads {
		g.heads[i] = make(chan struct{}, 1)
	}
	return g
}

// EnterFor is enter for a write to a file.
func (g *FairGate) EnterFor(ctx context.Context, file schema.Ino, turns float64) error {
	head := g.heads[file%fileQueues]
	select {
	case head <- struct{}{}:
		defer func() { <-head }()
		return g.Enter(ctx, turns)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// An upload is let in for a run of up to BlocksAhead blocks, and only a few are in at
// once. So a part goes through in one piece, rather than all parts crawling side by side.
// Those that wait are not read, and so their clients send nothing: a network that thousands
// send into at once loses so many packets that some connections take a minute to recover.
const (
	MinUploads = 3
	// A run's place lapses once it has waited for its client for BlockPatience a block. So
	// the places admit more than a run each in GateTime, and their gate widens, unless it is
	// the storing that holds them up. No number of slow clients can then keep out the rest.
	BlockPatience = 40 * time.Millisecond
)

func NewUploadGate() *Gate { return &Gate{least: MinUploads, Patience: UploadPatience} }

// A Pass takes an upload through two gates: that of uploads, at which it needs a place
// to be read, and that of writes, at which each block needs a turn to be stored.
type Pass struct {
	Uploads, Writes *Gate

	Left     int64 // bytes that are expected yet; if it runs out, no limit is known
	runLeft  int   // blocks
	hasPlace bool
	patience time.Duration // how much longer the place will wait for the client
}

// Read calls a reader of one block, and reports whether the caller now owns a turn for it.
func (p *Pass) Read(ctx context.Context, read func() (int, error)) (hasTurn bool, err error) {
	if p.runLeft == 0 && p.Left != 0 {
		if err := p.beginRun(ctx); err != nil {
			return false, err
		}
	}
	n, err := p.awaitClient(read)
	p.Left -= int64(n)
	if err != nil || n == 0 {
		return false, err
	}
	p.runLeft = max(p.runLeft-1, 0)
	if !p.hasPlace {
		// While blocks wait to be stored, there is no call to let more uploads in.
		p.Uploads.Adjust(1, 0)
		p.hasPlace = true
	}
	err = p.Writes.Enter(ctx, 1)
	p.Uploads.Adjust(0, float64(n)/(BlocksAhead*LargeBlock))
	if p.runLeft == 0 {
		p.Close()
	}
	return err == nil, err
}

func (p *Pass) beginRun(ctx context.Context) error {
	if err := p.Uploads.Enter(ctx, 1); err != nil {
		return err
	}
	p.hasPlace = true
	p.runLeft = BlocksAhead
	if p.Left > 0 {
		p.runLeft = int(min((p.Left+LargeBlock-1)/LargeBlock, BlocksAhead))
	}
	p.patience = time.Duration(p.runLeft) * BlockPatience
	return nil
}

// awaitClient calls read, and gives up the place meanwhile if patience runs out.
func (p *Pass) awaitClient(read func() (int, error)) (int, error) {
	if !p.hasPlace {
		return read()
	}
	began := time.Now()
	lapse := time.AfterFunc(p.patience, func() { p.Uploads.Adjust(-1, 0) })
	n, err := read()
	p.hasPlace = lapse.Stop()
	p.patience -= time.Since(began)
	return n, err
}

// Close gives up the place, if the upload has one.
func (p *Pass) Close() {
	if p.hasPlace {
		p.Uploads.Adjust(-1, 0)
		p.hasPlace = false
	}
}
