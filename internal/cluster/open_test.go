package cluster_test

import (
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/test/openbug"
)

func TestANewProcessJoinsNoOtherClusterWhileItsOwnSeedsAreSlow(t *testing.T) {
	openbug.OnRequest(t, "TOOL3", `it has joined the other cluster`)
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
	openbug.OnRequest(t, "FULL1", `nobody can join: .*witnesses are intact`)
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
