package csi

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// optionsAttribute says which options a staged mount has, since the kernel knows only its own. It is on the
// directory above the mount, and so outlasts the driver. It names the mount by its device, since its id differs
// in each of the driver's containers. Devices are used again, so it is removed before each new mount.
// Without it no pod shares the mount, which is safe.
const optionsAttribute = "trusted.shoal.options"

func optionsNote(device uint64, options []string) string {
	return fmt.Sprintf("%d %q", device, options)
}

// notingOptions calls start, which mounts here, and records the options of that mount.
func (p *mountPoint) notingOptions(options []string, start func() error) error {
	above := int(p.lock.Fd())
	_ = unix.Fremovexattr(above, optionsAttribute) // Mostly there is none.
	if err := start(); err != nil {
		return err
	}
	found, err := mountedAt(p.dir)
	if err != nil {
		return err
	}
	if err := unix.Fsetxattr(above, optionsAttribute, []byte(optionsNote(found.device, options)), 0); err != nil {
		slog.Warn("cannot record a mount's options, so each of its pods gets a mount of its own", "dir", p.dir, "error", err)
	}
	return nil
}

// A stagedMount is held by a descriptor. Were the volume unstaged meanwhile, its path would lead to the machine's own disk.
type stagedMount struct {
	top    int
	device uint64
	note   string
}

func openStaged(dir string) (*stagedMount, error) {
	top, err := unix.Open(dir, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	found, err := mountedIn(top, "")
	if err != nil {
		unix.Close(top)
		return nil, err
	}
	s := &stagedMount{top: top, device: found.device}
	note := make([]byte, os.Getpagesize())
	if n, err := unix.Getxattr(filepath.Dir(filepath.Clean(dir)), optionsAttribute, note); err == nil {
		s.note = string(note[:n])
	}
	return s, nil
}

func (s *stagedMount) close() { unix.Close(s.top) }

func (s *stagedMount) hasOptions(options []string) bool {
	return s.note == optionsNote(s.device, options)
}

func (s *stagedMount) isStillAt(dir string) bool {
	found, err := mountedAt(dir)
	return err == nil && found.device == s.device
}
