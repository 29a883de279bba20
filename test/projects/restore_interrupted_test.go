package projects

// Restores that are killed and run again, or that race.

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

// interruptRestore kills a restore at one of its writes, and runs it again, as the command says to.
func (l *lab) interruptRestore(pause stack.Pause, top string, o fs.RestoreOptions, want string) {
	l.Helper()
	restoring := pause(l.a.Host, func() error { return errorOf(l.a.Restore(l.Context(), top, o)) })
	l.a.Host.Kill()
	time.Sleep(maxAge)
	if restoring.Caught && l.picture("/p") != want {
		l.Must(errorOf(l.b.Restore(l.Context(), top, o)))
	}
	l.expect("/p", want)
}

func TestARestoreThatReplacesFilesCanBeRunAgain(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", withTrash))
		for _, version := range []string{"older", "good", "bad"} {
			l.Must(errors.Join(l.b.put("/p/labels/a", version), l.b.put("/p/labels/b", version)))
		}
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		l.interruptRestore(pause, "/p/labels", fs.RestoreOptions{Replace: true}, "labels/ labels/a=good labels/b=good")
	})
}

func TestARestoreOfATreeCanBeRunAgain(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(errors.Join(l.b.build("/p", "d/ d/stale=older"), l.b.removeTree("/p/d"), l.b.finishRemovals()))
		l.Must(errors.Join(l.b.build("/p", "d/ d/f=1 d/deleted=1"), l.b.link("/p/d/f", "/p/d/g"), l.b.remove("/p/d/deleted")))
		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.finishRemovals()))
		l.interruptRestore(pause, "/p/d", fs.RestoreOptions{}, "d/ d/f=1 d/g=1")
	})
}

// The plan is too long for one record, and "since" has moved on when the command is run again.
func TestARestoreSkipsNothingThatAnotherHasRestored(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "t/ t/f=1"), l.b.link("/p/t/f", "/p/t/g")))
		l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals()))
		var done fs.Restoration
		loser := pause(l.a.Host, func() (err error) {
			done, err = l.a.Restore(l.Context(), "/p/t", fs.RestoreOptions{})
			return err
		})
		l.either(l.b.restore("/p/t"), fs.ErrNotFound)
		l.either(loser.Wake(), fs.ErrNotFound)
		l.expect("/p", "t/ t/f=1 t/g=1")
		if done.Skipped != nil || done.Unlinkable != nil {
			l.Errorf("the paused restore reports %+v", done)
		}
	})
}

func TestALargeRestoreIsResumedOnce(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const files = 1000
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.mkdir("/p/d", 0o755), l.b.write("/p/d/earlier", ""), l.b.remove("/p/d/earlier")))
		for i := range files {
			l.Must(l.b.write(fmt.Sprint("/p/d/", i), ""))
		}
		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.finishRemovals()))
		go l.a.Restore(l.Context(), "/p/d", fs.RestoreOptions{Since: 1, Period: "2h"})
		for errorOf(l.b.find("/p/d")) != nil {
			time.Sleep(time.Millisecond)
		}
		l.a.Host.Kill()

		done, err := l.b.Restore(l.Context(), "/p/d", fs.RestoreOptions{Since: 2, Period: "2h"})
		if l.Must(err); done.Resumed == 0 || len(strings.Fields(l.picture("/p/d"))) != files {
			l.Fatalf("the second restore gives %+v", done)
		}
		done, err = l.b.Restore(l.Context(), "/p/d", fs.RestoreOptions{Since: 3, Period: "2h"})
		if l.Must(err); done.Resumed != 0 || done.Files != 1 {
			l.Fatalf("the third restore gives %+v", done)
		}
	})
}

func TestARestoreThatIsKilledBeforeItsReportIsNotUndoneByAnother(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.put("/p/f", "good"), l.b.put("/p/f", "bad")))
		var hasReported atomic.Bool
		options := fs.RestoreOptions{Replace: true, Report: func(fs.Restoration) { hasReported.Store(true) }}
		pause(l.a.Host, func() error { return errorOf(l.a.Restore(l.a.Session.Context(), "/p", options)) })
		l.a.Host.Kill()
		if !hasReported.Load() {
			l.Must(errorOf(l.b.Restore(l.Context(), "/p", options)))
		}
		l.expect("/p", "f=good")
	})
}
