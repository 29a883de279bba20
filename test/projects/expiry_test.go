package projects

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

const shortPeriod = 10 * time.Second

var withShortTrash = project.Settings{Trash: shortPeriod}

// sweepOnly shows the sweep one inode, as if it had yet to come to the others.
func (l *lab) sweepOnly(ino fs.Ino) {
	ctx := l.Context()
	l.Must(errors.Join(errorOf(l.b.Projects(ctx)), errorOf(l.b.Session.Refresh(ctx))))
	m, err := l.b.Session.Seal(ctx)
	l.Must(err)
	key := inodeKey(ino)
	value, err := l.b.DB.Get(ctx, key)
	if l.Must(err); value != nil {
		l.Must(l.b.Sweep(ctx, m, []txn.Record{{Key: key, Value: value}}))
	}
}

// outlast lets all expire that no restore keeps.
func (l *lab) outlast() {
	time.Sleep(2 * shortPeriod)
	l.Must(errorOf(l.b.Projects(l.Context())))
	l.sweepOnce()
}

// killRestore kills a restore where it is paused. It reports whether one path has come back by then, and another has not.
func (l *lab) killRestore(pause stack.Pause, top string, o fs.RestoreOptions, back, notBack string) bool {
	pause(l.a.Host, func() error { return errorOf(l.a.Restore(l.Context(), top, o)) })
	l.a.Host.Kill()
	// A write that has reached only one drive could otherwise take effect later.
	time.Sleep(time.Second)
	inodes := []byte{keyspace.Inodes}
	l.Must(l.b.DB.Settle(l.Context(), inodes, keyspace.End(inodes), func(_, _ []byte) bool { return true }))
	return errorOf(l.b.find(back)) == nil && errorOf(l.b.find(notBack)) != nil
}

func isWrite(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }

// halfway plays a script once for each write of a restore. The script reports whether it has caught that restore halfway.
func halfway(t *testing.T, script func(*lab, stack.Pause) bool) {
	var wasCaught bool
	for _, pause := range stack.PausesAt(isWrite) {
		playWithoutUpkeep(t, func(l *lab) { wasCaught = script(l, pause) || wasCaught })
	}
	if !wasCaught {
		t.Error("the restore was never caught halfway")
	}
}

func (l *lab) restoreWith(top string, o fs.RestoreOptions) fs.Restoration {
	l.Helper()
	done, err := l.b.Restore(l.Context(), top, o)
	l.Must(err)
	return done
}

var waysToRemove = map[string]func(user) error{
	"at once":    func(u user) error { return errors.Join(u.removeTree("/p/d"), u.finishRemovals()) },
	"one by one": func(u user) error { return errors.Join(u.remove("/p/d/f"), u.remove("/p/d/g"), u.rmdir("/p/d")) },
	"only files": func(u user) error { return errors.Join(u.remove("/p/d/f"), u.remove("/p/d/g")) },
}

func TestARestoreSaysIfItsItemsHadExpiredBeforeTheTrashWasLengthened(t *testing.T) {
	t.Parallel()
	for how, remove := range waysToRemove {
		for _, before := range []project.Settings{withShortTrash, {}} {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/f=1 d/g=2 e/ e/f=3")))
				lost := l.attr("/p/d/f").Ino
				l.Must(errors.Join(remove(l.b), l.b.addProject("/p", before)))
				time.Sleep(shortPeriod + fs.PurgeDelay)
				l.sweepOnly(lost)
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Minute}), l.b.removeTree("/p/e"), l.b.addProject("/p", withTrash)))

				if done := l.restoreWith("/p/d", fs.RestoreOptions{}); !done.MayBeIncomplete {
					l.Errorf("removed %s under %+v, the restore gives %+v", how, before, done)
				}
				if done := l.restoreWith("/p/e", fs.RestoreOptions{}); done.MayBeIncomplete {
					l.Errorf("the restore of what never expired gives %+v", done)
				}
				l.expect("/p", "d/ d/g=2 e/ e/f=3")
			})
		}
	}
}

