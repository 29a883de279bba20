package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"shoal/internal/bufpool"
	"shoal/internal/failover"

	"golang.org/x/sys/unix"
)

const (
	// posixPageSize is how many names of a listing are passed on together.
	posixPageSize = 1000
	// posixStatDepth is how many of them are looked up at once.
	posixStatDepth = 64
)

// posixStore makes system calls below a directory, as a program on any mounted file system would.
type posixStore struct {
	root      string
	depth     int
	writeSize int64
	traffic   *traffic
}

// connectToMounts is the connector that lets each of the mounts take the place of a front-end.
func (o *Options) connectToMounts(_ context.Context, _ string, _ failover.Policy, traffic *traffic) (dialer, error) {
	for _, root := range o.Mounts {
		if info, err := os.Stat(root); err != nil || !info.IsDir() {
			return nil, fmt.Errorf("--mounts: %s is not a directory", root)
		}
	}
	return func(route []int) store {
		return &posixStore{root: o.Mounts[route[0]], depth: o.Depth, writeSize: o.WriteSize, traffic: traffic}
	}, nil
}

// do runs an operation on a path of the store. A system call cannot be cancelled, so ctx is asked beforehand.
func (s *posixStore) do(ctx context.Context, operation, path string, call func(name string) error) error {
	err := context.Cause(ctx)
	if err == nil {
		err = call(filepath.Join(s.root, path))
	}
	if errors.Is(err, os.ErrNotExist) {
		err = errMissing
	}
	return failed(operation, path, err)
}

// withFile opens a file for the length of one call. os.OpenFile would offer it to the poller, which costs more calls.
func withFile(name string, flags int, use func(*os.File) error) error {
	for {
		fd, err := unix.Open(name, flags|unix.O_CLOEXEC, 0o666)
		if err == unix.EINTR {
			continue
		}
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(fd), name)
		return cmp.Or(use(file), file.Close())
	}
}

func (s *posixStore) mkdir(ctx context.Context, dir string) error {
	err := s.do(ctx, "mkdir", dir, func(name string) error { return os.Mkdir(name, 0o777) })
	if errors.Is(err, os.ErrExist) {
		return nil
	}
	return err
}

func (s *posixStore) rmdir(ctx context.Context, dir string) error {
	return s.do(ctx, "rmdir", dir, os.Remove)
}

func (s *posixStore) put(ctx context.Context, path string, data *io.SectionReader) error {
	return s.do(ctx, "create", path, func(name string) error {
		return withFile(name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, func(file *os.File) error {
			return s.write(ctx, file, data, span{0, data.Size()})
		})
	})
}

// write makes a span of data durable at the same place in a file.
func (s *posixStore) write(ctx context.Context, file *os.File, data io.ReaderAt, part span) error {
	err := inFlight(ctx, part.pieces(s.writeSize), s.depth, func(ctx context.Context, i int) error {
		piece := part.piece(i, s.writeSize)
		defer s.traffic.noteWrite(ctx, time.Now(), piece.length)
		return cmp.Or(copyPiece(file, data, piece), context.Cause(ctx))
	})
	if err != nil {
		return err
	}
	return file.Sync()
}

func copyPiece(to io.WriterAt, from io.ReaderAt, piece span) error {
	buffer := bufpool.Borrow(int(piece.length))
	defer bufpool.Recycle(buffer)
	n, err := from.ReadAt(*buffer, piece.offset)
	if n == len(*buffer) {
		_, err = to.WriteAt(*buffer, piece.offset)
	} else if err == io.EOF {
		err = wrong("the file ends early, at byte %d", piece.offset+int64(n))
	}
	return err
}

func (s *posixStore) openToWrite(ctx context.Context, path string) (open openFile, err error) {
	err = s.do(ctx, "open", path, func(name string) error {
		file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o666)
		open.write = func(ctx context.Context, data io.ReaderAt, part span) error { return s.write(ctx, file, data, part) }
		open.close = file.Close
		return err
	})
	return open, err
}

