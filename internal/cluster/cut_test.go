package cluster_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/fabric"
)

// announceAndPause has the first session announce a cut, and pauses it before it has raised a drive.
func (s *scene) announceAndPause() {
	isSeal := func(_ int, op *fabric.Op) bool { return !op.Urgent }
	paused := s.hosts[0].PauseBefore(isSeal)
	go s.sessions[0].MakeCut(s.Context())
	<-paused
	m, err := s.sessions[1].Refresh(s.Context())
	s.must(err)
	if !m.CutIsAnnounced() {
		s.Fatal("no cut is announced")
	}
}

func (s *scene) makeCut(by *Session) uint64 {
	cut, err := by.MakeCut(s.Context())
	s.must(err)
	return cut
}

func TestNoDriveTakesAMapFromBeforeACutsAnnouncement(t *testing.T) {
	play(t, 2, func(s *scene) {
		before := s.latest()
		s.makeCut(s.sessions[0])
		for _, g := range before.Groups {
			for _, x := range g.Members {
				if err := write(s.sessions[1], before, x, "late"); !errors.Is(err, fabric.ErrStaleEpoch) {
					s.Fatalf("a write to drive %d ended with %v", x.Drive, err)
				}
			}
		}
	})
}

func TestACommitThatKnowsOnlyTheAnnouncementLearnsOfTheCut(t *testing.T) {
	play(t, 3, func(s *scene) {
		s.announceAndPause()
		s.hosts[1].Pause()
		cut := s.makeCut(s.sessions[2])
		s.hosts[1].Resume()
		m, err := s.sessions[1].MapForCommit(s.Context())
		if s.must(err); m.Cut != cut {
			s.Errorf("a commit that began after cut %d goes by cut %d", cut, m.Cut)
		}
	})
}

func TestAnotherSessionFinishesTheCutOfOneThatDied(t *testing.T) {
	play(t, 2, func(s *scene) {
		s.announceAndPause()
		s.hosts[0].Kill()
		s.within(2*time.Second, "the cut is made", func(m *Map) bool { return m.Cut > m.Announced })
	})
}

func TestCutsThatOverlapEachLieWithinTheirCall(t *testing.T) {
	play(t, 4, func(s *scene) {
		var takers sync.WaitGroup
		for _, session := range s.sessions {
			takers.Go(func() {
				for range 10 {
					before := s.latest().Epoch
					cut, err := session.MakeCut(s.Context())
					if err != nil || cut <= before || cut > session.Map().Epoch {
						s.Errorf("a call that began in epoch %d returned cut %d, %v", before, cut, err)
					}
				}
			})
		}
		takers.Wait()
	})
}

// A session and an enclosure are cut off from all the rest. That enclosure's drives cannot be raised.
func TestASessionThatIsCutOffCommitsNothingOnceACutIsMade(t *testing.T) {
	play(t, 3, func(s *scene) {
		s.hosts[0].Cut(0)
		s.hosts[1].Cut(0)
		s.hosts[2].Cut(1, 2, 3)
		s.makeCut(s.sessions[0])
		time.AfterFunc(time.Second, s.hosts[2].Heal)
		if m, err := s.sessions[2].MapForCommit(s.Context()); err == nil && m.Cut == 0 {
			s.Error("it may commit as if no cut had been made")
		}
	})
}

func TestACommitAsksNobodyWhileNoCutIsAnnounced(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.makeCut(s.sessions[0])
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			called := time.Now()
			_, err := s.sessions[0].MapForCommit(s.Context())
			if s.must(err); time.Since(called) > 0 {
				s.Fatal("it took a round trip")
			}
		}
	})
}

func TestEachDropRaisesTheMapsMark(t *testing.T) {
	play(t, 1, func(s *scene) {
		for range 2 {
			before := s.latest().Epoch
			s.must(s.sessions[0].NoteDropped(s.Context()))
			if dropped := s.latest().Dropped; dropped <= before {
				s.Errorf("a drop after epoch %d is marked as %d", before, dropped)
			}
		}
	})
}

// The maps that a recovery loses may have made any cut.
func TestARecoveryMakesACutAfterAllThatItMayHaveLost(t *testing.T) {
	play(t, 0, func(s *scene) {
		s.Enclosure(0).Kill()
		s.Enclosure(1).Kill()
		m, err := Recover(s.Context(), s.NewHost(), s.Enclosure(2).Addresses())
		s.must(err)
		if m.Cut != m.Epoch-1 || m.Dropped != m.Cut || m.CutIsAnnounced() {
			s.Errorf("in epoch %d, the cut is %d, and the last drop %d", m.Epoch, m.Cut, m.Dropped)
		}
	})
}

// Two of the three may have missed a cut, and the third may be an old disk.
func TestThreeWitnessesDoNotVouchForAMap(t *testing.T) {
	play(t, 1, func(s *scene) {
		m := s.latest()
		var isDeaf atomic.Bool
		session := s.joinThrough(func(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
			isTarget := func(id DriveID) bool { return m.Drives[id].Owner == op.Owner }
			if isDeaf.Load() && op.Verb == fabric.Read && slices.ContainsFunc(m.Witnesses[3:], isTarget) {
				op.Err = fabric.ErrUnreachable
				done.Done()
				return
			}
			link.Start(op, done)
		})
		time.Sleep(time.Second)
		isDeaf.Store(true)
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		if _, err := session.MapForCommit(ctx); err == nil {
			s.Error("a commit may go by a map for which only three witnesses have vouched")
		}
	})
}
