package tree_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/tree"
	"shoal/test/stack"
)

var first, beyond = []byte{0}, []byte{0xff}

// A frontend has the least room for hints that it can.
type frontend struct {
	*tree.Tree
	ctx     context.Context
	session *cluster.Session
	cells   *cell.Store
	host    *sim.Host
}

func open(s *cluster.Session) (*frontend, error) {
	cells := cell.Open(s, 0)
	t, err := tree.Open(s.Context(), s, cells)
	return &frontend{Tree: t, ctx: s.Context(), session: s, cells: cells}, err
}

func join(w *stack.World) *frontend {
	session, host := w.Join(w.T)
	f, err := open(session)
	w.Must(err)
	f.host = host
	return f
}

func (f *frontend) Cells() *cell.Store { return f.cells }

func (f *frontend) set(key string, value []byte) error {
	r := tree.Record{Key: []byte(key), Value: value}
	return f.Apply(f.ctx, r.Key, r.Key, func(tree.Leaf) ([]tree.Record, error) { return []tree.Record{r}, nil })
}

// tidy makes one pass over the nodes, checks each, and counts them.
func (f *frontend) tidy() (nodes int64, err error) {
	m, err := f.session.Seal(f.ctx)
	if err != nil {
		return 0, err
	}
	var count atomic.Int64
	err = stack.EveryPage(f.session, f.cells, func(a cell.Addr, page *cell.Page) error {
		count.Add(1)
		if err := tree.Inspect(page.Body()); err != nil {
			return fmt.Errorf("%v: %w", a, err)
		}
		return f.Tidy(f.ctx, m, a, page)
	})
	return count.Load(), err
}

// A model is the records whose keys satisfy owns.
type model struct {
	records map[string][]byte
	owns    func(key []byte) bool
	// inDoubt is a change to be made again, since its session ended.
	inDoubt *tree.Record
}

func newModel(owns func(key []byte) bool) *model {
	return &model{records: map[string][]byte{}, owns: owns}
}

func (m *model) set(f *frontend, key string, value []byte) error {
	m.inDoubt = &tree.Record{Key: []byte(key), Value: value}
	if err := f.set(key, value); err != nil {
		return err
	}
	if m.records[key], m.inDoubt = value, nil; value == nil {
		delete(m.records, key)
	}
	return nil
}

func (m *model) settle(f *frontend) error {
	if m.inDoubt == nil {
		return nil
	}
	return m.set(f, string(m.inDoubt.Key), m.inDoubt.Value)
}

func (m *model) keys() []string { return slices.Sorted(maps.Keys(m.records)) }

var errDiffers = errors.New("the tree differs from the model")

func (m *model) compare(f *frontend) error {
	var keys []string
	next, sound := first, true
	err := f.Walk(f.ctx, first, beyond, f.Read, func(l tree.Leaf, from, to []byte) bool {
		sound, next = sound && bytes.Equal(from, next), to
		return l.Each(from, to, func(r tree.Record) bool {
			if m.owns(r.Key) {
				keys, sound = append(keys, string(r.Key)), sound && bytes.Equal(r.Value, m.records[string(r.Key)])
			}
			return true
		})
	})
	if err == nil && (!sound || !bytes.Equal(next, beyond) || !slices.Equal(keys, m.keys())) {
		return fmt.Errorf("%w: it has %d keys for %d; values and ranges right: %v", errDiffers, len(keys), len(m.records), sound)
	}
	return err
}

// randomKey ends in its owner's number. Long common prefixes make long
// separators, and so a deep tree of few records.
func randomKey(random *rand.Rand, owner int) string {
	key := bytes.Repeat([]byte{'k'}, []int{0, 150, tree.MaxKey - 3, tree.MaxKey - 3}[random.IntN(4)])
	return string(append(key, byte('a'+random.IntN(8)), byte('a'+random.IntN(8)), byte(owner)))
}

func randomValue(random *rand.Rand) []byte {
	size := []int{1 + random.IntN(100), 1 + random.IntN(maxValue), maxValue}[random.IntN(3)]
	return bytes.Repeat([]byte{byte(random.Uint32())}, size)
}

type peer struct {
	*frontend
	models []*model // by worker
}

func (p peer) Step(worker int, random *rand.Rand) error {
	m, key := p.models[worker], randomKey(random, worker)
	if err := m.settle(p.frontend); err != nil {
		return err
	}
	switch keys, choice := m.keys(), random.IntN(40); {
	case choice == 0:
		_, err := p.tidy()
		return err
	case choice == 1:
		return m.compare(p.frontend)
	case choice < 4:
		return p.Cut(p.ctx, []byte(key))
	case choice < 26 || len(keys) == 0:
		return m.set(p.frontend, key, randomValue(random))
	case choice < 34:
		return m.set(p.frontend, keys[random.IntN(len(keys))], nil)
	default:
		key = keys[random.IntN(len(keys))]
		leaf, err := p.Read(p.ctx, []byte(key))
		if err == nil && !bytes.Equal(leaf.Get([]byte(key)), m.records[key]) {
			return fmt.Errorf("%w at %q", errDiffers, key)
		}
		return err
	}
}

func TestTheTreeIsAnOrderedMap(t *testing.T)                { checkInAStorm(t, false) }
func TestTheTreeIsAnOrderedMapWhileItIsPacked(t *testing.T) { checkInAStorm(t, true) }

func checkInAStorm(t *testing.T, packing bool) {
	stack.EverySeed(t, func(w *stack.World, random *rand.Rand) {
		var models []*model
		for worker := range stack.Workers {
			models = append(models, newModel(func(key []byte) bool { return int(key[len(key)-1]) == worker }))
		}
		w.Storm(random, func(s *cluster.Session) (stack.Layer, error) {
			f, err := open(s)
			if err == nil {
				f.SetPacking(packing)
			}
			return peer{f, models}, err
		})
		judge := join(w)
		for _, m := range models {
			w.Must(m.settle(judge))
			w.Must(m.compare(judge))
			for _, key := range m.keys() {
				w.Must(m.set(judge, key, nil))
			}
		}
		judge.expectBare(w)
	})
}

// expectBare waits for an empty tree to shrink to one node on each level.
func (f *frontend) expectBare(w *stack.World) {
	const mostLevels = 4
	w.Helper()
	w.Within(time.Minute, func() error {
		nodes, err := f.tidy()
		if w.Must(err); nodes > mostLevels {
			return fmt.Errorf("an empty tree keeps %d nodes", nodes)
		}
		return nil
	})
}

func TestAFullTreeRefusesGrowthAndStillDeletes(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{MetadataShare: 1e-9}, func(w *stack.World) {
		f, m, random := join(w), newModel(func([]byte) bool { return true }), rand.New(rand.NewPCG(1, 1))
		for range 2 { // the space must come back
			for refusals := 0; refusals < 50; {
				if err := m.set(f, randomKey(random, random.IntN(100)), randomValue(random)); errors.Is(err, cell.ErrFull) {
					refusals++
				} else {
					w.Must(err)
				}
			}
			if len(m.records) < 100 {
				w.Fatalf("full with %d records", len(m.records))
			}
			w.Must(m.compare(join(w)))
			for _, key := range m.keys() {
				w.Must(m.set(f, key, nil))
			}
			f.expectBare(w)
		}
	})
}
