package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"shoal/internal/failover"
)

// The kinds of Creates.
const (
	ByRank     = "rank"       // names start with the writer's rank
	Increasing = "increasing" // names start with the time, so that each is the last so far
	Random     = "random"     // names start with a random number
	Renamed    = "rename"     // files are written, then renamed into place; over S3, PUT
)

// The spreads of Creates.
const (
	OneDir     = "one"
	SharedDirs = "shared" // several directories, each of which all writers use
	ManyDirs   = "many"   // a directory for each writer
)

const minRenamedSize = 1 << 10

// Creates storms a new directory with files, lists it, and deletes them again.
// It does that for each kind, at each spread.
type Creates struct {
	Kinds   []string `json:"kinds"`
	Spreads []string `json:"spreads"`
	Writers int      `json:"writers"`
	// Dirs is how many directories the spread SharedDirs has.
	Dirs int `json:"dirs"`
	// Each storm makes Files files or, if that is zero, lasts for Duration.
	Files    int           `json:"files"`
	Duration time.Duration `json:"duration_ns"`
	FileSize int64         `json:"file_size"`
}

// DefaultCreates has as many writers as a full-size checkpoint.
func DefaultCreates() *Creates {
	return &Creates{Kinds: []string{ByRank, Increasing, Renamed}, Spreads: []string{OneDir, ManyDirs}, Writers: 2000, Dirs: 128, Duration: 1500 * time.Millisecond}
}

func (l *Creates) name() string { return "creates" }
func (l *Creates) workers() int { return l.Writers }

func (l *Creates) check() error {
	return cmp.Or(
		oneOf("--kinds", l.Kinds, ByRank, Increasing, Random, Renamed),
		oneOf("--spreads", l.Spreads, OneDir, SharedDirs, ManyDirs),
		require(l.Dirs > 0 || !slices.Contains(l.Spreads, SharedDirs), "--dirs must be positive"),
		require(l.Writers > 0 && l.Duration > 0, "--writers and --duration must be positive"),
		require(l.Files >= 0 && l.FileSize >= 0, "--files and --file-size must not be negative"))
}

func (l *Creates) run(ctx context.Context, r *run) error {
	listers := []lister{{r.options.Protocol, r.alone(ctx).twin()}}
	if r.team.leads() && r.options.Protocol != POSIX {
		if protocol, s := r.secondProtocol(ctx); s != nil {
			defer s.Close()
			listers = append(listers, lister{protocol, s})
		}
	}
	for _, kind := range l.Kinds {
		var creates, deletes []float64
		for _, spread := range l.Spreads {
			s := l.storm(r, kind, spread)
			created, deleted, err := s.run(ctx, listers)
			if err != nil {
				return err
			}
			creates, deletes = append(creates, created.OpsPerSecond), append(deletes, deleted.OpsPerSecond)
		}
		l.summarize(r.result, kind, "creates", creates)
		if !r.options.Keep {
			l.summarize(r.result, kind, "deletes", deletes)
		}
	}
	return nil
}

// summarize reports one rate for each spread, and what share that is of the rate
// with a directory for each writer.
func (l *Creates) summarize(result *Result, kind, what string, rates []float64) {
	places := map[string]string{OneDir: "one directory", SharedDirs: fmt.Sprintf("%d shared", l.Dirs), ManyDirs: "one each"}
	shareNames := map[string]string{OneDir: kind + "_" + what + "_share", SharedDirs: kind + "_shared_" + what + "_share"}
	many := slices.Index(l.Spreads, ManyDirs)
	var phrases []string
	for i, spread := range l.Spreads {
		result.figure(kind+"_"+spread+"_"+what+"_per_s", rates[i])
		phrase := fmt.Sprintf("%.0f/s in %s", rates[i], places[spread])
		if many >= 0 && spread != ManyDirs {
			share := result.figure(shareNames[spread], ratio(rates[i], rates[many]))
			phrase += fmt.Sprintf(" (%.0f%%)", 100*share)
		}
		phrases = append(phrases, phrase)
	}
	result.headline(what+", "+kind, "%s", strings.Join(phrases, ", "))
}

// A lister lists directories over one protocol.
type lister struct {
	protocol string
	store    store
}

