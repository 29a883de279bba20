package projects

import (
	"errors"
	"path"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Meanwhile the source is overwritten, its snapshot is deleted, and the trimmer runs. The maker then wakes, or dies.
func TestAClonesMakerIsPaused(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	old, fresh := noise(1, 300_000), noise(2, 300_000)
	for name, makeClone := range map[string]func(user) error{
		"live":                 func(u user) error { return u.clone("/p/d/f", "/p/d/g", false) },
		"snapshot":             func(u user) error { return u.clone("/p/.snapshot/v1/d/f", "/p/d/g", false) },
		"copy":                 func(u user) error { return u.copyObject("/p/d/f", "/p/d/g") },
		"copy from a snapshot": func(u user) error { return u.copyObject("/p/.snapshot/v1/d/f", "/p/d/g") },
		"cp":                   func(u user) error { return u.copyFile("/p/d/f", "/p/d/g") },
		"dies":                 func(u user) error { return u.clone("/p/d/f", "/p/d/g", false) },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.put("/p/d/f", old), l.b.snapshot("/p", "v1")))
				maker := pause(l.a.Host, func() error { return makeClone(l.a) })
				l.Must(errors.Join(l.b.write("/p/d/f", fresh), l.b.deleteSnapshot("/p", "v1"), l.b.TrimNew(l.Context())))
				if name == "dies" {
					l.a.Host.Kill()
					l.b.WithUpkeep()
					l.awaitNothingLeftOf("/p/d")
					return
				}
				if err := maker.Wake(); errors.Is(err, errNotCloned) || (errors.Is(err, fs.ErrStale) && name != "live") {
					l.expectContents(l.b, "/p/d", contents{"f": fresh})
				} else if got, readErr := l.b.get("/p/d/g"); err != nil || (got != old && got != fresh) {
					l.Fatalf("the maker got %v, and the clone has %v (%v)", err, contents{"g": got}, readErr)
				}
			})
		})
	}
}

// The overwrite changes its chunks before its inode. It spans two leaves, so it may also be paused with an intent.
func TestAFileIsClonedInTheMiddleOfAnOverwrite(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	t.Run("CopyObject", func(t *testing.T) { cloneAmidAnOverwrite(t, user.copyObject) })
	t.Run("cp", func(t *testing.T) { cloneAmidAnOverwrite(t, user.copyFile) })
}

func cloneAmidAnOverwrite(t *testing.T, clone func(u user, from, to string) error) {
	old, fresh := noise(1, 300_000), noise(2, 300_000)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", old), l.b.copyObject("/p/f", "/p/for the cut")))
		l.Must(l.b.change("/p/for the cut", fs.Change{Size: new(int64(0))}))
		l.trim()
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		writer := pause(l.a.Host, func() error { return l.a.writeAt("/p/f", 0, fresh) })
		l.Must(l.b.Trim(l.Context(), l.versionsOf(l.attr("/p/f").Ino)))
		err := clone(l.b, "/p/f", "/p/g")
		l.Must(writer.Wake())
		if got, readErr := l.a.get("/p/g"); !errors.Is(err, errNotCloned) && got != old && got != fresh {
			l.Fatalf("the copy got %v, and has %v (%v)", err, contents{"g": got}, readErr)
		}
	})
}

// The truncation frees the base, which the clone must then not show.
func TestTheTargetOfAPausedCloneIsWrittenAndTruncated(t *testing.T) {
	data := noise(1, 9000)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.a.CloneObjectsFrom(0)
		l.Must(errors.Join(l.b.build("/", "d/"), l.b.put("/d/f", data), l.b.write("/d/g", "")))
		from, to := l.attr("/d/f").Ino, l.attr("/d/g").Ino
		maker := pause(l.a.Host, func() error {
			_, _, err := l.a.CloneRange(l.Context(), root, fs.Realm{}, from, to, 0, 9000)
			return err
		})
		l.Must(errors.Join(l.b.write("/d/g", "x"), l.b.change("/d/g", fs.Change{Size: new(int64(0))})))
		l.trim()
		err := maker.Wake()
		if got, readErr := l.b.get("/d/g"); readErr != nil || (got != "" && (err != nil || got != data)) {
			l.Fatalf("the clone got %v, and the file has %v (%v)", err, contents{"g": got}, readErr)
		}
	})
}

