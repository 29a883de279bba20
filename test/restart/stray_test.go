package restart

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// One server of enc0 leads to a copy of it. Each of two front-ends reaches only one of the
// twins, so no link can compare them, and only one of the two other enclosures.
func TestAServerThatLeadsToACopyLosesNothingInAPartition(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3}, func(w *stack.World) {
		a, b := w.Start().WithUpkeep(), w.Start().WithUpkeep()
		var acked []string
		save := func(f *stack.Frontend, prefix string) {
			ctx := w.Context()
			defer time.AfterFunc(20*time.Second, func() { f.Session.Abandon(context.DeadlineExceeded) }).Stop()
			for i := range 50 {
				name := fmt.Sprint(prefix, i)
				if _, _, err := f.Create(ctx, fs.Caller{}, fs.Root, name, fs.Spec{Kind: fs.Regular}); err != nil {
					return
				}
				acked = append(acked, name)
			}
		}
		save(a, "first")
		original, clone := w.Enclosure(0), w.AddEnclosure()
		for slot := range 3 {
			clone.Drive(slot).RollBack(original.Drive(slot).Snapshot())
		}
		save(a, "second")

		const cloneIndex = 3
		a.Host.Cut(0, 1)
		b.Host.Cut(cloneIndex, 2)
		original.Server(1).LeadTo(clone)
		time.Sleep(10 * time.Second)
		save(a, "a")
		save(b, "b")
		if !slices.Contains(acked, "b49") {
			w.Error("the front-end that reaches the original has stopped")
		}
		a.Host.Kill()
		b.Host.Kill()
		clone.Kill()
		original.Server(1).LeadTo(original)

		reader, gone := w.Start(), 0
		for _, name := range acked {
			_, _, err := reader.Lookup(w.Context(), fs.Caller{}, fs.Root, name)
			if errors.Is(err, fs.ErrNotFound) {
				gone++
			} else {
				w.Must(err)
			}
		}
		if gone > 0 {
			w.Errorf("%d of %d acked files are gone", gone, len(acked))
		}
	})
}
