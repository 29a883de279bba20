package bench

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	longestLatency = 24 * time.Hour
	meterShards    = 16
)

// traffic counts what this machine has done so far, for progress and timelines.
type traffic struct {
	ops, read, written, retries atomic.Int64
	// latest is nil unless the run makes a table.
	latest atomic.Pointer[trace]
}

// A histogram holds latencies in microseconds, to two significant digits.
type histogram struct{ hdr *hdrhistogram.Histogram }

func newHistogram() histogram {
	return histogram{hdrhistogram.New(1, longestLatency.Microseconds(), 2)}
}

func (h histogram) record(latency time.Duration) {
	h.hdr.RecordValue(min(max(latency, 0), longestLatency).Microseconds())
}

func (h histogram) milliseconds(percentile float64) float64 {
	return float64(h.hdr.ValueAtPercentile(percentile)) / 1000
}

func (h histogram) MarshalText() ([]byte, error) {
	return h.hdr.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *histogram) UnmarshalText(text []byte) (err error) {
	h.hdr, err = hdrhistogram.Decode(text)
	return err
}

// A meter times one kind of operation.
type meter struct {
	shards [meterShards]struct {
		sync.Mutex
		latencies histogram
		bytes     int64
		_         [40]byte // a cache line each
	}
}

func (m *meter) record(worker int, latency time.Duration, bytes int64) {
	shard := &m.shards[worker%meterShards]
	shard.Lock()
	defer shard.Unlock()
	if shard.latencies.hdr == nil {
		shard.latencies = newHistogram()
	}
	shard.latencies.record(latency)
	shard.bytes += bytes
}

func (m *meter) count() (n int64) {
	for i := range m.shards {
		shard := &m.shards[i]
		shard.Lock()
		if shard.latencies.hdr != nil {
			n += shard.latencies.hdr.TotalCount()
		}
		shard.Unlock()
	}
	return n
}

// A reading is what a meter showed at the end of a phase.
type reading struct {
	Elapsed, CPU time.Duration
	Bytes        int64
	Latencies    histogram
}

// read must follow the last record.
func (m *meter) read(elapsed, cpu time.Duration) reading {
	total := reading{Elapsed: elapsed, CPU: cpu, Latencies: newHistogram()}
	for i := range m.shards {
		if shard := &m.shards[i]; shard.latencies.hdr != nil {
			total.Bytes += shard.bytes
			total.Latencies.hdr.Merge(shard.latencies.hdr)
		}
	}
	return total
}

// merge describes readings that were taken side by side, one on each machine.
func merge(name string, readings []reading) Phase {
	phase, all := Phase{Name: name}, newHistogram()
	for _, r := range readings {
		phase.Seconds = max(phase.Seconds, r.Elapsed.Seconds())
		phase.CPUSeconds += r.CPU.Seconds()
		phase.Bytes += r.Bytes
		all.hdr.Merge(r.Latencies.hdr)
	}
	phase.Ops = all.hdr.TotalCount()
	phase.OpsPerSecond = ratio(float64(phase.Ops), phase.Seconds)
	phase.MBPerSecond = ratio(float64(phase.Bytes)/1e6, phase.Seconds)
	phase.Latency = Latency{
		P50: all.milliseconds(50), P90: all.milliseconds(90), P99: all.milliseconds(99),
		P999: all.milliseconds(99.9), Max: all.milliseconds(100),
	}
	return phase
}

// ratio is zero where a division would give a number that JSON cannot hold.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// cpuTime is this process's, in user and kernel mode.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