// The restore is paused at each of its writes while its items expire. It may be killed there too.
func TestARestoreSaysIfAFileExpiresBeforeItIsKept(t *testing.T) {
	t.Parallel()
	for how, remove := range waysToRemove {
		for _, isKilled := range []bool{false, true} {
			for step, pause := range stack.PausesAt(isWrite) {
				playWithoutUpkeep(t, func(l *lab) {
					const period = time.Second
					l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: period}), l.b.build("/p", "d/ d/f=1 d/g=2")))
					lost := l.attr("/p/d/f").Ino
					l.Must(remove(l.b))
					var first, done fs.Restoration
					restoring := pause(l.a.Host, func() (err error) {
						first, err = l.a.Restore(l.Context(), "/p/d", fs.RestoreOptions{})
						return err
					})
					time.Sleep(period + fs.PurgeDelay)
					l.sweepOnly(lost)
					if isKilled && restoring.Caught {
						// Its next write, which may be that of its plan, still lands.
						trap := l.a.Host.PauseAfter(func(_ int, op *fabric.Op) bool { return isWrite(op) })
						stack.Interrupt(l.a.Host, trap, restoring.Wake)
						l.a.Host.Kill()
						var err error
						if done, err = l.b.Restore(l.Context(), "/p/d", fs.RestoreOptions{}); !l.either(err, fs.ErrNotFound) {
							return
						}
					} else {
						l.Must(restoring.Wake())
						done = first
					}
					if got := l.picture("/p"); got != "d/ d/f=1 d/g=2" && !done.MayBeIncomplete {
						l.Errorf("removed %s, paused at step %d, killed: %v. It brings back %q, and gives %+v", how, step, isKilled, got, done)
					}
				})
			}
		}
	}
}

func TestARestoreThatIsRunAgainBringsBackTheKeysThatItHadChosen(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for _, isRelative := range []bool{false, true} {
		halfway(t, func(l *lab, pause stack.Pause) bool {
			// Each time that it is given, "--since 10s" means a later moment.
			options := func() (o fs.RestoreOptions) {
				if isRelative {
					o.Since, o.Period = fs.Time(l.b.Session.Now().Add(-shortPeriod).UnixNano()), "10s"
				}
				return o
			}
			settings := withShortTrash
			if isRelative {
				settings = withTrash
			}
			l.Must(errors.Join(l.b.addProject("/p", settings), l.b.put("/p/t/d/old/", ""), l.b.put("/p/t/d/old/f", "1"), l.b.deleteKey("/p/t/d/old/")))
			time.Sleep(shortPeriod)
			l.Must(errors.Join(l.b.put("/p/t/d/e/", ""), l.b.deleteKey("/p/t/d/e/"), l.b.deleteKey("/p/t/d/old/f")))
			if !l.killRestore(pause, "/p/t", options(), "/p/t", "/p/t/d/old/f") {
				return false
			}
			l.outlast()

			done := l.restoreWith("/p/t", options())
			if _, err := l.b.Head(l.Context(), root, "p", "t/d/e/"); err != nil || done.MayBeIncomplete {
				l.Errorf("the key gets %v, and the restore gives %+v", err, done)
			}
			l.refused(errorOf(l.b.Head(l.Context(), root, "p", "t/d/old/")), fs.ErrNotFound)
			return true
		})
	}
}

