package projects

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/project"
	"shoal/test/stack"
)

const checkpoint = "ckpt/ ckpt/a=1 ckpt/d/ ckpt/d/b=2"

func TestATreeGoesAtOnceAndItsSpaceLater(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", "keep=1 ckpt/ ckpt/wide/"))
		l.Must(l.b.Widen(l.Context(), l.attr("/p/ckpt/wide").Ino))
		for i := range 600 {
			l.Must(l.a.write(fmt.Sprint("/p/ckpt/wide/", i), "x"))
		}
		for i := range 20 {
			l.Must(l.a.put(fmt.Sprint("/p/ckpt/", i, "/shard"), strings.Repeat("x", 300<<10)))
		}
		l.Must(l.a.link("/p/keep", "/p/ckpt/link"))
		top := l.attr("/p/ckpt").Ino

		start := time.Now()
		l.Must(l.a.removeTree("/p/ckpt"))
		if took := time.Since(start); took > 250*time.Millisecond { // It waits 200 ms for the clocks.
			l.Errorf("the removal took %v", took)
		}
		l.a.Host.Kill()
		l.expect("/p", "keep=1")
		l.refused(errorOf(l.b.GetAttr(l.Context(), top)), fs.ErrStale)
		l.expectClean()

		l.Within(time.Minute, l.b.Swept)
		time.Sleep(maxAge)
		l.expectUsage("/p", project.Usage{Bytes: 1, Files: 1})
		if report, err := l.b.Fsck(l.Context(), false); err != nil || report.Bytes != 1 || report.Directories != 2 {
			l.Fatalf("fsck: %+v, %v", report, err)
		}
	})
}

func TestRemovingABucketAbortsItsUploads(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.mkdir("/bucket", 0o755))
		u, err := l.a.startUpload("/bucket/key")
		l.Must(errors.Join(err, u.putPart(1, "12345"), l.b.removeTree("/bucket")))
		l.refused(u.putPart(2, "1"), fs.ErrNoBucket)
		l.Within(time.Minute, l.b.Swept)
	})
}

// This is what 'aws s3 rb --force' does.
func TestARestoreOfABucketBringsBackTheKeysThatWereDeletedBeforeIt(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/bucket", project.Settings{Trash: time.Hour}))
		l.Must(l.b.build("/bucket", "d/ d/f=1 g=2"))
		l.Must(errors.Join(l.b.deleteKey("/bucket/d/f"), l.b.deleteKey("/bucket/g")))
		l.Must(l.a.RemoveBucket(l.Context(), l.a.caller(), "bucket"))
		l.expectTrash("/bucket", "/bucket /bucket/d /bucket/d/f /bucket/g")
		l.Must(l.b.restore("/bucket"))
		l.expect("/bucket", "d/ d/f=1 g=2")
		l.Must(l.b.write("/bucket/d/new", "3"))
	})
}

func TestTheDropBoxRemovesOnlyWhatItsUserMay(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.addProject("/q", project.Settings{}))
		l.Must(l.b.change("/p", fs.Change{Mode: new(uint32(0o1777))}))
		asAlice, asBob := l.a.as(alice), l.b.as(bob)
		l.Must(asBob.build("/p", "bobs/ bobs/f=1"))
		l.Must(errors.Join(asAlice.mkdir("/p/run", 0o777), asAlice.build("/p/run", "a=1 d/ d/b=2")))
		l.Must(asBob.build("/p/run", "loose=3 empty/ closed/ closed/c=4"))
		l.Must(errors.Join(asBob.mkdir("/p/run/sticky", 0o1777), asBob.write("/p/run/sticky/his", "5"), asAlice.write("/p/run/sticky/hers", "6")))
		// She may write in the inner directory, but cannot get there.
		l.Must(errors.Join(asBob.mkdir("/p/run/wall", 0o744), asBob.mkdir("/p/run/wall/open", 0o777), asBob.write("/p/run/wall/open/e", "7")))

		l.refused(asAlice.rename("/p/bobs", "/p/.trash/bobs"), fs.ErrNotOwner)
		l.refused(asAlice.rename("/p/bobs/f", "/p/.trash/f"), fs.ErrAccess)
		l.refused(asAlice.rename("/p/run/closed", "/p/.trash/closed"), fs.ErrAccess)
		l.refused(asAlice.rename("/p/run", "/q/.trash/run"), fs.ErrCrossProject)
		l.refused(asAlice.write("/p/.trash/new", ""), fs.ErrAccess)
		l.refused(l.b.removeTree("/p/.trash"), fs.ErrNotFound)

		l.Must(asAlice.rename("/p/run", "/p/.trash/run"))
		l.expect("/p/.trash", "")
		l.Within(time.Minute, l.b.Swept)
		l.expect("/p/run", "closed/ closed/c=4 sticky/ sticky/his=5 wall/ wall/open/ wall/open/e=7")
		l.expect("/p/bobs", "f=1")
	})
}

