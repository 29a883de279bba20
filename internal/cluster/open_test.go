package cluster_test

import (
	"testing"

	. "shoal/internal/cluster"
	"shoal/test/openbug"
)

func TestAFrontendCanJoinAfterAnyNumberOfSessions(t *testing.T) {
	openbug.Certain(t, "CORE11", "no room for another session")
	play(t, 1, func(s *scene) {
		s.killFrontends()
		_, err := s.Observe(t).Apply(s.Context(), UseUpSessionNumbers())
		s.must(err)
		_, err = s.tryJoin(Options{})
		s.must(err)
	})
}