func TestTheTrashListsWhatAnUnfinishedRestoreKeeps(t *testing.T) {
	t.Parallel()
	for _, later := range []project.Settings{withShortTrash, {}} {
		halfway(t, func(l *lab, pause stack.Pause) bool {
			l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "t/ t/d/ t/d/e/ t/d/e/f=1 other=")))
			l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals(), l.b.remove("/p/other")))
			if !l.killRestore(pause, "/p/t", fs.RestoreOptions{}, "/p/t", "/p/t/d/e/f") {
				return false
			}
			l.Must(l.b.addProject("/p", later))
			time.Sleep(2 * shortPeriod)

			items, err := l.b.Trash(l.Context(), "/p")
			l.Must(err)
			if len(items) == 0 || items[len(items)-1].Path != "/p/t/d/e/f" || items[0].Path == "/p/other" {
				l.Fatalf("the trash holds %+v", items)
			}
			if left := items[0].Expires.Std().Sub(l.b.Session.Now()); left < 29*24*time.Hour {
				l.Errorf("%s is said to expire in %v", items[0].Path, left)
			}
			// What is listed can be restored, even by one who does not know the first command.
			l.outlast()
			l.Must(l.b.restore("/p/t/d"))
			l.expect("/p", "t/ t/d/ t/d/e/ t/d/e/f=1")
			return true
		})
	}
}

func TestARestoreOfATreeThatWasPutBackAsideCarriesOnAfterItsPeriod(t *testing.T) {
	for name, isRelative := range map[string]bool{"of the trash": false, "of --since": true} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.putBackAside("run/")
				options := fs.RestoreOptions{Period: "10s"}
				restoring := pause(l.a.Host, func() error { return errorOf(l.a.Restore(l.Context(), "/p/run", options)) })
				l.a.Host.Kill()
				again := options
				if isRelative {
					again.Since = fs.Time(l.b.Session.Now().UnixNano())
				} else {
					l.Must(l.b.addProject("/p", project.Settings{}))
				}
				done, err := l.b.Restore(l.Context(), "/p/run", again)
				if restoring.Caught && l.either(err, fs.ErrNotFound) {
					l.expect("/p/run", restoredRun)
					if done.MayBeIncomplete && done.Resumed != 0 {
						l.Errorf("the restore gives %+v", done)
					}
				}
			})
		})
	}
}

// The restore is killed when t/d is back but still empty. Something is done to that, and all expires.
func TestARestoreThatIsRunAgainAccountsForAllThatItChose(t *testing.T) {
	testtier.Heavy(t)
	const whole = "t/ t/d/ t/d/f=1 t/d/g=1 t/h=2"
	tidy := func(l *lab) error { return l.b.rmdir("/p/t/d") }
	for name, c := range map[string]struct {
		isOneByOne   bool
		meanwhile    func(*lab) error
		want         string
		isIncomplete bool
	}{
		"nothing":                     {meanwhile: func(*lab) error { return nil }, want: whole},
		"it is removed":               {meanwhile: tidy, want: whole},
		"it never went, and goes now": {isOneByOne: true, meanwhile: tidy, want: whole},
		"it is moved away": {
			meanwhile: func(l *lab) error { return l.b.rename("/p/t/d", "/p/e") },
			want:      "e/ e/f=1 e/g=1 t/ t/h=2",
		},
		"it is moved away, and removed": {
			meanwhile: func(l *lab) error { return errors.Join(l.b.rename("/p/t/d", "/p/e"), l.b.rmdir("/p/e")) },
			want:      "e/ e/f=1 e/g=1 t/ t/h=2",
		},
		"it is moved into a tree that has yet to be taken apart": {
			meanwhile: func(l *lab) error {
				return errors.Join(l.b.build("/p", "x/"), l.b.rename("/p/t/d", "/p/x/d"), l.b.removeTree("/p/x"))
			},
			want: "t/ t/h=2 x/ x/d/ x/d/f=1 x/d/g=1",
		},
		"it is moved away, and has yet to be taken apart": {
			meanwhile: func(l *lab) error { return errors.Join(l.b.rename("/p/t/d", "/p/e"), l.b.removeTree("/p/e")) },
			want:      "e/ e/f=1 e/g=1 t/ t/h=2",
		},
		"it is removed for good": {
			meanwhile: func(l *lab) error { return errors.Join(l.b.addProject("/p", project.Settings{}), tidy(l)) },
			want:      "t/ t/h=2", isIncomplete: true,
		},
		"its trash is emptied": {
			meanwhile: func(l *lab) error { return errorOf(l.b.EmptyTrash(l.Context(), "/p/t/d")) },
			want:      "t/ t/d/ t/h=2", isIncomplete: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			halfway(t, func(l *lab, pause stack.Pause) bool {
				l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "t/ t/d/ t/d/f=1 t/h=2"), l.b.link("/p/t/d/f", "/p/t/d/g")))
				if c.isOneByOne {
					l.Must(errors.Join(l.b.remove("/p/t/d/f"), l.b.remove("/p/t/d/g"), l.b.remove("/p/t/h")))
				} else {
					l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals()))
				}
				if !l.killRestore(pause, "/p/t", fs.RestoreOptions{}, "/p/t/d", "/p/t/d/f") || l.picture("/p/t/d") != "" {
					return false
				}
				l.Must(c.meanwhile(l))
				l.outlast()
				done, err := l.b.Restore(l.Context(), "/p/t", fs.RestoreOptions{})
				if c.isOneByOne && done.Resumed == 0 {
					return false // It had yet to finish its plan.
				}
				l.Must(err)
				l.expect("/p", c.want)
				if done.MayBeIncomplete != c.isIncomplete {
					l.Errorf("the restore gives %+v", done)
				}
				return true
			})
		})
	}
}

