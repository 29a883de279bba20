package cluster_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

func (s *scene) apply(tool *Session, c Change) *Map {
	s.Helper()
	m, err := tool.Apply(s.Context(), c)
	s.must(err)
	time.Sleep(time.Second)
	return m
}

func (s *scene) refused(tool *Session, c Change, reason string) {
	s.Helper()
	_, previewErr := tool.Preview(s.Context(), c)
	_, err := tool.Apply(s.Context(), c)
	for _, err := range []error{previewErr, err} {
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), reason) {
			s.Errorf("got %v, want a refusal that says %q", err, reason)
		}
	}
}

func (s *scene) inspect() *Inspection {
	s.Helper()
	in, err := Inspect(s.Context(), s.NewHost(), s.Seeds())
	s.must(err)
	return in
}

func TestGrowThenShrink(t *testing.T) {
	play(t, 2, func(s *scene) {
		tool, added := s.Observe(s.T), s.AddEnclosure()
		before := s.latest()
		preview, err := tool.Preview(s.Context(), AddEnclosure(added.Addresses()))
		s.must(err)
		s.Log(strings.Join(preview.Steps, "\n"))
		if s.inspect().Map.Epoch != before.Epoch {
			s.Fatal("the observer, or its preview, changed the map")
		}

		s.apply(tool, AddEnclosure(added.Addresses()))
		added.AddDrive()
		s.apply(tool, AddEnclosure(added.Addresses()))
		m := s.settle(s.sessions[0])
		witnesses := 0
		for _, id := range m.DrivesOf(4) {
			members, witness := m.Holds(id)
			if members < 4 {
				s.Errorf("new drive %d has %d members", id, members)
			}
			if witness {
				witnesses++
			}
		}
		if len(m.Drives) != 16 || len(m.Groups) != 24 || witnesses == 0 {
			s.Fatalf("%d drives, %d groups, %d witnesses in the new enclosure", len(m.Drives), len(m.Groups), witnesses)
		}

		old := m.DrivesOf(0)
		s.refused(tool, Remove(old...), "drain it first")
		s.apply(tool, Drain(old...))
		s.refused(tool, Remove(old...), "still holds")
		s.settle(s.sessions[0])
		s.apply(tool, Remove(old...))
		s.Enclosure(0).Kill()
		late, err := s.JoinFrom(s.Context(), s.T, s.NewHost(), Options{Seeds: added.Addresses()[:1]})
		s.must(err)
		time.Sleep(10 * time.Second)
		if m := late.Map(); m.Tolerance() != 2 || m.Enclosures[0].Servers != nil || late.Serving() != nil {
			s.Errorf("tolerance %d, servers %v, serving %v", m.Tolerance(), m.Enclosures[0].Servers, late.Serving())
		}
	})
}

func TestChangesThatBreakAPromiseAreRefused(t *testing.T) {
	play(t, 1, func(s *scene) {
		tool, m := s.Observe(s.T), s.latest()
		s.refused(tool, Drain(99), "no drive 99")
		s.refused(tool, Drain(slices.Concat(m.DrivesOf(0), m.DrivesOf(1))...), "add hardware first")
		s.refused(tool, DeclareLost(0), "still answers")
		s.refused(tool, AddEnclosure([]string{"nowhere:1"}), "does not answer")

		var foreign [][]string
		for range 3 {
			foreign = append(foreign, s.AddEnclosure().Addresses())
		}
		s.must(Format(s.Context(), s.NewHost(), FormatOptions{Enclosures: foreign}))
		s.refused(tool, AddEnclosure(foreign[0]), "already holds a cluster")

		s.apply(tool, Drain(0))
		if s.apply(tool, Undrain(0)).Drives[0].Draining {
			s.Error("the drive is still draining")
		}
	})
}

func TestADrainThatLeavesTooFewEnclosuresIsRefusedWhileItsOwnIsSilent(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 3}, 1, func(s *scene) {
		const silent = 2 // which has only two witnesses
		tool, drives := s.Observe(s.T), s.latest().DrivesOf(silent)
		s.Enclosure(silent).Kill()
		s.within(time.Minute, "it is silent", enclosureIs(silent, Silent))
		s.refused(tool, Drain(drives...), "declare-lost")
		s.apply(tool, DeclareLost(drives...))
		s.apply(tool, Drain(drives...))
	})
}

func TestADrainThatLeavesTooLittleRoomForMetadataIsRefusedWhileItsEnclosureIsSilent(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 4}, 1, func(s *scene) {
		const silent = 3
		tool, drives := s.Observe(s.T), s.latest().DrivesOf(silent)
		s.refused(tool, Drain(drives...), "too little room for metadata")
		s.Enclosure(silent).Kill()
		s.within(time.Minute, "it is silent", enclosureIs(silent, Silent))
		s.refused(tool, Drain(drives...), "too little room for metadata")
		s.settle(s.sessions[0])
		s.refused(tool, Drain(drives...), "declare-lost")
		s.apply(tool, DeclareLost(drives...))
		s.apply(tool, Drain(drives...))
	})
}

