package stack

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/test/testtier"
)

var stormSeeds = flag.Uint64("storm-seeds", 12, "how many seeds each storm on one layer runs")

// EverySeed runs test on clusters of several shapes. A subtest's name is its seed.
func EverySeed(t *testing.T, test func(*World, *rand.Rand)) {
	for seed := range *stormSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testtier.Quick() && seed%3 > 0 {
				t.Skip()
			}
			t.Parallel()
			Run(t, clustertest.Options{Seed: seed, Enclosures: 3 + int(seed%3)}, func(w *World) {
				test(w, rand.New(rand.NewPCG(seed, 1)))
			})
		})
	}
}

// Workers is how many callers a storm has, spread over its sessions.
const Workers = 6

const (
	stormSessions = 3
	stormRounds   = 3
	stepsPerRound = 30
)

// A Layer is one session's access to what a storm tests.
type Layer interface {
	Cells() *cell.Store
	// Step makes one random call and checks its result. It may fail only once the
	// session has ended, and the worker then carries on in another.
	Step(worker int, random *rand.Rand) error
}

// Storm runs workers on sessions that are paused and killed, while messages are
// lost, servers freeze, and two drives at a time are emptied, rolled back or rot.
func (w *World) Storm(random *rand.Rand, open func(*cluster.Session) (Layer, error)) {
	seats := make([]*seat, stormSessions)
	for i := range seats {
		seats[i] = &seat{world: w, open: open, turn: make(chan struct{}, 1)}
		seats[i].occupy()
	}
	mender, _ := w.Join(w.T)
	for range stormRounds {
		var running sync.WaitGroup
		for worker := range Workers {
			seat, random := seats[worker%len(seats)], rand.New(rand.NewPCG(random.Uint64(), 0))
			running.Go(func() { seat.work(worker, random) })
		}
		for _, fault := range w.faults(random, seats) {
			delay := time.Duration(random.Int64N(int64(60 * time.Millisecond)))
			running.Go(func() {
				time.Sleep(delay)
				fault()
			})
		}
		running.Wait()
		w.Rebuild(mender, cell.Open(mender, 0))
	}
}

// A seat holds one session after another.
type seat struct {
	world *World
	open  func(*cluster.Session) (Layer, error)
	// turn guards the rest. A bubble's clock stops for one who waits for a mutex.
	turn    chan struct{}
	session *cluster.Session
	host    *sim.Host
	layer   Layer
}

func (s *seat) occupy() (*cluster.Session, *sim.Host, Layer) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	for s.session == nil || s.session.Context().Err() != nil {
		var err error
		s.session, s.host = s.world.Join(s.world.T)
		if s.layer, err = s.open(s.session); s.session.Context().Err() == nil {
			s.world.Must(err)
		}
	}
	return s.session, s.host, s.layer
}

func (s *seat) work(worker int, random *rand.Rand) {
	for range stepsPerRound {
		time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond))))
		session, _, layer := s.occupy()
		if err := layer.Step(worker, random); err != nil && session.Context().Err() == nil {
			s.world.Errorf("worker %d: %v", worker, err)
			return
		}
	}
}

// faults returns one round's. Each undoes itself.
func (w *World) faults(random *rand.Rand, seats []*seat) (faults []func()) {
	for _, s := range seats {
		nth, kill := 1+random.IntN(30), random.IntN(3) == 0
		lasts := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 7 * time.Second}[random.IntN(3)]
		faults = append(faults, func() {
			_, host, _ := s.occupy()
			select {
			case <-host.PauseAfter(sim.Nth(nth)):
			case <-time.After(time.Second):
			}
			if host.Disarm(); kill {
				host.Kill()
				return
			}
			time.Sleep(lasts)
			host.Resume()
		})
	}
	enclosures := w.Enclosures()
	server, loss := enclosures[random.IntN(len(enclosures))].Server(0), 0.01*float64(random.IntN(2))
	faults = append(faults, func() {
		server.Freeze()
		w.SetLoss(loss)
		time.Sleep(time.Second)
		w.SetLoss(0)
		server.Thaw()
	})
	for _, n := range random.Perm(3 * len(enclosures))[:2] {
		d := enclosures[n/3].Drive(n % 3)
		old := d.Snapshot()
		faults = append(faults, []func(){d.Empty, func() { d.RollBack(old) }, func() { d.Rot(fabric.Fast, 100) }}[random.IntN(3)])
	}
	return faults
}

// Rebuild scrubs every cell until the map says that two more drives can be lost.
func (w *World) Rebuild(s *cluster.Session, cells *cell.Store) {
	w.Helper()
	time.Sleep(time.Second) // for the map to hear of every restart
	w.Within(time.Minute, func() error {
		m, rebuilt := s.Map(), map[cluster.GroupID]uint32{}
		w.Must(EveryPage(s, cells, nil))
		for id, g := range m.Groups {
			rebuilt[cluster.GroupID(id)] = g.Config
		}
		w.Must(s.Rebuilt(context.Background(), rebuilt))
		if tolerance := s.Map().CopyTolerance(); tolerance < 2 {
			return fmt.Errorf("the map tolerates %d lost drives", tolerance)
		}
		return nil
	})
}

// EveryPage scrubs every cell, and shows visit, from many goroutines, those in use.
func EveryPage(s *cluster.Session, cells *cell.Store, visit func(cell.Addr, *cell.Page) error) error {
	m := s.Map()
	for id := range m.Groups {
		for _, t := range cell.Tracts(m, cluster.GroupID(id)) {
			if err := cells.ScrubTract(s.Context(), t, nil, visit); err != nil {
				return err
			}
		}
	}
	return nil
}
