package projects

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var errStoreIsDown = errors.New("the store is down")

// failFrom has a store fail every write from the n'th on, which to the store is as if its client had been killed there.
// It reports whether that has happened.
func failFrom(store *replicatest.Store, n int) (hasFailed func() bool) {
	var writes atomic.Int64
	store.Intercept(func(isWrite bool, _ string) error {
		if isWrite && writes.Add(1) >= int64(n) {
			return errStoreIsDown
		}
		return nil
	})
	return func() bool { return writes.Load() >= int64(n) }
}

// TestEveryCopyEqualsItsSnapshot makes copies amid clients. Many runs are cut off, and some have lost their snapshots.
func TestEveryCopyEqualsItsSnapshot(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testtier.Quick() && seed >= 1 {
				t.Skip()
			}
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: seed, Enclosures: 3}, func(w *stack.World) { stormOfCopies(w, seed) })
		})
	}
}

func stormOfCopies(w *stack.World, seed uint64) {
	const copies, keep, clients, changesEach = 6, 3, 3, 12
	l := &lab{w, user{w.Start().WithUpkeep(), root}, user{w.Start().WithUpkeep(), root}}
	l.Must(l.b.build("/", "p/ p/a/ p/a/a/ p/a/a/a=1 p/b/ p/b/b=2 p/c=3 q/ q/a=4 out/"))
	l.Must(errors.Join(l.b.link("/q/a", "/p/shared"), l.b.addProject("/q", withTrash), l.b.addProject("/p", withTrash)))
	random := rand.New(rand.NewPCG(seed, 0))
	store, portraits := new(replicatest.Store), map[uint64]map[string]string{}
	o := replica.Options{Keep: keep, Limits: tinyLimits}
	for round := range uint64(copies) {
		var running sync.WaitGroup
		for i := range uint64(clients) {
			random := rand.New(rand.NewPCG(seed, 1+round*clients+i))
			running.Go(func() {
				for range changesEach {
					time.Sleep(time.Duration(random.ExpFloat64() * float64(50*time.Millisecond)))
					_ = l.a.changeSomething(random) // Many are refused.
				}
			})
		}
		time.Sleep(300 * time.Millisecond)
		for range random.IntN(3) {
			hasFailed := failFrom(store, 1+random.IntN(30))
			if _, err := l.b.replicate(store, o); hasFailed() != errors.Is(err, errStoreIsDown) {
				l.Fatalf("the run ends with %v", err)
			}
		}
		store.Intercept(nil)
		if snapshots, _ := l.b.Snapshots(l.Context(), l.attr("/p").Ino); len(snapshots) > 0 && random.IntN(8) == 0 {
			l.Must(l.b.deleteSnapshot("/p", snapshots[random.IntN(len(snapshots))].Name))
		}
		report, err := l.b.replicate(store, o)
		l.Must(err)
		running.Wait()
		portraits[report.Number] = l.portrait("/p/.snapshot/" + report.Snapshot)
		l.expectCopy(store, 0, portraits[report.Number])
	}
	left, err := replica.Copies(l.Context(), store)
	if err != nil || len(left) != keep {
		l.Fatalf("the copies are %v: %v", left, err)
	}
	for _, c := range left {
		if want := portraits[c.Number]; want != nil {
			l.expectCopy(store, c.Number, want)
		}
	}
	l.expectNoGarbage(store)
}

