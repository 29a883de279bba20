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
// only its last call counts.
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
	a := t.addr
	base := s.Hint(a)
	if base != nil && base.image.shared(s.session.ID()) && time.Since(base.found) > hintLife {
		base = nil
	}
	var rival *image
	current := false // base was the cell's value after the last request came
	for lost, began := 0, time.Now(); ; {
		if t.gather() {
			current = false
		}
		g, err := s.groupOf(a)
		if err != nil {
			return nil, err
		}
		if g.Short() {
			return nil, errShort
		}
		if base == nil || base.config != g.Config {
			if base, err = s.read(g, agreed, rival); errors.Is(err, errRaced) {
				continue
			} else if err != nil {
				return nil, err
			}
			current = true
		}

		next, changed := base.image.clone(), false
		for _, edit := range t.requests {
			changed = edit(next.body()) || changed
		}
		if !changed {
			if current {
				return base, nil
			}
			base = nil
			continue
		}
		from, err := s.baseFor(g, base)
		if errors.Is(err, errRaced) {
			base = nil
			continue
		}
		if err != nil {
			return nil, err
		}
		counter := from.header().counter() + 1
		next.addReceipt(s.session.ID(), counter)
		next.seal(g, counter, s.session.ID())

		vanguard := len(g.Members)
		if lost > 0 || base.image.shared(s.session.ID()) {
			vanguard = 1
		}
		if base, rival, err = s.swap(g, from, next, vanguard); !errors.Is(err, errRaced) {
			return base, err
		}
		conflictsTotal.Inc()
		s.noteQueue(a)
		contended.End()
		contended = delay.Page.Begin(len(t.requests))
		if current, lost = true, lost+1; lost > eagerTries {
			limit := min(maxBackoff, time.Since(began)+1)
			time.Sleep(time.Duration(s.session.Random() % uint64(limit)))
			base = nil
		}
	}
}

// swap replaces base by next, and learns whether it did. With errRaced it may
// return the cell's value, or else the rival version that the first member holds.
func (s *Store) swap(g group, base, next *image, vanguard int) (page *Page, rival *image, err error) {
	switch try := s.trySwap(g, base, next, vanguard); {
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

// trySwap swaps the first vanguard members together and, if they all agree, the
// rest. Sending to one first costs a round trip, and spares rivals a fork.
func (s *Store) trySwap(g group, base, next *image, vanguard int) (try trial) {
	swapsTotal.Inc()
	changes := g.changes(base, next)
	ops := make([]cluster.Op, len(g.Members))
	found, headers := spareImages.Get().(*image), make([]header, len(ops))
	ops[0] = g.swap(0, base.header(), changes, found[:])
	for i := 1; i < len(ops); i++ {
		ops[i] = g.swap(i, base.header(), changes, headers[i][:])
	}
	if try.err = s.copyTo(g, next, ops[:vanguard]); try.err == nil && vanguard < len(ops) {
		try.doubtful, try.err = true, s.copyTo(g, next, ops[vanguard:])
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
		from, err := s.baseFor(g, page)
		if err != nil {
			return nil, err
		}
		bumped := page.image.clone()
		bumped.seal(g, counter, s.session.ID())
		if err := s.trySwap(g, from, bumped, 1).err; err != nil {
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
