package cell

// An ordinary read passes an update that has reached only one member, which may take effect at any
// later time. A snapshot must not change, so its readers settle each page under an epoch no lower
// than its cut. That completes what was sent before the cut, and the drives refuse what has yet to land.

import (
	"context"
	"errors"

	"github.com/maypok86/otter/v2"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// FinalFor reports whether the page has every update from before a cut that will ever take effect.
func (p *Page) FinalFor(cut uint64) bool { return p.settledIn >= cut }

// ReadFinal is Read, and returns a page that is FinalFor the cut. It needs no room for a third copy.
func (s *Store) ReadFinal(ctx context.Context, a Addr, cut uint64) (*Page, error) {
	return s.retryIn(ctx, a, func(g group) (*Page, error) {
		if g.m.Epoch < cut {
			return nil, fabric.ErrStaleEpoch
		}
		page, err := s.read(g, settled, nil)
		if errors.Is(err, errShort) || errors.Is(err, fabric.ErrNoSpace) {
			page, err = s.readIfReadOnly(g, err)
		}
		if err != nil {
			return nil, err
		}
		return s.rememberSettled(g, page), nil
	})
}

// ReadAllFinal is ReadFinal for several cells, in the same round trip.
func (s *Store) ReadAllFinal(ctx context.Context, addrs []Addr, cut uint64) ([]*Page, error) {
	m := s.session.Map()
	looks := make([]glance, len(addrs))
	ops := make([]cluster.Op, 0, maxMembers*len(addrs))
	for i, a := range addrs {
		if g, err := s.groupIn(m, a); err == nil && m.Epoch >= cut && !g.Short() {
			ops = s.aim(&looks[i], g, settled, nil, ops)
		}
	}
	s.session.Do(m, ops)
	pages := make([]*Page, len(addrs))
	for i, a := range addrs {
		if look := &looks[i]; look.ops != nil {
			if page, err := s.conclude(look); err == nil {
				pages[i] = s.rememberSettled(look.group, page)
				continue
			}
		}
		var err error
		if pages[i], err = s.ReadFinal(ctx, a, cut); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

// readIfReadOnly is for a page that could not be settled for lack of room. One that is ReadOnly is as good.
func (s *Store) readIfReadOnly(g group, refusal error) (*Page, error) {
	page, err := s.read(g, quick, nil)
	if err == nil && !page.ReadOnly() {
		return nil, refusal
	}
	return page, err
}

// rememberSettled returns page as one that was settled under g's map, and marks its hint likewise.
func (s *Store) rememberSettled(g group, page *Page) *Page {
	marked := Page{image: page.image, config: page.config, found: page.found, readOnly: page.readOnly}
	marked.settledIn = max(page.settledIn, g.m.Epoch)
	s.hints.Compute(g.addr, func(hint *Page, _ bool) (*Page, otter.ComputeOp) {
		if hint != page {
			return hint, otter.CancelOp
		}
		return &marked, otter.WriteOp
	})
	return &marked
}
