// Package mounttest mounts clusters for tests.
//
// A mount runs in a process of its own, and is killed at a deadline. That fails every
// call that waits for it, so a mount that hangs cannot hang its test.
package mounttest

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount"
)

// endLimit is how long a mount may take to start, or to end once it is unmounted.
const endLimit = 2 * time.Minute

// Require skips the test, with the reason, unless this process can mount.
func Require(t testing.TB) {
	t.Helper()
	if err := mayMount(); err != nil {
		t.Skipf("cannot mount here: %v", err)
	}
}

// mayMount asks the kernel, since even root may lack the right in a container.
var mayMount = sync.OnceValue(func() error {
	if err := mount.Available(); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "shoal-mount")
	if err != nil {
		return err
	}
	defer os.Remove(dir)
	// Whoever has the right is told that the options are missing.
	if err := unix.Mount("probe", dir, "fuse", 0, ""); err != unix.EINVAL {
		return os.NewSyscallError("mount", err)
	}
	return nil
})

// A Mount is a running "shoal mount".
type Mount struct {
	Dir     string
	Process *os.Process

	isKilled *atomic.Bool
}

// Kill ends the mount's process at once, which then does not fail the test.
func (m Mount) Kill() {
	m.isKilled.Store(true)
	m.Process.Kill()
}

// Start mounts a source until the test ends. It asks for write-behind, which has more ways to
// go wrong, unless the flags say otherwise.
func Start(t testing.TB, binary, source string, flags ...string) Mount {
	t.Helper()
	Require(t)
	return StartAt(t, binary, source, Dir(t), flags...)
}

// StartAt is Start at a directory that the caller has made. It is removed when the test ends.
func StartAt(t testing.TB, binary, source, dir string, flags ...string) Mount {
	t.Helper()
	cmd := exec.Command(binary, append([]string{"mount", "--foreground", "--write-behind", "--wait", endLimit.String(), source, dir}, flags...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	stderr, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(2*endLimit, func() { cmd.Process.Kill() }).Stop()
	deadline := time.AfterFunc(timeLeft(t), func() { cmd.Process.Kill() })

	var log strings.Builder
	var isKilled atomic.Bool
	mounted, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for lines := bufio.NewScanner(stderr); lines.Scan(); {
			log.WriteString(lines.Text() + "\n")
			if strings.Contains(lines.Text(), "msg=mounted") {
				close(mounted)
			}
		}
	}()
	t.Cleanup(func() {
		deadline.Reset(endLimit)
		defer deadline.Stop()
		cmd.Process.Signal(syscall.SIGCONT)
		Unmount(dir)
		<-ended
		if err := cmd.Wait(); err != nil && !isKilled.Load() {
			t.Errorf("the mount ended badly: %v", err)
		}
		if t.Failed() {
			t.Logf("the log of the mount at %s:\n%s", dir, &log)
		}
	})
	select {
	case <-mounted:
	case <-ended:
		t.FailNow()
	}
	return Mount{Dir: dir, Process: cmd.Process, isKilled: &isKilled}
}

// Dir returns a mount point that any user can reach. It is unmounted and removed
// when the test ends, and nothing is ever deleted through it.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "shoal-mount")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { Unmount(dir) })
	return dir
}

// Unmount ends any mount at dir, and removes dir. A mount namespace that some other
// program has made meanwhile has a copy of the mount, which only the removal ends.
func Unmount(dir string) {
	unix.Unmount(dir, unix.MNT_DETACH)
	unix.Rmdir(dir)
}

// timeLeft ends a little before the test binary's own deadline, at which it would
// exit without unmounting.
func timeLeft(t testing.TB) time.Duration {
	const margin, unlimited = 15 * time.Second, 24 * time.Hour
	if test, isTest := t.(*testing.T); isTest {
		if deadline, has := test.Deadline(); has {
			return time.Until(deadline) - margin
		}
	}
	return unlimited
}
