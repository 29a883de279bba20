package cluster_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

func TestANewProcessJoinsNoOtherClusterWhileItsOwnSeedsAreSlow(t *testing.T) {
	for name, slow := range map[string]bool{"control: prompt": false, "slow": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				own := s.Enclosures()
				var others [][]string
				for range Copies {
					others = append(others, s.AddEnclosure().Addresses())
				}
				s.must(Format(s.Context(), s.NewHost(), FormatOptions{Enclosures: others}))
				seeds := []string{others[0][0]}
				for _, e := range own {
					seeds = append(seeds, e.Addresses()[0])
					if slow {
						e.Server(0).Freeze()
						time.AfterFunc(300*time.Millisecond, e.Server(0).Thaw)
					}
				}
				joined, err := s.tryJoin(Options{Seeds: seeds})
				if err == nil && joined.Map().ID != s.sessions[0].Map().ID {
					s.Error("it has joined the other cluster")
				}
			})
		})
	}
}

// While an enclosure is away, its witnesses move to drives whose hosts have no room for the map.
func TestWitnessesThatMovedWhileHostsWereFullSurviveTwoDrives(t *testing.T) {
	for name, full := range map[string]bool{"control: with room": false, "without room": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				setFull := func(full bool) {
					for _, e := range s.Enclosures() {
						for slot := range 3 {
							e.Drive(slot).SetFull(full)
						}
					}
				}
				before := s.latest()
				setFull(full)
				s.Enclosure(2).Freeze()
				time.Sleep(10 * time.Second)
				s.Enclosure(2).Thaw()
				time.Sleep(time.Minute)

				for _, id := range []DriveID{before.DrivesOf(0)[1], before.DrivesOf(1)[0]} {
					s.Drive(before, id).Lose()
				}
				setFull(false)
				time.Sleep(time.Minute)
				if _, err := s.tryJoin(Options{}); err != nil {
					s.Error("two drives are lost, and nobody can join:", err)
				}
			})
		})
	}
}

func TestANewProcessJoinsNoOtherClusterWhileItsOwnSeedsAreDown(t *testing.T) {
	play(t, 1, func(s *scene) {
		own := s.Enclosure(0)
		var others [][]string
		for range Copies {
			others = append(others, s.AddEnclosure().Addresses())
		}
		s.must(Format(s.Context(), s.NewHost(), FormatOptions{Enclosures: others}))
		own.Kill()
		_, err := s.tryJoin(Options{Seeds: slices.Concat(others[0], own.Addresses())})
		if err == nil || !strings.Contains(err.Error(), "may be of different clusters") {
			s.Errorf("only the seeds that have moved answer, and the outcome of a join is: %v", err)
		}
		_, err = s.tryJoin(Options{Seeds: slices.Concat(own.Addresses(), s.Enclosure(1).Addresses()[:1])})
		s.must(err)
	})
}

// The rule against copies of an enclosure must not get in the way of what is promised, nor of a recovery.
func TestThreeEnclosuresComeBackFromAPowerCut(t *testing.T) {
	for _, fault := range []string{"two witnesses are lost", "an enclosure stays down"} {
		t.Run(fault, func(t *testing.T) {
			playOn(t, clustertest.Options{Seed: 1, Enclosures: 3}, 1, func(s *scene) {
				m := s.latest()
				s.killFrontends()
				for _, e := range s.Enclosures() {
					e.Kill()
					e.Restart()
				}
				if fault == "two witnesses are lost" {
					for _, id := range m.Witnesses {
						if m.Drives[id].Enclosure == 2 {
							s.Drive(m, id).Lose()
						}
					}
				} else {
					s.Enclosure(2).Kill()
					if _, err := s.tryJoin(Options{}); err == nil {
						s.Fatal("the map has been changed by what may be a copy")
					}
					_, err := Recover(s.Context(), s.NewHost(), s.Seeds())
					s.must(err)
				}
				_, err := s.tryJoin(Options{})
				s.must(err)
			})
		})
	}
}

// pausedAt runs a tool on a host that is paused before its n'th Op. It returns nil if the tool ends
// sooner, and otherwise a function that lets it go on to its end.
func pausedAt(host *sim.Host, n int32, tool func() error) (wake func() error) {
	var ops atomic.Int32
	paused, ended := host.PauseBefore(func(int, *fabric.Op) bool { return ops.Add(1) == n }), make(chan error, 1)
	go func() { ended <- tool() }()
	select {
	case <-ended:
		return nil
	case <-paused:
	}
	time.Sleep(time.Second / 10) // for the Ops that had left
	return func() error {
		host.Resume()
		return <-ended
	}
}

