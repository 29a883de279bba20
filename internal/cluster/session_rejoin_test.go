package cluster_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

func (s *scene) tryJoin(o Options) (*Session, error) {
	ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
	defer cancel()
	host := s.NewHost()
	s.hosts = append(s.hosts, host)
	return s.JoinFrom(ctx, s.T, host, o)
}

func TestAFrontendCanJoinAfterALoopOfCrashes(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1}, 0, func(s *scene) {
		s.apply(s.Observe(s.T), FillWithDeadSessions())
		_, err := s.tryJoin(Options{})
		s.must(err)
	})
}

func TestASessionEndsWhenTheClocksGoFarBack(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.sessions[0].Now()
		for _, e := range s.Enclosures() {
			e.SkewClock(-time.Hour)
		}
		time.Sleep(10 * time.Second)
		if s.sessions[0].Context().Err() == nil {
			s.Error("the session waits for its time to come round again")
		}
		next, err := s.tryJoin(Options{})
		s.must(err)
		time.Sleep(time.Second)
		s.must(next.Serving())
	})
}

func TestAProcessFindsItsClusterAgainWithoutItsSeeds(t *testing.T) {
	play(t, 1, func(s *scene) {
		var seeds []string
		for _, e := range s.Enclosures() {
			seeds = append(seeds, e.Addresses()[0])
			e.Server(0).Kill()
		}
		_, err := s.tryJoin(Options{Seeds: seeds, Former: s.sessions[0].Map()})
		s.must(err)
	})
}

func TestNobodyJoinsAnotherClusterThroughASeedThatHasMoved(t *testing.T) {
	play(t, 1, func(s *scene) {
		var others [][]string
		for range Copies {
			others = append(others, s.AddEnclosure().Addresses())
		}
		s.must(Format(s.Context(), s.NewHost(), FormatOptions{Enclosures: others}))
		mine, seeds := s.sessions[0].Map(), append([]string{others[0][0]}, s.Seeds()...)

		if _, err := s.tryJoin(Options{Seeds: seeds}); err == nil || !strings.Contains(err.Error(), "different clusters") {
			s.Errorf("a new process, whose seeds disagree, got %v", err)
		}
		for _, seeds := range [][]string{seeds, seeds[:1]} {
			again, err := s.tryJoin(Options{Seeds: seeds, Former: mine})
			s.must(err)
			if again.Map().ID != mine.ID {
				s.Errorf("with the seeds %v, it has joined the other cluster", seeds)
			}
		}
	})
}

// Nothing that it sent before is still on its way.
func TestASessionThatWasLongCutOffLeavesARetiredDriveBlank(t *testing.T) {
	play(t, 1, func(s *scene) {
		var isCutOff atomic.Bool
		s.joinThrough(func(l fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
			if !isCutOff.Load() {
				l.Start(op, done)
				return
			}
			op.End(fabric.ErrUnreachable)
			done.Done()
		})
		m := s.latest()
		retired := m.Witnesses[0]
		isCutOff.Store(true)
		s.apply(s.sessions[0], Drain(retired))
		s.settle(s.sessions[0])
		s.apply(s.sessions[0], Remove(retired))
		s.Drive(m, retired).Empty()
		isCutOff.Store(false)
		time.Sleep(10 * time.Second)
		drive := m.Drives[retired]
		if s.inspect().Enclosures[drive.Enclosure].Report.Drives[drive.Slot].Owner != 0 {
			s.Error("the blank drive has been claimed")
		}
		if s.sessions[1].Context().Err() == nil {
			s.Error("the session has not learned of its eviction")
		}
	})
}

func TestAnEvictedSessionLeavesARetiredDriveBlank(t *testing.T) {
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
