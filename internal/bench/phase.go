package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// cleaners is how many clients remove a tree together.
const cleaners = 16

// A worker is one goroutine of a phase.
type worker struct {
	*run
	ctx   context.Context
	rank  int // among the phase's workers on all machines
	seat  int // among this machine's workers; chooses the client
	turn  int
	meter *meter
	// until is when a phase of fixed duration ends.
	until time.Time
	// trace may be nil. traced is the bytes that the worker has added to it.
	trace  *trace
	traced int64
	// shardEnd is when its first file ended, in seconds from the start of the trace.
	shardEnd float64
}

// client returns the worker's place in the fleet. With more clients than
// workers, a worker takes its own in turn, so that all connections are used.
func (w *worker) client() int {
	if w.turn++; w.seat+w.turn*w.width >= len(w.fleet.clients) {
		w.turn = 0
	}
	return w.lastClient()
}

func (w *worker) lastClient() int { return (w.seat + w.turn*w.width) % len(w.fleet.clients) }

func (w *worker) store() store { return w.fleet.clients[w.client()] }

// twin returns a store whose home is not that of w.store.
func (w *worker) twin() store { return w.fleet.twins[w.client()]() }

func (w *worker) inTime() bool { return time.Now().Before(w.until) }

// bulk times an operation.
func (w *worker) bulk(bytes int64, operation func() error) error {
	start := time.Now()
	err := operation()
	w.record(time.Since(start), bytes)
	return err
}

// small times an operation whose latency also belongs on the timeline.
func (w *worker) small(bytes int64, operation func() error) error {
	start := time.Now()
	err := operation()
	latency := time.Since(start)
	w.record(latency, bytes)
	w.observe(latency)
	return err
}

func (w *worker) record(latency time.Duration, bytes int64) {
	w.meter.record(w.seat, latency, bytes)
	w.ops.Add(1)
	if w.trace != nil {
		w.trace.noteFile(w, latency, bytes)
	}
}

// put creates f, and times that.
func (w *worker) put(f file) error {
	return w.bulk(f.size, func() error { return w.store().put(w.ctx, f.path, f.data()) })
}

// verify reads the whole of f.
func (w *worker) verify(s store, f file) error {
	return s.read(w.ctx, f.path, f.size, span{0, f.size}, f)
}

// verifyListing lists dir, timing each page, and uses up want.
func (w *worker) verifyListing(s store, dir string, want checklist) error {
	asked := time.Now()
	err := s.list(w.ctx, dir, func(page []entry) error {
		w.record(time.Since(asked), 0)
		defer func() { asked = time.Now() }()
		return want.tick(page)
	})
	if err != nil {
		return err
	}
	return failed("list", dir, want.done())
}

// alone returns a worker for steps that one machine takes outside any phase.
func (r *run) alone(ctx context.Context) *worker {
	return &worker{run: r, ctx: ctx, rank: r.team.index, meter: new(meter)}
}

// spawn starts this machine's share of n workers, from a seat on. Each is a copy of like.
func (r *run) spawn(group *errgroup.Group, like worker, n, firstSeat int, work func(*worker) error) {
	for i := range r.team.share(n) {
		w := like
		w.run, w.rank, w.seat = r, r.team.index+i*r.team.size, firstSeat+i
		group.Go(func() error {
			// With a context each, workers do not contend for one's lock.
			var cancel context.CancelFunc
			w.ctx, cancel = context.WithCancel(w.ctx)
			defer cancel()
			return work(&w)
		})
	}
}

// A job is the plan of a phase.
type job struct {
	name    string
	workers int
	// duration is how long workers are inTime, and ops how many operations are
	// expected. Either lets progress be shown.
	duration time.Duration
	ops      int
	// started, if set, is called on each machine as its clock starts.
	started func() error
	// unlisted phases are left out of the result.
	unlisted bool
	// costAs, if set, is the name under which the summary gives what an operation cost the cluster.
	costAs string
	// trace, if set, is begun with the phase. The caller ends it.
	trace *trace
}

