package projects

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/lifecycle"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func TestASnapshotKeepsWhatEveryKindOfChangeReplaces(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		want := contents{"tiny": "1", "d/small": noise(1, 9000), "d/large": noise(2, 700_000), "d/e/cut": noise(3, 300_000)}
		for name, data := range want {
			l.Must(l.b.put("/p/"+name, data))
		}
		want["parts"], want["link"] = noise(4, 400_000), want["d/small"]
		l.Must(l.b.upload("/p/parts", want["parts"][:300_000], want["parts"][300_000:]))
		l.Must(l.b.link("/p/d/small", "/p/link"))
		l.Must(l.a.snapshot("/p", "v1"))
		l.expectContents(l.a, "/p/.snapshot/v1", want)

		l.Must(errors.Join(
			l.b.write("/p/tiny", "2"), l.b.writeAt("/p/d/large", 200_000, noise(5, 100_000)),
			l.b.change("/p/d/e/cut", fs.Change{Size: new(int64(5))}), l.b.put("/p/parts", "other"),
			l.b.remove("/p/link"), l.b.rename("/p/d/small", "/small"), l.b.put("/p/new", "3")))
		l.expectContents(l.b, "/p/d/e/.snapshot/v1", contents{"cut": want["d/e/cut"]})
		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.remove("/small")))
		time.Sleep(2 * time.Minute) // Deleted files stop lingering, and the buffer is flushed.

		l.expectContents(l.a, "/p/.snapshot/v1", want)
		l.expectContents(l.b, "/p/.snapshot/v1", want)
		l.expectContents(l.b, "/p", contents{"tiny": "2", "parts": "other", "new": "3"})
		l.expectClean()
		l.Must(l.b.deleteSnapshot("/p", "v1"))
		l.expectError("a deleted snapshot", errorOf(l.a.locate("/p/.snapshot/v1")), fs.ErrNotFound)
		l.awaitNothingLeftOfSnapshots()
	})
}

func TestSpaceComesBackWhenASnapshotIsDeleted(t *testing.T) {
	testtier.Long(t)
	play(t, func(l *lab) {
		const size = 96 << 20
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{})))
		data := noise(1, size)
		l.Must(errors.Join(l.b.put("/p/f", data), l.b.put("/q/f", data), l.b.snapshot("/p", "v1")))
		time.Sleep(10 * time.Second)
		full := l.freeBytes()
		l.Must(errors.Join(l.b.deleteKey("/p/f"), l.b.deleteKey("/q/f")))
		time.Sleep(3 * time.Minute)
		if freed := l.freeBytes() - full; freed < size/2 || freed > size*3/2 {
			l.Errorf("deleting two files of %d bytes, of which a snapshot holds one, has freed %d", size, freed)
		}
		usage, err := l.a.SnapshotUsage(l.Context())
		if got := usage[l.attr("/p").Ino]; err != nil || got != (fs.SnapshotUsage{Snapshots: 1, SnapshotBytes: size}) {
			l.Errorf("the snapshots are said to use %+v (%v)", got, err)
		}
		l.expectContents(l.a, "/p/.snapshot/v1", contents{"f": data})

		l.Must(l.b.deleteSnapshot("/p", "v1"))
		time.Sleep(time.Minute)
		if freed := l.freeBytes() - full; freed < size*7/4 {
			l.Errorf("with the snapshot gone too, only %d bytes have been freed", freed)
		}
		l.awaitNothingLeftOfSnapshots()
	})
}

