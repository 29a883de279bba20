package cell

// A version is complete only on three drives, and sometimes there is no room for the third
// copy. Updates then wait. Reads must not, since nothing may ever make room.
//
// If no drive has a slab for a successor, the map gives the group fewer members. The rules hold
// among those as they stand, and only reads are let in.
//
// If a member's host is full, it refuses the reservation of each page that it lacks. A reader
// then completes the version on the other members alone. That is safe because the refusal
// comes after the survey, and shows that the member still had no copy. So no version was
// complete in this configuration, and no update had begun in it. The reader's only rivals
// are other menders, and they all bid at the same arbiter.
//
// The version that is returned outranks whatever is away. But if it was never acked, it
// may be on no other drives than these. So the map must have listed them first, and if they
// all fail before there is room, it lets nobody read the older version that is left.

import (
	"bytes"
	"errors"
	"slices"

	"shoal/internal/cluster"
)

// ErrCramped means that a page lacks a copy, for which there is no room.
var ErrCramped = errors.New("no room for another copy of a metadata page")

var errShort = errors.New("some metadata has fewer than three copies, and no drive has a slab for another")

var errUnlisted = errors.New("the map has yet to record that some metadata has no room for a third copy")

// awaitsDating reports whether the map could not yet tell these members from old disks. An observer
// answers no client, and may have no front-end beside it to change the map, so it does not wait.
func (s *Store) awaitsDating(g group) bool { return g.AwaitsDating() && s.session.ID() != 0 }

// readCramped is a quick read that does without the members that have no room for the page.
func (s *Store) readCramped(g group) (*Page, error) {
	replicas, err := s.examine(g)
	if err != nil {
		return nil, err
	}
	best := newest(replicas).image
	if !best.isVersion() {
		return s.rememberIncomplete(g, blankImage), nil
	}
	surveyed := slices.Clone(replicas)
	var refused *refusal
	if err := s.reserveEmpty(g, replicas); !errors.As(err, &refused) {
		if err == nil { // there is room now
			best, err = s.outbid(g, best, replicas, arbiterOf(best, surveyed))
		}
		if err != nil {
			return nil, err
		}
		return s.remember(g, best, nil), nil
	}
	if !refused.othersReserved {
		return nil, errRaced
	}

	rest := g
	rest.Group = &cluster.Group{Config: g.Config}
	var copies []replica
	for i, x := range g.Members {
		switch {
		case !slices.Contains(refused.drives, x.Drive):
			rest.Members = append(rest.Members, x)
			copies = append(copies, replicas[i])
		case !surveyed[i].untouched():
			err = refused
		case x.State == cluster.Full:
			// It has lost the page, and with it perhaps an update that is still on its way to
			// the others. The report brings a new configuration, which shuts that out.
			s.session.ReportRot(g.m, x.Drive)
			err = refused
		}
	}
	if err != nil {
		return nil, err
	}
	if !g.m.MayReadWithout(*g.Group, refused.drives) || s.awaitsDating(g) {
		return nil, errUnlisted
	}
	if err := s.noteSpread(g, best, copies); err != nil {
		return nil, err
	}
	if rest.trustworthy(copies, newest(copies), settled) {
		err = s.complete(rest, best, copies)
	} else {
		best, err = s.outbid(rest, best, copies, arbiterOf(best, copies))
	}
	if err != nil {
		return nil, err
	}
	return s.rememberIncomplete(g, best), nil
}

// noteSpread tells the map, if completing best will change the contents of one of the copies.
func (s *Store) noteSpread(g group, best *image, copies []replica) error {
	differs := func(r replica) bool { return r.image == nil || !bytes.Equal(r.image.body(), best.body()) }
	if !slices.ContainsFunc(copies, differs) {
		return nil
	}
	return s.session.NoteSpread(s.session.Context(), g.addr.Group())
}

// rememberIncomplete is remember for a version that some member lacks. Its hint is of
// no configuration and no members, so that it is ReadOnly and no update starts from it.
func (s *Store) rememberIncomplete(g group, version *image) *Page {
	g.Group = new(cluster.Group)
	return s.remember(g, version, nil)
}
