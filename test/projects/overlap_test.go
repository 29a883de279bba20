package projects

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/stack"
)

func (l *lab) removeAtOnce(path string) {
	l.Helper()
	l.Must(errors.Join(l.b.removeTree(path), l.b.finishRemovals()))
}

func TestAnAbandonedRestoreReplacesNothingInATreeThatWasRemovedLater(t *testing.T) {
	t.Parallel()
	halfway(t, func(l *lab, pause stack.Pause) bool {
		options := fs.RestoreOptions{Replace: true}
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/f=old")))
		l.removeAtOnce("/p/d")
		if !l.killRestore(pause, "/p/d", options, "/p/d", "/p/d/f") {
			return false
		}
		l.Must(l.b.write("/p/d/f", "new"))
		l.removeAtOnce("/p/d")
		l.refused(errorOf(l.b.Restore(l.Context(), "/p/d", options)), fs.ErrAmbiguousRestore)
		options.Afresh = true
		l.restoreWith("/p/d", options)
		l.expect("/p/d", "f=new")
		return true
	})
}

// Directories come back first, then files, and then their further names.
func TestARestoreOfAnOlderVersionIsWholeAfterItsPartHasBeenRemoved(t *testing.T) {
	t.Parallel()
	halfway(t, func(l *lab, pause stack.Pause) bool {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "kept=2 d/ d/f=ancient")))
		l.removeAtOnce("/p/d")
		l.Must(errors.Join(l.b.build("/p", "d/ d/empty/ d/f=good"), l.b.link("/p/kept", "/p/d/link")))
		l.removeAtOnce("/p/d")
		time.Sleep(time.Second)
		options := fs.RestoreOptions{Before: fs.Time(l.b.Session.Now().UnixNano())}
		if !l.killRestore(pause, "/p/d", options, "/p/d/f", "/p/d/link") {
			return false
		}
		l.Must(l.b.write("/p/d/later", "3"))
		l.removeAtOnce("/p/d")
		l.refused(errorOf(l.b.Restore(l.Context(), "/p/d", options)), fs.ErrAmbiguousRestore)
		options.Resume = true
		if done := l.restoreWith("/p/d", options); done.MayBeIncomplete || done.Skipped != nil {
			l.Errorf("the restore gives %+v", done)
		}
		l.expect("/p/d", "empty/ f=good link=2")
		return true
	})
}

// The same words, "--before 2s", mean the old tree the first time, and the new one the second.
func TestAnAbandonedRestoreByAgeDoesNotTakeThePlaceOfALaterOne(t *testing.T) {
	t.Parallel()
	halfway(t, func(l *lab, pause stack.Pause) bool {
		byAge := func() fs.RestoreOptions {
			return fs.RestoreOptions{Before: fs.Time(l.b.Session.Now().Add(-2 * time.Second).UnixNano()), Period: "before 2s"}
		}
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/f=old")))
		l.removeAtOnce("/p/d")
		time.Sleep(3 * time.Second)
		if !l.killRestore(pause, "/p/d", byAge(), "/p/d", "/p/d/f") {
			return false
		}
		l.Must(l.b.write("/p/d/f", "new"))
		l.removeAtOnce("/p/d")
		time.Sleep(3 * time.Second)
		again := byAge()
		l.refused(errorOf(l.b.Restore(l.Context(), "/p/d", again)), fs.ErrAmbiguousRestore)
		l.expect("/p", "")
		again.Afresh = true
		l.restoreWith("/p/d", again)
		if got := l.picture("/p/d"); got != "f=new" {
			l.Errorf("the restore succeeds with %q", got)
		}
		return true
	})
}