// No sweep runs here, so all that is trimmed is found by the session that changed it, or by notes.
func TestSnapshotsHoldOnlyWhatTheyShowAndPassItOn(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const size = 100_000
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.addProject("/q", project.Settings{})))
		l.Must(errors.Join(l.b.put("/p/f", noise(1, size)), l.b.put("/q/f", noise(2, size)), l.b.put("/p/trashed", noise(3, size))))
		unfinished, err := l.b.startUpload("/p/unfinished")
		l.Must(errors.Join(err, unfinished.putPart(1, noise(4, size)), l.b.remove("/p/trashed")))
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.b.snapshot("/p", "v2")))

		l.Must(l.b.write("/q/f", noise(5, size)))
		l.Must(l.b.AbortUpload(l.Context(), root, "p", "unfinished", unfinished.id))
		l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p/trashed")))
		if l.trim(); l.leftOfSnapshots() != 2 {
			l.Errorf("%d records are kept for two snapshots in which nothing has changed", l.leftOfSnapshots())
		}

		expectHeld := func(want string) {
			l.Helper()
			l.trim()
			list, err := l.b.Snapshots(l.Context(), 0)
			got := ""
			for _, s := range list {
				got += fmt.Sprint(s.Name, "=", s.Bytes, " ")
			}
			if err != nil || got != want {
				l.Errorf("the snapshots hold %q (%v), want %q", got, err, want)
			}
		}
		l.Must(l.b.write("/p/f", noise(6, 70_000)))
		expectHeld("v1=0 v2=70000 ")
		l.Must(l.b.deleteSnapshot("/p", "v2"))
		expectHeld("v1=70000 ")
		l.expectContents(l.a, "/p/.snapshot/v1", contents{"f": noise(1, size)})
		l.Must(l.b.deleteSnapshot("/p", "v1"))
		if l.trim(); l.leftOfSnapshots() != 0 {
			l.Errorf("%d records have outlived the snapshots", l.leftOfSnapshots())
		}
	})
}

func TestASnapshotHoldsAFileThatCountsForAnotherProject(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/ q/ q/f=old"), l.b.link("/q/f", "/p/f")))
		l.Must(errors.Join(l.b.addProject("/q", project.Settings{}), l.b.addProject("/p", project.Settings{})))
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.b.write("/q/f", "new")))
		time.Sleep(30 * time.Second)
		l.expectContents(l.b, "/p/.snapshot/v1", contents{"f": "old"})
	})
}

func TestUpkeepAfterARestartMakesNoVersions(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.a.put("/p/d/f", noise(1, 9000)), l.b.snapshot("/p", "v1")))
		l.a.Host.Kill()
		time.Sleep(time.Minute)
		if left := l.leftOfSnapshots(); left != 1 {
			l.Errorf("%d records are kept for a snapshot in which nothing has changed", left)
		}
	})
}

// Meanwhile a file is replaced, and the trimmer runs. The maker then wakes, or dies.
func TestASnapshotsMakerIsPaused(t *testing.T) {
	testtier.Long(t)
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint("dies=", dies), func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "old")))
				maker := pause(l.a.Host, func() error { return l.a.snapshot("/p", "v1") })
				l.Must(l.b.write("/p/f", "new"))
				l.Must(l.b.TrimNew(l.Context()))
				if dies {
					l.a.Host.Kill()
				} else {
					l.Must(maker.Wake())
				}
				l.b.WithUpkeep()
				time.Sleep(20 * time.Second)
				got, err := l.b.readTree("/p/.snapshot/v1")
				if !dies || !errors.Is(err, fs.ErrNotFound) {
					if err != nil || (got["f"] != "old" && got["f"] != "new") {
						l.Fatalf("the snapshot holds %v (%v)", got, err)
					}
					l.Must(l.b.deleteSnapshot("/p", "v1"))
				}
				l.awaitNothingLeftOfSnapshots()
			})
		})
	}
}

func TestASnapshotsDeleterDies(t *testing.T) {
	testtier.Long(t)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "old"), l.b.snapshot("/p", "v1"), l.b.write("/p/f", "new")))
		pause(l.a.Host, func() error { return l.a.deleteSnapshot("/p", "v1") })
		l.a.Host.Kill()
		l.b.WithUpkeep()
		time.Sleep(30 * time.Second)
		if errorOf(l.b.locate("/p/.snapshot/v1")) == nil {
			l.expectContents(l.b, "/p/.snapshot/v1", contents{"f": "old"})
			l.Must(l.b.deleteSnapshot("/p", "v1"))
		}
		l.awaitNothingLeftOfSnapshots()
	})
}

