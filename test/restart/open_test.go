package restart

import (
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
