package mount

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel takes a smaller size, or other rights, only from the reply to a call of its own. So
// the mount has some process stat the file, through a descriptor of any program that has it open.
// If it may look at none, it has a process of its own open the file by its id.
//
// That process must be another. A thread of this one that was waiting for its own mount when it
// was killed would never end, and would keep every other caller waiting too.

// maxForcedStats bounds the attempts, each of which is lost if a notice falls into it.
const maxForcedStats = 4

// holdLimit bounds the wait for a process that opens a file by its id, and for its end.
const holdLimit = 10 * time.Second

// Stat has the kernel ask for a file's attributes. It is for Options.StatCommand.
func Stat(path string) error {
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
}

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

// HoldByID prints a path in /proc that leads to such a file until standard input ends. It is for Options.HoldCommand.
func HoldByID(dir string, id uint64) error {
	file, err := openByID(dir, id, unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	fmt.Printf("/proc/%d/fd/%d\n", os.Getpid(), file)
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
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

// forceStat reports whether the kernel now has the file's rights, and no more than its size.
func (fs *fileSystem) forceStat(ctx context.Context, n *node, thread uint32) bool {
	path := fs.findDescriptor(n, thread)
	if path == "" && fs.isOpenForWriting(n) {
		holding, release := context.WithCancel(ctx)
		ended := make(chan struct{})
		path = fs.holdByID(holding, n, ended)
		defer func() {
			release()
			if path != "" {
				awaitHolder(ended)
			}
		}()
	}
	if path == "" || len(fs.statCommand) == 0 || n.forcing.Acquire(ctx, 1) != nil {
		return false
	}
	defer n.forcing.Release(1)
	for attempt := 0; ; attempt++ {
		askedAt := time.Now()
		attr, err := fs.refresh(ctx, n)
		has, isOpen := fs.peek(n, path)
		if err != nil || !isOpen {
			return false
		}
		if has.Size <= attr.Size && rightsOf(attr) == (rights{uint32(has.Mode) & permissionBits, has.Uid, has.Gid}) {
			n.editKernelView(func(k *kernelView) { k.noteTaken(attr, askedAt) })
			return true
		}
		if attempt == maxForcedStats {
			return false
		}
		stat := exec.CommandContext(ctx, fs.statCommand[0], slices.Concat(fs.statCommand[1:], []string{path})...)
		_ = stat.Run() // The next look tells whether it has worked.
	}
}

func (fs *fileSystem) isOpenForWriting(n *node) bool {
	return slices.ContainsFunc(fs.files.all(), func(f *openFile) bool { return f.node == n && f.writable })
}

// holdByID returns a path in /proc that leads to n until ctx ends, or "". If there is one, ended is closed once its holder has gone.
// It does not wait long, since the way to the mount may lead through a file system that hangs.
func (fs *fileSystem) holdByID(ctx context.Context, n *node, ended chan<- struct{}) string {
	if len(fs.holdCommand) == 0 || !hasCapability(unix.CAP_DAC_READ_SEARCH) {
		return ""
	}
	found := make(chan string, 1)
	go func() { found <- fs.startHolder(ctx, n, ended) }()
	select {
	case path := <-found:
		return path
	case <-time.After(holdLimit):
	case <-ctx.Done():
	}
	return ""
}

// awaitHolder keeps the caller's next umount from failing with EBUSY: the holder's directory and file are in the mount.
func awaitHolder(ended <-chan struct{}) {
	select {
	case <-ended:
	case <-time.After(holdLimit):
	}
}

func (fs *fileSystem) startHolder(ctx context.Context, n *node, ended chan<- struct{}) (path string) {
	root := fs.rootPath()
	if root == "" {
		return ""
	}
	args := slices.Concat(fs.holdCommand[1:], []string{root, strconv.FormatUint(n.id(), 10)})
	holder := exec.CommandContext(ctx, fs.holdCommand[0], args...)
	_, inputErr := holder.StdinPipe() // which ends the holder if the mount is killed
	output, outputErr := holder.StdoutPipe()
	if inputErr != nil || outputErr != nil || holder.Start() != nil {
		return ""
	}
	go func() {
		_ = holder.Wait() // It ends by being killed.
		close(ended)
	}()
	_, _ = fmt.Fscanln(output, &path) // If the holder has failed, there is none.
	return path
}

// awaitForcedStat keeps a write from ending during a forced stat, which the kernel would then ignore.
func (n *node) awaitForcedStat(ctx context.Context) {
	if n.forcing.Acquire(ctx, 1) == nil {
		n.forcing.Release(1)
	}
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