// secondProtocol returns a store for the protocol that is not under test, if
// that shows the same files. Not every server has one namespace.
func (r *run) secondProtocol(ctx context.Context) (string, store) {
	protocol := map[string]string{NFS: S3, S3: NFS}[r.options.Protocol]
	brief := failover.Policy{Timeout: r.options.Timeout, Patience: time.Second}
	s, err := r.otherStore(ctx, protocol, brief)
	if err == nil {
		_, err = s.stat(ctx, r.mark())
		s.Close()
	}
	if err == nil {
		s, err = r.otherStore(ctx, protocol, r.policy())
	}
	if err != nil {
		r.logf("not listing over %s, which does not show this run's files", strings.ToUpper(protocol))
		return "", nil
	}
	return protocol, s
}

// A storm is one kind of create at one spread.
type storm struct {
	*Creates
	r            *run
	kind, spread string
	dir          string
	size         int64
	names        [][]string // by rank; only this machine's
}

func (l *Creates) storm(r *run, kind, spread string) *storm {
	s := &storm{Creates: l, r: r, kind: kind, spread: spread, dir: r.root + "/" + kind + "-" + spread, size: l.FileSize}
	if s.names = make([][]string, l.Writers); kind == Renamed {
		s.size = max(s.size, minRenamedSize)
	}
	return s
}

func (s *storm) job(step string) job {
	j := job{name: fmt.Sprintf("%s, %s: %s", s.kind, s.spread, step), workers: s.Writers}
	if step == "create" || step == "delete" {
		j.costAs = s.kind + "_" + s.spread + "_" + step
	}
	return j
}

// dirs is how many directories the storm fills.
func (s *storm) dirs() int {
	switch s.spread {
	case OneDir:
		return 1
	case SharedDirs:
		return s.Dirs
	}
	return s.Writers
}

func (s *storm) dirPath(number int) string {
	if s.spread == OneDir {
		return s.dir
	}
	return fmt.Sprintf("%s/%05d", s.dir, number)
}

// dirOf returns the number of the directory that gets a writer's i'th file.
func (s *storm) dirOf(rank, i int) int {
	if s.spread == SharedDirs {
		// Taking them in turn would let the writers of a front-end move in step.
		return int(mix(uint64(rank)<<32|uint64(i)) % uint64(s.Dirs))
	}
	return rank % s.dirs()
}

func (s *storm) path(rank, i int, name string) string {
	return s.dirPath(s.dirOf(rank, i)) + "/" + name
}

func (s *storm) name(rank, i int) string {
	switch s.kind {
	case Increasing:
		return fmt.Sprintf("%d-%d-%d", time.Now().UnixMicro(), rank, i)
	case Random:
		return fmt.Sprintf("%016x-%d-%d", rand.Uint64(), rank, i)
	}
	return fmt.Sprintf("rank%05d-%07d", rank, i)
}

func (s *storm) run(ctx context.Context, listers []lister) (created, deleted Phase, err error) {
	if err = s.makeDirs(ctx); err != nil {
		return
	}
	creating := s.job("create")
	creating.ops, creating.duration = s.Files, s.Duration
	if created, err = s.r.phase(ctx, creating, s.create); err != nil {
		return
	}
	if err = s.verifyListings(ctx, listers); err != nil {
		return
	}
	if s.size > 0 {
		_, err = s.eachFile(ctx, "read back", s.size, func(w *worker, path string) error { return w.verify(w.twin(), w.file(path, s.size)) })
	}
	if err != nil || s.r.options.Keep {
		return
	}
	deleted, err = s.eachFile(ctx, "delete", 0, func(w *worker, path string) error { return w.store().remove(w.ctx, path) })
	if err != nil {
		return
	}
	if s.spread == OneDir && s.r.team.leads() {
		if err = s.timeListings(ctx, listers, "list_emptied", checklist{}); err != nil {
			return
		}
	}
	return created, deleted, s.removeDirs(ctx)
}

func (s *storm) makeDirs(ctx context.Context) error {
	if err := s.r.fleet.clients[0].mkdir(ctx, s.dir); err != nil || s.spread == OneDir {
		return err
	}
	return s.eachDir(ctx, "make directories", func(w *worker, dir string) error { return w.store().mkdir(w.ctx, dir) })
}

// eachDir shares the directories out among the writers, in a phase that is not reported.
func (s *storm) eachDir(ctx context.Context, step string, do func(w *worker, dir string) error) error {
	j := s.job(step)
	j.ops = s.dirs()
	j.unlisted = true
	_, err := s.r.each(ctx, j, func(w *worker, number int) error { return do(w, s.dirPath(number)) })
	return err
}

