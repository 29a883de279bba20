package projects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func TestEverySessionHearsOfACrowdThatWritesButNotOfOneThatReads(t *testing.T) {
	play(t, func(l *lab) {
		tool := l.StartTool()
		time.Sleep(pace.MaxYield) // The front-ends gain their patience.
		const clients = 4 * pace.RushChanges
		expect := func(what string, want bool, call func(p string) error) {
			ctx, stop := context.WithCancel(l.Context())
			var crowd sync.WaitGroup
			defer crowd.Wait()
			defer stop()
			for n := range clients {
				crowd.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
						if err := call(fmt.Sprint("/rank", n)); err != nil {
							l.Error(err)
						}
					}
				})
			}
			time.Sleep(2 * time.Second)
			for i, f := range []*pace.Foreground{l.a.DB.Foreground(), l.b.DB.Foreground(), tool.DB.Foreground()} {
				if f.MustYield(ctx) != want {
					l.Errorf("beside %s, session %d should yield: %v", what, i, want)
				}
			}
		}
		expect("writers", true, func(p string) error { return l.a.write(p, p) })
		expect("readers", false, func(p string) error { return errorOf(l.a.find(p)) })
	})
}

// Each of these takes a few seconds by itself. The command has no clients, and nor has one of the front-ends.
func TestJobsWaitForACheckpointButNotForEver(t *testing.T) {
	testtier.Long(t)
	playBig(t, 0, func(l *bigLab) {
		l.Must(l.tool.addProject("/p", project.Settings{}))
		time.Sleep(pace.MaxYield) // The front-ends gain their patience.
		l.beginEndlessRush()
		time.Sleep(2 * time.Second)
		// With the usual batches, so small a backup could end within its head start.
		smallBatches := replica.Limits{PackSize: 1 << 20, NodeSize: 16 << 10, Batch: 16, Round: 1 << 19, SaveEvery: time.Minute, MaxHeld: 96 << 20}
		began := time.Now()
		var jobs sync.WaitGroup
		for name, do := range map[string]func() error{
			"a clone": func() error { return l.tool.clone("/p/t", "/p/copy", false) },
			"a check": func() error { return errorOf(l.tool.Fsck(l.Context(), false)) },
			"a backup": func() error {
				return errorOf(l.tool.replicate(new(replicatest.Store), replica.Options{Limits: smallBatches}))
			},
		} {
			jobs.Go(func() {
				err := do()
				if took := time.Since(began); err != nil || took < pace.MaxYield-5*time.Second || took > 2*pace.MaxYield {
					l.Errorf("%s took %v (%v)", name, took, err)
				}
			})
		}
		jobs.Wait()
	})
}

// The usual cycle, under a quota that has room for one checkpoint and a half. The next begins as soon as the last has been removed.
func TestACheckpointGetsTheRoomOfTheOneThatWasRemovedForIt(t *testing.T) {
	testtier.Long(t)
	playBig(t, 0, func(l *bigLab) {
		const ranks, fileSize = 24, 1 << 20
		grow := func(p string, size int64) error { return l.b.change(p, fs.Change{Size: &size}) }
		l.Must(parallel.Each(slices.Collect(maps.Keys(l.want)), 64, func(p string) error { return grow("/p/t/"+p, fileSize) }))
		checkpoint := int64(l.files) * fileSize
		l.Must(l.tool.addProject("/p", project.Settings{Quota: checkpoint * 3 / 2}))
		time.Sleep(pace.MaxYield) // The front-ends gain their patience.

		l.Must(l.removeTree())
		l.beginEndlessRush()
		for rank := range ranks {
			p := fmt.Sprint("/p/rank", rank)
			if err := cmp.Or(l.b.write(p, p), grow(p, checkpoint/ranks)); err != nil {
				l.Fatalf("%s: %v", p, err)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestARemovalStopsForACheckpointUnlessClientsMayDependOnIt(t *testing.T) {
	t.Parallel()
	removeTree := func(l *lab) error { return errorOf(l.b.RemoveTree(l.Context(), root, fs.Root, "top")) }
	for name, c := range map[string]struct {
		isHalfFull, stops bool
		remove            func(*lab) error
	}{
		"with room to spare": {remove: removeTree, stops: true},
		"half full":          {remove: removeTree, isHalfFull: true},
		"of a bucket":        {remove: func(l *lab) error { return l.b.RemoveBucket(l.Context(), root, "top") }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Enclosures: 3, DriveSize: 32 << 20, Latency: 5 * time.Millisecond}, func(w *stack.World) {
				l := &lab{w, user{w.Start().WithUpkeep(), root}, user{w.Start().WithUpkeep(), root}}
				// So deep a tree outlasts the head start of its removal.
				for p := "/top"; strings.Count(p, "/") <= 16; p += "/d" {
					l.Must(l.b.mkdir(p, 0o755))
				}
				if c.isHalfFull {
					l.fillHalf()
				}
				time.Sleep(pace.MaxYield) // The front-ends gain their patience.
				l.beginEndlessRush()
				began := time.Now()
				l.Must(c.remove(l))
				l.Within(time.Minute, func() (err error) {
					visit := func(fs.Ino) bool { err = errors.New("the tree is still there"); return false }
					l.Must(l.b.Removals(l.Context(), visit))
					return err
				})
				if took := time.Since(began); (took > pace.MaxYield*2/3) != c.stops {
					l.Errorf("the removal took %v", took)
				}
			})
		})
	}
}

func TestAJobThatHasStoppedForACheckpointIsListedAndCanBeCancelled(t *testing.T) {
	testtier.Long(t)
	playBig(t, 0, func(l *bigLab) {
		l.Must(l.tool.addProject("/p", project.Settings{}))
		time.Sleep(pace.MaxYield) // The front-ends gain their patience.
		l.beginEndlessRush()
		time.Sleep(2 * time.Second)
		began := time.Now()
		l.Must(l.removeTree())
		id := l.awaitJob(fs.RemovalJob, isRunning).ID
		time.Sleep(2 * time.Second)
		l.Must(errorOf(l.tool.Jobs().Cancel(l.Context(), id)))
		l.Within(time.Minute, func() error { return errorOf(l.b.find("/p/t")) })
		if took := time.Since(began); took > pace.MaxYield*2/3 {
			l.Errorf("the rest of the tree came back only after %v", took)
		}
	})
}

// fillHalf uses a little over half of the flash, and waits until that no longer counts as sudden.
func (l *lab) fillHalf() {
	data := strings.Repeat("x", 1<<20)
	for i := 0; ; i++ {
		u, err := l.b.Usage(l.Context())
		l.Must(err)
		if u.FreeBytes < u.Bytes*2/5 {
			break
		}
		l.Must(l.b.write(fmt.Sprint("/filler", i), data))
	}
	l.Within(5*time.Minute, func() error {
		if l.a.IsShortOfRoom() || l.b.IsShortOfRoom() {
			return errors.New("room is still short")
		}
		return nil
	})
}

// beginEndlessRush makes a seem to have a crowd of writers.
func (l *lab) beginEndlessRush() {
	for range pace.RushChanges {
		l.a.DB.Foreground().BeginChange()
	}
}
