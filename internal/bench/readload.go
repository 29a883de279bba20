package bench

import (
	"context"
	"sync/atomic"
	"time"

	"shoal/internal/pace"

	"golang.org/x/sync/errgroup"
)

const (
	streamSegment = 1 << 20
	// One reader in this many streams shards.
	readersPerStreamer = 4
	// longestNap bounds how long a reader takes to notice that training is over.
	longestNap = 100 * time.Millisecond
	// Readers that lag by more than tolerableLag have a backlog, and get up to
	// maxCatchUp to work it off.
	tolerableLag = 10 * time.Millisecond
	maxCatchUp   = 10 * time.Second
)

// A stage is where training stands in relation to a checkpoint.
type stage int

const (
	before stage = iota
	during
	after // restoring and deleting
	over
)

var stageNames = [over]string{"before", "during", "after"}

// A period is a stretch of one stage.
type period struct {
	stage    stage
	since    time.Time
	previous *period
}

// A readLoad is the readers of Train. It is an open loop: read i is due at
// i/rate whatever became of the others, the first free reader takes it, and its
// latency counts from when it was due, in the stage of that moment. A cluster
// that stalls is thus charged for every read that it held up, and cannot earn a
// good percentile by slowing its readers down.
type readLoad struct {
	*Train
	r                *run
	corpus           *corpus
	latest           atomic.Pointer[period]
	samples, streams series
}

// A series is the reads of one kind.
type series struct {
	meters [over]meter
	behind atomic.Bool // the read that was taken last was overdue
}

func newReadLoad(l *Train, r *run) *readLoad { return &readLoad{Train: l, r: r} }

func (l *readLoad) idle() bool { return l.Readers == 0 || l.SampleRate == 0 && l.StreamRate == 0 }

func (l *readLoad) prepare(ctx context.Context) (err error) {
	if l.idle() {
		return nil
	}
	if l.corpus, err = l.r.prepare(ctx, &l.Corpus, l.workers()); err == nil && l.StreamRate > 0 && l.corpus.Shards == 0 {
		err = errNoShards
	}
	return err
}

func (l *readLoad) enter(s stage) {
	l.latest.Store(&period{stage: s, since: time.Now(), previous: l.latest.Load()})
}

func (l *readLoad) stageAt(t time.Time) stage {
	p := l.latest.Load()
	for p.previous != nil && t.Before(p.since) {
		p = p.previous
	}
	return p.stage
}

// catchUp waits for the backlog of one round to end, so that it does not count
// as the quiet time before the next.
func (l *readLoad) catchUp(ctx context.Context) (err error) {
	for start := time.Now(); err == nil && time.Since(start) < maxCatchUp && (l.samples.behind.Load() || l.streams.behind.Load()); {
		err = pace.Sleep(ctx, longestNap)
	}
	return err
}

// start starts the readers. They stop once they have made every read that was
// due before the load entered the stage over.
func (l *readLoad) start(ctx context.Context, group *errgroup.Group) {
	if l.enter(before); l.idle() {
		return
	}
	// Every machine needs readers of both kinds, or its share would go unread.
	r, like := l.r, worker{ctx: ctx}
	streamers := max(l.Readers/readersPerStreamer, r.team.size)
	samplers := max(l.Readers-streamers, r.team.size)
	seat := r.team.share(l.Writers)

	r.spawn(group, like, samplers, seat, l.paced(l.SampleRate, &l.samples, func(i int) (file, span) {
		f := l.corpus.sample(i)
		return f, span{0, f.size}
	}))
	meanSegment := ratio(float64(l.corpus.ShardSize), float64(l.corpus.segments(streamSegment)))
	r.spawn(group, like, streamers, seat+r.team.share(samplers), l.paced(ratio(float64(l.StreamRate), meanSegment), &l.streams, func(i int) (file, span) {
		return l.corpus.segment(i, l.corpus.Shards, streamSegment)
	}))
}

// paced returns the work of readers that together make rate reads a second.
func (l *readLoad) paced(rate float64, s *series, choose func(i int) (file, span)) func(*worker) error {
	start, numbers := time.Now(), l.r.dealer()
	return func(w *worker) error {
		for rate > 0 {
			i := numbers()
			due := start.Add(time.Duration(float64(i) / rate * float64(time.Second)))
			s.behind.Store(time.Since(due) > tolerableLag)
			for time.Until(due) > 0 && l.stageAt(due) != over {
				if err := pace.Sleep(w.ctx, min(time.Until(due), longestNap)); err != nil {
					return err
				}
			}
			stage := l.stageAt(due)
			if stage == over {
				break
			}
			f, part := choose(i)
			if err := w.store().read(w.ctx, f.path, f.size, part, f); err != nil {
				return err
			}
			latency := time.Since(due)
			w.meter = &s.meters[stage]
			if w.record(latency, part.length); s == &l.samples {
				w.observe(latency)
				if t := w.traceAt(due); t != nil {
					t.requests[samples].record(w.seat, latency, part.length)
				}
			}
		}
		return nil
	}
}

func (l *readLoad) report(ctx context.Context) error {
	if l.idle() {
		return nil
	}
	var spent [over]time.Duration
	for p := l.latest.Load(); p.previous != nil; p = p.previous {
		spent[p.previous.stage] += p.since.Sub(p.previous.since)
	}
	result := l.r.result
	for _, kind := range []struct {
		name string
		*series
	}{{"read", &l.samples}, {"stream", &l.streams}} {
		var p99 [over]float64
		for s, name := range stageNames {
			phase, err := l.r.report(ctx, kind.name+"s "+name, kind.meters[s].read(spent[s], 0))
			if err != nil {
				return err
			}
			p99[s] = result.figure(kind.name+"_p99_"+name+"_ms", phase.Latency.P99)
		}
		result.headline(kind.name+" p99", "%.1f ms before a checkpoint, %.1f ms during it", p99[before], p99[during])
	}
	return l.corpus.verifyListings(ctx, l.r)
}
