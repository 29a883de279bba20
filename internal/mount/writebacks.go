package mount

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Sync has the kernel wait for a file's write-backs. It is for Options.SyncCommand.
func Sync(path string) error {
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	return unix.Fsync(file)
}

// SyncByID is Sync for a file that the kernel knows by an id, on the mount at dir. It changes the working directory,
// and needs CAP_DAC_READ_SEARCH.
func SyncByID(dir string, id uint64) error {
	file, err := openByID(dir, id, unix.O_RDONLY)
	if errors.Is(err, unix.ESTALE) {
		return nil // The kernel has forgotten the file, or it has been removed.
	}
	if err != nil {
		return err
	}
	defer unix.Close(file)
	return unix.Fsync(file)
}

func openByID(dir string, id uint64, flags int) (int, error) {
	// A handle of FUSE has three words: the id's upper half, its lower half, and a generation, which we leave 0.
	const handleType = 0x81
	var handle []byte
	for _, word := range []uint32{uint32(id >> 32), uint32(id), 0} {
		handle = binary.NativeEndian.AppendUint32(handle, word)
	}
	if err := unix.Chdir(dir); err != nil {
		return 0, err
	}
	return unix.OpenByHandleAt(unix.AT_FDCWD, unix.NewFileHandle(handleType, handle), flags|unix.O_CLOEXEC)
}

// awaitWriteBacks follows dropPages or a munmap, which before Linux 6.16 do not wait for those that the kernel
// had begun by itself. No notice does, but an fsync does. The caller must not hold the file's inode lock.
func (fs *fileSystem) awaitWriteBacks(ctx context.Context, n *node, thread uint32) error {
	if !fs.mayHaveLateWriteBacks(n, nil) || len(fs.syncCommand) == 0 {
		return nil
	}
	// The caller need have no mapping now: munmap only starts the write-backs, and the mapping may be another's.
	sync := func(args ...string) error {
		return exec.CommandContext(ctx, fs.syncCommand[0], slices.Concat(fs.syncCommand[1:], args)...).Run()
	}
	path := fs.findDescriptor(n, thread)
	return inBackground(ctx, func() {
		var err error
		if path != "" {
			err = sync(path)
		}
		// A mapping needs no descriptor, and the one that was found may have been closed since.
		if (path == "" || err != nil) && hasCapability(unix.CAP_DAC_READ_SEARCH) {
			if root := fs.rootPath(); root != "" {
				err = sync(root, strconv.FormatUint(n.id(), 10))
			}
		}
		// If the file's last mapper has gone meanwhile, the kernel has waited for the write-backs itself.
		if err != nil && ctx.Err() == nil && fs.mayHaveLateWriteBacks(n, nil) {
			fs.logger.Warn("a lock is given up, although some mapped pages may not have been written", "inode", n.ino, "error", err)
		}
	})
}

// hasCapability is for one of the first 32.
func hasCapability(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<capability) != 0
}

// mayHaveLateWriteBacks leaves out those under one mapper, which may be nil. It does not ask whether pages
// have been read: before Linux 6.6 a write fills them too, and a mapping then stores into them with no READ.
func (fs *fileSystem) mayHaveLateWriteBacks(n *node, except *mapper) bool {
	isOther := func(m *mapper) bool { return m != except }
	return fs.copiesWriteBacks && n.hasPages.Load() && slices.ContainsFunc(n.mappers.current(), isOther)
}

// findDescriptor returns a path in /proc, or "" if no process that the mount may look at has the file open.
func (fs *fileSystem) findDescriptor(n *node, caller uint32) string {
	threads := []uint32{caller, n.lastWriter.Load()}
	for _, f := range fs.files.all() {
		if f.node == n && !slices.Contains(threads, f.lockable.Opener) {
			threads = append(threads, f.lockable.Opener)
		}
	}
	for _, thread := range threads {
		dir := fmt.Sprintf("/proc/%d/fd/", thread)
		descriptors, _ := os.ReadDir(dir)
		for _, d := range descriptors {
			if _, isOpen := fs.peek(n, dir+d.Name()); isOpen {
				return dir + d.Name()
			}
		}
	}
	return ""
}

// peek returns what the kernel has for a path, if that leads to n. The kernel asks no file system.
func (fs *fileSystem) peek(n *node, path string) (stat unix.Statx_t, isNode bool) {
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat)
	return stat, err == nil && stat.Ino == n.ino && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == fs.device.Load()
}

func isOwnChild(thread uint32) bool {
	return string(statusField(threadStatus(thread), "PPid")) == strconv.Itoa(os.Getpid())
}
