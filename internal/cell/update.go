package cell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/delay"
	"shoal/internal/fabric"
)

// An Edit changes a page's body in place, and says whether it did. It runs with
// the other edits of its round, perhaps many times, so it must not block, and
// only its last call counts. The others may see a body that the cell never comes to have.
type Edit func(body []byte) (changed bool)

// Update applies edit atomically, in one round trip or two, and returns a page that
// includes it. Unless the session has ended, an error means that the edit was
// not applied and never will be.
func (s *Store) Update(ctx context.Context, a Addr, edit Edit) (*Page, error) {
	if s.session.ID() == 0 {
		return nil, ErrObserver
	}
	return s.retry(ctx, func() (*Page, error) { return s.updates.join(a, edit) })
}

const (
	// hintLife is how long a page that other sessions write is likely to stay current.
	// A swap from a stale hint costs a round trip more than reading first.
	hintLife = 2 * time.Millisecond
	// After eagerTries lost races, a round backs off for a random time: up to as
	// long as it has spent so far, which suits any network and any load.
	eagerTries = 1
	maxBackoff = 50 * time.Millisecond
)

// maxSwapping bounds the cells that a session updates at once. Beyond what
// keeps the drives busy, more only makes each update take longer, and so more
// likely to meet another front-end's. Edits that wait share a CAS meanwhile.
const maxSwapping = 256

func (s *Store) serveUpdates(t *turn[Edit]) (*Page, error) {
	s.swapping <- struct{}{}
	var contended delay.Wait
	defer func() {
		contended.End()
		<-s.swapping
		editsTotal.Add(float64(len(t.requests)))
	}()
	k := s.knowledgeOf(t.addr)
	wasScouted := s.takeScouted(t.addr, &k)
	for lost, began := 0, time.Now(); ; {
		if t.gather() {
			k.isCurrent = false
		}
		g, err := s.groupOf(t.addr)
		if err != nil {
			return nil, err
		}
		base, err := s.findBase(g, &k)
		if errors.Is(err, errRaced) {
			continue
		}
		if err != nil {
			return nil, err
		}

		next, changed := base.clone(), false
		for _, edit := range t.requests {
			changed = edit(next.body()) || changed
		}
		if !changed {
			if k.isCurrent {
				s.unchanged.add(t.addr)
				return k.complete, nil
			}
			k.complete, k.mustAgree = nil, true
			continue
		}
		var how pedigree
		switch {
		case k.complete == nil:
			how = ordered | pipelined
			pipelinedTotal.Inc()
		case lost > 0 || base.shared(s.session.ID()):
			how = ordered
		}
		if base, err = s.baseFor(g, base); errors.Is(err, errRaced) {
			k.complete, k.mustAgree = nil, true
			continue
		}
		if err != nil {
			return nil, err
		}
		counter := base.header().counter() + 1
		next.addReceipt(s.session.ID(), counter)
		next.seal(g, counter, s.session.ID(), how)

		if k.complete, k.first.image, err = s.swap(g, base, next, how); !errors.Is(err, errRaced) {
			return k.complete, err
		}
		conflictsTotal.Inc()
		s.noteQueue(t.addr)
		contended.End()
		contended = delay.Page.Begin(len(t.requests))
		k.isCurrent, k.isShared, k.isTipFresh = k.complete != nil, true, k.first.image != nil
		if wasScouted { // That may have been long ago, so this says little of the contention.
			wasScouted = false
			continue
		}
		if lost++; lost > eagerTries {
			limit := min(maxBackoff, time.Since(began)+1)
			time.Sleep(time.Duration(s.session.Random() % uint64(limit)))
			k.complete, k.isTipFresh = nil, false
		}
	}
}

// knowledge is what a round of updates has of its cell.
type knowledge struct {
	complete *Page // or nil
	// isCurrent says that this was the cell's value after the last request came.
	isCurrent bool
	first     tip
	// isTipFresh says that first is worth a try without another read.
	isTipFresh bool
	isShared   bool
	// mustAgree says that the next read must ask every member.
	mustAgree bool
}

func (s *Store) knowledgeOf(a Addr) (k knowledge) {
	k.complete = s.Hint(a)
	k.mustAgree = s.unchanged.has(a)
	if hint := k.complete; hint != nil && hint.image.shared(s.session.ID()) {
		// After a change of configuration, the first member's version would be of no use.
		k.isShared = hint.config == s.session.Map().Groups[a.Group()].Config
		if time.Since(hint.found) > hintLife {
			k.complete = nil
		}
	}
	return k
}

