package projects

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/fs/marks"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// TestDiffsAgreeWithReadingEverything makes snapshots amid clients whose front-ends are paused and killed, and deletes some.
// For a third of the seeds the feature is enabled halfway.
func TestDiffsAgreeWithReadingEverything(t *testing.T) {
	count := min(*seeds, 3) // Each takes seconds.
	if !testtier.Quick() {
		count = max(count, *seeds/2)
	}
	for seed := range count {
		if !testtier.Plays(int(seed)) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := clustertest.Options{Seed: seed, Enclosures: 3}
			if seed%3 == 2 {
				o.Without = []cluster.Feature{cluster.ChangeMarks}
			}
			stack.Run(t, o, func(w *stack.World) { stormOfDiffs(w, seed) })
		})
	}
}

func stormOfDiffs(w *stack.World, seed uint64) {
	const frontends, clientsEach, snapshots = 3, 2, 8
	l := &lab{World: w, b: user{w.Start().WithUpkeep(), root}}
	l.Must(l.b.build("/", "p/ p/a/ p/a/a/ p/a/a/a=1 p/b/ p/b/b=2 p/c=3 q/ q/a=4 out/ out/a=5"))
	l.Must(errors.Join(l.b.link("/q/a", "/p/shared"), l.b.link("/out/a", "/p/b/outer"), l.b.addProject("/q", withTrash)))
	l.Must(l.b.addProject("/p", []project.Settings{withTrash, {}}[seed%2]))

	var isOver atomic.Bool
	var running sync.WaitGroup
	for i := range uint64(frontends) {
		f := user{w.Start().WithUpkeep(), root}
		if i > 0 {
			running.Go(func() { newReferee(l).strike(f.Host, rand.New(rand.NewPCG(seed, i))) })
		}
		for j := range uint64(clientsEach) {
			random := rand.New(rand.NewPCG(seed, 100+i*clientsEach+j))
			running.Go(func() {
				for !isOver.Load() && f.Session.Context().Err() == nil {
					time.Sleep(time.Duration(random.ExpFloat64() * float64(60*time.Millisecond)))
					_ = f.changeSomething(random) // Many are refused.
				}
			})
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	var names []string
	for i := range snapshots {
		if i == snapshots/2 {
			l.Must(errorOf(l.b.Session.Apply(l.Context(), cluster.EnableFeatures())))
		}
		names = append(names, fmt.Sprint("v", i))
		l.Must(l.b.snapshot("/p", names[i]))
		if i%3 == 0 {
			l.Must(l.b.snapshot("/q", names[i]))
		}
		time.Sleep(time.Duration(random.ExpFloat64() * float64(400*time.Millisecond)))
	}
	for range 2 {
		i := random.IntN(len(names))
		l.Must(l.b.deleteSnapshot("/p", names[i]))
		names = slices.Delete(names, i, i+1)
	}
	l.checkDiff(names[len(names)-2], names[len(names)-1]) // while the clients go on
	isOver.Store(true)
	running.Wait()
	time.Sleep(30 * time.Second) // for the trimmer and the sweep

	whole := &mirror{top: l.attr("/p").Ino, inodes: map[fs.Ino]*mirrored{}}
	last := ""
	for i, name := range names {
		if l.follow(whole, last, name); !maps.Equal(whole.paths(), l.mirrorOf(name).paths()) {
			l.Fatalf("following every snapshot up to %s gives\n%v, want\n%v", name, whole.paths(), l.mirrorOf(name).paths())
		}
		last = name
		l.checkDiff(name, names[(i+1)%len(names)])
		l.checkDiff(name, names[random.IntN(len(names))])
	}
}

// pick returns a path that exists, or has just done so, at or below a top.
func (u user) pick(top string, random *rand.Rand, wantsDir bool) string {
	for {
		dir, err := u.find(top)
		if err != nil || dir.Kind != fs.Directory {
			return top
		}
		page, _ := u.ReadDir(u.Session.Context(), u.c, dir.Ino, 0, 100)
		if wantsDir {
			page.Entries = slices.DeleteFunc(page.Entries, func(e fs.DirEntry) bool { return e.Kind != fs.Directory })
		}
		if len(page.Entries) == 0 || (wantsDir && random.IntN(3) == 0) {
			return top
		}
		top += "/" + page.Entries[random.IntN(len(page.Entries))].Name
	}
}

func (u user) changeSomething(random *rand.Rand) error {
	anyTop := func() string { return []string{"/p", "/p", "/p", "/p", "/q", "/out"}[random.IntN(6)] }
	fresh := func(top string) string { return u.pick(top, random, true) + "/" + string(rune('a'+random.IntN(5))) }
	top := anyTop()
	file, dir, name := u.pick(top, random, false), u.pick(top, random, true), fresh(top)
	data := noise(random.Uint64(), []int{10, 600, 6000}[random.IntN(3)])
	offset := []int{0, 5000, schema.ChunkSize - 100, marks.SlotBytes - 100, 3 * marks.SlotBytes}[random.IntN(5)]
	if dir == top {
		dir = name
	}
	switch random.IntN(26) {
	case 0, 1, 2:
		return u.mkdir(name, 0o755)
	case 3, 4:
		return u.write(name, data)
	case 5:
		return u.put(name, data)
	case 6:
		return u.upload(name, data, data)
	case 7, 8:
		return u.writeAt(file, offset, data)
	case 9: // Only the chunks tell of this.
		before, err := u.find(file)
		return errors.Join(err, u.writeAt(file, offset, data), u.change(file, fs.Change{Mtime: &before.Mtime}))
	case 10:
		return u.truncate(file, int64(offset))
	case 11:
		return u.change([]string{file, dir}[random.IntN(2)], fs.Change{Mode: new(0o700 + random.Uint32N(0o100))})
	case 12:
		return u.setXattr([]string{file, dir}[random.IntN(2)], data[:8])
	case 13:
		return u.remove(file)
	case 14:
		return u.deleteKey(file)
	case 15:
		return u.removeTree(dir)
	case 16, 17:
		return u.restore([]string{name, path.Dir(name)}[random.IntN(2)])
	case 18:
		return u.rename(file, name)
	case 19:
		return u.rename(file, fresh(anyTop()))
	case 20, 21:
		return u.rename(dir, name)
	case 22:
		return u.link(file, name)
	case 23:
		return u.clone([]string{file, dir}[random.IntN(2)], name, false)
	case 24:
		return u.copyFile(file, name)
	}
	found, err := u.find(path.Dir(name))
	if err != nil {
		return err
	}
	return u.Widen(u.Session.Context(), found.Ino)
}

func TestARenamedDirectoryIsOneLine(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", "a/ a/f=1 a/g=2 a/in/ a/in/f=3 x/ x/f=4 y/ y/f=5 old/ old/kept/ old/kept/f=6 old/lost=7"))
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.a.rename("/p/a", "/p/b"), l.b.snapshot("/p", "v2")))
		l.Must(errors.Join(
			l.a.write("/p/b/f", "8"), l.a.remove("/p/b/g"),
			l.a.rename("/p/x", "/p/t"), l.a.rename("/p/y", "/p/x"), l.a.rename("/p/t", "/p/y"),
			l.a.rename("/p/old/kept", "/p/kept"), l.a.removeTree("/p/old"), l.b.snapshot("/p", "v3")))
		for pair, want := range map[[2]string]string{
			{"v1", "v2"}: "[{renamed a/ b/}]",
			{"v2", "v1"}: "[{renamed b/ a/}]",
			{"v1", "v3"}: "[{removed a/g} {renamed a/ b/} {changed b/f} {renamed old/kept/ kept/} {removed old/} {removed old/lost} {renamed y/ x/} {renamed x/ y/}]",
		} {
			if got := fmt.Sprint(l.diff(pair[0], pair[1], fs.DiffOptions{Renames: true})); got != want {
				l.Errorf("the diff of %v is %s, want %s", pair, got, want)
			}
			l.checkDiff(pair[0], pair[1])
		}
	})
}

