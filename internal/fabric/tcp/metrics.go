package tcp

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	ops = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_fabric_ops_total", Help: "Requests sent to enclosures.",
	}, []string{"verb"})
	// opsByVerb is indexed by fabric.Verb. Pings and probes share the last place.
	opsByVerb = [...]prometheus.Counter{
		ops.WithLabelValues("read"), ops.WithLabelValues("write"),
		ops.WithLabelValues("cas"), ops.WithLabelValues("probe"),
	}

	messages      = counter("messages", "Batches of requests written to sockets.")
	sentBytes     = counter("sent_bytes", "Bytes sent to enclosures, headers included.")
	receivedBytes = counter("received_bytes", "Bytes received from enclosures, headers included.")
	failovers     = counter("failovers", "Times that a server was given up as dead or silent.")
	crawlTrials   = counter("crawl_trials", "Times that a server with slow transfers was tried against its fellow.")
	resentOps     = counter("resent_ops", "Requests cut short by a failover after they were sent.")
	rests         = counter("rest_seconds", "Time for which large writes were held back, because of queues in the network.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "shoal_fabric_" + name + "_total", Help: help})
}