// The reader must get its bytes or an error, and never holes in place of trimmed chunks.
func TestASnapshotIsDeletedUnderAReader(t *testing.T) {
	t.Parallel()
	want := contents{"f": noise(1, 300_000)}
	for step, pause := range stack.EveryPause() {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.put("/p/f", want["f"])))
				l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
				l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.b.write("/p/f", noise(2, 300_000))))
				file, err := l.a.locate("/p/.snapshot/v1/f")
				l.Must(err)
				data := make([]byte, file.Size)
				reader := pause(l.a.Host, func() error {
					return l.a.In(l.Context(), file.Realm, func(ctx context.Context) error {
						_, _, err := l.a.Read(ctx, root, file.Ino, 0, data)
						return err
					})
				})
				l.Must(errors.Join(l.b.deleteSnapshot("/p", "v1"), l.b.TrimNew(l.Context())))
				if err := reader.Wake(); !errors.Is(err, fs.ErrStale) && (err != nil || string(data) != want["f"]) {
					l.Fatalf("the reader got %v (%v), want %v", contents{"f": string(data)}, err, want)
				}
			})
		})
	}
}

func TestASnapshotIsMadeInTheMiddleOfAChange(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	old, fresh := noise(1, 300_000), noise(2, 300_000)
	for name, c := range map[string]struct {
		change func(user) error
		after  string
	}{
		"truncate":  {func(u user) error { return u.change("/p/f", fs.Change{Size: new(int64(1000))}) }, old[:1000]},
		"overwrite": {func(u user) error { return u.writeAt("/p/f", 0, fresh) }, fresh},
		"upload":    {func(u user) error { return u.upload("/p/f", fresh[:10]) }, fresh[:10]},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.a.write("/p/f", old)))
				l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
				writer := pause(l.a.Host, func() error { return c.change(l.a) })
				l.Must(l.b.snapshot("/p", "v1"))
				got, err := l.b.readKeys("/p/.snapshot/v1")
				if err != nil || (got["f"] != old && got["f"] != c.after) {
					l.Fatalf("the snapshot holds %v (%v)", got, err)
				}
				l.Must(errors.Join(writer.Wake(), l.a.TrimNew(l.Context())))
				l.Must(l.b.change("/p/f", fs.Change{Size: new(int64(0))}))
				l.trim()
				l.expectContents(user{l.Start(), root}, "/p/.snapshot/v1", got)
			})
		})
	}
}

func TestAProjectAndItsSnapshotsAreNeverParted(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/above/p", project.Settings{}))
		maker := pause(l.a.Host, func() error { return l.a.snapshot("/above/p", "v1") })
		removal := l.b.removeTree("/above")
		creation := maker.Wake()
		if (removal == nil) == (creation == nil) {
			l.Fatalf("the removal returned %v, and the creation %v", removal, creation)
		}
		if creation == nil {
			l.expectError("removing the tree", removal, fs.ErrHasSnapshots)
			l.expectError("rmdir", l.b.rmdir("/above/p"), fs.ErrHasSnapshots)
			l.expectError("removing the bucket", l.b.RemoveBucket(l.Context(), root, "above"), fs.ErrNotEmpty)
			l.Must(errors.Join(l.b.deleteSnapshot("/above/p", "v1"), l.b.rmdir("/above/p")))
		}
		if l.trim(); l.leftOfSnapshots() != 0 {
			l.Errorf("%d records are left", l.leftOfSnapshots())
		}
	})
}

func TestTheRightsOfThatTimeApplyInASnapshot(t *testing.T) {
	play(t, func(l *lab) {
		chmod := func(p string, mode uint32) error { return l.b.change(p, fs.Change{Mode: &mode}) }
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", "f=1 private/ private/d/ private/d/secret=2 other/ other/g=3 public/"))
		l.Must(errors.Join(chmod("/p/f", 0o600), chmod("/p/private", 0o700), l.b.snapshot("/p", "v1")))
		l.Must(errors.Join(chmod("/p/f", 0o644), l.b.rename("/p/private/d", "/p/d"), l.b.rename("/p/other", "/p/public/other")))

		guest := l.b.as(alice)
		l.expectError("a file that was private", errorOf(guest.get("/p/.snapshot/v1/f")), fs.ErrAccess)
		l.expectError("a directory that was in a private one", errorOf(guest.readTree("/p/d/.snapshot/v1")), fs.ErrAccess)
		l.expectError("the same by key", errorOf(guest.get("/p/d/.snapshot/v1/secret")), fs.ErrAccess)
		l.expectContents(guest, "/p/public/other/.snapshot/v1", contents{"g": "3"})
		_, err := l.b.FindAcross(l.Context(), root, l.attr("/p/public").Ino, "other/.snapshot/v1")
		l.expectError("a directory that was outside the export", err, fs.ErrAccess)
	})
}

