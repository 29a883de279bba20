package projects

import (
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
)

func (u user) undo(p string, since fs.Time) (fs.Restoration, error) {
	return u.Restore(u.Session.Context(), p, fs.RestoreOptions{Since: since, UndoesOneMistake: true})
}

func TestARestoreLeavesAJournalInTheTrash(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "d/ d/db=1")))
		for range 3 {
			time.Sleep(time.Millisecond)
			l.Must(errors.Join(l.b.write("/p/d/journal", "old"), l.b.remove("/p/d/journal"), l.b.put("/p/d/replaced", "2")))
		}
		time.Sleep(2 * time.Second)
		l.Must(errors.Join(l.b.remove("/p/d/db"), l.b.remove("/p/d/replaced"), l.b.rmdir("/p/d")))
		done, err := l.b.undo("/p/d", 0)
		if err != nil || done.MayBeIncomplete || !slices.Equal(done.Scratch, []string{"/p/d/journal"}) {
			l.Errorf("the restore has left %q (%v)", done.Scratch, err)
		}
		l.expect("/p", "d/ d/db=1 d/replaced=2")
		l.Must(errorOf(l.b.undo("/p/d/journal", 0)))
		l.expect("/p", "d/ d/db=1 d/journal=old d/replaced=2")
	})
}

func TestARestoreAsksWhichOccasionWasTheMistake(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "lock=1 a=2 b=3"), l.b.remove("/p/lock")))
		time.Sleep(time.Minute)
		l.Must(errors.Join(l.b.remove("/p/a"), l.b.remove("/p/b")))
		_, err := l.b.undo("/p", 0)
		several, isRefused := errors.AsType[*fs.SeveralOccasions](err)
		if !isRefused || several.Example != "/p/lock" {
			l.Fatalf("the restore gets %v", err)
		}
		l.expect("/p", "")
		l.Must(errorOf(l.b.undo("/p", several.Last)))
		l.expect("/p", "a=2 b=3")
	})
}

func TestARestoreSaysThatAPartMayHaveExpired(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Minute}), l.b.build("/p", "a=1 b=2"), l.b.remove("/p/a")))
		time.Sleep(8 * time.Second)
		l.Must(l.b.remove("/p/b"))
		time.Sleep(56 * time.Second)
		if done, err := l.b.undo("/p", 0); err != nil || done.Files != 1 || !done.MayBeIncomplete {
			l.Errorf("the restore says %+v (%v)", done, err)
		}
	})
}

// A database's log comes and goes with each run. Here the mistake takes it, or follows its removal closely.
func TestAScratchFileThatWentWithTheMistakeIsNotLeftQuietly(t *testing.T) {
	for name, isInUse := range map[string]bool{"in use": true, "just removed": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "d/ d/db=1")))
				for range 2 {
					l.Must(errors.Join(l.b.write("/p/d/log", "old"), l.b.remove("/p/d/log")))
					time.Sleep(time.Second)
				}
				l.Must(l.b.write("/p/d/log", "new"))
				if isInUse {
					time.Sleep(500 * time.Millisecond)
				}
				l.Must(l.b.remove("/p/d/log"))
				if !isInUse {
					time.Sleep(500 * time.Millisecond)
				}
				l.Must(errors.Join(l.b.remove("/p/d/db"), l.b.rmdir("/p/d")))
				done, err := l.b.undo("/p/d", 0)
				l.Must(err)
				if isInUse {
					l.expect("/p", "d/ d/db=1 d/log=new")
				} else if !done.MayBeIncomplete || !slices.Equal(done.Doubtful, []string{"/p/d/log"}) {
					l.Errorf("the restore says %+v", done)
				}
			})
		})
	}
}

// No time tells whether the last journal was in use, and SQLite would take it for the sign of a crash.
func TestTheJournalOfSQLiteNeverComesBackUnasked(t *testing.T) {
	for name, commits := range map[string]int{"a young database": 1, "an old database": 4} {
		t.Run(name, func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "db=1 input=2 data=3 my-journal=4")))
				for range commits {
					time.Sleep(time.Millisecond)
					l.Must(l.b.write("/p/db-journal", "old"))
					time.Sleep(500 * time.Millisecond)
					l.Must(l.b.remove("/p/db-journal"))
				}
				l.Must(l.b.remove("/p/input"))
				time.Sleep(4 * time.Second)
				l.Must(errors.Join(l.b.remove("/p/data"), l.b.remove("/p/my-journal")))

				done, err := l.b.undo("/p", 0)
				if err != nil || !done.MayBeIncomplete || !slices.Equal(done.Doubtful, []string{"/p/db-journal"}) {
					l.Errorf("the restore says %+v (%v)", done, err)
				}
				l.expect("/p", "data=3 db=1 input=2 my-journal=4")
				l.Must(errorOf(l.b.undo("/p/db-journal", 0)))
			})
		})
	}
}

func TestARestoreDoubtsAJournalThatLayAfterItsLastWrite(t *testing.T) {
	for lay, wantsDoubt := range map[time.Duration]bool{time.Millisecond: false, 2 * time.Second: true} {
		t.Run(lay.String(), func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "db=1")))
				for range 4 {
					time.Sleep(time.Millisecond)
					l.Must(l.b.write("/p/db-journal", "old"))
					time.Sleep(lay)
					l.Must(l.b.remove("/p/db-journal"))
				}
				time.Sleep(2 * time.Second)
				l.Must(l.b.remove("/p/db"))
				if done, err := l.b.undo("/p", 0); err != nil || done.MayBeIncomplete != wantsDoubt {
					l.Errorf("after %v, the restore says %+v (%v)", lay, done, err)
				}
				l.expect("/p", "db=1")
			})
		})
	}
}

