package bench

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

const (
	tickInterval = 100 * time.Millisecond
	rateTicks    = 10 // the progress line shows rates over this many ticks
	barWidth     = 20
	clearLine    = "\r\x1b[K"
)

// A monitor watches a run: it keeps the timeline, the log and the progress line.
type monitor struct {
	traffic
	log      io.Writer
	terminal bool
	timeline bool
	stop     func()

	mu        sync.Mutex
	start     time.Time
	ticks     []tick
	latencies histogram // since the last tick
	activity  string
	progress  func() float64 // from 0 to 1; nil if unknown
}

// A tick is the traffic up to a moment, and the latencies since the tick before.
type tick struct {
	At                          time.Duration
	Ops, Read, Written, Retries int64
	Latencies                   []byte // an encoded histogram, which is far smaller
}

func newMonitor(o *Options) *monitor {
	return &monitor{log: o.Log, terminal: o.Progress, timeline: o.Timeline, latencies: newHistogram(), stop: func() {}}
}

// begin starts the clock. It runs until stop is called.
func (m *monitor) begin() {
	m.start = time.Now()
	if !m.terminal && !m.timeline {
		return
	}
	m.tick()
	quit, done := make(chan struct{}), make(chan struct{})
	m.stop = sync.OnceFunc(func() { close(quit); <-done })
	go func() {
		defer close(done)
		for ticker := time.Tick(tickInterval); ; {
			select {
			case <-ticker:
				m.tick()
			case <-quit:
				m.show("", nil)
				m.tick()
				return
			}
		}
	}()
}

// observe puts a small operation's latency on the timeline.
func (m *monitor) observe(latency time.Duration) {
	if m.timeline {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.latencies.record(latency)
	}
}

// show says on the progress line what is going on.
func (m *monitor) show(activity string, progress func() float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.activity, m.progress = activity, progress
}

func (m *monitor) logf(format string, args ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.terminal {
		format = clearLine + format
	}
	fmt.Fprintf(m.log, format+"\n", args...)
}

func (m *monitor) tick() {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := tick{At: time.Since(m.start), Ops: m.ops.Load(), Read: m.read.Load(), Written: m.written.Load(), Retries: m.retries.Load()}
	if m.latencies.hdr.TotalCount() > 0 {
		now.Latencies, _ = m.latencies.MarshalText() // compressing into memory cannot fail
		m.latencies.hdr.Reset()
	}
	m.ticks = append(m.ticks, now)
	if m.terminal {
		io.WriteString(m.log, clearLine+m.progressLine(m.ticks[max(0, len(m.ticks)-1-rateTicks)], now))
	}
}

func (m *monitor) progressLine(then, now tick) string {
	if m.activity == "" {
		return ""
	}
	line := m.activity
	if m.progress != nil {
		filled := min(barWidth, int(m.progress()*barWidth))
		line += " " + strings.Repeat("█", filled) + strings.Repeat("░", barWidth-filled)
	}
	rates := between(then, now)
	return line + fmt.Sprintf(" %.0f op/s, %.0f MB/s", rates.OpsPerSecond, rates.ReadMBPerSecond+rates.WriteMBPerSecond)
}

func between(then, now tick) Point {
	seconds := (now.At - then.At).Seconds()
	return Point{
		OpsPerSecond:     ratio(float64(now.Ops-then.Ops), seconds),
		ReadMBPerSecond:  ratio(float64(now.Read-then.Read)/1e6, seconds),
		WriteMBPerSecond: ratio(float64(now.Written-then.Written)/1e6, seconds),
		Retries:          now.Retries - then.Retries,
	}
}

// mergeTimelines adds up the ticks of several machines. A tick that came late
// stands for all the intervals since the one before it.
func mergeTimelines(machines [][]tick) ([]Point, error) {
	var points []Point
	var latencies [][][]byte // for each point, from each machine
	slot := func(t tick) int { return int(t.At.Round(tickInterval) / tickInterval) }
	for _, ticks := range machines {
		for from, to := 0, 1; to < len(ticks); to++ {
			first, end := slot(ticks[from]), slot(ticks[to])
			for len(points) < max(end, 1) {
				points = append(points, Point{Seconds: (time.Duration(len(points)+1) * tickInterval).Seconds()})
				latencies = append(latencies, nil)
			}
			last := max(end-1, 0)
			if encoded := ticks[to].Latencies; encoded != nil {
				latencies[last] = append(latencies[last], encoded)
			}
			if first == end {
				continue
			}
			rates := between(ticks[from], ticks[to])
			for i := first; i < end; i++ {
				points[i].OpsPerSecond += rates.OpsPerSecond
				points[i].ReadMBPerSecond += rates.ReadMBPerSecond
				points[i].WriteMBPerSecond += rates.WriteMBPerSecond
			}
			points[last].Retries += rates.Retries
			from = to
		}
	}
	all := newHistogram()
	for i := range points {
		all.hdr.Reset()
		for _, encoded := range latencies[i] {
			var one histogram
			if err := one.UnmarshalText(encoded); err != nil {
				return nil, err
			}
			all.hdr.Merge(one.hdr)
		}
		points[i].P99 = all.milliseconds(99)
	}
	return points, nil
}
