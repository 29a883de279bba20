package enclosure

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric/socket"
)

// A directory is all that a drive sees of its host. Tests put a disk that loses
// power in its place.
type directory interface {
	// List describes the files. A description changes whenever its file does.
	List() (map[string]string, error)
	Open(name string, create bool) (file, error)
	Remove(name string) error
	// Sync makes creations and removals durable.
	Sync() error
	// Room identifies the file system, and says how many bytes it has left.
	Room() (fileSystem uint64, free int64, err error)
	Close() error
}

// A file's changes are durable only after Sync.
type file interface {
	io.ReaderAt
	io.WriterAt
	// ReadCached is ReadAt, but returns errCold rather than wait for the disk.
	ReadCached(p []byte, offset int64) error
	// Cached reports whether the range could just now be read without the disk.
	Cached(offset int64, length int) bool
	// Lend returns header and the range, without copying it. It may decline.
	Lend(header []byte, offset int64, length int) (socket.Pages, error)
	// ReadDirect and WriteDirect pass the page cache. Memory, offset and length
	// are aligned.
	ReadDirect(p []byte, offset int64) error
	WriteDirect(p []byte, offset int64) error
	// ReadAllDirect does up to maxBatch reads at once. It may leave any of them undone.
	ReadAllDirect([]directRead)
	// Allocate makes sure that writes to the range will find space.
	Allocate(offset, length int64) error
	// Punch zeroes the range and frees its space.
	Punch(offset, length int64) error
	Truncate(size int64) error
	Sync() error
	// DropCache forgets clean pages, which after a failed Sync include lost ones.
	DropCache() error
	// Size returns errReplaced if the file's name no longer leads to it.
	Size() (int64, error)
	// Modified and SetModified get and set the time of the last write.
	Modified() (time.Time, error)
	SetModified(time.Time) error
	// Born returns when the file was made, in Unix nanoseconds, or 0 if that is not reliably known.
	Born() (uint64, error)
	// Taken returns how much of the file system the file holds.
	Taken() (int64, error)
	// Watch calls alarm, which must not wait, if anybody else writes to the file.
	// Truncate counts as that.
	Watch(alarm func()) error
	Close() error
}

var (
	errCold     = errors.New("not in the page cache")
	errReplaced = errors.New("was removed or replaced")
)

func isNoSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// lockPatience lets a process that was just killed finish dying.
const lockPatience = 2 * time.Second

type hostDirectory struct{ *os.File }

const errInUse = refusal("is in use by an enclosure: stop that one, or name another directory")

var errMissing = errors.New("does not exist: mount its device, or for a blank drive make the directory or give --create")

// openHostDirectory locks path until Close.
func (o Options) openHostDirectory(path string) (directory, error) {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) && !o.Create {
		return nil, fmt.Errorf("%s %w", path, errMissing)
	}
	if err := makeDurably(path); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for start := time.Now(); ; time.Sleep(lockPatience / 100) {
		ifLocked := whyLocked(dir) // Afterwards, the lock and its mark might just have gone.
		err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return hostDirectory{dir}, nil
		}
		if err == unix.EWOULDBLOCK {
			if time.Since(start) < lockPatience {
				continue
			}
			err = ifLocked
		}
		dir.Close()
		return nil, err
	}
}

// makeDurably is os.MkdirAll, with each name synced up to the root of its file
// system. Even those that were there: their maker may have been a shell, or killed.
func makeDurably(path string) error {
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return refusal("is not a directory: name an empty directory for each drive")
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for ; ; path += "/.." {
		var child, parent unix.Stat_t
		err := errors.Join(unix.Stat(path, &child), unix.Stat(path+"/..", &parent))
		if err == nil && (parent.Dev != child.Dev || parent.Ino == child.Ino) {
			return nil
		}
		if err == nil {
			err = syncDirectory(path + "/..")
		}
		if errors.Is(err, os.ErrPermission) {
			return nil // so this user did not make it
		} else if err != nil {
			return err
		}
	}
}

func syncDirectory(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

func (d hostDirectory) List() (map[string]string, error) {
	entries, err := os.ReadDir(d.Name())
	files := make(map[string]string)
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			files[e.Name()] = fmt.Sprint(info.Size(), info.ModTime())
		}
	}
	return files, err
}

// bootID tells this kernel's device numbers from those of other machines. If it
// cannot be read, their file systems may be taken for one, which only understates
// the room that they have.
var bootID = sync.OnceValue(func() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return id
})