func TestADirectoryHasNoJournal(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "a/ a-journal=1 b/ b/f=2 b-journal=3")))
		l.Must(errors.Join(l.b.remove("/p/a-journal"), l.b.remove("/p/b/f"), l.b.rmdir("/p/b"), l.b.remove("/p/b-journal")))
		if done, err := l.b.undo("/p", 0); err != nil || done.MayBeIncomplete || done.Files != 3 {
			l.Errorf("the restore says %+v (%v)", done, err)
		}
	})
}

func TestARestoreLeavesTheJournalOfAYoungDatabase(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "db=1 journal=old"), l.b.remove("/p/journal")))
		time.Sleep(3 * time.Second)
		l.Must(l.b.remove("/p/db"))
		_, refusal := l.b.undo("/p", 0)
		if _, err := l.b.find("/p/journal"); refusal == nil && err == nil {
			l.Error("the journal has come back")
		}
	})
}

// A program commits once, and deletes another file with its journal. The mistake follows.
func TestARestoreAsksAboutAJournalOfAnyName(t *testing.T) {
	for name, c := range map[string]struct {
		lay, untilMistake time.Duration
		victim            string
	}{
		"beside a living file":  {0, 3 * time.Second, "data"},
		"beside a deleted file": {0, 3 * time.Second, "db"},
		"after a long wait":     {time.Minute, 3 * time.Second, "db"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "input=2 data=3 db=0 undo=old")))
				time.Sleep(c.lay)
				l.Must(errors.Join(l.b.writeAt("/p/db", 0, "1"), l.b.remove("/p/undo"), l.b.remove("/p/input")))
				time.Sleep(c.untilMistake)
				l.Must(l.b.remove("/p/" + c.victim))

				_, err := l.b.undo("/p", 0)
				if asked, isRefused := errors.AsType[*fs.PossibleJournals](err); !isRefused || !slices.Equal(asked.Paths, []string{"/p/undo"}) {
					l.Fatalf("the restore gets %v, about %v", err, asked)
				}
				l.expect("/p", map[string]string{"data": "db=1", "db": "data=3"}[c.victim])
				l.Must(errorOf(l.b.Restore(l.Context(), "/p", fs.RestoreOptions{UndoesOneMistake: true, Journals: fs.LeaveJournals})))
				l.expect("/p", "data=3 db=1 input=2")
				l.Must(errorOf(l.b.Restore(l.Context(), "/p", fs.RestoreOptions{UndoesOneMistake: true, Journals: fs.RestoreJournals})))
				l.expect("/p", "data=3 db=1 input=2 undo=old")
			})
		})
	}
}

func TestARestoreAsksAboutACommitJustBeforeItsDirectoryWasEmptied(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "db=0 undo=old")))
		l.Must(errors.Join(l.b.writeAt("/p/db", 0, "1"), l.b.remove("/p/undo")))
		time.Sleep(300 * time.Millisecond)
		l.Must(l.b.remove("/p/db"))
		if _, err := l.b.undo("/p", 0); !errors.As(err, new(*fs.PossibleJournals)) {
			l.Errorf("the restore gets %v", err)
		}
	})
}

func TestARestoreAsksAboutTheJournalOfADatabaseThatHasBeenWrittenSince(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "data=3 db=0 undo=old")))
		l.Must(errors.Join(l.b.writeAt("/p/db", 0, "1"), l.b.remove("/p/undo")))
		time.Sleep(3 * time.Second)
		l.Must(errors.Join(l.b.remove("/p/data"), l.b.writeAt("/p/db", 0, "2")))
		if _, err := l.b.undo("/p", 0); !errors.As(err, new(*fs.PossibleJournals)) {
			l.Errorf("the restore gets %v", err)
		}
	})
}

func TestARestoreAsksNothingAboutPlainMistakes(t *testing.T) {
	for name, mistake := range map[string]func(*lab) error{
		"some files that were just written": func(l *lab) error { return errors.Join(l.b.remove("/p/a"), l.b.remove("/p/b")) },
		"all, beside a log that was in use": func(l *lab) error {
			l.Must(l.b.writeAt("/p/log", 0, "1"))
			l.Must(l.b.remove("/p/a"))
			time.Sleep(50 * time.Millisecond)
			return errors.Join(l.b.remove("/p/b"), l.b.remove("/p/c"), l.b.remove("/p/log"))
		},
		"files that were written in parallel": func(l *lab) error {
			return errors.Join(l.b.writeAt("/p/a", 0, "2"), l.b.writeAt("/p/log", 0, "1"), l.b.remove("/p/b"), l.b.remove("/p/c"))
		},
		"one new file, beside a log that is in use": func(l *lab) error {
			return errors.Join(l.b.writeAt("/p/log", 0, "1"), l.b.remove("/p/b"))
		},
		"old files, one by one, beside a log that is in use": func(l *lab) error {
			time.Sleep(time.Minute)
			l.Must(l.b.remove("/p/a"))
			time.Sleep(3 * time.Second)
			return errors.Join(l.b.remove("/p/b"), l.b.writeAt("/p/log", 0, "1"))
		},
		"one file of a job that has ended": func(l *lab) error {
			l.Must(l.b.writeAt("/p/log", 0, "1"))
			time.Sleep(time.Minute)
			return l.b.remove("/p/b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "log=1 a=2 b=3 c=4")))
				l.Must(mistake(l))
				l.Must(errorOf(l.b.undo("/p", 0)))
				l.expect("/p", "a=2 b=3 c=4 log=1")
			})
		})
	}
}