func TestLeftoversFindAPlace(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		for _, dir := range []string{"/p/taken", "/p/gone"} {
			l.Must(errors.Join(l.b.mkdir(dir, 0o777), l.b.mkdir(dir+"/run", 0o777), l.b.build(dir+"/run", "d/ d/f=1")))
			l.Must(l.a.as(alice).removeTree(dir + "/run"))
		}
		l.Must(errors.Join(l.b.write("/p/taken/run", "new"), l.b.rmdir("/p/gone"), l.b.finishRemovals()))
		l.expect("/p/lost+found", "run/ run/d/ run/d/f=1")
		if got := l.picture("/p/taken"); !strings.HasPrefix(got, "run.not-removed-") || !strings.HasSuffix(got, "/d/f=1 run=new") {
			l.Fatalf("the directory holds %q", got)
		}
		l.recount(l.a, l.b)
		l.expectUsage("/p", project.Usage{Bytes: 5, Files: 3})
		l.expectClean()
	})
}

// Either the directory gets out before the tree is removed, and is safe, or it does not get out.
func TestADirectoryCannotSlipOutOfARemovedTree(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.build("/", "p/ p/safe/ p/ckpt/ p/ckpt/d/ p/ckpt/d/e/ p/ckpt/d/e/f=1"))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		moving := pause(l.a.Host, func() error { return l.a.rename("/p/ckpt/d/e", "/p/safe/e") })
		l.Must(errorOf(l.b.RemoveTree(l.Context(), root, l.attr("/p").Ino, "ckpt")))
		moved := l.either(moving.Wake(), fs.ErrStale)
		if _, err := l.b.find("/p/safe/e"); moved != (err == nil) {
			l.Fatalf("the rename's answer was %t, but its directory gives %v", moved, err)
		}
		l.Must(l.b.finishRemovals())
		l.expect("/p", map[bool]string{true: "safe/ safe/e/ safe/e/f=1", false: "safe/"}[moved])
		l.expectClean()
	})
}

func TestHandlesCannotMoveDirectoriesInOrOutOfARemovedTree(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.build("/", "safe/ safe/s/ ckpt/ ckpt/d/ ckpt/d/e/"))
		inside, safe := l.attr("/ckpt/d").Ino, l.attr("/safe").Ino
		l.Must(l.b.removeTree("/ckpt"))
		_, _, err := l.a.Rename(l.Context(), root, inside, "e", safe, "e")
		l.refused(err, fs.ErrStale)
		_, _, err = l.a.Rename(l.Context(), root, safe, "s", inside, "s")
		l.refused(err, fs.ErrStale)
	})
}

// The client gives the removal up, finds its tree still there, and writes in it.
func TestAHeldRemovalSparesNewerWrites(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", checkpoint))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		removing := pause(l.a.Host, func() error { return l.a.rename("/p/ckpt", "/p/.trash/ckpt") })
		time.Sleep(501 * time.Millisecond)
		wrote := l.either(l.b.build("/p/ckpt/d", "b=new c=new"), fs.ErrNotFound)
		l.either(removing.Wake(), fs.ErrTooOld)
		l.Must(l.b.finishRemovals())
		if wrote {
			l.expect("/p/ckpt/d", "b=new c=new")
		} else {
			l.expect("/p", "")
		}
		l.recount(l.a, l.b)
		l.expectClean()
	})
}

func TestARepeatedRemovalSparesTheNextTree(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		top, box := l.attr("/p").Ino, l.attr("/p/.trash").Ino
		for _, f := range []user{l.a, l.b} {
			l.Must(l.b.build("/p", checkpoint))
			_, _, err := f.Rename(l.Context(), fs.Caller{OpID: 7}, top, "ckpt", box, "ckpt")
			l.Must(err)
		}
		l.Within(time.Minute, l.b.Swept)
		l.expect("/p", checkpoint)
	})
}

