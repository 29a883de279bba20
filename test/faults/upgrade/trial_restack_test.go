//go:build trial

package upgrade

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

// buildEagerRestacker builds this tree so that it restacks within seconds, and beside writers.
func buildEagerRestacker(t *testing.T) string {
	return rig.BuildEdited(t, "",
		rig.Edit{File: "internal/stripe/upkeep_restack.go", Pattern: `(?s)= 5 \* time.Minute(.*?)= time.Minute`, Replacement: "= time.Second$1= time.Second"},
		rig.Edit{File: "internal/stripe/upkeep_evacuate.go", Pattern: `= 30 \* time.Second`, Replacement: "= time.Millisecond"})
}

// The last release writes a corpus, one sample at a time. Half of its front-ends are then upgraded, and restack it.
func TestTrialOfRestacking(t *testing.T) {
	for name, c := range map[string]struct {
		isEager bool
		// The corpus takes this share of the capacity. Restacking stops at 0.75.
		share float64
	}{"as built": {false, 0.15}, "eager": {true, 0.3}, "eager and nearly full": {true, 0.66}} {
		t.Run(name, func(t *testing.T) {
			old, current := buildCommit(t, lastRelease), rig.Binary()
			if c.isEager {
				current = buildEagerRestacker(t)
			}
			o := operator{rig.Start(t, local.Options{
				Binary: old, Provision: localtest.ProvisionWith(old), Shape: local.Shape{Frontends: 4, Enclosures: 4, Drives: 3, BufferSize: 32 << 20},
			}), t}
			o.mustRun(old, "project", "add", "/lab", "--trash", "1d")
			l := newLab(o, *trialSeed, old, current)
			l.size = func() int { return 70_000 + l.IntN(300_000) }
			for capacity := l.logSpace("empty").Capacity; float64(bytesOf(l.live)) < c.share*float64(capacity); {
				l.put(l.newName())
			}
			l.takeSnapshot()
			for range 100 {
				l.change()
			}
			l.takeSnapshot()
			l.cloneSnapshot()
			l.logSpace("written")

			l.Phase("two front-ends upgraded", rig.Dropped)
			stopReading := l.keepReading(l.snapshots[0])
			l.restartFrontend(0, current)
			l.restartFrontend(1, current)
			if !c.isEager {
				l.Sleep(5 * time.Minute)
			}
			restacked := l.disturbRestacking(c.isEager)
			stopReading()
			l.logSpace("restacked")
			if t.Logf("at least %.0f MB were restacked", restacked/1e6); restacked == 0 {
				t.Error("nothing was restacked")
			}

			l.Phase("two drives lost")
			l.Drive(0, 0).Empty()
			l.Drive(3, 1).Empty()
			l.restoreFromTrash(20)
			l.expectEverything()
			l.AwaitRepair()
			l.mustRun(old, "fsck")
			l.logSpace("rebuilt")
		})
	}
}

func bytesOf(all files) (sum int) {
	for _, body := range all {
		sum += len(body)
	}
	return sum
}

type space struct{ Capacity, Used int64 }

func (l *lab) logSpace(when string) space {
	var status struct{ Data space }
	_ = l.Report(&status, "status") // It may have complaints.
	l.t.Logf("%s: %d MB of %d are used, for %d live files of %d MB", when, status.Data.Used/1e6, status.Data.Capacity/1e6, len(l.live), bytesOf(l.live)/1e6)
	return status.Data
}

// keepReading reads a snapshot over S3, through every front-end, until stop is called.
func (l *lab) keepReading(s snapshot) (stop func()) {
	var isOver atomic.Bool
	var reads atomic.Int64
	var reading sync.WaitGroup
	for range 2 {
		c := l.Client()
		reading.Go(func() {
			for !isOver.Load() {
				for name, want := range s.files {
					got, err := rig.S3(c, func(ctx context.Context, s3 *s3client.Client) (s3client.Response, error) {
						return s3.Get(ctx, "lab", ".snapshot/"+s.name+"/"+name)
					})
					if err != nil || !bytes.Equal(got.Body, want) {
						l.t.Errorf("%s of %s is wrong: %v", name, s.name, err)
					}
					if reads.Add(1); isOver.Load() {
						break
					}
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		isOver.Store(true)
		reading.Wait()
		l.t.Logf("%d samples were read meanwhile", reads.Load())
	})
	l.t.Cleanup(stop)
	return stop
}

// copiedBy returns the bytes that a front-end has copied for a task of upkeep, since its start.
func (l *lab) copiedBy(frontend int, task string) (bytes float64) {
	reply, err := http.Get(l.File.Frontends[frontend].Admin + "/metrics")
	must(l.t, err)
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), fmt.Sprintf("shoal_stripe_upkeep_bytes_total{task=%q} ", task)); found {
			bytes, err = strconv.ParseFloat(value, 64)
			must(l.t, err)
		}
	}
	return bytes
}

// disturbRestacking changes the files while they are copied, and strikes whichever front-end is seen at it.
// The build as it is copies only in a lull, so its files are changed only after such a strike.
func (l *lab) disturbRestacking(isEager bool) (restacked float64) {
	var seen [2]float64
	for end, strikes := time.Now().Add(3*time.Minute), 0; time.Now().Before(end); l.Sleep(50 * time.Millisecond) {
		if isEager && l.IntN(4) == 0 {
			l.change()
		}
		f := l.IntN(len(seen))
		copied := l.copiedBy(f, "restack")
		if copied == seen[f] {
			continue
		}
		restacked, seen[f] = restacked+copied-seen[f], copied
		node, enclosure := l.Frontends[f], l.Enclosures[l.IntN(len(l.Enclosures))]
		meanwhile := func(what string) {
			l.Phase(fmt.Sprintf("fe%d restacks, and %s", f, what), rig.Dropped)
			for range 10 {
				l.change()
			}
			if l.takeSnapshot(); len(l.snapshots) > 4 {
				l.deleteSnapshot(1 + l.IntN(3))
			}
		}
		switch strikes++; strikes % 4 {
		case 0:
			meanwhile("goes on")
		case 1:
			l.Freeze(node)
			meanwhile("is frozen")
			l.Sleep(time.Duration(l.IntN(10)) * time.Second)
			l.Thaw(node)
		case 2:
			l.Kill(node)
			meanwhile("is killed")
			l.Restart(node)
			seen[f] = 0
		case 3:
			l.Kill(enclosure)
			meanwhile("an enclosure is killed")
			l.Restart(enclosure)
		}
	}
	return restacked
}
