package projects

// Names in the trash hold their files.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func inodeKey(ino fs.Ino) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.Inodes}, uint64(ino))
}

func (l *lab) inodeRecord(ino fs.Ino) []byte {
	l.Helper()
	value, err := l.b.DB.Get(l.Context(), inodeKey(ino))
	l.Must(err)
	return value
}

// outlastsLingering reports whether a file is still there when no mount can have it open any more.
func (l *lab) outlastsLingering(file fs.Ino) bool {
	l.Helper()
	time.Sleep(time.Minute + time.Second)
	l.Must(errors.Join(l.a.ReapLingering(l.Context()), l.b.ReapLingering(l.Context())))
	return l.inodeRecord(file) != nil
}

func (u user) emptyTrash(p string) error { return errorOf(u.EmptyTrash(u.Session.Context(), p)) }

// The file has names in two projects and outside them, and loses each in turn last.
func TestAFileIsFreedWithItsLastNameInTheTrash(t *testing.T) {
	const size = 600 << 10
	names := []string{"/p/f", "/q/f", "/f"}
	for last := range names {
		for _, isEmptied := range []bool{false, true} {
			t.Run(fmt.Sprint(last, isEmptied), func(t *testing.T) {
				play(t, func(l *lab) {
					l.Must(errors.Join(l.b.build("/", "p/ q/"), l.b.write("/f", strings.Repeat("x", size)), l.b.link("/f", "/p/f"), l.b.link("/f", "/q/f")))
					l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: 6 * maxAge}), l.b.addProject("/q", withShortTrash)))
					file := l.attr("/f").Ino
					for i := range names {
						l.Must(l.b.remove(names[(last+1+i)%len(names)]))
					}
					l.Must(l.b.rmdir("/q"))
					time.Sleep(5 * maxAge)
					items, err := l.b.Trash(l.Context(), "/")
					if l.Must(err); len(items) != 1 || items[0].Length != size {
						l.Fatalf("the trash holds %+v", items)
					}
					l.expectClean()
					if isEmptied {
						done, err := l.b.EmptyTrash(l.Context(), "/p")
						if l.Must(err); done.Freed != (project.Usage{TrashBytes: size, TrashItems: 1}) {
							l.Errorf("it says that it has freed %+v", done.Freed)
						}
					} else {
						time.Sleep(4 * maxAge)
					}
					if l.outlastsLingering(file) {
						l.Error("the file has outlived its names")
					}
					time.Sleep(maxAge)
					l.expectUsage("/p", project.Usage{})
					l.Within(time.Minute, l.b.Swept)
				})
			})
		}
	}
}

// Each client has one name of the file. All delete and restore theirs at once, and in the end empty it.
func TestEveryNameOfAFileCanBeRestoredWhateverHappensToTheOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.write("/p/0", "bytes")))
			l.Must(errors.Join(l.b.link("/p/0", "/p/1"), l.b.link("/p/0", "/p/2")))
			file := l.attr("/p/0").Ino
			var clients sync.WaitGroup
			for i, u := range []user{l.a, l.b, l.a} {
				clients.Go(func() {
					name, random := fmt.Sprint("/p/", i), rand.New(rand.NewPCG(seed, uint64(i)))
					for range 1 + random.IntN(8) {
						time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
						for !l.either(u.remove(name), fs.ErrTooOld) {
						}
						done, err := u.Restore(l.Context(), name, fs.RestoreOptions{})
						if err != nil || done.Files != 1 || done.Bytes != 5 || done.MayBeIncomplete {
							l.Errorf("seed %d: the restore of %s gives %+v, %v", seed, name, done, err)
							return
						}
					}
					for !l.either(u.remove(name), fs.ErrTooOld) {
					}
					l.either(u.emptyTrash(name))
				})
			}
			clients.Wait()
			if l.outlastsLingering(file) {
				l.Errorf("seed %d: the file has outlived its names", seed)
			}
			l.learnUsage()
			l.expectUsage("/p", project.Usage{})
			l.expectClean()
		})
	}
}

