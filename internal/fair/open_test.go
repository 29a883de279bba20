package fair

import (
	"testing"
	"time"

	"shoal/internal/project"
	"shoal/test/openbug"
)

// The calls for both projects come from one user of one mount, and so have one habit.
func TestACallForANewFileDoesNotWaitForAnotherProjectsLimit(t *testing.T) {
	openbug.OnRequest(t, "SEXTANT2", `a call in a project with no limit has waited for \S+`)
	withRig(t, 1, func(t *testing.T, r *rig) {
		const limited, free = 1, 2
		r.shares.Store(project.ID(limited), project.Share{OperationsPerSecond: 60})
		r.load(0, limited, 64, Work{Operations: 1}, 0)
		time.Sleep(5 * time.Second)
		ticket := r.frontends[0].Queue(Request{Clues: Clues{Object: 7, Habit: limited}, Work: Work{Operations: 1}})
		ticket.Wait(r.ctx)
		if held := ticket.End(free, 0); held > 100*time.Millisecond {
			t.Errorf("a call in a project with no limit has waited for %v", held)
		}
	})
}