// atEveryOpOfAFormat plays a script in a new world for each n, while a format is paused at its nth Op.
func atEveryOpOfAFormat(t *testing.T, script func(t *testing.T, w *sim.World, o FormatOptions, n int32, wake func() error)) {
	for n, more := int32(1), true; more; n++ {
		synctest.Test(t, func(t *testing.T) {
			w := sim.New(sim.Options{Seed: 1})
			defer w.Close()
			first, o := w.NewHost(), FormatOptions{Enclosures: w.Addresses()}
			wake := pausedAt(first, n, func() error { return Format(t.Context(), first, o) })
			if more = wake != nil; !more {
				return
			}
			script(t, w, o, n, wake)
		})
	}
}

func TestOfTwoFormatsOneMakesTheClusterWhereverTheFirstIsPaused(t *testing.T) {
	atEveryOpOfAFormat(t, func(t *testing.T, w *sim.World, o FormatOptions, n int32, wake func() error) {
		reversed := slices.Clone(o.Enclosures)
		slices.Reverse(reversed)
		secondErr := Format(t.Context(), w.NewHost(), FormatOptions{Enclosures: reversed})
		if firstErr := wake(); (firstErr == nil) == (secondErr == nil) {
			t.Fatalf("Op %d: the first format says %v, and the second %v", n, firstErr, secondErr)
		}
		in, err := Inspect(t.Context(), w.NewHost(), o.Enclosures[0])
		if err != nil {
			t.Fatalf("Op %d: %v", n, err)
		}
		if slices.ContainsFunc(in.Witnesses, func(w WitnessStatus) bool { return w.Err != nil }) {
			t.Fatalf("Op %d: the witnesses are %+v", n, in.Witnesses)
		}
	})
}

func TestARecoveryThatWakesAfterAnotherRollsNothingBack(t *testing.T) {
	for n, more := int32(1), true; more; n++ {
		playOn(t, clustertest.Options{Seed: 1, Enclosures: 6}, 0, func(s *scene) {
			s.Enclosure(0).Kill()
			s.Enclosure(1).Kill()
			first := s.NewHost()
			wake := pausedAt(first, n, func() error {
				_, err := Recover(s.Context(), first, s.Enclosure(2).Addresses())
				return err
			})
			if more = wake != nil; !more {
				return
			}
			if _, err := Recover(s.Context(), s.NewHost(), s.Seeds()); !errors.Is(err, ErrRefused) {
				s.must(err)
			}
			session := s.join()
			s.must(session.Renew(session.Map()))
			_ = wake() // It need not fail, if it had all but finished.
			in, err := Inspect(s.Context(), s.NewHost(), s.Seeds())
			s.must(err)
			for _, w := range in.Witnesses {
				if w.Err == nil && w.Epoch < session.Map().Epoch-1 {
					s.Fatalf("Op %d: the session is at epoch %d, and the witnesses are %+v", n, session.Map().Epoch, in.Witnesses)
				}
			}
		})
	}
}

// The enclosures that were missed come back, while one that the recovery may have written to is down.
func TestARecoveryThatIsCutShortRollsNothingBackLater(t *testing.T) {
	for _, down := range []int{2, 3} {
		for n, more := int32(1), true; more; n++ {
			playOn(t, clustertest.Options{Seed: 1}, 0, func(s *scene) {
				s.Enclosure(0).Kill()
				s.Enclosure(1).Kill()
				tool := s.NewHost()
				ctx, cancel := context.WithCancel(s.Context())
				defer cancel()
				wake := pausedAt(tool, n, func() error {
					_, err := Recover(ctx, tool, s.Enclosure(2).Addresses())
					return err
				})
				if more = wake != nil; !more {
					return
				}
				tool.Kill()
				cancel()
				_ = wake()
				s.Enclosure(down).Kill()
				s.Enclosure(0).Restart()
				s.Enclosure(1).Restart()

				wantEnclosures := 4
				if session, err := s.tryJoin(Options{}); err == nil {
					s.apply(session, AddEnclosure(s.AddEnclosure().Addresses()))
					wantEnclosures++
				}
				s.killFrontends()
				s.Enclosure(down).Restart()
				if _, err := Recover(s.Context(), s.NewHost(), s.Seeds()); !errors.Is(err, ErrRefused) {
					s.must(err)
				}
				if got := len(s.join().Map().Enclosures); got != wantEnclosures {
					s.Fatalf("Op %d: the map has %d enclosures, and had %d", n, got, wantEnclosures)
				}
			})
		}
	}
}

