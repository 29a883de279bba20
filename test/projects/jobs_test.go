package projects

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/job"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A bigLab has a tree at /p/t that takes several seconds to walk, since its round trips are long. a and b do upkeep, and tool does none.
type bigLab struct {
	*lab
	tool  user
	files int
	want  contents
}

func playBig(t *testing.T, seed uint64, script func(*bigLab)) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Seed: seed, Enclosures: 3, DriveSize: 1 << 30, Latency: 10 * time.Millisecond}, func(w *stack.World) {
		l := &bigLab{lab: &lab{w, user{w.Start(), root}, user{w.Start(), root}}, tool: user{w.StartTool(), root}, want: contents{}}
		l.Must(l.b.build("/", "p/ p/t/ p/t/flat/ p/t/links/"))
		var paths []string
		for d := range 40 {
			l.Must(l.b.build("/p/t", fmt.Sprintf("%d/ %[1]d/in/", d)))
			for f := range 5 {
				paths = append(paths, fmt.Sprintf("%d/in/%d", d, f))
			}
		}
		linked := paths[:60]
		for f := range 1500 {
			paths = append(paths, fmt.Sprint("flat/", f))
		}
		for i, p := range paths {
			l.want[p] = strings.Repeat(p, 1+i%100/99*600) // A few are long enough to be pinned.
		}
		l.Must(parallel.Each(paths, 64, func(p string) error { return l.b.write("/p/t/"+p, l.want[p]) }))
		otherName := func(p string) string { return "links/" + strings.ReplaceAll(p, "/", "-") }
		l.Must(parallel.Each(linked, 16, func(p string) error { return l.b.link("/p/t/"+p, "/p/t/"+otherName(p)) }))
		for _, p := range linked {
			l.want[otherName(p)] = l.want[p]
		}
		l.files = len(paths)
		time.Sleep(5 * time.Second) // The mtime of a busy directory follows the clock.
		l.a.WithUpkeep()
		l.b.WithUpkeep()
		script(l)
	})
}

// removeTree is no client's request, which round trips so long would make too old.
func (l *bigLab) removeTree() error {
	return errorOf(l.b.RemoveTree(l.Context(), root, l.attr("/p").Ino, "t"))
}

// awaitJob returns the first of a kind that is as wanted.
func (l *bigLab) awaitJob(kind job.Kind, isWanted func(job.Status) bool) job.Status {
	l.Helper()
	for began := time.Now(); time.Since(began) < 2*time.Minute; {
		list, err := l.b.Jobs().List(l.Context())
		l.Must(err)
		for _, s := range list {
			if s.Kind == kind && isWanted(s) {
				return s
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	l.Fatalf("no job to %s is as wanted", kind)
	return job.Status{}
}

func isRunning(s job.Status) bool { return s.State == job.Running }
func isShared(s job.Status) bool  { return s.Workers > 1 }

func inBackground(do func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- do() }()
	return done
}

func (l *bigLab) expectSound(files int) {
	l.Helper()
	report, err := l.b.Fsck(l.Context(), false)
	if err != nil || report.Verdict != fsck.Clean || report.Files != int64(files) {
		l.Fatalf("fsck: %+v (%v), want %d files", report, err, files)
	}
}

// withEachFault strikes a, at a moment that goes by the seed.
func withEachFault(t *testing.T, script func(l *bigLab, strike func())) {
	testtier.Long(t)
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playBig(t, seed, func(l *bigLab) {
				script(l, func() {
					time.Sleep(time.Duration(l.b.Session.Random() % uint64(time.Second/2)))
					if seed%2 == 0 {
						l.a.Host.Kill()
						return
					}
					l.a.Host.Pause()
					time.AfterFunc(12*time.Second, l.a.Host.Resume)
				})
			})
		})
	}
}

func TestASharedCloneIsWholeAlthoughAFrontendFails(t *testing.T) {
	withEachFault(t, func(l *bigLab, strike func()) {
		var made fs.Cloned
		done := inBackground(func() (err error) {
			made, err = l.tool.ClonePath(l.Context(), "/p/t", fs.Root, "copy", false)
			return err
		})
		l.awaitJob(fs.CloneJob, func(s job.Status) bool { return s.Workers == 3 })
		strike()
		l.Must(<-done)
		if made.Files != int64(l.files) {
			l.Errorf("it counts %d files of %d", made.Files, l.files)
		}
		time.Sleep(15 * time.Second)
		if got, err := l.b.readTree("/copy"); err != nil || !maps.Equal(got, l.want) {
			l.Fatalf("the clone has %d names, want %d, or other bytes (%v)", len(got), len(l.want), err)
		}
		for _, dir := range []string{"", "/flat", "/links", "/7/in"} {
			if got, want := l.attr("/copy"+dir).Mtime, l.attr("/p/t"+dir).Mtime; got != want {
				l.Errorf("the mtime of %q is %v, want %v", dir, got.Std(), want.Std())
			}
		}
		l.expectSound(2 * l.files)
	})
}