func (s *posixStore) publish(ctx context.Context, path string, data *io.SectionReader) error {
	return publishByRename(ctx, s, path, data)
}

func (s *posixStore) rename(ctx context.Context, from, to string) error {
	return s.do(ctx, "rename to", to, func(name string) error { return unix.Rename(filepath.Join(s.root, from), name) })
}

func (s *posixStore) touch(ctx context.Context, path string, _ *io.SectionReader) error {
	return s.do(ctx, "touch", path, func(name string) error { return unix.UtimesNano(name, nil) })
}

func (s *posixStore) stat(ctx context.Context, path string) (size int64, err error) {
	err = s.do(ctx, "look up", path, func(name string) error {
		info, err := os.Lstat(name)
		if err == nil {
			size = info.Size()
		}
		return err
	})
	return size, err
}

func (s *posixStore) read(ctx context.Context, path string, size int64, part span, sink io.WriterAt) error {
	return s.do(ctx, "read", path, func(name string) error {
		return withFile(name, unix.O_RDONLY, func(file *os.File) error {
			info, err := file.Stat()
			if err == nil {
				err = checkSize(info.Size(), size)
			}
			if err != nil {
				return err
			}
			return inFlight(ctx, part.pieces(maxTransfer), s.depth, func(ctx context.Context, i int) error {
				piece := part.piece(i, maxTransfer)
				defer s.traffic.noteRead(ctx, time.Now(), piece.length)
				return cmp.Or(copyPiece(sink, file, piece), context.Cause(ctx))
			})
		})
	})
}

// list looks up the sizes side by side, since each is a round trip on a remote file system.
func (s *posixStore) list(ctx context.Context, dir string, visit func([]entry) error) error {
	return s.readDir(ctx, dir, func(file *os.File, page []entry) error {
		err := inFlight(ctx, len(page), posixStatDepth, func(_ context.Context, i int) error {
			var stat unix.Stat_t
			var err error = unix.EINTR
			for err == unix.EINTR {
				err = unix.Fstatat(int(file.Fd()), page[i].name, &stat, unix.AT_SYMLINK_NOFOLLOW)
			}
			if err != nil {
				// This must not pass for the absence of the directory.
				return fmt.Errorf("look up %s, which is listed: %v", page[i].name, err)
			}
			page[i].size = stat.Size
			return nil
		})
		if err != nil {
			return err
		}
		return visit(page)
	})
}

func (s *posixStore) listNames(ctx context.Context, dir string, visit func([]entry) error) error {
	return s.readDir(ctx, dir, func(_ *os.File, page []entry) error { return visit(page) })
}

// readDir passes on the open directory with each page of its entries, which have no sizes.
func (s *posixStore) readDir(ctx context.Context, dir string, visit func(*os.File, []entry) error) error {
	return s.do(ctx, "list", dir, func(name string) error {
		return withFile(name, unix.O_RDONLY|unix.O_DIRECTORY, func(file *os.File) error {
			for {
				found, err := file.ReadDir(posixPageSize)
				if err == io.EOF {
					return nil
				}
				if err != nil {
					return err
				}
				page := make([]entry, len(found))
				for i, e := range found {
					page[i] = entry{name: e.Name(), isDir: e.IsDir()}
				}
				if err := cmp.Or(visit(file, page), context.Cause(ctx)); err != nil {
					return err
				}
			}
		})
	})
}

func (s *posixStore) remove(ctx context.Context, path string) error {
	return s.do(ctx, "remove", path, os.Remove)
}

func (s *posixStore) removeAll(ctx context.Context, dir string, names []string) error {
	return removeEach(ctx, s, dir, names)
}

func (s *posixStore) capacity(ctx context.Context) (total, used int64, err error) {
	var stat unix.Statfs_t
	err = s.do(ctx, "statfs", "", func(name string) error { return unix.Statfs(name, &stat) })
	return int64(stat.Blocks) * int64(stat.Frsize), int64(stat.Blocks-stat.Bfree) * int64(stat.Frsize), err
}

func (s *posixStore) Close() error { return nil }
