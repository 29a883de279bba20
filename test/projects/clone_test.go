package projects

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/fsck"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func (u user) clone(from, to string, replace bool) error {
	source, err := u.locate(from)
	if err != nil {
		return err
	}
	return u.in(to, func(dir fs.Ino, name string) error {
		return errorOf(u.Clone(u.Session.Context(), source, dir, name, replace))
	})
}

var errNotCloned = errors.New("the bytes would have to be copied")

// withClone stages a range of an object as S3's copies do. A negative end is the object's.
func (u user) withClone(from string, start, end int64, use func(*fs.Draft) error) error {
	u.CloneObjectsFrom(0)
	bucket, key := bucketAndKey(from)
	o, body, err := u.Get(u.Session.Context(), u.c, bucket, key, func(o fs.Object) (int64, int64, error) {
		if end < 0 {
			return start, o.Size - start, nil
		}
		return start, end - start, nil
	})
	if err != nil {
		return err
	}
	d, err := u.StageClone(u.Session.Context(), o, body)
	if d == nil {
		return cmp.Or(err, errNotCloned)
	}
	defer d.Discard()
	return use(d)
}

func (u user) copyObject(from, to string) error {
	bucket, key := bucketAndKey(to)
	return u.withClone(from, 0, -1, func(d *fs.Draft) error {
		return errorOf(u.Put(u.Session.Context(), u.caller(), bucket, key, d, fs.Label{}, nil))
	})
}

// copySwapped makes an object of two parts: the source from an offset on, and then its start.
func (u user) copySwapped(from, to string, at int64) error {
	up, err := u.startUpload(to)
	for i, r := range [][2]int64{{at, -1}, {0, at}} {
		if err == nil {
			err = u.withClone(from, r[0], r[1], func(d *fs.Draft) error {
				return errorOf(u.PutPart(u.Session.Context(), u.caller(), up.bucket, up.key, up.id, i+1, d, nil))
			})
		}
	}
	if err != nil {
		return errors.Join(err, u.AbortUpload(u.Session.Context(), u.caller(), up.bucket, up.key, up.id))
	}
	return up.complete()
}

// copyFile does what cp does on a native mount, in two calls. It then renames the new file into place.
func (u user) copyFile(from, to string) error {
	u.CloneObjectsFrom(0)
	source, err := u.locate(from)
	if err != nil {
		return err
	}
	if err := u.write(to+".new", ""); err != nil {
		return err
	}
	target, err := u.find(to + ".new")
	for done := int64(0); done < source.Size && err == nil; done = target.Size {
		_, target, err = u.CloneRange(u.Session.Context(), u.caller(), source.Realm, source.Ino, target.Ino, done, 1+source.Size/2)
	}
	if errors.Is(err, fs.ErrMustCopy) {
		err = errNotCloned
	}
	if err != nil {
		return cmp.Or(u.remove(to+".new"), err)
	}
	return u.rename(to+".new", to)
}

// awaitNothingLeftOf deletes a tree, and waits for its files to stop lingering.
func (l *lab) awaitNothingLeftOf(trees ...string) {
	l.Helper()
	for _, tree := range trees {
		l.Must(l.b.removeTree(tree))
	}
	time.Sleep(70 * time.Second)
	l.awaitNothingLeftOfSnapshots()
}