func TestSnapshotsAreListedAndCannotBeChanged(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "a=1 b=2"), l.b.snapshot("/p", "v1")))
		l.Must(l.b.build("/p", "d/ d/c=3"))
		for name, target := range map[string]string{"near": "c", "far": "../a"} {
			_, _, err := l.b.Create(l.Context(), root, l.attr("/p/d").Ino, name, fs.Spec{Kind: fs.Symlink, Target: target})
			l.Must(err)
		}
		l.Must(errors.Join(l.b.snapshot("/p", "v2"), l.b.write("/p/a", "4")))
		for p, want := range map[string]contents{
			"/p/.snapshot":   {"v1/a": "1", "v1/b": "2", "v2/a": "1", "v2/b": "2", "v2/d/c": "3", "v2/d/near": "3", "v2/d/far": "1"},
			"/p/d/.snapshot": {"v2/c": "3", "v2/near": "3"},
		} {
			if got, err := l.b.readKeys(p); err != nil || !maps.Equal(got, want) {
				l.Errorf("%s holds %v (%v), want %v", p, got, err, want)
			}
		}
		l.expectError("a snapshot from before the directory", errorOf(l.b.readKeys("/p/d/.snapshot/v1")), fs.ErrNoSnapshot)
		rules := lifecycle.Rules{{Enabled: true, Days: 1}}
		for key, expires := range map[string]bool{"a": true, ".snapshot/v1/a": false} {
			page, _, err := l.b.List(l.Context(), root, "p", fs.Query{Prefix: key, Limit: 1})
			l.Must(err)
			if due, _ := rules.Expiry(key, page[0].Object); due.IsZero() == expires {
				l.Errorf("%s is said to expire at %v", key, due)
			}
		}
		l.expectError("put", l.b.put("/p/.snapshot/v1/a", "x"), fs.ErrReadOnly)
		l.expectError("delete", l.b.deleteKey("/p/.snapshot/v1/a"), fs.ErrReadOnly)
		l.expectError("upload", l.b.upload("/p/.snapshot/v3/a", "x"), fs.ErrReadOnly)
		l.expectError("mkdir", l.b.mkdir("/p/d/.snapshot", 0o755), fs.ErrReadOnly)
		l.expectError("rename", l.b.rename("/p/d", "/p/.snapshot"), fs.ErrReadOnly)
		l.expectError("the drop box", errorOf(l.b.locate("/p/.snapshot/v1/.trash")), fs.ErrNotFound)
		l.Must(l.b.build("/", "outside/ outside/.snapshot/"))
	})
}

func TestRefusalsOfSnapshots(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{})))
		l.Must(l.b.build("/", "p/d/ p/f=1 q/f=2"))
		for _, name := range []string{"", "..", ".hidden", "a/b", "a\nb", "\xff"} {
			l.expectError(name, l.b.snapshot("/p", name), fs.ErrBadSnapshotName)
		}
		l.expectError("a subdirectory", l.b.snapshot("/p/d", "v1"), fs.ErrNotProjectTop)
		l.expectError("deleting none", l.b.deleteSnapshot("/p", "v1"), fs.ErrNoSnapshot)
		for i := range fs.MaxSnapshots {
			l.Must(l.b.snapshot("/p", fmt.Sprint(i)))
		}
		l.expectError("a name that is taken", l.b.snapshot("/p", "0"), fs.ErrSnapshotExists)
		l.expectError("one too many", l.b.snapshot("/p", "more"), fs.ErrTooManySnapshots)

		l.b.PretendMetadataIsFull(true, true)
		l.expectError("with no room", l.b.snapshot("/q", "v1"), fs.ErrNoSpace)
		l.expectError("a delete that would free nothing", l.b.remove("/p/f"), fs.ErrNoSpace)
		l.Must(errors.Join(l.b.remove("/q/f"), l.b.deleteSnapshot("/p", "0")))
	})
}

