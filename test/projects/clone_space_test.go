package projects

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
)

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
					n.TruncateBase(0)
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
