package projects

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

var withTrash = project.Settings{Trash: time.Hour}

func TestEveryWayToLoseAFileCanBeUndone(t *testing.T) {
	play(t, func(l *lab) {
		// The first front-end has seen the project without a trash, and is not told of the change.
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(errors.Join(l.a.write("/p/lost", "1"), l.a.remove("/p/lost")))
		l.Must(l.b.addProject("/p", withTrash))

		content := strings.Repeat("old", 100<<10)
		const file = "/p/d/f"
		for _, lose := range []func() error{
			func() error { return l.a.remove(file) },
			func() error { return l.a.deleteKey(file) },
			func() error { return l.a.put(file, "new") },
			func() error { return errors.Join(l.a.write("/p/tmp", "new"), l.a.rename("/p/tmp", file)) },
			func() error { return l.a.rename(file, "/p/.trash/f") },
			func() error { return l.a.removeTree("/p/d") },
			func() error { return errors.Join(l.a.remove(file), l.a.rmdir("/p/d"), l.a.rmdir("/p")) },
			func() error { return l.a.removeTree("/p") },
			func() error {
				u, err := l.a.startUpload(file)
				return errors.Join(err, u.putPart(1, "new"), u.complete())
			},
		} {
			// An object that is made of parts has the most to lose.
			u, err := l.b.startUpload(file)
			l.Must(errors.Join(err, u.putPart(1, content[:1000]), u.putPart(2, content[1000:]), u.complete()))
			before := l.attr(file)
			l.Must(lose())
			time.Sleep(2 * maxAge) // The sweep must leave it alone.
			l.Must(l.b.restore(file))
			l.expect("/p", "d/ d/f="+content)
			if after := l.attr(file); after.Ino != before.Ino || after.Mode != before.Mode || after.Mtime != before.Mtime {
				l.Fatalf("the file was %+v, and is %+v", before, after)
			}
		}
		l.refused(l.b.restore("/p/lost"), fs.ErrNotFound)
		time.Sleep(maxAge)
		l.expectUsage("/p", l.trueUsage("/p"))
		l.expectClean()
	})
}

func TestTheTrashIsOutOfEveryClientsReach(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(l.b.build("/p", "d/ d/f=1"))
		ctx, top, dir, file := l.Context(), l.attr("/p").Ino, l.attr("/p/d").Ino, l.attr("/p/d/f").Ino
		l.Must(errors.Join(l.b.remove("/p/d/f"), l.b.rmdir("/p/d")))

		l.expect("/p", "")
		l.expect("/p/.trash", "")
		_, _, readErr := l.a.Read(ctx, root, file, 0, make([]byte, 1))
		_, _, linkErr := l.a.Link(ctx, root, file, top, "link")
		_, _, createErr := l.a.Create(ctx, root, dir, "new", fs.Spec{Kind: fs.Regular})
		for _, err := range []error{
			readErr, linkErr, createErr,
			errorOf(l.a.GetAttr(ctx, file)),
			errorOf(l.a.Write(ctx, root, file, 0, []byte("2"))),
			errorOf(l.a.SetAttr(ctx, root, file, fs.Change{Size: new(int64)})),
			errorOf(l.a.SetAttr(ctx, root, file, fs.Change{MtimeNow: true})),
			errorOf(l.a.ReadDir(ctx, root, dir, 0, 10)),
		} {
			l.refused(err, fs.ErrStale)
		}
		l.Must(l.b.restore("/p"))
		l.expect("/p", "d/ d/f=1")
	})
}

