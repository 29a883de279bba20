package csi

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"shoal/internal/mount"
	"shoal/internal/pace"
)

const lockRetryPause = 10 * time.Millisecond

var errNotMounted = status.Error(codes.NotFound, "no volume is mounted there")

// A mountPoint is a directory at which no other call is mounting or unmounting.
//
// The lock is a flock on the directory above, which Kubernetes makes for this one alone. A mount's process
// shares it until it has mounted. So if the driver is killed meanwhile, its successor still waits for the outcome.
type mountPoint struct {
	dir  string
	lock *os.File
}

func lockMountPoint(ctx context.Context, dir string) (*mountPoint, error) {
	dir = filepath.Clean(dir)
	lock, err := os.OpenFile(filepath.Dir(dir), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	for {
		err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return &mountPoint{dir, lock}, nil
		}
		if err == unix.EWOULDBLOCK {
			err = pace.Sleep(ctx, lockRetryPause)
		}
		if err != nil {
			lock.Close()
			return nil, fmt.Errorf("wait for another call at %s: %w", dir, err)
		}
	}
}

func (p *mountPoint) unlock() { p.lock.Close() }

// makeMountPoint is lockMountPoint for a directory that may be missing. It makes no call to a mount that is there.
func makeMountPoint(ctx context.Context, dir string) (*mountPoint, error) {
	const mode = 0o750
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(dir)), mode); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, mode); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return lockMountPoint(ctx, dir)
}

// atMountPoint calls undo under the lock, unless there is nothing left to undo.
func atMountPoint(ctx context.Context, dir string, undo func(*mountPoint) error) error {
	p, err := lockMountPoint(ctx, dir)
	if err == nil {
		defer p.unlock()
		err = undo(p)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// bind attaches a staged mount here too. It is read-only from the start, if at all: a driver might be
// killed before a remount, and a remount in its container would not reach the host.
func (p *mountPoint) bind(staged *stagedMount, readOnly bool) error {
	copied, err := unix.OpenTree(staged.top, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(copied)
	if readOnly {
		if err := unix.MountSetattr(copied, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
			return fmt.Errorf("make a mount read-only, which needs Linux 5.12: %w", err)
		}
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(copied, "", unix.AT_FDCWD, p.dir, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// detach takes away any volume that is mounted here. Its process ends once nothing uses it any more.
func (p *mountPoint) detach() error {
	for {
		_, err := mountedAt(p.dir)
		if errors.Is(err, errNotMounted) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := unix.Unmount(p.dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
			return fmt.Errorf("unmount %s: %w", p.dir, err)
		}
	}
}

// remove detaches, and removes the directory if that is empty.
func (p *mountPoint) remove() error {
	if err := p.detach(); err != nil {
		return err
	}
	return os.NewSyscallError("rmdir", unix.Rmdir(p.dir))
}

// mounted describes a native mount.
type mounted struct {
	id         int    // the kernel's, in this mount namespace
	device     uint64 // the same in all namespaces, and for all its bindings
	path       string // in the cluster
	isReadOnly bool
}

// mountedAt returns the mount whose top is dir. It makes no call to it, and fails if it is not Shoal's.
func mountedAt(dir string) (mounted, error) { return mountedIn(unix.AT_FDCWD, dir) }

// mountedIn is mountedAt for a path from a descriptor.
func mountedIn(descriptor int, dir string) (mounted, error) {
	var stat unix.Statx_t
	err := unix.Statx(descriptor, dir, unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat)
	switch {
	case err == unix.ENOENT:
		return mounted{}, errNotMounted
	case err != nil:
		return mounted{}, fmt.Errorf("%s: %w", dir, err)
	case stat.Mask&unix.STATX_MNT_ID == 0:
		return mounted{}, status.Error(codes.FailedPrecondition, "the driver needs Linux 5.12 or later")
	case stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0:
		return mounted{}, errNotMounted
	}
	table, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.shoal"))
	if err != nil {
		return mounted{}, err
	}
	i := slices.IndexFunc(table, func(m *mountinfo.Info) bool { return uint64(m.ID) == stat.Mnt_id })
	if i < 0 {
		return mounted{}, status.Errorf(codes.FailedPrecondition, "what is mounted at %s is not Shoal's", dir)
	}
	source, err := mount.ParseSource(table[i].Source)
	return mounted{table[i].ID, unix.Mkdev(stat.Dev_major, stat.Dev_minor), source.Path, slices.Contains(strings.Split(table[i].Options, ","), "ro")}, err
}
