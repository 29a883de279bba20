package crowd

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	shared "shoal/internal/job"
	"shoal/internal/keyspace"
	"shoal/internal/lifecycle"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
	"shoal/test/stack"
)

var (
	jobFiles    = flag.Int("job-files", 0, "measure the jobs, on a tree of so many files")
	filesPerDir = flag.Int("files-per-dir", 1000, "in that tree")
	besideJob   = flag.String("beside", "remove", "what runs beside the checkpoints: remove, free-snapshot or commands")
)

// plantTree makes /bucket/tree, and returns the bucket.
func (c crowd) plantTree() fs.Ino {
	top, err := c.client(0).create(fs.Root, bucket, fs.Directory)
	c.Must(err)
	tree, err := c.client(0).create(top, "tree", fs.Directory)
	c.Must(err)
	dirs := make([]int, *jobFiles / *filesPerDir)
	for i := range dirs {
		dirs[i] = i
	}
	c.Must(parallel.Each(dirs, 128, func(d int) error {
		dir, err := c.client(d).create(tree, fmt.Sprint("dir", d), fs.Directory)
		names := make([]string, *filesPerDir)
		for i := range names {
			names[i] = fmt.Sprint("file", i)
		}
		return errors.Join(err, parallel.Each(names, 16, func(name string) error { return c.client(d).put(dir, name, nil) }))
	}))
	return top
}

func (c crowd) awaitNoRecords(first byte) {
	for isLeft := true; isLeft; time.Sleep(100 * time.Millisecond) {
		isLeft = false
		c.Must(c.all[0].DB.Scan(c.Context(), []byte{first}, []byte{first + 1}, func(_, _ []byte) bool {
			isLeft = true
			return false
		}))
	}
}

// The commands run on the first front-end, so that the crowd is all the machines that there are.
//
//	go test ./test/crowd -v -run RatesOfJobs -job-files 100000 -enclosures 24 -frontends 8 -timeout 1h
func TestRatesOfJobs(t *testing.T) {
	if *jobFiles == 0 {
		t.Skip("needs -job-files")
	}
	stack.Run(t, options(t), func(w *stack.World) {
		c, ctx := gather(w), w.Context()
		f, top := c.all[0], c.plantTree()
		c.startUpkeep()
		timed := func(what string, do func()) {
			w.Idle(5 * time.Second)
			began, before := time.Now(), c.counters()
			watching, stop := context.WithCancel(ctx)
			var workers []int
			var watcher sync.WaitGroup
			watcher.Go(func() {
				for pace.Sleep(watching, time.Second) == nil {
					list, _ := f.Jobs().List(watching)
					workers = append(workers, 0)
					for _, s := range list {
						workers[len(workers)-1] += s.Workers
					}
				}
			})
			do()
			stop()
			watcher.Wait()
			took := time.Since(began).Seconds()
			t.Logf("%s: %.1f s, %.0f files/s; for each file %s; workers by the second %v",
				what, took, float64(*jobFiles)/took, c.counters().since(before).per(*jobFiles), workers)
		}
		timed("project add", func() {
			_, err := f.AddProject(ctx, "/"+bucket, func(*project.Settings) {})
			w.Must(err)
		})
		timed("clone", func() {
			_, err := f.ClonePath(ctx, "/"+bucket+"/tree", fs.Root, "copy", false)
			w.Must(err)
		})
		timed("remove", func() {
			_, err := f.RemoveTree(ctx, fs.Caller{}, fs.Root, "copy")
			w.Must(err)
			c.awaitNoRecords(keyspace.Removals)
		})
		c.awaitNoRecords(keyspace.Lingering)
		_, err := f.CreateSnapshot(ctx, top, "all")
		w.Must(err)
		timed("lifecycle, under a snapshot", func() {
			rules, err := lifecycle.Rules{{Enabled: true, Date: time.Now().Truncate(24 * time.Hour)}}.Encode()
			w.Must(errors.Join(err, f.SetSetting(ctx, fs.Caller{}, bucket, fs.Lifecycle, rules)))
			expirer := &lifecycle.Expirer{FS: f.FS, Now: time.Now}
			_, err = expirer.Begin(ctx)
			expirer.Wait()
			w.Must(errors.Join(err, expirer.Failure()))
		})
		c.awaitNoRecords(keyspace.Lingering)
		timed("free a snapshot", func() {
			w.Must(f.DeleteSnapshot(ctx, top, "all"))
			c.awaitNoRecords(keyspace.SnapshotNotes)
		})
		c.mustBeClean()
	})
}

