package projects

// Restores of removed trees of which a part has come back by itself.

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"shoal/internal/fs"
	"shoal/test/stack"
)

// The directory of a running job is removed by mistake, and the job goes on writing its log.
func TestATreeThatWasPutBackInPartCanBeRestored(t *testing.T) {
	t.Parallel()
	for _, isMadeAgain := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(l.b.addProject("/p", withTrash))
			l.Must(errors.Join(l.b.build("/p", "run/ run/stale=0"), l.b.removeTree("/p/run"), l.b.finishRemovals()))
			l.Must(l.b.build("/p", "run/ run/w=1 run/old=1 run/logs/ run/logs/log=1 run/logs/old=1"))
			log := l.attr("/p/run/logs/log").Ino
			l.Must(errors.Join(l.b.remove("/p/run/old"), l.b.remove("/p/run/logs/old"), l.b.removeTree("/p/run")))
			l.Must(errorOf(l.a.Write(l.Context(), l.a.caller(), log, 1, []byte("2"))))
			top := "/p/run"
			if isMadeAgain {
				l.Must(l.b.mkdir(top, 0o777)) // which is open to more users than the tree was
				err := l.b.restore(top)
				l.refused(err, fs.ErrPutBackAside)
				top = strings.Split(err.Error(), `"`)[1]
			}
			l.Must(l.b.restore(top))
			l.expect(top, "logs/ logs/log=12 w=1")
		})
	}
}

// The directories of two running jobs are removed in turn, and each job goes on writing its log.
func TestTwoTreesThatWerePutBackInPartAreBothRestored(t *testing.T) {
	t.Parallel()
	for _, isInPutBack := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			removeWhileWriting := func(tree, log string) {
				file := l.attr(tree + log).Ino
				l.Must(l.b.removeTree(tree))
				l.Must(errorOf(l.a.Write(l.Context(), l.a.caller(), file, 1, []byte("2"))))
				l.Must(l.b.finishRemovals())
			}
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "jobs/ jobs/log=1")))
			if isInPutBack {
				removeWhileWriting("/p/jobs", "/log")
			}
			l.Must(l.b.remove("/p/jobs/log"))
			for _, job := range []string{"/p/jobs/a", "/p/jobs/b"} {
				l.Must(errors.Join(l.b.mkdir(job, 0o755), l.b.build(job, "old=1 d/ d/log=1 d/w=1 d/e/ d/e/w=1")))
				l.Must(l.b.remove(job + "/old"))
				removeWhileWriting(job, "/d/log")
			}
			l.Must(l.b.restore("/p/jobs"))
			for _, job := range []string{"/p/jobs/a", "/p/jobs/b"} {
				l.expect(job, "d/ d/e/ d/e/w=1 d/log=12 d/w=1")
			}
		})
	}
}

// putBackAside removes a running job's directory. The job makes some directories again, and writes its old log.
func (l *lab) putBackAside(madeAgain string) {
	l.Must(l.b.addProject("/p", withTrash))
	l.Must(errors.Join(l.b.build("/p", "run/ run/stale=0"), l.b.removeTree("/p/run"), l.b.finishRemovals()))
	l.Must(l.b.build("/p", "run/ run/w=1 run/old=1 run/d/ run/d/f=1 run/logs/ run/logs/log=1 run/logs/idle=1"))
	log := l.attr("/p/run/logs/log").Ino
	l.Must(errors.Join(l.b.remove("/p/run/old"), l.b.removeTree("/p/run"), l.b.build("/p", madeAgain)))
	l.Must(errors.Join(errorOf(l.b.Write(l.Context(), l.b.caller(), log, 1, []byte("2"))), l.b.finishRemovals()))
}

const restoredRun = "d/ d/f=1 logs/ logs/idle=1 logs/log=12 w=1"

// The live part holds what the removal had to spare, and work goes on in it.
func TestEmptyingTheTrashLeavesAndNamesATreeThatWasPutBackAside(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.putBackAside("run/")
		aside := "/p/" + strings.TrimSuffix(strings.Fields(l.picture("/p"))[0], "/")
		empty := func(path string, left ...string) {
			l.Helper()
			done, err := l.b.EmptyTrash(l.Context(), path)
			if l.Must(err); !slices.Equal(done.LeftAside, left) {
				l.Errorf("emptying %s says that it has left %q, want %q", path, done.LeftAside, left)
			}
		}
		l.Must(errors.Join(l.b.write(aside+"/results", "3"), l.b.remove(aside+"/results")))
		empty("/p/run/d", aside+"/d")
		empty("/p/run", aside)
		l.Must(l.b.restore(aside + "/results"))
		l.Must(errors.Join(l.b.removeTree(aside), l.b.finishRemovals()))
		empty("/p/run", aside)
		l.Must(l.b.restore(aside))
		l.expect(aside, "logs/ logs/log=12 results=3")

		live := l.picture("/p")
		empty(aside)
		empty("/p/run")
		l.expectTrash("/p", "")
		l.expect("/p", live)
	})
}

