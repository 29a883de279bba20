package cell_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/test/stack"
)

// A farScene has one session, which has found the first of six enclosures far.
type farScene struct {
	*stack.World
	session *cluster.Session
	cells   *cell.Store
}

func playWithOneFar(t *testing.T, script func(farScene)) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Enclosures: 6, MetadataShare: 0.03}, func(w *stack.World) {
		w.Enclosure(0).Detour(10*time.Millisecond, 10*time.Millisecond)
		session, _ := w.Join(w.T)
		time.Sleep(time.Second)
		script(farScene{w, session, cell.Open(session, 0)})
	})
}

// claim takes a cell as a split does, and reports whether it has a copy in the enclosure.
func (s farScene) claim(e cluster.EnclosureID) (isThere bool, _ error) {
	if err := s.cells.Stock(s.Context(), 1); err != nil {
		return false, err
	}
	a, err := s.cells.Claim(s.Context(), bytes.Repeat([]byte{1}, cell.BodySize))
	m := s.session.Map()
	for _, x := range m.Groups[a.Group()].Members {
		isThere = isThere || m.Drives[x.Drive].Enclosure == e
	}
	return isThere, err
}

func (s farScene) expectNoneOn(e cluster.EnclosureID) {
	s.Helper()
	for range 100 {
		isThere, err := s.claim(e)
		if s.Must(err); isThere {
			s.Fatalf("a new page is on %s", e.Name())
		}
	}
}

func TestNewPagesKeepAwayFromWhicheverEnclosureIsFar(t *testing.T) {
	playWithOneFar(t, func(s farScene) {
		s.expectNoneOn(0)
		s.Enclosure(0).Detour(0, 0)
		s.Enclosure(1).Detour(10*time.Millisecond, 10*time.Millisecond)
		time.Sleep(2 * time.Second)
		s.expectNoneOn(1)
	})
}

func TestAFarEnclosureStillGetsItsShareAsTheCellsFill(t *testing.T) {
	playWithOneFar(t, func(s farScene) {
		m := s.session.Map()
		var farGroups int
		for id := range m.Groups {
			if s.session.Distances().OfGroup(m, cluster.GroupID(id)) != cluster.Near {
				farGroups++
			}
		}
		all := int(cell.Count(m)) - 2*len(m.Groups) // less the reserved ones
		farCells := all * farGroups / len(m.Groups)

		var claimed, claimedFar int
		for {
			if claimed%50 == 0 {
				_, _, err := s.cells.Usage(s.Context())
				s.Must(err)
			}
			isFar, err := s.claim(0)
			if errors.Is(err, cell.ErrFull) {
				break
			}
			s.Must(err)
			claimed++
			if isFar {
				claimedFar++
			}
			// With no limit to their lead, the near groups would be full before a far one had a page.
			if claimed == all/2 && claimedFar < farCells/5 {
				s.Errorf("with half of all cells in use, %d of %d far ones are", claimedFar, farCells)
			}
		}
		if claimed != all {
			s.Errorf("%d cells of %d could be claimed", claimed, all)
		}
	})
}
