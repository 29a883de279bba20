package usage

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"shoal/internal/pace"
)

const (
	meanInterval = 250 * time.Millisecond
	// SlowestInterval is the time between readings of a front-end's metrics, which cost the most.
	SlowestInterval = time.Second
	// retention is how far back a Recorder remembers.
	retention = 2 * time.Hour
)

// A Node is what a Recorder is to watch, besides its machine.
type Node struct {
	PIDs []int
	// Admin is the URL of a front-end's admin address, or empty.
	Admin string
	// IsRemote says that the node is on another machine, so that only its metrics can be had.
	IsRemote bool
}

// A Recorder keeps the histories of some nodes of this machine.
type Recorder struct {
	machine *machine
	start   time.Time
	stop    context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	histories []History
}

// Record starts to record, until Close.
func Record(nodes ...Node) (*Recorder, error) {
	m, err := openMachine()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	r := &Recorder{machine: m, start: time.Now(), stop: stop}
	for range nodes {
		r.histories = append(r.histories, make(History))
	}
	for i, node := range nodes {
		if node.Admin != "" {
			r.running.Go(func() { r.watchMetrics(ctx, i, node.Admin) })
		}
	}
	r.running.Go(func() { r.watchMachine(ctx, nodes) })
	return r, nil
}

// Close ends the recording. Histories can still be had.
func (r *Recorder) Close() {
	r.stop()
	r.running.Wait()
}

// History returns a node's history between two times. The first of them becomes zero.
func (r *Recorder) History(node int, from, to time.Time) History {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.histories[node].window(r.seconds(from), r.seconds(to))
}

// Add raises counters of a node by what they have gained from since until now.
func (r *Recorder) Add(node int, since time.Time, gains map[string]float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	history, now := r.histories[node], r.seconds(time.Now())
	for name, gain := range gains {
		series := history[name]
		if len(series) == 0 {
			series = Series{{At: r.seconds(since)}}
		}
		last := series[len(series)-1]
		series = append(series, Point{now, last.Value + gain})
		history[name] = series[series.after(now-retention.Seconds()):]
	}
}

func (r *Recorder) seconds(t time.Time) float64 { return t.Sub(r.start).Seconds() }

func (r *Recorder) watchMachine(ctx context.Context, nodes []Node) {
	watched := make([]processes, len(nodes))
	for i, node := range nodes {
		watched[i] = openProcesses(r.machine.proc, node.PIDs)
	}
	// The intervals vary, or a process that is stopped in a rhythm could always be met in the same state.
	for since := time.Now(); pace.Sleep(ctx, meanInterval/2+rand.N(meanInterval)) == nil; {
		now, gains := time.Now(), r.machine.gains()
		for i := range watched {
			if !nodes[i].IsRemote {
				r.Add(i, since, gains)
				r.Add(i, since, watched[i].gains(now.Sub(since)))
			}
		}
		since = now
	}
}

func (r *Recorder) watchMetrics(ctx context.Context, node int, admin string) {
	var last map[string]float64
	var since time.Time
	// The first pause is random, so that the front-ends of one machine are not all asked at once.
	for pause := rand.N(SlowestInterval); pace.Sleep(ctx, pause) == nil; pause = SlowestInterval {
		families, err := Scrape(ctx, admin)
		if err != nil {
			continue // The next reading covers the gap.
		}
		now, counters := time.Now(), countersIn(families)
		if last != nil {
			r.Add(node, since, rises(last, counters))
			r.Add(node, since, sampledWaits(families, now.Sub(since)))
		}
		last, since = counters, now
	}
}

// rises returns what each counter has gained. One that has fallen was reset, and gains nothing.
func rises(before, now map[string]float64) map[string]float64 {
	gains := make(map[string]float64, len(now))
	for name, value := range now {
		gains[name] = max(0, value-before[name])
	}
	return gains
}
