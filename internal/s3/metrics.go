package s3

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shoal_s3_request_seconds",
		Help:    "Time from a request's headers to the end of its response.",
		Buckets: prometheus.ExponentialBuckets(125e-6, 2, 19),
	}, []string{"op"})
	requestErrors = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_s3_errors_total",
		Help: "Requests that failed: kind is client (4xx), server (5xx) or aborted.",
	}, []string{"op", "kind"})
	receivedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_s3_received_bytes_total",
		Help: "Bytes in the bodies of requests.",
	}, []string{"op"})
	sentBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shoal_s3_sent_bytes_total",
		Help: "Bytes in the bodies of responses.",
	}, []string{"op"})
)

// A meter is one operation's metrics, looked up once.
type meter struct {
	seconds        prometheus.Observer
	received, sent prometheus.Counter
}

func newMeter(op string) meter {
	return meter{requestSeconds.WithLabelValues(op), receivedBytes.WithLabelValues(op), sentBytes.WithLabelValues(op)}
}

// A request is slow if it takes longer than slowRequest, and slowPerMiB for its bodies.
const (
	slowRequest = time.Second
	slowPerMiB  = 100 * time.Millisecond
)

// record accounts for a request that has ended.
func (r *request) record() {
	took := time.Since(r.began)
	m := &r.operation.meter
	m.seconds.Observe(took.Seconds())
	if r.received > 0 {
		m.received.Add(float64(r.received))
	}
	if r.sent > 0 {
		m.sent.Add(float64(r.sent))
	}
	if kind := r.failure(); kind != "" {
		requestErrors.WithLabelValues(r.operation.name, kind).Inc()
	}
	if took > slowRequest+slowPerMiB*time.Duration((r.received+r.sent)>>20) {
		r.logSlow(took)
	}
}

func (r *request) failure() string {
	switch {
	case r.aborted:
		return "aborted"
	case r.status >= http.StatusInternalServerError:
		return "server"
	case r.status >= http.StatusBadRequest:
		return "client"
	}
	return ""
}

// logSlow says where a request's time went. A phase that it skipped took none,
// and the one in which it was cut short counts as the namespace's.
func (r *request) logSlow(took time.Duration) {
	staged, answered := max(r.staged, r.authenticated), r.answered
	if answered == 0 {
		answered = took
	}
	r.log.Warn("slow S3 request", append(r.describe(),
		"status", r.status, "received", r.received, "sent", r.sent, "took", took,
		"authenticate", r.authenticated, "store_body", staged-r.authenticated,
		"namespace", answered-staged, "send_body", took-answered)...)
}

// describe identifies a request in a log. It leaves out the query and the
// headers, which hold the signature.
func (r *request) describe() []any {
	return []any{"op", r.operation.name, "bucket", r.bucket, "key", r.key, "client", r.http.RemoteAddr, "request", r.id}
}
