package projects

// Restores of files with hard links.

import (
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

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
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "step=1"), l.b.link("/p/step", "/p/best"), l.b.remove("/p/best")))
		l.uncountKeptNames()
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.remove("/p/step"), l.b.addProject("/p", withTrash), l.b.Migrate(l.Context())))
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