// The restore is paused when t/d is there but still empty, and that is removed.
func TestARestoreWhoseDirectoryIsRemovedFailsAndKeepsTheRest(t *testing.T) {
	for how, remove := range map[string]func(user, string) error{"rmdir": user.rmdir, "as a tree": user.removeTree} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			halfway(t, func(l *lab, pause stack.Pause) bool {
				l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "t/ t/d/ t/d/e/ t/d/e/f=1 t/h=2")))
				l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals()))
				restoring := pause(l.a.Host, func() error { return l.a.restore("/p/t") })
				isRemoved := errorOf(l.b.find("/p/t/d")) == nil && l.picture("/p/t/d") == "" && remove(l.b, "/p/t/d") == nil
				err := restoring.Wake()
				if !isRemoved {
					return false
				}
				if err != nil {
					l.outlast()
					l.Must(l.b.restore("/p/t"))
				}
				l.expect("/p", "t/ t/d/ t/d/e/ t/d/e/f=1 t/h=2")
				return true
			})
		})
	}
}

// The second run finds a newer, partial tree at its path. In the control, nothing is removed.
func TestARestoreWhoseOwnPathIsRemovedAccountsForAllThatItChose(t *testing.T) {
	const whole = "a/ a/t/ a/t/d/ a/t/d/f=1"
	remove := func(l *lab, path string) error { return errors.Join(l.b.removeTree(path), l.b.finishRemovals()) }
	for name, c := range map[string]struct {
		meanwhile func(*lab) error
		want      string
	}{
		"control":                      {func(*lab) error { return nil }, whole},
		"removed":                      {func(l *lab) error { return remove(l, "/p/a/t") }, whole},
		"the directory above, removed": {func(l *lab) error { return remove(l, "/p/a") }, whole},
		"added to, and removed": {
			func(l *lab) error { return errors.Join(l.b.write("/p/a/t/g", "2"), remove(l, "/p/a/t")) },
			whole + " a/t/g=2",
		},
		"another tree takes its path, and is removed": {
			func(l *lab) error {
				return errors.Join(remove(l, "/p/a/t"), l.b.build("/p/a", "t/ t/g=2"), remove(l, "/p/a/t"))
			},
			"a/ a/t/ a/t/g=2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			halfway(t, func(l *lab, pause stack.Pause) bool {
				l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", whole), remove(l, "/p/a/t")))
				if !l.killRestore(pause, "/p/a/t", fs.RestoreOptions{}, "/p/a/t/d", "/p/a/t/d/f") {
					return false
				}
				l.outlast()
				l.Must(c.meanwhile(l))
				if done := l.restoreWith("/p/a/t", fs.RestoreOptions{}); done.MayBeIncomplete {
					l.Errorf("the restore gives %+v", done)
				}
				l.expect("/p", c.want)
				return true
			})
		})
	}
}

