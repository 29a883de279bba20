package fsck_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/test/stack"
)

// The cluster holds no data, so no stripe is there to be found degraded. No upkeep
// runs, so the lost copies stay lost.
func TestAnEmptiedDriveIsNotCleanUntilItIsRebuilt(t *testing.T) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		f := w.Start()
		w.Enclosure(1).Drive(1).Empty()
		report, err := f.Fsck(w.Context(), false)
		w.Must(err)
		isMissing := func(p fsck.Problem) bool { return p.Fault == "missing-copy" }
		if report.Verdict != fsck.Degraded || !slices.ContainsFunc(report.Problems, isMissing) {
			w.Fatalf("%+v", report)
		}
	})
}

func TestADriveThatWasRolledBackIsNotClean(t *testing.T) {
	stack.Run(t, clustertest.Options{Enclosures: 3, Drives: 3}, func(w *stack.World) {
		f := w.Start()
		m := f.Session.Map()
		drive := w.Drive(m, m.Groups[0].Members[1].Drive) // which has the tree's root
		verdictAfter := func(restart func()) fsck.Verdict {
			restart()
			time.Sleep(5 * time.Second)
			report, err := f.Fsck(w.Context(), false)
			w.Must(err)
			return report.Verdict
		}
		old := drive.Snapshot()
		for i := range 200 {
			_, _, err := f.FS.Create(w.Context(), fs.Caller{}, fs.Root, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
			w.Must(err)
		}
		if got := verdictAfter(func() { drive.RollBack(drive.Snapshot()) }); got != fsck.Clean {
			w.Errorf("after a plain restart, the verdict is %s", got)
		}
		if got := verdictAfter(func() { drive.RollBack(old) }); got != fsck.Degraded {
			w.Errorf("with an old drive, the verdict is %s", got)
		}
	})
}

// A crash can leave a sound drive like that, so it is no fault. But "clean" must be true when it is said.
func TestADriveThatWasRolledBackByOneUpdateIsCleanOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Run("the whole check", func(t *testing.T) {
		checkAfterOneLostUpdate(t, func(ctx context.Context, s *scene, _ cell.Addr) (bool, error) {
			report, err := s.Fsck(ctx, false)
			return report.Verdict == fsck.Degraded, err
		})
	})
	// The rest of a check reads most leaves, and would hide what the audit leaves behind on other pages.
	t.Run("the audit alone", func(t *testing.T) {
		checkAfterOneLostUpdate(t, func(ctx context.Context, s *scene, page cell.Addr) (bool, error) {
			_, bad, err := s.DB.Cells().Audit(ctx, page)
			return bad > 0, err
		})
	})
}

func checkAfterOneLostUpdate(t *testing.T, complains func(context.Context, *scene, cell.Addr) (bool, error)) {
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, Drives: 3}, func(w *stack.World) {
		s := newScene(w)
		page := s.isolate(s.other)
		m := s.Session.Map()
		drive := w.Drive(m, m.Groups[page.Group()].Members[1].Drive)
		time.Sleep(5 * time.Second)
		old := drive.Snapshot()
		const owner = 0x0badcafe
		_, err := s.SetAttr(w.Context(), root, s.other, fs.Change{UID: new(uint32(owner))})
		w.Must(err)
		updated, err := s.DB.Get(w.Context(), inodeKey(s.other))
		w.Must(err)
		member := m.Groups[page.Group()].Members[1]
		hasUpdate := func() bool {
			return bytes.Contains(drive.Peek(fabric.Fast, m.Layout.SlabOffset(member.Slab), int(m.Layout.SlabSize)), updated)
		}
		drive.RollBack(old)
		time.Sleep(5 * time.Second)
		if hasUpdate() {
			w.Fatal("the drive has caught up before the check")
		}
		hasComplained, err := complains(w.Context(), s, page)
		if w.Must(err); !hasComplained && !hasUpdate() {
			w.Error("an old copy has passed")
		}
	})
}
