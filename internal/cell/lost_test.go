package cell_test

import (
	"fmt"
	"slices"
	"testing"

	"shoal/internal/cell"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/test/testtier"
)

// If the ledger came to hide a cell, no rebuild would copy that cell.
func TestALedgerThatIsMadeAnewHidesNoCellWhereverItsMakerStops(t *testing.T) {
	testtier.Heavy(t)
	const steps = 30 // more than the ledger takes, and fewer than its cells do
	for name, at := range map[string]int64{"headers": 3, "bodies": cell.Size - 1} {
		for step := range steps {
			t.Run(fmt.Sprint(name, "/", step), func(t *testing.T) {
				play(t, func(s *scene) {
					tract := cell.Tracts(s.a.session.Map(), s.addr.Group())[0]
					for _, m := range s.members {
						m.Flip(fabric.Fast, m.offset-int64(s.addr-tract.Ledger)*cell.Size+at)
					}
					paused, done := s.a.host.PauseAfter(sim.Nth(1+step)), make(chan error, 1)
					go func() { done <- s.a.ScrubTract(s.Context(), tract, nil, nil) }()
					select {
					case <-paused:
					case err := <-done:
						s.Fatalf("the scrub has ended early, with %v", err)
					}

					check := func() {
						s.Must(s.b.ScrubTract(s.Context(), tract, nil, nil))
						ledger, err := s.b.Read(s.Context(), tract.Ledger)
						s.Must(err)
						if !slices.Contains(tract.Written(ledger.Body()), s.addr) {
							s.Error("the ledger says that the cell was never written")
						}
					}
					check()
					s.a.host.Resume()
					<-done // It may have been evicted.
					check()
					s.expect(s.b)
				})
			})
		}
	}
}