func TestADiffHasWhatAFileWentThroughOutsideItsProject(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/", "out/ p/f=1"), l.b.writeAt("/p/f", 2*marks.SlotBytes, "2")))
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.a.rename("/p/f", "/out/f"), l.a.writeAt("/out/f", 0, "3")))
		l.Must(errors.Join(l.a.rename("/out/f", "/p/f"), l.b.snapshot("/p", "v2")))
		l.checkDiff("v1", "v2")
		l.checkDiff("v2", "v1")
	})
}

// A change is marked before it is made, so it does not matter where its front-end stops, or whether it ever wakes.
func TestADiffHasTheChangeOfAFrontEndThatIsPausedAtAnyStep(t *testing.T) {
	for name, change := range map[string]func(user) error{
		"write":  func(u user) error { return u.writeAt("/p/d/f", 2*marks.SlotBytes, "x") },
		"create": func(u user) error { return u.write("/p/d/new", "x") },
		"rename": func(u user) error { return u.rename("/p/d", "/p/e") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/ d/f=1"), l.b.snapshot("/p", "v1")))
				sleeper := pause(l.a.Host, func() error { return errors.Join(change(l.a), l.a.Marker().NarrowAll(l.Context())) })
				l.Must(l.b.snapshot("/p", "v2"))
				l.checkDiff("v1", "v2")
				_ = sleeper.Wake() // It may have been evicted.
				l.Must(l.b.snapshot("/p", "v3"))
				l.checkDiff("v2", "v3")
				l.checkDiff("v3", "v1")
			})
		})
	}
}