func TestTheDiffOfTwoSnapshotsHasExactlyWhatChanged(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", "same=1 mode=2 gone=3 replaced=4 kind=5 later=6 d/ d/f=7 quiet/ quiet/f=8"))
		l.Must(errors.Join(l.b.write("/p/flushed", noise(1, 9000)), l.b.write("/p/written", noise(2, 9000)), l.b.snapshot("/p", "v1")))
		mtime := l.attr("/p/written").Mtime
		l.Must(errors.Join(
			l.b.write("/p/written", noise(3, 100)), l.b.change("/p/written", fs.Change{Mtime: &mtime}),
			l.b.change("/p/mode", fs.Change{Mode: new(uint32(0o600))}), l.b.remove("/p/gone"), l.b.put("/p/replaced", "9"),
			l.b.remove("/p/kind"), l.b.put("/p/kind/f", "0"), l.b.rename("/p/d", "/p/e")))
		time.Sleep(time.Minute)
		l.Must(errors.Join(l.b.snapshot("/p", "v2"), l.b.write("/p/later", "x")))
		got, err := l.a.DiffSnapshots(l.Context(), l.attr("/p").Ino, "v1", "v2", fs.DiffOptions{})
		const want = "[{removed d/} {removed d/f} {added e/} {added e/f} {removed gone} {removed kind} {added kind/} {added kind/f} " +
			"{changed mode} {changed replaced} {changed written}]"
		if err != nil || fmt.Sprint(got) != want {
			l.Errorf("the diff is %v (%v), want %s", got, err, want)
		}
	})
}

func TestTheLinksThatOnlyTheBucketFollowsAreNamed(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("", "b/ b/common=1 b/p/ b/p/own=2"), l.b.addProject("/b/p", project.Settings{})))
		top := l.attr("/b/p").Ino
		for name, target := range map[string]string{"in": "own", "out": "../common", "round": "../p/own", "dangling": "../none", "early": "later"} {
			_, _, err := l.b.Create(l.Context(), root, top, name, fs.Spec{Kind: fs.Symlink, Target: target})
			l.Must(err)
		}
		time.Sleep(time.Second)
		l.Must(errors.Join(l.b.snapshot("/b/p", "v1"), l.b.put("/b/p/later", "3")))
		if got, err := l.a.LinksOutOf(l.Context(), top, "v1"); err != nil || fmt.Sprint(got) != "[out round]" {
			l.Errorf("got %v (%v), want out and round", got, err)
		}
	})
}

func TestALinkIntoAnEarlierSnapshotIsNamed(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("", "b/ b/own=1"), l.b.addProject("/b", project.Settings{}), l.b.snapshot("/b", "v0")))
		top := l.attr("/b").Ino
		for name, target := range map[string]string{"in": "own", "old": ".snapshot/v0/own", "gone": ".snapshot/none/own"} {
			_, _, err := l.b.Create(l.Context(), root, top, name, fs.Spec{Kind: fs.Symlink, Target: target})
			l.Must(err)
		}
		time.Sleep(time.Second)
		l.Must(l.b.snapshot("/b", "v1"))
		if got, err := l.a.LinksOutOf(l.Context(), top, "v1"); err != nil || fmt.Sprint(got) != "[old]" {
			l.Errorf("got %v (%v), want old", got, err)
		}
	})
}

func TestADiffOfObjectsLeavesOutPathsThatAreNoKeys(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("", "b/"), l.b.addProject("/b", project.Settings{}), l.b.snapshot("/b", "v1")))
		var dir string
		for range 4 {
			dir += strings.Repeat("d", 249) + "/"
			l.Must(l.b.build("/b", dir))
		}
		longest := dir + strings.Repeat("f", fs.MaxKey-len(dir))
		l.Must(errors.Join(l.b.write("/b/"+longest, "1"), l.b.write("/b/"+longest+"f", "2"), l.b.snapshot("/b", "v2")))
		found, err := l.a.DiffObjects(l.Context(), l.attr("/b").Ino, "v1", "v2")
		l.Must(err)
		if last := found[len(found)-1].Path; last != longest {
			l.Errorf("the last path has %d bytes, want %d", len(last), len(longest))
		}
	})
}