func (l *lab) buildOneOfEach() {
	top := l.attr("/p").Ino
	l.Must(l.b.build("/p", "d/ d/small=1 d/empty= e/"))
	l.Must(errors.Join(l.b.write("/p/large", noise(1, fs.MaxWrite)), l.b.writeAt("/p/large", 1<<40, "x"), l.b.link("/p/d/small", "/p/link")))
	l.Must(errors.Join(l.b.setXattr("/p/d", noise(2, 5000)), l.b.setXattr("/p/large", "v"), l.b.upload("/p/parts", noise(3, 9000), "end")))
	l.Must(l.b.change("/p/d/small", fs.Change{UID: new(uint32(7)), GID: new(uint32(8)), Atime: new(fs.Time(-5)), Mtime: new(fs.Time(9))}))
	l.Must(errors.Join(l.b.change("/p/large", fs.Change{Mode: new(uint32(0o6755))}), l.b.change("/p/d", fs.Change{Mode: new(uint32(0o3770))})))
	for name, spec := range map[string]fs.Spec{
		"symlink": {Kind: fs.Symlink, Target: strings.Repeat("t", 3000)}, "fifo": {Kind: fs.FIFO}, "\xff\n": {Kind: fs.CharDevice, Device: 1<<32 | 3},
	} {
		_, _, err := l.b.Create(l.Context(), root, top, name, spec)
		l.Must(err)
	}
	for key, meta := range map[string]string{"implied/object": noise(4, 3000), "key/": "meta", "holey": "meta"} {
		l.Must(l.b.withDraft(strings.Repeat("o", 100*strings.Count(key, "o")), func(d *fs.Draft) error {
			return errorOf(l.b.Put(l.Context(), l.b.caller(), "p", key, d, fs.Label{Tag: []byte("tag"), Meta: []byte(meta)}, nil))
		}))
	}
	l.Must(l.b.truncate("/p/holey", 1<<20))
}

func TestARestoreHasEveryKindOfInodeAndTheProjectsSettings(t *testing.T) {
	play(t, func(l *lab) {
		settings := project.Settings{Quota: 1 << 50, Trash: time.Hour}
		l.Must(l.b.addProject("/p", settings))
		l.buildOneOfEach()
		store := new(replicatest.Store)
		report, err := l.a.replicate(store, replica.Options{})
		l.Must(err)
		frozen := "/p/.snapshot/" + report.Snapshot
		l.expectCopy(store, 0, l.portrait(frozen))

		l.Must(errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{}, "/again")))
		if p, err := l.b.Ledger().Get(l.Context(), project.ID(l.attr("/again").Ino)); err != nil || p.Settings != settings {
			l.Errorf("the restored project is %+v: %v", p, err)
		}
		for _, only := range []string{"d", "large", "implied/object"} {
			to := "/p/e/" + strings.ReplaceAll(only, "/", "-")
			l.Must(errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{Path: only}, to)))
			if got, want := l.portrait(to), l.portrait(frozen+"/"+only); !maps.Equal(got, want) {
				l.Errorf("%s is\n%v, want\n%v", only, got, want)
			}
		}
		l.expectError("over a path", errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{}, "/again")), fs.ErrExists)
		l.expectError("a missing path", errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{Path: "d/none"}, "/x")), replica.ErrNotInCopy)
		l.expectError("a missing copy", errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{Number: 2}, "/x")), replica.ErrNoCopy)
		l.expectError("another project", errorOf(l.b.replicas().Run(l.Context(), l.attr("/again").Ino, vault, store, replica.Options{})), replica.ErrOtherProject)
		l.expectClean()
	})
}

func TestACopySendsWhatHasChanged(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/"), l.b.put("/p/d/large", noise(1, 6<<20))))
		var names []string
		for i := range 500 {
			names = append(names, fmt.Sprint("/p/d/", i))
		}
		l.Must(parallel.Each(names, 32, func(name string) error { return l.a.write(name, noise(2, 500)) }))
		store := new(replicatest.Store)
		l.Must(errorOf(l.b.replicate(store, replica.Options{})))
		var report replica.Report
		for i, step := range []struct {
			change func() error
			most   int
		}{
			{func() error { return nil }, 2 << 10},
			{func() error { return l.a.rename("/p/d", "/p/e") }, 20 << 10},
			{func() error { return l.a.rename("/p/e/large", "/p/large") }, 20 << 10},
			{func() error { return l.a.link("/p/large", "/p/link") }, 20 << 10},
			{func() error { return l.a.writeAt("/p/large", 6<<20, "appended") }, 20 << 10},
			{func() error { return l.a.writeAt("/p/large", 3<<20+7, "within") }, 280 << 10},
			{func() error { return l.a.removeTree("/p/e") }, 20 << 10},
		} {
			l.Must(step.change())
			before := store.Written()
			var err error
			if report, err = l.b.replicate(store, replica.Options{Keep: 1}); err != nil || store.Written()-before > step.most {
				l.Errorf("step %d sends %d bytes: %v", i, store.Written()-before, err)
			}
		}
		l.expectCopy(store, 0, l.portrait("/p/.snapshot/"+report.Snapshot))
		l.expectNoGarbage(store)
	})
}

