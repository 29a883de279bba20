package cell

import (
	"context"
	"sync"

	"shoal/internal/parallel"
)

// Sample draws n cells at random, and returns the bodies of those that are in use.
func (s *Store) Sample(ctx context.Context, n int) (bodies [][]byte, _ error) {
	m := s.session.Map()
	draws := make([][2]uint64, n)
	for i := range draws {
		draws[i] = [2]uint64{s.session.Random(), s.session.Random()}
	}
	var mu sync.Mutex
	err := parallel.Each(draws, parallelism, func(draw [2]uint64) error {
		t := nthTract(m, int(draw[0]%uint64(countTracts(m))))
		page, err := s.Read(ctx, t.Ledger)
		if err != nil {
			return err
		}
		l := ledger(page.Body())
		cell := uint32(draw[1] % uint64(t.cells))
		if cell < reservedCells || cell >= l.reach() || !l.taken(cell) {
			return nil
		}
		if page, err = s.Read(ctx, t.Ledger+Addr(cell)); err != nil || IsEmpty(page.Body()) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		bodies = append(bodies, page.Body())
		return nil
	})
	return bodies, err
}
