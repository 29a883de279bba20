package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"sync"
	"syscall"
	"time"
)

type job struct{ ID, Kind, State, Subject string }

// job finds a running job.
func (c *client) job(kind, subject string) (found job) {
	var all []job
	out, _ := c.command("jobs", "--json")
	json.Unmarshal([]byte(out), &all)
	for _, j := range all {
		if j.Kind == kind && j.State == "running" && strings.Contains(j.Subject, subject) {
			found = j
		}
	}
	return found
}

// inventory lists the files of a tree, with their sizes, and reads one in fifty. Each file's bytes follow from its size.
func (c *client) inventory(promise, at string) map[string]int64 {
	files := map[string]int64{}
	var visit func(handle, string)
	visit = func(dir handle, below string) {
		entries, err := c.readdir(dir, 256*KiB)
		c.expect(promise, err == nil, "%s/%s cannot be listed", at, below, c.last)
		for _, e := range entries {
			if name := e.name; !e.known || e.handle == "" {
				e, err = c.lookup(dir, name)
				if e.name = name; !c.expect(promise, err == nil, "%s/%s%s is listed, and is not there", at, below, name, c.last) {
					continue
				}
			}
			if e.kind == typeDir {
				visit(e.handle, below+e.name+"/")
			} else if files[below+e.name] = e.size; c.rng.IntN(50) == 0 {
				data, err := c.readAll(e.handle)
				c.expect(promise, err == nil && differ(data, object("seed", e.size)) == "", "%s/%s%s has the wrong bytes", at, below, e.name, c.last)
			}
		}
	}
	if e, err := c.walk(c.root, at); err == nil {
		visit(e.handle, "")
	}
	return files
}

