package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"shoal/internal/failover"
)

// The kinds of Creates.
const (
	ByRank     = "rank"       // names start with the writer's rank
	Increasing = "increasing" // names start with the time, so that each is the last so far
	Renamed    = "rename"     // files are written, then renamed into place; over S3, PUT
)

// The spreads of Creates.
const (
	OneDir   = "one"
	ManyDirs = "many" // a directory for each writer
)

const minRenamedSize = 1 << 10

// Creates storms a new directory with files, lists it, and deletes them again.
// It does that for each kind, in one directory and in many.
type Creates struct {
	Kinds   []string `json:"kinds"`
	Spreads []string `json:"spreads"`
	Writers int      `json:"writers"`
	// Each storm makes Files files or, if that is zero, lasts for Duration.
	Files    int           `json:"files"`
	Duration time.Duration `json:"duration_ns"`
	FileSize int64         `json:"file_size"`
}

// DefaultCreates has as many writers as a full-size checkpoint.
func DefaultCreates() *Creates {
	return &Creates{Kinds: []string{ByRank, Increasing, Renamed}, Spreads: []string{OneDir, ManyDirs}, Writers: 2000, Duration: 1500 * time.Millisecond}
}

func (l *Creates) name() string { return "creates" }
func (l *Creates) workers() int { return l.Writers }

func (l *Creates) check() error {
	return cmp.Or(oneOf("--kinds", l.Kinds, ByRank, Increasing, Renamed), oneOf("--spreads", l.Spreads, OneDir, ManyDirs),
		require(l.Writers > 0 && l.Duration > 0, "--writers and --duration must be positive"),
		require(l.Files >= 0 && l.FileSize >= 0, "--files and --file-size must not be negative"))
}

func (l *Creates) run(ctx context.Context, r *run) error {
	listers := map[string]store{r.options.Protocol: r.alone(ctx).twin()}
	if r.team.leads() {
		if protocol, s := r.secondProtocol(ctx); s != nil {
			defer s.Close()
			listers[protocol] = s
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

// summarize reports one rate for each spread.
func (l *Creates) summarize(result *Result, kind, what string, rates []float64) {
	var phrases []string
	bySpread := make(map[string]float64)
	for i, spread := range l.Spreads {
		bySpread[spread] = result.figure(kind+"_"+spread+"_"+what+"_per_s", rates[i])
		phrases = append(phrases, fmt.Sprintf("%.0f/s in %s", rates[i], map[string]string{OneDir: "one directory", ManyDirs: "many"}[spread]))
	}
	line := strings.Join(phrases, ", ")
	if len(bySpread) == 2 {
		line += fmt.Sprintf(" (%.0f%%)", 100*result.figure(kind+"_"+what+"_share", ratio(bySpread[OneDir], bySpread[ManyDirs])))
	}
	result.headline(what+", "+kind, "%s", line)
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
	return job{name: fmt.Sprintf("%s, %s: %s", s.kind, s.spread, step), workers: s.Writers}
}

func (s *storm) dirOf(rank int) string {
	if s.spread == OneDir {
		return s.dir
	}
	return fmt.Sprintf("%s/%05d", s.dir, rank)
}

func (s *storm) run(ctx context.Context, listers map[string]store) (created, deleted Phase, err error) {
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
	return created, deleted, s.removeDirs(ctx)
}

func (s *storm) makeDirs(ctx context.Context) error {
	if err := s.r.fleet.clients[0].mkdir(ctx, s.dir); err != nil || s.spread == OneDir {
		return err
	}
	j := s.job("make directories")
	j.unlisted = true
	_, err := s.r.phase(ctx, j, func(w *worker) error { return w.store().mkdir(w.ctx, s.dirOf(w.rank)) })
	return err
}

func (s *storm) create(w *worker) error {
	dir, quota := s.dirOf(w.rank), (s.Files+s.Writers-1-w.rank)/s.Writers
	create := store.put
	if s.kind == Renamed {
		create = store.publish
	}
	for i := 0; i < quota || s.Files == 0 && w.inTime(); i++ {
		name := fmt.Sprintf("rank%05d-%07d", w.rank, i)
		if s.kind == Increasing {
			name = fmt.Sprintf("%d-%d-%d", time.Now().UnixMicro(), w.rank, i)
		}
		f := w.file(dir+"/"+name, s.size)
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
		dir := s.dirOf(w.rank)
		for _, name := range s.names[w.rank] {
			if err := w.small(bytes, func() error { return do(w, dir+"/"+name) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *storm) checklist(names ...[]string) checklist {
	want := make(checklist)
	for _, some := range names {
		for _, name := range some {
			want[name] = s.size
		}
	}
	return want
}

// verifyListings has each writer list its own directory. A shared one is listed
// by the leader, over every protocol that shows it.
func (s *storm) verifyListings(ctx context.Context, listers map[string]store) error {
	r := s.r
	if s.spread == ManyDirs {
		_, err := r.phase(ctx, s.job("list"), func(w *worker) error {
			return w.verifyListing(w.twin(), s.dirOf(w.rank), s.checklist(s.names[w.rank]))
		})
		return err
	}
	machines, err := gather(ctx, r.team, s.names)
	if err != nil || !r.team.leads() {
		return err
	}
	want := make(checklist)
	for _, names := range machines {
		maps.Copy(want, s.checklist(names...))
	}
	for _, protocol := range []string{NFS, S3} {
		if listers[protocol] == nil {
			continue
		}
		name := s.job("list " + strings.ToUpper(protocol)).name
		r.show(name, nil)
		w, start := r.alone(ctx), time.Now()
		if err := w.verifyListing(listers[protocol], s.dir, maps.Clone(want)); err != nil {
			return err
		}
		phase := merge(name, []reading{w.meter.read(time.Since(start), 0)})
		r.result.Phases = append(r.result.Phases, phase)
		r.result.figure(s.kind+"_"+protocol+"_page_ms", phase.Latency.P50)
	}
	return nil
}

// removeDirs checks that the deletes left nothing.
func (s *storm) removeDirs(ctx context.Context) error {
	j := s.job("remove directories")
	j.unlisted = true
	_, err := s.r.phase(ctx, j, func(w *worker) error {
		if s.spread == OneDir && w.rank > 0 {
			return nil
		}
		if err := w.verifyGone(s.dirOf(w.rank)); err != nil {
			return err
		}
		return w.store().rmdir(w.ctx, s.dirOf(w.rank))
	})
	return err
}
