package cell

// An update of a page that many sessions write goes to the first member before the others, which puts the rivals
// in order. It then need not wait for the version that it finds there to reach the others, nor ask them whether it has.
// It reads that one member, and builds on what it holds. Such an update is pipelined.
//
// That is safe because each member is still swapped from the base alone. So the new version is complete only if its base
// is, and if the base is given up, so are all that were built on it. Besides:
//
//  1. The base is of the present configuration, and is no reissue. So whatever was complete is among its ancestors.
//  2. The first member's drive shows no version that it has replaced, as for a lookup. Otherwise updates could
//     build on what a lost write had left, until they outranked the acked version on the others.
//  3. A version whose counter is a multiple of the depth is never pipelined. So no member is more than
//     that far ahead of another, and a reservation outranks all that the first can have forgotten.
//  4. A version says that it was pipelined. Nobody then takes it to prove that its base was complete.
//
// Nothing that rests on an incomplete base is returned, or kept as a hint. See journal/design/pipelined-updates.md.

import (
	"slices"

	"shoal/internal/cluster"
)

// pipelineDepth is a format. One update in so many takes a round trip more.
const pipelineDepth = 16

// A pedigree is the flags of a version. None is set without the feature.
type pedigree uint8

const (
	// ordered says that no other member was sent the version until the first held it.
	ordered pedigree = 1 << iota
	// pipelined says that it, or the version that it reissues, was not built on one that was known to be complete.
	pipelined
)

func (h *header) pedigree() pedigree { return pedigree(h[pedigreeAt]) }
func (h *header) is(p pedigree) bool { return h.pedigree()&p != 0 }

func (g group) isPipelining() bool { return g.m.Has(cluster.PipelinedUpdates) }

// furthestFrom returns the highest counter that an update with the pedigree of h can have, while some member is still at the given one.
func (g group) furthestFrom(counter uint64, h *header) uint64 {
	next := counter + 1
	if !h.is(pipelined) {
		return next
	}
	return next - next%g.depth + g.depth - 1
}

// A tip is what the first member was seen to hold.
type tip struct {
	image *image // or nil
	// config is that in which the member's drive has shown that it keeps rule 2, or 0.
	config uint32
}

// mayBuildOn reports whether an update may start from a tip.
func (g group) mayBuildOn(t tip) bool {
	if t.config != g.Config || !t.image.isVersion() {
		return false
	}
	h := t.image.header()
	return h.config() == g.Config && !h.reissued() && (h.counter()+1)%g.depth != 0
}

// readTip reads the first member. It returns a page too, if there is proof that the version there is complete.
func (s *Store) readTip(g group) (tip, *Page, error) {
	l := s.newLookup(g)
	s.session.Do(g.m, l.Prepare(0))
	return s.concludeTip(l)
}

// concludeTip is the rest of readTip, once the first member's Ops have ended.
func (s *Store) concludeTip(l *lookup) (tip, *Page, error) {
	if l.Take(0); l.failure != nil {
		return tip{}, nil, l.failure
	}
	var found tip
	if first := l.replicas[0]; first.hasVersion() {
		found.image = first.image
	}
	if noteRead := l.ops[0][1]; noteRead.Err == nil {
		found.config = l.Config
	}
	if l.isAnswered() {
		return found, s.remember(l.group, l.proven, l.hint), nil
	}
	return found, nil, nil
}

// swapLateMembers repeats the swaps that have overtaken those of their base. By now these have usually landed.
// It returns errRaced unless all the members then have next.
func (s *Store) swapLateMembers(g group, base, next *image, swaps []cluster.Op) error {
	late := slices.DeleteFunc(slices.Clone(swaps), func(op cluster.Op) bool { return op.Err == nil })
	isHopeless := func(op cluster.Op) bool {
		return op.Err != errRaced || !(*header)(op.Into).before(base.header())
	}
	if slices.ContainsFunc(late, isHopeless) {
		return errRaced
	}
	lateSwapsTotal.Inc()
	return s.copyTo(g, next, late)
}
