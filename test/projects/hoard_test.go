package projects

// The ways in which a team might keep more bytes than its project is charged for.

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/testtier"
)

const (
	// hoardSize is that of each file which the team writes, and hoardRounds how often it tries its way.
	hoardSize   = 4 * schema.ChunkSize
	hoardRounds = 3
	// hoardLimit is what a project may store for each byte that it is charged. A slice holds whole chunks.
	hoardLimit = 1.25
)

// storedBytes is the slow and obvious twin of all the accounts: what any chunk, or any version of one, points at.
func (l *lab) storedBytes() (total int64) {
	l.Helper()
	inodes := []byte{keyspace.Inodes}
	l.Must(l.b.DB.ScanVersions(l.Context(), inodes, keyspace.End(inodes), func(v txn.Version) bool {
		if schema.IsChunkKey(v.Key) {
			for _, e := range schema.DecodeChunk(schema.KeyOffset(v.Key), v.Value) {
				total += e.End() - e.Offset
			}
		}
		return true
	}))
	return total
}

// hoard plays some rounds in /p, and checks what is stored once deleted files have stopped lingering.
func (l *lab) hoard(round func(name string) error) {
	l.Helper()
	l.Must(l.b.addProject("/p", project.Settings{Quota: 100 * hoardSize}))
	for i := range hoardRounds {
		l.Must(round(fmt.Sprint("/p/", i)))
	}
	time.Sleep(lingerLimit)
	p, err := l.b.Ledger().Get(l.Context(), project.ID(l.attr("/p").Ino))
	l.Must(err)
	if stored, charged := l.storedBytes(), p.Bytes+p.HeldBytes(); float64(stored) > hoardLimit*float64(charged) {
		l.Errorf("the project stores %d bytes, and is charged for %d", stored, charged)
	}
	l.expectClean()
}

func (u user) truncate(p string, size int64) error { return u.change(p, fs.Change{Size: &size}) }

// copySlice makes an object of one part, as UploadPartCopy does: by a clone if it can, or else by the bytes.
func (u user) copySlice(from, to string, start, end int64) error {
	want, err := u.get(from)
	if err != nil {
		return err
	}
	up, err := u.startUpload(to)
	if err != nil {
		return err
	}
	err = u.withClone(from, start, end, func(d *fs.Draft) error {
		return errorOf(u.PutPart(u.Session.Context(), u.caller(), up.bucket, up.key, up.id, 1, d, nil))
	})
	if errors.Is(err, errNotCloned) {
		err = up.putPart(1, want[start:end])
	}
	return errors.Join(err, up.complete())
}

func TestATeamStoresLittleMoreThanItIsChargedFor(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	const chunk = schema.ChunkSize
	data := noise(1, hoardSize)
	// Each of these leaves a file with data, or its start, at /p/source. Those that it was made from are gone.
	plain := func(u user) error { return u.put("/p/source", data) }
	parts := func(u user) error { return u.upload("/p/source", data[:hoardSize-1], data[hoardSize-1:]) }
	clone := func(u user) error {
		return errors.Join(u.put("/p/first", data), u.copyFile("/p/first", "/p/source"), u.remove("/p/first"))
	}
	clonedParts := func(u user) error {
		return errors.Join(u.put("/p/first", data), u.copySlice("/p/first", "/p/source", 0, hoardSize), u.remove("/p/first"))
	}
	// Each of these keeps a little of that source.
	slice := func(u user, name string) error { return u.copySlice("/p/source", name, chunk, 2*chunk) }
	ways := map[string]func(u user, name string) error{
		"a slice": slice,
		"a slice beyond its first end": func(u user, name string) error {
			return errors.Join(u.writeAt("/p/source", hoardSize, data[:chunk]), u.copySlice("/p/source", name, hoardSize, hoardSize+chunk))
		},
		"a truncation": func(u user, name string) error {
			return errors.Join(u.truncate("/p/source", 1), u.rename("/p/source", name))
		},
		"a clone after a truncation": func(u user, name string) error {
			return errors.Join(u.truncate("/p/source", chunk), u.clone("/p/source", name, false))
		},
		"cp after a truncation": func(u user, name string) error {
			return errors.Join(u.truncate("/p/source", chunk), ignoreNotCloned(u.copyFile("/p/source", name)))
		},
		"a clone after an overwrite": func(u user, name string) error {
			return errors.Join(u.writeAt("/p/source", 0, data), u.clone("/p/source", name, false))
		},
	}
	for kind, makeSource := range map[string]func(user) error{"plain": plain, "parts": parts, "clone": clone, "cloned parts": clonedParts} {
		for way, keep := range ways {
			t.Run(kind+"/"+way, func(t *testing.T) {
				play(t, func(l *lab) {
					l.hoard(func(name string) error {
						return errors.Join(makeSource(l.a), keep(l.a, name), l.a.deleteKey("/p/source"))
					})
					for i := range hoardRounds {
						if got, err := l.b.get(fmt.Sprint("/p/", i)); !errors.Is(err, fs.ErrNotFound) && !isPieceOf(data, got) {
							l.Errorf("what was kept has %v (%v)", contents{"f": got}, err)
						}
					}
				})
			})
		}
	}
}

