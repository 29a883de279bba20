package nfs

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/activity"
	"shoal/internal/project"
)

var (
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shoal_nfs_request_seconds",
		Help:    "Time taken to serve a request.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2, 18),
	}, []string{"op"})
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_nfs_errors_total",
		Help: "Requests answered with a status other than NFS3_OK.",
	}, []string{"op", "status"})
	clientBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_nfs_client_bytes_total",
		Help: "Bytes of files that clients have read and written.",
	}, []string{"direction"})
	lockRequests = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_lock_requests_total",
		Help: "Requests about locks and leases, from NLM clients and native mounts.",
	}, []string{"op"})
	lockCallbacks = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_lock_callbacks_total",
		Help: "Attempts to tell an NLM client that it has the lock that it waits for.",
	}, []string{"outcome"})

	bytesRead    = clientBytes.WithLabelValues("read")
	bytesWritten = clientBytes.WithLabelValues("write")

	dirsLatency = requestSeconds.WithLabelValues("dirs")

	// latencies spares each request the look-up of its label.
	latencies = func() (byProcedure [len(procedures)]prometheus.Observer) {
		for i, p := range procedures {
			byProcedure[i] = requestSeconds.WithLabelValues(p.name)
		}
		return byProcedure
	}()
)

// who says whose request this is. A uid that no export has vouched for is left out.
func (r *request) who() activity.Who {
	return activity.Who{Client: r.Client.Addr(), UID: r.caller.UID, HasUser: r.isAdmitted, Project: uint64(r.project.Get())}
}

// count accounts for a request that has ended, and returns for how long it was held back.
func (r *request) count(took time.Duration) (held time.Duration) {
	if r.readBytes > 0 {
		bytesRead.Add(float64(r.readBytes))
	}
	if r.writtenBytes > 0 {
		bytesWritten.Add(float64(r.writtenBytes))
	}
	counted := activity.Request{Meter: r.meter, Who: r.who()}
	counted.Held = r.Ticket.End(project.ID(r.project.Get()), int64(r.readBytes+r.writtenBytes))
	counted.End(int64(r.readBytes), int64(r.writtenBytes), took)
	return counted.Held
}
