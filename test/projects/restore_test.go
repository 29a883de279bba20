package projects

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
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

func (l *lab) expectOneFile(names ...string) {
	l.Helper()
	for _, name := range names {
		if file := l.attr(name); file.Ino != l.attr(names[0]).Ino || int(file.Links) != len(names) {
			l.Fatalf("%s is inode %#x, with %d links", name, file.Ino, file.Links)
		}
	}
}

func TestHardLinksComeBackFromTheTrash(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(l.b.build("/p", "step/ step/sub/ step/weights=1 best/"))
		names := []string{"/p/step/weights", "/p/step/copy", "/p/step/sub/copy", "/p/best/weights"}
		for _, name := range names[1:] {
			l.Must(l.b.link(names[0], name))
		}
		l.Must(errors.Join(l.b.removeTree("/p/step"), l.b.finishRemovals()))
		l.expectOneFile("/p/best/weights")
		l.Must(l.b.restore("/p/step"))
		l.expectOneFile(names...)

		// The file itself is now in the trash, under a name outside the tree.
		l.Must(errors.Join(l.b.removeTree("/p/step"), l.b.finishRemovals(), l.b.remove("/p/best/weights"), l.b.restore("/p/step")))
		l.expectOneFile(names[:3]...)
		l.expectTrash("/p", "/p/best/weights")
		l.Must(l.b.restore("/p/best"))
		l.expectOneFile(names...)
		l.expectTrash("/p", "")

		l.Must(errors.Join(l.b.remove("/p/best/weights"), l.b.removeTree("/p/step"), errorOf(l.b.EmptyTrash(l.Context(), "/p/step"))))
		l.Must(l.b.restore("/p/best"))
		l.expect("/p", "best/ best/weights=1")
		time.Sleep(maxAge)
		l.expectUsage("/p", l.trueUsage("/p"))
		l.expectClean()
	})
}

// The restore is paused, or killed, while the trash is emptied of its file.
func TestARestoreTakesNoFileFromTheNameThatEmptyingHasLeftIt(t *testing.T) {
	for fate, isKilled := range map[string]bool{"woken": false, "killed": true} {
		t.Run(fate, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "kept=1 t/"), l.b.link("/p/kept", "/p/t/f")))
				l.Must(errors.Join(l.b.remove("/p/kept"), l.b.removeTree("/p/t"), l.b.finishRemovals()))
				var first fs.Restoration
				restoring := pause(l.a.Host, func() (err error) {
					first, err = l.a.Restore(l.Context(), "/p/t", fs.RestoreOptions{})
					return err
				})
				l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p/t/f")))
				var done fs.Restoration
				if isKilled {
					l.a.Host.Kill()
					var err error
					if done, err = l.b.Restore(l.Context(), "/p/t", fs.RestoreOptions{}); !l.either(err, fs.ErrNotFound) || done.Resumed == 0 {
						return
					}
				} else {
					l.Must(restoring.Wake())
					done = first
				}
				if l.picture("/p/t") == "" && !done.MayBeIncomplete {
					l.Errorf("the file is missing, and the restore gives %+v", done)
				}
				l.Must(l.b.restore("/p/kept"))
				l.expect("/p", "kept=1 t/", "kept=1 t/ t/f=1")
			})
		})
	}
}

func TestARestoredHardLinkHasNoTagsThatAnotherKeyWasGiven(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "step=1"), l.b.link("/p/step", "/p/best"), l.b.remove("/p/best")))
		tag := func([]byte) []byte { return []byte("scratch") }
		l.either(l.b.EditOwnMeta(l.Context(), l.b.caller(), "p", "step", tag), fs.ErrHardLinked)
		l.Must(l.b.restore("/p/best"))
		best, err := l.b.Head(l.Context(), root, "p", "best")
		if l.Must(err); len(best.Meta) > 0 {
			l.Errorf("the restored key has %q", best.Meta)
		}
	})
}

