package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// throttle limits both directions of a machine's link.
func (r *run) throttle(what string, n *node, rate string) (mend func()) {
	system("tc -n router qdisc replace dev %[1]s root tbf rate %[2]s burst 32k latency 200ms; tc -n %[1]s qdisc replace dev eth0 root tbf rate %[2]s burst 32k latency 200ms", n.netns, rate)
	return r.fault(what+" throttled", []*node{n}, func() { system("tc -n router qdisc del dev %[1]s root; tc -n %[1]s qdisc del dev eth0 root", n.netns) })
}

// stutter lets a node run for only a moment in each period.
func (r *run) stutter(what string, n *node, period time.Duration) (mend func()) {
	stop, process := make(chan bool), n.cmd.Process
	go func() {
		for {
			process.Signal(syscall.SIGSTOP)
			time.Sleep(period)
			process.Signal(syscall.SIGCONT)
			select {
			case <-stop:
				return
			case <-time.After(period / 10):
			}
		}
	}()
	return r.fault(what+" stutters", []*node{n}, func() { stop <- true })
}

// stormy is the shape of a cluster for storms. Odd seeds have disks that can be slow.
func (r *run) stormy() shape {
	return shape{frontends: 3 + int(r.Seed/4%2), enclosures: 4 + int(r.Seed/2%2), disks: r.Seed%2 == 1}
}

// storms are rounds of overlapping faults, within the budget. AUDIT_SECONDS says for how long, and AUDIT_CALM=1 leaves the faults out.
func (r *run) storms(mounts ...mount) {
	for end := r.now() + stormSeconds(); r.now() < end; r.breathe() {
		if os.Getenv("AUDIT_CALM") == "" {
			r.storm(mounts)
			r.awaitServing(r.frontends...)
			r.awaitHealthy("P21 P35")
		}
	}
}

func stormSeconds() time.Duration {
	n, _ := strconv.Atoi(os.Getenv("AUDIT_SECONDS"))
	return time.Duration(cmp.Or(n, 90)) * second
}

func (r *run) storm(mounts []mount) {
	var steps []func()
	add := func(low, high time.Duration, begins ...func() func()) {
		delay, d, begin := r.between(0, 4*second), r.between(low, high), pick(r, begins)
		steps = append(steps, func() {
			time.Sleep(delay)
			lasting(d, begin())
		})
	}
	rates := []string{"2mbit", "8mbit", "40mbit"}
	e, other := some(r, r.enclosures, 2)[0], pick(r, r.enclosures)
	rate, period, two := pick(r, rates), r.between(30*time.Millisecond, 400*time.Millisecond), some(r, r.drives(), 2)
	its := slices.DeleteFunc(r.drives(), func(d drive) bool { return d.enclosure != other })
	if r.rng.IntN(2) == 0 {
		add(2*second, 8*second, func() func() { return r.throttle("enclosure", other.node, rate) })
	}
	kind := r.rng.IntN(8)
	if r.disks != nil {
		slow := []func() func(){func() func() { return r.slowDisks(period/5, its...) }, func() func() { return r.slowDisks(period/2, two...) }}
		if kind > 4 {
			slow = []func() func(){func() func() { return r.slowDisks(hung, two[0]) }, func() func() { return r.slowDisks(hung, two...) }}
		}
		add(second, 12*second, slow...)
	}
	switch kind {
	case 0:
		add(0, second, func() func() { return r.kill("everything", append(r.hardware(), r.frontends...)...) })
	case 1, 2, 3:
		add(0, 8*second, func() func() { return r.kill("enclosure", e.node) }, func() func() { return r.freeze("enclosure", e.node) },
			func() func() { return r.stutter("enclosure", e.node, period) })
	case 4:
		for _, d := range two {
			add(0, 1, func() func() { return func() { r.empty(d) } })
		}
	}
	if kind != 0 {
		for _, fe := range some(r, r.frontends, 1+r.rng.IntN(len(r.frontends)-1)) {
			one, direction, rate := pick(r, r.enclosures).ip, pick(r, []string{bothWays, inbound, outbound}), pick(r, rates)
			add(0, pick(r, []time.Duration{second, 3 * second, 9 * second}),
				func() func() { return r.kill("front-end", fe) },
				func() func() { return r.kill("front-end", fe) },
				func() func() { return r.freeze("front-end", fe) },
				func() func() { return r.freeze("front-end", fe) },
				func() func() { return r.stutter("front-end", fe, period) },
				func() func() { return r.throttle("front-end", fe, rate) },
				func() func() { return r.cut(fe, "enclosures", enclosureNet, direction) },
				func() func() { return r.cut(fe, "mounts", toolAddress, direction) },
				func() func() { return r.cut(fe, "one enclosure", one, direction) })
		}
		for _, server := range r.oneServerEach()[:r.rng.IntN(4)] {
			add(0, 4*second, func() func() { return r.kill("one server", server) }, func() func() { return r.freeze("one server", server) })
		}
	}
	for _, m := range mounts {
		if r.rng.IntN(3) == 0 {
			add(0, pick(r, []time.Duration{second, 7 * second}), func() func() { return r.freeze("mount", m.node) },
				func() func() { return r.stutter("mount", m.node, period/4) })
		}
	}
	r.together(len(steps), func(i int) { steps[i]() })
}