func TestARestoreShowsNothingToMoreUsers(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(errors.Join(l.b.mkdir("/p/d", 0o700), l.b.write("/p/d/secret", "1"), l.b.removeTree("/p/d")))
		l.Must(l.b.mkdir("/p/d", 0o755))
		done, err := l.b.Restore(l.Context(), "/p/d/secret", fs.RestoreOptions{Replace: true})
		if err != nil || !slices.Equal(done.Skipped, []string{"/p/d", "/p/d/secret"}) {
			l.Fatalf("the restore gives %+v, %v", done, err)
		}
		l.expect("/p", "d/")

		l.Must(errors.Join(l.b.change("/p/d", fs.Change{Mode: new(uint32(0o700))}), l.b.restore("/p/d/secret")))
		l.expect("/p", "d/ d/secret=1")

		l.Must(errors.Join(l.b.removeTree("/p"), l.b.mkdir("/p", 0o755), l.b.restore("/p")))
		l.expect("/p", "")
	})
}

// A chmod takes a directory out of the reach of the bucket's grants, even if its mode stays the same.
func TestARestoreLetsNoMoreUsersChangeItsFiles(t *testing.T) {
	play(t, func(l *lab) {
		shared := fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: new(uint32(0o755))}, Shared: true}
		_, _, err := l.b.Create(l.Context(), root, fs.Root, "p", shared)
		l.Must(errors.Join(err, l.b.addProject("/p", withTrash), l.b.put("/p/d/f", "1"), l.b.change("/p/d", shared.Attrs)))
		colleague := l.b.as(fs.Caller{UID: bob.UID, GID: bob.GID, HasGrant: true})
		l.refused(colleague.put("/p/d/f", "2"), fs.ErrAccess)

		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.put("/p/d/g", "1")))
		if done := l.restoreWith("/p/d", fs.RestoreOptions{}); !slices.Equal(done.Skipped, []string{"/p/d", "/p/d/f"}) {
			l.Fatalf("the restore gives %+v, and the colleague's PUT then %v", done, colleague.put("/p/d/f", "2"))
		}
		l.Must(errors.Join(l.b.change("/p/d", shared.Attrs), l.b.restore("/p/d")))
		l.expect("/p", "d/ d/f=1 d/g=1")
		l.refused(colleague.put("/p/d/f", "2"), fs.ErrAccess)
	})
}

func TestWhichVersionsComeBack(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		now := func() fs.Time { return fs.Time(l.b.Session.Now().UnixNano()) }
		restore := func(p string, o fs.RestoreOptions) { l.Must(errorOf(l.b.Restore(l.Context(), p, o))) }

		// A tree comes back as it was when it was removed.
		l.Must(errors.Join(l.b.build("/p", "d/ d/f=first"), l.b.removeTree("/p/d"), l.b.finishRemovals()))
		l.Must(errors.Join(l.b.build("/p", "d/ d/f=1 d/g=1 d/tmp=1"), l.b.remove("/p/d/tmp"), l.b.removeTree("/p/d")))
		restore("/p/d", fs.RestoreOptions{})
		l.expect("/p", "d/ d/f=1 d/g=1")
		l.expectTrash("/p/d", "/p/d /p/d/f /p/d/tmp")

		start := now()
		l.Must(errors.Join(l.b.put("/p/d/f", "2"), l.b.remove("/p/d/g")))
		middle := now()
		l.Must(l.b.put("/p/d/f", "3"))
		restore("/p/d", fs.RestoreOptions{Since: start})
		l.expect("/p", "d/ d/f=3 d/g=1")
		restore("/p/d", fs.RestoreOptions{Since: start, Before: middle, Replace: true})
		l.expect("/p", "d/ d/f=1 d/g=1")
		restore("/p/d/f", fs.RestoreOptions{})
		l.expect("/p", "d/ d/f=3 d/g=1")

		l.Must(l.b.rename("/p/d", "/p/e"))
		l.expectTrash("/p/e", "/p/e/f /p/e/f /p/e/tmp")
		l.expectClean()
	})
}

