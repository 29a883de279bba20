package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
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