// command records one of Shoal's commands as an operation. If it fails, its outcome is open.
func (c *client) command(args ...string) (string, error) { return c.harassed(0, 0, args...) }

// harassed is command with a signal after a while. A command that is stopped goes on after up to eight seconds.
func (c *client) harassed(signal syscall.Signal, after time.Duration, args ...string) (string, error) {
	var out, errs bytes.Buffer
	cmd := exec.Command(c.shoal, args...)
	cmd.Env = append(os.Environ(), "SHOAL_CLUSTER="+c.file("cluster.json"), "GOMAXPROCS=2")
	cmd.Stdout, cmd.Stderr = &out, &errs
	what, pause := "shoal "+strings.Join(args, " "), time.Duration(c.rng.IntN(8000))*time.Millisecond
	if signal != 0 {
		what += fmt.Sprintf(" (%v after %v)", signal, after)
	}
	op := c.begin(what)
	insist(cmd.Start())
	defer time.AfterFunc(100*second, func() { cmd.Process.Kill() }).Stop()
	if signal != 0 {
		defer time.AfterFunc(after, func() {
			if cmd.Process.Signal(signal); signal == syscall.SIGSTOP {
				time.Sleep(pause)
				cmd.Process.Signal(syscall.SIGCONT)
			}
		}).Stop()
	}
	err := cmd.Wait()
	op.End, op.Outcome = c.now(), acked
	if err != nil {
		op.Outcome, op.Answer = unknown, fmt.Sprintf("%v: %s", err, bytes.TrimSpace(errs.Bytes()[max(0, errs.Len()-400):]))
		c.expect("P35", op.End-op.Start < 99*second, "a command did not end", op)
		lastLine := op.Answer[strings.LastIndex(op.Answer, "\n")+1:]
		c.tally(fmt.Sprintf("shoal %s, with %v: %.200s", args[0], signal, particulars.ReplaceAllString(lastLine, "_")))
		return out.String() + op.Answer, status(op.Answer)
	}
	return out.String(), nil
}

var particulars = regexp.MustCompile(`/\S+|\d+`)

var tallies struct {
	sync.Mutex
	of map[string]int
}

// tally counts something for the part's notes.
func (r *run) tally(what string) {
	tallies.Lock()
	defer tallies.Unlock()
	if tallies.of == nil {
		tallies.of = map[string]int{}
	}
	tallies.of[what]++
}

func (r *run) noteTallies() {
	tallies.Lock()
	defer tallies.Unlock()
	var short []string
	for _, what := range slices.Sorted(maps.Keys(tallies.of)) {
		if len(what) > 40 {
			r.note("%d x %s", tallies.of[what], what)
		} else {
			short = append(short, fmt.Sprint(tallies.of[what], " ", what))
		}
	}
	if short != nil {
		r.note("%s", strings.Join(short, ", "))
	}
}

// sdk sends a request as an AWS SDK does: again and again, with numbered attempts.
func (c *client) sdk(method, target string, body []byte, headers ...string) (r response, err error) {
	id := fmt.Sprintf("amz-sdk-invocation-id: %08x-0000-4000-8000-%012x", c.rng.Uint32(), c.rng.Uint64()>>16)
	defer func(patience time.Duration) { c.patience = patience }(c.patience)
	limit := persistence
	for attempt, began := 1, c.now(); ; attempt++ {
		r, err = c.s3(method, target, body, append(slices.Clone(headers), id, fmt.Sprintf("amz-sdk-request: attempt=%d; max=1000", attempt))...)
		if c.keyExpired && answered(err, "503 ServiceUnavailable") {
			limit = 130 * second
		}
		if err != errNoAnswer && !busy(err) && !answered(err, "503 ServiceUnavailable") {
			c.expect("P28 P35", c.now()-began < limit+lastTry, "an SDK that kept trying got its answer too late", c.last)
			return r, err
		} else if !c.expect("P28 P35", c.now()-began < limit, "an SDK that kept trying got no answer", c.last) {
			return r, errNoAnswer
		}
		c.patience = max(c.patience, min(c.patience*5/4, 10*second))
		time.Sleep(time.Duration(min(attempt, 20)) * 20 * time.Millisecond)
	}
}

// churn keeps the cleaner busy, so that it moves what snapshots, clones and the trash hold.
func (l *load) churn() {
	l.mustTool("mkdir", "/churn", "--mode", "777")
	data := content("churn", 0, 3*MiB)
	l.spawn(l.patient("churner"), 40, func(c *client) {
		c.ask("PUT", fmt.Sprint("churn/", c.rng.IntN(40)), data[:1+c.rng.IntN([]int{60 * KiB, 3 * MiB}[c.rng.IntN(2)])])
	})
}