func TestTheTrashKeepsEveryOneOfOverlappingPuts(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const writers, puts = 6, 10
		l.Must(l.b.addProject("/p", withTrash))
		var acked []string
		var mu sync.Mutex
		var crowd sync.WaitGroup
		for writer := range writers {
			u := user{l.Start(), root}
			crowd.Go(func() {
				for i := range puts {
					data := fmt.Sprint(writer, "-", i)
					if l.either(u.put("/p/key", data), fs.ErrTooOld) {
						mu.Lock()
						acked = append(acked, "key="+data)
						mu.Unlock()
					}
				}
			})
		}
		crowd.Wait()
		time.Sleep(time.Second) // for the inodes of refused puts to go

		var kept []string
		for i := 0; ; i++ {
			kept = append(kept, l.picture("/p"))
			l.Must(l.b.rename("/p/key", fmt.Sprint("/", i)))
			if !l.either(l.b.restore("/p/key"), fs.ErrNotFound) {
				break
			}
		}
		slices.Sort(acked)
		slices.Sort(kept)
		if !slices.Equal(acked, kept) {
			l.Errorf("%d versions were acked, and %d kept: %q", len(acked), len(kept), kept)
		}
		if census, err := l.b.Check(l.Context(), func() {}); err != nil || len(census.Problems) > 0 {
			l.Errorf("the namespace is not sound: %+v, %v", census, err)
		}
	})
}

// The write changes its chunk first, and its inode second.
func TestAWriteAndAPutThatJudgesTheOlderBytesAreNotBothAcked(t *testing.T) {
	for name, held := range map[string]time.Duration{"briefly": 0, "until it is old": time.Second} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.write("/p/f", "old")))
				l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
				seen := l.attr("/p/f")
				isUnchanged := func(current *fs.Object) error {
					if current.Ctime != seen.Ctime {
						return fs.ErrChanged
					}
					return nil
				}
				writing := pause(l.a.Host, func() error { return errorOf(l.a.Write(l.Context(), l.a.caller(), seen.Ino, 0, []byte("new"))) })
				time.Sleep(held)
				isPut := l.either(l.b.withDraft("put", func(d *fs.Draft) error {
					return errorOf(l.b.Put(l.Context(), l.b.caller(), "p", "f", d, fs.Label{}, isUnchanged))
				}), fs.ErrChanged)
				if isWritten := l.either(writing.Wake(), fs.ErrStale, fs.ErrTooOld); isWritten && isPut {
					l.Fatal("both were acked, and the write is lost")
				}
				if isPut {
					time.Sleep(time.Second)
					l.Must(l.b.restore("/p/f"))
					l.expect("/p", "f=old", "f=new")
				}
			})
		})
	}
}

func TestTheTrashExpiresOrIsEmptied(t *testing.T) {
	play(t, func(l *lab) {
		const period = 4 * maxAge
		content := strings.Repeat("x", 600<<10)
		l.Must(l.b.addProject("/p", project.Settings{Trash: period, Quota: 1 << 20, HeldLimit: 2 << 20}))
		l.Must(errors.Join(l.a.put("/p/d/f", content), l.a.put("/p/g", content), l.b.deleteKey("/p/d/f"), l.b.deleteKey("/p/g")))
		l.expectTrash("/p", "/p/d /p/d/f /p/g")
		time.Sleep(maxAge)
		l.expectUsage("/p", project.Usage{TrashBytes: 1200 << 10, TrashItems: 3})
		l.Must(l.a.write("/p/h", "")) // The trash does not count towards the quota.

		l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p/g")))
		time.Sleep(period - maxAge - time.Second)
		l.expectTrash("/p", "/p/d /p/d/f")
		time.Sleep(time.Second)
		l.refused(l.b.restore("/p"), fs.ErrNotFound)
		time.Sleep(2 * maxAge)
		l.expectUsage("/p", project.Usage{Files: 1})
		l.Within(time.Minute, l.b.Swept)
	})
}

