package cluster_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/test/openbug"
)

// playFork lets the map go on for some epochs, and then restores all but the last enclosure from
// before those. That one is off, and a front-end has gone on without it.
func playFork(t *testing.T, lostEpochs int, script func(s *scene, survivor *Session, leftOut *sim.Enclosure)) {
	playForkWithout(t, func(_ *scene, e *sim.Enclosure) { e.Kill() }, lostEpochs, script)
}

func playForkWithout(t *testing.T, takeAway func(*scene, *sim.Enclosure), lostEpochs int, script func(*scene, *Session, *sim.Enclosure)) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 5, Drives: 2}, 1, func(s *scene) {
		first := s.sessions[0]
		m := first.Map()
		last := m.Drives[m.Witnesses[0]].Enclosure
		copies := map[DriveID]sim.Snapshot{}
		for id, d := range m.Drives {
			if d.Enclosure != last {
				copies[DriveID(id)] = s.Drive(m, DriveID(id)).Snapshot()
			}
		}
		for range lostEpochs {
			s.must(first.Renew(first.Map()))
		}
		time.Sleep(time.Second)
		s.killFrontends()
		takeAway(s, s.Enclosure(int(last)))
		for id, c := range copies {
			s.Drive(m, id).RollBack(c)
		}
		s.sessions = nil
		survivor := s.join()
		s.within(time.Minute, "the enclosure is silent", enclosureIs(last, Silent))
		time.Sleep(time.Minute)
		script(s, survivor, s.Enclosure(int(last)))
	})
}

func TestNobodyFollowsTheHistoryThatARestoreLeftBehind(t *testing.T) {
	const lostEpochs = 100
	playFork(t, lostEpochs, func(s *scene, survivor *Session, leftOut *sim.Enclosure) {
		leftOut.Restart()
		time.Sleep(10 * time.Second)
		for range 5 {
			if _, err := s.tryJoin(Options{}); !errors.Is(err, ErrRolledBack) {
				s.Fatalf("the outcome of a join is: %v", err)
			}
		}
		if !s.inspect().Forked {
			s.Error("an inspection shows no fork")
		}
		leftOut.Kill()
		joiner, err := s.tryJoin(Options{})
		s.must(err)
		if m := joiner.Map(); m.Epoch > lostEpochs || !m.Live(survivor.ID()) {
			s.Errorf("the cluster is at epoch %d, with sessions %v", m.Epoch, m.Sessions)
		}
	})
}

// The sleeper knows the last map of the history that was lost, and the enclosure that was left out still has that.
func TestASessionThatSleptThroughARestoreOverwritesNoWitness(t *testing.T) {
	const lostEpochs = 100
	var sleeper *sim.Host
	takeAway := func(s *scene, e *sim.Enclosure) {
		_, sleeper = s.Join(s.T)
		time.Sleep(time.Second)
		sleeper.Pause()
		e.Kill()
	}
	playForkWithout(t, takeAway, lostEpochs, func(s *scene, survivor *Session, leftOut *sim.Enclosure) {
		s.killFrontends()
		leftOut.Restart()
		sleeper.Resume()
		time.Sleep(time.Minute)
		sleeper.Kill()
		leftOut.Kill()
		joiner, err := s.tryJoin(Options{})
		s.must(err)
		if m := joiner.Map(); m.Epoch > lostEpochs || !m.Live(survivor.ID()) {
			s.Errorf("the cluster is at epoch %d, with sessions %v", m.Epoch, m.Sessions)
		}
	})
}

func TestADriveOfAnotherHistoryStaysOutUntilItIsEmptied(t *testing.T) {
	const lostEpochs = 10
	playFork(t, lostEpochs, func(s *scene, survivor *Session, leftOut *sim.Enclosure) {
		for range lostEpochs {
			s.must(survivor.Renew(survivor.Map()))
		}
		e := EnclosureID(slices.Index(s.Enclosures(), leftOut))
		leftOut.Restart()
		s.within(time.Minute, "its drives are lost", enclosureIs(e, Lost))
		if found := s.inspect().OfAnotherHistory(); len(found) != 2 {
			s.Errorf("an inspection names %v", found)
		}
		leftOut.Drive(0).Empty()
		leftOut.Drive(1).Empty()
		s.within(time.Minute, "its drives are up", enclosureIs(e, Up))
	})
}

func TestAnEnclosureThatWasOnlyOutOfReachDuringARestoreStaysOut(t *testing.T) {
	const lostEpochs = 10
	playForkWithout(t, func(_ *scene, e *sim.Enclosure) { e.Freeze() }, lostEpochs, func(s *scene, survivor *Session, leftOut *sim.Enclosure) {
		for range lostEpochs {
			s.must(survivor.Renew(survivor.Map()))
		}
		leftOut.Thaw()
		s.within(time.Minute, "its drives are lost", enclosureIs(EnclosureID(slices.Index(s.Enclosures(), leftOut)), Lost))
	})
}

func TestNobodyServesFromOldCopiesWhileTheNewerDrivesAreAway(t *testing.T) {
	openbug.Certain(t, "LOG4", "serves under the old map")
	playFork(t, 10, func(s *scene, survivor *Session, _ *sim.Enclosure) {
		if survivor.Serving() == nil {
			s.Error("a front-end serves under the old map")
		}
	})
}