// Checkpoints are saved and deleted: alone, beside each kind of job, and beside the clearing up after a removal.
// The commands have a machine of their own, and are run again and again.
//
//	go test ./test/crowd -v -run BesideAJob -job-files 60000 -frontends 8 -rounds 6 -timeout 1h
func TestCheckpointsBesideAJob(t *testing.T) {
	if *jobFiles == 0 {
		t.Skip("needs -job-files")
	}
	stack.Run(t, options(t), func(w *stack.World) {
		// Jobs are back at full speed before each checkpoint.
		const interval = 2 * time.Second
		c := &cycle{crowd: gather(w), noise: make([]byte, savedFiles[0].size+writers())}
		rand.NewChaCha8([32]byte{}).Read(c.noise)
		top, tool, ctx := c.plantTree(), w.StartTool(), w.Context()
		c.startUpkeep()
		time.Sleep(pace.MaxYield) // New front-ends do not yield yet.
		measure := func(when string) {
			var stalls []float64
			var sum float64
			var running int
			for round := range *rounds {
				time.Sleep(interval)
				dir, err := c.client(0).create(fs.Root, fmt.Sprint(time.Now().Unix(), round), fs.Directory)
				w.Must(err)
				jobs, err := tool.Jobs().List(ctx)
				w.Must(err)
				if slices.ContainsFunc(jobs, func(s shared.Status) bool { return s.State == shared.Running }) {
					running++
				}
				stall := c.eachFile(0, func(rank int, name string, data []byte) error { return c.client(rank).put(dir, name, data) })
				c.eachFile(0, func(rank int, name string, _ []byte) error { return c.client(rank).remove(dir, name) })
				stalls = append(stalls, stall.Seconds())
				sum += stall.Seconds()
			}
			t.Logf("%s: a mean stall of %.3f s, of %.2f; a job was listed before %d", when, sum/float64(*rounds), stalls, running)
		}
		beside := func(what string, command func(context.Context) error) {
			running, stop := context.WithCancel(ctx)
			var commands sync.WaitGroup
			commands.Go(func() {
				for running.Err() == nil {
					if err := command(running); err != nil && running.Err() == nil {
						t.Errorf("%s: %v", what, err)
						return
					}
				}
			})
			measure("beside " + what)
			stop()
			commands.Wait()
		}
		measure("warming up")
		measure("alone")
		switch *besideJob {
		case "remove":
			_, err := tool.RemoveTree(ctx, fs.Caller{}, top, "tree")
			w.Must(err)
			time.Sleep(interval)
			measure("beside a removal")
			c.awaitNoRecords(keyspace.Removals)
			time.Sleep(40 * time.Second)
			measure("beside the reapers")
			time.Sleep(45 * time.Second)
			measure("beside the work list")
		case "commands":
			_, err := tool.AddProject(ctx, "/"+bucket, func(*project.Settings) {})
			w.Must(err)
			beside("fsck", func(ctx context.Context) error {
				_, err := tool.Fsck(ctx, false)
				return err
			})
			beside("replication", func(ctx context.Context) error {
				source := replica.Source{Session: tool.Session, DB: tool.DB, FS: tool.FS}
				_, err := source.Run(ctx, top, replica.Target{URL: "s3://vault/tree"}, new(replicatest.Store), replica.Options{})
				return err
			})
			measure("alone")
			beside("a clone", func(ctx context.Context) error {
				_, err := tool.ClonePath(ctx, "/"+bucket+"/tree", fs.Root, fmt.Sprint("copy", time.Now().Unix()), false)
				return err
			})
		case "free-snapshot":
			_, err := tool.AddProject(ctx, "/"+bucket, func(*project.Settings) {})
			w.Must(err)
			_, err = tool.CreateSnapshot(ctx, top, "all")
			w.Must(err)
			_, err = tool.RemoveTree(ctx, fs.Caller{}, top, "tree")
			w.Must(err)
			c.awaitNoRecords(keyspace.Removals)
			c.awaitNoRecords(keyspace.Lingering)
			time.Sleep(2 * time.Minute)
			measure("alone")
			w.Must(tool.DeleteSnapshot(ctx, top, "all"))
			time.Sleep(interval)
			measure("beside the freeing of a snapshot")
		default:
			t.Fatalf("there is no job called %q", *besideJob)
		}
		c.mustBeClean()
	})
}
