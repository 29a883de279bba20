package local

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"shoal/internal/clusterfile"
	"shoal/internal/pace"
)

// stopTimeout is how long a node may take to drain before it is killed.
const stopTimeout = 15 * time.Second

// freezeTimeout ends the wait for a node to stop, in case another caller has thawed it.
const freezeTimeout = 2 * time.Second

// A Node is one process of the cluster. Its methods may be called concurrently.
type Node struct {
	Name string
	Log  string // the path of its log

	process *clusterfile.Process
	options *Options
	// ready returns nil once the node does its job.
	ready func(context.Context) error

	mu  sync.Mutex
	run *run // the latest; nil before the first
}

// A run is one life of a node.
type run struct {
	cmd      *exec.Cmd
	exited   chan struct{}
	expected bool // the end was asked for; guarded by Node.mu
}

// Start runs the node's argv, and waits until it does its job.
func (n *Node) Start(ctx context.Context) error {
	if err := n.Launch(); err != nil {
		return err
	}
	return n.Await(ctx)
}

// Launch runs the node's argv, without waiting.
func (n *Node) Launch() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.run.alive() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(n.process.Argv[0], n.process.Argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	if n.options.DieWithParent {
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.run = &run{cmd: cmd, exited: make(chan struct{})}
	go n.reap(n.run)
	return nil
}

func (n *Node) reap(r *run) {
	r.cmd.Wait()
	n.mu.Lock()
	expected := r.expected
	n.mu.Unlock()
	if !expected && n.options.OnDeath != nil {
		n.options.OnDeath(n, r.cmd.ProcessState)
	}
	close(r.exited)
}

// Await waits until a launched node does its job, and fails if it dies first.
func (n *Node) Await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for r := n.latest(); ; {
		err := n.ready(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-r.exited:
			return fmt.Errorf("%s did not start (%v): %s", n.Name, r.cmd.ProcessState, n.lastWords())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %v; see %s", n.Name, err, n.Log)
		case <-time.After(pollInterval):
		}
	}
}

// lastWords returns the error that the node ended with, or where to look for it.
func (n *Node) lastWords() string {
	log, _ := os.ReadFile(n.Log)
	log = bytes.TrimSpace(log)
	if words, ok := bytes.CutPrefix(log[bytes.LastIndexByte(log, '\n')+1:], []byte("shoal: ")); ok {
		return string(words)
	}
	return "see " + n.Log
}

// PID identifies the node's latest process.
func (n *Node) PID() int { return n.latest().cmd.Process.Pid }

// Running reports whether the node has a process, frozen or not.
func (n *Node) Running() bool { return n.latest().alive() }

// Freeze stops the node wherever it is, with its sockets open.
func (n *Node) Freeze() { Freeze(n) }

// Freeze stops nodes together, and waits until they have stopped. A signal goes to one
// thread, which then stops the others. While that one waits for a core, they can serve
// a request that was sent after the signal.
func Freeze(nodes ...*Node) {
	for _, n := range nodes {
		n.latest().signal(syscall.SIGSTOP)
	}
	deadline := time.Now().Add(freezeTimeout)
	for _, n := range nodes {
		r := n.latest()
		for r.alive() && !r.hasStoppedThread() && time.Now().Before(deadline) {
			time.Sleep(100 * time.Microsecond)
		}
	}
}

// Thaw lets a frozen node go on.
func (n *Node) Thaw() { n.latest().signal(syscall.SIGCONT) }

// Stutter freezes and thaws the node in turn, until ctx ends. It leaves the node running.
func (n *Node) Stutter(ctx context.Context, stopped, running time.Duration) {
	for ctx.Err() == nil {
		n.Freeze()
		_ = pace.Sleep(ctx, stopped)
		n.Thaw()
		_ = pace.Sleep(ctx, running)
	}
}

// Kill ends the node at once, and waits until it is gone.
func (n *Node) Kill() { n.end(syscall.SIGKILL) }

// Stop lets the node drain, and waits until it is gone.
func (n *Node) Stop() { n.end(syscall.SIGTERM) }

func (n *Node) end(signal syscall.Signal) {
	n.mu.Lock()
	r := n.run
	if r != nil {
		r.expected = true
	}
	n.mu.Unlock()
	if r == nil {
		return
	}
	r.signal(signal)
	r.signal(syscall.SIGCONT)
	select {
	case <-r.exited:
	case <-time.After(stopTimeout):
		r.signal(syscall.SIGKILL)
		<-r.exited
		if signal != syscall.SIGKILL && n.options.OnHang != nil {
			n.options.OnHang(n)
		}
	}
}

func (n *Node) latest() *run {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.run
}

func (r *run) signal(s syscall.Signal) { r.cmd.Process.Signal(s) } // fails only if it has exited

// hasStoppedThread reports whether a stop has begun. The first thread to stop has
// interrupted all the others.
func (r *run) hasStoppedThread() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", r.cmd.Process.Pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path) // The thread may have exited.
		return bytes.Contains(status, []byte("State:\tT"))
	})
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}
