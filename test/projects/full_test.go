package projects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
)

func TestAHardLinkThatIsRemovedWhileMetadataIsFullComesBack(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: 0.01}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start().WithUpkeep(), root}}
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/", "filler/ p/step/ p/step/weights=1 p/best/")))
		l.Must(l.b.link("/p/step/weights", "/p/best/weights"))
		for i := 0; l.either(l.b.write(fmt.Sprint("/filler/", i), fmt.Sprintf("%400d", i)), fs.ErrNoSpace); i++ {
		}
		l.Must(errors.Join(l.b.remove("/p/step/weights"), l.b.rmdir("/p/step")))

		l.Must(errors.Join(l.b.removeTree("/filler"), l.b.finishRemovals()))
		l.Within(10*time.Minute, func() error { return l.b.write("/room", "") })
		l.Must(l.b.restore("/p/step"))
		if _, err := l.b.find("/p/step/weights"); err != nil {
			l.Error("the restore has succeeded without the link:", err)
		}
	})
}

// The two limits are those at which creates are refused, and then all that is not a delete.
func TestLosingAnotherNameWhileMetadataIsFullDoesNotBringARemovedTreeBack(t *testing.T) {
	t.Parallel()
	for _, onlyDeletes := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.build("/", "a/ a/idle=1 b/"), l.b.link("/a/idle", "/b/idle"), l.b.write("/a/idle", "2")))
			l.Must(l.b.removeTree("/a"))
			before := l.attr("/b/idle")
			l.a.PretendMetadataIsFull(true, onlyDeletes)
			l.Must(l.a.remove("/b/idle"))
			if after, err := l.b.GetAttr(l.Context(), before.Ino); err != nil || after.Ctime <= before.Ctime {
				l.Errorf("the ctime has not moved: %v", err)
			}
			l.Must(l.b.finishRemovals())
			l.expect("/", "b/")
		})
	}
}

func TestAHardLinkThatTheTrashHasNoRoomForIsNotDeleted(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "step/ step/weights=1 old=2")))
		l.Must(errors.Join(l.b.link("/p/step/weights", "/p/best"), l.b.remove("/p/old")))
		l.b.PretendMetadataIsFull(true, true)
		l.refused(l.b.remove("/p/step/weights"), fs.ErrNoSpace)
		l.Must(l.b.removeTree("/p/step"))
		l.refused(l.b.finishRemovals(), fs.ErrNoSpace)
		l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p/step/other")))
		l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p/old")))
		l.expectTrash("/p", "")
		l.expect("/p", "best=1")

		l.b.PretendMetadataIsFull(false, false)
		l.Must(l.b.restore("/p/step"))
		l.expect("/p", "best=1 step/ step/weights=1")
	})
}

func TestEmptyingTheTrashEndsARemovalThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "step/ step/weights=1")))
		l.Must(errors.Join(l.b.link("/p/step/weights", "/p/best"), l.b.removeTree("/p/step")))
		l.b.PretendMetadataIsFull(true, true)
		l.Must(errors.Join(errorOf(l.b.EmptyTrash(l.Context(), "/p")), l.b.finishRemovals()))
		l.expectTrash("/p", "")
		l.expect("/p", "best=1")
	})
}

// A tool's session does no upkeep, so nothing else tells it that metadata is full.
func TestAToolsRestoreLeavesTheReserveForDeletes(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: 0.01}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start().WithUpkeep(), root}}
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/", "filler/ p/weights=1"), l.b.remove("/p/weights")))
		for i := 0; l.either(l.b.write(fmt.Sprint("/filler/", i), fmt.Sprintf("%400d", i)), fs.ErrNoSpace); i++ {
		}
		if err := l.a.restore("/p/weights"); !errors.Is(err, fs.ErrNoSpace) {
			l.Errorf("clients are refused, and the restore got %v", err)
		}
	})
}
