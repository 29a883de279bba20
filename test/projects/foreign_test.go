package projects

// Files that have names in several projects.

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/fabric"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
)

func TestAFileWithNamesInTwoProjectsPassesToTheSecond(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.build("/", "p/ p/f=123 q/"), l.b.link("/p/f", "/q/f")))
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{})))
		removing := pause(l.a.Host, func() error {
			defer time.Sleep(time.Second) // The file passes on after the ack.
			return l.a.remove("/p/f")
		})
		if removing.Caught {
			l.a.Host.Kill()
			time.Sleep(maxAge)
			_ = l.b.remove("/p/f")
			l.sweepOnce()
			l.a = user{l.Start(), root}
		}
		l.b.WithUpkeep()
		time.Sleep(2 * maxAge)
		l.expectUsage("/p", project.Usage{})
		l.expectUsage("/q", project.Usage{Bytes: 3, Files: 1})
	})
}

func (l *lab) sweepOnce() {
	ctx := l.Context()
	l.Must(errorOf(l.b.Session.Refresh(ctx)))
	m, err := l.b.Session.Seal(ctx)
	l.Must(err)
	l.Must(stack.EveryPage(l.b.Session, l.b.DB.Cells(), func(a cell.Addr, page *cell.Page) error {
		return l.b.DB.Tidy(ctx, m, a, page, func(records []txn.Record) error { return l.b.Sweep(ctx, m, records) })
	}))
}

// Its names in three projects, and outside them, are deleted, restored and renamed at random.
func TestAFileCountsTowardsOneProjectInWhichItHasAName(t *testing.T) {
	t.Parallel()
	tops := []string{"/p", "/q", "/r"}
	for seed := range uint64(20) {
		playWithoutUpkeep(t, func(l *lab) {
			random := rand.New(rand.NewPCG(seed, 0))
			live, deleted := []string{"/p/a", "/p/b", "/q/a", "/q/b", "/r/a", "/r/b", "/out/a"}, []string(nil)
			l.Must(l.b.build("/", "p/ q/ r/ out/ p/a=123"))
			for _, name := range live[1:] {
				l.Must(l.b.link("/p/a", name))
			}
			for _, top := range tops {
				l.Must(l.b.addProject(top, withTrash))
			}
			take := func(names *[]string) string {
				i := random.IntN(len(*names))
				name := (*names)[i]
				*names = slices.Delete(*names, i, i+1)
				return name
			}
			for step := 0; step < 25 && len(live) > 0; step++ {
				switch choice := random.IntN(5); {
				case choice == 0 && len(deleted) > 0:
					name := take(&deleted)
					l.Must(l.b.restore(name))
					live = append(live, name)
				case choice == 1:
					name := take(&live)
					live = append(live, path.Join(path.Dir(name), fmt.Sprint(step)))
					l.Must(l.b.rename(name, live[len(live)-1]))
				default:
					name := take(&live)
					l.Must(l.b.remove(name))
					if path.Dir(name) != "/out" {
						deleted = append(deleted, name)
					}
				}
				time.Sleep(time.Second)
				l.learnUsage()
				var counting, naming []string
				for _, top := range tops {
					if l.usage(top).Files > 0 {
						counting = append(counting, top)
					}
					if slices.ContainsFunc(live, func(name string) bool { return path.Dir(name) == top }) {
						naming = append(naming, top)
					}
				}
				if len(counting) != min(1, len(naming)) || (len(counting) == 1 && !slices.Contains(naming, counting[0])) {
					l.Fatalf("seed %d, step %d: it has the names %q, and counts towards %q", seed, step, live, counting)
				}
			}
			l.expectClean()
		})
	}
}

// forgetNamesOutside leaves the records as an adoption did before files counted their names outside a project.
func (l *lab) forgetNamesOutside() {
	rewritten := make(map[string][]byte)
	inodes := []byte{keyspace.Inodes}
	l.Must(l.b.DB.Scan(l.Context(), inodes, keyspace.End(inodes), func(key, value []byte) bool {
		switch ino, kind, _ := schema.ParseKey(key); kind {
		case 0:
			n := schema.DecodeInode(ino, value)
			n.NamesOutside = 0
			n.Flags &^= schema.HasForeignNames
			rewritten[string(key)] = n.Encode()
		case schema.EntryRecord:
			e := schema.DecodeEntry(value)
			e.IsFoundInside = false
			rewritten[string(key)] = e.Encode()
		case schema.ForeignRecord:
			rewritten[string(key)] = nil
		}
		return true
	}))
	l.rewriteRecords(rewritten)
}