func TestAClonedTreeIsLikeItsSourceAndOutlivesIt(t *testing.T) {
	play(t, func(l *lab) {
		want := contents{"tiny": "1", "d/f": noise(1, 600_000), "d/link": noise(1, 600_000), "parts": noise(2, 20_000)}
		l.Must(errors.Join(l.b.build("/", "src/ src/tiny=1"), l.b.put("/src/d/f", want["d/f"]), l.b.link("/src/d/f", "/src/d/link")))
		l.Must(l.b.upload("/src/parts", want["parts"][:5000], want["parts"][5000:]))
		for _, name := range []string{"d", "d/f"} {
			l.Must(l.b.change("/src/"+name, fs.Change{Mode: new(uint32(0o750)), UID: &alice.UID, Mtime: new(fs.Time(12345))}))
		}
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.a.clone("/src", "/p/copy", false)))
		for _, name := range []string{".", "d", "d/f", "tiny"} {
			a, b := l.attr(path.Join("/src", name)), l.attr(path.Join("/p/copy", name))
			if a.Ino == b.Ino || a.Mode != b.Mode || a.UID != b.UID || a.Mtime != b.Mtime || a.Links != b.Links {
				l.Errorf("%s is %+v, and its copy %+v", name, a, b)
			}
		}
		l.expectError("a name that is taken", l.a.clone("/src/tiny", "/p/copy/parts", false), fs.ErrExists)
		l.expectError("replacing a tree", l.a.clone("/src", "/p/copy", true), fs.ErrIsDir)

		l.Must(l.b.removeTree("/src"))
		time.Sleep(2 * time.Minute)
		l.expectContents(l.b, "/p/copy", want)
		object, err := l.b.Head(l.Context(), root, "p", "copy/parts")
		l.Must(err)
		if parts, err := l.b.PartsOf(l.Context(), object); err != nil || len(parts) != 2 {
			l.Errorf("the clone of two parts has %v (%v)", parts, err)
		}
		l.expectUsage("/p", project.Usage{Bytes: 620_001, Files: 3})
		l.expectClean()

		l.Must(l.b.addProject("/p", project.Settings{Quota: 1}))
		l.expectError("over the quota", l.b.clone("/p/copy/parts", "/p/more", false), fs.ErrQuota)
		l.expectError("a copy over the quota", l.b.copyObject("/p/copy/parts", "/p/more"), fs.ErrQuota)
		l.awaitNothingLeftOf("/p/copy")
	})
}

// A family is files that are cloned from each other and from snapshots, and their slow and obvious twin.
type family struct {
	*lab
	random    *rand.Rand
	live      contents
	snapshots map[string]contents
}

func (f *family) pickSource(name string) (p, data string) {
	snapshot := fmt.Sprint(f.random.IntN(3))
	if data := f.snapshots[snapshot][name]; data != "" {
		return "/p/.snapshot/" + snapshot + "/" + name, data
	}
	return "/p/" + name, f.live[name]
}

func (f *family) step() {
	u := []user{f.a, f.b}[f.random.IntN(2)]
	name, other, snapshot := fmt.Sprint("d/", f.random.IntN(4)), fmt.Sprint("d/", f.random.IntN(4)), fmt.Sprint(f.random.IntN(3))
	own := f.live[name]
	from, source := f.pickSource(other)
	noteCopy := func(err error, data string) {
		if !errors.Is(err, errNotCloned) {
			f.Must(err)
			f.live[name] = data
		}
	}
	switch kind := f.random.IntN(12); {
	case kind < 2 && source != "":
		noteCopy(u.clone(from, "/p/"+name, true), source)
	case kind < 3 && source != "":
		noteCopy(u.copyFile(from, "/p/"+name), source)
	case kind < 4 && source != "":
		noteCopy(u.copyObject(from, "/p/"+name), source)
	case kind < 5 && len(source) > 1:
		at := 1 + f.random.IntN(len(source)-1)
		noteCopy(u.copySwapped(from, "/p/"+name, int64(at)), source[at:]+source[:at])
	case own == "":
		f.live[name] = noise(f.random.Uint64(), 5000+f.random.IntN(400_000))
		f.Must(u.upload("/p/"+name, f.live[name][:3000], f.live[name][3000:]))
	case kind < 7:
		data, at := noise(f.random.Uint64(), 1+f.random.IntN(80_000)), f.random.IntN(300_000)
		own += strings.Repeat("\x00", max(0, at+len(data)-len(own)))
		f.live[name] = own[:at] + data + own[at+len(data):]
		f.Must(u.writeAt("/p/"+name, at, data))
	case kind < 8:
		f.live[name] = own[:f.random.IntN(2)*f.random.IntN(len(own))]
		f.Must(u.change("/p/"+name, fs.Change{Size: new(int64(len(f.live[name])))}))
	case kind < 9:
		delete(f.live, name)
		f.Must(u.remove("/p/" + name))
	case kind < 10:
		time.Sleep(time.Duration(f.random.IntN(20)) * time.Second)
	case f.snapshots[snapshot] == nil:
		f.snapshots[snapshot] = maps.Clone(f.live)
		f.Must(u.snapshot("/p", snapshot))
	default:
		f.expectContents(u, "/p/.snapshot/"+snapshot, f.snapshots[snapshot])
		delete(f.snapshots, snapshot)
		f.Must(u.deleteSnapshot("/p", snapshot))
	}
}