// phase runs work once for each rank, starting together on all machines. Only
// the leader waits for the others to end, and learns the whole outcome.
func (r *run) phase(ctx context.Context, j job, work func(*worker) error) (Phase, error) {
	if err := r.team.barrier(ctx); err != nil {
		return Phase{}, err
	}
	messages := func() int64 { return 0 }
	if j.costAs != "" {
		messages = r.nodes.count(ctx, messagesMetric)
	}
	clusterBefore := r.nodes.used()
	m, start, cpuStart := new(meter), time.Now(), cpuTime()
	r.show(j.name, r.progressOf(j, m, start))
	if j.started != nil {
		if err := j.started(); err != nil {
			return Phase{}, err
		}
	}
	var last atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	if j.trace != nil {
		groupCtx = r.beginTrace(groupCtx, j.trace, start)
	}
	r.spawn(group, worker{ctx: groupCtx, meter: m, until: start.Add(j.duration), trace: j.trace}, j.workers, 0, func(w *worker) error {
		defer func() { last.Store(int64(w.lastClient())) }()
		if j.trace != nil {
			defer j.trace.noteEnd(w)
		}
		return work(w)
	})
	if err := group.Wait(); err != nil {
		return Phase{}, err
	}
	// The last worker to finish speaks for the machine. A client that has been
	// idle may face a frozen front-end, and would add a second time-out.
	r.team.store = r.fleet.clients[last.Load()]
	own := m.read(time.Since(start), cpuTime()-cpuStart)
	phase, err := r.combine(ctx, j.name, own)
	phase.ClusterCPU = r.nodes.usedSince(clusterBefore)
	phase.Messages = messages()
	r.result.reportCost(j.costAs, phase)
	phase.Start = start.Sub(r.start).Seconds()
	if !j.unlisted {
		r.result.Phases = append(r.result.Phases, phase)
	}
	return phase, err
}

// combine merges every machine's reading.
func (r *run) combine(ctx context.Context, name string, own reading) (Phase, error) {
	readings, err := gather(ctx, r.team, own)
	if err != nil {
		return Phase{}, err
	}
	return merge(name, readings), nil
}

// report is combine, and adds the phase to the result.
func (r *run) report(ctx context.Context, name string, own reading) (Phase, error) {
	phase, err := r.combine(ctx, name, own)
	r.result.Phases = append(r.result.Phases, phase)
	return phase, err
}

func (r *run) progressOf(j job, m *meter, start time.Time) func() float64 {
	switch {
	case j.ops > 0:
		return func() float64 { return ratio(float64(m.count()), float64(r.team.share(j.ops))) }
	case j.duration > 0:
		return func() float64 { return ratio(time.Since(start).Seconds(), j.duration.Seconds()) }
	}
	return nil
}

// each runs a phase that calls do for every number below j.ops or, if that is
// zero, for as many as fit in j.duration.
func (r *run) each(ctx context.Context, j job, do func(w *worker, i int) error) (Phase, error) {
	j.workers = max(j.workers, r.team.size)
	numbers := r.dealer()
	return r.phase(ctx, j, func(w *worker) error {
		for i := numbers(); i < j.ops || j.ops == 0 && w.inTime(); i = numbers() {
			if err := do(w, i); err != nil {
				return err
			}
		}
		return nil
	})
}

// dealer returns a function that hands out this machine's share of 0, 1, 2...
func (r *run) dealer() func() int {
	var dealt atomic.Int64
	return func() int { return r.team.index + int(dealt.Add(1)-1)*r.team.size }
}

// removeTree removes a directory and all that is in it, from this machine alone.
func (r *run) removeTree(ctx context.Context, dir string) error {
	return r.removeTreeFrom(ctx, dir, 0, cleaners)
}

// removeTreeFrom uses width clients, starting with the given one.
func (r *run) removeTreeFrom(ctx context.Context, dir string, first, width int) error {
	const batchSize = 250
	client := func(i int) store { return r.fleet.clients[(first+i)%len(r.fleet.clients)] }
	var files, dirs []string
	seen := make(map[string]bool)
	err := listNames(ctx, client(0), dir, func(page []entry) error {
		for _, e := range page {
			if seen[e.name] {
				return wrong("%s is listed twice", e.name)
			}
			if seen[e.name] = true; e.isDir {
				dirs = append(dirs, e.name)
			} else {
				files = append(files, e.name)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(files, batchSize))
	err = inFlight(ctx, len(batches)+len(dirs), width, func(ctx context.Context, i int) error {
		if i < len(batches) {
			return client(i).removeAll(ctx, dir, batches[i])
		}
		return r.removeTreeFrom(ctx, dir+"/"+dirs[i-len(batches)], first+i, max(1, width/len(dirs)))
	})
	if err != nil {
		return err
	}
	// A directory that S3 keys implied has gone with the last of them.
	if err := client(0).rmdir(ctx, dir); !errors.Is(err, errMissing) {
		return err
	}
	return nil
}

// verifyGone checks that a directory is empty, or no longer there.
func (w *worker) verifyGone(dir string) error {
	if err := w.twin().list(w.ctx, dir, checklist{}.tick); !errors.Is(err, errMissing) {
		return err
	}
	return nil
}
