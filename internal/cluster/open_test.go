package cluster_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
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

func TestARecoveryFromAnOldMapKeepsTheFeatures(t *testing.T) {
	openbug.Certain(t, "CREW4", "earlier builds can join again")
	play(t, 1, func(s *scene) {
		m := s.apply(s.sessions[0], ForgetFeatures())
		old := map[DriveID]sim.Snapshot{}
		for _, id := range m.Witnesses {
			old[id] = s.Drive(m, id).Snapshot()
		}
		s.apply(s.sessions[0], EnableFeatures())
		_, err := s.sessions[0].Seal(s.Context())
		s.must(err)
		s.killFrontends()
		for id, snapshot := range old {
			s.Drive(m, id).RollBack(snapshot)
		}
		m, err = Recover(s.Context(), s.NewHost(), s.Seeds())
		s.must(err)
		if len(m.MissingFeatures()) > 0 {
			s.Error("earlier builds can join again")
		}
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

func TestRecoveriesThatAreCutShortTwiceRollNothingBackLater(t *testing.T) {
	openbug.OnRequest(t, "TAIL1", "the map has lost an enclosure")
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
				_, err := Recover(s.Context(), s.NewHost(), s.Seeds())
				s.must(err)
				s.apply(s.join(), AddEnclosure(s.AddEnclosure().Addresses()))

				s.killFrontends()
				s.Enclosure(2).Restart()
				if _, err := Recover(s.Context(), s.NewHost(), s.Seeds()); !errors.Is(err, ErrRefused) {
					s.must(err)
				}
				if len(s.join().Map().Enclosures) != 5 {
					s.Error("the map has lost an enclosure")
				}
			})
		})
	}
}

// recoverOneWitness kills a recovery once it has written its map to one witness.
func (s *scene) recoverOneWitness(seeds []string) {
	tool := s.NewHost()
	ctx, cancel := context.WithCancel(s.Context())
	var installs atomic.Int32
	paused := tool.PauseBefore(func(_ int, op *fabric.Op) bool {
		return op.Verb == fabric.CAS && len(op.Patches) > 1 && installs.Add(1) == 2
	})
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
