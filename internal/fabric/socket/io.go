package socket

import (
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVector is the kernel's bound on the pieces of one write.
const maxVector = 1024

// A call is a system call on the socket that never blocks.
type call func(fd uintptr) (int, syscall.Errno)

func raw(trap, fd uintptr, p unsafe.Pointer, n int) (int, syscall.Errno) {
	done, _, errno := unix.RawSyscall(trap, fd, uintptr(p), uintptr(n))
	return int(done), errno
}

// After maxUnwaited reads in a row that found bytes, a reader rouses the monitor.
const maxUnwaited = 8

// rouseMonitor makes an ordinary system call. A stream that never has to wait
// would otherwise leave the runtime's monitor asleep, and nothing would preempt
// it to let a ping through.
func rouseMonitor() { unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

// An attempt repeats a call until it need not wait.
type attempt struct {
	call  call
	n     int
	errno syscall.Errno
	waits int
}

func (a *attempt) try(fd uintptr) (done bool) {
	for a.errno = unix.EINTR; a.errno == unix.EINTR; {
		a.n, a.errno = a.call(fd)
	}
	if a.errno == unix.EAGAIN {
		a.waits++
		return false
	}
	return true
}

func (a *attempt) result(err error) (int, error) {
	switch {
	case err != nil:
		return 0, err
	case a.errno != 0:
		return 0, a.errno
	}
	return a.n, nil
}

// receive makes c as soon as the socket is readable.
func (s *Socket) receive(c call) (n int, err error) {
	a := &attempt{call: c}
	n, err = a.result(s.raw.Read(func(fd uintptr) bool {
		if s.readable == nil {
			return a.try(fd)
		}
		if s.readable.raw.Read(func(uintptr) bool { return a.try(fd) }) != nil {
			a.errno = unix.EBADF
		}
		return true
	}))
	s.unwaited++
	if a.waits > 0 {
		s.unwaited = 0
	} else if s.unwaited >= maxUnwaited {
		rouseMonitor()
	}
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

// send makes c as soon as the socket is writable.
func (s *Socket) send(c call) (int, error) {
	a := &attempt{call: c}
	return a.result(s.raw.Write(func(fd uintptr) bool {
		if done := a.try(fd); done || s.writable == nil {
			return done
		}
		if s.writable.control(unix.EPOLL_CTL_ADD, int(fd), unix.EPOLLOUT) != nil ||
			s.writable.raw.Read(func(uintptr) bool { return a.try(fd) }) != nil {
			a.errno = unix.EBADF
		}
		s.writable.control(unix.EPOLL_CTL_DEL, int(fd), 0)
		return true
	}))
}

func (s *Socket) Read(p []byte) (int, error) {
	return s.receive(func(fd uintptr) (int, syscall.Errno) {
		return raw(unix.SYS_READ, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p))
	})
}

func (s *Socket) Write(p []byte) (written int, _ error) {
	write := func(fd uintptr) (int, syscall.Errno) {
		return raw(unix.SYS_WRITE, fd, unsafe.Pointer(&p[written]), len(p)-written)
	}
	for written < len(p) {
		n, err := s.send(write)
		if err != nil {
			return written, err
		}
		written += n
	}
	return written, nil
}

// WriteVector writes length bytes, which show passes to use in pieces. It never waits inside
// use, but calls show again afterwards. So the bytes may move while the peer is slow.
func (s *Socket) WriteVector(length int, show func(use func(pieces [][]byte))) error {
	written := 0
	writev := func(fd uintptr) (n int, errno syscall.Errno) {
		show(func(pieces [][]byte) {
			s.vector = appendVector(s.vector[:0], pieces)
			unsent := advance(s.vector, written)
			n, errno = raw(unix.SYS_WRITEV, fd, unsafe.Pointer(&unsent[0]), min(len(unsent), maxVector))
			clear(s.vector)
		})
		return n, errno
	}
	for written < length {
		n, err := s.send(writev)
		if err != nil {
			return err
		}
		written += n
	}
	return nil
}

// Offer writes as much of p as it can without waiting. Errors are left for a
// later Write to find.
func (s *Socket) Offer(p []byte) (n int) {
	s.raw.Control(func(fd uintptr) { n, _ = raw(unix.SYS_WRITE, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p)) })
	return max(n, 0)
}
