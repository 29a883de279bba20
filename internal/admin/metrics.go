package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

var (
	servingDesc = prometheus.NewDesc("shoal_frontend_serving", "1 while this front-end can serve, and its heartbeats are stored in time.", nil, nil)

	// Only a front-end that has a recent status exports these: take their max.
	healthyDesc = prometheus.NewDesc("shoal_status_healthy", "1 if the cluster is healthy.", nil, nil)
	canLoseDesc = prometheus.NewDesc("shoal_status_can_lose_drives", "How many more drives can be lost.", nil, nil)
	problemDesc = prometheus.NewDesc("shoal_status_problem", "1 for each problem that shoal status reports.", []string{"code", "severity"}, nil)
	fillDesc    = prometheus.NewDesc("shoal_status_fill_ratio", "The share of a space that is used.", []string{"space"}, nil)
	doubledDesc = prometheus.NewDesc("shoal_status_doubled_strips", "Strips that needlessly share an enclosure with another of their stripe.", nil, nil)
	rebuildDesc = prometheus.NewDesc("shoal_status_rebuild_bytes", "Bytes that are yet to be rebuilt or verified.", nil, nil)

	projectBytesDesc     = projectDesc("bytes", "The bytes that count towards a project's quota.")
	projectFilesDesc     = projectDesc("files", "The files of a project.")
	projectQuotaDesc     = projectDesc("quota_bytes", "A project's quota, if it has one.")
	projectHeldDesc      = projectDesc("held_bytes", "Deleted data that a project's trash, snapshots or lingering files hold.", "holder")
	projectHeldLimitDesc = projectDesc("held_limit_bytes", "The limit on the sum of a project's held bytes, if it has one.")
)

// projectDesc has the label id because a removed project may have the path of another.
func projectDesc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("shoal_project_"+name, help, append([]string{"project", "id"}, labels...), nil)
}

// The default registry is read every second, for the heartbeat's note. These two
// collectors cost more than all the rest, so they move to where only scrapes go.
var runtimeCollectors = []prometheus.Collector{
	collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
}

func (c *Console) metricsHandler() http.Handler {
	own := prometheus.NewRegistry()
	for _, collector := range runtimeCollectors {
		prometheus.Unregister(collector)
		own.MustRegister(collector)
	}
	own.MustRegister(prometheus.CollectorFunc(c.collect), BuildInfo())
	projects := prometheus.NewRegistry()
	projects.MustRegister(prometheus.CollectorFunc(c.collectProjects))
	forAnybody := MetricsHandler(prometheus.Gatherers{prometheus.DefaultGatherer, own})
	forOperators := MetricsHandler(prometheus.Gatherers{prometheus.DefaultGatherer, own, projects})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.admits(r) {
			forOperators.ServeHTTP(w, r)
		} else {
			forAnybody.ServeHTTP(w, r)
		}
	})
}

// recentStatus returns nil if there is none.
func (c *Console) recentStatus() *datedStatus {
	s := c.latest.Load()
	if s == nil || time.Since(s.goodUntil) > 3*patrolInterval {
		return nil
	}
	return s
}

// collectProjects tells the teams' paths and sizes, which are not for other teams to see.
func (c *Console) collectProjects(out chan<- prometheus.Metric) {
	if s := c.recentStatus(); s != nil {
		for _, p := range s.Projects {
			p.collect(out)
		}
	}
}

func (c *Console) collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
	}
	bit := map[bool]float64{true: 1}
	gauge(servingDesc, bit[c.service.Load().serving() == nil])

	s := c.recentStatus()
	if s == nil {
		return
	}
	gauge(healthyDesc, bit[s.Healthy])
	for _, p := range s.Problems {
		gauge(problemDesc, 1, string(p.Code), string(p.Severity))
	}
	if s.CanLose != nil {
		gauge(canLoseDesc, float64(*s.CanLose))
		gauge(doubledDesc, float64(s.DoubledStrips))
		gauge(fillDesc, s.Data.Fill(), "data")
		gauge(fillDesc, s.Metadata.Fill(), "metadata")
		gauge(fillDesc, s.Buffer.Fill(), "buffer")
	}
	if s.Rebuild != nil {
		gauge(rebuildDesc, float64(s.Rebuild.BytesLeft))
	}
}

func (p ProjectReport) collect(out chan<- prometheus.Metric) {
	identity := []string{strings.ToValidUTF8(p.Path, "?"), fmt.Sprint(p.id)}
	gauge := func(desc *prometheus.Desc, value int64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), slices.Concat(identity, labels)...)
	}
	gauge(projectBytesDesc, p.Bytes)
	gauge(projectFilesDesc, p.Files)
	gauge(projectHeldDesc, p.TrashBytes, "trash")
	gauge(projectHeldDesc, p.SnapshotBytes, "snapshots")
	gauge(projectHeldDesc, p.LingeringBytes, "lingering")
	if p.Quota > 0 {
		gauge(projectQuotaDesc, p.Quota)
	}
	if p.HeldLimit > 0 {
		gauge(projectHeldLimitDesc, p.HeldLimit)
	}
}
