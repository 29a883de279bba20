package enclosure

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shoal/internal/fabric"
)

var syncSeconds = prometheus.NewHistogramVec(prometheus.HistogramOpts{
	Name:    "shoal_enclosure_sync_seconds",
	Help:    "Time to write and sync one record of the log, one round of bulk writes, or one checkpoint.",
	Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16),
}, []string{"of"})

var (
	logSyncs        = syncSeconds.WithLabelValues("log")
	bulkSyncs       = syncSeconds.WithLabelValues("bulk")
	checkpointSyncs = syncSeconds.WithLabelValues("checkpoint")
)

var badBlocks = prometheus.NewCounter(prometheus.CounterOpts{
	Name: "shoal_enclosure_bad_blocks_total",
	Help: "Times that a block of a working disk could not be read, and was passed on as rot.",
})

var sharedBytes = prometheus.NewCounter(prometheus.CounterOpts{
	Name: "shoal_enclosure_shared_bytes_total",
	Help: "Bytes that drives have read straight into a server's shared memory.",
})

func observeSince(o prometheus.Observer, start time.Time) { o.Observe(time.Since(start).Seconds()) }

// traffic counts a drive's requests, by space. It is kept under the drive's lock,
// which they take anyway, and becomes metrics only when somebody asks.
type traffic [len(spaceNames)]struct {
	ops           [len(verbNames)]uint64
	read, written uint64
}

func (t *traffic) count(r *request) {
	space := &t[r.Space]
	space.ops[r.Verb]++
	space.written += uint64(r.DataLength())
	if r.Verb == fabric.Read {
		space.read += uint64(r.Length)
	}
}

var (
	verbNames    = [...]string{fabric.Read: "read", fabric.Write: "write", fabric.CAS: "cas"}
	spaceNames   = [...]string{fabric.Fast: "fast", fabric.Bulk: "bulk", fabric.Scratch: "scratch"}
	backlogNames = [...]string{urgentBacklog: "urgent", fastBacklog: "fast", bulkReadBacklog: "bulk_read", bulkWriteBacklog: "bulk_write"}

	upMetric      = driveMetric("drive_up", "1 while the drive serves, 0 while it is lost.")
	opsMetric     = driveMetric("ops_total", "Requests since the drive was opened.", "space", "verb")
	readMetric    = driveMetric("read_bytes_total", "Bytes that reads have asked for.", "space")
	writtenMetric = driveMetric("written_bytes_total", "Bytes that writes and CAS have brought.", "space")
	heldMetric    = driveMetric("held_requests", "Requests that wait for the disk, or for one another.")
	backlogMetric = driveMetric("backlog_fill", "Share of a backlog that is in use. At 1 its senders are made to wait.", "backlog")
)

func driveMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("shoal_enclosure_"+name, help, append([]string{"drive"}, labels...), nil)
}

// Metrics returns the collectors for the enclosure and each of its drives.
func (e *Enclosure) Metrics() []prometheus.Collector {
	return []prometheus.Collector{syncSeconds, badBlocks, sharedBytes, prometheus.CollectorFunc(e.collect)}
}

func (e *Enclosure) collect(out chan<- prometheus.Metric) {
	for slot, s := range e.slots {
		emit := func(desc *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
			out <- prometheus.MustNewConstMetric(desc, kind, value, append([]string{strconv.Itoa(slot)}, labels...)...)
		}
		f := s.drive.Load().figures()
		emit(upMetric, prometheus.GaugeValue, f.up)
		emit(heldMetric, prometheus.GaugeValue, float64(f.held))
		for i, fill := range f.fills {
			emit(backlogMetric, prometheus.GaugeValue, fill, backlogNames[i])
		}
		for i, space := range f.traffic {
			emit(readMetric, prometheus.CounterValue, float64(space.read), spaceNames[i])
			emit(writtenMetric, prometheus.CounterValue, float64(space.written), spaceNames[i])
			for verb, ops := range space.ops {
				emit(opsMetric, prometheus.CounterValue, float64(ops), spaceNames[i], verbNames[verb])
			}
		}
	}
}

type figures struct {
	up      float64
	held    int
	fills   [backlogKinds]float64
	traffic traffic
}

// figures are all zero for a drive that is nil or lost.
func (d *drive) figures() (f figures) {
	if d == nil || d.report().Lost {
		return f
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.backlogs {
		f.fills[i] = float64(d.backlogs[i].used) / float64(d.backlogs[i].limit)
	}
	f.up, f.held, f.traffic = 1, len(d.held), d.traffic
	return f
}
