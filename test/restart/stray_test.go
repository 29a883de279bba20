package restart

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/test/openbug"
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

// Clones of the disks cannot be told from their originals.
func TestServersThatLeadToTwoCopiesDoNotSplitTheMap(t *testing.T) {
	openbug.Certain(t, "TOOL9", "2 front-ends have made the same directory")
	partitionWithTwoCopies(t, (*sim.Drive).RollBack)
}

func TestServersThatLeadToTwoCopiesOfTheFilesDoNotSplitTheMap(t *testing.T) {
	partitionWithTwoCopies(t, (*sim.Drive).CopyFiles)
}

const firstClone = 4

// Each of two front-ends reaches one twin of two enclosures, and one of the two others.
func partitionWithTwoCopies(t *testing.T, fill func(*sim.Drive, sim.Snapshot)) {
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 4}, func(w *stack.World) {
		a, b := w.Start().WithUpkeep(), w.Start().WithUpkeep()
		for e := range 2 {
			original, clone := w.Enclosure(e), w.AddEnclosure()
			for slot := range 3 {
				fill(clone.Drive(slot), original.Drive(slot).Snapshot())
			}
			a.Host.Cut(e, 2)
			b.Host.Cut(firstClone+e, 3)
			original.Server(1).LeadTo(clone)
		}
		time.Sleep(time.Minute)
		if acked := makeOneDirectory(w, a, b); acked != 1 {
			w.Errorf("%d front-ends have made the same directory", acked)
		}
	})
}

func makeOneDirectory(w *stack.World, frontends ...*stack.Frontend) (acked int) {
	for _, f := range frontends {
		giveUp := time.AfterFunc(20*time.Second, func() { f.Session.Abandon(context.DeadlineExceeded) })
		if _, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, "only one", fs.Spec{Kind: fs.Directory}); err == nil {
			acked++
		}
		giveUp.Stop()
	}
	return acked
}
