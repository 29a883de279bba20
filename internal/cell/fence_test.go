package cell_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/cluster"
)

// empty drains an enclosure, and returns once it holds no member.
func (s *scene) empty(e int) {
	session := s.a.session
	drives := session.Map().DrivesOf(cluster.EnclosureID(e))
	_, err := session.Apply(s.Context(), cluster.Drain(drives...))
	s.Must(err)
	for _, id := range drives {
		for members := 1; members > 0; members, _ = session.Map().Holds(id) {
			time.Sleep(time.Second)
			configs := make(map[cluster.GroupID]uint32)
			for g, group := range session.Map().Groups {
				configs[cluster.GroupID(g)] = group.Config
			}
			s.Must(session.Rebuilt(s.Context(), configs))
		}
	}
}

// Its death changes no group, so no read or update fences the maps that had it. It is the same with one that was avoided as slow.
func TestAnEnclosureThatDiedEmptyDoesNotCountAgainstTwoLaterFailures(t *testing.T) {
	t.Parallel()
	playOnMany(t, func(s *scene) {
		emptied := s.bystanders()[0]
		s.empty(emptied)
		s.Enclosure(emptied).Kill()
		time.Sleep(20 * time.Second)
		if tolerance := s.a.session.Map().Tolerance(); tolerance != 2 {
			s.Fatalf("the cluster can lose %d drives", tolerance)
		}

		s.Enclosure(s.members[0].enclosure).Kill()
		s.Enclosure(s.bystanders()[1]).Kill()
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		_, err := s.a.Update(ctx, s.addr, appending(1))
		s.Must(err)
		s.expect(s.b, 1)
	})
}