func TestAPausedRemovalLeavesARestoredTreeAlone(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{Trash: time.Hour}))
		l.Must(errors.Join(l.b.build("/p", checkpoint), l.b.removeTree("/p/ckpt")))
		finishing := pause(l.a.Host, l.a.finishRemovals)
		l.Must(l.b.restore("/p/ckpt"))
		l.Must(finishing.Wake())
		l.expect("/p", checkpoint)
		l.expectTrash("/", "")
		l.recount(l.a, l.b)
		l.expectUsage("/p", project.Usage{Bytes: 2, Files: 2})
		l.expectClean()
	})
}

// A client that has just moved something into the drop box may still believe that it is there.
func TestNothingCanBeMovedOutOfTheDropBox(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(errors.Join(l.b.write("/p/f", "1"), l.b.rename("/p/f", "/p/.trash/f")))
		l.refused(l.b.as(alice).rename("/p/.trash/f", "/p/f"), fs.ErrAccess)
		l.refused(l.b.rename("/p/.trash/f", "/p/.trash/g"), fs.ErrAccess)
		l.expectTrash("/p", "/p/f")
	})
}

// Another client still has a directory of the tree in its cache, or the rename was held up.
// The file would be deleted with the tree, although nobody had asked for that.
func TestAFileCannotBeMovedIntoARemovedTree(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.a.build("/", "p/ p/f=1 p/safe/ p/safe/f=2 p/safe/s/ p/safe/s/f=3 p/ckpt/ p/ckpt/d/ p/ckpt/d/e/"))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		// This leaves the front-end with hints from before the removal.
		l.Must(errors.Join(l.a.rename("/p/f", "/p/ckpt/d/e/f"), l.a.rename("/p/ckpt/d/e/f", "/p/f")))
		inside := []fs.Ino{l.attr("/p/ckpt/d/e").Ino, l.attr("/p/ckpt/d").Ino}
		l.Must(l.b.removeTree("/p/ckpt"))
		for _, target := range inside {
			for _, source := range []string{"/p", "/p/safe", "/p/safe/s"} {
				_, _, err := l.a.Rename(l.Context(), root, l.attr(source).Ino, "f", target, "f")
				l.refused(err, fs.ErrStale)
			}
		}
		l.Must(l.b.finishRemovals())
		l.expect("/p", "f=1 safe/ safe/f=2 safe/s/ safe/s/f=3")
	})
}

// Otherwise whoever may write in a project's top could collect what others throw away.
func TestNobodyCanTakeTheNameOfTheDropBox(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.mkdir("/p", 0o1777), l.b.addProject("/p", withTrash)))
		asBob := l.a.as(bob)
		l.Must(asBob.build("/p", "d/ d/.trash/ f=1"))
		for _, err := range []error{
			asBob.put("/p/.trash/key", ""),
			asBob.put("/p/.trash", ""),
			asBob.mkdir("/p/.trash", 0o777),
			asBob.rename("/p/d", "/p/.trash"),
			asBob.link("/p/f", "/p/.trash"),
		} {
			l.refused(err, fs.ErrAccess)
		}
		l.expect("/p", "d/ d/.trash/ f=1")

		// A directory that had the name before there was a project can be used, and restored.
		l.Must(errors.Join(l.b.build("/", "q/ q/.trash/"), l.b.addProject("/q", withTrash), l.b.put("/q/.trash/f", "1")))
		l.Must(errors.Join(l.b.removeTree("/q/.trash"), l.b.restore("/q")))
		l.expect("/q", ".trash/ .trash/f=1")
		l.expectClean()
	})
}

// bothRemovals are the ways to remove /p/ckpt.
var bothRemovals = map[string]func(user) error{
	"by command": func(u user) error { return u.removeTree("/p/ckpt") },
	"by rename":  func(u user) error { return u.rename("/p/ckpt", "/p/.trash/ckpt") },
}

