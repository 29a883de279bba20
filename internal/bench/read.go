package bench

import (
	"cmp"
	"context"
	"time"
)

// The patterns of Read.
const (
	Samples = "samples" // small files, in shuffled epochs
	Shards  = "shards"  // large files, streamed
	Shared  = "shared"  // one large file, streamed by every reader
)

// readSegment is how much of a shard one operation of Read covers.
const readSegment = 16 << 20

// Read reads a corpus as fast as it can.
type Read struct {
	Corpus   Corpus        `json:"corpus"`
	Patterns []string      `json:"patterns"`
	Readers  int           `json:"readers"`
	Duration time.Duration `json:"duration_ns"` // of each pattern
	// Once reads everything one time, however long that takes, so that a cache
	// that was cold never helps.
	Once bool `json:"once"`
}

// DefaultRead suits a small cluster.
func DefaultRead() *Read {
	return &Read{Corpus: defaultCorpus(), Patterns: []string{Samples, Shards, Shared}, Readers: 64, Duration: 5 * time.Second}
}

func (l *Read) name() string { return "read" }
func (l *Read) workers() int { return l.Readers }

func (l *Read) check() error {
	return cmp.Or(l.Corpus.check(), oneOf("--patterns", l.Patterns, Samples, Shards, Shared),
		require(l.Readers > 0 && l.Duration > 0, "--readers and --duration must be positive"))
}

func (l *Read) run(ctx context.Context, r *run) error {
	c, err := r.prepare(ctx, &l.Corpus, l.Readers)
	if err != nil {
		return err
	}
	for _, pattern := range l.Patterns {
		sharedSince, fetchedSince := r.nodes.count(ctx, sharedMetric), r.nodes.count(ctx, fetchedMetric)
		phase, err := l.measure(ctx, r, c, pattern)
		if err != nil {
			return err
		}
		r.result.headline(pattern, "%.0f MB/s, %.0f reads/s, p99 %.1f ms", r.result.figure(pattern+"_mb_per_s", phase.MBPerSecond),
			phase.OpsPerSecond, r.result.figure(pattern+"_p99_ms", phase.Latency.P99))
		r.result.reportCPU(pattern, phase)
		if shared := sharedSince(); shared > 0 {
			share := r.result.figure(pattern+"_from_memory", ratio(float64(shared), float64(shared+fetchedSince())))
			r.result.headline(pattern+" bytes", "%.0f%% came from the front-ends' memory", 100*share)
		}
	}
	return c.verifyListings(ctx, r)
}

func (l *Read) measure(ctx context.Context, r *run, c *corpus, pattern string) (Phase, error) {
	plan := func(once int) job {
		if l.Once {
			return job{name: "read " + pattern, workers: l.Readers, ops: once}
		}
		return job{name: "read " + pattern, workers: l.Readers, duration: l.Duration}
	}
	stream := func(w *worker, i, shards int) error {
		f, part := c.segment(i, shards, readSegment)
		return w.bulk(part.length, func() error { return w.store().read(w.ctx, f.path, f.size, part, f) })
	}
	switch segments := c.segments(readSegment); {
	case pattern == Samples:
		return r.each(ctx, plan(c.Files), func(w *worker, i int) error {
			f := c.sample(i)
			return w.small(f.size, func() error { return w.verify(w.store(), f) })
		})
	case c.Shards == 0:
		return Phase{}, errNoShards
	case pattern == Shards:
		return r.each(ctx, plan(c.Shards*segments), func(w *worker, i int) error { return stream(w, i, c.Shards) })
	default:
		return r.phase(ctx, plan(l.Readers*segments), func(w *worker) error {
			for i := 0; l.Once && i < segments || w.inTime(); i++ {
				if err := stream(w, i, 1); err != nil {
					return err
				}
			}
			return nil
		})
	}
}
