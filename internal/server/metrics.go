package server

import (
	"io"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	connections = prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_server_connections",
		Help: "Connections that are being relayed to the enclosure.",
	})
	turnedAway = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "shoal_server_turned_away_total",
		Help: "Connections that were closed because the enclosure could not be reached.",
	})
	relayed = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_server_relayed_bytes_total",
		Help: "Bytes of requests and of replies that have been passed on.",
	}, []string{"of"})

	requestBytes, replyBytes = relayed.WithLabelValues("requests"), relayed.WithLabelValues("replies")
)

// Metrics returns the collectors for all the servers of this process.
func Metrics() []prometheus.Collector {
	return []prometheus.Collector{connections, turnedAway, relayed}
}

// A meter counts the bytes that are written through it.
type meter struct {
	io.Writer
	bytes prometheus.Counter
}

func (m meter) Write(p []byte) (int, error) {
	n, err := m.Writer.Write(p)
	m.bytes.Add(float64(n))
	return n, err
}