func (d hostDirectory) Room() (fileSystem uint64, free int64, err error) {
	var dir unix.Stat_t
	var disk unix.Statfs_t
	fd := int(d.Fd())
	if err := errors.Join(unix.Fstat(fd, &dir), unix.Fstatfs(fd, &disk)); err != nil {
		return 0, 0, err
	}
	if disk.Blocks == 0 {
		return 0, 0, errors.New("the file system does not tell its size")
	}
	hash := fnv.New64a()
	hash.Write(bootID())
	hash.Write(le.AppendUint64(nil, uint64(dir.Dev)))
	return max(hash.Sum64(), 1), int64(disk.Bavail) * int64(disk.Bsize), nil
}

func (d hostDirectory) Remove(name string) error { return os.Remove(filepath.Join(d.Name(), name)) }

func (d hostDirectory) Open(name string, create bool) (file, error) {
	path := filepath.Join(d.Name(), name)
	if create {
		created, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		created.Close()
	}
	f := &hostFile{path: path}
	var alias string
	if alias, f.unwatchable = makeAlias(path); f.unwatchable == nil {
		defer os.Remove(alias)
		path = alias
	}
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, f.wrap("open", err)
	}
	f.File, f.fd = os.NewFile(uintptr(fd), f.path), fd
	f.direct = f.File
	if fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_DIRECT, 0); err == nil {
		f.direct = os.NewFile(uintptr(fd), f.path)
	}
	// Callers ask for exactly what they need; reading ahead would waste the disk.
	unix.Fadvise(f.fd, 0, 0, unix.FADV_RANDOM)
	_, err = unix.Preadv2(f.fd, [][]byte{{0}}, 0, unix.RWF_NOWAIT)
	f.canPeek = err == nil || err == unix.EAGAIN
	var fileSystem unix.Statfs_t
	f.isOverlaid = unix.Fstatfs(f.fd, &fileSystem) == nil && fileSystem.Type == unix.OVERLAYFS_SUPER_MAGIC
	if err := unix.Statx(f.fd, "", unix.AT_EMPTY_PATH, unix.STATX_INO, &f.identity); err != nil {
		f.Close()
		return nil, f.wrap("statx", err)
	}
	return f, nil
}

type hostFile struct {
	*os.File
	path       string
	fd         int
	direct     *os.File // File itself where the file system has no O_DIRECT
	canPeek    bool     // RWF_NOWAIT works; not on tmpfs, which never waits anyway
	isOverlaid bool     // its pages are another file's, so cachestat finds none
	identity   unix.Statx_t
	aio        aioContext

	unwatchable  error // why it was not opened by an alias: see tamper.go
	stopWatching func()

	mapOnce sync.Once
	mapping []byte // never touched, so never faults; only mincore looks at it
}

func (f *hostFile) wrap(op string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: op, Path: f.path, Err: err}
}

func (f *hostFile) ReadCached(p []byte, offset int64) error {
	if !f.canPeek {
		_, err := f.ReadAt(p, offset)
		return err
	}
	// Whatever went wrong, a read that waits will either cure it or name it.
	if n, _ := unix.Preadv2(f.fd, [][]byte{p}, offset, unix.RWF_NOWAIT); n != len(p) {
		return errCold
	}
	return nil
}

func (f *hostFile) Cached(offset int64, length int) bool {
	page := int64(os.Getpagesize())
	start, end := offset/page*page, offset+int64(length)
	pages := (end - start + page - 1) / page
	var found unix.Cachestat_t
	asked := unix.CachestatRange{Off: uint64(start), Len: uint64(end - start)}
	if f.isOverlaid || unix.Cachestat(uint(f.fd), &asked, &found, 0) != nil {
		return f.isResident(start, end, pages)
	}
	return int64(found.Cache) == pages
}

// isResident is for overlayfs, and for Linux before 6.5. It is slower, and a process can map only a few large drives.
func (f *hostFile) isResident(start, end, pages int64) bool {
	f.mapOnce.Do(func() {
		if size, err := f.Size(); err == nil {
			f.mapping, _ = unix.Mmap(f.fd, 0, int(size), unix.PROT_NONE, unix.MAP_SHARED)
		}
	})
	if end > int64(len(f.mapping)) {
		return false
	}
	present := make([]byte, pages)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&f.mapping[start])), uintptr(end-start), uintptr(unsafe.Pointer(&present[0])))
	return errno == 0 && !slices.ContainsFunc(present, func(b byte) bool { return b&1 == 0 })
}

func (f *hostFile) Lend(header []byte, offset int64, length int) (socket.Pages, error) {
	if f.direct == f.File {
		return socket.Pages{}, errors.ErrUnsupported // writes would change lent pages
	}
	return socket.PagesOf(header, f.fd, offset, length)
}

