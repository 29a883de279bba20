package cluster_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/fabric/sim"
)

func TestFormatRefusesTwoMachinesAsOneEnclosure(t *testing.T) {
	w := sim.New(sim.Options{Enclosures: 5, Instant: true})
	defer w.Close()
	enclosures := w.Addresses()
	enclosures[3][1] = enclosures[4][1]
	err := Format(t.Context(), w.NewHost(), FormatOptions{Enclosures: enclosures[:4]})
	if !errors.Is(err, ErrTwoMachines) || !strings.Contains(err.Error(), "enc3:0 and enc4:1") {
		t.Fatalf("got %v", err)
	}
	if err := Format(t.Context(), w.NewHost(), FormatOptions{Enclosures: w.Addresses()}); err != nil {
		t.Errorf("with the right addresses: %v", err)
	}
}

func TestGrowRefusesTwoMachinesAsOneEnclosure(t *testing.T) {
	play(t, 1, func(s *scene) {
		tool := s.Observe(s.T)
		first := s.AddEnclosure().Addresses()
		second := s.AddEnclosure()
		mixed := []string{first[0], second.Addresses()[1]}
		s.refused(tool, AddEnclosure(mixed), "lead to different enclosures")
		s.refused(tool, AddEnclosure([]string{s.Enclosure(0).Addresses()[0], first[1]}), "lead to different enclosures")
		second.Server(1).Kill()
		s.refused(tool, AddEnclosure(mixed), "does not answer")

		s.Enclosure(0).Server(1).Kill()
		s.Enclosure(0).AddDrive()
		if m := s.apply(tool, AddEnclosure(s.Enclosure(0).Addresses())); len(m.DrivesOf(0)) != 4 {
			s.Error("a known enclosure got no new drive while one of its servers was down")
		}
	})
}

func TestInspectNamesAServerThatLeadsElsewhere(t *testing.T) {
	play(t, 1, func(s *scene) {
		server := s.Enclosure(3).Server(1)
		for _, elsewhere := range []*sim.Enclosure{s.AddEnclosure(), s.Enclosure(0), s.Enclosure(3)} {
			server.LeadTo(elsewhere)
			for range 5 {
				time.Sleep(time.Second)
				in := s.inspect()
				for e, status := range in.Enclosures {
					if want := e == 3 && elsewhere != s.Enclosure(3); status.TwoMachines != want {
						s.Fatalf("enclosure %d: TwoMachines is %v", e, status.TwoMachines)
					}
				}
				if found := in.Misplaced(); len(found) > 0 {
					s.Fatalf("no drive has moved, but: %q", found)
				}
			}
		}
	})
}

func TestAnInspectorWaitsForADeadEnclosureOnlyOnce(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.Enclosure(3).Freeze()
		inspector := NewInspector(s.NewHost(), s.Seeds())
		defer inspector.Close()
		var took [2]time.Duration
		for i := range took {
			began := time.Now()
			in, err := inspector.Inspect(s.Context())
			s.must(err)
			took[i] = time.Since(began)
			if in.Enclosures[3].Err == nil {
				s.Error("a dead enclosure has answered")
			}
		}
		if took[0] > 1500*time.Millisecond || took[1] > took[0]/10 {
			s.Errorf("the inspections took %v", took)
		}
	})
}
