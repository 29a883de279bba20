// Audit starts clusters of Shoal, loads them while their nodes fail, records what the clients
// send and get back, and checks that against the promises in PROMISES.md. It imports nothing from Shoal.
package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A part runs on a cluster of its own, in a process and namespaces of its own.
type part struct {
	name, about string
	run         func(*run)
}

// limit is how long a part may take. Two of them wait for the clock.
func (p part) limit() time.Duration {
	if p.name == "restack" || p.name == machinesPart {
		return 18 * time.Minute
	}
	return 8 * time.Minute
}

// Exit statuses.
const (
	allHeld = iota
	broken
	troubled
	brokenAsDocumented
)

func main() {
	args := os.Args[1:]
	switch {
	case len(args) == 5 && args[0] == "-part":
		seed, _ := strconv.ParseUint(args[2], 10, 64)
		runPart(findPart(args[1]), seed, args[3], args[4])
	case len(args) == 4 && args[0] == "-machines":
		seed, _ := strconv.ParseUint(args[1], 10, 64)
		runPart(onMachines, seed, args[2], args[3])
		s := newSummary()
		s.add(filepath.Join(args[3], onMachines.name+".jsonl.gz"))
		os.Exit(s.print())
	case len(args) == 1 && args[0] == "-syscalls":
		serveSyscalls()
	case len(args) == 1 && args[0] == "-disks":
		serveDisks()
	case len(args) == 1 && args[0] == "list":
		for _, p := range parts {
			fmt.Printf("%-10s %s\n", p.name, p.about)
		}
	case len(args) > 1 && args[0] == "check":
		s := newSummary()
		for _, file := range args[1:] {
			s.add(file)
		}
		os.Exit(s.print())
	default:
		os.Exit(audit(args))
	}
}

func findPart(name string) part {
	i := slices.IndexFunc(parts, func(p part) bool { return p.name == name })
	if i < 0 {
		fatal(fmt.Errorf("there is no part %q; try `run list`", name))
	}
	return parts[i]
}

func fatal(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(troubled)
	}
}

func audit(args []string) int {
	seed := uint64(time.Now().Unix() % 1_000_000)
	if len(args) > 0 {
		if n, err := strconv.ParseUint(args[0], 10, 64); err == nil {
			seed, args = n, args[1:]
		}
	}
	chosen := parts
	if len(args) > 0 {
		chosen = nil
		for _, name := range args {
			chosen = append(chosen, findPart(name))
		}
	}
	if os.Geteuid() != 0 {
		fatal(fmt.Errorf("it needs root, for network namespaces and mounts"))
	}
	out := os.Getenv("AUDIT_OUT")
	if out == "" {
		var err error
		out, err = os.MkdirTemp("", "audit-")
		fatal(err)
	}
	fatal(os.MkdirAll(out, 0o755))
	jobs, _ := strconv.Atoi(os.Getenv("AUDIT_JOBS"))
	jobs = cmp.Or(jobs, min(max(runtime.NumCPU()/2, 1), 3))
	fmt.Printf("Seed %d, %d parts at a time. Records and logs go to %s\n", seed, jobs, out)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	s, turns := newSummary(), make(chan bool, jobs)
	var wg sync.WaitGroup
	for _, p := range chosen {
		if turns <- true; ctx.Err() != nil {
			break
		}
		wg.Go(func() {
			file := filepath.Join(out, p.name+".jsonl.gz")
			os.Remove(file)
			if err := spawn(ctx, p, seed, out); err != nil {
				fmt.Printf("%s: %v\n", p.name, err)
			}
			<-turns
			s.add(file)
		})
	}
	wg.Wait()
	return s.print()
}

// spawn runs a part as the first process of new namespaces. So when it ends, however
// it does, the kernel takes away its nodes, mounts, drives and network.
func spawn(ctx context.Context, p part, seed uint64, out string) error {
	runtime.LockOSThread() // Pdeathsig follows the thread
	defer runtime.UnlockOSThread()
	ctx, cancel := context.WithTimeout(ctx, p.limit()+30*time.Second)
	defer cancel()
	dir, err := os.MkdirTemp("", "audit-cluster-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, "-part", p.name, fmt.Sprint(seed), dir, out)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWNET | syscall.CLONE_NEWPID,
		Unshareflags: syscall.CLONE_NEWNS,
		Pdeathsig:    syscall.SIGKILL,
		Setsid:       true, // or the kernel would hang up on frozen nodes when the shell exits
	}
	return cmd.Run()
}