// rewriteInodes stores the inodes as an early build would have left them.
func (l *lab) rewriteInodes(edit func(*schema.Inode)) {
	rewritten := make(map[string][]byte)
	inodes := []byte{keyspace.Inodes}
	l.Must(l.b.DB.Scan(l.Context(), inodes, keyspace.End(inodes), func(key, value []byte) bool {
		if ino, kind, _ := schema.ParseKey(key); kind == 0 {
			n := schema.DecodeInode(ino, value)
			if edit(&n); !bytes.Equal(n.Encode(), value) {
				rewritten[string(key)] = n.Encode()
			}
		}
		return true
	}))
	l.rewriteRecords(rewritten)
}

func (l *lab) rewriteRecords(rewritten map[string][]byte) {
	for key, value := range rewritten {
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			tx.Rewrite([]byte(key), func([]byte) ([]byte, error) { return value, nil })
			return nil
		}))
	}
}

// Any number of its names may have gone before the count, which is made twice.
func TestAFileThatWasAdoptedBeforeTheUpgradeLeavesItsProjectWithItsLastNameThere(t *testing.T) {
	t.Parallel()
	names := []string{"/p/f", "/out/f", "/p/g", "/q/f", "/q/g"}
	keeperAfter := []string{"/p", "/p", "/q", "/q", ""}
	for goneBefore := range len(names) + 1 {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(l.b.build("/", "p/ q/ out/ out/stays=123"))
			for _, name := range names {
				l.Must(l.b.link("/out/stays", name))
			}
			l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{})))
			l.forgetNamesOutside()
			for i := range len(names) + 1 {
				if i == goneBefore {
					l.Must(errors.Join(l.a.Migrate(l.Context()), l.b.Migrate(l.Context())))
				}
				if i > 0 && i >= goneBefore {
					time.Sleep(time.Second)
					l.learnUsage()
					for _, top := range []string{"/p", "/q"} {
						if counts := l.usage(top).Files == 1; counts != (top == keeperAfter[i-1]) {
							l.Errorf("%d names went before the count, and %d in all: %s uses %+v", goneBefore, i, top, l.usage(top))
						}
					}
				}
				if i < len(names) {
					l.Must(l.b.remove(names[i]))
				}
			}
			l.expectClean()
		})
	}
}

func TestTheCountAfterAnUpgradeLeavesOutANameThatGoesMeanwhile(t *testing.T) {
	t.Parallel()
	for _, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }) {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.build("/", "p/ p/f=123"), l.b.link("/p/f", "/f"), l.b.addProject("/p", project.Settings{})))
			l.forgetNamesOutside()
			counting := pause(l.a.Host, func() error { return l.a.Migrate(l.Context()) })
			l.Must(errors.Join(l.b.remove("/f"), counting.Wake()))
			l.learnUsage()
			l.expectUsage("/p", project.Usage{Bytes: 3, Files: 1})
		})
	}
}

// The name outside is moved from a directory that the walk has yet to read to one that it has read.
func TestTheCountAfterAnUpgradeFindsANameThatIsMovedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, pause := range stack.EveryPause() {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.build("/", "p/ p/f=123 out/"), l.b.link("/p/f", "/out/f"), l.b.addProject("/p", project.Settings{})))
			l.forgetNamesOutside()
			counting := pause(l.a.Host, func() error { return l.a.Migrate(l.Context()) })
			l.Must(errors.Join(l.b.rename("/out/f", "/f"), counting.Wake(), l.b.remove("/p/f")))
			l.learnUsage()
			l.expectUsage("/p", project.Usage{})
		})
	}
}

func TestTheCountAfterAnUpgradeFindsANameWhoseDirectoryIsMovedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, pause := range stack.EveryPause() {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.build("/", "p/ p/f=123 out/ out/d/"), l.b.link("/p/f", "/out/d/f"), l.b.addProject("/p", project.Settings{})))
			l.forgetNamesOutside()
			counting := pause(l.a.Host, func() error { return l.a.Migrate(l.Context()) })
			l.Must(errors.Join(l.b.rename("/out/d", "/d"), counting.Wake(), l.b.remove("/p/f")))
			l.learnUsage()
			l.expectUsage("/p", project.Usage{})
		})
	}
}