func TestAProjectThatWasPutBackAsideIsFoundByItsFormerPath(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "w=1 log=1")))
		log := l.attr("/p/log").Ino
		l.Must(errors.Join(l.b.removeTree("/p"), l.b.build("/", "p/")))
		l.Must(errors.Join(errorOf(l.b.Write(l.Context(), l.b.caller(), log, 1, []byte("2"))), l.b.finishRemovals()))
		aside := "/" + strings.TrimSuffix(strings.Fields(l.picture("/"))[0], "/")

		l.expectTrash("/p", aside+"/w")
		l.refused(l.b.restore("/p"), fs.ErrPutBackAside)
		done, err := l.b.EmptyTrash(l.Context(), "/p")
		if l.Must(err); !slices.Equal(done.LeftAside, []string{aside}) {
			l.Errorf("emptying the trash gives %+v", done)
		}
		l.Must(errors.Join(l.b.rmdir("/p"), l.b.restore("/p")))
		l.expect("/", "p/ p/log=12 p/w=1")
	})
}

func TestATreeThatWasPutBackAsideIsRestoredToItsPath(t *testing.T) {
	t.Parallel()
	for _, madeAgain := range []string{"run/", "run/ run/logs/ run/d/"} {
		playWithoutUpkeep(t, func(l *lab) {
			l.putBackAside(madeAgain)
			l.Must(l.b.restore("/p/run/d/f"))
			l.expect("/p/run/d", "f=1")
			l.Must(l.b.restore("/p/run"))
			l.expect("/p/run", restoredRun)
			if all := l.picture("/p"); strings.Contains(all, "not-removed") {
				l.Errorf("the project holds %s", all)
			}
			l.learnUsage()
			l.expectClean()
		})
	}
}

func TestARestoreOfATreeThatWasPutBackAsideReplacesNoNewerFile(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.putBackAside("run/ run/w=new run/logs/ run/logs/log=new")
		done, err := l.b.Restore(l.Context(), "/p/run", fs.RestoreOptions{})
		if l.Must(err); !slices.Equal(done.Skipped, []string{"/p/run/logs/log", "/p/run/w"}) {
			l.Errorf("it has skipped %q", done.Skipped)
		}
		l.expect("/p/run", "d/ d/f=1 logs/ logs/idle=1 logs/log=new w=new")
		l.Must(errorOf(l.b.Restore(l.Context(), "/p/run", fs.RestoreOptions{Replace: true})))
		l.expect("/p/run", restoredRun)
	})
}

func TestAnInterruptedRestoreOfATreeThatWasPutBackAsideCarriesOn(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.putBackAside("run/")
		restoring := pause(l.a.Host, func() error { return l.a.restore("/p/run") })
		l.a.Host.Kill()
		if restoring.Caught && l.picture("/p/run") != restoredRun {
			l.Must(l.b.restore("/p/run"))
		}
		l.expect("/p/run", restoredRun)
	})
}

func TestARestoreOfATreeThatWasPutBackAsidePrefersWhatWasDeletedLater(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.putBackAside("run/ run/w=new run/notes=new")
		l.Must(errors.Join(l.b.remove("/p/run/w"), l.b.remove("/p/run/notes"), l.b.restore("/p/run")))
		l.expect("/p/run", "d/ d/f=1 logs/ logs/idle=1 logs/log=12 notes=new w=new")
	})
}

// A tree that had been removed from it earlier stays in the trash, under the other name.
func TestATreeThatWasPutBackAsideStopsNoLaterRestore(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "run/ run/w=1 run/step/ run/step/f=1 run/log=1")))
		log := l.attr("/p/run/log").Ino
		l.Must(errors.Join(l.b.removeTree("/p/run/step"), l.b.finishRemovals(), l.b.removeTree("/p/run"), l.b.build("/p", "run/")))
		l.Must(errors.Join(errorOf(l.b.Write(l.Context(), l.b.caller(), log, 1, []byte("2"))), l.b.restore("/p/run")))
		l.Must(errors.Join(l.b.remove("/p/run/w"), l.b.restore("/p/run")))
		l.expect("/p", "run/ run/log=12 run/w=1")
	})
}

// A restore that brought back only the later deletion would seem to have restored the tree.
func TestARestoreSaysWhereATreeIsWhosePartWasPutBackAsideAndRemoved(t *testing.T) {
	t.Parallel()
	for _, isRemovedAtOnce := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			l.putBackAside("run/ run/later=")
			aside := "/p/" + strings.TrimSuffix(strings.Fields(l.picture("/p"))[0], "/")
			if isRemovedAtOnce {
				l.Must(l.b.removeTree(aside))
			} else {
				l.Must(errors.Join(l.b.remove(aside+"/logs/log"), l.b.rmdir(aside+"/logs"), l.b.rmdir(aside)))
			}
			l.Must(l.b.remove("/p/run/later"))
			err := l.b.restore("/p/run")
			l.refused(err, fs.ErrPutBackAside)
			l.Must(l.b.restore(strings.Split(err.Error(), `"`)[1]))
			if isRemovedAtOnce {
				l.Must(l.b.restore("/p/run"))
				l.expect("/p/run/d", "f=1")
			} else {
				l.expect(aside+"/d", "f=1")
			}
		})
	}
}
