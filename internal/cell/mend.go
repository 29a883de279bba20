package cell

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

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
	s.reportRot(g, replicas)
	return replicas, nil
}

// reportRot leaves out the members that are being verified anyway.
func (s *Store) reportRot(g group, replicas []replica) {
	for i := range replicas {
		if replicas[i].rotten && g.Members[i].State == cluster.Full {
			s.session.ReportRot(g.m, g.Members[i].Drive)
		}
	}
}

func (g group) inspect(p *image) replica {
	r := replica{header: *p.header()}
	switch {
	case r.header.blank():
		r.image = blankImage
	case !r.header.intact(g.m.ID, g.addr):
		r.garbled, r.rotten = true, true
	case !p.matchesHeader():
		r.rotten, r.remains = true, p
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
			ops = append(ops, g.swap(i, new(r.header), winner.changesFrom(r.image), new(header)[:]))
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
		if best, err = s.salvage(g, replicas); err != nil {
			return nil, err
		}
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
	_, err = s.retryIn(ctx, a, func(g group) (*Page, error) {
		replicas, err := s.survey(g)
		if err != nil {
			return nil, err
		}
		if !g.canRestore(replicas, newest(replicas)) {
			if g.pieceTogether(replicas) < 0 {
				return nil, g.damaged()
			}
			bad++
		}
		best := newest(replicas)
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