// findBase returns a version for an update to start from. That is k.complete, unless the update is to be pipelined.
func (s *Store) findBase(g group, k *knowledge) (_ *image, err error) {
	if g.Short() {
		return nil, errShort
	}
	if k.complete != nil && k.complete.config == g.Config {
		return k.complete.image, nil
	}
	k.complete, k.isCurrent = nil, false
	if k.isShared && !k.mustAgree && g.isPipelining() {
		if !k.isTipFresh || k.first.config != g.Config {
			if k.first, k.complete, err = s.readTip(g); err != nil {
				return nil, err
			}
		}
		if k.complete != nil {
			return k.complete.image, nil
		}
		if g.mayBuildOn(k.first) {
			return k.first.image, nil
		}
	}
	k.isTipFresh = false
	if k.complete, err = s.read(g, agreed, k.first.image); err != nil {
		return nil, err
	}
	k.isCurrent, k.mustAgree = true, false
	return k.complete.image, nil
}

// swap replaces base by next, and learns whether it did. With errRaced it may
// return the cell's value, or else the rival version that the first member holds.
func (s *Store) swap(g group, base, next *image, how pedigree) (page *Page, rival *image, err error) {
	switch try := s.trySwap(g, base, next, how); {
	case try.err == nil:
		g.swaps = s.swapsOf(g.addr).Add(1)
		page = s.remember(g, next, nil)
		s.noteWrite(g.addr, page)
		return page, nil, nil
	case try.doubtful:
		if page, err = s.decide(g.addr, next.header().counter()); err == nil {
			g.swaps = s.swapsOf(g.addr).Add(1)
			s.remember(g, page.image, nil)
		}
		return page, nil, err
	case try.unanimous:
		return s.remember(g, try.rival, nil), nil, try.err
	default:
		return nil, try.rival, fullIfNoSpace(try.err)
	}
}

// A trial is what came of one attempt at a swap.
type trial struct {
	err error
	// doubtful: the new version may yet become, or have been, the cell's value.
	doubtful bool
	// rival is what the first member held instead; unanimous, that all did.
	rival     *image
	unanimous bool
}

// trySwap swaps all the members together, unless the version is ordered.
// Sending to one first costs a round trip, and spares rivals a fork.
func (s *Store) trySwap(g group, base, next *image, how pedigree) (try trial) {
	swapsTotal.Inc()
	vanguard := len(g.Members)
	if how&ordered != 0 {
		vanguard = 1
	}
	changes := g.changes(base, next)
	ops := make([]cluster.Op, len(g.Members))
	found, headers := spareImages.Get().(*image), make([]header, len(ops))
	ops[0] = g.swap(0, base.header(), changes, found[:])
	for i := 1; i < len(ops); i++ {
		ops[i] = g.swap(i, base.header(), changes, headers[i][:])
	}
	if try.err = s.copyTo(g, next, ops[:vanguard]); try.err == nil && vanguard < len(ops) {
		try.doubtful, try.err = true, s.copyTo(g, next, ops[vanguard:])
		if try.err == errRaced && how&pipelined != 0 {
			try.err = s.swapLateMembers(g, base, next, ops[vanguard:])
		}
	}
	try.doubtful = try.doubtful || slices.ContainsFunc(ops[:vanguard], mayHaveLanded)
	if try.doubtful || ops[0].Err != errRaced {
		spareImages.Put(found)
		return try
	}
	if first := g.inspect(found); !first.lacksVersion() {
		try.rival = first.image
	}
	try.unanimous = try.rival != nil && !slices.ContainsFunc(ops[1:], func(op cluster.Op) bool {
		return op.Err != errRaced || header(op.Into) != *found.header()
	})
	return try
}

func mayHaveLanded(op cluster.Op) bool {
	refused := op.Err == errRaced || errors.Is(op.Err, fabric.ErrStaleEpoch) ||
		errors.Is(op.Err, fabric.ErrIncarnation) || errors.Is(op.Err, fabric.ErrNoSpace)
	return op.Resent || !refused
}

// decide learns the fate of this session's doubtful swap to the given counter.
// If that was not applied, it returns errRaced with the page. The fate is fixed only once the
// cell has moved past the version that the swap expects, so if need be decide
// bumps it there. It gives up only by ending the session: the layers above may
// then assume that a live session's updates are all decided.
func (s *Store) decide(a Addr, counter uint64) (*Page, error) {
	doubtsTotal.Inc()
	page, err := s.retryIn(s.session.Context(), a, func(g group) (*Page, error) {
		page, err := s.read(g, agreed, nil)
		if err != nil || page.image.header().counter() >= counter {
			return page, err
		}
		from, err := s.baseFor(g, page.image)
		if err != nil {
			return nil, err
		}
		bumped := page.image.clone()
		how := ordered
		if from.header().counter()+1 < counter { // The swap was pipelined, and its base has been given up.
			how |= pipelined
		}
		bumped.seal(g, counter, s.session.ID(), how)
		if err := s.trySwap(g, from, bumped, how).err; err != nil {
			return nil, err
		}
		return s.remember(g, bumped, nil), nil
	})
	if err == nil {
		switch applied, known := page.image.includes(s.session.ID(), counter); {
		case applied:
			return page, nil
		case known:
			return page, errRaced
		}
		err = errors.New("too many sessions have changed it since")
	}
	err = fmt.Errorf("the outcome of an update to %v is unknown: %w", a, err)
	s.session.Abandon(err)
	return nil, err
}