// expectShut tries all the ways to save something through the handle of a directory that holds b.
func (l *lab) expectShut(u user, dir fs.Ino) {
	l.Helper()
	ctx := l.Context()
	for _, spec := range []fs.Spec{{Kind: fs.Regular}, {Kind: fs.Directory}, {Kind: fs.Symlink, Target: "b"}} {
		_, _, err := u.Create(ctx, u.caller(), dir, "new", spec)
		l.refused(err, fs.ErrStale)
	}
	_, _, err := u.Create(ctx, u.caller(), dir, "b", fs.Spec{Kind: fs.Regular, Reuse: true})
	l.refused(err, fs.ErrStale)
	_, _, err = u.Link(ctx, u.caller(), l.attr("/p/outside").Ino, dir, "new")
	l.refused(err, fs.ErrStale)
	_, _, err = u.Rename(ctx, u.caller(), dir, "b", dir, "new")
	l.refused(err, fs.ErrStale)
	_, _, err = u.Lookup(ctx, u.caller(), dir, "b")
	l.refused(err, fs.ErrStale)
}

// A job removes its checkpoint, and makes the same path again. Another machine has the old handles.
func TestNothingCanBeSavedInARemovedTree(t *testing.T) {
	t.Parallel()
	for how, remove := range bothRemovals {
		t.Run(how, func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(l.b.addProject("/p", project.Settings{}))
				l.Must(l.a.build("/p", checkpoint+" outside=1 ckpt/d/wide/ ckpt/d/wide/b=3"))
				narrow, wide := l.attr("/p/ckpt/d").Ino, l.attr("/p/ckpt/d/wide").Ino
				l.Must(l.a.Widen(l.Context(), wide))
				l.Must(errors.Join(remove(l.b), l.b.build("/p", "ckpt/ ckpt/d/")))
				l.expectShut(l.a, narrow)
				l.expectShut(l.a, wide)
				l.Must(l.b.finishRemovals())
				l.expect("/p", "ckpt/ ckpt/d/ outside=1")
				l.recount(l.a, l.b)
				l.expectClean()
			})
		})
	}
}

func TestARemovalThatIsSentAgainShutsItsTree(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", checkpoint+" outside=1"))
		inside, remove, c := l.attr("/p/ckpt/d").Ino, bothRemovals["by rename"], fs.Caller{OpID: 7}
		pause(l.a.Host, func() error { return remove(l.a.as(c)) })
		l.a.Host.Kill()
		l.Must(remove(l.b.as(c)))
		l.expectShut(l.b, inside)
	})
}

func TestAPausedCreateIsNotAckedAfterItsTreesRemoval(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.build("/", checkpoint))
		inside := l.attr("/ckpt/d").Ino
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		creating := pause(l.a.Host, func() error {
			_, _, err := l.a.Create(l.Context(), l.a.caller(), inside, "new", fs.Spec{Kind: fs.Regular})
			return err
		})
		l.Must(l.b.removeTree("/ckpt"))
		names := func() (count int) { // No client can list them.
			from, to := inside.Span(schema.EntryRecord)
			l.Must(l.b.DB.Scan(l.Context(), from, to, func(_, value []byte) bool {
				if ino, _ := schema.DecodeTarget(value); ino != 0 {
					count++
				}
				return true
			}))
			return count
		}
		before := names()
		if before == 0 {
			l.Fatal("the directory is empty already")
		}
		l.either(creating.Wake(), fs.ErrStale)
		if names() != before {
			l.Fatal("a name has appeared in the tree after its removal was acked")
		}
	})
}

func TestAFileThatIsWrittenAfterItsTreesRemovalIsPutBack(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.build("/", checkpoint+" ckpt/twice=3 ckpt/shared=4 ckpt/untouched=5"))
		l.Must(errors.Join(l.b.link("/ckpt/twice", "/ckpt/d/twice"), l.b.link("/ckpt/shared", "/best")))
		l.Must(l.b.link("/ckpt/untouched", "/ckpt/d/untouched"))
		once, twice := l.attr("/ckpt/d/b").Ino, l.attr("/ckpt/twice").Ino
		l.Must(l.b.removeTree("/ckpt"))
		for _, file := range []fs.Ino{once, twice} {
			l.Must(errorOf(l.a.Write(l.Context(), l.a.caller(), file, 0, []byte("new"))))
			l.Must(errorOf(l.a.SetAttr(l.Context(), l.a.caller(), file, fs.Change{Mtime: new(fs.Time(1))}))) // as cp -p does
		}
		l.Must(l.a.remove("/best")) // This saves nothing.
		l.Must(l.b.finishRemovals())
		l.expect("/ckpt", "d/ d/b=new d/twice=new")

		// What has been put back can be used, and removed again.
		l.Must(l.a.write("/ckpt/d/c", "5"))
		l.Must(errors.Join(l.b.removeTree("/ckpt"), l.b.finishRemovals()))
		l.expect("/", "")
		l.expectClean()
	})
}

