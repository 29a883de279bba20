package s3

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/access"
	"shoal/internal/activity"
)

var (
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shoal_s3_request_seconds",
		Help:    "Time from a request's headers to the end of its response.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2, 18),
	}, []string{"op"})
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_s3_errors_total",
		Help: "Requests answered with an error, by its S3 code, or Aborted.",
	}, []string{"op", "status"})
	clientBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_s3_client_bytes_total",
		Help: "Bytes of bodies that clients have read and written.",
	}, []string{"direction"})

	bytesRead    = clientBytes.WithLabelValues("read")
	bytesWritten = clientBytes.WithLabelValues("write")
)

// A request is slow if it takes longer than slowRequest, and slowPerMiB for its bodies.
const (
	slowRequest = time.Second
	slowPerMiB  = 100 * time.Millisecond
)

// startCounting knows only the client's address, which is all that a stranger is counted by.
func (r *request) startCounting() {
	client, _ := netip.ParseAddrPort(r.http.RemoteAddr) // Without one, it counts only in the total.
	r.counted = activity.Request{Meter: r.meter, Who: activity.Who{Client: client.Addr()}}
	r.caller.Project = &r.project
}

// counting returns what counts the exchange, with all that is known so far of whose it is.
func (w *wire) counting() *activity.Request {
	w.counted.Project = uint64(w.project.Get())
	return &w.counted
}

// countAs is called once the request has proved that it holds a key.
func (r *request) countAs(key *access.Key) {
	r.counted.UID, r.counted.HasUser = key.UID, true
	r.counted.Key = activity.Key{ID: key.ID, Name: key.Name}
}

// record accounts for a request that has ended.
func (r *request) record() {
	took := time.Since(r.began)
	r.operation.latency.Observe(took.Seconds())
	r.endTurn()
	r.counting().End(r.sent, r.received, took)
	if r.received > 0 {
		bytesWritten.Add(float64(r.received))
	}
	if r.sent > 0 {
		bytesRead.Add(float64(r.sent))
	}
	if r.failure != "" {
		failures.WithLabelValues(r.operation.name, r.failure).Inc()
	}
	if took-r.counted.Held > slowRequest+slowPerMiB*time.Duration((r.received+r.sent)>>20) {
		r.logSlow(took)
	}
}

// logSlow says where a request's time went. A phase that it skipped took none,
// and the one in which it was cut short counts as the namespace's.
func (r *request) logSlow(took time.Duration) {
	staged, answered := max(r.staged, r.authenticated), r.answered
	if answered == 0 {
		answered = took
	}
	r.slowLog.Warn("slow S3 request", append(r.describe(),
		"status", cmp.Or(r.failure, "OK"), "received", r.received, "sent", r.sent, "took", took,
		"authenticate", r.authenticated, "store_body", staged-r.authenticated,
		"namespace", answered-staged, "send_body", took-answered)...)
}

// describe identifies a request in a log. It leaves out the query and the
// headers, which hold the signature.
func (r *request) describe() []any {
	return []any{"op", r.operation.name, "bucket", r.bucket, "key", r.key, "client", r.http.RemoteAddr, "request", r.id}
}
