package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/test/replay"
)

// A test is one top-level test, or some of its subtests.
type test struct {
	pkg      *goPackage
	name     string
	subtests string // the rest of a pattern for -test.run, from its first slash
}

func (t test) String() string { return t.pkg.ImportPath + " " + t.name + t.subtests }

// splitPattern divides a pattern for -test.run before its first slash.
func splitPattern(pattern string) (topLevel, subtests string) {
	if i := strings.IndexByte(pattern, '/'); i >= 0 {
		return pattern[:i], pattern[i:]
	}
	return pattern, ""
}

// A tally counts the runs of one test in one build.
type tally struct {
	test
	race   bool
	binary string
	wanted int

	passed, failed, skipped int
	slowest                 time.Duration
}

func (t *tally) hasFailed() bool { return t.failed > 0 }

// A runner makes runs, and counts their verdicts.
type runner struct {
	options
	scratch string

	mu       sync.Mutex // guards the tallies and the fields below
	progress io.Writer
	logs     string // the directory for the output of failed runs, once there is one
}

// searchableByAll is the mode of a test's $TMPDIR and of its parent. Some tests act as other users.
const searchableByAll = 0o711

// runAll builds the tests and runs each as often as the options say, or until ctx ends.
func runAll(ctx context.Context, o options, tests []test, progress io.Writer) ([]*tally, error) {
	scratch, err := os.MkdirTemp("", "stress")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, searchableByAll); err != nil {
		return nil, err
	}
	r := &runner{options: o, scratch: scratch, progress: progress}

	var tallies []*tally
	for _, t := range tests {
		tallies = append(tallies, &tally{test: t, wanted: o.runs}, &tally{test: t, race: true, wanted: o.raceRuns})
	}
	for _, t := range tallies {
		if err := r.build(t); err != nil {
			return nil, err
		}
	}

	ctx, stopSpinning := context.WithCancel(ctx)
	defer stopSpinning()
	for range o.spinners {
		go func() {
			for ctx.Err() == nil {
			}
		}()
	}

	// The tests take turns, so that each has had some runs if the rest are interrupted.
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(o.parallel)
	for round := range max(o.runs, o.raceRuns) {
		for _, t := range tallies {
			if round < t.wanted && ctx.Err() == nil {
				runs.Go(func() error { return r.runOnce(ctx, t, o.seed+uint64(round)) })
			}
		}
	}
	return tallies, runs.Wait()
}

// build sets t.binary, and compiles it unless another test of the package has.
func (r *runner) build(t *tally) error {
	if t.wanted == 0 {
		return nil
	}
	name := strings.ReplaceAll(t.pkg.ImportPath, "/", "-")
	command := []string{"go", "test"}
	if t.race {
		name += "-race"
		command = []string{filepath.Join(t.pkg.Module.Dir, "scripts", "race.sh")}
	}
	t.binary = filepath.Join(r.scratch, name+".test")
	if _, err := os.Stat(t.binary); err == nil {
		return nil
	}
	if r.exact {
		overlay, err := replay.EditRuntime(r.scratch)
		if err != nil {
			return err
		}
		command = append(command, "-overlay", overlay)
	}
	command = append(command, "-c", "-o", t.binary)
	_, err := output(t.pkg.Dir, command[0], command[1:]...)
	return err
}

// runOnce runs a test in a new process. It returns an error only if that cannot be done.
func (r *runner) runOnce(ctx context.Context, t *tally, seed uint64) error {
	const (
		pipeGrace      = 5 * time.Second // for a process that the test left behind with its output open
		exactMemoryGiB = 4               // An exact run that allocates more is collected, and may then not repeat.
	)

	tmp, err := os.MkdirTemp(r.scratch, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tmp)
	if err := os.Chmod(tmp, searchableByAll); err != nil {
		return err
	}
	args := []string{"-test.v", "-test.paniconexit0", "-test.run=^" + t.name + "$" + t.subtests, "-test.timeout=" + r.timeout.String()}
	tier := "full"
	if t.race {
		tier = "quick"
	}
	cmd := exec.CommandContext(ctx, t.binary, append(args, r.testFlags...)...)
	cmd.Dir = t.pkg.Dir
	cmd.Env = append(cmd.Environ(), "TMPDIR="+tmp, "SHOAL_TESTS="+tier)
	if r.exact {
		cmd.Env = append(cmd.Env, replay.Environment(exactMemoryGiB)...)
		cmd.Env = append(cmd.Env, fmt.Sprint(replay.SeedVariable, "=", seed))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = pipeGrace

	start := time.Now()
	printed, err := cmd.CombinedOutput()
	if ctx.Err() != nil {
		return nil // an interrupted run shows nothing
	}
	if cmd.Process == nil {
		return err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	t.slowest = max(t.slowest, time.Since(start))
	switch {
	case err != nil:
		t.failed++
		if r.exact {
			fmt.Fprintln(r.progress, "to repeat it:", r.replayCommand(t.test, seed))
		}
		return r.keepLog(t, fmt.Appendln(printed, err))
	case bytes.Contains(printed, []byte("--- PASS: "+t.name+" ")):
		t.passed++
	default:
		t.skipped++
	}
	return nil
}

func (r *runner) replayCommand(t test, seed uint64) string {
	command := fmt.Sprintf("go run ./test/stress -exact -seed %d -runs 1 -run '^%s$%s' %s", seed, t.name, t.subtests, t.pkg.ImportPath)
	if len(r.testFlags) > 0 {
		command += " -- " + strings.Join(r.testFlags, " ")
	}
	return command
}

// keepLog saves the output of a failed run, and says where. The caller holds r.mu.
func (r *runner) keepLog(t *tally, printed []byte) (err error) {
	if r.logs == "" {
		if r.logs, err = os.MkdirTemp("", "stress-failures"); err != nil {
			return err
		}
	}
	log := filepath.Join(r.logs, fmt.Sprintf("%s-%s-%d.log", strings.TrimSuffix(path.Base(t.binary), ".test"), t.name, t.failed))
	fmt.Fprintln(r.progress, "FAIL", log)
	return os.WriteFile(log, printed, 0o644)
}

func printTallies(w io.Writer, tallies []*tally) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "TEST\tBUILD\tFAILED\tSKIPPED\tSLOWEST")
	for _, t := range tallies {
		if t.wanted == 0 {
			continue
		}
		build := "plain"
		if t.race {
			build = "race"
		}
		made := t.passed + t.failed
		rate := fmt.Sprintf("%d of %d", t.failed, made)
		if t.hasFailed() {
			rate += fmt.Sprintf(" (%.1f%%)", 100*float64(t.failed)/float64(made))
		}
		fmt.Fprintf(table, "%v\t%s\t%s\t%d\t%.1f s\n", t.test, build, rate, t.skipped, t.slowest.Seconds())
	}
}
