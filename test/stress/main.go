// Stress runs the tests that a change adds or alters many times on a busy machine,
// with and without the race detector, and prints each one's rate of failure.
//
//	go run ./test/stress                             # what differs from the branch main
//	go run ./test/stress -base HEAD~2 ./internal/fs  # the same for two commits, in one package
//	go run ./test/stress -run Rename ./internal/fs   # these tests, whether or not they changed
//	go run ./test/stress -run Storms ./test/faults/storm -- -faults.seed 7
//
// With -exact, a test in virtual time runs on the edited runtime of package replay, with
// another seed each time. A failure then comes with a command that repeats it exactly.
//
// Every run is a process of its own, so a crash counts as one failure of one test.
// An interrupt ends the runs early, and prints what they have shown.
//
// The exit status is 0 only if every run was made and none failed.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// options are the command's flags and arguments.
type options struct {
	base     string
	pattern  string
	direct   bool
	list     bool
	exact    bool
	seed     uint64
	runs     int
	raceRuns int
	parallel int
	spinners int
	timeout  time.Duration

	packages  []string
	testFlags []string
}

func parseOptions() options {
	var o options
	cores := runtime.GOMAXPROCS(0)
	flag.StringVar(&o.base, "base", "main", "the `revision` that the change started from")
	flag.StringVar(&o.pattern, "run", "", "run the tests that match this `pattern`, as go test would, instead of the changed ones")
	flag.BoolVar(&o.direct, "direct", false, "leave out tests that changed only through a helper or a table")
	flag.BoolVar(&o.list, "list", false, "only name the tests")
	flag.BoolVar(&o.exact, "exact", false, "run tests in virtual time so that each run repeats from its seed, and not under the race detector")
	flag.Uint64Var(&o.seed, "seed", 1, "with -exact, the seed of the first run")
	// A test that fails one time in ten passes 50 runs one time in 200.
	flag.IntVar(&o.runs, "runs", 40, "runs of each test without the race detector")
	flag.IntVar(&o.raceRuns, "race-runs", 10, "runs of each test with the race detector, in the quick tier, as in CI")
	flag.IntVar(&o.parallel, "p", max(2, cores/2), "runs at a time")
	flag.IntVar(&o.spinners, "spinners", cores/2, "threads that do nothing but keep a core busy")
	flag.DurationVar(&o.timeout, "timeout", 10*time.Minute, "the limit on one run")

	args := os.Args[1:]
	if i := slices.Index(args, "--"); i >= 0 {
		args, o.testFlags = args[:i], args[i+1:]
	}
	flag.CommandLine.Parse(args)
	o.parallel = max(1, o.parallel)
	if o.exact {
		o.raceRuns, o.spinners = 0, 0
	}
	o.packages = flag.Args()
	if len(o.packages) == 0 {
		o.packages = []string{"./..."}
	}
	return o
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := stress(ctx, parseOptions()); err != nil {
		fmt.Fprintln(os.Stderr, "stress:", err)
		os.Exit(1)
	}
}

func stress(ctx context.Context, o options) error {
	tests, err := choose(o)
	if err != nil {
		return err
	}
	if len(tests) == 0 {
		if o.pattern != "" {
			return fmt.Errorf("no test matches %q", o.pattern)
		}
		fmt.Printf("No test has changed since %s.\n", o.base)
		return nil
	}
	for _, t := range tests {
		fmt.Println(t)
	}
	if o.list {
		return nil
	}

	tallies, err := runAll(ctx, o, tests, os.Stdout)
	if err != nil {
		return err
	}
	fmt.Println()
	printTallies(os.Stdout, tallies)
	if slices.ContainsFunc(tallies, (*tally).hasFailed) {
		return errors.New("some tests failed")
	}
	if ctx.Err() != nil {
		return errors.New("interrupted before all runs were made")
	}
	return nil
}

// choose returns the tests that the options ask for.
func choose(o options) ([]test, error) {
	packages, err := listPackages(o.packages)
	if err != nil {
		return nil, err
	}
	topLevel, subtests := splitPattern(o.pattern)
	wanted, err := regexp.Compile(topLevel)
	if err != nil {
		return nil, fmt.Errorf("-run: %w", err)
	}

	var tests []test
	for _, p := range packages {
		now, err := p.currentSource()
		if err != nil {
			return nil, err
		}
		names := now.tests()
		if o.pattern == "" {
			before, err := p.sourceAt(o.base)
			if err != nil {
				return nil, err
			}
			names = changedTests(before, now, o.direct)
		}
		for _, name := range names {
			if wanted.MatchString(name) {
				tests = append(tests, test{p, name, subtests})
			}
		}
	}
	return tests, nil
}