func TestAKeyCanBeTaggedOnceTheTrashHasNoOtherNameOfIt(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "step=1"), l.b.link("/p/step", "/p/best"), l.b.remove("/p/best")))
		tag := func([]byte) []byte { return []byte("scratch") }
		l.refused(l.b.EditOwnMeta(l.Context(), l.b.caller(), "p", "step", tag), fs.ErrHardLinked)
		l.Must(l.b.emptyTrash("/p/best"))
		l.Must(l.b.EditOwnMeta(l.Context(), l.b.caller(), "p", "step", tag))
	})
}

func TestFsckMendsTheCountOfNamesInTheTrash(t *testing.T) {
	t.Parallel()
	for _, isTooHigh := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			l.removeLinkedTrees()
			items, err := l.b.Trash(l.Context(), "/p/first/f")
			l.Must(err)
			// The record of one name is lost, or comes back after it has been purged.
			var planted []byte
			if !isTooHigh {
				planted = l.inodeRecord(items[0].Ino)
				l.Must(l.b.emptyTrash("/p/first/f"))
			}
			l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
				tx.Put(inodeKey(items[0].Ino), planted)
				return nil
			}))

			census, err := l.b.Check(l.Context(), func() {})
			if l.Must(err); len(census.Problems) != 1 || census.Problems[0].Fault != fs.WrongKeptNames {
				l.Fatalf("the problems are %+v", census.Problems)
			}
			file := census.Problems[0].Ino
			if path := census.Path(file); !strings.HasPrefix(path, "/p/") || !strings.HasSuffix(path, "/f (in the trash)") {
				l.Errorf("its path is %q", path)
			}
			l.Must(errors.Join(errorOf(l.b.Fsck(l.Context(), true)), l.b.emptyTrash("/p/first"), l.b.restore("/p/second")))
			l.expect("/p", "second/ second/f=1")
			l.Must(errors.Join(l.b.remove("/p/second/f"), l.b.emptyTrash("/p")))
			if l.outlastsLingering(file) {
				l.Error("the file has outlived its names")
			}
		})
	}
}

// uncountKeptNames leaves the names in the trash as early builds kept them. A file that then loses its last name goes there itself.
func (l *lab) uncountKeptNames() {
	l.rewriteInodes(func(n *schema.Inode) {
		n.KeptNames = 0
		n.Flags &^= schema.IsCounted
	})
}

// The first count is paused at each of its writes while another is made. The file is live, or in the trash itself.
func TestAnUpgradeMakesOlderNamesHoldTheirFiles(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	names := []string{"/p/a", "/p/b", "/p/c"}
	for _, goneBefore := range []int{2, 3} {
		for _, pause := range stack.PausesAt(isWrite) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.a.write("/p/a", "1"), l.b.link("/p/a", "/p/b"), l.b.link("/p/a", "/p/c")))
				file := l.attr("/p/a").Ino
				for _, name := range names[:goneBefore] {
					l.Must(l.b.remove(name))
					l.uncountKeptNames()
				}
				counting := pause(l.a.Host, func() error { return l.a.Migrate(l.Context()) })
				l.Must(errors.Join(l.b.Migrate(l.Context()), counting.Wake()))
				for _, name := range names[goneBefore:] {
					l.Must(l.b.remove(name))
				}
				l.expectTrash("/p", strings.Join(names, " "))
				l.Must(errors.Join(l.b.emptyTrash("/p/c"), l.b.restore("/p/a")))
				l.expect("/p", "a=1")
				l.Must(errors.Join(l.b.remove("/p/a"), l.b.emptyTrash("/p")))
				if l.outlastsLingering(file) {
					l.Error("the file has outlived its names")
				}
			})
		}
	}
}

