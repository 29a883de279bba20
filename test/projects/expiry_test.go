package projects

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
)

const shortPeriod = 10 * time.Second

var withShortTrash = project.Settings{Trash: shortPeriod}

// sweepOnly shows the sweep one inode, as if it had yet to come to the others.
func (l *lab) sweepOnly(ino fs.Ino) {
	ctx := l.Context()
	l.Must(errors.Join(errorOf(l.b.Projects(ctx)), errorOf(l.b.Session.Refresh(ctx))))
	m, err := l.b.Session.Seal(ctx)
	l.Must(err)
	key := binary.BigEndian.AppendUint64([]byte{keyspace.Inodes}, uint64(ino))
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

// killRestore begins a restore, and kills it once a path has come back.
func (l *lab) killRestore(top string, o fs.RestoreOptions, first string) {
	go l.a.Restore(l.Context(), top, o)
	for errorOf(l.b.find(first)) != nil {
	}
	l.a.Host.Kill()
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
}

func TestARestoreSaysIfItsItemsHadExpiredBeforeTheTrashWasLengthened(t *testing.T) {
	t.Parallel()
	for how, remove := range waysToRemove {
		for _, before := range []project.Settings{withShortTrash, {}} {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/f=1 d/g=2 e/ e/f=3")))
				lost := l.attr("/p/d/f").Ino
				l.Must(errors.Join(remove(l.b), l.b.addProject("/p", before)))
				time.Sleep(shortPeriod)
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
			for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }) {
				playWithoutUpkeep(t, func(l *lab) {
					const period = time.Second
					l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: period}), l.b.build("/p", "d/ d/f=1 d/g=2")))
					lost := l.attr("/p/d/f").Ino
					l.Must(remove(l.b))
					var done fs.Restoration
					restoring := pause(l.a.Host, func() (err error) {
						done, err = l.a.Restore(l.Context(), "/p/d", fs.RestoreOptions{})
						return err
					})
					time.Sleep(period)
					l.sweepOnly(lost)
					if isKilled && restoring.Caught {
						// Its next write, which may be that of its plan, still lands.
						trap := l.a.Host.PauseAfter(func(_ int, op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent })
						stack.Interrupt(l.a.Host, trap, restoring.Wake)
						l.a.Host.Kill()
						var err error
						if done, err = l.b.Restore(l.Context(), "/p/d", fs.RestoreOptions{}); !l.either(err, fs.ErrNotFound) {
							return
						}
					} else {
						l.Must(restoring.Wake())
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
	t.Parallel()
	for _, isRelative := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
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
			l.killRestore("/p/t", options(), "/p/t")
			l.outlast()

			done := l.restoreWith("/p/t", options())
			if _, err := l.b.Head(l.Context(), root, "p", "t/d/e/"); err != nil || done.MayBeIncomplete {
				l.Errorf("the key gets %v, and the restore gives %+v", err, done)
			}
			l.refused(errorOf(l.b.Head(l.Context(), root, "p", "t/d/old/")), fs.ErrNotFound)
		})
	}
}

func TestTheTrashListsWhatAnUnfinishedRestoreKeeps(t *testing.T) {
	t.Parallel()
	for _, later := range []project.Settings{withShortTrash, {}} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.build("/p", "t/ t/d/ t/d/e/ t/d/e/f=1 other=")))
			l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.finishRemovals(), l.b.remove("/p/other")))
			l.killRestore("/p/t", fs.RestoreOptions{}, "/p/t")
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
