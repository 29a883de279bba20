package projects

// Which restore a command means, when an earlier one is unfinished.

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

// abandonRestore kills a restore when it has done all but forget its plan.
func (l *lab) abandonRestore(top string, o fs.RestoreOptions) {
	l.Helper()
	ctx, kill := context.WithCancel(l.Context())
	defer kill()
	o.Report = func(fs.Restoration) { kill() }
	l.Must(errorOf(l.b.Restore(ctx, top, o)))
}

func TestARestoreWithNoOptionsBringsBackWhatWasLastDeletedDespiteAnAbandonedOne(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(user) error
		want      string
	}{
		"another file": {
			func(u user) error { return errors.Join(u.write("/p/t/g", "new"), u.remove("/p/t/g")) },
			"d/ d/e=old d/f=old g=new h=old",
		},
		"a later version of a file": {
			func(u user) error { return errors.Join(u.write("/p/t/d/f", "new"), u.remove("/p/t/d/f")) },
			"d/ d/e=old d/f=new h=old",
		},
		"a later version of a directory": {
			func(u user) error {
				return errors.Join(u.removeTree("/p/t/d"), u.build("/p/t", "d/ d/f=new"), u.removeTree("/p/t/d"))
			},
			"d/ d/f=new h=old",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			halfway(t, func(l *lab, pause stack.Pause) bool {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "t/ t/d/ t/d/e=old t/d/f=old t/h=old")))
				l.removeAtOnce("/p/t")
				if !l.killRestore(pause, "/p/t", fs.RestoreOptions{}, "/p/t/d", "/p/t/d/f") {
					return false
				}
				l.Must(errors.Join(c.meanwhile(l.b), l.b.restore("/p/t")))
				l.expect("/p/t", c.want)
				return true
			})
		})
	}
}

func TestAnAbandonedRestoreOfAFileHidesNoLaterDeletion(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.put("/p/f", "good"), l.b.put("/p/f", "bad")))
		for range 2 {
			l.abandonRestore("/p/f", fs.RestoreOptions{})
			l.expect("/p", "f=good")
		}
		l.Must(errors.Join(l.b.put("/p/f", "better"), l.b.put("/p/f", "worse")))
		for range 2 {
			l.abandonRestore("/p/f", fs.RestoreOptions{})
			l.expect("/p", "f=better")
		}
	})
}

// The first run brings back nothing but a hard link, since the other name is in use. The directory is then removed.
func TestARestoreFinishesAnEarlierOneThatBroughtBackOnlyHardLinks(t *testing.T) {
	t.Parallel()
	for _, resumes := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "f=1 t/"), l.b.link("/p/f", "/p/t/a"), l.b.link("/p/f", "/p/t/b")))
			l.Must(errors.Join(l.b.remove("/p/t/a"), l.b.remove("/p/t/b"), l.b.mkdir("/p/t/b", 0o755)))
			l.abandonRestore("/p/t", fs.RestoreOptions{})
			l.Must(errors.Join(l.b.rename("/p/t/b", "/p/away"), l.b.removeTree("/p/t")))
			if done := l.restoreWith("/p/t", fs.RestoreOptions{Resume: resumes}); done.MayBeIncomplete {
				l.Errorf("the restore gives %+v", done)
			}
			l.expect("/p/t", "a=1 b=1")
		})
	}
}

// Nothing is deleted after the first run, but the same age comes to reach a later version.
func TestARestoreByAgeIsRefusedOnceItReachesMoreThanTheAbandonedOne(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		byAge := func() fs.RestoreOptions {
			return fs.RestoreOptions{Before: fs.Time(l.b.Session.Now().Add(-time.Minute).UnixNano()), Period: "before 1m"}
		}
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.put("/p/f", "1"), l.b.put("/p/f", "2")))
		time.Sleep(2 * time.Minute)
		l.Must(l.b.put("/p/f", "3"))
		for range 2 {
			l.abandonRestore("/p/f", byAge())
			l.expect("/p", "f=1")
		}
		time.Sleep(2 * time.Minute)
		l.refused(errorOf(l.b.Restore(l.Context(), "/p/f", byAge())), fs.ErrAmbiguousRestore)
	})
}

func TestResumeRestoresOnlyWhatWasChosen(t *testing.T) {
	t.Parallel()
	halfway(t, func(l *lab, pause stack.Pause) bool {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "t/ t/f=old")))
		l.removeAtOnce("/p/t")
		if !l.killRestore(pause, "/p/t", fs.RestoreOptions{Replace: true}, "/p/t", "/p/t/f") {
			return false
		}
		l.Must(errors.Join(l.b.write("/p/t/g", "new"), l.b.remove("/p/t/g")))
		resume := fs.RestoreOptions{Replace: true, Resume: true}
		l.restoreWith("/p/t", resume)
		l.refused(errorOf(l.b.Restore(l.Context(), "/p/t", resume)), fs.ErrNothingToResume)
		l.expect("/p/t", "f=old")
		return true
	})
}