// withTwoCopies leaves the project changed since the second. It returns the portrait of that.
func (l *lab) withTwoCopies(store replica.Store) map[string]string {
	o := replica.Options{Limits: tinyLimits}
	l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/ d/f=1 d/g=2"), l.b.write("/p/old", noise(1, 9000))))
	l.Must(errors.Join(errorOf(l.b.replicate(store, o)), l.b.put("/p/old", noise(2, 9000))))
	report, err := l.b.replicate(store, o)
	l.Must(errors.Join(err, l.b.removeTree("/p/d"), l.b.remove("/p/old"), l.b.write("/p/new", noise(3, 9000))))
	return l.portrait("/p/.snapshot/" + report.Snapshot)
}

// stride thins the sweeps in the quick tier.
func stride() int {
	if testtier.Quick() {
		return 4
	}
	return 1
}

func TestARunThatEndsAtAnyWriteLeavesEveryCopyWhole(t *testing.T) {
	t.Parallel()
	for step, isOver := 1, false; !isOver; step += stride() {
		playWithoutUpkeep(t, func(l *lab) {
			store, o := new(replicatest.Store), replica.Options{Keep: 1, Limits: tinyLimits}
			second := l.withTwoCopies(store)
			hasFailed := failFrom(store, step)
			_, err := l.a.replicate(store, o)
			if isOver = !hasFailed(); isOver != (err == nil) {
				l.Fatalf("at write %d, the run ends with %v", step, err)
			}
			store.Intercept(nil)
			copies, err := replica.Copies(l.Context(), store)
			l.Must(err)
			for _, c := range copies {
				l.Must(errorOf(replica.Verify(l.Context(), store, replica.Choice{Number: c.Number})))
			}
			if copies[len(copies)-1].Number == 2 {
				l.expectCopy(store, 0, second)
			}
			l.Must(l.b.write("/p/later", "4"))
			report, err := l.b.replicate(store, o)
			l.Must(err)
			l.expectCopy(store, 0, l.portrait("/p/.snapshot/"+report.Snapshot))
			l.expect("/p", "later=4 new="+noise(3, 9000))
			l.expectNoGarbage(store)
		})
	}
}

// The paused run is evicted, and others make and expire copies, before its request reaches the store.
func TestARunThatWakesFromAPauseAtAnyRequestHarmsNoCopy(t *testing.T) {
	t.Parallel()
	for step, isOver := int64(1), false; !isOver; step += int64(stride()) {
		playWithoutUpkeep(t, func(l *lab) {
			store, o := new(replicatest.Store), replica.Options{Keep: 1, Limits: tinyLimits}
			l.withTwoCopies(store)
			paused, wake, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
			var writes atomic.Int64
			store.Intercept(func(isWrite bool, _ string) error {
				if isWrite && writes.Add(1) == step {
					close(paused)
					<-wake
				}
				return nil
			})
			go func() {
				defer close(ended)
				// Its context does not tell it that its session has ended.
				_, _ = l.a.replicas().Run(l.Context(), l.attr("/p").Ino, vault, store, o)
			}()
			select {
			case <-ended:
				isOver = true
				return
			case <-paused:
			}
			l.a.Host.Kill()
			var report replica.Report
			for i := range 1 + step%3 {
				var err error
				l.Must(l.b.write("/p/later", fmt.Sprint(i)))
				report, err = l.b.replicate(store, o)
				l.Must(err)
			}
			close(wake)
			<-ended
			copies, err := replica.Copies(l.Context(), store)
			if err != nil || len(copies) != 1 {
				l.Errorf("at write %d, the copies are %v: %v", step, copies, err)
			}
			l.expectCopy(store, 0, l.portrait("/p/.snapshot/"+report.Snapshot))
		})
	}
}

