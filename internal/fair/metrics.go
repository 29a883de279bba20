package fair

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	heldRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_fair_held_requests_total",
		Help: "Requests that have waited for other jobs' turns, or for their project's limit.",
	})
	heldSeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_fair_held_seconds_total",
		Help: "The time for which they have waited.",
	})
)
