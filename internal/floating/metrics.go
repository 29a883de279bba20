package floating

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	held = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_floating_addresses",
		Help: "Floating addresses at which this front-end answers.",
	})
	moves = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_floating_moves_total",
		Help: "Addresses that this front-end has taken, given away, or found that it had lost.",
	}, []string{"how"})
	lapses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_floating_lapses_total",
		Help: "Times that this front-end stopped answering at its addresses, because it was paused, cut off or unfit.",
	})
)
