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
