package projects

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func (l *lab) refused(err, want error) {
	l.Helper()
	if !errors.Is(err, want) {
		l.Fatalf("got %v, want %v", err, want)
	}
}

func TestUsageFollowsEveryKindOfChange(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.addProject("/q", project.Settings{}))
		after := func(err error, bytes, files int64) {
			l.Helper()
			l.Must(err)
			time.Sleep(maxAge / 2)
			l.expectUsage("/p", project.Usage{Bytes: bytes, Files: files})
		}
		after(l.a.build("/p", "d/ d/f=12345"), 5, 1)
		after(l.b.write("/p/d/f", "1234567"), 7, 1)
		after(l.b.change("/p/d/f", fs.Change{Size: new(int64(3))}), 3, 1)
		after(l.b.link("/p/d/f", "/p/g"), 3, 1)
		after(l.a.remove("/p/d/f"), 3, 1)
		after(l.a.put("/p/k/e/y", "1234567890"), 13, 2)
		after(l.b.put("/p/k/e/y", "12"), 5, 2)

		u, err := l.a.startUpload("/p/parts")
		l.Must(err)
		after(errors.Join(u.putPart(1, "123456"), u.putPart(2, "1234"), u.putPart(1, "1")), 10, 2)
		after(u.complete(), 10, 3)
		after(l.b.rename("/p/parts", "/p/g"), 7, 2)
		after(l.b.rename("/p/g", "/q/g"), 2, 1)
		l.expectUsage("/q", project.Usage{Bytes: 5, Files: 1})
		l.expectUsage("/", project.Usage{Bytes: 7, Files: 2})
		after(l.b.deleteKey("/p/k/e/y"), 0, 0)
		l.expectClean()
	})
}

// A count leaps over the extents of a large file, and must not leap over the next file.
func TestLargeFilesAreCounted(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		for _, name := range []string{"/p/one", "/p/two", "/p/three"} {
			l.Must(l.a.write(name, ""))
			file := l.attr(name).Ino
			for chunk := range int64(100) {
				l.Must(errorOf(l.a.Write(l.Context(), root, file, chunk<<20, []byte("x"))))
			}
		}
		time.Sleep(maxAge)
		l.expectUsage("/p", project.Usage{Bytes: 3 * (99<<20 + 1), Files: 3})
	})
}

func TestWhatCannotCrossProjects(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/lab/p", project.Settings{}))
		l.Must(l.b.build("/", "out/ out/f=1 lab/p/d/ lab/p/f=2"))
		l.Must(l.b.link("/lab/p/f", "/lab/p/g"))
		l.refused(l.b.rename("/lab/p/d", "/out/d"), fs.ErrCrossProject)
		l.refused(l.b.rename("/out", "/lab/p/out"), fs.ErrCrossProject)
		l.refused(l.b.rename("/lab/p/f", "/out/g"), fs.ErrCrossProject)
		l.refused(l.b.link("/out/f", "/lab/p/h"), fs.ErrCrossProject)
		l.refused(l.b.addProject("/lab", project.Settings{}), fs.ErrNested)
		l.refused(l.b.addProject("/lab/p/new/deeper", project.Settings{}), fs.ErrNested)
		l.expect("/lab/p", "d/ f=2 g=2")

		l.Must(l.b.rename("/lab/p", "/out/renamed"))
		projects, err := l.a.Projects(l.Context())
		l.Must(err)
		if len(projects) != 1 || projects[0].Path != "/out/renamed" {
			l.Fatalf("the projects are %+v", projects)
		}
		l.expectClean()
	})
}

func TestQuota(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: 100}))
		l.Must(l.b.addProject("/q", project.Settings{Quota: 100}))
		u, err := l.a.startUpload("/p/parts")
		l.Must(errors.Join(err, u.putPart(1, "12345"), l.b.write("/outside", "1")))
		l.Must(l.a.write("/p/small", "12345"))
		l.Must(l.a.write("/p/large", strings.Repeat("x", 90)))
		time.Sleep(maxAge)

		for _, f := range []user{l.a, l.b} {
			l.refused(f.write("/p/new", "1"), fs.ErrQuota)
			l.refused(f.write("/p/small", "123456"), fs.ErrQuota)
			l.refused(f.change("/p/small", fs.Change{Size: new(int64(6))}), fs.ErrQuota)
			l.refused(f.put("/p/key", "1"), fs.ErrQuota)
			l.refused(f.MayPut(l.Context(), root, "p", "key"), fs.ErrQuota)
			l.refused(f.rename("/outside", "/p/inside"), fs.ErrQuota)
			l.Must(f.write("/p/small", "54321"))
			l.Must(f.write("/q/other", "1"))
		}
		l.refused(u.putPart(2, "1"), fs.ErrQuota)
		l.Must(u.complete())
		l.Must(l.b.rename("/p/small", "/p/renamed"))
		expectFree := func(want int64) {
			l.Helper()
			space, err := l.b.UsageAt(l.Context(), fs.Caller{}, l.attr("/p/renamed").Ino)
			if err != nil || space.Bytes != 100 || space.FreeBytes != want {
				l.Fatalf("df says %+v, %v; want %d free", space, err, want)
			}
		}
		expectFree(0)

		l.Must(l.b.remove("/p/large"))
		time.Sleep(maxAge)
		expectFree(90)
		l.Must(l.a.write("/p/new", "1"))
		l.Within(time.Minute, l.b.Swept)
	})
}

