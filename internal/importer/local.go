package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/lane"
	"shoal/internal/parallel"
)

// A localTree is a directory of this machine.
//
// Its users may change it while root imports it. So each name is examined through its directory's
// descriptor, and what is opened later must be that very inode. No link can then lead out of the tree.
type localTree struct{ given, top string }

// Directory returns a local directory as a source. Only the path itself may lead through symbolic links.
func Directory(name string) (Source, error) {
	given, err := filepath.Abs(name)
	if err != nil {
		return nil, err
	}
	top, err := filepath.EvalSymlinks(given)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(top); err != nil || !info.IsDir() {
		return nil, cmp.Or(err, fmt.Errorf("%s is not a directory", name))
	}
	return localTree{given, top}, nil
}

func (t localTree) origin() string { return t.given }

// A directory is read so many names at a time, of which so many are examined at once, since each may take a network's round trip.
const namesInPage, maxExamining = 512, 16

// A directory of over manyNames has more leaves than there are files in flight, so each name would take a swap. The rest of it is
// therefore read namesByLane at a time, and imported in the order in which the cluster keeps them.
const manyNames, namesByLane = 4096, 1 << 16

func (t localTree) walk(_ context.Context, part Part, visit func(*entry) error) error {
	return t.walkFrom(t.examine(unix.AT_FDCWD, t.top, ""), part, visit)
}

func (t localTree) walkFrom(e *entry, part Part, visit func(*entry) error) error {
	if e.refusal != nil || e.Kind != fs.Directory {
		return visit(e)
	}
	fd, _, err := t.openSame(e)
	if err != nil {
		return visit(&entry{path: e.path, refusal: err})
	}
	dir := os.NewFile(uintptr(fd), filepath.Join(t.top, e.path))
	defer dir.Close()
	if err := visit(e); err != nil {
		return err
	}
	for read := 0; ; {
		names, err := readInOrder(dir, read >= manyNames, part)
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return visit(&entry{path: e.path, refusal: err})
		}
		read += len(names)
		for page := range slices.Chunk(names, namesInPage) {
			for _, found := range t.examineAll(fd, e.path, page, part) {
				if err := t.walkFrom(found, part, visit); err != nil {
					return err
				}
			}
		}
	}
}

