package cluster_test

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/test/openbug"
)

func TestABuildRefusesAFeatureThatItLacksAtOnce(t *testing.T) {
	expectRefusalsAfter(t, EnableFeatureOfLaterBuild("time-travel"))
}

func TestABuildRefusesPagesOfAnotherFormatAtOnce(t *testing.T) {
	expectRefusalsAfter(t, UsePageFormatOfLaterBuild())
}

func expectRefusalsAfter(t *testing.T, change Change) {
	play(t, 0, func(s *scene) {
		watcher := s.Observe(s.T)
		s.apply(s.Observe(s.T), change)

		began := time.Now()
		_, joinErr := Join(s.Context(), s.NewHost(), Options{Seeds: s.Seeds(), Logger: slog.New(slog.DiscardHandler)})
		_, inspectErr := Inspect(s.Context(), s.NewHost(), s.Seeds())
		_, recoverErr := Recover(s.Context(), s.NewHost(), s.Seeds())
		_, refreshErr := watcher.Refresh(s.Context())
		for i, err := range []error{joinErr, inspectErr, recoverErr, refreshErr} {
			if !errors.Is(err, ErrFormatVersion) {
				s.Errorf("attempt %d got %v", i, err)
			}
		}
		if took := time.Since(began); took > time.Second {
			s.Errorf("the refusals took %v", took)
		}
		if watcher.Context().Err() == nil {
			s.Error("a session lives on under a map that it cannot read")
		}
	})
}

func TestWhoMayJoinOnTheWayToTheFloor(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Without: []Feature{"fenced-mounts"}}, 0, func(s *scene) {
		expect := func(stage string, o Options, mayJoin bool) {
			o.Seeds, o.Logger = s.Seeds(), slog.New(slog.DiscardHandler)
			session, err := Join(s.Context(), s.NewHost(), o)
			if err == nil {
				session.Close()
			}
			isRefused := errors.Is(err, ErrFormatVersion) && strings.Contains(err.Error(), "run 'shoal upgrade'")
			if mayJoin && err != nil || !mayJoin && !isRefused {
				s.Errorf("%s, %s got %v", stage, o.Name, err)
			}
		}
		for _, c := range []struct {
			stage                string
			next                 Change
			migratorMay, restMay bool
		}{
			{"without a feature", EnableFloorFeatures(), false, false},
			{"before the migration", NoteMigrated(), true, false},
			{"at the floor", EnableFeatures(), true, true},
		} {
			expect(c.stage, Options{Name: "an observer", Observer: true}, true)
			expect(c.stage, Options{Name: "the migrator", Tool: true, Migrates: true}, c.migratorMay)
			expect(c.stage, Options{Name: "a tool", Tool: true}, c.restMay)
			expect(c.stage, Options{Name: "a front-end"}, c.restMay)
			s.apply(s.Observe(s.T), c.next)
		}
	})
}

func TestARecoveryFromAnOldMapKeepsTheFeatures(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Without: KnownFeatures()[len(KnownFeatures())-1:]}, 0, func(s *scene) {
		operator := s.Observe(s.T)
		m := operator.Map()
		old := map[DriveID]sim.Snapshot{}
		for _, id := range m.Witnesses {
			old[id] = s.Drive(m, id).Snapshot()
		}
		s.apply(operator, EnableFeatures())
		_, err := operator.Seal(s.Context())
		s.must(err)
		operator.Close()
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

func TestARecoveryFromDrivesThatAllPredateAnUpgradeKeepsTheFeatures(t *testing.T) {
	openbug.OnRequest(t, "LOG34", "earlier builds can join again")
	playOn(t, clustertest.Options{Seed: 1, Without: KnownFeatures()[len(KnownFeatures())-1:]}, 0, func(s *scene) {
		operator := s.Observe(s.T)
		m := operator.Map()
		old := map[DriveID]sim.Snapshot{}
		for id := range DriveID(len(m.Drives)) {
			old[id] = s.Drive(m, id).Snapshot()
		}
		s.apply(operator, EnableFeatures())
		operator.Close()
		for id, snapshot := range old {
			s.Drive(m, id).RollBack(snapshot)
		}
		s.Enclosure(0).Kill()
		s.Enclosure(1).Kill()
		m, err := Recover(s.Context(), s.NewHost(), s.Enclosure(2).Addresses())
		s.must(err)
		if len(m.MissingFeatures()) > 0 {
			s.Error("earlier builds can join again")
		}
	})
}

// The earlier builds may be the only ones that its front-ends have.
func TestARecoveryEnablesNoFeatureThatWasOff(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Without: KnownFeatures()[1:]}, 0, func(s *scene) {
		s.Enclosure(0).Kill()
		s.Enclosure(1).Kill()
		m, err := Recover(s.Context(), s.NewHost(), s.Enclosure(2).Addresses())
		s.must(err)
		if !slices.Equal(m.Features, KnownFeatures()[:1]) {
			s.Errorf("the features are %v", m.Features)
		}
	})
}

func TestABuildDoesNotRecoverAClusterThatHadAFeatureWhichItLacks(t *testing.T) {
	play(t, 0, func(s *scene) {
		m := s.inspect().Map
		old := map[DriveID]sim.Snapshot{}
		for _, id := range m.Witnesses {
			old[id] = s.Drive(m, id).Snapshot()
		}
		s.apply(s.Observe(s.T), EnableFeatureOfLaterBuild("time-travel"))
		for id, snapshot := range old {
			s.Drive(m, id).RollBack(snapshot)
		}
		s.Enclosure(0).Kill()
		s.Enclosure(1).Kill()
		if _, err := Recover(s.Context(), s.NewHost(), s.Enclosure(2).Addresses()); !errors.Is(err, ErrFormatVersion) {
			s.Errorf("the recovery says %v", err)
		}
	})
}
