package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/pace"

	"golang.org/x/sync/errgroup"
)

const (
	smallFileSize = 16 << 10 // the mean, for a writer's random state and the like
	manifestName  = "manifest"
	ballastSize   = 64 << 20
)

// Train is the main job. Readers go through a corpus at a fixed rate. Meanwhile,
// in each round, all writers save a checkpoint into one directory, restore it
// through other front-ends, and an old one is deleted.
type Train struct {
	Corpus  Corpus `json:"corpus"`
	Readers int    `json:"readers"`
	// SampleRate is in files a second, and StreamRate in bytes a second.
	SampleRate float64 `json:"sample_rate"`
	StreamRate int64   `json:"stream_rate"`

	Writers    int   `json:"writers"`
	Size       int64 `json:"size"`        // of a checkpoint's shards together
	SmallFiles int   `json:"small_files"` // for each writer
	Rounds     int   `json:"rounds"`
	Retain     int   `json:"retain"` // how many checkpoints are left after a round
	// RoundsFor, if not zero, is how long after the first round another may begin.
	RoundsFor time.Duration `json:"rounds_for_ns"`
	// Interval is the time of reading alone before each checkpoint.
	Interval time.Duration `json:"interval_ns"`
	// Pause is the time between saving and restoring, in which a script can drop caches.
	Pause time.Duration `json:"pause_ns"`
	// Fill is the share of the cluster's capacity that is in use between rounds.
	Fill float64 `json:"fill"`
	// Settle, if not zero, is how long after the last round the space in use is measured.
	Settle time.Duration `json:"settle_ns"`
	// Table adds to the result where the time went. RelayTime is the length of each of the bare relay's transfers.
	Table     bool          `json:"table"`
	RelayTime time.Duration `json:"relay_time_ns"`
}

// DefaultTrain suits a small cluster.
func DefaultTrain() *Train {
	return &Train{
		Corpus: defaultCorpus(), Readers: 32, SampleRate: 200, StreamRate: 32 << 20,
		Writers: 64, Size: 1 << 30, SmallFiles: 3, Rounds: 3, Retain: 1, Interval: 2 * time.Second,
		RelayTime: 6 * time.Second,
	}
}

func (l *Train) name() string { return "train" }
func (l *Train) workers() int { return l.Writers + l.Readers }

func (l *Train) check() error {
	return cmp.Or(l.Corpus.check(),
		require(l.Writers > 0 && l.Rounds > 0 && l.Retain > 0, "--writers, --rounds and --retain must be at least 1"),
		require(l.Size >= int64(l.Writers), "--size must be at least a byte for each writer"),
		require(l.Readers >= 0 && l.SampleRate >= 0 && l.StreamRate >= 0 && l.SmallFiles >= 0, "counts and rates must not be negative"),
		require(l.RoundsFor >= 0, "--rounds-for must not be negative"),
		require(!l.Table || l.RelayTime > 0, "--relay-time must be positive"),
		require(0 <= l.Fill && l.Fill < 1, "--fill must be a share below 1, such as 0.8"))
}

func (l *Train) run(ctx context.Context, r *run) error {
	if !l.Table {
		return l.cycle(ctx, r)
	}
	observer, err := r.startObserver(ctx, l)
	defer observer.close()
	if err != nil {
		return err
	}
	if err := l.cycle(ctx, r); err != nil {
		return err
	}
	return observer.tabulate(ctx)
}

