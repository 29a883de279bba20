package cell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// Read returns a value that the cell had during the call, in one round trip.
// It reads past an update that has reached only the first member.
func (s *Store) Read(ctx context.Context, a Addr) (*Page, error) {
	return s.retry(ctx, func() (*Page, error) { return s.reads.join(a, struct{}{}) })
}

// Settle is Read, but first completes any update that has begun. What an
// evicted session left half done has then either happened or never will.
func (s *Store) Settle(ctx context.Context, a Addr) (*Page, error) {
	return s.readAlone(ctx, a, settled)
}

// Scrub is Settle, and also checks every byte of every copy and mends it.
func (s *Store) Scrub(ctx context.Context, a Addr) (*Page, error) {
	return s.readAlone(ctx, a, scrubbed)
}

// care says how much trouble a read takes.
type care uint8

const (
	quick care = iota
	settled
	scrubbed
)

func (s *Store) serveReads(a Addr, _ []struct{}) (*Page, error) {
	g, err := s.groupOf(a)
	if err != nil {
		return nil, err
	}
	return s.read(g, quick, nil)
}

func (s *Store) readAlone(ctx context.Context, a Addr, c care) (*Page, error) {
	return s.retry(ctx, func() (*Page, error) {
		g, err := s.groupOf(a)
		if err != nil {
			return nil, err
		}
		return s.read(g, c, nil)
	})
}

// A replica is what one member was seen to hold.
type replica struct {
	header header
	image  *image // if it was read, or is known from elsewhere
	// garbled: the header is damaged. rotten: the header or the rest is.
	garbled, rotten bool
}

// read makes one attempt, within one configuration. likely, if not nil, is an
// intact image that the first member was just seen to hold.
func (s *Store) read(g group, c care, likely *image) (*Page, error) {
	readsTotal.Inc()
	hint := s.Hint(g.addr)
	var known *image
	if hint != nil {
		known = hint.image
	}
	if c != scrubbed {
		replicas, err := s.glance(g, c, known, likely)
		if err != nil {
			return nil, err
		}
		if c == quick && g.onlyFirstIsAhead(replicas) {
			return s.remember(g, replicas[1].image, hint), nil
		}
		best := newest(replicas)
		if best != nil && best.image != nil && !best.image.header().blank() && g.trustworthy(replicas, best) {
			if err := s.complete(g, best.image, replicas); err != nil {
				return nil, err
			}
			return s.remember(g, best.image, hint), nil
		}
		if g.neverWritten(replicas) {
			return s.remember(g, blankImage, hint), nil
		}
	}
	winner, err := s.mend(g)
	if err != nil {
		return nil, err
	}
	if c == scrubbed { // a pass over every page must not push out the useful hints
		return g.page(winner), nil
	}
	return s.remember(g, winner, hint), nil
}

func (g group) page(complete *image) *Page {
	return &Page{image: complete, config: g.Config, found: time.Now()}
}

// glance reads every header, and the page from one member unless it is known.
func (s *Store) glance(g group, c care, known, likely *image) ([]replica, error) {
	source := 0 // has the newest version; the others have the complete one
	if c == quick {
		source = 1 + int(g.addr.index()+uint32(s.session.ID()))%2
	}
	if likely == nil {
		likely = known
	}
	replicas := make([]replica, len(g.Members))
	ops := make([]cluster.Op, len(g.Members))
	for i := range ops {
		ops[i] = g.read(i, replicas[i].header[:])
	}
	fetched := spareImages.Get().(*image)
	if likely != nil {
		ops[source] = g.swap(source, likely.header(), nil, fetched[:])
	} else {
		ops[source] = g.read(source, fetched[:])
	}
	s.session.Do(g.m, ops)

	if likely != nil && ops[source].Err == nil {
		replicas[source].header = *likely.header()
		spareImages.Put(fetched)
		fetched = nil
	} else if err := ops[source].Err; err == nil || errors.Is(err, fabric.ErrMismatch) {
		ops[source].Err = nil
		replicas[source] = g.inspect(fetched)
		fetched = replicas[source].image
	}
	if err := firstError(ops); err != nil {
		return nil, err
	}
	for i := range replicas {
		r := &replicas[i]
		for _, candidate := range [...]*image{fetched, likely, known} {
			if !r.rotten && candidate != nil && *candidate.header() == r.header {
				r.image = candidate
			}
		}
		if r.image == nil && !r.header.intact(g.m.ID, g.addr) {
			r.garbled, r.rotten = true, true
		}
	}
	return replicas, nil
}

// survey reads every copy whole.
func (s *Store) survey(g group) ([]replica, error) {
	ops := make([]cluster.Op, len(g.Members))
	for i := range ops {
		ops[i] = g.read(i, new(image)[:])
	}
	s.session.Do(g.m, ops)
	if err := firstError(ops); err != nil {
		return nil, err
	}
	replicas := make([]replica, len(ops))
	for i := range ops {
		replicas[i] = g.inspect((*image)(ops[i].Into))
	}
	return replicas, nil
}

func (g group) inspect(p *image) replica {
	r := replica{header: *p.header()}
	switch {
	case r.header.blank():
		r.image = blankImage
	case !r.header.intact(g.m.ID, g.addr):
		r.garbled, r.rotten = true, true
	case !p.matchesHeader():
		r.rotten = true
	default:
		r.image = p
	}
	return r
}