func (s *storm) create(w *worker) error {
	quota := (s.Files + s.Writers - 1 - w.rank) / s.Writers
	create := store.put
	if s.kind == Renamed {
		create = store.publish
	}
	for i := 0; i < quota || s.Files == 0 && w.inTime(); i++ {
		name := s.name(w.rank, i)
		f := w.file(s.path(w.rank, i, name), s.size)
		if err := w.small(f.size, func() error { return create(w.store(), w.ctx, f.path, f.data()) }); err != nil {
			return err
		}
		s.names[w.rank] = append(s.names[w.rank], name)
	}
	return nil
}

// eachFile has every writer go through its files.
func (s *storm) eachFile(ctx context.Context, step string, bytes int64, do func(w *worker, path string) error) (Phase, error) {
	j := s.job(step)
	for _, names := range s.names {
		j.ops += len(names) * s.r.team.size
	}
	return s.r.phase(ctx, j, func(w *worker) error {
		for i, name := range s.names[w.rank] {
			if err := w.small(bytes, func() error { return do(w, s.path(w.rank, i, name)) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// checklists returns what each directory should hold, given the names that each
// of some machines has created.
func (s *storm) checklists(machines ...[][]string) []checklist {
	want := make([]checklist, s.dirs())
	for number := range want {
		want[number] = make(checklist)
	}
	for _, ranks := range machines {
		for rank, names := range ranks {
			for i, name := range names {
				want[s.dirOf(rank, i)][name] = s.size
			}
		}
	}
	return want
}

// verifyListings has each writer list its own directory. The leader lists those
// that writers share.
func (s *storm) verifyListings(ctx context.Context, listers []lister) error {
	r := s.r
	if s.spread == ManyDirs {
		want := s.checklists(s.names)
		_, err := r.phase(ctx, s.job("list"), func(w *worker) error {
			return w.verifyListing(w.twin(), s.dirPath(w.rank), want[w.rank])
		})
		return err
	}
	machines, err := gather(ctx, r.team, s.names)
	if err != nil || !r.team.leads() {
		return err
	}
	want := s.checklists(machines...)
	if s.spread == OneDir {
		return s.timeListings(ctx, listers, "list", want[0])
	}
	r.show(s.job("list").name, nil)
	return inFlight(ctx, len(want), cleaners, func(ctx context.Context, number int) error {
		w := r.alone(ctx)
		w.seat = number
		return w.verifyListing(w.twin(), s.dirPath(number), want[number])
	})
}

// timeListings lists the one directory over every protocol that shows it. The
// protocol under test goes first, since a listing may leave the next less to do.
func (s *storm) timeListings(ctx context.Context, listers []lister, step string, want checklist) error {
	r := s.r
	var phrases []string
	words := strings.ReplaceAll(step, "_", " ")
	for _, l := range listers {
		protocol := strings.ToUpper(l.protocol)
		name := s.job(words + " " + protocol).name
		r.show(name, nil)
		w := r.alone(ctx)
		start := time.Now()
		err := w.verifyListing(l.store, s.dir, maps.Clone(want))
		// A directory that S3 keys implied has gone with the last of them.
		pruned := len(want) == 0 && errors.Is(err, errMissing)
		if err != nil && !pruned {
			return err
		}
		phase := merge(name, []reading{w.meter.read(time.Since(start), 0)})
		r.result.Phases = append(r.result.Phases, phase)

		prefix := s.kind + "_" + l.protocol + "_"
		r.result.figure(prefix+step+"_s", phase.Seconds)
		if len(want) > 0 {
			r.result.figure(prefix+"page_ms", phase.Latency.P50)
		}
		phrases = append(phrases, fmt.Sprintf("%.2f s over %s", phase.Seconds, protocol))
	}
	r.result.headline(words+", "+s.kind, "%d names: %s", len(want), strings.Join(phrases, ", "))
	return nil
}

// removeDirs checks that the deletes left nothing.
func (s *storm) removeDirs(ctx context.Context) error {
	return s.eachDir(ctx, "remove directories", func(w *worker, dir string) error {
		if err := w.verifyGone(dir); err != nil {
			return err
		}
		return w.store().rmdir(w.ctx, dir)
	})
}
