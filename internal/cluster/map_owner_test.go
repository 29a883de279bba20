package cluster_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
)

// A slot is an enclosure's number, and a position in it.
type slot [2]int

func (s *scene) driveIn(at slot) *sim.Drive { return s.Enclosure(at[0]).Drive(at[1]) }

// expectUntouched lets the front-ends run, and fails if any of the drives changes meanwhile.
func (s *scene) expectUntouched(slots ...slot) {
	s.Helper()
	var before []sim.Snapshot
	for _, at := range slots {
		before = append(before, s.driveIn(at).Snapshot())
	}
	time.Sleep(15 * time.Second)
	for i, at := range slots {
		if !s.driveIn(at).Holds(before[i]) {
			s.Errorf("the drive in slot %v was written to", at)
		}
	}
}

func (s *scene) expectMisplaced(want ...string) {
	s.Helper()
	found := s.inspect().Misplaced()
	for _, line := range want {
		if !slices.Contains(found, line) {
			s.Errorf("%q is not among %q", line, found)
		}
	}
	if len(want) == 0 && len(found) > 0 {
		s.Errorf("still misplaced: %q", found)
	}
}

// expectSameMedia waits until every drive is Up, and checks that none counts as blanked.
func (s *scene) expectSameMedia(before *Map) {
	s.Helper()
	s.within(time.Minute, "every drive is back", func(m *Map) bool {
		return allUsable(m) && !slices.ContainsFunc(m.Drives, func(d Drive) bool { return d.State != Up })
	})
	for id, d := range s.latest().Drives {
		if was := before.Drives[id]; d.Media != was.Media || d.Blanked != was.Blanked || d.FormerMedia != 0 {
			s.Errorf("drive %d was %+v, and is %+v", id, was, d)
		}
	}
}

// The witnesses are in slots 0 and 1, so some of these cost the map its quorum.
func TestExchangedDrivesAreLeftAloneAndComeBackWhole(t *testing.T) {
	for name, c := range map[string]struct {
		pairs [][2]slot
		says  string
	}{
		"in one enclosure":       {[][2]slot{{{0, 0}, {0, 2}}}, "enc0/drive0 belongs at enc0/drive2"},
		"between two enclosures": {[][2]slot{{{0, 1}, {3, 1}}}, "enc3/drive1 belongs at enc0/drive1"},
		"two whole enclosures":   {[][2]slot{{{0, 0}, {1, 0}}, {{0, 1}, {1, 1}}, {{0, 2}, {1, 2}}}, "enc1/drive2 belongs at enc0/drive2"},
		"every witness": {
			[][2]slot{{{0, 0}, {0, 1}}, {{1, 0}, {1, 1}}, {{2, 0}, {2, 1}}, {{3, 0}, {3, 1}}}, "enc2/drive1 belongs at enc2/drive0"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(s *scene) {
				before := s.latest()
				var moved []slot
				for _, pair := range c.pairs {
					s.driveIn(pair[0]).Exchange(s.driveIn(pair[1]))
					moved = append(moved, pair[:]...)
				}
				s.expectUntouched(moved...)
				s.expectMisplaced(c.says)
				if _, err := Recover(s.Context(), s.NewHost(), s.Seeds()); !errors.Is(err, ErrRefused) {
					s.Errorf("recovery: %v", err)
				}

				for _, pair := range c.pairs {
					s.driveIn(pair[0]).Exchange(s.driveIn(pair[1]))
				}
				s.expectSameMedia(before)
				s.expectMisplaced()
			})
		})
	}
}

func TestAGroupOnMisplacedDrivesWaitsAndIsNotLost(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Drives: 4}, 2, func(s *scene) {
		before := s.latest()
		id := slices.IndexFunc(before.Groups, func(g Group) bool {
			return slices.ContainsFunc(g.Members, func(x Member) bool { return !slices.Contains(before.Witnesses, x.Drive) })
		})
		member := func(i int) *sim.Drive { return s.Drive(before, before.Groups[id].Members[i].Drive) }
		member(0).Exchange(member(1))
		member(1).Exchange(member(2))
		s.within(time.Minute, "the group is out of use", func(m *Map) bool { return !m.Usable(m.Groups[id]) })
		time.Sleep(5 * time.Second)
		if g := s.latest().Groups[id]; g.Lost {
			s.Errorf("the group counts as lost: %+v", g)
		}

		member(1).Exchange(member(2))
		member(0).Exchange(member(1))
		s.expectSameMedia(before)
	})
}

// A new drive is put first in the list, instead of last.
func TestABlankDriveDoesNotReplaceOneThatHasOnlyMoved(t *testing.T) {
	play(t, 2, func(s *scene) {
		before := s.latest()
		s.Enclosure(1).AddDrive().Exchange(s.driveIn(slot{1, 0}))
		s.expectUntouched(slot{1, 3})
		s.expectMisplaced("enc1/drive3 belongs at enc1/drive0")
		s.refused(s.Observe(s.T), AddEnclosure(s.Enclosure(1).Addresses()), "already holds a cluster")

		s.driveIn(slot{1, 3}).Exchange(s.driveIn(slot{1, 0}))
		s.expectSameMedia(before)
	})
}

func TestDrivesOfAnotherClusterAreLeftAlone(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 5, Drives: 2}, 2, func(s *scene) {
		var others [][]string
		for range 4 {
			others = append(others, s.AddEnclosure().Addresses())
		}
		s.must(Format(s.Context(), s.NewHost(), FormatOptions{Enclosures: others}))

		before := s.latest()
		s.driveIn(slot{0, 0}).Exchange(s.driveIn(slot{5, 0}))
		s.expectUntouched(slot{0, 0})
		s.expectMisplaced("enc0/drive0 is from another cluster")
		late, err := s.JoinFrom(s.Context(), s.T, s.NewHost(), Options{Seeds: s.Enclosure(0).Addresses()})
		s.must(err)
		if late.Map().ID != before.ID {
			s.Error("the foreign drive led a front-end into its own cluster")
		}

		s.driveIn(slot{0, 1}).Exchange(s.driveIn(slot{5, 1}))
		_, err = Inspect(s.Context(), s.NewHost(), s.Enclosure(0).Addresses())
		if err == nil || !strings.Contains(err.Error(), "misplaced") {
			s.Errorf("through a seed that has only foreign drives: %v", err)
		}

		s.driveIn(slot{0, 0}).Exchange(s.driveIn(slot{5, 0}))
		s.driveIn(slot{0, 1}).Exchange(s.driveIn(slot{5, 1}))
		s.expectSameMedia(before)
	})
}

func TestASeedMayBeAnotherNameOfAServer(t *testing.T) {
	play(t, 0, func(s *scene) {
		alias := s.AddEnclosure()
		alias.Server(0).LeadTo(s.Enclosure(2))
		_, err := s.JoinFrom(s.Context(), s.T, s.NewHost(), Options{Seeds: alias.Addresses()[:1]})
		s.must(err)
	})
}