func TestAnOldHintDoesNotMakeAnOverwriteLookLikeGrowth(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: 5}))
		l.Must(l.b.DB.Cut(l.Context(), []byte{keyspace.DirtyZones})) // Reading the project must not renew the hint.
		l.Must(errors.Join(l.a.write("/p/f", "1"), l.b.write("/p/f", "12345")))
		l.recount(l.b)
		l.Must(errorOf(l.a.Ledger().Refresh(l.Context())))
		l.Must(errorOf(l.a.Write(l.Context(), root, l.attr("/p/f").Ino, 0, []byte("54321"))))
	})
}

func TestAnOldHintDoesNotMakeATruncationLookLikeANewFile(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: 5}))
		l.Must(l.b.DB.Cut(l.Context(), []byte{keyspace.DirtyZones})) // Reading the project must not renew the hint.
		l.Must(errors.Join(l.a.write("/p/f", "1"), l.b.write("/p/log", "12345")))
		l.recount(l.b)
		l.Must(errorOf(l.a.Ledger().Refresh(l.Context())))
		truncating := fs.Spec{Kind: fs.Regular, Reuse: true, Attrs: fs.Change{Size: new(int64(0))}}
		_, _, err := l.a.Create(l.Context(), l.a.caller(), l.attr("/p").Ino, "log", truncating)
		l.Must(err)
		l.expect("/p", "f=1 log=")
	})
}

func TestAKilledFrontEndLeavesNoDrift(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", "grows=1 goes=12"))
		time.Sleep(maxAge)
		l.Must(errors.Join(l.a.write("/p/grows", "1234"), l.a.remove("/p/goes"), l.a.write("/p/new", "12345")))
		l.a.Host.Kill()
		time.Sleep(maxAge)
		l.expectUsage("/p", project.Usage{Bytes: 9, Files: 2})
		l.expectClean()
	})
}

// A count is paused while another front-end changes the files back, and finds the tally
// right. The first then writes a tally that is out of date, or dies with it half written.
func TestALateTallyIsPutRight(t *testing.T) {
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint("dies=", dies), func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(l.b.addProject("/p", project.Settings{}))
				l.Must(l.a.write("/p/f", "12345"))
				time.Sleep(time.Second) // Its range falls quiet, so this count could be the last.
				counting := pause(l.a.Host, func() error { return l.a.Ledger().Recount(l.Context()) })
				l.Must(l.b.remove("/p/f"))
				time.Sleep(time.Second)
				l.recount(l.b)
				if dies {
					l.a.Host.Kill()
					l.b.WithUpkeep()
					time.Sleep(maxAge)
				} else {
					l.Must(counting.Wake())
					l.recount(l.a)
				}
				l.expectUsage("/p", project.Usage{})
				l.expectClean()
			})
		})
	}
}

func TestMarksAreDeletedInTime(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(errors.Join(l.a.write("/p/f", "1"), l.b.remove("/p/f"), l.b.rmdir("/p")))
		l.a.Host.Kill()
		l.Within(5*time.Minute, func() (left error) {
			l.Must(l.b.DB.Scan(l.Context(), []byte{keyspace.DirtyZones}, []byte{keyspace.Removals + 1}, func(key, _ []byte) bool {
				left = fmt.Errorf("the record %q is left", key)
				return false
			}))
			return left
		})
	})
}

const existingTree = "p/ p/d/ p/d/e/ p/d/e/f=123 p/d/g=12 p/h=1 out/ out/x=1234"