// The user keeps a handle in a tree that she may not take apart, and removes the tree's directory.
func TestLeftoversStayUnderTheirQuota(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.mkdir("/p", 0o777), l.b.addProject("/p", project.Settings{Quota: 3})))
		asAlice := l.b.as(alice)
		l.Must(asAlice.build("/p", "a/ a/run/ a/run/keep/ a/run/keep/f=123"))
		kept := l.attr("/p/a/run/keep/f").Ino
		l.Must(asAlice.change("/p/a/run/keep", fs.Change{Mode: new(uint32(0o500))}))
		l.Must(errors.Join(asAlice.rename("/p/a/run", "/p/.trash/run"), asAlice.rmdir("/p/a")))
		l.learnUsage()
		l.Must(l.b.finishRemovals())
		l.learnUsage()

		l.refused(errorOf(asAlice.Write(l.Context(), asAlice.caller(), kept, 3, []byte("4"))), fs.ErrQuota)
		l.refused(errorOf(asAlice.find("/p/lost+found/run")), fs.ErrAccess)
		l.expect("/p/lost+found", "run/ run/keep/ run/keep/f=123")
		_, _, err := l.b.List(l.Context(), bob, "p", fs.Query{Limit: 10})
		l.Must(err)
		l.expectClean()
	})
}

// Snapshots share their files, as after rsync --link-dest. One is removed at once, and the others file by file.
func TestLosingItsOtherNamesNeitherSparesAFileNorHidesAWrite(t *testing.T) {
	t.Parallel()
	for _, settings := range []project.Settings{{}, withTrash} {
		playWithoutUpkeep(t, func(l *lab) {
			backdate := fs.Change{Mtime: new(fs.Time(1))}
			l.Must(errors.Join(l.b.addProject("/p", settings), l.b.build("/p", "a/ a/idle=1 a/written=1 b/ c/")))
			others := []string{"/p/b/idle", "/p/c/idle", "/p/b/written", "/p/c/written"}
			for _, name := range others {
				l.Must(errors.Join(l.b.link("/p/a/"+path.Base(name), name), l.b.change(name, backdate)))
			}
			written := l.attr("/p/a/written").Ino
			l.Must(errors.Join(l.b.removeTree("/p/a"), l.a.remove("/p/b/written")))
			l.Must(errorOf(l.a.Write(l.Context(), l.a.caller(), written, 0, []byte("new"))))
			l.Must(errorOf(l.a.SetAttr(l.Context(), l.a.caller(), written, backdate)))
			l.Must(errors.Join(l.a.remove("/p/c/written"), l.a.remove("/p/b/idle"), l.a.remove("/p/c/idle")))
			l.Must(l.b.finishRemovals())
			l.expect("/p", "a/ a/written=new b/ c/")
			l.learnUsage()
			l.expectClean()
		})
	}
}

func TestRenamingAndDeletingAnotherNameOfAFileDoesNotBringItsRemovedTreeBack(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "a/ a/idle=1 b/"), l.b.link("/p/a/idle", "/p/b/idle")))
		l.Must(errors.Join(l.b.removeTree("/p/a"), l.a.rename("/p/b/idle", "/p/b/renamed")))
		l.Must(errors.Join(l.a.link("/p/b/renamed", "/p/b/linked"), l.a.remove("/p/b/linked")))
		l.Must(errors.Join(l.a.remove("/p/b/renamed"), l.b.finishRemovals()))
		l.expect("/p", "b/")
	})
}

func TestADirectoryOfARemovedTreeIsNotListed(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.build("/", "top/ top/inner/ top/inner/a=1"))
		inner := l.attr("/top/inner").Ino
		l.Must(l.b.removeTree("/top"))
		l.expectError("a listing", errorOf(l.a.ReadDir(l.Context(), root, inner, 0, 10)), fs.ErrStale)
		l.Must(l.b.finishRemovals())
	})
}
