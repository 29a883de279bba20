package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Metadata looks up files whose popularity follows Zipf's law, with no cache in
// the client. Its writes take turns: touch the file, create an empty one beside
// it, delete that again.
type Metadata struct {
	Corpus   Corpus        `json:"corpus"`
	Workers  int           `json:"workers"`
	Duration time.Duration `json:"duration_ns"`
	// Zipf is the exponent: the k'th file is chosen in proportion to 1/k^Zipf.
	Zipf float64 `json:"zipf"`
	// Writes is the share of operations that change something.
	Writes float64 `json:"writes"`
	// Baseline first measures lookups alone, for as long as the mix.
	Baseline bool `json:"baseline"`
}

// DefaultMetadata suits a small cluster.
func DefaultMetadata() *Metadata {
	return &Metadata{Corpus: Corpus{Files: 20_000, FileSize: 32}, Workers: 256, Duration: 10 * time.Second, Zipf: 0.99, Writes: 0.05}
}

func (l *Metadata) name() string { return "metadata" }
func (l *Metadata) workers() int { return l.Workers }

func (l *Metadata) check() error {
	return cmp.Or(l.Corpus.check(),
		require(l.Workers > 0 && l.Duration > 0, "--workers and --duration must be positive"),
		require(l.Zipf >= 0, "--zipf must not be negative"),
		require(0 <= l.Writes && l.Writes <= 1, "--writes must be between 0 and 1"))
}

func (l *Metadata) run(ctx context.Context, r *run) error {
	c, err := r.prepare(ctx, &l.Corpus, l.Workers)
	if err != nil {
		return err
	}
	var alone Phase
	if l.Baseline {
		readOnly := *l
		readOnly.Writes = 0
		lookups := new(meter)
		alone, err = r.phase(ctx, job{name: "lookups alone", workers: l.Workers, duration: l.Duration}, func(w *worker) error {
			return readOnly.work(w, c, lookups, nil)
		})
		if err != nil {
			return err
		}
	}
	lookups, writes := new(meter), new(meter)
	mix, err := r.phase(ctx, job{name: "mix", workers: l.Workers, duration: l.Duration, costAs: "op"}, func(w *worker) error {
		return l.work(w, c, lookups, writes)
	})
	if err != nil {
		return err
	}
	elapsed := time.Duration(mix.Seconds * float64(time.Second))
	lookupPhase, err := r.report(ctx, "  lookups", lookups.read(elapsed, 0))
	if err != nil {
		return err
	}
	writePhase, err := r.report(ctx, "  writes", writes.read(elapsed, 0))
	if err != nil {
		return err
	}
	result := r.result
	result.headline("metadata", "%.0f ops/s over %d files", result.figure("ops_per_s", mix.OpsPerSecond), c.Files)
	if l.Baseline {
		result.headline("lookups alone", "%.0f ops/s; the mix reaches %.0f%% of that",
			result.figure("lookups_alone_per_s", alone.OpsPerSecond),
			100*result.figure("mix_share", ratio(mix.OpsPerSecond, alone.OpsPerSecond)))
	}
	result.headline("p99", "%.2f ms for lookups, %.2f ms for writes",
		result.figure("lookup_p99_ms", lookupPhase.Latency.P99), result.figure("write_p99_ms", writePhase.Latency.P99))
	return c.verifyListings(ctx, r)
}

func (l *Metadata) work(w *worker, c *corpus, lookups, writes *meter) error {
	var written int
	var extra string // the file that this worker has created and not yet deleted
	write := func(f file) error {
		switch written++; written % 3 {
		case 1:
			return w.store().touch(w.ctx, f.path, f.data())
		case 2:
			extra = fmt.Sprintf("%s.%s-%d-%d", f.path, w.options.RunID, w.rank, written)
			return w.store().put(w.ctx, extra, w.file(extra, 0).data())
		default:
			defer func() { extra = "" }()
			return w.store().remove(w.ctx, extra)
		}
	}
	lookup := func(f file) error {
		size, err := w.store().stat(w.ctx, f.path)
		return cmp.Or(err, failed("look up", f.path, checkSize(size, f.size)))
	}
	for w.inTime() {
		f := c.small(shuffled(zipf(rand.Float64(), c.Files, l.Zipf), c.Files, 0))
		operation, kind := lookup, lookups
		if rand.Float64() < l.Writes {
			operation, kind = write, writes
		}
		start := time.Now()
		if err := w.small(0, func() error { return operation(f) }); err != nil {
			return err
		}
		kind.record(w.seat, time.Since(start), 0)
	}
	if extra != "" {
		return w.store().remove(w.ctx, extra)
	}
	return nil
}

// zipf maps a uniform u in [0, 1) to a rank in [0, n). It inverts the integral
// of 1/x^exponent, which needs no table and, unlike rand.Zipf, allows the usual
// exponents just below 1.
func zipf(u float64, n int, exponent float64) int {
	low, high := 0.5, float64(n)+0.5
	x := low * math.Pow(high/low, u)
	if rise := 1 - exponent; rise != 0 {
		x = math.Pow((1-u)*math.Pow(low, rise)+u*math.Pow(high, rise), 1/rise)
	}
	return min(max(int(x-low), 0), n-1)
}
