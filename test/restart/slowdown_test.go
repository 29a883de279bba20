package restart

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// saveCheckpoint has each of many writers create a file and fill it, and returns how long that takes.
func saveCheckpoint(w *stack.World, frontends []*stack.Frontend, name string) time.Duration {
	const writers, writes = 48, 3
	began := time.Now()
	dir, _, err := frontends[0].Create(w.Context(), fs.Caller{}, fs.Root, name, fs.Spec{Kind: fs.Directory})
	w.Must(err)
	var saving sync.WaitGroup
	for rank := range writers {
		f, content := frontends[rank%len(frontends)], bytes.Repeat([]byte{byte(rank + 1)}, 256<<10)
		saving.Go(func() {
			file, _, err := f.Create(w.Context(), fs.Caller{}, dir.Ino, fmt.Sprint(rank), fs.Spec{Kind: fs.Regular})
			for i := 0; i < writes && err == nil; i++ {
				_, err = f.Write(w.Context(), fs.Caller{}, file.Ino, int64(i*len(content)), content)
			}
			if err != nil {
				w.Error(err)
			}
		})
	}
	saving.Wait()
	return time.Since(began)
}

// Until the enclosure is avoided, stripes skip it but pages wait for it.
func TestWhatASlowEnclosureAddsToACheckpoint(t *testing.T) {
	testtier.Heavy(t)
	const untilAvoided, addedOnceAvoided = 20 * time.Second, 100 * time.Millisecond
	for name, c := range map[string]struct {
		slowDown  func(*sim.Enclosure)
		mostAdded time.Duration
	}{
		"it stutters":     {func(e *sim.Enclosure) { e.Stutter(450*time.Millisecond, 50*time.Millisecond) }, 1500 * time.Millisecond},
		"its link crawls": {func(e *sim.Enclosure) { e.Throttle(1 << 20) }, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 8, Latency: 200 * time.Microsecond}, func(w *stack.World) {
				frontends := []*stack.Frontend{w.Start(), w.Start(), w.Start()}
				usual, session := saveCheckpoint(w, frontends, "usual"), frontends[0].Session
				m := session.Map()
				c.slowDown(w.Enclosure(int(m.Drives[m.Groups[0].Members[0].Drive].Enclosure)))
				for round, began := 0, time.Now(); len(session.Map().Avoided()) == 0; round++ {
					if time.Since(began) > untilAvoided {
						w.Fatal("the enclosure is not avoided")
					}
					if added := saveCheckpoint(w, frontends, fmt.Sprint(round)) - usual; added > c.mostAdded {
						w.Errorf("it has added %v to checkpoint %d", added, round)
					}
					time.Sleep(time.Second)
				}
				time.Sleep(time.Second)
				if added := saveCheckpoint(w, frontends, "avoided") - usual; added > addedOnceAvoided {
					w.Errorf("it is avoided, and has added %v", added)
				}
			})
		})
	}
}

// Its enclosure answers as ever, and reports no hung drive.
func TestWhatACrawlingDiskAddsToACheckpoint(t *testing.T) {
	testtier.Heavy(t)
	const mostAdded, addedOnceAvoided = 4500 * time.Millisecond, 100 * time.Millisecond
	for _, sync := range []time.Duration{700 * time.Millisecond, 5 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 8, Latency: 200 * time.Microsecond}, func(w *stack.World) {
				frontends := []*stack.Frontend{w.Start(), w.Start(), w.Start()}
				usual, m := saveCheckpoint(w, frontends, "usual"), frontends[0].Session.Map()
				victim := w.Enclosure(int(m.Drives[m.Groups[0].Members[0].Drive].Enclosure))
				time.AfterFunc(usual/4, func() { victim.DelaySyncs(sync) })
				var added time.Duration
				for round := range 4 {
					added += saveCheckpoint(w, frontends, fmt.Sprint(round)) - usual
				}
				if w.Log(added); added > mostAdded {
					w.Errorf("it has added %v to four checkpoints in a row", added)
				}
				if added := saveCheckpoint(w, frontends, "avoided") - usual; added > addedOnceAvoided {
					w.Errorf("it still adds %v", added)
				}
			})
		})
	}
}
