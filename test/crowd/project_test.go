package crowd

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

// These tests do the same work on two clusters. On one it goes to a project with a quota and
// a trash. The bill includes the seconds afterwards in which the accounts catch up.
//
//	SHOAL_TESTS=full go test ./test/crowd -v -run InAProject -cycle -timeout 1h

// One pair of clusters can differ by a tenth by chance, so the bills of several are added up.
var pairs = flag.Int("pairs", 6, "of clusters, with and without a project")

const allowedGrowth = 1.05

func TestCheckpointsInAProject(t *testing.T) {
	compareProject(t, allowedGrowth, func(j *job) {
		for round := range *rounds {
			dir := j.newDir(round)
			j.bill(func() time.Duration { return j.save(round, dir) })
		}
		j.expectFiles(*rounds * writers() * len(savedFiles))
	})
}

func TestCreatesInAProject(t *testing.T) {
	const createsEach = 8
	compareProject(t, allowedGrowth, func(j *job) {
		for round := range *rounds {
			dir := j.newDir(round)
			j.bill(func() time.Duration {
				return j.everyWriter(func(rank int) (err error) {
					for turn := 0; turn < createsEach && err == nil; turn++ {
						err = createEmpty(j.client(rank), dir, fmt.Sprintf("step%04d-rank%05d", turn, rank))
					}
					return err
				})
			})
		}
		j.expectFiles(*rounds * writers() * createsEach)
	})
}

// This is the worst case for the accounts: every front-end deletes files that many others made.
func TestScatteredDeletesInAProject(t *testing.T) {
	compareProject(t, 2, func(j *job) {
		dir := j.newDir(0)
		j.save(0, dir)
		time.Sleep(accountingTime)
		j.bill(func() time.Duration {
			return j.eachFile(0, func(rank int, name string, _ []byte) error {
				return j.client(rank+rank/frontends()).remove(dir, name)
			})
		})
		time.Sleep(3 * time.Second) // It is now less than 10 s since the first delete.
		j.expectFiles(0)
	})
}

func compareProject(t *testing.T, allowed float64, work func(*job)) {
	if !*runCycle {
		t.Skip("needs -cycle")
	}
	without, with := counters{}, counters{}
	var worlds []func(*stack.World)
	for pair := range *pairs {
		worlds = append(worlds, func(w *stack.World) { work(startJob(w, false, without)) })
		worlds = append(worlds, func(w *stack.World) {
			work(startJob(w, true, with))
			*seed++
			if pair == *pairs-1 {
				judgeBills(w, "a project", without, with, allowed)
			}
		})
	}
	runExactly(t, worlds...)
}

// stalled is the entry in a bill for the time that the work took.
const stalled = "milliseconds"

func judgeBills(w *stack.World, subject string, without, with counters, allowed float64) {
	compare := func(what string, names ...string) {
		var a, b float64
		for _, name := range names {
			a += without[name]
			b += with[name]
		}
		w.Logf("%s: %.0f without %s, %.0f with, %+.1f%%", what, a, subject, b, 100*(b/a-1))
		if b > allowed*a {
			w.Errorf("too many more %s with %s", what, subject)
		}
	}
	compare("milliseconds", stalled)
	compare("Ops", fabricOps)
	compare("bytes", fabricSentBytes, fabricReceivedBytes)
	compare("lost races", "shoal_cell_conflicts_total")
}

// accountingTime is enough for a project's usage to be brought up to date.
const accountingTime = 4500 * time.Millisecond

// A job works in one directory, and keeps a bill.
type job struct {
	cycle
	top       fs.Ino
	inProject bool
	spent     counters
}

func startJob(w *stack.World, inProject bool, spent counters) *job {
	j := &job{cycle: cycle{gather(w), make([]byte, savedFiles[0].size+*rounds*writers())}, inProject: inProject, spent: spent}
	var err error
	j.top, err = j.client(0).create(fs.Root, "job", fs.Directory)
	w.Must(err)
	if inProject {
		_, err := j.all[0].AddProject(w.Context(), "/job", func(s *project.Settings) { s.Quota, s.Trash = 1<<50, time.Hour })
		w.Must(err)
	}
	j.startUpkeep()
	time.Sleep(*forming)
	return j
}

func (j *job) newDir(round int) fs.Ino {
	dir, err := j.client(0).create(j.top, fmt.Sprint("round", round), fs.Directory)
	j.Must(err)
	return dir
}

func (j *job) save(round int, dir fs.Ino) time.Duration {
	return j.eachFile(round, func(rank int, name string, data []byte) error { return j.client(rank).put(dir, name, data) })
}

func (j *job) bill(work func() time.Duration) {
	before := j.counters()
	j.spent[stalled] += float64(work().Milliseconds())
	during := j.counters()
	time.Sleep(accountingTime)
	j.Logf("in a project: %t; for each writer %s; and afterwards %s",
		j.inProject, during.since(before).per(writers()), j.counters().since(during).per(writers()))
	for name, growth := range j.counters().since(before) {
		j.spent[name] += growth
	}
}

// expectFiles checks that the accounts have caught up.
func (j *job) expectFiles(files int) {
	if !j.inProject {
		return
	}
	usage, err := j.all[0].DiskUsage(j.Context(), j.top)
	j.Must(err)
	if usage.Files != int64(files) {
		j.Errorf("the project is said to use %+v, but has %d files", usage, files)
	}
}
