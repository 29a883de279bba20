package projects

// Restores that race with the expiry of the trash.

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

// Its plan has several pieces. What it has not chosen expires as ever.
func TestWhatARestoreHasChosenDoesNotExpire(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const files, period = 1000, 10 * time.Second
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ other=")))
		for i := range files {
			l.Must(l.b.write(fmt.Sprint("/p/d/", i), ""))
		}
		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.finishRemovals(), l.b.remove("/p/other")))
		l.Must(l.b.addProject("/p", project.Settings{Trash: period}))
		go l.a.Restore(l.Context(), "/p/d", fs.RestoreOptions{})
		for errorOf(l.b.find("/p/d")) != nil {
			time.Sleep(time.Millisecond)
		}
		l.a.Host.Kill()
		time.Sleep(period + fs.PurgeDelay)
		l.Must(errorOf(l.b.Projects(l.Context())))
		l.sweepOnce()

		done, err := l.b.Restore(l.Context(), "/p/d", fs.RestoreOptions{})
		l.Must(err)
		if back := len(strings.Fields(l.picture("/p/d"))); back != files || done.MayBeIncomplete {
			l.Errorf("%d files are back, and the restore gives %+v", back, done)
		}
		l.Must(l.b.addProject("/p", withTrash))
		l.expectTrash("/p", "")
	})
}

func TestARestoreSaysIfSomeOfItsTreeHasGoneMeanwhile(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }) {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/f=1 d/g=2"), l.b.removeTree("/p/d"), l.b.finishRemovals()))
			var done fs.Restoration
			restoring := pause(l.a.Host, func() (err error) {
				done, err = l.a.Restore(l.Context(), "/p/d", fs.RestoreOptions{})
				return err
			})
			l.Must(errors.Join(errorOf(l.b.EmptyTrash(l.Context(), "/p/d/g")), restoring.Wake()))
			if got := l.picture("/p/d"); done.MayBeIncomplete != (got != "f=1 g=2") {
				l.Errorf("paused at step %d, it brings back %q, and gives %+v", step, got, done)
			}
		})
	}
}

// The restore is killed at each write between its first directory and its file, and is run again when all has expired.
func TestWhatARestoreNeedsDoesNotExpire(t *testing.T) {
	for name, remove := range map[string]func(*lab) fs.RestoreOptions{
		"the directories of its files": func(l *lab) fs.RestoreOptions {
			l.Must(l.b.remove("/p/t/d/e/f"))
			before := fs.Time(l.b.Session.Now().UnixNano())
			time.Sleep(time.Second)
			l.Must(errors.Join(l.b.rmdir("/p/t/d/e"), l.b.rmdir("/p/t/d"), l.b.rmdir("/p/t")))
			return fs.RestoreOptions{Before: before}
		},
		"the files of its links": func(l *lab) fs.RestoreOptions {
			l.Must(errors.Join(l.b.link("/p/t/d/e/f", "/p/copy"), l.b.removeTree("/p/t"), l.b.finishRemovals(), l.b.remove("/p/copy")))
			return fs.RestoreOptions{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			halfway(t, func(l *lab, pause stack.Pause) bool {
				const period = 10 * time.Second
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: period}), l.b.build("/p", "t/ t/d/ t/d/e/ t/d/e/f=1")))
				options := remove(l)
				if !l.killRestore(pause, "/p/t", options, "/p/t", "/p/t/d/e/f") {
					return false
				}
				time.Sleep(2 * period)
				l.Must(errorOf(l.b.Projects(l.Context())))
				l.sweepOnce()
				l.Must(errorOf(l.b.Restore(l.Context(), "/p/t", options)))
				l.expect("/p", "t/ t/d/ t/d/e/ t/d/e/f=1")
				return true
			})
		})
	}
}
