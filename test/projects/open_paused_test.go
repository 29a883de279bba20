package projects

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// The machine sleeps through a cut, and then reaches only the enclosure that was away at that cut.
func TestAMachineThatWasPausedWithItsClockChangesNoSnapshot(t *testing.T) {
	openbug.OnRequest(t, "LOG3", `the snapshot has the later mode`)
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		const laterMode = 0o777
		sleeper, taker := w.Start(), w.Start()
		var files []fs.Ino
		for i := range 24 {
			file, _, err := sleeper.Create(w.Context(), root, fs.Root, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
			w.Must(err)
			files = append(files, file.Ino)
		}
		w.Must(sleeper.Scatter(w.Context(), func([]byte) bool { return true }))
		chmod := func(file fs.Ino, mode uint32) error {
			return errorOf(sleeper.SetAttr(sleeper.Session.Context(), root, file, fs.Change{Mode: &mode}))
		}
		time.Sleep(5 * time.Second)
		for _, file := range files {
			for i := range uint32(10) { // A session swaps a page without reading it only if it alone has lately written it.
				w.Must(chmod(file, 0o644+i%2))
			}
		}

		paused := time.Now()
		sleeper.Host.Pause()
		taker.Host.Cut(3)
		cut, err := taker.Session.MakeCut(w.Context())
		w.Must(err)
		taker.Host.Kill()
		time.Sleep(time.Second)

		sleeper.Session.PretendClockStoodStill(time.Since(paused))
		sleeper.Host.Cut(0, 1, 2)
		for _, file := range files {
			go chmod(file, laterMode) // It gets no answer.
		}
		time.Sleep(time.Millisecond)
		sleeper.Host.Resume()
		time.Sleep(time.Second)
		sleeper.Host.Kill()

		reader := w.Start().WithUpkeep()
		time.Sleep(8 * time.Second)
		for _, file := range files {
			then, err := reader.GetAttr(txn.AsOf(w.Context(), cut), file)
			if w.Must(err); then.Mode == laterMode {
				w.Fatal("the snapshot has the later mode")
			}
		}
	})
}
