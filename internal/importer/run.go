package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"shoal/internal/fs"
)

// Options may all be left out.
type Options struct {
	// Part is by default the whole.
	Part Part
	// Verify reads every file back, and compares it with the source.
	Verify bool
	// Report is told of each entry that is left out, or that loses its ACL. Calls do not overlap.
	Report func(path string, problem error)
	// Progress, if not nil, is kept up to date.
	Progress *Progress
}

// Counts say what an import has done. A file is anything but a directory, and counts once for each name.
type Counts struct {
	Files     int64 `json:"files"`
	Bytes     int64 `json:"bytes"`
	Unchanged int64 `json:"unchanged"`
	Verified  int64 `json:"verified_bytes"`
	Problems  int64 `json:"problems"`
	LostACLs  int64 `json:"lost_acls"`
}

// Progress may be read while an import runs.
type Progress struct {
	mu     sync.Mutex
	counts Counts
}

// Counts returns those so far.
func (p *Progress) Counts() Counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.counts
}

func (p *Progress) note(change func(*Counts)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.counts)
}

// ErrIncomplete ends an import that has done all that it could, and has reported the rest.
var ErrIncomplete = errors.New("the import is incomplete")

// ErrNoFeature is for a cluster that an earlier release has made.
var ErrNoFeature = errors.New("this cluster cannot take an import until 'shoal upgrade' has been run")

// A task weighs what its file has, within these bounds. That allows 1,024 small files at once, which
// share their swaps and fill tall stripes, or 8 large ones.
const minWeight, maxWeight, totalWeight = 256 << 10, 32 << 20, 256 << 20

// A run is one import. Its walk begins tasks in order, and a task waits only for directories whose tasks were begun before.
type run struct {
	Options
	ctx     context.Context
	fail    context.CancelCauseFunc
	files   *fs.FS
	builder *fs.Builder
	origin  string
	room    *semaphore.Weighted
	workers sync.WaitGroup
	// idle leads to the workers that have no task. They are kept, since a new one has to grow its stack.
	idle chan weighedTask

	// Only the walk uses these.
	open  []*directory // from the top down to the last entry
	links heldLinks
}

// Run imports a source to a clean, absolute path, whose parent must exist.
func Run(ctx context.Context, files *fs.FS, source Source, to string, o Options) (Counts, error) {
	o.Part, o.Progress = cmp.Or(o.Part, Part{Number: 1, Of: 1}), cmp.Or(o.Progress, new(Progress))
	if !files.MayImport() {
		return Counts{}, ErrNoFeature
	}
	if to == "/" {
		return Counts{}, errors.New("give a directory below the root")
	}
	parent, err := files.Find(ctx, fs.Caller{}, path.Dir(to))
	if err = cmp.Or(err, checkName(path.Base(to))); err != nil {
		return Counts{}, err
	}
	if parent.Kind != fs.Directory {
		return Counts{}, fs.ErrNotDir
	}
	r := &run{Options: o, files: files, origin: source.origin(), room: semaphore.NewWeighted(totalWeight), idle: make(chan weighedTask)}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	if r.builder, err = files.NewBuilder(r.ctx); err != nil {
		return Counts{}, err
	}
	defer r.builder.Close()
	o.Part.lanes = r.builder

	err = source.walk(r.ctx, o.Part, func(e *entry) error {
		if e.path == "" && e.refusal == nil {
			r.enter(existing(parent.Ino), path.Base(to), e)
		} else {
			r.visit(e)
		}
		return context.Cause(r.ctx)
	})
	if err != nil {
		r.fail(err)
	}
	r.flushLinks()
	r.leaveAllBut(0)
	close(r.idle)
	r.workers.Wait()
	counts := r.Progress.Counts()
	if r.ctx.Err() == nil && counts.Problems > 0 {
		return counts, ErrIncomplete
	}
	return counts, context.Cause(r.ctx)
}

func (r *run) visit(e *entry) {
	if e.refusal != nil {
		r.settle(e, refusal{e.refusal})
		return
	}
	above, name := path.Split(e.path)
	r.leaveAllBut(1 + strings.Count(above, "/"))
	dir := r.open[len(r.open)-1]
	switch {
	case e.Kind == fs.Directory:
		r.enter(dir, name, e)
	case e.names > 1:
		r.holdLink(dir.nameFor(e, name))
	default:
		r.beginFile([]fileName{dir.nameFor(e, name)})
	}
}

// begin waits for room, and then runs a task beside the walk. Once the import has failed it does nothing.
func (r *run) begin(size int64, task func()) {
	weight := min(max(size, minWeight), maxWeight)
	if r.room.Acquire(r.ctx, weight) != nil {
		return
	}
	next := weighedTask{task, weight}
	select {
	case r.idle <- next:
	default:
		r.workers.Go(func() {
			for isOpen := true; isOpen; next, isOpen = <-r.idle {
				next.do()
				r.room.Release(next.weight)
			}
		})
	}
}

type weighedTask struct {
	do     func()
	weight int64
}

// settle reports an entry's failure, or ends the import if the next entry would fail too.
func (r *run) settle(e *entry, err error) {
	_, isOfEntry := errors.AsType[refusal](err)
	for _, expected := range []error{fs.ErrStale, fs.ErrTooLarge, fs.ErrXattrsFull, fs.ErrTooManyLinks, fs.ErrCrossProject} {
		isOfEntry = isOfEntry || errors.Is(err, expected)
	}
	switch {
	case err == nil || r.ctx.Err() != nil:
	case e.path == "":
		r.fail(err)
	case !isOfEntry:
		r.fail(fmt.Errorf("%q: %w", e.path, err))
	default:
		r.Progress.note(func(c *Counts) {
			c.Problems++
			r.report(e, err)
		})
	}
}

var errLostACL = errors.New("imported without its ACL, so its group has what the ACL's mask allowed")

func (r *run) noteLostACL(e *entry) {
	if e.losesACL {
		r.Progress.note(func(c *Counts) {
			c.LostACLs++
			r.report(e, errLostACL)
		})
	}
}

func (r *run) report(e *entry, problem error) {
	if r.Report != nil {
		r.Report(e.path, problem)
	}
}

// checkName refuses what cannot be a name, or would hide something of Shoal's.
func checkName(name string) error {
	switch {
	case name == "" || name == "." || name == "..":
		return fmt.Errorf("cannot be a path, since it has the name %q", name)
	case len(name) > fs.MaxName || strings.ContainsRune(name, 0):
		return fmt.Errorf("cannot be a path, since a name has a zero byte, or over %d bytes", fs.MaxName)
	case name == fs.SnapshotsName || name == fs.DropBoxName || strings.HasPrefix(name, scratchPrefix):
		return fmt.Errorf("the name %q is reserved", name)
	}
	return nil
}