// changesUnderAdoption may each be refused for crossing projects.
var changesUnderAdoption = []func(user) error{
	func(u user) error { return u.write("/p/d/e/new", "12345") },
	func(u user) error { return u.put("/p/d/k/e/y", "123456") },
	func(u user) error { return u.rename("/p/d/g", "/out/g") },
	func(u user) error { return u.rename("/out/x", "/p/d/e/x") },
	func(u user) error { return u.rename("/p/d/e", "/p/e") },
	func(u user) error { return u.rename("/p/d", "/out/d") },
}

func (l *lab) either(err error, refusals ...error) (succeeded bool) {
	l.Helper()
	for _, refusal := range refusals {
		if errors.Is(err, refusal) {
			return false
		}
	}
	l.Must(err)
	return true
}

func TestATreeChangesWhileItBecomesAProject(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.build("/", existingTree))
		time.Sleep(2 * time.Second) // Older names are trusted without being read again.
		adding := pause(l.a.Host, func() error { return l.a.addProject("/p", project.Settings{}) })
		for _, change := range changesUnderAdoption {
			l.either(change(l.b), fs.ErrCrossProject)
		}
		l.Must(adding.Wake())
		l.recount(l.a, l.b)
		l.expectUsage("/p", l.trueUsage("/p"))
		l.expectClean()
	})
}

func TestAPausedChangeMeetsANewProject(t *testing.T) {
	testtier.Heavy(t)
	for i, change := range changesUnderAdoption {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(l.b.build("/", existingTree))
				l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
				changing := pause(l.a.Host, func() error { return change(l.a) })
				l.Must(l.b.addProject("/p", project.Settings{}))
				l.either(changing.Wake(), fs.ErrCrossProject, fs.ErrTooOld)
				l.recount(l.a, l.b)
				l.expectUsage("/p", l.trueUsage("/p"))
				l.expectClean()
			})
		})
	}
}

func TestUpkeepFinishesAddingAProject(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.build("/", existingTree))
		l.b.WithUpkeep()
		top := l.attr("/p").Ino
		go l.a.addProject("/p", project.Settings{})
		for l.attr("/p").Project != top {
			time.Sleep(time.Millisecond)
		}
		l.a.Host.Kill()
		if l.attr("/p/d/e/f").Project != 0 {
			l.Fatal("the front-end died too late to test anything")
		}
		l.Within(time.Minute, func() error {
			p, err := l.b.Ledger().Get(l.Context(), project.ID(top))
			if err == nil && p.Usage != (project.Usage{Bytes: 6, Files: 3}) {
				err = fmt.Errorf("the project is %+v", p)
			}
			return err
		})
		l.expectClean()
	})
}

func TestFsckFindsAndRepairsWrongCounts(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.a.write("/p/f", "12345"))
		time.Sleep(maxAge)
		// Losing a tally makes it differ from its inodes, and the total from the tallies.
		var tally []byte
		l.Must(l.b.DB.Scan(l.Context(), []byte{keyspace.Tallies}, []byte{keyspace.Tallies + 1}, func(key, _ []byte) bool {
			tally = key // The receipt comes first.
			return true
		}))
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			tx.Put(tally, nil)
			return nil
		}))

		report, err := l.b.Fsck(l.Context(), false)
		l.Must(err)
		if report.Verdict != fsck.Damaged || len(report.Problems) != 2 || report.Problems[0].Path != "/p" {
			l.Fatalf("fsck: %+v", report)
		}
		l.Must(errorOf(l.b.Fsck(l.Context(), true)))
		l.expectClean()
		l.expectUsage("/p", project.Usage{Bytes: 5, Files: 1})
	})
}

// One transaction has no room for all their tallies.
func TestManyProjectsShareARange(t *testing.T) {
	play(t, func(l *lab) {
		const projects = 60
		for i := range projects {
			l.Must(l.b.addProject(fmt.Sprint("/", i), project.Settings{}))
		}
		for i := range projects {
			l.Must(l.a.write(fmt.Sprint("/", i, "/f"), strings.Repeat("x", i)))
		}
		time.Sleep(maxAge)
		for i := range projects {
			l.expectUsage(fmt.Sprint("/", i), project.Usage{Bytes: int64(i), Files: 1})
		}
	})
}

// Each front-end relies on the other's counts of a range, whenever it may.
func TestTwoFrontEndsKeepChangingOneRange(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.a.write("/p/f", ""))
		const step = 130 * time.Millisecond
		var size int64
		for burst := range 12 {
			for i := range burst * 7 {
				size++
				writer := []user{l.a, l.b}[(i/(1+burst))%2]
				l.Must(writer.change("/p/f", fs.Change{Size: &size}))
				time.Sleep(step)
				if behind := size - l.usage("/p").Bytes; time.Duration(behind)*step > maxAge/2 {
					l.Fatalf("the usage is %d changes behind", behind)
				}
			}
			time.Sleep(maxAge / 2)
			l.expectUsage("/p", project.Usage{Bytes: size, Files: 1})
		}
	})
}

