package abandoned

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// Each call goes to all front-ends at once, and must succeed on every one. Then
// the name is used for other things, every front-end is restarted, and the call
// comes again: it must still succeed, and change nothing.
//
// That is promised for two minutes. The calls go side by side, since on a busy
// machine they would take longer than that one after another.
func TestRetransmissionsHappenOnce(t *testing.T) {
	const reuses = 12
	const remembered, timeToAnswer = 2 * time.Minute, 20 * time.Second
	calls := map[string]func(scene) call{
		"CREATE": func(s scene) call { return s.guardedCall("name") },
		"MKDIR":  func(s scene) call { return s.mkdirCall("name") },
		"LINK":   func(s scene) call { return s.linkCall("name") },
		"REMOVE": func(s scene) call { s.put("name"); return s.removeCall("name") },
		"RMDIR":  func(s scene) call { s.mkdir("name"); return s.rmdirCall("name") },
		"RENAME": func(s scene) call { s.put("name"); return s.renameCall("name", "moved") },
	}
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	names := slices.Sorted(maps.Keys(calls))
	repeats := make([]func(), 2*len(names))
	var tooLate atomic.Int64
	r.Together(len(repeats), func(i int, _ *rig.Client) {
		name, leaveTaken := names[i/2], i%2 == 1
		s := newScene(r, r.Client())
		request := calls[name](s)
		sendToAll := func() {
			r.Together(len(r.Frontends), func(f int, _ *rig.Client) {
				if err := r.Client(f).Send(request); err != nil {
					t.Errorf("%s, retransmitted to fe%d: %v", name, f, err)
				}
			})
		}
		firstSent := time.Now()
		sendToAll()
		s.Send(s.renameCall("name", "first")) // if it is there
		for i := range reuses {
			s.put("name")
			s.rename("name", fmt.Sprint("reuse", i))
		}
		if leaveTaken {
			s.put("name")
		}
		repeats[i] = func() {
			want := s.Describe(s.dir)
			if time.Since(firstSent) > remembered-timeToAnswer {
				tooLate.Add(1)
				return
			}
			sendToAll()
			if got := s.Describe(s.dir); got != want {
				t.Errorf("a retransmitted %s changed\n%sinto\n%s", name, want, got)
			}
		}
	})
	r.Phase("all front-ends restarted", rig.Dropped)
	r.Kill(r.Frontends...)
	r.Restart(r.Frontends...)
	r.Together(len(repeats), func(i int, _ *rig.Client) { repeats[i]() })
	r.Finish()
	if n := tooLate.Load(); n > 0 {
		t.Skipf("this machine is too slow: %d of %d calls could not be sent again within %v", n, len(repeats), remembered)
	}
}
