package projects

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/importer"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A restore uses the same Builder. The long names take several leaves, and the samples are enough to be packed into a stripe.
func TestABatchOfSeveralLeavesMayBeKilled(t *testing.T) {
	t.Parallel()
	const files, samples = 64, 24
	b := &fakeBucket{objects: contents{}}
	for i := range files {
		size := 100 * i
		if i < samples {
			size = 100_000 + i
		}
		b.objects[fmt.Sprintf("%0250d", i)] = noise(uint64(i), size)
	}
	every := int64(47) // of about 280
	if testtier.Quick() {
		every = 190
	}
	var writes atomic.Int64
	counts := func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent && writes.Add(1)%every == 0 }
	for step, pause := range stack.PausesAt(counts) {
		writes.Store(0)
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: uint64(step), Enclosures: 7, Drives: 1}, func(w *stack.World) {
				l := &lab{w, user{w.StartTool(), root}, user{w.Start().WithUpkeep(), root}}
				pause(l.a.Host, func() error { return errorOf2(l.a.importTo("/in", b.source(), importer.Options{})) })
				l.a.Host.Kill()
				var named int64
				for key, want := range b.objects {
					if _, err := l.b.find("/in/" + key); errors.Is(err, fs.ErrNotFound) {
						continue
					}
					named++
					if got, err := l.b.get("/in/" + key); err != nil || got != want {
						l.Fatalf("a file has %d bytes of %d: %v", len(got), len(want), err)
					}
				}
				done, reported, err := l.b.importTo("/in", b.source(), importer.Options{})
				if err != nil || done.Unchanged < named || done.Files+done.Unchanged != files {
					l.Fatalf("%d files had names. The second run did %+v, reported %q, and ended with %v", named, done, reported, err)
				}
				// What the first has left without a name shares its stripes with what must stay.
				l.Within(10*time.Minute, l.b.Swept)
				l.expectContents(l.b, "/in", b.objects)
			})
		})
	}
}
