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

// beforeUpdate recognises an update that has reached just one member, and returns
// the version that the others hold. That was complete when the update began, and
// the update is not complete yet, so a reader need not wait for a disk. It takes
// the word of all the others, so that no one member can hide an acked update,
// and no word from a blank one, which may have been zeroed.
func (g group) beforeUpdate(replicas []replica) *image {
	ahead := newest(replicas)
	if ahead == nil || ahead.header.reissued() || ahead.header.config() != g.Config {
		return nil
	}
	var base *image
	for i := range replicas {
		r := &replicas[i]
		if r == ahead {
			continue
		}
		if r.image == nil || r.header.blank() || base != nil && r.image != base || r.header.counter()+1 != ahead.header.counter() {
			return nil
		}
		base = r.image
	}
	return base
}

func (g group) neverWritten(replicas []replica) bool {
	return !slices.ContainsFunc(replicas, func(r replica) bool { return !r.header.blank() })
}

// newest returns the highest version that is not rotten. Of rivals it returns
// the one that most members hold.
func newest(replicas []replica) *replica {
	holders := func(h header) (n int) {
		for i := range replicas {
			if replicas[i].header == h {
				n++
			}
		}
		return n
	}
	var best *replica
	for i := range replicas {
		switch r := &replicas[i]; {
		case r.rotten:
		case best == nil || best.header.before(&r.header):
			best = r
		case !r.header.before(&best.header) && holders(r.header) > holders(best.header):
			best = r
		}
	}
	return best
}

// trustworthy reports whether best is certainly above every other version that
// a member, past or present, has granted, so that copying it is all that the
// cell needs.
func (g group) trustworthy(replicas []replica, best *replica) bool {
	for i, r := range replicas {
		forgot := r.garbled || r.header.blank() && g.Members[i].State == cluster.Full
		if r.header != best.header && (forgot || !r.header.before(&best.header) || best.header.config() != g.Config) {
			return false
		}
	}
	return true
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
	return s.reissue(g, best, replicas)
}

// reissue completes best's contents under a version above all that any member
// can have granted. A damaged one may have forgotten an update that is still on
// its way to the others, so a sound one has the first say.
func (s *Store) reissue(g group, best *replica, replicas []replica) (*image, error) {
	reissuesTotal.Inc()
	var counter uint64
	for _, r := range replicas {
		if !r.garbled {
			counter = max(counter, r.header.counter())
		}
	}
	winner := best.image.clone()
	winner.seal(g, counter+2, 0)
	i := slices.IndexFunc(replicas, func(r replica) bool {
		return !r.rotten && r.header.blank() == best.header.blank()
	})
	arbiter := &replicas[i]
	bid := g.swap(i, &arbiter.header, winner.changesFrom(arbiter.image), new(header)[:])
	if err := s.copyTo(g, winner, []cluster.Op{bid}); err != nil {
		return nil, err
	}
	*arbiter = replica{header: *winner.header()}
	return winner, s.complete(g, winner, replicas)
}

// canRestore reports whether best holds everything that was acked, as far as
// can be told.
func (g group) canRestore(replicas []replica, best *replica) bool {
	if best == nil {
		return false
	}
	vouched := !best.header.blank()
	var newerButRotten []header
	for i, r := range replicas {
		switch state := g.Members[i].State; {
		case r.rotten:
			if !r.garbled && best.header.before(&r.header) {
				newerButRotten = append(newerButRotten, r.header)
			}
		case state == cluster.Full && r.header == best.header:
			return true
		case state == cluster.Suspect:
			vouched = true
		}
	}
	return vouched && !likelyAcked(newerButRotten, &best.header)
}

// likelyAcked weighs newer versions against a member that may be an old disk. One
// may be an update that was never acked, and so may two rivals. It is otherwise
// if they are the same, or if one began from a version that the member lacks.
func likelyAcked(newer []header, member *header) bool {
	return len(newer) >= 2 && (newer[0] == newer[1] || slices.ContainsFunc(newer, func(h header) bool {
		return !h.reissued() && h.counter() > member.counter()+1
	}))
}

// condemn gives a cell up, if its copies are still as they were. They were not
// read at one instant, so a sound one may only have seemed to be behind.
func (s *Store) condemn(g group, replicas []replica) error {
	again, err := s.survey(g)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(replicas, again, func(a, b replica) bool { return a.header == b.header && a.rotten == b.rotten }) {
		return errRaced
	}
	return g.damaged()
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
				return nil, s.condemn(g, replicas)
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