func TestADrainThatWasCancelledMeanwhileIsNotTakenForDone(t *testing.T) {
	play(t, 2, func(s *scene) {
		tool := s.Observe(s.T)
		s.apply(tool, Drain(0))
		checked := s.settle(s.sessions[0])
		s.apply(tool, Undrain(0))
		s.apply(tool, Drain(0))
		checkedAgain := s.settle(s.sessions[0])
		if _, err := tool.Apply(s.Context(), RemoveIfUnusedSince(checked, 0)); !errors.Is(err, ErrUsedSince) {
			s.Errorf("the drive may have taken data since it was found empty, and its removal gave %v", err)
		}
		s.apply(tool, RemoveIfUnusedSince(checkedAgain, 0))
	})
}

func TestAGrowthThatAnotherOvertakesDoesNotCallItsDrivesForeign(t *testing.T) {
	play(t, 1, func(s *scene) {
		host, growth := s.NewHost(), AddEnclosure(s.AddEnclosure().Addresses())
		tool, err := s.JoinFrom(s.Context(), s.T, host, Options{Observer: true})
		s.must(err)
		paused := host.PauseBefore(func(enclosure int, _ *fabric.Op) bool { return enclosure == 4 })
		outcome := make(chan error)
		go func() {
			_, err := tool.Apply(s.Context(), growth)
			outcome <- err
		}()
		<-paused
		s.apply(s.Observe(s.T), growth)
		s.settle(s.sessions[0])
		host.Resume()
		s.must(<-outcome)
	})
}

func TestAGrowthOntoADriveThatDoesNotWorkIsRefused(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.Enclosure(0).AddDrive().Lose()
		s.refused(s.Observe(s.T), AddEnclosure(s.Enclosure(0).Addresses()), "does not work")
	})
}

func TestInspectExplainsAClusterThatCannotServe(t *testing.T) {
	play(t, 2, func(s *scene) {
		s.sessions[1].SetNote([]byte("note"))
		s.Enclosure(3).Server(1).Kill()
		s.Enclosure(2).SkewClock(time.Minute)
		time.Sleep(time.Second)
		in := s.inspect()
		peer := in.Peers[1]
		if !in.Quorum || in.Behind || in.ClockErr != nil || in.Enclosures[2].Skew.Round(time.Second) != time.Minute ||
			string(peer.Note) != "note" || !peer.Serving || !slices.Equal(peer.DeadPaths, []Path{{3, 1}}) {
			s.Errorf("while healthy: %+v", in)
		}

		s.killFrontends()
		s.Enclosure(0).Kill()
		s.Enclosure(1).Freeze()
		time.Sleep(time.Minute)
		s.Enclosure(2).SkewClock(0)
		in = s.inspect()
		if in.Quorum || in.Enclosures[0].Err == nil || in.Enclosures[3].Err != nil || in.Peers[0].Silent < time.Minute {
			s.Errorf("with two enclosures down: %+v", in)
		}
	})
}

func TestRecoverFromTooFewWitnesses(t *testing.T) {
	play(t, 1, func(s *scene) {
		if _, err := Recover(s.Context(), s.NewHost(), s.Seeds()); !errors.Is(err, ErrRefused) {
			s.Fatalf("recovery of a healthy cluster: %v", err)
		}
		old := s.latest()
		for _, id := range old.Witnesses[:4] {
			s.Drive(old, id).Empty()
		}
		ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
		defer cancel()
		if _, err := s.JoinFrom(ctx, s.T, s.NewHost(), Options{}); !errors.Is(err, ErrNoQuorum) {
			s.Fatalf("join with four witnesses emptied: %v", err)
		}

		_, err := PreviewRecovery(s.Context(), s.NewHost(), s.Seeds())
		s.must(err)
		_, err = Recover(s.Context(), s.NewHost(), s.Seeds())
		s.must(err)
		m := s.join().Map()
		for id, g := range m.Groups {
			if g.Config <= old.Groups[id].Config || slices.ContainsFunc(g.Members, func(x Member) bool { return x.State == Full }) {
				s.Errorf("group %d is trusted still: %+v", id, g)
			}
		}
		time.Sleep(time.Second)
		if cause := context.Cause(s.sessions[0].Context()); cause != ErrEvicted || m.ID != old.ID {
			s.Errorf("the session from before ended with %v", cause)
		}
	})
}