// onlyFirstIsAhead recognises an update between its two steps. The version that
// the others hold was complete when it began, and its own is not complete yet,
// so a reader can take the former and need not wait for a disk.
func (g group) onlyFirstIsAhead(replicas []replica) bool {
	first, second := &replicas[0], &replicas[1]
	for _, r := range replicas[1:] {
		if r.image == nil || r.header != second.header {
			return false
		}
	}
	return !first.rotten && first.header.config() == g.Config && first.header.counter() == second.header.counter()+1
}

func (g group) neverWritten(replicas []replica) bool {
	return !slices.ContainsFunc(replicas, func(r replica) bool { return !r.header.blank() })
}

// newest returns the highest version that is not rotten. Of equals it returns
// the last, which is the furthest on its way to being complete.
func newest(replicas []replica) *replica {
	var best *replica
	for i := range replicas {
		if r := &replicas[i]; !r.rotten && (best == nil || !r.header.before(&best.header)) {
			best = r
		}
	}
	return best
}

// trustworthy reports whether best is certainly the newest version that any
// member has granted, so that copying it is all that the cell needs.
func (g group) trustworthy(replicas []replica, best *replica) bool {
	if replicas[0].header.blank() {
		return false
	}
	return !slices.ContainsFunc(replicas, func(r replica) bool {
		return r.garbled || r.rotten && best.header.before(&r.header)
	})
}

// complete copies winner to each member that was seen without it.
func (s *Store) complete(g group, winner *image, replicas []replica) error {
	var ops []cluster.Op
	for i := range replicas {
		if r := &replicas[i]; r.rotten || r.header != *winner.header() {
			ops = append(ops, g.swap(i, &r.header, winner.changesFrom(r.image), new(header)[:]))
		}
	}
	if ops == nil {
		return nil
	}
	completionsTotal.Inc()
	return s.copyTo(g, winner, ops)
}

// copyTo runs swaps that install winner. One that finds it there has succeeded.
func (s *Store) copyTo(g group, winner *image, ops []cluster.Op) error {
	s.session.Do(g.m, ops)
	for i := range ops {
		if op := &ops[i]; errors.Is(op.Err, fabric.ErrMismatch) {
			op.Err = errRaced
			if header(op.Into) == *winner.header() {
				op.Err = nil
			}
		}
	}
	return firstError(ops)
}

// mend reads every copy, and leaves them all equal to the image that it returns.
func (s *Store) mend(g group) (*image, error) {
	replicas, err := s.survey(g)
	if err != nil {
		return nil, err
	}
	if g.neverWritten(replicas) {
		return blankImage, nil
	}
	best := newest(replicas)
	if !g.canRestore(replicas, best) {
		return nil, g.damaged()
	}
	if slices.ContainsFunc(replicas, func(r replica) bool { return r.rotten }) {
		rottenTotal.Inc()
		s.session.Logger().Warn("mending a damaged copy of a metadata page", "cell", g.addr)
	}
	if g.trustworthy(replicas, best) {
		return best.image, s.complete(g, best.image, replicas)
	}

	// A damaged member may have granted a version that is still on its way to
	// the others. Putting the old one back would let it grant that counter twice.
	// So outbid it, and let the first sound member pick the winner instead.
	var counter uint64
	for _, r := range replicas {
		if !r.garbled {
			counter = max(counter, r.header.counter())
		}
	}
	winner := best.image.clone()
	winner.seal(g, counter+2, s.session.ID())
	arbiter := slices.IndexFunc(replicas, func(r replica) bool {
		return !r.rotten && r.header.blank() == best.header.blank()
	})
	bid := g.swap(arbiter, &replicas[arbiter].header, winner.changesFrom(nil), new(header)[:])
	if err := s.copyTo(g, winner, []cluster.Op{bid}); err != nil {
		return nil, err
	}
	replicas[arbiter] = replica{header: *winner.header()}
	return winner, s.complete(g, winner, replicas)
}

// canRestore reports whether best holds everything that was acked, as far as
// can be told.
func (g group) canRestore(replicas []replica, best *replica) bool {
	if best == nil {
		return false
	}
	vouched, newerButRotten := !best.header.blank(), 0
	for i, r := range replicas {
		switch state := g.Members[i].State; {
		case r.rotten:
			if !r.garbled && best.header.before(&r.header) {
				newerButRotten++
			}
		case state == cluster.Full && r.header == best.header:
			return true
		case state == cluster.Suspect:
			vouched = true
		}
	}
	// One newer copy may be an update that was never acked. Two, against a
	// member that may be an old disk, are more likely one that was.
	return vouched && newerButRotten < 2
}

func (g group) damaged() error { return fmt.Errorf("%v: %w", g.addr, ErrDamaged) }

func firstError(ops []cluster.Op) error {
	for i := range ops {
		if ops[i].Err != nil {
			return ops[i].Err
		}
	}
	return nil
}

// Audit reads a cell without changing it. It returns the newest sound body, and
// how many copies are damaged, or missing from a member that should be full.
func (s *Store) Audit(ctx context.Context, a Addr) (body []byte, bad int, err error) {
	_, err = s.retry(ctx, func() (*Page, error) {
		g, err := s.groupOf(a)
		if err != nil {
			return nil, err
		}
		replicas, err := s.survey(g)
		if err != nil {
			return nil, err
		}
		best := newest(replicas)
		if !g.canRestore(replicas, best) {
			return nil, g.damaged()
		}
		body = best.image.body()
		for i, r := range replicas {
			missing := r.header.blank() && best.header.counter() > 1 && g.Members[i].State == cluster.Full
			if r.rotten || missing {
				bad++
			}
		}
		return nil, nil
	})
	return body, bad, err
}