func TestATreeThatWasRestoredInTwoStepsIsNotTakenForAnOlderVersion(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "next/ next/a=1 next/b=2 next/sub/ next/sub/c=3 data/")))
		l.removeAtOnce("/p/next")
		l.Must(errors.Join(l.b.restore("/p/next/a"), l.b.restore("/p/next"), l.b.remove("/p/next/b")))
		l.removeAtOnce("/p/next/sub")
		l.removeAtOnce("/p/data")
		l.Must(errors.Join(l.b.rename("/p/next", "/p/data"), l.b.restore("/p/data")))
		l.expect("/p/data", "a=1 b=2 sub/ sub/c=3")
	})
}

func TestAnEmptyLaterDirectoryDoesNotHideTheRestOfATree(t *testing.T) {
	t.Parallel()
	for _, remove := range []func(user, string) error{user.rmdir, user.removeTree} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/a=1 d/b=2")))
			l.removeAtOnce("/p/d")
			l.Must(errors.Join(l.b.build("/p", "d/"), remove(l.b, "/p/d"), l.b.restore("/p/d/a")))
			if err := l.b.restore("/p/d"); err != nil {
				l.Errorf("the rest does not come back: %v", err)
			}
			l.expect("/p/d", "a=1 b=2")
		})
	}
}

// removeLinkedTrees leaves a file in the trash as /p/second/f, and an inode that stands for /p/first/f.
// Different front-ends make those two, so that a listing reads them separately.
func (l *lab) removeLinkedTrees() {
	l.Must(errors.Join(l.b.addProject("/p", withTrash), l.a.build("/p", "first/ second/ first/f=1"), l.b.link("/p/first/f", "/p/second/f")))
	l.removeAtOnce("/p/first")
	l.removeAtOnce("/p/second")
}

func TestARestoreBringsBackTheNameOfAFileThatAnotherHasTaken(t *testing.T) {
	for fate, isKilled := range map[string]bool{"woken": false, "killed": true} {
		t.Run(fate, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.removeLinkedTrees()
				restoring := pause(l.a.Host, func() error { return l.a.restore("/p/second") })
				l.Must(l.b.restore("/p/first"))
				if isKilled {
					l.a.Host.Kill()
					l.either(l.b.restore("/p/second"), fs.ErrNotFound)
				} else {
					l.Must(restoring.Wake())
				}
				l.expect("/p", "first/ first/f=1 second/ second/f=1")
			})
		})
	}
}

func TestARestoreFollowsARenamedDirectoryWhoseFileAnotherHasTaken(t *testing.T) {
	halfway(t, func(l *lab, pause stack.Pause) bool {
		l.removeLinkedTrees()
		if !l.killRestore(pause, "/p/second", fs.RestoreOptions{}, "/p/second", "/p/second/f") {
			return false
		}
		l.Must(errors.Join(l.b.restore("/p/first"), l.b.rename("/p/second", "/p/moved")))
		if done := l.restoreWith("/p/second", fs.RestoreOptions{}); l.picture("/p/moved") == "" && !done.MayBeIncomplete {
			l.Errorf("the file is missing, and the restore gives %+v", done)
		}
		return true
	})
}

// The restore is paused at each step until it has chosen, and brought back its directory.
func TestARestoreMissesNoFileThatEmptyingHandsOverToItsPath(t *testing.T) {
	t.Parallel()
	var hasChosen bool
	for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return !isWrite(op) }) {
		if hasChosen {
			break
		}
		playWithoutUpkeep(t, func(l *lab) {
			l.removeLinkedTrees()
			var done fs.Restoration
			restoring := pause(l.a.Host, func() (err error) {
				done, err = l.a.Restore(l.Context(), "/p/first", fs.RestoreOptions{})
				return err
			})
			hasChosen = errorOf(l.b.find("/p/first")) == nil
			l.Must(errors.Join(errorOf(l.b.EmptyTrash(l.Context(), "/p/second")), restoring.Wake()))
			if l.picture("/p/first") != "f=1" && !done.MayBeIncomplete && done.Unlinkable == nil {
				l.Errorf("paused at step %d, it leaves the file out, and gives %+v", step, done)
			}
		})
	}
}