// opsOf counts the fabric operations that a new session needs for something.
func (l *lab) opsOf(do func(user)) int64 {
	u := user{l.Start(), root}
	defer u.Session.Close()
	before := u.Host.Stats().Ops
	do(u)
	return int64(u.Host.Stats().Ops - before)
}

func TestADiffReadsLittleMoreThanWhatHasChanged(t *testing.T) {
	testtier.Heavy(t)
	play(t, func(l *lab) {
		fill := func(dir string) {
			names := make([]string, 6000)
			for i := range names {
				names[i] = fmt.Sprintf("%s/%0100d", dir, i)
			}
			l.Must(parallel.Each(names, 32, func(name string) error { return l.a.write(name, noise(1, 400)) }))
		}
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{}), l.b.build("/p", "d/ d/big=1")))
		fill("/p/d")
		for i := range 3000 {
			l.Must(l.a.writeAt("/p/d/big", i*schema.ChunkSize, "x"))
		}
		// The sweep takes the names out of the inodes of a session that has ended.
		l.a.Session.Close()
		time.Sleep(time.Minute)
		l.a = user{l.Start().WithUpkeep(), root}
		top, first := l.attr("/p").Ino, fmt.Sprintf("/p/d/%0100d", 0)
		l.Must(errors.Join(l.b.snapshot("/q", "v"), l.b.snapshot("/p", "0")))
		read := func(from, to string, o fs.DiffOptions) int64 {
			return l.opsOf(func(u user) { l.Must(errorOf(u.DiffSnapshots(l.Context(), top, from, to, o))) })
		}
		nothing, all := read("0", "0", fs.DiffOptions{}), read("0", "0", fs.DiffOptions{Full: true})
		for i, change := range []func() error{
			func() error { return l.a.write(first, "x") },
			func() error { return l.a.link(first, "/p/link") },
			func() error { return l.a.rename(fmt.Sprintf("/p/d/%0100d", 1), "/p/moved") },
			func() error { return l.a.write("/p/moved", "x") },
			func() error { return l.a.writeAt("/p/d/big", 1500*schema.ChunkSize, "y") },
			func() error { return l.a.write("/p/d/new", "x") },
			func() error { fill("/q"); return nil },
			func() error { return l.a.rename("/p/d", "/p/e") },
		} {
			l.Must(errors.Join(change(), l.b.snapshot("/p", fmt.Sprint(i+1))))
			time.Sleep(time.Second)
			got := read(fmt.Sprint(i), fmt.Sprint(i+1), fs.DiffOptions{Renames: true})
			if l.Logf("change %d: %d reads, against %d for none and %d for all", i, got, nothing, all); got > nothing+all/100 {
				l.Fail()
			}
		}
	})
}

func TestMarksGoWithTheSnapshotsThatNeedThem(t *testing.T) {
	play(t, func(l *lab) {
		count := func() (n int) {
			prefix := []byte{keyspace.ChangeMarks}
			l.Must(l.b.DB.Scan(l.Context(), prefix, keyspace.End(prefix), func(_, _ []byte) bool { n++; return true }))
			return n
		}
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "f=1"), l.b.clone("/p", "/copy", false), l.a.write("/p/f", "2")))
		if count() > 0 {
			l.Error("there are marks before the first snapshot")
		}
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.a.write("/p/f", "3"), l.b.snapshot("/p", "v2"), l.a.write("/p/g", "4"), l.b.snapshot("/p", "v3")))
		time.Sleep(time.Second) // for the marks to be carried over
		before := count()
		l.Must(l.b.deleteSnapshot("/p", "v1"))
		time.Sleep(time.Minute)
		if count() >= before {
			l.Errorf("%d of %d marks are left", count(), before)
		}
		l.checkDiff("v2", "v3")
		l.Must(errors.Join(l.b.deleteSnapshot("/p", "v2"), l.b.deleteSnapshot("/p", "v3")))
		time.Sleep(time.Minute)
		if count() > 0 {
			l.Errorf("%d marks have outlived all snapshots", count())
		}
	})
}