// A copy's conditions are judged when its source is opened. The ctime, and so the ETag, may not tell of a later write.
func TestACloneHasTheBytesThatItsSourceWasOpenedWith(t *testing.T) {
	old := noise(1, 300_000)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.b.CloneObjectsFrom(0)
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", old), l.b.Scatter(l.Context(), func([]byte) bool { return true })))
		source, body, err := l.b.Get(l.Context(), root, "p", "f", func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil })
		l.Must(err)
		writer := pause(l.a.Host, func() error { return l.a.writeAt("/p/f", 0, "fresh") })
		draft, err := l.b.StageClone(l.Context(), source, body)
		l.Must(errors.Join(err, writer.Wake()))
		if draft == nil {
			return
		}
		defer draft.Discard()
		l.Must(errorOf(l.b.Put(l.Context(), l.b.caller(), "p", "g", draft, fs.Label{}, nil)))
		if got, err := l.b.get("/p/g"); got != old {
			l.Fatalf("the clone begins with %.5q (%v)", got, err)
		}
	})
}

func TestACloneThatIsSentAgainKeepsItsAnswerAndChangesNothing(t *testing.T) {
	for _, written := range []string{"/d/other", "/d/f", "/d/g"} {
		t.Run(written, func(t *testing.T) {
			play(t, func(l *lab) {
				l.b.CloneObjectsFrom(0)
				want := contents{"other": "1", "f": noise(1, 9000), "g": noise(1, 9000)}
				l.Must(errors.Join(l.b.build("/", "d/ d/other=1 d/g="), l.b.write("/d/f", want["f"])))
				send := func(id uint64) (int64, error) {
					cloned, _, err := l.b.CloneRange(l.Context(), fs.Caller{OpID: id}, fs.Realm{}, l.attr("/d/f").Ino, l.attr("/d/g").Ino, 0, 1<<30)
					return cloned, err
				}
				l.Must(errors.Join(errorOf(send(1)), l.a.writeAt(written, 0, "!")))
				want[path.Base(written)] = "!" + want[path.Base(written)][1:]
				if cloned, err := send(1); cloned != 9000 {
					l.Errorf("the repetition has cloned %d bytes (%v)", cloned, err)
				}
				l.expectError("another call", errorOf(send(2)), fs.ErrMustCopy)
				l.expectContents(l.b, "/d", want)
			})
		})
	}
}

func TestAHeldCloneUndoesNoLaterTruncation(t *testing.T) {
	for _, before := range []string{"", "copied instead"} {
		t.Run(before, func(t *testing.T) {
			play(t, func(l *lab) {
				l.a.CloneObjectsFrom(0)
				l.Must(errors.Join(l.b.write("/f", noise(1, 9000)), l.b.write("/g", "")))
				time.Sleep(time.Second)
				held := l.a.caller()
				time.Sleep(5 * time.Second)
				l.Must(errors.Join(l.b.writeAt("/g", 0, before), l.b.change("/g", fs.Change{Size: new(int64(0))})))
				_, _, err := l.a.CloneRange(l.Context(), held, fs.Realm{}, l.attr("/f").Ino, l.attr("/g").Ino, 0, 9000)
				if size := l.attr("/g").Size; size != 0 || !errors.Is(err, fs.ErrTooOld) {
					l.Errorf("the clone got %v, and the file has %d bytes", err, size)
				}
			})
		})
	}
}

func TestATreeThatHasLeftItsPathIsNotClonedInPart(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "latest/ latest/a=1 latest/b=1 new/ new/a=2 new/b=2")))
		maker := pause(l.a.Host, func() error { return errorOf(l.a.ClonePath(l.Context(), "/p/latest", fs.Root, "copy", false)) })
		l.Must(errors.Join(l.b.rename("/p/latest", "/p/old"), l.b.rename("/p/new", "/p/latest"), l.b.remove("/p/old/a")))
		l.Must(maker.Wake())
		l.expect("/copy", "a=1 b=1", "a=2 b=2")
	})
}