func TestASharedRemovalIsWholeAlthoughAFrontendFails(t *testing.T) {
	withEachFault(t, func(l *bigLab, strike func()) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.removeTree()))
		l.awaitJob(fs.RemovalJob, isShared)
		strike()
		l.Must(l.tool.restore("/p/t"))
		l.tool.Session.Close()
		time.Sleep(15 * time.Second)
		if got, err := l.b.readTree("/p/t"); err != nil || !maps.Equal(got, l.want) {
			l.Fatalf("the restore has %d names, want %d, or other bytes (%v)", len(got), len(l.want), err)
		}
		l.expectSound(l.files)
	})
}

func TestASharedAdoptionIsCountedWhenItReturns(t *testing.T) {
	withEachFault(t, func(l *bigLab, strike func()) {
		var added fs.Project
		done := inBackground(func() (err error) {
			added, err = l.tool.AddProject(l.Context(), "/p", func(*project.Settings) {})
			return err
		})
		l.awaitJob(fs.AdoptionJob, isShared)
		strike()
		l.Must(<-done)
		if added.Usage.Files != int64(l.files) {
			l.Errorf("it counts %+v, want %d files", added.Usage, l.files)
		}
		l.expectSound(l.files)
	})
}

func TestWhatIsLeftOfACancelledRemovalComesBack(t *testing.T) {
	testtier.Long(t)
	playBig(t, 0, func(l *bigLab) {
		l.a.DB.Foreground().Begin() // The budget makes it last.
		l.b.DB.Foreground().Begin()
		l.Must(l.removeTree())
		l.Must(errorOf(l.tool.Jobs().Cancel(l.Context(), l.awaitJob(fs.RemovalJob, isRunning).ID)))
		l.Within(10*time.Second, func() error { return errorOf(l.b.find("/p/t")) })
		left, err := l.b.readTree("/p/t")
		if err != nil || len(left) == 0 || len(left) == len(l.want) {
			l.Fatalf("%d of %d names are left (%v)", len(left), len(l.want), err)
		}
		time.Sleep(10 * time.Second)
		l.Must(l.b.write("/p/t/new", "x"))
		left["new"] = "x"
		if later, err := l.b.readTree("/p/t"); err != nil || !maps.Equal(later, left) {
			l.Errorf("%d names were left, and then %d (%v)", len(left), len(later), err)
		}
	})
}

func TestACancelledCloneLeavesNothing(t *testing.T) {
	testtier.Long(t)
	playBig(t, 0, func(l *bigLab) {
		done := inBackground(func() error { return l.tool.clone("/p/t", "/p/copy", false) })
		l.Must(errorOf(l.b.Jobs().Cancel(l.Context(), l.awaitJob(fs.CloneJob, isRunning).ID)))
		l.refused(<-done, job.ErrCancelled)
		l.Must(l.tool.finishRemovals())
		l.expectSound(l.files)
	})
}

func TestACancelledAdoptionGoesOnWhenItIsAskedForAgain(t *testing.T) {
	testtier.Long(t)
	playBig(t, 0, func(l *bigLab) {
		done := inBackground(func() error { return l.tool.addProject("/p", project.Settings{}) })
		l.Must(errorOf(l.b.Jobs().Cancel(l.Context(), l.awaitJob(fs.AdoptionJob, isRunning).ID)))
		l.refused(<-done, job.ErrCancelled)
		time.Sleep(40 * time.Second)
		if list, err := l.b.Projects(l.Context()); err != nil || !list[0].Adopting {
			l.Errorf("the projects are %+v (%v)", list, err)
		}
		l.Must(l.tool.addProject("/p", project.Settings{}))
		l.expectSound(l.files)
	})
}

func TestAnAdoptionEndsSoonAfterItsCommandHasDied(t *testing.T) {
	testtier.Long(t)
	playBig(t, 0, func(l *bigLab) {
		done := inBackground(func() error { return l.tool.addProject("/p", project.Settings{}) })
		l.awaitJob(fs.AdoptionJob, isRunning)
		l.tool.Host.Kill()
		<-done
		// The eviction and the work take 10 to 19 s. A front-end that only looked every 30 s would be too late.
		time.Sleep(23 * time.Second)
		l.Must(errorOf(l.b.CreateSnapshot(l.Context(), l.attr("/p").Ino, "first")))
	})
}
