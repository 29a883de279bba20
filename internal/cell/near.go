package cell

// New pages keep away from far enclosures: see cluster.Distances. That bears only on speed.
//
// It makes some groups fill before the others. No cell is lost by that, since any tract will do once the preferred
// ones are full. But Usage reads only a sample of the ledgers, and the reserve for deletes rests on its
// estimate. So a tract may lead the average only by a share of the room that is left, and the lead ends as the cluster fills.

import (
	"math"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
)

const (
	// maxLeadShare is that share.
	maxLeadShare = 1.0 / 4
	// Of the tracts that a session tries at random, the first nearDraws are near, if it finds one in nearPicks.
	nearDraws = 2
	nearPicks = 16
	// A session passes over the far cells in its stock, until that has maxStockBatches.
	maxStockBatches = 4
	// queueMemory is for how long a cell counts as one that requests wait for.
	queueMemory = 500 * time.Millisecond
)

// A steering is what a Store needs in order to prefer near cells.
type steering struct {
	// distances is nil in the model checker.
	distances func() cluster.Distances
	// fillLimit is the float64 share of a tract beyond which others are tried first, or 0 until Usage has been called.
	fillLimit atomic.Uint64
	// lacksNear says that the last batch of cells was far after all.
	lacksNear atomic.Bool
	// queued has, by a hash of the address, the UnixNano at which a request last had to wait for a cell.
	queued [1 << swapsBits]atomic.Int64
}

func (s *Store) distanceOf(a Addr) cluster.Distance {
	m := s.session.Map()
	if s.steering.distances == nil || int(a.Group()) >= len(m.Groups) {
		return cluster.Near
	}
	return s.steering.distances().OfGroup(m, a.Group())
}

func (s *Store) isNear(a Addr) bool { return s.distanceOf(a) == cluster.Near }

// IsVeryFar reports whether one of a cell's copies is.
func (s *Store) IsVeryFar(a Addr) bool { return s.distanceOf(a) == cluster.VeryFar }

// noteFill is told what share of all cells is in use.
func (st *steering) noteFill(share float64) {
	st.fillLimit.Store(math.Float64bits(share + (1-share)*maxLeadShare))
}

// mostTaken returns how many of a tract's cells may be in use, if it is to be preferred.
func (st *steering) mostTaken(t Tract) int64 {
	limit := math.Float64frombits(st.fillLimit.Load())
	if limit == 0 {
		return int64(t.cells)
	}
	return int64(limit * float64(t.cells))
}

// drawTract picks the number of a tract for a session's n'th draw.
func (s *Store) drawTract(m *cluster.Map, n int) (tract int) {
	for range nearPicks {
		tract = int(s.session.Random() >> 33)
		if n >= nearDraws || s.isNear(nthTract(m, tract).Ledger) {
			break
		}
	}
	return tract
}

func (s *Store) queuedAt(a Addr) *atomic.Int64 { return &s.steering.queued[a.hash()>>(64-swapsBits)] }

// noteQueue is called when a request has to wait for another's turn at a cell, or has lost a race for it.
func (s *Store) noteQueue(a Addr) {
	s.queuedAt(a).Store(time.Now().UnixNano())
}

// IsBottleneck reports whether a cell is very far, requests have lately had to wait for it, and a new one would be near.
func (s *Store) IsBottleneck(a Addr) bool {
	queued := s.queuedAt(a).Load()
	if queued == 0 || time.Since(time.Unix(0, queued)) > queueMemory {
		return false
	}
	return s.IsVeryFar(a) && !s.steering.lacksNear.Load()
}
