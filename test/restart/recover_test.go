package restart

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// This is beyond two drives, so errors are allowed. The drives of the group that has the tree's
// root are swapped for blank ones, and so are enough witnesses for the map to need `shoal recover`.
// The operator follows docs/runbook.md, and then puts one of the old drives back.
func TestAnOldDriveBringsTheFilesBackAfterARecovery(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start().WithUpkeep()
		_, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, "f", fs.Spec{Kind: fs.Regular})
		w.Must(err)
		time.Sleep(3 * time.Second)
		m := f.Session.Map()
		f.Host.Kill()

		var swapped []cluster.DriveID
		for _, x := range m.Groups[0].Members {
			swapped = append(swapped, x.Drive)
		}
		original := w.Drive(m, swapped[0]).Snapshot()
		for _, id := range append(swapped, m.Witnesses[:3]...) {
			w.Drive(m, id).Empty()
		}
		_, err = cluster.Recover(w.Context(), w.NewHost(), w.Seeds())
		w.Must(err)

		lookUp := func() error {
			ctx, cancel := context.WithTimeout(w.Context(), 20*time.Second)
			defer cancel()
			host := w.NewHost()
			defer host.Kill()
			f, err := w.StartOn(ctx, host, 4<<20)
			if err != nil {
				return err
			}
			f.WithUpkeep()
			time.Sleep(5 * time.Second)
			_, _, err = f.Lookup(ctx, fs.Caller{}, fs.Root, "f")
			return err
		}
		if err := lookUp(); errors.Is(err, fs.ErrNotFound) {
			w.Errorf("with the root's drives blank, the answer is not an error but: %v", err)
		}

		w.Drive(m, swapped[0]).RollBack(original)
		if err := lookUp(); err != nil {
			w.Errorf("a drive with a whole and current copy of the root is back, but a file that was acked gives: %v", err)
		}
	})
}