func (l *Train) cycle(ctx context.Context, r *run) error {
	var usedBefore int64
	if l.Settle > 0 && r.team.leads() {
		_, used, err := r.capacity(ctx)
		if err != nil {
			return fmt.Errorf("--settle needs NFS to learn the space in use: %w", err)
		}
		usedBefore = used
	}
	load := newReadLoad(l, r)
	if err := load.prepare(ctx); err != nil {
		return err
	}
	if err := l.fill(ctx, r); err != nil {
		return err
	}
	if err := r.team.barrier(ctx); err != nil {
		return err
	}
	// The phases so far have written the corpus and the ballast, which both stay.
	var live int64
	for _, phase := range r.result.Phases {
		live += phase.Bytes
	}
	group, groupCtx := errgroup.WithContext(ctx)
	load.start(groupCtx, group)
	group.Go(func() error {
		defer load.enter(over)
		return l.rounds(groupCtx, r, load)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	l.summarize(r.result)
	if l.Settle > 0 && r.team.leads() {
		live += int64(min(l.Retain, len(r.result.Rounds))) * r.result.Rounds[0].Bytes
		if err := l.reportSpace(ctx, r, usedBefore, live); err != nil {
			return err
		}
	}
	return load.report(ctx)
}

func (l *Train) rounds(ctx context.Context, r *run, load *readLoad) error {
	start := time.Now()
	for n, more := 1, true; more; n++ {
		if err := l.round(ctx, r, load, n); err != nil {
			return err
		}
		more = n < l.Rounds && (l.RoundsFor == 0 || time.Since(start) < l.RoundsFor)
		if err := r.team.broadcast(ctx, &more); err != nil {
			return err
		}
	}
	return nil
}

// reportSpace sets the space that the run has taken against the bytes of its files.
func (l *Train) reportSpace(ctx context.Context, r *run, usedBefore, live int64) error {
	r.show("settling", nil)
	if err := pace.Sleep(ctx, l.Settle); err != nil {
		return err
	}
	total, used, err := r.capacity(ctx)
	if err != nil {
		return err
	}
	result := r.result
	taken := float64(used - usedBefore)
	result.headline("space", "%.0f MB taken for %.0f MB of files (%.2f times); the cluster is %.0f%% full",
		result.figure("space_taken_mb", taken/1e6), result.figure("live_mb", float64(live)/1e6),
		result.figure("space_to_live", ratio(taken, float64(live))),
		100*result.figure("full_share", ratio(float64(used), float64(total))))
	return nil
}

func (l *Train) round(ctx context.Context, r *run, load *readLoad, n int) error {
	r.show("reading", nil)
	if err := load.catchUp(ctx); err != nil {
		return err
	}
	load.enter(before)
	if err := pace.Sleep(ctx, l.Interval); err != nil {
		return err
	}
	c := l.checkpoint(r, n)
	var start time.Time
	saved, err := c.save(ctx, func() {
		start = time.Now()
		load.enter(during)
		r.logf("checkpoint %d of %d started", n, l.Rounds)
	})
	if err != nil {
		return err
	}
	round := Round{Start: start.Sub(r.start).Seconds(), Bytes: saved.Bytes, Stall: time.Since(start).Seconds()}
	r.logf("checkpoint %d of %d saved in %.2f s", n, l.Rounds, round.Stall)

	load.enter(after)
	if err := pace.Sleep(ctx, l.Pause); err != nil {
		return err
	}
	restored, err := c.restore(ctx)
	if err != nil {
		return err
	}
	round.Restore = restored.Seconds
	if r.team.leads() {
		if err := c.verifyListing(ctx); err != nil {
			return err
		}
		if n > l.Retain {
			if round.Delete, err = l.checkpoint(r, n-l.Retain).remove(ctx); err != nil {
				return err
			}
		}
	}
	r.result.Rounds = append(r.result.Rounds, round)
	return r.team.barrier(ctx)
}

func (l *Train) summarize(result *Result) {
	var stalls, restores, deletes []float64
	for i, round := range result.Rounds {
		stalls, restores = append(stalls, round.Stall), append(restores, round.Restore)
		if i >= l.Retain {
			deletes = append(deletes, round.Delete)
		}
	}
	megabytes := float64(result.Rounds[0].Bytes) / 1e6
	describe := func(label, name string, seconds []float64) {
		result.headline(label, "median %.2f s, worst %.2f s (%.0f MB at %.0f MB/s)",
			result.figure(name+"_median_s", median(seconds)), result.figure(name+"_worst_s", slices.Max(seconds)),
			megabytes, result.figure(name+"_mb_per_s", ratio(megabytes, median(seconds))))
	}
	describe("checkpoint stall", "stall", stalls)
	result.headline("steadiness", "the worst stall is %.2f times the median",
		result.figure("stall_worst_to_median", ratio(slices.Max(stalls), median(stalls))))
	describe("restore", "restore", restores)
	result.reportCPU("save", result.phasesOf("save")...)
	result.reportCPU("restore", result.phasesOf("restore")...)
	if len(deletes) > 0 {
		result.headline("delete", "median %.2f s", result.figure("delete_median_s", median(deletes)))
	}
}

const (
	// maxFillPasses bounds how often the ballast is topped up.
	maxFillPasses = 6
	// fillRest lets the cluster's count of its space catch up after each pass.
	fillRest = time.Second
)

// fill writes ballast, leaving room for the checkpoints that are retained. That takes
// several passes, since some of the ballast goes into space that was in use already.
func (l *Train) fill(ctx context.Context, r *run) error {
	for pass := 0; l.Fill > 0 && pass < maxFillPasses; pass++ {
		var files int
		if r.team.leads() {
			total, used, err := r.capacity(ctx)
			if err != nil {
				return fmt.Errorf("--fill needs NFS to learn the capacity: %w", err)
			}
			files = int((int64(l.Fill*float64(total)) - used - int64(l.Retain)*l.Size) / ballastSize)
		}
		if err := r.team.broadcast(ctx, &files); err != nil || files <= 0 {
			return err
		}
		_, err := r.each(ctx, job{name: "write ballast", workers: shardWriters * r.team.size, ops: files}, func(w *worker, i int) error {
			return w.put(r.file(fmt.Sprintf("%s/ballast-%d-%d", r.root, pass, i), ballastSize))
		})
		if err != nil {
			return err
		}
		if err := pace.Sleep(ctx, fillRest); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) capacity(ctx context.Context) (total, used int64, err error) {
	if files, ok := r.fleet.clients[0].(fileStore); ok {
		return files.capacity(ctx)
	}
	s, err := r.otherStore(ctx, NFS, r.policy())
	if err != nil {
		return 0, 0, err
	}
	defer s.Close()
	return s.(fileStore).capacity(ctx)
}

// A checkpoint is one directory: a shard and some small files from each writer,
// and a manifest that appears once they are all durable.
type checkpoint struct {
	*Train
	r      *run
	number int
	dir    string
	scale  float64 // makes the uneven shards add up to Size
}

func (l *Train) checkpoint(r *run, number int) checkpoint {
	var total int64
	for rank := range l.Writers {
		total += uneven(l.Size, rank)
	}
	return checkpoint{l, r, number, fmt.Sprintf("%s/checkpoint-%04d", r.root, number), float64(l.Size) / float64(total)}
}

func (c checkpoint) files(rank int) []file {
	shardSize := int64(float64(uneven(c.Size, rank)) * c.scale)
	files := []file{c.r.file(fmt.Sprintf("%s/rank%05d.shard", c.dir, rank), shardSize)}
	for i := range c.SmallFiles {
		files = append(files, c.r.file(fmt.Sprintf("%s/rank%05d.state%d", c.dir, rank, i), uneven(smallFileSize, rank*c.SmallFiles+i)))
	}
	return files
}

func (c checkpoint) manifest() file {
	const bytesPerWriter = 32
	return c.r.file(c.dir+"/"+manifestName, bytesPerWriter*int64(c.Writers))
}

func (c checkpoint) job(step string) job {
	j := job{name: fmt.Sprintf("%s %d", step, c.number), workers: c.Writers, ops: c.Writers * (1 + c.SmallFiles)}
	if c.Table {
		j.trace = &trace{name: j.name, isRestore: step == "restore"}
	}
	return j
}

// save calls started just before the first create. It returns, on every
// machine, once the manifest is in place.
func (c checkpoint) save(ctx context.Context, started func()) (Phase, error) {
	j := c.job("save")
	defer j.trace.end()
	j.started = func() error {
		started()
		return c.r.team.store.mkdir(ctx, c.dir)
	}
	phase, err := c.r.phase(ctx, j, func(w *worker) error {
		for _, f := range c.files(w.rank) {
			if err := w.put(f); err != nil {
				return err
			}
		}
		return nil
	})
	if manifest := c.manifest(); err == nil && c.r.team.leads() {
		err = c.r.team.store.publish(ctx, manifest.path, manifest.data())
	}
	if err != nil {
		return phase, err
	}
	return phase, c.r.team.broadcast(ctx, new(bool))
}

func (c checkpoint) restore(ctx context.Context) (Phase, error) {
	j := c.job("restore")
	defer j.trace.end()
	return c.r.phase(ctx, j, func(w *worker) error {
		if err := w.verify(w.twin(), c.manifest()); err != nil {
			return err
		}
		for _, f := range c.files(w.rank) {
			if err := w.bulk(f.size, func() error { return w.verify(w.twin(), f) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c checkpoint) verifyListing(ctx context.Context) error {
	want := checklist{manifestName: c.manifest().size}
	for rank := range c.Writers {
		for _, f := range c.files(rank) {
			_, name := splitPath(f.path)
			want[name] = f.size
		}
	}
	w := c.r.alone(ctx)
	return w.verifyListing(w.twin(), c.dir, want)
}

func (c checkpoint) remove(ctx context.Context) (seconds float64, err error) {
	c.r.show(c.job("delete").name, nil)
	start := time.Now()
	if err := c.r.removeTree(ctx, c.dir); err != nil {
		return 0, err
	}
	return time.Since(start).Seconds(), c.r.alone(ctx).verifyGone(c.dir)
}
