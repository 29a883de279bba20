package cell

// A page of a listing reads some two thousand cells, and nearly all are as the page before left them. A recheck is
// a lookup for many cells of one group, which can only find that a hint is still current. It has the same two conditions
// as lookup.go: the hint was complete in the group's present configuration, and the map is confirmed.
// It takes half the Ops, and no memory for answers. A cell that has changed is then looked up, in a second round trip.

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

const (
	// minRechecked is the least number of cells for which the saving is worth the risk of a second round trip.
	minRechecked = 128
	// Only a hint that such a read has found within recheckTerm is likely enough to be current.
	recheckTerm = 2 * time.Second
)

// A recheck implements cluster.Question.
type recheck struct {
	group
	cells []recheckedCell
	// ops compare the header of each cell, and then read one note.
	ops        [maxMembers][]cluster.Op
	isAnswered bool
}

type recheckedCell struct {
	addr      Addr
	hint      *Page
	index     int // among all that are being read
	isCurrent bool
}

func (r *recheck) Members() []cluster.Member { return r.Group.Members }
func (r *recheck) IsHard() bool              { return false }

func (r *recheck) Prepare(member int) []cluster.Op {
	ops := make([]cluster.Op, 0, len(r.cells)+1)
	at := r.group
	for _, c := range r.cells {
		at.addr = c.addr
		ops = append(ops, at.swap(member, c.hint.image.header(), nil, nil))
	}
	// A drive that has no place for notes fails this, and so is not believed alone.
	r.ops[member] = append(ops, at.readNote(member))
	return r.ops[member]
}

func (r *recheck) Take(member int) (isAnswered bool) {
	ops := r.ops[member]
	hasFailed := slices.ContainsFunc(ops, func(op cluster.Op) bool { return !fabric.IsAnswer(op.Err) })
	if !hasFailed && !r.isAnswered {
		r.isAnswered = true
		for i := range r.cells {
			r.cells[i].isCurrent = ops[i].Err == nil
		}
	}
	return r.isAnswered
}

// ReadAll is Read for several cells, usually in the same round trip.
func (s *Store) ReadAll(ctx context.Context, addrs []Addr) ([]*Page, error) {
	if len(addrs) < minRechecked {
		return s.readTogether(ctx, addrs)
	}
	m := s.session.Map()
	rechecks, others := s.planRechecks(m, addrs)
	pages := make([]*Page, len(addrs))
	read := func(indexes []int) error {
		some := make([]Addr, len(indexes))
		for j, i := range indexes {
			some[j] = addrs[i]
		}
		found, err := s.readTogether(ctx, some)
		for j, page := range found {
			pages[indexes[j]] = page
		}
		return err
	}
	var changed []int
	var rechecked sync.WaitGroup
	if len(rechecks) > 0 {
		rechecked.Go(func() { changed = s.recheckAll(m, rechecks, pages) })
	}
	err := read(others)
	rechecked.Wait()
	if err == nil {
		err = read(changed)
	}
	if err != nil {
		return nil, err
	}
	now := time.Now().UnixNano()
	for _, page := range pages {
		page.inLargeRead.Store(now)
	}
	return pages, nil
}

// planRechecks also returns the indexes of the cells that need a lookup.
func (s *Store) planRechecks(m *cluster.Map, addrs []Addr) (rechecks []cluster.Question, others []int) {
	byGroup := map[cluster.GroupID]*recheck{} // nil for a group that cannot be asked so
	since := time.Now().Add(-recheckTerm).UnixNano()
	for i, a := range addrs {
		r, isKnown := byGroup[a.Group()]
		if !isKnown {
			if g, err := s.groupIn(m, a); err == nil && s.mayLookUp(g) {
				r = &recheck{group: g}
			}
			byGroup[a.Group()] = r
		}
		hint := s.Hint(a)
		if r == nil || !r.isProvenBy(hint) || hint.inLargeRead.Load() < since || s.notes.isRestless(a) {
			others = append(others, i)
			continue
		}
		if r.cells == nil {
			rechecks = append(rechecks, r)
		}
		r.cells = append(r.cells, recheckedCell{addr: a, hint: hint, index: i})
	}
	return rechecks, others
}

// recheckAll sets the pages whose hints are current, and returns the indexes of the rest.
func (s *Store) recheckAll(m *cluster.Map, rechecks []cluster.Question, pages []*Page) (changed []int) {
	isConfirmed := s.session.Ask(m, rechecks)
	current := 0
	for _, r := range rechecks {
		for _, c := range r.(*recheck).cells {
			if isConfirmed && c.isCurrent {
				pages[c.index] = c.hint
				current++
			} else {
				changed = append(changed, c.index)
			}
		}
	}
	readsTotal.Add(float64(current))
	oneCopyTotal.Add(float64(current))
	return changed
}
