package cluster_test

import (
	"slices"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
)

func TestAnEnclosureKeepsItsDrivesAtOtherAddresses(t *testing.T) {
	play(t, 2, func(s *scene) {
		tool, before := s.Observe(s.T), s.latest()
		// Another enclosure lends its servers, which stand for new addresses.
		lender := s.AddEnclosure()
		s.refused(tool, Readdress(3, lender.Addresses()), "does not lead to the drives of enc3")
		s.refused(tool, Readdress(3, s.Enclosure(2).Addresses()), "is a server of enc2")
		s.refused(tool, Readdress(9, lender.Addresses()), "there is no enc9")
		for i := range 2 {
			lender.Server(i).LeadTo(s.Enclosure(3))
		}
		s.refused(tool, AddEnclosure(lender.Addresses()), "shoal readdress")

		s.apply(tool, Readdress(3, lender.Addresses()))
		for i := range 2 {
			s.Enclosure(3).Server(i).LeadTo(lender)
		}
		m := s.settle(s.sessions[0])
		if !slices.Equal(m.Drives, before.Drives) || !slices.Equal(m.Enclosures[3].Servers, lender.Addresses()) {
			s.Fatalf("the move has left %+v", m)
		}
		in, err := Inspect(s.Context(), s.NewHost(), lender.Addresses())
		s.must(err)
		if found := in.Misplaced(); len(found) > 0 {
			s.Errorf("no drive has moved, but: %q", found)
		}

		// The drives that are now at the old addresses must not pass for those that were.
		m = s.apply(tool, AddEnclosure(s.Enclosure(3).Addresses()))
		if was, is := m.Drives[m.DrivesOf(3)[0]], m.Drives[m.DrivesOf(4)[0]]; was.Owner == is.Owner {
			s.Errorf("%+v and %+v have one owner", was, is)
		}
	})
}

func TestCanLoseEnclosureAgreesWithLosingOne(t *testing.T) {
	for enclosures, want := range map[int]bool{3: false, 4: true} {
		survivesAll := true
		for lost := range enclosures {
			playOn(t, clustertest.Options{Seed: 1, Enclosures: enclosures}, 1, func(s *scene) {
				if got := s.latest().CanLoseEnclosure(); got != want {
					s.Errorf("with %d enclosures, got %v", enclosures, got)
				}
				s.Enclosure(lost).Kill()
				time.Sleep(10 * time.Second)
				survivesAll = survivesAll && s.sessions[0].Serving() == nil && s.latest().Tolerance() >= 0
			})
		}
		if survivesAll != want {
			t.Errorf("with %d enclosures, it survives the loss of each: %v", enclosures, survivesAll)
		}
	}
}

func TestAServerIsNotMovedToACopyOfItsEnclosure(t *testing.T) {
	play(t, 1, func(s *scene) {
		tool, original, clone := s.Observe(s.T), s.Enclosure(3), s.AddEnclosure()
		for slot := range 3 {
			clone.Drive(slot).RollBack(original.Drive(slot).Snapshot())
		}
		s.refused(tool, Readdress(3, []string{original.Addresses()[0], clone.Addresses()[1]}), "lead to different enclosures")
		s.refused(tool, Readdress(3, clone.Addresses()), "lead to different enclosures")
	})
}

func TestAnEnclosureIsNotLeftWithOneServer(t *testing.T) {
	play(t, 1, func(s *scene) {
		tool, known, fresh := s.Observe(s.T), s.Enclosure(3).Addresses(), s.AddEnclosure().Addresses()
		s.refused(tool, Readdress(3, known[:1]), "needs two servers")
		s.refused(tool, AddEnclosure(fresh[:1]), "needs two servers")
		s.refused(tool, AddEnclosure([]string{fresh[0], fresh[0]}), "needs two servers")
	})
}
