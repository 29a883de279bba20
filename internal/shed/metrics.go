package shed

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	surplusGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_shed_surplus_connections",
		Help: "Busy connections that other front-ends would serve better. It is 0 unless this one is far behind them.",
	})
	asideGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_shed_aside",
		Help: "1 while this front-end gets so much less processor time than the others that it would rather have no clients.",
	})
	shedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_shed_connections_total",
		Help: "Connections that were asked to go to another front-end.",
	})
	returnsTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shoal_shed_returns_total",
		Help: "Times that a host's connections came straight back, so that it was left alone for a while.",
	})
)