func TestRecoveriesThatAreCutShortTwiceRollNothingBackLater(t *testing.T) {
	for name, cuts := range map[string]int{"control": 1, "twice": 2} {
		t.Run(name, func(t *testing.T) {
			playOn(t, clustertest.Options{Seed: 1}, 0, func(s *scene) {
				s.Enclosure(0).Kill()
				s.Enclosure(1).Kill()
				for range cuts {
					s.recoverOneWitness(s.Enclosure(2).Addresses())
				}
				s.Enclosure(2).Kill()
				s.Enclosure(0).Restart()
				s.Enclosure(1).Restart()
				s.recoverAndGrow()
				s.expectGrowthToOutlast(2)
			})
		})
	}
}

// The last recovery reaches none of the old witnesses that the others did, only drives that they meant to appoint.
func TestARecoveryLearnsOfUnfinishedOnesFromTheirNewWitnesses(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 12}, 0, func(s *scene) {
		m := s.inspect().Map
		var homes []int
		for _, id := range m.Witnesses {
			homes = append(homes, int(m.Drives[id].Enclosure))
		}
		slices.Sort(homes)
		reached, missed := homes[:3], homes[3:]
		for _, e := range missed {
			s.Enclosure(e).Kill()
		}
		for range 2 {
			s.recoverOneWitness(s.Enclosure(reached[0]).Addresses())
		}
		for _, e := range reached {
			s.Enclosure(e).Kill()
		}
		for _, e := range missed {
			s.Enclosure(e).Restart()
		}
		s.recoverAndGrow()
		s.expectGrowthToOutlast(reached...)
	})
}

// The first recovery must not wipe out what the second has noted, for the second's map may be on a drive that it cannot see.
func TestARecoveryThatWakesGivesWayToALaterOneThatWasCutShort(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 8}, 0, func(s *scene) {
		for e := range 4 {
			s.Enclosure(e).Kill()
		}
		first, ended := s.NewHost(), make(chan error)
		paused := first.PauseBefore(func(_ int, op *fabric.Op) bool { return installsAMap(op) })
		go func() {
			_, err := Recover(s.Context(), first, s.Enclosure(4).Addresses())
			ended <- err
		}()
		<-paused
		s.Enclosure(0).Restart()
		s.recoverOneWitness(s.Enclosure(0).Addresses())
		s.Enclosure(0).Kill()
		first.Resume()
		if err := <-ended; err == nil {
			s.Error("the earlier recovery has finished, with a map that the later one's outranks")
		}
	})
}

// Both plan before either has noted its epoch. They reach one enclosure in common, and come to it last.
// If both installed their maps as far as that, the drives would hold two chosen maps of one epoch.
func TestOfTwoRecoveriesThatPlanAtOnceOnlyOneInstallsAMap(t *testing.T) {
	for name, shared := range map[string]int{"they share an old witness": 6, "they share only a new one": 7} {
		t.Run(name, func(t *testing.T) {
			playOn(t, clustertest.Options{Seed: 1, Enclosures: 8}, 0, func(s *scene) {
				var tools [2]*sim.Host
				var installs [2]atomic.Int32
				ended := make(chan error)
				for i, missed := range [][]int{{3, 4, 5, 6, 7}, {0, 1, 2, 6, 7}} {
					tools[i] = s.NewHost()
					tools[i].Cut(slices.DeleteFunc(missed, func(e int) bool { return e == shared })...)
					hasPlanned := tools[i].PauseBefore(func(_ int, op *fabric.Op) bool { return op.Verb == fabric.CAS })
					count := func(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
						if installsAMap(op) {
							installs[i].Add(1)
						}
						link.Start(op, done)
					}
					go func() {
						_, err := Recover(s.Context(), detoured{tools[i], count}, s.Enclosure(3*i).Addresses())
						ended <- err
					}()
					<-hasPlanned
				}
				// The first is paused again when it has noted its epoch everywhere.
				hasNoted := tools[0].PauseBefore(func(_ int, op *fabric.Op) bool { return installsAMap(op) })
				tools[0].Resume()
				<-hasNoted
				tools[1].Resume()
				secondErr := <-ended
				tools[0].Resume()
				firstErr := <-ended
				if installs[0].Load() > 0 && installs[1].Load() > 0 {
					s.Errorf("both have installed a map. The first says %v, and the second %v", firstErr, secondErr)
				}
				s.join()
			})
		})
	}
}