func TestARestoreNamesAHardLinkWhoseFileHasGone(t *testing.T) {
	t.Parallel()
	beforeCountedNames(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "step=1"), l.b.link("/p/step", "/p/best"), l.b.remove("/p/best")))
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.remove("/p/step"), l.b.addProject("/p", withTrash)))
		if done := l.restoreWith("/p/best", fs.RestoreOptions{}); !slices.Equal(done.Unlinkable, []string{"/p/best"}) {
			l.Fatalf("the restore of a link to a file that has gone gives %+v", done)
		}
	})
}

// The file is in the trash under the name that it lost last. One command is paused while another does the same.
func TestEmptyingOnePathSparesTheBytesOfHardLinksAtOthers(t *testing.T) {
	dirs := []string{"/p/t/a", "/p/t/b", "/p/t/c"}
	for how, remove := range map[string]func(user) error{
		"in turn": func(u user) error {
			return errors.Join(u.remove("/p/t/a/f"), u.remove("/p/t/b/f"), u.remove("/p/t/c/f"))
		},
		"at once": func(u user) error { return errors.Join(u.removeTree("/p/t"), u.finishRemovals()) },
	} {
		t.Run(how, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "t/ t/a/ t/b/ t/c/ t/a/f=bytes")))
				l.Must(errors.Join(l.b.link("/p/t/a/f", "/p/t/b/f"), l.b.link("/p/t/a/f", "/p/t/c/f"), remove(l.b)))
				items, err := l.b.Trash(l.Context(), "/p")
				l.Must(err)
				holder := path.Dir(items[slices.IndexFunc(items, func(item fs.TrashItem) bool { return item.Size > 0 })].Path)

				var first fs.Emptying
				emptying := pause(l.a.Host, func() (err error) {
					first, err = l.a.EmptyTrash(l.Context(), holder)
					return err
				})
				l.Must(errors.Join(errorOf(l.b.EmptyTrash(l.Context(), holder)), emptying.Wake()))
				if !emptying.Caught && first.Freed.TrashBytes != 0 {
					l.Errorf("it says that it has freed %+v", first.Freed)
				}
				l.expectTrash(holder, "")
				l.Must(l.b.restore("/p/t"))
				var others []string
				for _, dir := range slices.DeleteFunc(slices.Clone(dirs), func(dir string) bool { return dir == holder }) {
					l.expect(dir, "f=bytes")
					others = append(others, dir+"/f")
				}
				l.expectOneFile(others...)
				l.expectTrash("/p", "")
				l.learnUsage()
				l.expectClean()
			})
		})
	}
}

func TestProjectsComeBackAfterTheDirectoriesAboveThemAreRemoved(t *testing.T) {
	for how, remove := range map[string]func(user) error{
		"at once": func(u user) error { return u.removeTree("/labs") },
		"one by one": func(u user) (err error) {
			for _, team := range []string{"/labs/speech", "/labs/vision"} {
				err = errors.Join(err, u.remove(team+"/data/f"), u.rmdir(team+"/data"), u.rmdir(team))
			}
			return errors.Join(err, u.rmdir("/labs"))
		},
	} {
		t.Run(how, func(t *testing.T) {
			play(t, func(l *lab) {
				for i, team := range []string{"speech", "vision"} {
					top := "/labs/" + team + "/data"
					l.Must(errors.Join(l.b.addProject(top, project.Settings{Trash: time.Duration(2-i) * time.Hour}), l.b.write(top+"/f", team)))
				}
				before := l.picture("/labs")
				l.Must(errors.Join(remove(l.b), l.b.restore("/labs")))
				l.expect("/labs", before)

				// The project that keeps /labs goes for good, and the other still needs it.
				l.Must(errors.Join(remove(l.b), errorOf(l.b.EmptyTrash(l.Context(), "/labs/speech"))))
				l.Within(time.Minute, l.b.Swept)
				time.Sleep(3 * maxAge)
				l.Must(l.b.restore("/labs/vision/data"))
				l.expect("/labs", "vision/ vision/data/ vision/data/f=vision")
				time.Sleep(maxAge)
				l.expectClean()
			})
		})
	}
}

