package cluster_test

import (
	"testing"
	"time"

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

func TestAnEvictedSessionLeavesARetiredDriveBlank(t *testing.T) {
	openbug.Certain(t, "CREW5", "the blank drive has been claimed")
	play(t, 2, func(s *scene) {
		m := s.latest()
		retired := m.Witnesses[0]
		s.hosts[1].Pause()
		s.apply(s.sessions[0], Drain(retired))
		s.settle(s.sessions[0])
		s.apply(s.sessions[0], Remove(retired))
		s.Drive(m, retired).Empty()
		s.hosts[1].Resume()
		time.Sleep(10 * time.Second)
		drive := m.Drives[retired]
		if s.inspect().Enclosures[drive.Enclosure].Report.Drives[drive.Slot].Owner != 0 {
			s.Error("the blank drive has been claimed")
		}
	})
}