// readInOrder returns a directory's next names.
func readInOrder(dir *os.File, isLarge bool, part Part) ([]os.DirEntry, error) {
	count := namesInPage
	if isLarge {
		count = namesByLane
	}
	names, err := dir.ReadDir(count)
	// Files that are made together are read together by a job that goes by their names.
	slices.SortFunc(names, func(a, b os.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	if isLarge {
		byLane := make([][]os.DirEntry, lane.Count)
		for _, d := range names {
			at := part.lanes.LaneOf(d.Name())
			byLane[at] = append(byLane[at], d)
		}
		return slices.Concat(byLane...), err
	}
	// Importers that began at the same name would be in the same directory throughout, and lose swaps to each other.
	first := len(names) * (part.Number - 1) / part.Of
	return slices.Concat(names[first:], names[:first]), err
}

// examineAll returns the entries of a page that a part has to visit.
func (t localTree) examineAll(dir int, dirPath string, page []os.DirEntry, part Part) []*entry {
	chunks := slices.Collect(slices.Chunk(page, 1+len(page)/maxExamining))
	found, _ := parallel.Map(chunks, maxExamining, func(chunk []os.DirEntry) (entries []*entry, _ error) {
		for _, d := range chunk {
			p := path.Join(dirPath, d.Name())
			isOwn := part.has(p)
			if !isOwn && !d.IsDir() && !part.hasHardLinks() {
				continue
			}
			if err := checkName(d.Name()); err != nil {
				if isOwn {
					entries = append(entries, &entry{path: p, refusal: err})
				}
				continue
			}
			// What cannot be examined may be, or hold, something of this part's.
			e := t.examine(dir, d.Name(), p)
			if e.refusal != nil || e.Kind == fs.Directory || (e.names > 1 && part.hasHardLinks()) || (e.names <= 1 && isOwn) {
				entries = append(entries, e)
			}
		}
		return entries, nil
	})
	return slices.Concat(found...)
}

var kinds = map[uint32]fs.Kind{
	unix.S_IFREG: fs.Regular, unix.S_IFDIR: fs.Directory, unix.S_IFLNK: fs.Symlink, unix.S_IFIFO: fs.FIFO,
	unix.S_IFBLK: fs.BlockDevice, unix.S_IFCHR: fs.CharDevice, unix.S_IFSOCK: fs.Socket,
}

func (t localTree) examine(dir int, name, path string) *entry {
	var st unix.Stat_t
	if err := uninterrupted(func() error { return unix.Fstatat(dir, name, &st, unix.AT_SYMLINK_NOFOLLOW) }); err != nil {
		return &entry{path: path, refusal: err}
	}
	e := &entry{path: path, id: idOf(&st), version: versionOf(&st), Description: fs.Description{
		Kind: kinds[st.Mode&unix.S_IFMT], Mode: st.Mode & 0o7777, UID: st.Uid, GID: st.Gid,
		Atime: nearestTime(st.Atim.Unix()), Mtime: nearestTime(st.Mtim.Unix()),
	}}
	if e.Kind != fs.Directory {
		e.names = int(st.Nlink)
	}
	switch e.Kind {
	case fs.Regular:
		e.Size = st.Size
		ctime := st.Ctim
		e.open = func(ctx context.Context) (io.ReadCloser, error) { return t.openFile(ctx, e, ctime) }
	case fs.Symlink:
		target := make([]byte, fs.MaxTarget+1)
		n, err := unix.Readlinkat(dir, name, target)
		if err != nil {
			return &entry{path: path, refusal: err}
		}
		e.Blob = slices.Clone(target[:n])
	case fs.BlockDevice, fs.CharDevice:
		e.Device = uint64(unix.Major(st.Rdev))<<32 | uint64(unix.Minor(st.Rdev))
	}
	return e
}

func idOf(st *unix.Stat_t) fileID { return fileID{st.Dev, st.Ino} }

// versionOf takes in the ctime, which moves with every change, and which no program can set back. That does not
// tell files apart: many are written within one tick, and renaming their directories can put one in another's place.
// Hence the inode's number. The device's is left out, since it differs from one mount to the next.
func versionOf(st *unix.Stat_t) uint64 {
	w := make(codec.Writer, 0, 64).Uint(st.Ino).Int(st.Size).Int(st.Mtim.Nano()).Int(st.Ctim.Nano())
	return xxhash.Sum64(w.Uint(uint64(st.Mode)).Uint(uint64(st.Uid)).Uint(uint64(st.Gid)))
}

var errSourceChanged = refuse("left out, since it changed in the source while it was read; import again")

// openSame opens a file or a directory that has been examined, and reads its extended attributes.
func (t localTree) openSame(e *entry) (fd int, st unix.Stat_t, err error) {
	open := func(flags int) error {
		return uninterrupted(func() (err error) {
			// It must not wait if a FIFO has taken the file's place.
			fd, err = unix.Open(t.top+"/"+e.path, flags|unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			return err
		})
	}
	if err = open(unix.O_NOATIME); errors.Is(err, unix.EPERM) { // Only root and the owner may ask for that.
		err = open(0)
	}
	if err != nil {
		return 0, st, refusal{err}
	}
	if err = unix.Fstat(fd, &st); err == nil && idOf(&st) != e.id {
		err = errSourceChanged
	}
	if err == nil {
		err = readXattrs(fd, e)
	}
	if err != nil {
		unix.Close(fd)
		return 0, st, refusal{err}
	}
	return fd, st, nil
}

// readXattrs keeps those of the one namespace that Shoal has.
func readXattrs(fd int, e *entry) error {
	list, err := readSized(func(into []byte) (int, error) { return unix.Flistxattr(fd, into) })
	if errors.Is(err, unix.ENOTSUP) || (err == nil && len(list) == 0) {
		return nil
	}
	if err != nil {
		return err
	}
	e.Xattrs = schema.Xattrs{}
	for name := range strings.SplitSeq(string(list), "\x00") {
		e.losesACL = e.losesACL || strings.HasPrefix(name, "system.posix_acl_")
		if strings.HasPrefix(name, "user.") {
			if e.Xattrs[name], err = readSized(func(into []byte) (int, error) { return unix.Fgetxattr(fd, name, into) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// readSized first asks for the size.
func readSized(read func(into []byte) (int, error)) ([]byte, error) {
	size, err := read(nil)
	if err != nil || size == 0 {
		return nil, err
	}
	value := make([]byte, size)
	size, err = read(value)
	return value[:max(size, 0)], err
}

// uninterrupted repeats a system call that one of the runtime's signals has ended, as FUSE and some network file systems let them.
func uninterrupted(call func() error) error {
	for {
		if err := call(); err != unix.EINTR {
			return err
		}
	}
}