func TestARestoreCannotNestProjects(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/a/p", withTrash), l.b.removeTree("/a/p")))
		l.refused(l.b.addProject("/a", project.Settings{}), fs.ErrNested)
		l.Must(errors.Join(errorOf(l.b.EmptyTrash(l.Context(), "/a/p")), l.b.addProject("/a", project.Settings{})))
	})
}

func TestKeysThatEndInASlashComeBackFromTheTrash(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(l.b.withDraft("", func(d *fs.Draft) error {
			return errorOf(l.b.Put(l.Context(), root, "p", "d/", d, fs.Label{Tag: []byte("tag"), Meta: []byte("meta")}, nil))
		}))
		l.Must(errors.Join(l.b.put("/p/d/f", "1"), l.b.deleteKey("/p/d/")))
		l.refused(errorOf(l.b.Head(l.Context(), root, "p", "d/")), fs.ErrNotFound)
		l.Must(errors.Join(l.b.deleteKey("/p/d/f"), l.b.restore("/p")))
		marker, err := l.b.Head(l.Context(), root, "p", "d/")
		if l.Must(err); string(marker.Tag) != "tag" || string(marker.Meta) != "meta" {
			l.Fatalf("the key has come back with %+v", marker.Label)
		}
	})
}

func TestATreeWhosePathsGrowVeryLongComesBackWhole(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		dir := "/p/t"
		for range 22 {
			l.Must(errors.Join(l.b.mkdir(dir, 0o755), l.b.write(dir+"/f", "1")))
			dir += "/" + strings.Repeat("n", 250)
		}
		before := l.picture("/p")
		l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.restore("/p/t")))
		l.expect("/p", before)
	})
}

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

func TestAFilesRestoreDoesNotBringBackItsDirectorysKey(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.put("/p/d/", ""), l.b.put("/p/d/f", "1")))
		l.Must(errors.Join(l.b.deleteKey("/p/d/"), l.b.deleteKey("/p/d/f"), l.b.restore("/p/d/f")))
		l.refused(errorOf(l.b.Head(l.Context(), root, "p", "d/")), fs.ErrNotFound)
	})
}

func TestAProjectIsNotRestoredIntoOneThatHasTakenItsPlace(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/x/a/p", withTrash), l.b.removeTree("/x/a"), l.b.finishRemovals()))
		l.Must(errors.Join(l.b.addProject("/x/y", project.Settings{}), l.b.rename("/x/y", "/x/a"), l.b.restore("/x/a/p")))
		l.expect("/x", "a/")
	})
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

func TestTheKeyOfADirectoryThatStayedComesBackFromTheTrash(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.put("/p/d/", ""), l.b.put("/p/d/f", "1"), l.b.deleteKey("/p/d/")))
		l.either(l.b.restore("/p/d"), fs.ErrNotFound)
		if _, err := l.b.Head(l.Context(), root, "p", "d/"); err != nil {
			l.Error("the key has not come back:", err)
		}
	})
}

func TestTheKeyOfADirectoryThatStayedIsAnItemOfTheTrash(t *testing.T) {
	testtier.Heavy(t)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Minute}), l.b.put("/p/d/f", "1")))
		for _, end := range []func(){
			func() { l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p"))) },
			func() { l.Must(l.b.restore("/p")) },
			func() { time.Sleep(15 * time.Minute) },
		} {
			l.Must(errors.Join(l.b.put("/p/d/", ""), l.b.deleteKey("/p/d/")))
			l.expectTrash("/p", "/p/d/")
			end()
			time.Sleep(maxAge)
			l.expectTrash("/p", "")
			l.expectUsage("/p", project.Usage{Bytes: 1, Files: 1})
		}
		l.expect("/p", "d/ d/f=1")
		l.expectClean()
	})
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

