package cluster_test

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/fabric/sim"
)

// rollBackWitnesses stops the front-ends, and puts copies from some epochs ago in the place of
// all the witnesses. It returns a function that puts the newer ones back.
func (s *scene) rollBackWitnesses(epochs int) (undo func()) {
	m := s.latest()
	snapshot := func() (restore func()) {
		copies := map[DriveID]sim.Snapshot{}
		for _, id := range m.Witnesses {
			copies[id] = s.Drive(m, id).Snapshot()
		}
		return func() {
			for id, c := range copies {
				s.Drive(m, id).RollBack(c)
			}
		}
	}
	putOldBack := snapshot()
	for range epochs {
		_, err := s.join().Seal(s.Context())
		s.must(err)
	}
	s.killFrontends()
	undo = snapshot()
	putOldBack()
	return undo
}

func TestNobodyCountsUpAMapThatWasRolledBack(t *testing.T) {
	for _, cure := range []string{"the newer drives come back", "recovery"} {
		for _, epochs := range []int{1, 4} {
			play(t, 1, func(s *scene) {
				undo := s.rollBackWitnesses(epochs)
				before := s.inspect().Map.Epoch
				for _, o := range []Options{{}, {Tool: true}, {}} {
					if _, err := s.tryJoin(o); !errors.Is(err, ErrRolledBack) {
						s.Errorf("%d epochs back, the outcome of a join is: %v", epochs, err)
					}
				}
				if err := s.Observe(s.T).Reconcile(s.Context()); !errors.Is(err, ErrRolledBack) {
					s.Errorf("%d epochs back, the outcome of a tool's change is: %v", epochs, err)
				}
				if in := s.inspect(); !in.Behind || in.Map.Epoch != before {
					s.Fatalf("the old map has gone from epoch %d to %d, and Behind is %v", before, in.Map.Epoch, in.Behind)
				}

				if cure == "recovery" {
					_, err := Recover(s.Context(), s.NewHost(), s.Seeds())
					s.must(err)
				} else {
					undo()
				}
				_, err := s.tryJoin(Options{})
				s.must(err)
			})
		}
	}
}

// The sleeper is in the old map, and has never seen a later one.
func TestASessionThatHasSleptSinceTheCopiesWereTakenDoesNotCountThemUp(t *testing.T) {
	for name, onWaking := range map[string]func(*Session){
		"it runs on":            func(*Session) {},
		"it begins a new epoch": func(sleeper *Session) { _ = sleeper.Renew(sleeper.Map()) },
		"it leaves":             (*Session).Close,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				sleeper, host := s.Join(s.T) // which killFrontends spares
				time.Sleep(time.Second)
				host.Pause()
				undo := s.rollBackWitnesses(1)
				time.Sleep(10 * time.Second)
				before := s.inspect().Map.Epoch
				host.Resume()
				onWaking(sleeper)
				time.Sleep(20 * time.Second)
				if in := s.inspect(); !in.Behind || in.Map.Epoch != before {
					s.Fatalf("the old map has gone from epoch %d to %d, and Behind is %v", before, in.Map.Epoch, in.Behind)
				}
				if sleeper.Serving() == nil {
					s.Error("the sleeper serves under the old map")
				}
				undo()
				_, err := s.tryJoin(Options{})
				s.must(err)
			})
		})
	}
}

// Each finds the witnesses restarted, and may find that another has already brought the drives to a later epoch.
func TestSessionsThatRaceAfterAPowerCutKeepRunning(t *testing.T) {
	play(t, 6, func(s *scene) {
		for range 5 {
			for _, e := range s.Enclosures() {
				e.Kill()
				e.Restart()
			}
			var racers sync.WaitGroup
			for _, session := range s.sessions {
				racers.Go(func() {
					if err := cmp.Or(session.Reconcile(s.Context()), session.Renew(session.Map())); err != nil {
						s.Error(err)
					}
				})
			}
			racers.Wait()
		}
	})
}

func TestAToolThatIsOnlyLateMayChangeTheMap(t *testing.T) {
	play(t, 1, func(s *scene) {
		tool := s.Observe(s.T)
		for range 5 {
			_, err := s.join().Seal(s.Context())
			s.must(err)
			time.Sleep(time.Second / 3)
			s.must(tool.Reconcile(s.Context()))
		}
	})
}

func TestAStrangersDriveOfALaterEpochKeepsNobodyOut(t *testing.T) {
	play(t, 1, func(s *scene) {
		m := s.latest()
		var others [][]string
		for range Copies {
			others = append(others, s.AddEnclosure().Addresses())
		}
		s.must(Format(s.Context(), s.NewHost(), FormatOptions{Enclosures: others}))
		for range 20 {
			stranger, err := s.tryJoin(Options{Seeds: others[0]})
			s.must(err)
			_, err = stranger.Seal(s.Context())
			s.must(err)
			stranger.Close()
		}
		isNoWitness := func(id DriveID) bool { return !slices.Contains(m.Witnesses, id) }
		own := m.DrivesOf(0)
		s.Drive(m, own[slices.IndexFunc(own, isNoWitness)]).Exchange(s.Enclosure(len(m.Enclosures)).Drive(0))
		for range 3 {
			_, err := s.tryJoin(Options{Seeds: m.Enclosures[0].Servers})
			s.must(err)
			time.Sleep(2 * time.Second)
		}
	})
}
