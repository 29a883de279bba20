package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/bench/table"
	"shoal/internal/bench/usage"
	"shoal/internal/failover"
)

// leastTransfer sets the pieces of shards apart from small files, manifests and the ends of shards.
const leastTransfer = 256 << 10

// The kinds of request that a trace times.
const (
	transfers = iota
	smallFiles
	samples
	requestKinds
)

var requestNames = [requestKinds]string{"transfers", "small files", "samples"}

// A trace is what one machine's workers did in one save or restore, in the detail that the table needs.
type trace struct {
	name      string
	isRestore bool
	start     time.Time
	previous  *trace
	took      atomic.Int64 // nanoseconds; 0 until it has ended
	requests  [requestKinds]meter

	mu   sync.Mutex
	part tracePart
}

// A tracePart is what a machine tells the leader about a trace. Front-ends are places in the run's list.
type tracePart struct {
	Workers  []tracedWorker
	Moved    []int64 // as in table.Record
	Resent   map[int]int64
	Requests [requestKinds]reading
	Usage    usage.History
}

type tracedWorker struct {
	Frontend      int
	Bytes         int64
	ShardEnd, End float64
}

type traceKey struct{}

// beginTrace returns a context in which transfers are added to t.
func (tr *traffic) beginTrace(ctx context.Context, t *trace, start time.Time) context.Context {
	t.start, t.previous = start, tr.latest.Load()
	t.part.Resent = make(map[int]int64)
	tr.latest.Store(t)
	return context.WithValue(ctx, traceKey{}, t)
}

// end may be called on nil.
func (t *trace) end() {
	if t != nil {
		t.took.Store(max(1, int64(time.Since(t.start))))
	}
}

// traceAt returns the trace that was under way at a time, or nil.
func (tr *traffic) traceAt(when time.Time) *trace {
	t := tr.latest.Load()
	for t != nil && when.Before(t.start) {
		t = t.previous
	}
	if t == nil {
		return nil
	}
	if took := time.Duration(t.took.Load()); took > 0 && when.Sub(t.start) > took {
		return nil
	}
	return t
}

// noteWrite counts one request that has written some bytes.
func (tr *traffic) noteWrite(ctx context.Context, began time.Time, bytes int64) {
	tr.written.Add(bytes)
	traceTransfer(ctx, began, bytes)
}

// noteRead counts one request that has read some bytes.
func (tr *traffic) noteRead(ctx context.Context, began time.Time, bytes int64) {
	tr.read.Add(bytes)
	traceTransfer(ctx, began, bytes)
}

func traceTransfer(ctx context.Context, began time.Time, bytes int64) {
	t, isTraced := ctx.Value(traceKey{}).(*trace)
	if !isTraced {
		return
	}
	step := int(time.Since(t.start).Seconds() / table.StepSeconds)
	if bytes >= leastTransfer {
		t.requests[transfers].record(0, time.Since(began), bytes)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.part.Moved = grown(t.part.Moved, step+1)
	t.part.Moved[step] += bytes
}

// grown returns counts with zeros added, up to a length.
func grown(counts []int64, length int) []int64 {
	return append(counts, make([]int64, max(0, length-len(counts)))...)
}

// policyAt returns the policy for a client whose home is a front-end. That is charged with its retries.
func (tr *traffic) policyAt(home int, policy failover.Policy) failover.Policy {
	onRetry := policy.OnRetry
	policy.OnRetry = func(cause error) {
		if t := tr.traceAt(time.Now()); t != nil {
			t.mu.Lock()
			t.part.Resent[home]++
			t.mu.Unlock()
		}
		if onRetry != nil {
			onRetry(cause)
		}
	}
	return policy
}

func (t *trace) noteFile(w *worker, latency time.Duration, bytes int64) {
	if bytes <= 2*smallFileSize {
		t.requests[smallFiles].record(w.seat, latency, bytes)
	}
	if w.shardEnd == 0 {
		w.shardEnd = time.Since(t.start).Seconds()
	}
	w.traced += bytes
}

func (t *trace) noteEnd(w *worker) {
	frontend := w.fleet.homes[w.lastClient()]
	if t.isRestore {
		frontend = w.fleet.twinHomes[w.lastClient()]
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.part.Workers = append(t.part.Workers, tracedWorker{frontend, w.traced, w.shardEnd, time.Since(t.start).Seconds()})
}
