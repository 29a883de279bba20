package socket

import (
	"errors"
	"io"
	"sync"
	"syscall"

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
	done, _, errno := unix.Syscall6(unix.SYS_SPLICE, from, 0, to, 0, uintptr(n), unix.SPLICE_F_NONBLOCK)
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

// copySize is the most that Relay copies at a time.
const copySize = 16 << 10

// Relay moves bytes from src to dst until either fails. It copies while they
// trickle, which is cheaper, and splices while they pour. It tells moved of each lot.
func Relay(dst, src *Socket, moved func(bytes float64)) error {
	buffer := make([]byte, copySize)
	for {
		n, err := src.Read(buffer)
		if err == nil {
			moved(float64(n))
			_, err = dst.Write(buffer[:n])
		}
		if err == nil && n == copySize {
			err = pour(dst, src, moved)
		}
		if err != nil {
			return err
		}
	}
}

// pour splices until src has nothing more at hand.
func pour(dst, src *Socket, moved func(bytes float64)) error {
	p := getPipe()
	if p == nil {
		return nil
	}
	defer p.release()
	for {
		src.raw.Control(func(fd uintptr) {
			n, _ := splice(fd, uintptr(p.w), pipeSize) // the next Read will meet any error
			p.filled = max(n, 0)
		})
		if p.filled == 0 {
			return nil
		}
		moved(float64(p.filled))
		if err := dst.drain(p); err != nil {
			return err
		}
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