func TestClonesAndSnapshotsAgainstAModel(t *testing.T) {
	t.Parallel()
	seeds := uint64(4)
	if testtier.Quick() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: seed + 1, Enclosures: 3}, func(w *stack.World) {
				l := &lab{w, user{w.Start().WithUpkeep(), root}, user{w.Start().WithUpkeep(), root}}
				f := &family{l, rand.New(rand.NewPCG(seed, 0)), contents{}, map[string]contents{}}
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/")))
				for i := range 200 {
					f.step()
					if names := slices.Sorted(maps.Keys(f.live)); i%4 == 0 && len(names) > 0 {
						ino := l.attr("/p/" + names[i/8%len(names)]).Ino
						l.abortChangeOf([][]byte{ino.Key(), ino.ChunkKey(0)}[i/4%2])
					}
					if i%5 == 0 {
						l.expectContents(l.b, "/p", f.live)
					}
				}
				for name := range f.snapshots {
					l.Must(l.b.deleteSnapshot("/p", name))
				}
				time.Sleep(90 * time.Second)
				l.expectContents(l.a, "/p", f.live)
				l.expectClean()
				l.awaitNothingLeftOf("/p/d")
			})
		})
	}
}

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

// abortChangeOf has a transaction place an intent on a record, and then be refused in another leaf.
func (l *lab) abortChangeOf(key []byte) {
	l.Helper()
	refusal := errors.New("refused")
	l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
	l.expectError("the change", l.a.DB.Run(l.Context(), func(tx *txn.Tx) error {
		tx.Renew(key)
		tx.Edit(schema.LastCopyCutKey(), func([]byte) ([]byte, error) { return nil, refusal })
		return nil
	}), refusal)
}

// An aborted change leaves a version. Its trimmer is paused after it has found no pin, and the source is then moved.
func TestATrimmerThatWakesDropsNothingThatANewCloneNeeds(t *testing.T) {
	want := noise(1, 300_000)
	records := map[string]func(fs.Ino) []byte{"inode": fs.Ino.Key, "chunk": func(ino fs.Ino) []byte { return ino.ChunkKey(schema.ChunkSize) }}
	for name, keyOf := range records {
		for _, hasRival := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", a second trimmer: ", hasRival), func(t *testing.T) {
				atEveryWrite(t, func(l *lab, pause stack.Pause) {
					l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", want)))
					l.Must(errorOf(l.b.get("/p/f"))) // Otherwise the copy would seal it, and so need a new cut.
					l.Must(errorOf(l.a.Session.MakeCut(l.Context())))
					l.Must(errorOf(l.b.Session.Refresh(l.Context())))
					source := l.attr("/p/f").Ino
					l.abortChangeOf(keyOf(source))
					if len(l.versionsOf(source)) != 1 {
						l.Fatal("the abort has left no version")
					}
					trimmer := pause(l.a.Host, func() error { return l.a.TrimNew(l.Context()) })
					if hasRival {
						l.Must(l.b.Trim(l.Context(), l.versionsOf(source)))
					}
					l.Must(l.b.copyObject("/p/f", "/p/g"))
					l.Must(l.b.change("/p/f", fs.Change{Size: new(int64(0))}))
					l.Must(errorOf(l.b.get("/p/f"))) // That finishes the truncation.
					l.Must(trimmer.Wake())
					l.expectContents(l.a, "/p", contents{"f": "", "g": want})
				})
			})
		}
	}
}

func (l *lab) versionsOf(ino fs.Ino) (versions []txn.Version) {
	l.Helper()
	l.Must(l.b.DB.ScanVersions(l.Context(), ino.Key(), (ino + 1).Key(), func(v txn.Version) bool {
		versions = append(versions, v)
		return true
	}))
	return slices.DeleteFunc(versions, func(v txn.Version) bool { return v.Died == 0 })
}