// A client that mirrors a snapshot deletes whatever a listing leaves out.
func TestAListingOfASnapshotIsWholeOrFails(t *testing.T) {
	remake := func(l *lab) error { return errors.Join(l.b.deleteSnapshot("/p", "v1"), l.b.snapshot("/p", "v1")) }
	changes := map[string]func(*lab) error{
		"deleted":            func(l *lab) error { return l.b.deleteSnapshot("/p", "v1") },
		"made again":         remake,
		"its directory gone": func(l *lab) error { return l.b.rename("/p/d", "/p/e") },
	}
	for name, change := range changes {
		for _, prefix := range []string{"d/.snapshot/v1/", "d/.snapshot/v1", "d/.snapshot/"} {
			t.Run(name+" "+prefix, func(t *testing.T) {
				play(t, func(l *lab) {
					l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/ d/a=1 d/b=2"), l.b.snapshot("/p", "v1")))
					first := fs.Query{Prefix: prefix, Limit: 1}
					page, _, err := l.b.List(l.Context(), fs.Caller{}, "p", first)
					l.Must(errors.Join(err, change(l)))
					next := fs.Query{Prefix: prefix, Limit: 1, After: page[0].Key, AfterIn: page[0].Snapshot}
					_, _, err = l.b.List(l.Context(), fs.Caller{}, "p", next)
					l.expectError("the next page", err, fs.ErrNoSnapshot)
					if prefix == "d/.snapshot/v1/" && name != "made again" {
						_, _, err = l.b.List(l.Context(), fs.Caller{}, "p", first)
						l.expectError("the first page", err, fs.ErrNoSnapshot)
					}
				})
			})
		}
	}
}

func TestAKeyIsNoOlderThanItsSnapshot(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.put("/p/f", "1")))
		time.Sleep(time.Minute)
		s, err := l.b.CreateSnapshot(l.Context(), l.attr("/p").Ino, "nightly")
		l.Must(err)
		o, err := l.b.Head(l.Context(), root, "p", ".snapshot/nightly/f")
		l.Must(err)
		page, _, err := l.b.List(l.Context(), root, "p", fs.Query{Prefix: ".snapshot/nightly/", Limit: 1})
		l.Must(err)
		if o.Changed < s.Created || page[0].Object.Changed != o.Changed {
			l.Errorf("the snapshot is of %v, its key of %v, and that is listed with %v", s.Created, o.Changed, page[0].Object.Changed)
		}
	})
}

func TestAKeyFollowsALinkIntoASnapshot(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/ d/a=1 d/b=2 d/c=3 d/e/ d/e/f=4 links/")))
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.b.write("/p/d/a", "5")))
		for name, target := range map[string]string{"all": "../.snapshot/v1/d/", "one": "../d/.snapshot/v1/./a", "gone": "../.snapshot/v0"} {
			_, _, err := l.b.Create(l.Context(), root, l.attr("/p/links").Ino, name, fs.Spec{Kind: fs.Symlink, Target: target})
			l.Must(err)
		}
		if got, err := l.b.readKeys("/p/links/all"); err != nil || !maps.Equal(got, contents{"a": "1", "b": "2", "c": "3", "e/f": "4"}) {
			l.Errorf("the link to a directory has %v (%v)", got, err)
		}
		if got, err := l.b.get("/p/links/one"); err != nil || got != "1" {
			l.Errorf("the link to a file has %q (%v)", got, err)
		}
		for q, want := range map[fs.Query]string{
			{Prefix: "links/", Delimiter: "/"}: "[links/all/ links/one]",
			{Prefix: "links/"}:                 "[links/one]",
			{Prefix: "li", Delimiter: "/"}:     "[links/]",
		} {
			q.Limit = 10
			page, _, err := l.b.List(l.Context(), root, "p", q)
			var keys []string
			for _, item := range page {
				keys = append(keys, item.Key)
			}
			if err != nil || fmt.Sprint(keys) != want {
				l.Errorf("%+v lists %v (%v), want %s", q, keys, err, want)
			}
		}
		l.expectError("a missing snapshot", errorOf(l.b.readKeys("/p/links/gone")), fs.ErrNoSnapshot)
		l.expectError("a delete", l.b.deleteKey("/p/links/all/a"), fs.ErrThroughLink)
	})
}