// Sixteen files of the greatest length add up to nothing, in 64 bits.
func TestSparseFilesDoNotTurnAQuotaOff(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const quota = 1 << 58
		l.Must(l.b.addProject("/p", project.Settings{Quota: quota}))
		l.learnUsage()
		grow := func(name string, size int64) error {
			return errors.Join(l.a.write(name, ""), l.a.change(name, fs.Change{Size: &size}))
		}
		l.refused(grow("/p/truncated", fs.MaxFileSize), fs.ErrQuota)
		l.refused(errorOf(l.a.Write(l.Context(), root, l.attr("/p/truncated").Ino, fs.MaxFileSize-1, []byte("x"))), fs.ErrQuota)
		_, _, err := l.a.Create(l.Context(), root, l.attr("/p").Ino, "created", fs.Spec{Kind: fs.Regular, Attrs: fs.Change{Size: new(int64(fs.MaxFileSize))}})
		l.refused(err, fs.ErrQuota)
		l.Must(grow("/outside", fs.MaxFileSize))
		l.refused(l.a.rename("/outside", "/p/moved"), fs.ErrQuota)

		// So do 128 that each fit.
		l.Must(errors.Join(grow("/p/first", quota/2), grow("/p/second", quota/2)))
		for i := range 126 {
			l.either(grow(fmt.Sprint("/p/", i), quota/2), fs.ErrQuota)
		}
		l.learnUsage()
		l.refused(l.a.write("/p/data", "1"), fs.ErrQuota)
	})
}

func TestSparseFilesAreBoundedBeforeTheirQuotaHasBeenRead(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.learnUsage()
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 1 << 20}), l.b.addProject("/unlimited", project.Settings{})))
		l.Must(errors.Join(l.b.write("/p/f", ""), l.b.write("/unlimited/f", "")))
		l.refused(l.a.truncate("/p/f", fs.MaxFileSize), fs.ErrTooOld)
		l.Must(l.a.truncate("/unlimited/f", 1<<40))

		l.learnUsage()
		l.refused(l.a.truncate("/p/f", fs.MaxFileSize), fs.ErrQuota)
		l.Must(l.a.truncate("/unlimited/f", fs.MaxFileSize))
	})
}

// The front-end that writes has last seen the file outside the project.
func TestAFileThatWasMovedIntoAFullProjectCannotBeExtended(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 3}), l.a.write("/f", "123")))
		file := l.attr("/f").Ino
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		l.recount(l.a)
		l.Must(errors.Join(errorOf(l.a.GetAttr(l.Context(), file)), l.b.rename("/f", "/p/f")))
		l.recount(l.b)
		l.Must(errorOf(l.a.Ledger().Refresh(l.Context())))
		l.refused(errorOf(l.a.Write(l.Context(), root, file, 3, []byte("4"))), fs.ErrQuota)
	})
}

func TestSparseFilesThatComeAndGoDoNotUseUpAQuota(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: 10 << 30}))
		l.learnUsage()
		for range 5 {
			l.Must(errors.Join(l.a.write("/p/f", ""), l.a.change("/p/f", fs.Change{Size: new(int64(4 << 30))}), l.a.remove("/p/f")))
		}
	})
}

// One front-end's files share a tally. With a front-end each, it is the total that overflows.
func TestSparseFilesThatAreOlderThanAQuotaDoNotTurnItOff(t *testing.T) {
	t.Parallel()
	for _, filesEach := range []int{16, 4} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(l.b.mkdir("/p", 0o755))
			var maker user
			for i := range 16 {
				if i%filesEach == 0 {
					maker = user{l.Start(), root}
				}
				name := fmt.Sprint("/p/", i)
				l.Must(errors.Join(maker.write(name, ""), maker.change(name, fs.Change{Size: new(int64(fs.MaxFileSize))})))
			}
			l.Must(l.b.addProject("/p", project.Settings{Quota: 100}))
			l.learnUsage()
			l.refused(l.b.write("/p/f", "1"), fs.ErrQuota)
			l.expectClean()

			for i := range 16 {
				l.Must(l.b.remove(fmt.Sprint("/p/", i)))
			}
			l.learnUsage()
			l.expectUsage("/p", project.Usage{})
			l.Must(l.b.write("/p/f", "1"))
		})
	}
}