func TestFsckFindsACloneThatHasLostItsPin(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.write("/f", noise(1, 9000)), l.b.clone("/f", "/g", false)))
		pin := schema.Pin{Source: l.attr("/f").Ino, Clone: l.attr("/g").Ino}
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			tx.Put(pin.Record().Key, nil)
			return nil
		}))
		report, err := l.b.Fsck(l.Context(), false)
		if err != nil || report.Verdict != fsck.Damaged || report.Problems[0].Path != "/g" {
			l.Errorf("fsck reports %+v (%v)", report, err)
		}
	})
}

func TestARangeIsClonedOnlyWithTheRightsToCopyIt(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.mkdir("/d", 0o777), l.b.write("/d/public", noise(1, 9000)), l.b.write("/d/private", noise(2, 9000))))
		l.Must(errors.Join(l.b.change("/d/private", fs.Change{Mode: new(uint32(0o600))}), l.b.write("/d/of root", "")))
		l.expectError("a private source", l.b.as(alice).copyFile("/d/private", "/d/own"), fs.ErrAccess)
		_, _, err := l.b.CloneRange(l.Context(), alice, fs.Realm{}, l.attr("/d/public").Ino, l.attr("/d/of root").Ino, 0, 9000)
		l.expectError("another's target", err, fs.ErrAccess)
		l.Must(l.b.as(alice).copyFile("/d/public", "/d/own"))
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

// While the trimmer is paused, a version passes from a snapshot to a pin. It must find one of the two.
func TestATrimmerIsPausedWhileASnapshotIsClonedAndDeleted(t *testing.T) {
	t.Parallel()
	old := noise(1, 100_000)
	for step, pause := range stack.EveryPause() {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/unheld", old), l.b.write("/p/f", old)))
				l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.a.write("/unheld", "new"), l.a.write("/p/f", noise(2, len(old)))))
				trimmer := pause(l.a.Host, func() error { return l.a.TrimNew(l.Context()) })
				l.Must(errors.Join(l.b.clone("/p/.snapshot/v1/f", "/p/g", false), l.b.deleteSnapshot("/p", "v1"), trimmer.Wake()))
				if got, err := (user{l.Start(), root}).get("/p/g"); got != old {
					l.Fatalf("the clone has %v (%v)", contents{"g": got}, err)
				}
			})
		})
	}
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

func TestClonedDirectoriesInheritNoSetgidBit(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "src/ src/d/"), l.b.mkdir("/team", 0o2775), l.b.clone("/src", "/team/src", false)))
		for _, dir := range []string{"/src", "/src/d"} {
			if got, want := l.attr("/team"+dir).Mode, l.attr(dir).Mode; got != want {
				l.Errorf("%s has the mode %o, and its clone %o", dir, want, got)
			}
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

func TestATruncatedCloneCountsForWhatItHolds(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/f", noise(1, 9000)), l.b.clone("/f", "/p/g", false)))
		for _, step := range []struct{ size, counted int64 }{{100, 9000}, {1, 9000}, {20_000, 20_000}, {0, 0}} {
			l.Must(l.b.change("/p/g", fs.Change{Size: &step.size}))
			time.Sleep(maxAge)
			l.expectUsage("/p", project.Usage{Bytes: step.counted, Files: 1})
		}
	})
}

func TestTheCloneOfAPartHoldsOnlyItsChunks(t *testing.T) {
	const chunk = schema.ChunkSize
	data := noise(1, 5*chunk)
	for _, c := range []struct{ from, to, chunks int64 }{{chunk, 3 * chunk, 2}, {chunk - 1, 3*chunk + 1, 4}, {0, 1, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(errors.Join(l.b.build("/", "p/"), l.b.put("/p/f", data)))
				source := l.attr("/p/f").Ino
				up, err := l.b.startUpload("/p/g")
				l.Must(err)
				l.Must(l.b.withClone("/p/f", c.from, c.to, func(d *fs.Draft) error {
					return errorOf(l.b.PutPart(l.Context(), root, up.bucket, up.key, up.id, 1, d, nil))
				}))
				l.Must(errors.Join(up.complete(), l.b.remove("/p/f")))
				time.Sleep(2 * time.Minute)
				l.expectContents(user{l.Start(), root}, "/p", contents{"g": data[c.from:c.to]})
				var held int64
				first, end := source.Span(schema.ChunkRecord)
				l.Must(l.b.DB.ScanVersions(l.Context(), first, end, func(v txn.Version) bool {
					if v.Died != 0 {
						held++
					}
					return true
				}))
				if held != c.chunks {
					l.Errorf("%d chunks of the source are held", held)
				}
				l.expectClean()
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

func TestFsckFindsNoFaultInTheCloneOfAnObjectThatWasEmptied(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.upload("/p/f", noise(1, 5000), noise(2, 5000))))
		l.Must(errors.Join(l.b.change("/p/f", fs.Change{Size: new(int64(0))}), l.b.write("/p/f", noise(3, 300_000))))
		time.Sleep(time.Second) // for its parts to go
		l.Must(l.b.clone("/p/f", "/p/g", false))
		l.expectClean()
	})
}

