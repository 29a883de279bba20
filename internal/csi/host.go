package csi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"shoal/internal/mount"
	"shoal/internal/mount/background"
)

// ownProgram leads to this program even from a mount namespace that lacks its file.
const ownProgram = "/proc/self/exe"

// A Host says where the processes of mounts run. With the zero Host, they run beside the driver.
//
// When a container ends, all in its cgroup are killed, and its files are deleted. A mount cannot be handed
// to another process, since it has its programs' open files, locks and unsent bytes. So a driver in a
// container starts each as a process of the machine, with nothing of the container's but the program itself.
type Host struct {
	// Namespaces is a directory such as /proc/1/ns. Mounts run in the mount and cgroup namespaces there.
	Namespaces string
	// Cgroup is a directory of cgroup v2, as those namespaces have it. It is made if it is missing.
	Cgroup string
}

// Check fails unless this program can be started on the host.
func (h Host) Check() error {
	if h == (Host{}) {
		return nil
	}
	return h.run([]string{"version"}, (*exec.Cmd).Run)
}

func (h Host) startMount(ctx context.Context, source mount.Source, p *mountPoint, options []string) error {
	slog.Info("mounting", "source", source, "dir", p.dir)
	args := []string{"mount", source.String(), p.dir, "--options=" + strings.Join(options, ",")}
	return h.run(args, func(cmd *exec.Cmd) error {
		cmd.ExtraFiles = []*os.File{p.lock}
		// A mount gives up by itself. If it were told to stop, it might unmount after a repeated call had succeeded.
		return background.Start(context.WithoutCancel(ctx), cmd)
	})
}

// run gives start a command for this program, on a thread whose children are the host's.
func (h Host) run(args []string, start func(*exec.Cmd) error) error {
	outcome := make(chan error)
	go func() {
		runtime.LockOSThread() // It stays locked, so the thread ends with this goroutine.
		if unix.Gettid() == unix.Getpid() {
			// The first thread cannot end, and /proc/self shows its namespaces. Held here, it is not chosen again.
			defer runtime.UnlockOSThread()
			outcome <- h.run(args, start)
			return
		}
		outcome <- h.runOnThisThread(args, start)
	}()
	return <-outcome
}

func (h Host) runOnThisThread(args []string, start func(*exec.Cmd) error) error {
	if h.Namespaces != "" {
		if err := h.enterNamespaces(); err != nil {
			return fmt.Errorf("enter the namespaces at %s, which needs a privileged container with hostPID: %w", h.Namespaces, err)
		}
	}
	cmd := exec.Command(ownProgram, args...)
	if h.Cgroup != "" {
		cgroup, err := h.openCgroup()
		if err != nil {
			return err
		}
		defer cgroup.Close()
		cmd.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(cgroup.Fd())}
	}
	return start(cmd)
}

func (h Host) enterNamespaces() error {
	if err := unix.Unshare(unix.CLONE_FS); err != nil { // The other threads keep their root directory.
		return err
	}
	for _, kind := range []string{"cgroup", "mnt"} { // The last changes what paths mean.
		namespace, err := os.Open(filepath.Join(h.Namespaces, kind))
		if err != nil {
			return err
		}
		defer namespace.Close()
		if err := unix.Setns(int(namespace.Fd()), 0); err != nil {
			return err
		}
	}
	return nil
}

// openCgroup makes it each time, since systemd may remove one that is empty.
func (h Host) openCgroup() (*os.File, error) {
	var above unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(h.Cgroup), &above); err != nil || above.Type != unix.CGROUP2_SUPER_MAGIC {
		return nil, fmt.Errorf("%s is no directory of cgroup v2, which mounts need to outlive the driver's container", filepath.Dir(h.Cgroup))
	}
	if err := os.Mkdir(h.Cgroup, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return os.Open(h.Cgroup)
}
