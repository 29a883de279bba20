package cell_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// These tests keep a log in a cell: a count, then so many entries.

func appending(entry uint32) cell.Edit {
	return func(body []byte) bool {
		count := binary.LittleEndian.Uint32(body) + 1
		binary.LittleEndian.PutUint32(body, count)
		binary.LittleEndian.PutUint32(body[4*count:], entry)
		return true
	}
}

func entries(p *cell.Page) []uint32 {
	log := make([]uint32, binary.LittleEndian.Uint32(p.Body()))
	for i := range log {
		log[i] = binary.LittleEndian.Uint32(p.Body()[4+4*i:])
	}
	return log
}

// A register is the model of one cell: the longest log that anybody was shown.
// The cell is linearizable if every answer extends what was shown before it was
// asked for, and agrees with all that has been shown since.
type register struct {
	addr cell.Addr
	mu   sync.Mutex
	log  []uint32
}

func (r *register) call(do func() (*cell.Page, error)) (log []uint32, violation, err error) {
	r.mu.Lock()
	before := r.log
	r.mu.Unlock()
	page, err := do()
	if err != nil {
		return nil, nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	log = entries(page)
	switch shared := min(len(log), len(r.log)); {
	case len(log) < len(before):
		return log, fmt.Errorf("went back from %v to %v", before, log), nil
	case !slices.Equal(log[:shared], r.log[:shared]):
		return log, fmt.Errorf("forked into %v and %v", r.log, log), nil
	case len(slices.Compact(slices.Sorted(slices.Values(log)))) < len(log):
		return log, fmt.Errorf("applied an update twice: %v", log), nil
	case len(log) > shared:
		r.log = log
	}
	return log, nil, nil
}

type registers struct {
	*stack.World
	all  []*register
	last atomic.Uint32
}

type peer struct {
	*registers
	session *cluster.Session
	cells   *cell.Store
}

func (p peer) Cells() *cell.Store { return p.cells }

func (p peer) Step(_ int, random *rand.Rand) error {
	ctx, r, entry := p.session.Context(), p.all[random.IntN(len(p.all))], uint32(0)
	log, violation, err := r.call(func() (*cell.Page, error) {
		switch random.IntN(8) {
		case 0:
			return p.cells.Settle(ctx, r.addr)
		case 1:
			return p.cells.Scrub(ctx, r.addr)
		case 2, 3, 4:
			return p.cells.Read(ctx, r.addr)
		}
		entry = p.last.Add(1)
		return p.cells.Update(ctx, r.addr, appending(entry))
	})
	if violation != nil {
		p.Errorf("%v %v", r.addr, violation)
	} else if err == nil && entry != 0 && !slices.Contains(log, entry) {
		p.Errorf("%v: update %d was acked, but is not in %v", r.addr, entry, log)
	}
	return err
}

// A scoutingPeer sends scouts ahead of each step. Another worker of its session may take them, or update their cells first.
type scoutingPeer struct{ peer }

func (p scoutingPeer) Step(worker int, random *rand.Rand) error {
	for _, r := range p.all {
		defer p.cells.Scout(r.addr).End()
	}
	time.Sleep(time.Duration(random.Int64N(int64(hintsAge))))
	return p.peer.Step(worker, random)
}

func TestCellsAreLinearizableAndUpdatedOnce(t *testing.T) {
	stormRegisters(t, func(p peer) stack.Layer { return p })
}

func TestScoutedCellsAreLinearizableAndUpdatedOnce(t *testing.T) {
	stormRegisters(t, func(p peer) stack.Layer { return scoutingPeer{p} })
}

// A bulkPeer takes half of its steps as reads that are large enough for rechecks.
type bulkPeer struct{ peer }

func (p bulkPeer) Step(client int, random *rand.Rand) error {
	if random.IntN(2) == 0 {
		return p.peer.Step(client, random)
	}
	r := p.all[random.IntN(len(p.all))]
	_, violation, err := r.call(func() (*cell.Page, error) {
		pages, err := p.cells.ReadAll(p.session.Context(), slices.Repeat([]cell.Addr{r.addr}, cell.MinRechecked))
		if err != nil {
			return nil, err
		}
		return pages[random.IntN(len(pages))], nil
	})
	if violation != nil {
		p.Errorf("a large read of %v %v", r.addr, violation)
	}
	return err
}

func TestRechecksAreLinearizableBesideUpdates(t *testing.T) {
	testtier.Long(t)
	stormRegisters(t, func(p peer) stack.Layer { return bulkPeer{p} })
}

func stormRegisters(t *testing.T, layerOf func(peer) stack.Layer) {
	stack.EverySeed(t, func(w *stack.World, random *rand.Rand) {
		judge, model := join(w), &registers{World: w}
		for range 1 + random.IntN(3) {
			model.all = append(model.all, &register{addr: judge.claim()})
		}
		w.Storm(random, func(s *cluster.Session) (stack.Layer, error) { return layerOf(peer{model, s, cell.Open(s, 0)}), nil })
		for _, r := range model.all {
			_, violation, err := r.call(func() (*cell.Page, error) { return judge.Read(w.Context(), r.addr) })
			w.Must(err)
			w.Must(violation)
		}
	})
}