// expectDamageOf runs fsck, which must find one problem.
func (l *lab) expectDamageOf(path string) {
	l.Helper()
	l.recount(l.b)
	report, err := l.b.Fsck(l.Context(), false)
	if err != nil || report.Verdict != fsck.Damaged || len(report.Problems) != 1 || report.Problems[0].Path != path {
		l.Errorf("fsck reports %+v (%v), want damage of %s", report, err, path)
	}
}

func TestFsckFindsACloneWhoseSourceHasLostARecord(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]func(key []byte) bool{
		"the inode": func(key []byte) bool { return len(key) == schema.InodeKeySize },
		"a chunk":   func(key []byte) bool { return schema.IsChunkKey(key) && schema.KeyOffset(key) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(l.b.addProject("/p", project.Settings{}))
				l.Must(l.b.withDraft(noise(1, 300_000), func(d *fs.Draft) error {
					return errorOf(l.b.Put(l.Context(), l.b.caller(), "p", "f", d, fs.Label{Tag: []byte("digest")}, nil))
				}))
				l.Must(l.b.clone("/p/f", "/p/g", false))
				source, clone := l.attr("/p/f").Ino, l.attr("/p/g").Ino
				l.removeForGood("/p/f", source)
				lost := slices.DeleteFunc(l.versionsOf(source), func(v txn.Version) bool { return !isLost(v.Key) })
				l.Must(errorOf(l.b.DB.EditVersions(l.Context(), lost, func(txn.Version) ([]byte, error) { return nil, nil })))
				l.expectDamageOf("/p/g")

				l.Must(l.b.snapshot("/p", "v1"))
				l.removeForGood("/p/g", clone)
				l.expectDamageOf("/p/g (in a snapshot)")
			})
		})
	}
}

func (l *lab) removeForGood(p string, ino fs.Ino) {
	l.Helper()
	l.Must(l.b.remove(p))
	time.Sleep(70 * time.Second)
	l.Must(l.b.ReapLingering(l.Context()))
	time.Sleep(time.Second) // for its records to go
	if value, err := l.b.DB.Get(l.Context(), ino.Key()); err != nil || value != nil {
		l.Fatalf("%s is still there (%v)", p, err)
	}
}

// If each part's pin had all its source's chunks judged again, a copy of many parts would take days to free.
func TestOnlyWhatAPinHasCoveredIsTrimmedWithIt(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", noise(1, 2*schema.ChunkSize))))
		source := l.attr("/p/f").Ino
		l.Must(l.b.withClone("/p/f", 0, schema.ChunkSize, func(*fs.Draft) error {
			return l.b.writeAt("/p/f", 0, noise(2, 2*schema.ChunkSize))
		}))
		time.Sleep(time.Second) // for the draft and its pin to go
		left := l.versionsOf(source)
		if len(left) != 1 || schema.KeyOffset(left[0].Key) != schema.ChunkSize {
			l.Errorf("%d versions are left, want that of the second chunk", len(left))
		}
		l.trim()
		if left := l.leftOfSnapshots(); left != 0 {
			l.Errorf("%d records are left in the end", left)
		}
	})
}