// One file is in the trash under two names. Another has a name outside the project.
func TestAMigrationThatIsKilledAtAnyWriteCanBeRunAgain(t *testing.T) {
	t.Parallel()
	for _, pause := range stack.PausesAt(isWrite) {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.build("/", "p/ p/a=1 p/shared=22"), l.b.link("/p/a", "/p/b"), l.b.link("/p/shared", "/outside")))
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.remove("/p/a")))
			l.uncountKeptNames()
			l.Must(l.b.remove("/p/b"))
			l.forgetNamesOutside()

			pause(l.a.Host, func() error { return l.a.Migrate(l.Context()) })
			l.a.Host.Kill()
			l.a = user{l.Start(), root}
			l.Must(l.b.Migrate(l.Context()))

			l.expectTrash("/p", "/p/a /p/b")
			l.Must(errors.Join(l.b.emptyTrash("/p/b"), l.b.restore("/p/a")))
			l.expect("/p", "a=1 shared=22")
			l.Must(errors.Join(l.b.remove("/p/shared"), l.b.emptyTrash("/p")))
			l.learnUsage()
			l.expectUsage("/p", project.Usage{Bytes: 1, Files: 1})
			l.expectClean()
		})
	}
}

// An abandoned restore keeps one expired name of the file, and has ended before the last name expires.
func TestAFileOutlastsTheNameThatOnlyAnUnfinishedRestoreKeeps(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/ q/ p/planned=1"), l.b.link("/p/planned", "/p/last"), l.b.link("/p/planned", "/q/third")))
		l.Must(errors.Join(l.b.addProject("/p", withShortTrash), l.b.addProject("/q", withTrash)))
		l.Must(errors.Join(l.b.remove("/p/planned"), l.b.mkdir("/p/planned", 0o755)))
		l.abandonRestore("/p/planned", fs.RestoreOptions{})
		l.outlast()
		l.Must(errors.Join(l.b.remove("/q/third"), l.b.remove("/p/last"), l.b.emptyTrash("/p/last")))
		l.restoreWith("/p/planned", fs.RestoreOptions{})
		l.outlast()
		l.Must(l.b.restore("/q/third"))
		l.expect("/q", "third=1")
	})
}

// The killed restore has chosen the file itself. The kept name that takes that item over is in no plan.
func TestARestoreThatBeganBeforeTheUpgradeFollowsTheNameThatTookItsItemOver(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*lab)
		comesTo   string
	}{
		"its directory is renamed": {func(l *lab) { l.Must(l.b.rename("/p/second", "/p/moved")) }, "/p/moved"},
		"its time is up": {func(l *lab) {
			l.Must(l.b.addProject("/p", withShortTrash))
			l.outlast()
		}, "/p/second"},
		"it is emptied": {meanwhile: func(l *lab) { l.Must(l.b.emptyTrash("/p/second")) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var wasCaught bool
			for _, pause := range stack.PausesAt(isWrite) {
				playWithoutUpkeep(t, func(l *lab) {
					l.Must(errors.Join(l.b.addProject("/p", withTrash), l.a.build("/p", "first/ second/ first/f=1"), l.b.link("/p/first/f", "/p/second/f")))
					l.removeAtOnce("/p/first")
					l.uncountKeptNames()
					l.removeAtOnce("/p/second")
					if wasCaught = l.killRestore(pause, "/p/second", fs.RestoreOptions{}, "/p/second", "/p/second/f"); !wasCaught {
						return
					}
					l.Must(errors.Join(l.b.Migrate(l.Context()), l.b.restore("/p/first")))
					c.meanwhile(l)
					if done := l.restoreWith("/p/second", fs.RestoreOptions{}); done.MayBeIncomplete != (c.comesTo == "") {
						l.Errorf("the restore gives %+v", done)
					}
					if c.comesTo != "" {
						l.expect(c.comesTo, "f=1")
					}
				})
				if wasCaught {
					return
				}
			}
			t.Error("the restore was never caught halfway")
		})
	}
}
