package tree_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/tree"
	"shoal/test/stack"
)

// A moveScene has one leaf whose records all its writers increment.
type moveScene struct {
	*stack.World
	a, b *frontend

	mu    sync.Mutex
	model *model
}

var counters = []string{"m/c0", "m/c1", "m/c2", "m/c3"}

func playMoves(t *testing.T, script func(*moveScene)) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Enclosures: 6}, func(w *stack.World) {
		s := &moveScene{World: w, model: newModel(func([]byte) bool { return true })}
		s.a = s.join()
		s.b = s.join()
		w.Must(s.a.Cut(s.a.ctx, []byte("m")))
		for _, key := range append([]string{"m/a0", "m/a1", "m/a2", "m/a3", "m/a4", "m/a5"}, counters...) {
			w.Must(s.model.set(s.a, key, []byte{0, 0}))
		}
		time.Sleep(2 * time.Second)
		script(s)
	})
}

// join starts a front-end for which lost races are no reason to split.
func (s *moveScene) join() *frontend {
	f := join(s.World)
	f.Declare('m', tree.Region{Shared: true})
	return f
}

func increment(value []byte) []byte {
	n := int(value[0])<<8 + int(value[1]) + 1
	return []byte{byte(n >> 8), byte(n)}
}

func (s *moveScene) increment(f *frontend, name string) error {
	key := []byte(name)
	err := f.Apply(f.ctx, key, key, func(l tree.Leaf) ([]tree.Record, error) {
		return []tree.Record{{Key: key, Value: increment(l.Get(key))}}, nil
	})
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.model.records[name] = increment(s.model.records[name])
	}
	return err
}

// crowd has some front-ends increment all the counters at once, for so long.
func (s *moveScene) crowd(length time.Duration, frontends ...*frontend) {
	var writers sync.WaitGroup
	end := time.Now().Add(length)
	for _, f := range frontends {
		for _, key := range counters {
			writers.Go(func() {
				for time.Now().Before(end) {
					if err := s.increment(f, key); err != nil {
						s.Error(err)
						return
					}
				}
			})
		}
	}
	writers.Wait()
}

// where returns the cell that has the counters.
func (s *moveScene) where() cell.Addr {
	leaf, err := s.b.Read(s.b.ctx, []byte(counters[len(counters)-1]))
	s.Must(err)
	return leaf.Addr()
}

// makeItsEnclosureFar makes one enclosure of the counters' leaf the only far one, and returns that leaf's cell.
func (s *moveScene) makeItsEnclosureFar(by time.Duration) cell.Addr {
	m, at := s.b.session.Map(), s.where()
	far := m.Drives[m.Groups[at.Group()].Members[1].Drive].Enclosure
	for id, e := range s.Enclosures() {
		e.Detour(0, 0)
		if cluster.EnclosureID(id) == far {
			e.Detour(by, by)
		}
	}
	return at
}

const veryFar = 20 * time.Millisecond

func TestABusyLeafMovesOffAVeryFarEnclosure(t *testing.T) {
	playMoves(t, func(s *moveScene) {
		before := s.makeItsEnclosureFar(veryFar)
		s.crowd(2*time.Second, s.a, s.b)
		after := s.where()
		if s.a.session.Distances().OfGroup(s.a.session.Map(), after.Group()) != cluster.Near || after == before {
			s.Fatalf("it was in %v, and is in %v", before, after)
		}
		s.crowd(3*time.Second, s.a, s.b)
		if s.where() != after {
			s.Error("it has moved again")
		}
		s.Must(s.model.compare(s.b))
	})
}

func TestALeafStaysUnlessMovingIsWorthIt(t *testing.T) {
	for name, act := range map[string]func(*moveScene){
		"nobody queues for it": func(s *moveScene) {
			s.makeItsEnclosureFar(veryFar)
			for range 100 {
				s.Must(s.increment(s.a, counters[0]))
			}
		},
		"it is only a little far": func(s *moveScene) {
			s.makeItsEnclosureFar(3 * time.Millisecond)
			s.crowd(3*time.Second, s.a, s.b)
		},
		"every sync is slow": func(s *moveScene) {
			for _, e := range s.Enclosures() {
				e.DelaySyncs(veryFar)
			}
			s.crowd(3*time.Second, s.a, s.b)
		},
		"pages are short": func(s *moveScene) {
			s.a.SetPacking(true)
			s.makeItsEnclosureFar(veryFar)
			s.crowd(3*time.Second, s.a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playMoves(t, func(s *moveScene) {
				before := s.where()
				act(s)
				if s.where() != before {
					s.Error("it has moved")
				}
			})
		})
	}
}