// jobs has the front-ends share long work, while they are killed and frozen, and while its commands are killed or cancelled.
func jobs(r *run) {
	r.up(shape{frontends: 4, format: []string{"--metadata-share", "0.3"}})
	c := r.steady("operator")
	master := must(c.mkdir(r.root, "master"))
	first := must(c.mkdir(master, "d0"))
	r.together(16, func(worker int) {
		c := r.steady("filler")
		for i := worker; i < 1000; i += 16 {
			must(c.writeFile(first, fmt.Sprint("f", i), object("seed", int64(1+i+i%100/99*30*KiB))))
		}
	})
	for i := range 7 {
		r.mustTool("clone", "/master/d0", fmt.Sprint("/master/d", i+1))
	}
	want := c.inventory("P134", "master")
	r.note("a tree has %d files, at %s", len(want), seconds(r.now()))
	l := r.startLoad()
	var done sync.WaitGroup
	work := func(f func(*client)) { done.Go(func() { r.guard(func() { f(r.steady("operator")) }) }) }
	// cloned makes a whole copy of the tree. In one of two tries, a front-end finishes what a paused command has left.
	cloned := func(c *client, to string) {
		if _, err := c.harassed([]syscall.Signal{0, syscall.SIGSTOP}[c.rng.IntN(2)], 1500*time.Millisecond, "clone", "/master", "/"+to); err != nil {
			c.expect("P136 P326", missing(errorOf(c.walk(r.root, to))) || maps.Equal(c.inventory("P326", to), want), "a failed clone has left a part of a tree under its name", c.last)
			if missing(errorOf(c.walk(r.root, to))) {
				c.succeeds("P326", "clone", "/master", "/"+to)
			}
		}
		op := c.last
		if r.plant {
			c.command("rm", "/"+to+"/d3/f7")
		}
		got := c.inventory("P326", to)
		c.expect("P326", maps.Equal(got, want), "a clone has %d files of %d", len(got), len(want), op)
	}
	// cancels runs a command, and cancels its job once that is listed.
	cancels := func(c *client, kind, subject string, args ...string) (cancelled bool, err error) {
		ended := make(chan error, 1)
		go func() { ended <- errorOf(r.client("command").command(args...)) }()
		var j job
		if within(15*second, func() bool { j = c.job(kind, subject); return j.ID != "" }) {
			c.expect("P324", true, "")
			_, err := c.command("jobs", "cancel", j.ID)
			cancelled = err == nil
		}
		c.tally(fmt.Sprint("cancelled ", kind, ": ", cancelled))
		return cancelled, <-ended
	}
	work(func(c *client) {
		dir := must(c.mkdir(r.root, "halves"))
		cancelled, err := cancels(c, "clone", "", "clone", "/master", "/halves/a")
		if r.plant {
			must(c.mkdir(dir, "a.cloning-planted"))
		}
		if entries := must(c.readdir(dir, 4*KiB)); err != nil && cancelled || r.plant {
			c.expect("P328", len(entries) == 0, "a cancelled clone has left %v", names(entries), c.last)
		}
	})
	done.Wait() // so that no other clone's job is taken for that one
	work(func(c *client) {
		top := c.project("doomed")
		cloned(c, "doomed/a")
		c.comesTo("P93 P326", "/doomed", 60*second, sum(want), int64(len(want)))
		if cancelled, _ := cancels(c, "remove", "/doomed/a", "rm", "-r", "/doomed/a"); cancelled {
			op := c.last
			time.Sleep(3 * second)
			left := c.inventory("P327", "doomed/a")
			c.note("a cancelled removal left %d files", len(left))
			if r.plant {
				c.command("rm", "-r", "/doomed/a")
			}
			for name, size := range left {
				c.expect("P327", want[name] == size, "%s has come back with %d bytes", name, size, op)
			}
			c.comesTo("P93 P327", "/doomed", 40*second, sum(left), int64(len(left)))
			time.Sleep(10 * second)
			later := c.inventory("P327", "doomed/a")
			c.expect("P327", maps.Equal(left, later), "%d files were left after a cancel, and later %d", len(left), len(later), op)
		}
		// The move has no command that could do the work.
		if _, err := c.lookup(top, "a"); err == nil {
			insist(c.rename(top, "a", must(c.lookup(top, ".trash")).handle, "a"))
		}
		c.comesTo("P325", "/doomed", 120*second, 0, unless[int64](r.plant, 0, 1))
	})
	work(func(c *client) {
		cloned(c, "counted")
		c.harassed(syscall.SIGKILL, 1200*time.Millisecond, "project", "add", "/counted")
		killed := c.last
		if c.figures("/counted").Path == "" {
			c.succeeds("P329", "project", "add", "/counted")
		}
		c.comesTo("P325 P329", "/counted", 100*second, sum(want)+unless[int64](r.plant, 0, 1), int64(len(want)))
		if !c.expect("P329", within(60*second, func() bool { time.Sleep(second); return c.figures("/counted").State == "ok" }), "at %s, a minute after its count was complete, a project is still counting", seconds(r.now()), killed) {
			c.succeeds("P329", "project", "add", "/counted")
		}
		c.succeeds("P119", "snapshot", "create", "/counted", "old")
		c.succeeds("P96", "rm", "-r", "/counted/d1")
		c.succeeds("P119", "snapshot", "create", "/counted", "new")
		kept := maps.Clone(want)
		maps.DeleteFunc(kept, func(name string, _ int64) bool { return strings.HasPrefix(name, "d1/") })
		c.harassed(syscall.SIGKILL, 600*time.Millisecond, "rm", "-r", "/counted/d2")
		c.command("snapshot", "delete", "/counted", "old")
		time.Sleep(20 * second)
		got := c.inventory("P330", unless(r.plant, "counted/.snapshot/new", "counted"))
		c.expect("P120 P330", maps.Equal(got, kept), "after an older snapshot was freed, one has %d files of %d", len(got), len(kept))
	})
	finished := make(chan bool)
	go func() { done.Wait(); close(finished) }()
	for working := true; working; {
		select {
		case <-finished:
			working = false
		case <-time.After(r.between(2*second, 5*second)):
			lasting(r.between(0, pick(r, []time.Duration{second, 9 * second})), pick(r, []func(string, ...*node) func(){r.kill, r.kill, r.freeze})("front-end", some(r, r.frontends, 1+r.rng.IntN(3))...))
			r.awaitServing(r.frontends...)
		}
	}
	r.expect("P134 P325", maps.Equal(c.inventory("P134", "master"), want), "the source of the clones has changed")
	l.finish("P325")
	// A command does its own job while no front-end runs.
	restart := r.kill("front-end", r.frontends...)
	c.succeeds("P331", "clone", unless(r.plant, "/master/d0", "/master/none"), "/alone")
	restart()
	r.awaitServing(r.frontends...)
	r.expect("P331", len(c.inventory("P331", "alone")) == 1000, "a clone that was made with no front-end lacks files")
}

func sum(sizes map[string]int64) (total int64) {
	for _, size := range sizes {
		total += size
	}
	return total
}
