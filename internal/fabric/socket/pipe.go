package socket

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A user's pipes may hold 64 MiB in all before the kernel stops sizing them,
	// so they are few, held only while they hold bytes, and can be done without.
	pipeSize = 256 << 10
	maxPipes = 64
)

// ErrNoPipe means that the bytes will have to be copied.
var ErrNoPipe = errors.New("no pipe is free")

type pipe struct {
	r, w   int
	filled int
}

var pipes struct {
	sync.Mutex
	free []*pipe
	open int
}

// getPipe returns an empty pipe, or nil.
func getPipe() *pipe {
	pipes.Lock()
	defer pipes.Unlock()
	if n := len(pipes.free); n > 0 {
		p := pipes.free[n-1]
		pipes.free = pipes.free[:n-1]
		return p
	}
	var fds [2]int
	if pipes.open == maxPipes || unix.Pipe2(fds[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return nil
	}
	p := &pipe{r: fds[0], w: fds[1]}
	if _, err := unix.FcntlInt(uintptr(p.w), unix.F_SETPIPE_SZ, pipeSize); err != nil {
		p.close()
		return nil
	}
	pipes.open++
	return p
}

func (p *pipe) release() {
	pipes.Lock()
	defer pipes.Unlock()
	if p.filled == 0 {
		pipes.free = append(pipes.free, p)
		return
	}
	p.close()
	pipes.open--
}

func (p *pipe) close() {
	unix.Close(p.r)
	unix.Close(p.w)
}

func splice(from, to uintptr, n int) (int, syscall.Errno) {
	done, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, from, 0, to, 0, uintptr(n), unix.SPLICE_F_NONBLOCK)
	return int(done), errno
}

func (s *Socket) drain(p *pipe) error {
	for p.filled > 0 {
		n, err := s.send(func(fd uintptr) (int, syscall.Errno) { return splice(uintptr(p.r), fd, p.filled) })
		if err != nil {
			return err
		}
		p.filled -= n
	}
	return nil
}

const (
	// A lot of at least minSplice bytes is cheaper to splice than to copy.
	minSplice = 16 << 10
	// copySize is the most that Relay copies at a time.
	copySize = 64 << 10
)

// Relay moves bytes from src to dst until either fails, and tells moved of each
// lot. It expects a lot to be like the one before: it copies after a small one,
// and splices after a large one. While it waits it holds no buffer and no pipe,
// so a process with thousands of relays keeps using the same few.
func Relay(dst, src *Socket, moved func(bytes float64)) error {
	r := &relay{limit: pipeSize}
	take := r.take
	for {
		n, err := src.receive(take)
		if err == nil {
			moved(float64(n))
			err = r.pass(dst, n)
		}
		r.release()
		if err != nil {
			return err
		}
		r.splicing = n >= minSplice
	}
}

// A relay holds one lot, in either a pipe or a buffer.
type relay struct {
	limit    int // of a lot
	splicing bool
	pipe     *pipe
	buffer   *[copySize]byte
}

var relayBuffers = sync.Pool{New: func() any { return new([copySize]byte) }}

// take reads a lot from the socket, if there is one.
func (r *relay) take(fd uintptr) (n int, errno syscall.Errno) {
	if r.splicing {
		r.pipe = getPipe()
	}
	if r.pipe != nil {
		n, errno = splice(fd, uintptr(r.pipe.w), r.limit)
		r.pipe.filled = max(n, 0)
	} else {
		r.buffer = relayBuffers.Get().(*[copySize]byte)
		n, errno = raw(unix.SYS_READ, fd, unsafe.Pointer(r.buffer), min(copySize, r.limit))
	}
	if errno != 0 {
		r.release()
	}
	return n, errno
}

func (r *relay) pass(dst *Socket, n int) error {
	if r.pipe != nil {
		return dst.drain(r.pipe)
	}
	_, err := dst.Write(r.buffer[:n])
	return err
}

func (r *relay) release() {
	if r.pipe != nil {
		r.pipe.release()
		r.pipe = nil
	}
	if r.buffer != nil {
		relayBuffers.Put(r.buffer)
		r.buffer = nil
	}
}

// Pages are a message made of references into the page cache.
type Pages struct {
	pipes []*pipe
	Len   int
}

// PagesOf returns header followed by a range of the file. It waits for the disk
// if the range is not cached.
func PagesOf(header []byte, file int, offset int64, length int) (Pages, error) {
	m := Pages{Len: len(header) + length}
	for length > 0 {
		p := getPipe()
		if p == nil {
			m.Release()
			return Pages{}, ErrNoPipe
		}
		m.pipes = append(m.pipes, p)
		n, err := p.load(header, file, offset, length)
		if err != nil {
			m.Release()
			return Pages{}, err
		}
		header, offset, length = nil, offset+int64(n), length-n
	}
	return m, nil
}

// load returns how many of the file's bytes fitted.
func (p *pipe) load(header []byte, file int, offset int64, length int) (int, error) {
	if len(header) > 0 {
		if _, err := unix.Write(p.w, header); err != nil {
			return 0, err
		}
		p.filled = len(header)
	}
	for {
		switch n, err := unix.Splice(file, &offset, p.w, nil, length, unix.SPLICE_F_NONBLOCK); {
		case err == unix.EINTR:
		case err != nil:
			return 0, err
		case n == 0:
			return 0, io.ErrUnexpectedEOF
		default:
			p.filled += int(n)
			return int(n), nil
		}
	}
}

// Release gives up the pages, whether or not they were sent.
func (m *Pages) Release() {
	for _, p := range m.pipes {
		p.release()
	}
	*m = Pages{}
}

// WritePages sends m, which must still be released.
func (s *Socket) WritePages(m Pages) error {
	for _, p := range m.pipes {
		if err := s.drain(p); err != nil {
			return err
		}
	}
	return nil
}