func TestDamageToAnyObjectIsFoundAndAFullCopyEndsIt(t *testing.T) {
	play(t, func(l *lab) {
		store := new(replicatest.Store)
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/ d/f=1"), l.b.write("/p/large", noise(1, 20_000))))
		l.Must(errorOf(l.b.replicate(store, replica.Options{})))
		objects := store.Objects()
		for _, key := range slices.Sorted(maps.Keys(objects)) {
			flipped := bytes.Clone(objects[key])
			flipped[len(flipped)/2] ^= 1
			for _, damaged := range [][]byte{flipped, objects[key][:len(flipped)-1], {}} {
				l.Must(store.Put(l.Context(), key, damaged))
				l.expectError(key, errorOf(replica.Verify(l.Context(), store, replica.Choice{})), replica.ErrDamaged)
				l.expectError(key, errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{}, "/restored")), replica.ErrDamaged)
			}
			l.Must(store.Put(l.Context(), key, objects[key]))
		}
		if page, err := l.b.ReadDir(l.Context(), root, fs.Root, 0, 10); err != nil || len(page.Entries) != 1 {
			l.Errorf("the restores have left %v: %v", page.Entries, err)
		}
		for key := range objects {
			l.Must(store.Put(l.Context(), key, []byte("rot")))
		}
		l.expectError("a run", errorOf(l.b.replicate(store, replica.Options{})), replica.ErrDamaged)
		report, err := l.b.replicate(store, replica.Options{Full: true, Keep: 1})
		l.Must(err)
		l.expectCopy(store, 0, l.portrait("/p/.snapshot/"+report.Snapshot))
	})
}

func TestARunNoticesThatTheStoreHasLostAPack(t *testing.T) {
	play(t, func(l *lab) {
		store := new(replicatest.Store)
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/ d/f=1")))
		l.Must(errors.Join(errorOf(l.b.replicate(store, replica.Options{})), errorOf(l.b.replicate(store, replica.Options{}))))
		objects := store.Objects()
		for _, key := range slices.Sorted(maps.Keys(objects)) {
			if strings.HasPrefix(key, "packs/") {
				l.Must(store.Delete(l.Context(), key))
				l.expectError(key, errorOf(l.b.replicate(store, replica.Options{Keep: 1})), replica.ErrDamaged)
				l.expectError(key, errorOf(l.b.replicas().Prune(l.Context(), l.attr("/p").Ino, store, 1)), replica.ErrDamaged)
				l.Must(store.Put(l.Context(), key, objects[key]))
			}
		}
		// A store that has been emptied gets a new first copy, and the old one's snapshot goes.
		store = new(replicatest.Store)
		l.Must(errorOf(l.b.replicate(store, replica.Options{})))
		l.expectNoGarbage(store)
	})
}

func TestACopyThatExpiresWhileItIsReadIsNotCalledDamaged(t *testing.T) {
	play(t, func(l *lab) {
		store := new(replicatest.Store)
		second := l.withTwoCopies(store)
		store.Intercept(func(_ bool, key string) (err error) {
			if strings.HasPrefix(key, "packs/") {
				store.Intercept(nil)
				_, err = l.b.replicas().Prune(l.Context(), l.attr("/p").Ino, store, 1)
			}
			return err
		})
		l.expectError("the restore", errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{Number: 1}, "/restored")), replica.ErrExpired)
		l.expectCopy(store, 0, second)
		l.expectNoGarbage(store)
	})
}

func TestAStoreThatHangsHoldsUpNoOtherSchedule(t *testing.T) {
	play(t, func(l *lab) {
		clusterKey, stores := []byte("the cluster's key"), map[string]*replicatest.Store{"s3://hung/p": {}, "s3://sound/p": {}}
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "1")))
		l.a.Host.Kill()
		for _, url := range slices.Sorted(maps.Keys(stores)) {
			l.Must(l.b.replicas().Schedule(l.Context(), clusterKey, l.attr("/p").Ino, replica.Target{URL: url}, stores[url], time.Hour, 2))
		}
		stores["s3://hung/p"].Intercept(func(bool, string) error {
			<-l.b.Session.Context().Done()
			return errStoreIsDown
		})
		go l.b.replicas().Tend(l.b.Session.Context(), clusterKey, func(t replica.Target) (replica.Store, error) { return stores[t.URL], nil })
		time.Sleep(30 * time.Second)
		l.expectCopy(stores["s3://sound/p"], 0, l.portrait("/p"))
	})
}