func TestATreeIsRestoredAsItWasAfterAPartOfItHasBeen(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"/p/a/sub/keep", "/p/a/sub"} {
		for _, rest := range []string{"/p/a", "/p"} {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "a/ a/w=1 a/bad=1 a/sub/ a/sub/keep=1 a/sub/secret=1")))
				l.Must(errors.Join(l.b.remove("/p/a/bad"), l.b.remove("/p/a/sub/secret"), l.b.removeTree("/p/a")))
				l.Must(errors.Join(l.b.restore(part), l.b.restore(rest)))
				l.expect("/p/a", "sub/ sub/keep=1 w=1")
			})
		}
	}
}

// The first restore takes one version of the directory out of the trash, so that it no longer competes there with the other.
func TestVersionsOfADirectoryAreNotMixedAfterOneFileHasBeenRestored(t *testing.T) {
	t.Parallel()
	for first, want := range map[string]string{
		"manifest":   "manifest=new sub/ sub/shard0=new",
		"sub/shard0": "manifest=new sub/ sub/shard0=new",
		"sub/shard2": "manifest=new sub/ sub/shard0=new sub/shard2=old",
	} {
		for _, rest := range []string{"/p/job", "/p/job/latest"} {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "job/")))
				for _, version := range []string{"manifest=old extra=old sub/ sub/shard0=old sub/shard1=old sub/shard2=old", "manifest=new sub/ sub/shard0=new"} {
					l.Must(errors.Join(l.b.mkdir("/p/job/latest", 0o755), l.b.build("/p/job/latest", version)))
					l.Must(errors.Join(l.b.removeTree("/p/job/latest"), l.b.finishRemovals()))
				}
				l.Must(errors.Join(l.b.restore("/p/job/latest/"+first), l.b.restore(rest)))
				if got := l.picture("/p/job/latest"); got != want {
					l.Errorf("after %s, a restore of %s leaves %q", first, rest, got)
				}
			})
		}
	}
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

// hideRun makes and removes /p/exp/run as a native mount does if its log is open. It returns what follows the close.
func (l *lab) hideRun() (closeLog func()) {
	const log, run = fs.HiddenPrefix + "1", "/p/exp/" + fs.HiddenPrefix + "2"
	l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "exp/ exp/run/ exp/run/w=1 exp/run/log=")))
	l.Must(errors.Join(l.b.remove("/p/exp/run/w"), l.b.rename("/p/exp/run/log", "/p/exp/run/"+log), l.b.rename("/p/exp/run", run)))
	return func() { l.Must(errors.Join(l.b.remove(run+"/"+log), l.b.rmdir(run))) }
}

func TestATreeThatAMountHasHiddenKeepsItsPathInTheTrash(t *testing.T) {
	play(t, func(l *lab) {
		l.hideRun()()
		l.Must(l.b.restore("/p/exp/run"))
		l.expect("/p/exp/run", fs.HiddenPrefix+"1= w=1")
	})
}

func TestATreeThatAMountHasHiddenCanBeRestoredWhileItsFileIsOpen(t *testing.T) {
	const log, logs, run = fs.HiddenPrefix + "1", fs.HiddenPrefix + "2", fs.HiddenPrefix + "3"
	t.Parallel()
	for _, madeAgain := range []string{"", "run/"} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "run/ run/w=1 run/logs/ run/logs/idle=2 run/logs/log=3")))
			l.Must(errors.Join(l.b.remove("/p/run/w"), l.b.remove("/p/run/logs/idle"), l.b.rename("/p/run/logs/log", "/p/run/logs/"+log)))
			l.Must(errors.Join(l.b.rename("/p/run/logs", "/p/run/"+logs), l.b.rename("/p/run", "/p/"+run)))
			l.expectTrash("/p/run", "/p/run/logs/idle /p/run/w")
			l.Must(errors.Join(l.b.build("/p", madeAgain), l.b.restore("/p/run"), l.b.write("/p/run/logs/new", "4")))
			l.expect("/p/run", "logs/ logs/"+log+"=3 logs/idle=2 logs/new=4 w=1")
		})
	}
}