// The first run ends when t is back, and t/taken is in use. The second is killed at each of its writes.
func TestARestoreWhoseOwnPathIsRemovedCanBeInterruptedAgain(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "t/ t/f=1 t/taken=2")))
		l.Must(errors.Join(l.b.remove("/p/t/f"), l.b.remove("/p/t/taken"), l.b.mkdir("/p/t/taken", 0o755)))
		ctx, kill := context.WithCancel(l.Context())
		defer kill()
		l.Must(errorOf(l.b.Restore(ctx, "/p/t", fs.RestoreOptions{Report: func(fs.Restoration) { kill() }})))
		l.Must(errors.Join(l.b.rename("/p/t/taken", "/p/away"), l.b.removeTree("/p/t"), l.b.finishRemovals()))

		const whole = "away/ t/ t/f=1 t/taken=2"
		l.killRestore(pause, "/p/t", fs.RestoreOptions{}, "/p/t", "/p/t/taken")
		if l.picture("/p") != whole {
			l.Must(l.b.restore("/p/t"))
		}
		l.expect("/p", whole)
	})
}

// The inode that has stood for a name goes when that is restored, and has not been lost.
func TestARestoreThatIsRunAgainMissesNoHardLinkThatIsBack(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "t/ t/f=1"), l.b.link("/p/t/f", "/p/t/g"), l.b.link("/p/t/f", "/p/t/h")))
		l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals()))
		pause(l.a.Host, func() error { return l.a.restore("/p/t") })
		l.a.Host.Kill()
		if done, err := l.b.Restore(l.Context(), "/p/t", fs.RestoreOptions{}); l.either(err, fs.ErrNotFound) && done.MayBeIncomplete {
			l.Errorf("the restore gives %+v", done)
		}
		l.expect("/p", "t/ t/f=1 t/g=1 t/h=1")
	})
}

// The restore is paused at each of its writes while the trash is emptied of one hard link. It is killed there, or a few writes later.
func TestARestoreThatIsRunAgainSaysIfTheTrashWasEmptiedOfAHardLink(t *testing.T) {
	for writes := range 8 {
		t.Run(fmt.Sprint(writes, " more writes"), func(t *testing.T) {
			t.Parallel()
			halfway(t, func(l *lab, pause stack.Pause) bool {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "f=1 t/ t/g=2"), l.b.link("/p/f", "/p/t/link")))
				l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals()))
				restoring := pause(l.a.Host, func() error { return l.a.restore("/p/t") })
				l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p/t/link")))
				for i := 0; i < writes && restoring.Caught; i++ {
					trap := l.a.Host.PauseAfter(func(_ int, op *fabric.Op) bool { return isWrite(op) })
					restoring = stack.Interrupt(l.a.Host, trap, restoring.Wake)
				}
				l.a.Host.Kill()
				done, err := l.b.Restore(l.Context(), "/p/t", fs.RestoreOptions{})
				if !l.either(err, fs.ErrNotFound) || done.Resumed == 0 {
					return false
				}
				if got := l.picture("/p/t"); got != "g=2 link=1" && !done.MayBeIncomplete {
					l.Errorf("it brings back %q, and gives %+v", got, done)
				}
				return true
			})
		})
	}
}

