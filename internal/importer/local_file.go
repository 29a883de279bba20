package importer

import (
	"cmp"
	"context"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/fs"
	"shoal/internal/pace"
)

// clockTick is longer than a step of the clock from which Linux takes ctimes. Until
// that has passed, a file could be written again and keep its version.
const clockTick = 20 * time.Millisecond

// untilCtimeMoves allows for file systems that keep whole seconds, as Lustre does.
func untilCtimeMoves(ctime, now time.Time) time.Duration {
	tick := clockTick
	if ctime.Nanosecond() == 0 {
		tick += time.Second
	}
	if age := now.Sub(ctime); age.Abs() < tick {
		return tick - age
	}
	return 0
}

// A localFile ends with an error unless all that was read from it is of one version.
type localFile struct {
	fd           int
	version      uint64
	offset, size int64
}

// A sparseFile is one with holes.
type sparseFile struct{ *localFile }

func (t localTree) openFile(ctx context.Context, e *entry, ctime unix.Timespec) (io.ReadCloser, error) {
	if wait := untilCtimeMoves(time.Unix(ctime.Unix()), time.Now()); wait > 0 {
		if err := pace.Sleep(ctx, wait); err != nil {
			return nil, err
		}
	}
	fd, st, err := t.openSame(e)
	if err != nil {
		return nil, err
	}
	f := &localFile{fd: fd, version: e.version, size: e.Size}
	const blockSize = 512
	if st.Blocks*blockSize < st.Size { // It may merely be compressed.
		if hole, err := unix.Seek(fd, 0, unix.SEEK_HOLE); err == nil && hole < st.Size {
			return sparseFile{f}, nil
		}
	}
	return f, nil
}

func (f *localFile) Close() error { return unix.Close(f.fd) }

func (f *localFile) Read(into []byte) (int, error) {
	n := int(min(int64(len(into)), f.size-f.offset))
	if err := f.fill(into[:n], f.offset); err != nil {
		return 0, err
	}
	if f.offset += int64(n); f.offset < f.size {
		return n, nil
	}
	return n, cmp.Or(f.requireUnchanged(), io.EOF)
}

func (f *localFile) fill(into []byte, offset int64) error {
	for len(into) > 0 {
		var n int
		err := uninterrupted(func() (err error) {
			n, err = unix.Pread(f.fd, into, offset)
			return err
		})
		if err != nil {
			return refusal{err}
		}
		if n == 0 {
			return errSourceChanged
		}
		into, offset = into[n:], offset+int64(n)
	}
	return nil
}

func (f *localFile) requireUnchanged() error {
	var st unix.Stat_t
	if err := unix.Fstat(f.fd, &st); err != nil {
		return refusal{err}
	}
	if versionOf(&st) != f.version {
		return errSourceChanged
	}
	return nil
}

func (f sparseFile) eachPiece(visit func(offset int64, data []byte) error) error {
	for offset := int64(0); offset < f.size; {
		from, err := unix.Seek(f.fd, offset, unix.SEEK_DATA)
		if err == unix.ENXIO {
			break
		}
		to, holeErr := unix.Seek(f.fd, from, unix.SEEK_HOLE)
		if err = cmp.Or(err, holeErr); err != nil {
			return refusal{err}
		}
		if offset = min(to, from+fs.MaxWrite, f.size); offset <= from {
			return errSourceChanged
		}
		data := make([]byte, offset-from)
		if err := f.fill(data, from); err != nil {
			return err
		}
		if err := visit(from, data); err != nil {
			return err
		}
	}
	return f.requireUnchanged()
}