func (f *hostFile) ReadDirect(p []byte, offset int64) error {
	_, err := f.direct.ReadAt(p, offset)
	return err
}

func (f *hostFile) WriteDirect(p []byte, offset int64) error {
	_, err := f.direct.WriteAt(p, offset)
	return err
}

// uninterrupted repeats a system call that a signal cut short.
func uninterrupted(call func() error) error {
	for {
		if err := call(); err != unix.EINTR {
			return err
		}
	}
}

func (f *hostFile) fallocate(mode uint32, offset, length int64) error {
	return f.wrap("fallocate", uninterrupted(func() error { return unix.Fallocate(f.fd, mode, offset, length) }))
}

func (f *hostFile) Allocate(offset, length int64) error {
	switch err := f.fallocate(0, offset, length); {
	case errors.Is(err, errors.ErrUnsupported):
		return nil // such a file system can promise nothing
	case isNoSpace(err) && f.ownsBlocks(offset, length):
		return nil // XFS wants room for the whole range, even if the file has it already
	default:
		return err
	}
}

// An extentQuery is Linux's struct fiemap, with room for one struct fiemap_extent.
type extentQuery struct {
	start, length           uint64
	flags, found, wanted, _ uint32
	first                   struct {
		start, physical, length uint64
		_                       [2]uint64
		flags                   uint32
		_                       [3]uint32
	}
}

// ownsBlocks reports whether the whole range has blocks, and shares none with a snapshot.
func (f *hostFile) ownsBlocks(offset, length int64) bool {
	const fiemap, shared = 0xc020660b, 0x2000 // FS_IOC_FIEMAP and FIEMAP_EXTENT_SHARED
	for at, end := uint64(offset), uint64(offset+length); at < end; {
		q := extentQuery{start: at, length: end - at, wanted: 1}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.fd), fiemap, uintptr(unsafe.Pointer(&q)))
		if errno != 0 || q.found == 0 || q.first.start > at || q.first.flags&shared != 0 {
			return false
		}
		at = q.first.start + q.first.length
	}
	return true
}

func (f *hostFile) Punch(offset, length int64) error {
	return f.fallocate(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f *hostFile) Sync() error {
	return f.wrap("fdatasync", uninterrupted(func() error { return unix.Fdatasync(f.fd) }))
}

func (f *hostFile) DropCache() error {
	return f.wrap("fadvise", unix.Fadvise(f.fd, 0, 0, unix.FADV_DONTNEED))
}

func (f *hostFile) Size() (int64, error) {
	// Asking for times too would make the next write dirty the inode.
	var now unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, f.Name(), 0, unix.STATX_INO|unix.STATX_SIZE, &now)
	was := &f.identity
	if err == unix.ENOENT || err == nil && (now.Ino != was.Ino || now.Dev_major != was.Dev_major || now.Dev_minor != was.Dev_minor) {
		err = errReplaced
	}
	return int64(now.Size), f.wrap("check", err)
}

func (f *hostFile) Taken() (int64, error) {
	var now unix.Statx_t
	err := unix.Statx(f.fd, "", unix.AT_EMPTY_PATH, unix.STATX_BLOCKS, &now)
	return int64(now.Blocks) * sectorSize, f.wrap("statx", err)
}

func (f *hostFile) Close() error {
	f.aio.close()
	if f.stopWatching != nil {
		f.stopWatching()
	}
	if f.mapping != nil {
		unix.Munmap(f.mapping)
	}
	if f.direct != f.File {
		f.direct.Close()
	}
	return f.File.Close()
}

func (f *hostFile) Modified() (time.Time, error) {
	info, err := f.Stat()
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

func (f *hostFile) SetModified(t time.Time) error {
	at := unix.NsecToTimeval(t.UnixNano())
	return f.wrap("set the times of", unix.Futimes(f.fd, []unix.Timeval{at, at}))
}

const zfsSuperMagic = 0x2fc12fc1

// keepsBirths lists the file systems that store a time of birth exactly. Others may round it, or
// make one up at each mount, and a drive would then look like a copy of itself.
var keepsBirths = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsSuperMagic, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
}

func (f *hostFile) Born() (uint64, error) {
	var fileSystem unix.Statfs_t
	var stat unix.Statx_t
	if err := errors.Join(unix.Fstatfs(f.fd, &fileSystem), unix.Statx(f.fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat)); err != nil {
		return 0, f.wrap("stat", err)
	}
	if stat.Mask&unix.STATX_BTIME == 0 || !slices.Contains(keepsBirths, uint32(fileSystem.Type)) {
		return 0, nil
	}
	return uint64(time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()), nil
}