func installsAMap(op *fabric.Op) bool { return op.Verb == fabric.CAS && len(op.Patches) > 1 }

// recoverOneWitness kills a recovery once it has written its map to one witness.
func (s *scene) recoverOneWitness(seeds []string) {
	tool := s.NewHost()
	ctx, cancel := context.WithCancel(s.Context())
	var installs atomic.Int32
	paused := tool.PauseBefore(func(_ int, op *fabric.Op) bool { return installsAMap(op) && installs.Add(1) == 2 })
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = Recover(ctx, tool, seeds)
	}()
	<-paused
	tool.Kill()
	cancel()
	tool.Resume()
	<-ended
}

func (s *scene) recoverAndGrow() {
	s.Helper()
	_, err := Recover(s.Context(), s.NewHost(), slices.Concat(s.Addresses()...))
	s.must(err)
	session, err := s.tryJoin(Options{Seeds: slices.Concat(s.Addresses()...)})
	s.must(err)
	s.apply(session, AddEnclosure(s.AddEnclosure().Addresses()))
	s.killFrontends()
}

// expectGrowthToOutlast starts some enclosures again, and expects the map to keep every one that there is.
func (s *scene) expectGrowthToOutlast(returning ...int) {
	s.Helper()
	for _, e := range returning {
		s.Enclosure(e).Restart()
	}
	if _, err := Recover(s.Context(), s.NewHost(), s.Seeds()); !errors.Is(err, ErrRefused) {
		s.must(err)
	}
	if len(s.join().Map().Enclosures) != len(s.Enclosures()) {
		s.Error("the map has lost an enclosure")
	}
}

// growBehindTheFirstEnclosure adds two enclosures while the first is down, so that its bootstrap records lack them.
// It then stops the front-ends, and starts that enclosure. It returns every server as a seed.
func (s *scene) growBehindTheFirstEnclosure() (seeds []string) {
	s.Enclosure(0).Kill()
	time.Sleep(5 * time.Second)
	for range 2 {
		_, err := s.sessions[0].Apply(s.Context(), AddEnclosure(s.AddEnclosure().Addresses()))
		s.must(err)
	}
	s.settle(s.sessions[0])
	s.killFrontends()
	s.Enclosure(0).Restart()
	return slices.Concat(s.Addresses()...)
}

func TestASeedThatIsDownKeepsNobodyOutThoughABootstrapRecordLacksIt(t *testing.T) {
	play(t, 1, func(s *scene) {
		seeds := s.growBehindTheFirstEnclosure()
		s.Enclosure(5).Server(1).Kill()
		_, err := s.tryJoin(Options{Seeds: []string{seeds[0], seeds[len(seeds)-1]}})
		s.must(err)
	})
}

func TestASeedWithBlankDrivesKeepsNobodyOut(t *testing.T) {
	play(t, 1, func(s *scene) {
		_, err := s.tryJoin(Options{Seeds: slices.Concat(s.Seeds(), s.AddEnclosure().Addresses())})
		s.must(err)
	})
}

func TestARecoveryFindsTheWitnessesThatABootstrapRecordLacks(t *testing.T) {
	play(t, 1, func(s *scene) {
		seeds := s.growBehindTheFirstEnclosure()
		s.Enclosure(1).Kill()
		s.Enclosure(2).Kill()
		_, err := Recover(s.Context(), s.NewHost(), seeds[:1])
		s.must(err)
	})
}

func TestAFormatThatDiesLeavesAClusterOrCanBeRunAgain(t *testing.T) {
	atEveryOpOfAFormat(t, func(t *testing.T, w *sim.World, o FormatOptions, n int32, wake func() error) {
		defer wake()
		if Format(t.Context(), w.NewHost(), o) == nil {
			return
		}
		if _, err := Inspect(t.Context(), w.NewHost(), slices.Concat(o.Enclosures...)); err != nil {
			t.Fatalf("Op %d: %v", n, err)
		}
	})
}