// The tree is taken apart only after the file's other name has been deleted.
func TestAFileStaysInTheTrashForAsLongAsItsLastNameToGo(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		const period, delay = 30 * maxAge, 24 * maxAge
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: period}), l.b.build("/p", "step/ step/f=1")))
		l.Must(errors.Join(l.b.link("/p/step/f", "/p/best"), l.b.removeTree("/p/step")))
		time.Sleep(delay)
		l.Must(errors.Join(l.b.remove("/p/best"), l.b.finishRemovals()))
		l.b.WithUpkeep()
		time.Sleep(period - maxAge)
		l.expectTrash("/p", "/p/best")
		if done := l.restoreWith("/p/best", fs.RestoreOptions{}); done.Unlinkable != nil {
			l.Fatalf("%s is listed, but its file has expired", done.Unlinkable)
		}
		l.expect("/p", "best=1")
	})
}

// The later of two removed trees is taken apart first.
func TestAFileStaysInTheTrashForAsLongAsTheLaterOfItsTrees(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		const period, delay = 30 * maxAge, 24 * maxAge
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: period}), l.b.build("/p", "best/ step/ step/f=1")))
		l.Must(errors.Join(l.b.link("/p/step/f", "/p/best/f"), l.b.removeTree("/p/step")))
		time.Sleep(delay)
		l.Must(errors.Join(l.b.removeTree("/p/best"), l.b.FinishRemovalsAround(l.Context(), "/p/best"), l.b.finishRemovals()))
		l.b.WithUpkeep()
		time.Sleep(period - maxAge)
		l.expectTrash("/", "/p/best /p/best/f")
		l.Must(l.b.restore("/p/best"))
		l.expect("/p", "best/ best/f=1")
		l.expectClean()
	})
}

func TestAFileStaysInTheTrashForAsLongAsItsNameInAnotherProject(t *testing.T) {
	play(t, func(l *lab) {
		const short, long = 6 * maxAge, 60 * maxAge
		l.Must(errors.Join(l.b.build("", "p/ q/ p/f=1"), l.b.link("/p/f", "/q/f")))
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: long}), l.b.addProject("/q", project.Settings{Trash: short})))
		l.Must(errors.Join(l.b.remove("/p/f"), l.b.remove("/q/f")))
		time.Sleep(long - maxAge)
		l.expectTrash("/", "/p/f")
		if done := l.restoreWith("/p/f", fs.RestoreOptions{}); done.Unlinkable != nil {
			l.Fatalf("%s is listed, but its file has expired", done.Unlinkable)
		}
		l.expect("/p", "f=1")
	})
}

// The ledger leads to the trash even when every mark has gone.
func TestOldTrashIsFound(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(errors.Join(l.a.write("/p/f", "1"), l.a.remove("/p/f")))
		l.a.Host.Kill()
		time.Sleep(3 * time.Minute)
		l.expectTrash("/", "/p/f")
	})
}

// A restore and the emptying of the trash race for a file. It comes back whole, or not at all.
func TestAPausedPurgeLeavesARestoredFileAlone(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		content := strings.Repeat("x", 300<<10)
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(errors.Join(l.b.write("/p/f", content), l.b.remove("/p/f")))
		emptying := pause(l.a.Host, func() error { return errorOf(l.a.EmptyTrash(l.Context(), "/p")) })
		restored := l.either(l.b.restore("/p/f"), fs.ErrNotFound)
		l.Must(emptying.Wake())
		l.expect("/p", map[bool]string{true: "f=" + content}[restored])
		l.recount(l.a, l.b)
		l.expectClean()
	})
}

// A delete that was held up, and sent again elsewhere, must not undo the restore that followed.
func TestAHeldDeleteLeavesARestoredFileAlone(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(l.b.write("/p/f", "1"))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		deleting := pause(l.a.Host, func() error { return l.a.deleteKey("/p/f") })
		time.Sleep(501 * time.Millisecond)
		l.Must(errors.Join(l.b.deleteKey("/p/f"), l.b.restore("/p/f")))
		l.either(deleting.Wake(), fs.ErrTooOld)
		l.expect("/p", "f=1")
		l.recount(l.a, l.b)
		l.expectClean()
	})
}

