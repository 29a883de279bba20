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
	memoryWaits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_nfs_memory_waits_total",
		Help: "Requests that waited in their socket for the memory of earlier ones.",
	})
)