func TestAScheduleOutlivesItsFrontEndAndSaysWhenItIsBehind(t *testing.T) {
	play(t, func(l *lab) {
		const every = 20 * time.Second
		store, clusterKey := new(replicatest.Store), []byte("the cluster's key")
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "1")))
		top := l.attr("/p").Ino
		l.Must(l.b.replicas().Schedule(l.Context(), clusterKey, top, vault, store, every, 2))
		for _, u := range []user{l.a, l.b} {
			go u.replicas().Tend(u.Session.Context(), clusterKey, func(replica.Target) (replica.Store, error) { return store, nil })
		}
		expect := func(isBehind bool, failure string) {
			l.Helper()
			list, err := replica.Schedules(l.Context(), l.b.DB)
			if err != nil || len(list) != 1 || list[0].IsBehind(time.Now()) != isBehind || list[0].Failure != failure {
				l.Fatalf("the schedules are %+v: %v", list, err)
			}
		}
		time.Sleep(2 * every)
		l.a.Host.Kill()
		expect(false, "")
		failFrom(store, 0)
		time.Sleep(every + time.Minute)
		expect(true, errStoreIsDown.Error())
		store.Intercept(nil)
		l.Must(l.b.write("/p/f", "2"))
		time.Sleep(2 * every)
		expect(false, "")
		l.Must(l.b.replicas().Unschedule(l.Context(), top, vault.URL))
		time.Sleep(2 * every)
		if copies, err := replica.Copies(l.Context(), store); err != nil || len(copies) != 2 || time.Since(copies[1].Created) < every {
			l.Errorf("the copies are %v: %v", copies, err)
		}
		l.expectCopy(store, 0, l.portrait("/p"))
		l.Must(l.b.removeTree("/p")) // It has no snapshots left.
	})
}

func TestRemovingAScheduleThatHasNeverRunDeletesTheSnapshotOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		earlier  replica.Target
		isCutOff bool
	}{
		"finished":            {earlier: vault},
		"cut off":             {earlier: vault, isCutOff: true},
		"at another endpoint": {earlier: replica.Target{URL: vault.URL, Endpoint: "http://former"}},
	} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "1")))
			store, top := new(replicatest.Store), l.attr("/p").Ino
			other, err := l.b.replicas().Run(l.Context(), top, replica.Target{URL: "s3://other/p"}, new(replicatest.Store), replica.Options{})
			l.Must(err)
			if c.isCutOff {
				failFrom(store, 2)
			}
			if _, err := l.b.replicas().Run(l.Context(), top, c.earlier, store, replica.Options{}); (err != nil) != c.isCutOff {
				l.Fatalf("%s: the run returned %v", name, err)
			}
			store.Intercept(nil)
			l.Must(l.b.replicas().Schedule(l.Context(), []byte("the cluster's key"), top, vault, store, time.Hour, 2))
			l.Must(l.b.replicas().Unschedule(l.Context(), top, vault.URL))
			if left, err := l.b.Snapshots(l.Context(), top); err != nil || len(left) != 1 || left[0].Name != other.Snapshot {
				l.Errorf("%s: the project has the snapshots %v, want only that of another URL: %v", name, left, err)
			}
		})
	}
}

func TestNoCopyIsMadeWithoutTheFeature(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Enclosures: 3, Without: []cluster.Feature{cluster.Replicas}}, func(w *stack.World) {
		l := &lab{World: w, b: user{w.Start(), root}}
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.expectError("a run", errorOf(l.b.replicate(new(replicatest.Store), replica.Options{})), replica.ErrNoFeature)
	})
}