func TestADelayThatFollowsALeafMovesItAtMostOnceASecondAndLeavesNoLitter(t *testing.T) {
	playMoves(t, func(s *moveScene) {
		const seconds = 8
		nodes, err := s.b.tidy()
		s.Must(err)
		var writers sync.WaitGroup
		writers.Go(func() { s.crowd(seconds*time.Second, s.a, s.b) })
		places := map[cell.Addr]bool{}
		for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			places[s.makeItsEnclosureFar(veryFar)] = true
		}
		writers.Wait()
		if moves := len(places) - 1; moves < seconds/2 || moves > seconds {
			s.Errorf("it has moved %d times in %d s", moves, seconds)
		}
		s.Must(s.model.compare(s.b))
		s.Within(time.Minute, func() error {
			now, err := s.b.tidy()
			if s.Must(err); now > nodes {
				return fmt.Errorf("there are %d nodes, where there were %d", now, nodes)
			}
			return nil
		})
		s.Must(s.model.compare(s.a))
	})
}

// No split can move the record at a leaf's lower fence.
func TestALeafThatIsOnlyReadMovesWhereverTheBusyRecordLies(t *testing.T) {
	for name, c := range map[string]struct{ isAtFence, isLarge bool }{
		"inside": {}, "at the fence": {isAtFence: true}, "at the fence of a large leaf": {isAtFence: true, isLarge: true},
	} {
		t.Run(name, func(t *testing.T) {
			playMoves(t, func(s *moveScene) {
				key := []byte(counters[len(counters)-1])
				if c.isAtFence { // Another session takes its cells from another group.
					s.Must(s.b.Cut(s.b.ctx, key))
				}
				for i := 0; c.isLarge && i < 5; i++ {
					s.Must(s.model.set(s.a, fmt.Sprint("m/d", i), bytes.Repeat([]byte{1}, 1000)))
				}
				s.makeOnlyItFar()
				var readers sync.WaitGroup
				for _, f := range []*frontend{s.a, s.a, s.a, s.b, s.b, s.b} {
					readers.Go(func() {
						for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
							hint, _, err := f.Hint(f.ctx, key)
							s.Must(err)
							leaves, err := f.Reread(f.ctx, [][]byte{key}, []tree.Leaf{hint})
							if s.Must(err); !bytes.Equal(leaves[0].Get(key), []byte{0, 0}) {
								s.Error("the record is missing")
							}
						}
					})
				}
				readers.Wait()
				if s.a.cells.IsVeryFar(s.where()) {
					s.Error("it is still far")
				}
				s.Must(s.model.compare(s.b))
			})
		})
	}
}

// makeOnlyItFar is makeItsEnclosureFar, and leaves the leaf to the left near.
func (s *moveScene) makeOnlyItFar() {
	m := s.b.session.Map()
	left, err := s.b.Read(s.b.ctx, []byte(counters[0]))
	s.Must(err)
	enclosuresOf := func(a cell.Addr) (all []cluster.EnclosureID) {
		for _, x := range m.Groups[a.Group()].Members {
			all = append(all, m.Drives[x.Drive].Enclosure)
		}
		return all
	}
	for _, e := range enclosuresOf(s.where()) {
		if left.Addr() == s.where() || !slices.Contains(enclosuresOf(left.Addr()), e) {
			s.Enclosure(int(e)).Detour(veryFar, veryFar)
			return
		}
	}
	s.Fatal("the two leaves are in the same enclosures")
}

func TestAMoveKeepsUnitsWhole(t *testing.T) {
	playMoves(t, func(s *moveScene) {
		const unit = len("m/a")
		s.a.Declare('m', tree.Region{Shared: true, Unit: unit})
		for range 5 {
			s.makeItsEnclosureFar(veryFar)
			s.crowd(2*time.Second, s.a)
		}
		leaf, err := s.b.Read(s.b.ctx, []byte(counters[0]))
		s.Must(err)
		if !bytes.Equal(leaf.Low(), []byte("m/c")) || len(leaf.High()) > 0 {
			s.Errorf("the counters' leaf is from %q to %q", leaf.Low(), leaf.High())
		}
	})
}
