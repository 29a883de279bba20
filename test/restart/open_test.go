package restart

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

func TestARepairEndsTheDamageOfAPageThatWasWrittenOff(t *testing.T) {
	openbug.OnRequest(t, "LOG36", "status still says damaged")
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start()
		third, _, _ := rotTwoCopies(w, f)
		w.Drive(f.Session.Map(), third).Empty()
		f.WithUpkeep()
		time.Sleep(2 * time.Minute)
		if pages := f.Session.Map().LostPages; len(pages) != 1 || !pages[0].WrittenOff {
			w.Fatalf("the map lists %+v", pages)
		}
		_, err := f.Fsck(w.Context(), true)
		time.Sleep(10 * time.Minute)
		if statusOf(w, f).Verdict == admin.Damaged {
			w.Errorf("status still says damaged, after a repair that returned %v", err)
		}
	})
}

// With three enclosures, every group has a member on each host.
func TestStatusShowsNoRoomForFilesThatAFullHostRefuses(t *testing.T) {
	openbug.OnRequest(t, "ROOM2", "a create is refused, and status shows room")
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3}, func(w *stack.World) {
		f := w.Start().WithUpkeep()
		for slot := range 3 {
			w.Enclosure(0).Drive(slot).SetFull(true)
		}
		var err error
		for i := 0; err == nil && i < 20000; i++ {
			_, _, err = f.Create(w.Context(), fs.Caller{}, fs.Root, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
		}
		if !errors.Is(err, fs.ErrNoSpace) {
			w.Must(err)
			return
		}
		if metadata := statusOf(w, f).Metadata; metadata.Fill() < 0.9 {
			w.Errorf("a create is refused, and status shows room: %+v", *metadata)
		}
	})
}

// In the control only the enclosures fall silent.
func TestRequestsGoOnAfterThreeEnclosuresAndAFrontEndFallSilentTogether(t *testing.T) {
	openbug.OnRequest(t, "THRONG5", `only \d+ of \d+ creates have ended`)
	for name, takesFrontend := range map[string]bool{"control": false, "with a front-end": true} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 24, Drives: 2}, func(w *stack.World) {
				const files = 1000
				f, other := w.Start(), w.Start()
				if takesFrontend {
					other.Host.Cut()
				}
				for _, e := range w.Enclosures()[21:] {
					e.Freeze()
					defer e.Thaw()
				}
				ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
				defer cancel()
				for i := range files {
					_, _, err := f.Create(ctx, fs.Caller{}, fs.Root, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
					if ctx.Err() != nil {
						w.Fatalf("only %d of %d creates have ended within a minute", i, files)
					}
					w.Must(err)
				}
			})
		})
	}
}
