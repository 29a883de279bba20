package cluster_test

import (
	"flag"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

var stormSeeds = flag.Uint64("storm-seeds", 6, "seeds for the storm of faults on whole sessions")

// Whatever happens to processes and the network, with two drives failing too,
// sessions agree on each epoch's map, and the cluster heals by itself afterwards.
func TestStorm(t *testing.T) { stormEverySeed(t, keepRebuilding) }

// The same, when a rebuild takes longer than the storm.
func TestStormWithoutRebuilding(t *testing.T) { stormEverySeed(t, func(*Session) {}) }

func stormEverySeed(t *testing.T, upkeep func(*Session)) {
	for seed := range *stormSeeds {
		playOn(t, clustertest.Options{Seed: seed, Enclosures: 3 + int(seed%3)}, 4, func(s *scene) {
			for _, session := range s.sessions {
				go upkeep(session)
			}
			s.storm(rand.New(rand.NewPCG(seed, 0)))
			survivor := s.join()
			s.within(10*time.Second, "all in service", allUsable)
			m := s.settle(survivor)
			if m.Tolerance() != 2 || slices.ContainsFunc(m.Drives, func(d Drive) bool { return d.State != Up }) {
				s.Errorf("not healed: %+v", m)
			}
			for _, session := range s.sessions {
				if live := m.Live(session.ID()); live != (session.Serving() == nil) || live != (session.Context().Err() == nil) {
					s.Errorf("session %d: live %v, serving %v", session.ID(), live, session.Serving())
				}
			}
		})
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

// keepRebuilding stands in for upkeep, with groups that take no time to read.
// It waits with the one cause that makes Await fetch nothing.
func keepRebuilding(s *Session) {
	for m := s.Map(); s.Await(s.Context(), m, fabric.ErrNoSpace) == nil; m = s.Map() {
		if configs := toRebuild(s.Map()); len(configs) > 0 {
			if _, err := s.Seal(s.Context()); err == nil {
				_ = s.Rebuilt(s.Context(), configs) // fails only if the session has ended
			}
		}
	}
}

// storm injects faults for a while, and then repairs everything.
func (s *scene) storm(random *rand.Rand) {
	first := s.latest()
	var (
		victims   [2]*sim.Drive
		snapshots [2]sim.Snapshot
	)
	for i, id := range random.Perm(len(first.Drives))[:2] {
		victims[i] = s.Drive(first, DriveID(id))
		snapshots[i] = victims[i].Snapshot()
	}
	maps := make(map[uint64]*Map)
	s.SetLoss(0.002)
	for range 60 {
		host, at, victim := s.hosts[random.IntN(len(s.hosts))], random.IntN(len(first.Enclosures)), random.IntN(2)
		e := s.Enclosure(at)
		faults := []func(){
			host.Pause, func() { host.Cut(at) }, func() { host.PauseAfter(sim.Nth(1)) },
			e.Kill, e.Freeze, e.Restart, e.Server(0).Freeze, e.Server(0).Kill,
			victims[victim].Lose, victims[victim].Empty, func() { victims[victim].RollBack(snapshots[victim]) },
		}
		if random.IntN(3) == 0 {
			faults[random.IntN(len(faults))]()
		} else {
			mend(host, e)
		}
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		for _, session := range s.sessions {
			m := session.Map()
			if known := maps[m.Epoch]; known != nil && !reflect.DeepEqual(known.Groups, m.Groups) {
				s.Errorf("two maps in epoch %d", m.Epoch)
			}
			maps[m.Epoch] = m
			CheckPlacement(s.T, m)
		}
	}
	s.SetLoss(0)
	for _, e := range s.Enclosures() {
		for _, host := range s.hosts {
			mend(host, e)
		}
	}
	victims[0].Recover()
	victims[1].Recover()
}

func mend(host *sim.Host, e *sim.Enclosure) {
	host.Disarm()
	host.Resume()
	host.Heal()
	e.Server(0).Thaw()
	e.Server(0).Restart()
	if e.Thaw(); !e.Running() {
		e.Restart()
	}
}