// Where files keep being deleted, one is always about to expire. A restore that failed for
// that would be run again, and would then put back the versions that it had replaced.
func TestARestoreOfSingleFilesFailsOnlyIfOneHasGone(t *testing.T) {
	t.Parallel()
	for _, isSwept := range []bool{false, true} {
		for step, pause := range stack.PausesAt(isWrite) {
			playWithoutUpkeep(t, func(l *lab) {
				const period = time.Second
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: period}), l.b.build("/p", "d/ d/f=1 d/g=2")))
				oldest := l.attr("/p/d/f").Ino
				l.Must(errors.Join(l.b.remove("/p/d/f"), l.b.remove("/p/d/g")))
				var done fs.Restoration
				restoring := pause(l.a.Host, func() (err error) {
					done, err = l.a.Restore(l.Context(), "/p/d", fs.RestoreOptions{})
					return err
				})
				time.Sleep(period + fs.PurgeDelay)
				if isSwept {
					l.sweepOnly(oldest)
				}
				l.Must(restoring.Wake())
				if got := l.picture("/p"); done.MayBeIncomplete == (got == "d/ d/f=1 d/g=2") {
					l.Errorf("paused at step %d, swept: %v. It brings back %q, and gives %+v", step, isSwept, got, done)
				}
			})
		}
	}
}

// Where directories or hard links keep being deleted, one is always about to expire.
func TestARestoreThatBringsBackAllSucceedsThoughSomeWasAboutToExpire(t *testing.T) {
	for name, path := range map[string]string{"control": "/p/t/f", "directory": "/p/t/d", "hard link": "/p/t/h"} {
		t.Run(name, func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "t/ t/d/ t/f=1 t/g=2"), l.b.link("/p/t/g", "/p/t/h")))
				remove := l.b.remove
				if l.attr(path).Kind == fs.Directory {
					remove = l.b.rmdir
				}
				l.Must(remove(path))
				time.Sleep(shortPeriod - 200*time.Millisecond)

				done := l.restoreWith("/p/t", fs.RestoreOptions{})
				l.expect("/p", "t/ t/d/ t/f=1 t/g=2 t/h=2")
				if done.MayBeIncomplete {
					l.Errorf("all is back, and the restore gives %+v", done)
				}
			})
		})
	}
}

// dropNotesOfPlan makes the one plan that is stored like those of earlier builds, which had no last piece of notes.
func (l *lab) dropNotesOfPlan() {
	var pieces []txn.Record
	plans := []byte{keyspace.Restores}
	l.Must(l.b.DB.Scan(l.Context(), plans, keyspace.End(plans), func(key, value []byte) bool {
		pieces = append(pieces, txn.Record{Key: slices.Clone(key), Value: slices.Clone(value)})
		return true
	}))
	l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
		const onePiece = 1
		tx.Put(pieces[0].Key, append([]byte{onePiece}, pieces[0].Value[1:]...))
		tx.Put(pieces[1].Key, nil)
		return nil
	}))
}

func TestARestoreThatAnEarlierBuildBeganSaysIfItsItemsHaveGone(t *testing.T) {
	t.Parallel()
	for _, haveGone := range []bool{false, true} {
		halfway(t, func(l *lab, pause stack.Pause) bool {
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "t/ t/d/ t/d/f=1")))
			l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals()))
			if !l.killRestore(pause, "/p/t", fs.RestoreOptions{}, "/p/t", "/p/t/d/f") {
				return false
			}
			l.dropNotesOfPlan()
			if haveGone {
				l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p")))
			}
			if done := l.restoreWith("/p/t", fs.RestoreOptions{}); done.Resumed == 0 || done.MayBeIncomplete != haveGone {
				l.Errorf("it brings back %q, and gives %+v", l.picture("/p"), done)
			}
			return true
		})
	}
}

