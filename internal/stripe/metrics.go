package stripe

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	writtenBytes = counters("written_bytes_total", "Bytes that clients have stored.", "tier")
	clientBytes  = [tiers]prometheus.Counter{writtenBytes.WithLabelValues("bulk"), writtenBytes.WithLabelValues("buffer")}
	readBytes    = counter("read_bytes_total", "Bytes that clients have read.")
	paddingBytes = counter("padding_bytes_total", "Bytes added to fill the last row of stripes.")
	skippedBytes = counter("skipped_bytes_total", "Bytes that stripes have left empty, in enclosures that had a backlog.")
	flatBytes    = counter("flat_bytes_total", "Bytes that were laid across all enclosures, so that their readers can leave out the slowest.")
	detourBytes  = counter("detour_bytes_total", "Bytes that reads have fetched beyond their own, in order to leave out the slowest enclosures.")

	overflowWrites    = counter("overflow_writes_total", "Small writes that found the buffer full, and went straight to flash.")
	stragglingStripes = counter("stragglers_total", "Stripes that took over twice as long as their median strip.")
	stripeRetries     = counter("retried_stripes_total", "Stripes that were written again, to another segment.")
	claimConflicts    = counter("claim_conflicts_total", "Claims that had to start again, because their arena had changed.")
	claimWaits        = counter("claim_waits_total", "Writes that found no segment open, and had to wait for a claim.")
	degradedReads     = counter("degraded_reads_total", "Reads that had to go around a missing or bad block.")
	hedgedReads       = counter("hedged_reads_total", "Reads that were decoded because a drive lagged.")
	detours           = counter("detours_total", "Reads that were decoded from the quickest enclosures.")
	lags              = counter("lags_total", "Times that a drive was found to be far slower than the others.")
	overdueStripes    = counter("overdue_stripes_total", "Stripes that were written again, without the enclosures that they had waited for.")
	damagedReads      = counter("damaged_reads_total", "Reads of data that is damaged beyond repair.")

	upkeepBytes    = counters("upkeep_bytes_total", "Bytes that upkeep has moved, rewritten or verified.", "task")
	flushedBytes   = upkeepBytes.WithLabelValues("flush")
	cleanedBytes   = upkeepBytes.WithLabelValues("clean")
	restackedBytes = upkeepBytes.WithLabelValues("restack")
	rebuiltBytes   = upkeepBytes.WithLabelValues("rebuild")
	scrubbedBytes  = upkeepBytes.WithLabelValues("scrub")
	freedSegments  = counter("freed_segments_total", "Segments whose zones were given back.")

	laggingDrives = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_stripe_lagging_drives", Help: "Drives that this front-end steers round, because they are slow.",
	})
	bufferFill = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_stripe_buffer_fill_ratio", Help: "The share of the cluster's buffer zones that are taken.",
	})
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "shoal_stripe_" + name, Help: help})
}

func counters(name, help, label string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Name: "shoal_stripe_" + name, Help: help}, []string{label})
}
