package activity

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/cluster"
	"shoal/internal/delay"
	"shoal/internal/pace"
)

// waitInterval gives a checkpoint of two seconds twenty samples on each front-end.
const waitInterval = 100 * time.Millisecond

var (
	requestWaits = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_request_wait_seconds_total",
		Help: "Time that requests, and steps of upkeep, have waited in each place. It is sampled.",
	}, []string{"place"})
	enclosureWaits = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_enclosure_wait_seconds_total",
		Help: "Time for which transfers have waited for this enclosure, after half of their drives had answered.",
	}, []string{"enclosure"})
)

// SampleWaits counts where requests wait, and for which enclosures, until the session ends.
// awaitingSegments returns the argument of delay.Waiting.
func (m *Meter) SampleWaits(s *cluster.Session, awaitingSegments func() int) {
	for since := time.Now(); pace.Sleep(s.Context(), waitInterval) == nil; {
		now := time.Now()
		m.addWaits(delay.Waiting(awaitingSegments()), now.Sub(since), s.TakeHoldUps())
		since = now
	}
}

func (m *Meter) addWaits(waiting [delay.Places]int, span time.Duration, holdUps map[cluster.EnclosureID]cluster.HoldUps) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for place := range delay.Places {
		waited := span * time.Duration(waiting[place])
		requestWaits.WithLabelValues(place.String()).Add(waited.Seconds())
		if waited > 0 {
			m.tables.places.add(place, counts{operations: uint64(waiting[place]), took: waited})
		}
	}
	for e, h := range holdUps {
		enclosureWaits.WithLabelValues(e.Name()).Add(h.Total.Seconds())
		m.tables.enclosures.add(e, counts{operations: uint64(h.Count), took: h.Total})
	}
}
