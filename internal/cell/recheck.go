package cell

// A page of a listing reads some two thousand cells, and nearly all are as the page before left them. A recheck is
// a lookup for many cells of one group, which can only find that a hint is still current. It has the same two conditions
// as lookup.go: the hint was complete in the group's present configuration, and the map is confirmed.
// It takes half the Ops, and no memory for answers. A cell that has changed is then looked up, in a second round trip.

import (
	"context"
	"slices"
	"sync"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

const (
	// minRechecked is the least number of cells for which the saving is worth the risk of a second round trip.
	minRechecked = 128
	// Rechecks are used while at most one hint in so many was stale, in the last read of that many.
	hintsPerStale = 16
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
	// Only a drive that has a place for notes may be believed alone.
	r.ops[member] = append(ops, at.readNote(member))
	return r.ops[member]
}

func (r *recheck) Take(member int) (isAnswered bool) {
	ops := r.ops[member]
	hasNotes := ops[len(r.cells)].Err == nil
	hasFailed := slices.ContainsFunc(ops, func(op cluster.Op) bool { return !fabric.IsAnswer(op.Err) })
	if hasNotes && !hasFailed && !r.isAnswered {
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
	hints := make([]*Page, len(addrs))
	for i, a := range addrs {
		hints[i] = s.Hint(a)
	}
	var pages []*Page
	var err error
	if s.hintsHaveHeld.Load() {
		pages, err = s.recheckOrRead(ctx, addrs, hints)
	} else {
		pages, err = s.readTogether(ctx, addrs)
	}
	stale := 0
	for i, page := range pages {
		if hints[i] != nil && hints[i].image != page.image {
			stale++
		}
	}
	s.hintsHaveHeld.Store(stale*hintsPerStale <= len(pages))
	return pages, err
}

func (s *Store) recheckOrRead(ctx context.Context, addrs []Addr, hints []*Page) ([]*Page, error) {
	m := s.session.Map()
	rechecks, others := s.planRechecks(m, addrs, hints)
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
	rechecked.Go(func() { changed = s.recheckAll(m, rechecks, pages) })
	err := read(others)
	rechecked.Wait()
	if err == nil {
		err = read(changed)
	}
	if err != nil {
		return nil, err
	}
	return pages, nil
}

// planRechecks also returns the indexes of the cells that need a lookup.
func (s *Store) planRechecks(m *cluster.Map, addrs []Addr, hints []*Page) (rechecks []cluster.Question, others []int) {
	byGroup := map[cluster.GroupID]*recheck{} // nil for a group that cannot be asked so
	for i, a := range addrs {
		r, isKnown := byGroup[a.Group()]
		if !isKnown {
			if g, err := s.groupIn(m, a); err == nil && s.mayLookUp(g) {
				r = &recheck{group: g}
			}
			byGroup[a.Group()] = r
		}
		if r == nil || !r.isProvenBy(hints[i]) || s.notes.isRestless(a) {
			others = append(others, i)
			continue
		}
		if r.cells == nil {
			rechecks = append(rechecks, r)
		}
		r.cells = append(r.cells, recheckedCell{addr: a, hint: hints[i], index: i})
	}
	return rechecks, others
}

// recheckAll sets the pages whose hints are current, and returns the indexes of the rest.
func (s *Store) recheckAll(m *cluster.Map, rechecks []cluster.Question, pages []*Page) (changed []int) {
	isConfirmed := len(rechecks) > 0 && s.session.Ask(m, rechecks)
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