func isPieceOf(data, piece string) bool { return piece != "" && strings.Contains(data, piece) }

func ignoreNotCloned(err error) error {
	if errors.Is(err, errNotCloned) {
		return nil
	}
	return err
}

// The clone of a single byte would hold a whole chunk.
func TestAShortSliceIsCopied(t *testing.T) {
	play(t, func(l *lab) {
		l.b.CloneObjectsFrom(hoardSize)
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.put("/p/f", noise(1, hoardSize))))
		for length, wantsClone := range map[int64]bool{1: false, hoardSize / 2: true} {
			o, body, err := l.b.Get(l.Context(), root, "p", "f", func(fs.Object) (int64, int64, error) { return 0, length, nil })
			l.Must(err)
			draft, err := l.b.StageClone(l.Context(), o, body)
			if err != nil || (draft != nil) != wantsClone {
				l.Errorf("%d bytes: cloned is %t (%v)", length, draft != nil, err)
			}
			if draft != nil {
				draft.Discard()
			}
		}
	})
}

func TestTheTrashCountsATruncatedObjectsPartsAndListsItsLength(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.upload("/p/f", "12345", "67890"), l.b.truncate("/p/f", 1), l.b.remove("/p/f")))
		l.learnUsage()
		l.expectUsage("/p", project.Usage{TrashBytes: 10, TrashItems: 1})
		if items, err := l.b.Trash(l.Context(), "/p"); len(items) != 1 || items[0].Length != 1 {
			l.Errorf("the trash has %+v (%v)", items, err)
		}
	})
}

func TestAnotherProjectsSnapshotsKeepNoHardLinkedFiles(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/q", project.Settings{}))
		l.hoard(func(name string) error {
			err := errors.Join(l.a.write(name, noise(1, hoardSize)), l.a.link(name, "/p/link"), l.b.snapshot("/q", path.Base(name)))
			return errors.Join(err, l.a.remove(name), l.a.remove("/p/link"))
		})
	})
}

func TestSnapshotsKeepNothingUncountedOfAFileWithNamesInTwoProjects(t *testing.T) {
	openbug.Certain(t, "SNAP7", `the project stores \d+ bytes, and is charged for`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/ p/f=1 q/"), l.b.link("/p/f", "/q/f")))
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{})))
		l.hoard(func(name string) error {
			return errors.Join(l.b.snapshot("/q", path.Base(name)), l.a.write("/p/f", noise(1, hoardSize)))
		})
	})
}

func TestAnOverwrittenObjectStoresOnlyItsNewBytes(t *testing.T) {
	openbug.Certain(t, "HOARD1", `the project stores \d+ bytes, and is charged for`)
	play(t, func(l *lab) {
		l.hoard(func(name string) error {
			return errors.Join(l.a.upload(name, noise(1, hoardSize)), l.a.write(name, noise(2, hoardSize)))
		})
	})
}

func TestNoLinkIsMadeAtTheQuota(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 1000}), l.b.write("/p/f", noise(1, 2000))))
		l.learnUsage()
		l.expectError("a link", l.b.link("/p/f", "/p/g"), fs.ErrQuota)
	})
}
