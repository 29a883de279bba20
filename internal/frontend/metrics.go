package frontend

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	sessions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_frontend_sessions_total",
		Help: "Sessions that this process has started. More than one means that it was evicted, or gave one up.",
	})
	turnedAway = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_frontend_turned_away_total",
		Help: "Connections that were closed because there was no session to serve them.",
	})
)