func TestAFileThatIsEmptiedAsItsFrontendDiesHoldsNothing(t *testing.T) {
	t.Parallel()
	for name, makeFile := range map[string]func(u user) error{
		"a clone": func(u user) error { return errors.Join(u.write("/p/f", noise(1, 9000)), u.copyObject("/p/f", "/p/g")) },
		"parts":   func(u user) error { return u.upload("/p/g", noise(1, 5000), noise(2, 5000)) },
	} {
		t.Run(name, func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.build("/", "p/"), makeFile(l.b)))
				// This is what a truncation leaves, just before it frees the base.
				var holder []byte
				ino := l.attr("/p/g").Ino
				l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
					n := schema.DecodeInode(ino, tx.Get(ino.Key()))
					if holder = n.Upload.Key(); n.IsClone() {
						holder = ino.LayoutKey(n.Size, 0)
					}
					n.Size, n.Tag = 0, nil
					n.TruncateBase(0, true)
					n.CountTruncation()
					tx.Put(ino.Key(), n.Encode())
					return nil
				}))
				l.a.WithUpkeep() // Either may own the page.
				l.b.WithUpkeep()
				l.Within(time.Minute, func() error {
					if value, err := l.b.DB.Get(l.Context(), holder); err != nil || value != nil {
						return fmt.Errorf("its base is still held (%v)", err)
					}
					return nil
				})
				l.awaitNothingLeftOfSnapshots()
			})
		})
	}
}

// Upkeep can rewrite a part's records, and leave its object alone.
func TestAnObjectIsClonedAfterItsPartWasRewritten(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		want := noise(1, 9000)
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.upload("/p/f", want[:5000], want[5000:])))
		first := l.attr("/p/f").Ino.LayoutKey(5000, 0)
		time.Sleep(time.Second) // for the completion to tidy up
		l.Must(errorOf(l.b.Session.MakeCut(l.Context())))
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			layout := codec.NewReader(tx.Get(first))
			tx.Renew(schema.ReadPart(&layout).Ino.ChunkKey(0))
			return nil
		}))
		l.trim()
		l.Must(l.b.copyObject("/p/f", "/p/g"))
		l.expectContents(l.a, "/p", contents{"f": want, "g": want})
	})
}

func TestASparseCloneThatMustBeCopiedKeepsItsLabel(t *testing.T) {
	play(t, func(l *lab) {
		label := fs.Label{Tag: []byte("digest"), Meta: []byte("metadata")}
		l.Must(errors.Join(l.b.build("/", "p/ p/sparse=start"), l.b.writeAt("/p/sparse", 2<<20, "end")))
		l.Must(l.b.withClone("/p/sparse", 0, -1, func(d *fs.Draft) error {
			return errorOf(l.b.Put(l.Context(), l.b.caller(), "p", "0", d, label, nil))
		}))
		for i := range 5 {
			l.Must(l.b.clone(fmt.Sprint("/p/", i), fmt.Sprint("/p/", i+1), false))
		}
		if o, err := l.a.Head(l.Context(), root, "p", "5"); err != nil || string(o.Tag) != "digest" || string(o.Meta) != "metadata" {
			l.Errorf("the last clone has the label %q (%v)", o.Label, err)
		}
		l.expectClean()
	})
}

func TestFsckNamesOnlyTheFilesThatStillShowTheirDamagedBase(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const size = 100_000
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", noise(1, size))))
		for _, how := range []string{"untouched", "in part", "wholly"} {
			l.Must(errors.Join(l.b.clone("/p/f", "/p/clone "+how, false), l.b.upload("/p/object "+how, noise(2, size))))
		}
		time.Sleep(5 * time.Second) // for the segment to close
		m := l.b.Session.Map()
		for id := range cluster.DriveID(len(m.Drives)) {
			l.Drive(m, id).Rot(fabric.Bulk, 2000)
		}
		for _, kind := range []string{"/p/clone", "/p/object"} {
			l.Must(errors.Join(l.b.writeAt(kind+" in part", 0, noise(3, size-1)), l.b.writeAt(kind+" wholly", 0, noise(3, size))))
		}

		report, err := l.b.Fsck(l.Context(), false)
		l.Must(err)
		named := map[string]bool{}
		for _, p := range report.Problems {
			if p.Severity == fsck.Damaged && p.Path != "" {
				named[p.Path] = true
			}
		}
		want := []string{"/p/clone in part", "/p/clone untouched", "/p/f", "/p/object in part", "/p/object untouched"}
		if got := slices.Sorted(maps.Keys(named)); !slices.Equal(got, want) {
			l.Errorf("fsck names %q, want %q", got, want)
		}
	})
}
