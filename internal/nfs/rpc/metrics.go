package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	connections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_nfs_connections",
		Help: "Open connections.",
	})
	dropped = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_nfs_dropped_connections_total",
		Help: "Connections dropped because their client stalled, gave up or sent nonsense.",
	})
	reconnects = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_nfs_reconnects_total",
		Help: "Connections closed because their calls could no longer be dated. Their clients connect again.",
	})
)
