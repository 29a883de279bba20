package projects

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"shoal/internal/pace"
	"shoal/internal/project"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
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
		for range pace.RushChanges {
			l.a.DB.Foreground().BeginChange()
		}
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