// Some S3 clients delete the keys of the directories above each object that they put.
func TestAProjectOutlastsItsLastKey(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/bucket/p", withTrash))
		l.Must(errors.Join(l.b.put("/bucket/p/step-1", "1"), l.b.deleteKey("/bucket/p/")))
		l.Must(errors.Join(l.b.deleteKey("/bucket/p/step-1"), l.b.deleteKey("/bucket/p/"), l.b.put("/bucket/p/step-2", "2")))
		l.Must(l.b.deleteKey("/bucket/p/step-2"))
		l.expectTrash("/", "/bucket/p/step-1 /bucket/p/step-2")
	})
}

// dig makes a chain of directories that anybody may change, and returns the deepest.
func (l *lab) dig(top, name string, depth int) fs.Ino {
	dir := l.attr(top).Ino
	for range depth {
		made, _, err := l.b.Create(l.Context(), root, dir, name, fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: new(uint32(0o777))}})
		l.Must(err)
		dir = made.Ino
	}
	return dir
}

// Each path is half a MiB long. Front-ends look for them too, for the log of changes and for shoal top.
func TestPathsInADeepTreeAreBounded(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const depth = 2000
		l.Must(l.b.addProject("/p", withTrash))
		bottom := l.dig("/p", strings.Repeat("n", fs.MaxName), depth)
		found, err := l.b.PathOf(l.Context(), bottom)
		if l.Must(err); len(found) > 300<<10 || !strings.HasPrefix(found, ".../nnn") {
			l.Errorf("the path has %d bytes, and begins %.10q", len(found), found)
		}

		dir, _, err := l.b.Create(l.Context(), root, bottom, "d", fs.Spec{Kind: fs.Directory})
		l.Must(err)
		file, _, err := l.b.Create(l.Context(), root, dir.Ino, "f", fs.Spec{Kind: fs.Regular})
		l.Must(errors.Join(err, errorOf(l.b.RemoveTree(l.Context(), root, bottom, "d")), l.b.finishRemovals()))
		items, err := l.b.Trash(l.Context(), "/p")
		if l.Must(err); len(items) != 2 || len(items[1].Path) > 5<<10 {
			l.Fatalf("the trash has %d items, or long paths", len(items))
		}
		l.Must(l.b.restore("/p"))
		if back, _, err := l.b.Lookup(l.Context(), root, dir.Ino, "f"); err != nil || back.Ino != file.Ino {
			l.Fatalf("the file has not come back: %v", err)
		}
	})
}

// It is not parallel, since it counts the allocations of the whole process.
func TestListingOnePathOfTheTrashTakesNoMemoryForThePathsOfOthers(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		const files, pathLength = 2000, 15 * 251
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "one=1 big/")))
		bottom := l.dig("/p/big", strings.Repeat("d", 250), 15)
		for i := range files {
			_, _, err := l.b.Create(l.Context(), root, bottom, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
			l.Must(err)
		}
		l.Must(errors.Join(l.b.removeTree("/p/big"), l.b.finishRemovals(), l.b.remove("/p/one")))
		time.Sleep(time.Second)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		l.expectTrash("/p/one", "/p/one")
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > files*pathLength {
			l.Errorf("it has allocated %d bytes", allocated)
		}
	})
}

func TestFsckGivesThePathOfAFileInTheTrash(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/f=1")))
		file := l.attr("/p/d/f").Ino
		l.Must(errors.Join(l.b.remove("/p/d/f"), l.b.rmdir("/p/d")))
		census, err := l.b.Check(l.Context(), func() {})
		l.Must(err)
		l.Must(l.b.FindNames(l.Context(), census, []fs.Ino{file}, func() {}))
		if census.Path(file) != "/p/d/f (in the trash)" {
			l.Errorf("its path is %q", census.Path(file))
		}
	})
}
