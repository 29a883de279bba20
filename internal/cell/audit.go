package cell

import (
	"bytes"
	"context"
	"errors"

	"shoal/internal/cluster"
)

// Audit returns a cell's newest sound body, and how many copies are damaged, missing from a member
// that should be full, or old on a member that has restarted. It leaves those as they are.
//
// A member that holds only a reservation may be waiting for a first version that is on its
// way, or a mender may have begun to replace a copy that it lost. Nothing tells the two apart,
// so Audit finishes that work as any reader would. Likewise, nothing tells a member whose crash
// cut an update short from an old disk that lacks only that one. If Audit reports no bad copy,
// then every full member has held the cell, and every one that has restarted has caught up.
func (s *Store) Audit(ctx context.Context, a Addr) (body []byte, bad int, err error) {
	var found findings
	_, err = s.retryIn(ctx, a, func(g group) (_ *Page, err error) {
		g.verifies = true
		found, err = s.audit(g)
		return nil, err
	})
	if err == nil && found.bad == 0 && found.unfinished {
		if _, err = s.Scrub(ctx, a); errors.Is(err, ErrCramped) {
			return found.body, 1, nil // The copy stays behind, for lack of room.
		}
	}
	return found.body, found.bad, err
}

// findings are the outcome of an audit.
type findings struct {
	body []byte
	// bad counts the copies that are certainly damaged or lost.
	bad int
	// unfinished is set if a full member has no version, or one that has restarted is behind, though perhaps through no fault.
	unfinished bool
}

func (s *Store) audit(g group) (findings, error) {
	replicas, err := s.survey(g)
	if err == nil && !g.hasSoundFullMember(replicas) {
		err = s.confirmUnwritten(g)
	}
	if err != nil {
		return findings{}, err
	}
	if neverWritten(replicas) {
		return findings{body: blankImage.body()}, nil
	}
	pieced, trust := g.restore(replicas)
	if trust == unfounded {
		return findings{}, s.condemn(g, replicas)
	}
	best := newest(replicas)
	found := findings{body: best.image.body()}
	if pieced >= 0 {
		found.bad++
	}

	var empty, old []int
	for i, r := range replicas {
		switch {
		case r.rotten:
			found.bad++
		case r.header.blank() && g.Members[i].State == cluster.Full:
			empty = append(empty, i)
		case pieced >= 0: // That version may never have been complete.
		case g.Members[i].State != cluster.Suspect || g.Members[i].Recalled:
		case g.isOld(r, best):
			old = append(old, i)
		case !bytes.Equal(r.image.body(), found.body):
			found.unfinished = true
		}
	}
	if len(empty)+len(old) == 0 {
		return found, nil
	}

	// The copies were not read at one instant. An empty one may have been read before a
	// new cell's first write, and the others after it. So only a second look counts.
	again, err := s.survey(g)
	if err != nil {
		return findings{}, err
	}
	for _, i := range empty {
		if hasForgotten(again[i], best) {
			found.bad++
		} else {
			found.unfinished = true
		}
	}
	for _, i := range old {
		if g.isOld(again[i], best) {
			found.bad++
		}
	}
	return found, nil
}

// isOld reports whether r is further behind best than a crash can leave a sound drive. That may
// have missed one update, or some pipelined ones, and then a mender's reissue of it.
func (g group) isOld(r replica, best *replica) bool {
	if r.rotten || bytes.Equal(r.image.body(), best.image.body()) {
		return false
	}
	if r.header.blank() {
		return hasForgotten(r, best)
	}
	lastExcused := g.furthestFrom(r.header.counter(), &best.header)
	if best.header.reissued() {
		lastExcused += 2
	}
	return best.header.counter() > lastExcused
}

// hasForgotten reports whether r, which was read after best, has lost what it once held.
func hasForgotten(r replica, best *replica) bool {
	if best.header.blank() || !r.header.blank() {
		return false
	}
	if r.untouched() {
		return true // Every member is reserved before a version is sent to any.
	}
	// A first version follows its reservation by one, and a mender's bid by two.
	lastExcused := r.stored.counter() + 1
	if best.header.reissued() {
		lastExcused++
	}
	return best.header.counter() > lastExcused
}