func TestARestoreOfAHiddenTreeBringsBackADirectoryThatHeldOnlyOpenFiles(t *testing.T) {
	const log, day, logs, run = fs.HiddenPrefix + "1", fs.HiddenPrefix + "2", fs.HiddenPrefix + "3", fs.HiddenPrefix + "4"
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "run/ run/w=1 run/logs/ run/logs/day/ run/logs/day/log=3")))
		l.Must(errors.Join(l.b.remove("/p/run/w"), l.b.rename("/p/run/logs/day/log", "/p/run/logs/day/"+log), l.b.rename("/p/run/logs/day", "/p/run/logs/"+day)))
		l.Must(errors.Join(l.b.rename("/p/run/logs", "/p/run/"+logs), l.b.rename("/p/run", "/p/"+run), l.b.restore("/p/run")))
		l.expect("/p/run", "logs/ logs/day/ logs/day/"+log+"=3 w=1")
	})
}

// Nothing of the other directory of that name may come back with it.
func TestARestoreChoosesTheLaterOfAHiddenDirectoryAndOneInTheTrash(t *testing.T) {
	t.Parallel()
	makeAndRemove := func(l *lab) {
		l.Must(errors.Join(l.b.build("/p/exp", "run/ run/other=2"), l.b.remove("/p/exp/run/other"), l.b.rmdir("/p/exp/run")))
	}
	playWithoutUpkeep(t, func(l *lab) {
		l.hideRun()
		makeAndRemove(l)
		l.Must(l.b.restore("/p/exp/run"))
		l.expect("/p/exp/run", "other=2")
	})
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "exp/")))
		makeAndRemove(l)
		l.Must(errors.Join(l.b.build("/p/exp", "run/ run/w=1"), l.b.remove("/p/exp/run/w")))
		l.Must(errors.Join(l.b.rename("/p/exp/run", "/p/exp/"+fs.HiddenPrefix+"1"), l.b.restore("/p/exp/run")))
		l.expect("/p/exp", "run/ run/w=1")
	})
}

func TestAHiddenDirectoryDoesNotTakeThePlaceOfANewerOneInTheTrash(t *testing.T) {
	t.Parallel()
	for _, isRemovedAtOnce := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			closeLog := l.hideRun()
			l.Must(l.a.build("/p/exp", "run/ run/w=2"))
			if isRemovedAtOnce {
				l.Must(errors.Join(l.b.removeTree("/p/exp"), l.b.restore("/p/exp")))
			} else {
				l.Must(errors.Join(l.b.remove("/p/exp/run/w"), l.b.rmdir("/p/exp/run")))
				closeLog()
				l.Must(l.b.restore("/p/exp/run"))
			}
			l.expect("/p/exp/run", "w=2")
		})
	}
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

func TestTheTrashShowsTheLengthOfAFileThatHasOtherNames(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.write("/p/f", "123"), l.b.link("/p/f", "/p/g"), l.b.remove("/p/f")))
		items, err := l.b.Trash(l.Context(), "/p")
		if l.Must(err); len(items) != 1 || items[0].Length != 3 || items[0].Size != 0 {
			l.Errorf("the trash holds %+v", items)
		}
	})
}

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

// The sweep of an earlier build may delete files before the restore has listed them, so that it never knows of them.
func TestARestoreSaysIfItsTreeExpiresBeforeItHasChosen(t *testing.T) {
	t.Parallel()
	playWithout(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: 2 * time.Second}), l.b.build("/p", "d/ d/f=1")))
		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.finishRemovals()))
		items, err := l.b.Trash(l.Context(), "/p/d")
		l.Must(err)
		time.Sleep(items[0].Expires.Std().Sub(l.b.Session.Now()) - 100*time.Millisecond)
		if done, err := l.b.Restore(l.Context(), "/p/d", fs.RestoreOptions{}); err != nil || !done.MayBeIncomplete {
			l.Errorf("the restore gives %+v, %v", done, err)
		}
	}, cluster.DelayedPurges)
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