// promiseTexts reads the rows of PROMISES.md, by number.
func promiseTexts(home string) map[string]string {
	text, _ := os.ReadFile(filepath.Join(home, "PROMISES.md"))
	texts := map[string]string{}
	for _, m := range regexp.MustCompile(`(?m)^\| ([PX]\d+) \| ([^|]*) \|`).FindAllStringSubmatch(string(text), -1) {
		texts[m[1]] = m[2]
	}
	return texts
}

type summary struct {
	sync.Mutex
	texts           map[string]string
	ops, unanswered int
	faults          map[string]int
	tested          map[string][]string // by promise: the parts
	broken          map[string][]string // by promise: the parts, and their exceptions
	unexcused       bool
	troubles        []string
}

func newSummary() *summary {
	return &summary{texts: promiseTexts(os.Getenv("AUDIT_HOME")), faults: map[string]int{},
		tested: map[string][]string{}, broken: map[string][]string{}}
}

func addOnce(m map[string][]string, key, value string) {
	if !slices.Contains(m[key], value) {
		m[key] = append(m[key], value)
	}
}

// add checks one saved record, and prints its breaches.
func (s *summary) add(file string) {
	r, err := loadRecord(file)
	if err != nil {
		r = &Record{Part: filepath.Base(file), Trouble: []string{"no record: " + err.Error()}}
	}
	findings := check(r)
	s.Lock()
	defer s.Unlock()
	fmt.Printf("\n== %s: %d operations, %d faults, %.0f s\n", r.Part, len(r.Ops), len(r.Faults), r.Took.Seconds())
	s.ops += len(r.Ops)
	for _, op := range r.Ops {
		if op.Outcome == unknown {
			s.unanswered++
		}
	}
	for _, f := range r.Faults {
		s.faults[f.Kind]++
	}
	for _, note := range r.Notes {
		fmt.Println("   note:", note)
	}
	for _, trouble := range r.Trouble {
		fmt.Println("   TROUBLE:", trouble)
		addTo := r.Part + ": " + strings.SplitN(trouble, "\n", 2)[0]
		s.troubles = append(s.troubles, addTo)
	}
	shown, most := map[string]int{}, 3
	if os.Getenv("AUDIT_ALL") != "" {
		most = len(findings)
	}
	for _, f := range findings {
		for _, p := range strings.Fields(f.Promise) {
			if addOnce(s.tested, p, r.Part); !f.Held {
				addOnce(s.broken, p, strings.TrimSuffix(r.Part+"/"+f.Exception, "/"))
			}
		}
		if f.Held {
			continue
		}
		s.unexcused = s.unexcused || f.Exception == ""
		kind := f.Promise
		if f.Exception != "" {
			kind += " (admitted as " + f.Exception + ")"
		}
		if shown[kind]++; shown[kind] > most {
			continue
		}
		fmt.Printf("   BROKEN %s: %s\n", kind, f.Text)
		for _, id := range f.Ops {
			fmt.Println("      ", r.Ops[id])
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(shown)) {
		if shown[kind] > most {
			fmt.Printf("   ...and %d more of %s; AUDIT_ALL=1 shows them\n", shown[kind]-most, kind)
		}
	}
}

func byNumber(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

func (s *summary) print() int {
	fmt.Printf("\n== In all: %d operations, of which %d have an unknown outcome\n", s.ops, s.unanswered)
	for _, kind := range slices.Sorted(maps.Keys(s.faults)) {
		fmt.Printf("   %4d  %s\n", s.faults[kind], kind)
	}
	var untested []string
	for _, p := range slices.SortedFunc(maps.Keys(s.texts), byNumber) {
		if p[0] == 'P' && s.tested[p] == nil {
			untested = append(untested, p)
		}
		if os.Getenv("AUDIT_COVERAGE") != "" && s.tested[p] != nil {
			fmt.Printf("   %s was checked by %s\n", p, strings.Join(s.tested[p], " "))
		}
	}
	fmt.Printf("Promises: %d listed, %d checked, %d broken, %d not checked", len(s.tested)+len(untested), len(s.tested), len(s.broken), len(untested))
	if len(untested) < 30 {
		fmt.Printf(" (%s)", strings.Join(untested, " "))
	}
	fmt.Println()
	for _, p := range slices.SortedFunc(maps.Keys(s.broken), byNumber) {
		fmt.Printf("BROKEN %s: %s\n       in %s\n", p, s.texts[p], strings.Join(s.broken[p], ", "))
	}
	for _, trouble := range s.troubles {
		fmt.Println("TROUBLE", trouble)
	}
	switch {
	case s.unexcused:
		return broken
	case len(s.troubles) > 0:
		return troubled
	case len(s.broken) > 0:
		return brokenAsDocumented
	}
	return allHeld
}