// The deletion's first step stands for all of it, as it looks to a front-end that has yet to hear of the new map.
func TestAFrontendWithAnOldMapServesNoDeletedSnapshot(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "1")))
		s, err := l.b.CreateSnapshot(l.Context(), l.attr("/p").Ino, "v1")
		l.Must(err)
		file, err := l.a.locate("/p/.snapshot/v1/f")
		l.Must(err)
		s.State = schema.SnapshotDeleted
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			tx.Put(schema.SnapshotKey(s.Project, s.Name), s.Encode())
			return nil
		}))
		time.Sleep(fs.SnapshotNameLease)
		l.expectError("its handle", errorOf(l.a.GetAttrIn(l.Context(), file.Realm, file.Ino)), fs.ErrStale)
		l.expectError("making it again", l.b.snapshot("/p", "v1"), fs.ErrSnapshotUnsettled)
	})
}

func TestAProjectThatIsMovedIntoAnExportDoesNotShowItsPast(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.build("/", "private/ private/outer/ export/ export/a/ export/b/"))
		for _, top := range []string{"/private/p", "/private/outer/q", "/export/a/r"} {
			l.Must(errors.Join(l.b.addProject(top, project.Settings{}), l.b.snapshot(top, "old")))
		}
		l.Must(errors.Join(l.b.rename("/private/p", "/export/p"), l.b.rename("/private/outer", "/export/outer"), l.b.rename("/export/a/r", "/export/b/r")))
		l.Must(l.b.snapshot("/export/outer/q", "new"))
		for p, want := range map[string]error{
			"p/.snapshot/old": fs.ErrAccess, "outer/q/.snapshot/old": fs.ErrAccess, "outer/q/.snapshot/new": nil, "b/r/.snapshot/old": nil,
		} {
			l.expectError(p, errorOf(l.b.FindAcross(l.Context(), root, l.attr("/export").Ino, p)), want)
		}
	})
}

func TestOutsideProjectsAPrefixMayHaveTheNameOfSnapshots(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "b/"), l.b.addProject("/b/p", project.Settings{}), l.b.snapshot("/b/p", "v1"), l.b.rename("/b/p", "/b/q")))
		for p, want := range map[string]error{"/b/.snapshot/v1": nil, "/b/new/.snapshot/daily": nil, "/b/p/.snapshot/v1": fs.ErrNoSnapshot} {
			l.expectError(p, errorOf(l.b.readKeys(p)), want)
		}
	})
}

func TestADiffOfObjectsMissesNoLinkWhileItsProjectIsRenamed(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "b/"), l.b.addProject("/b/p0", project.Settings{}), l.b.write("/b/p0/f", "1")))
		top := l.attr("/b/p0").Ino
		_, _, err := l.b.Create(l.Context(), root, top, "link", fs.Spec{Kind: fs.Symlink, Target: "f"})
		l.Must(errors.Join(err, l.b.snapshot("/b/p0", "v1"), l.b.write("/b/p0/f", "2"), l.b.snapshot("/b/p0", "v2")))
		for i := range 10 {
			renamed := make(chan error, 1)
			go func() { renamed <- l.b.rename(fmt.Sprint("/b/p", i), fmt.Sprint("/b/p", i+1)) }()
			for len(renamed) == 0 {
				if found, err := l.a.DiffObjects(l.Context(), top, "v1", "v2"); l.either(err, fs.ErrChanged) && len(found) != 2 {
					l.Fatalf("the differences are %v", found)
				}
			}
			l.Must(<-renamed)
		}
	})
}

func TestAnOldEntryNamedLikeTheSnapshotsIsClonedButHidesNone(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.build("/", "p/ p/.snapshot/ p/.snapshot/old=1 p/d/ p/d/.snapshot/ p/d/.snapshot/f=2 p/d/e/ p/d/e/.snapshot=3"))
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.removeTree("/p/.snapshot"), l.b.snapshot("/p", "v1")))
		l.Must(l.b.clone("/p/.snapshot/v1/d", "/p/again", false))
		l.expect("/p/again", ".snapshot/ .snapshot/f=2 e/ e/.snapshot=3")
		done, err := l.b.Restore(l.Context(), "/p", fs.RestoreOptions{})
		if err != nil || !slices.Contains(done.Skipped, "/p/.snapshot") {
			l.Errorf("the restore has skipped %q (%v)", done.Skipped, err)
		}
		l.Must(errorOf(l.b.locate("/p/.snapshot/v1/d")))
	})
}