// The restore of t is killed once its file is back, and is never run again. Its plan keeps the directories above that file.
func TestAnAbandonedRestoreBringsNoExpiredDirectoryIntoAnother(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "t/ t/d/ t/d/f=1 other=2"), l.b.remove("/p/t/d/f")))
		ctx, kill := context.WithCancel(l.Context())
		defer kill()
		l.Must(errorOf(l.b.Restore(ctx, "/p/t", fs.RestoreOptions{Report: func(fs.Restoration) { kill() }})))
		l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals()))
		l.outlast()
		l.expectTrash("/p", "/p/t /p/t/d")

		l.Must(l.b.remove("/p/other"))
		if done := l.restoreWith("/p", fs.RestoreOptions{}); done.MayBeIncomplete {
			l.Errorf("the restore gives %+v", done)
		}
		l.expect("/p", "other=2")
	})
}

// Here the file has yet to come back, so its expired directories are needed.
func TestWhatAnAbandonedRestoreKeepsComesBackWithItsDirectoriesInAnother(t *testing.T) {
	t.Parallel()
	halfway(t, func(l *lab, pause stack.Pause) bool {
		l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "t/ t/d/ t/d/e/ t/d/e/f=1")))
		l.Must(errors.Join(l.b.remove("/p/t/d/e/f"), l.b.rmdir("/p/t/d/e")))
		if !l.killRestore(pause, "/p/t", fs.RestoreOptions{}, "/p/t/d/e", "/p/t/d/e/f") {
			return false
		}
		l.Must(errors.Join(l.b.rmdir("/p/t/d/e"), l.b.rmdir("/p/t/d"), l.b.rmdir("/p/t")))
		l.outlast()
		l.Must(l.b.restore("/p"))
		l.expect("/p", "t/ t/d/ t/d/e/ t/d/e/f=1")
		return true
	})
}

// Each file was deleted a little before its directory, and has expired when the restore begins.
func TestADirectoryThatIsAboutToExpireComesBackWithItsFilesOrFails(t *testing.T) {
	t.Parallel()
	const gap = 100 * time.Millisecond
	for files, isWhole := range map[int]bool{5: true, 40: false} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "d/")))
			for i := range files {
				l.Must(errors.Join(l.b.write(fmt.Sprint("/p/d/", i), ""), l.b.remove(fmt.Sprint("/p/d/", i))))
				time.Sleep(gap)
			}
			l.Must(errors.Join(l.b.rmdir("/p/d"), errorOf(l.b.Projects(l.Context()))))
			time.Sleep(shortPeriod - gap/2)
			done := l.restoreWith("/p/d", fs.RestoreOptions{})
			if done.MayBeIncomplete == isWhole || (done.Files == int64(files)) != isWhole {
				l.Errorf("of %d files, the restore gives %+v", files, done)
			}
		})
	}
}

// The restore's network is so slow that its tree is due, and meets the sweep, before it has been listed.
func TestTheSweepSparesWhatASlowRestoreHasYetToChoose(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "d/ d/f=1 d/g=2")))
			file := l.attr("/p/d/f").Ino
			l.dig("/p/d", "deep", 300)
			l.removeAtOnce("/p/d")
			items, err := l.b.Trash(l.Context(), "/p/d/f")
			l.Must(err)
			time.Sleep(items[0].Expires.Std().Sub(l.b.Session.Now()) - 100*time.Millisecond)

			var done fs.Restoration
			var restoring sync.WaitGroup
			restoring.Go(func() { done, err = l.a.Restore(l.a.Session.Context(), "/p/d", fs.RestoreOptions{}) })
			for began := time.Now(); time.Since(began) < fs.PurgeDelay+time.Second; time.Sleep(time.Millisecond) {
				l.a.Host.Pause()
				time.Sleep(100 * time.Millisecond)
				l.a.Host.Resume()
			}
			l.sweepOnly(file)
			l.expect("/p", "")
			if isKilled {
				l.a.Host.Kill()
				l.b.WithUpkeep()
				time.Sleep(6 * maxAge)
				l.expectUsage("/p", project.Usage{})
				return
			}
			restoring.Wait()
			if l.Must(err); done.MayBeIncomplete || done.Files != 2 {
				l.Errorf("the restore gives %+v", done)
			}
		})
	}
}
