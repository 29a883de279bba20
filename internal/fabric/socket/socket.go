// Package socket moves bytes between front-ends, servers and enclosures with as few
// wake-ups and copies as Linux allows. Both cost far more than system calls.
//
// It departs from package net in four ways:
//
//   - Reads and writes are raw system calls. An ordinary one from an idle
//     process first wakes the runtime's monitor thread.
//   - Unix sockets are kept out of the runtime's poller, which always asks for
//     writability, and so is woken each time that the peer reads anything.
//   - Bytes can travel as references to pages, in pipes.
//   - Small messages are served by a Loop, with no goroutine to wake.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Socket is a connected stream, for one reader and one writer at a time.
type Socket struct {
	raw                syscall.RawConn
	readable, writable *bell // nil if the runtime's poller has the socket
	owner              io.Closer
	vector             []unix.Iovec // the writer's scratch
	readVector         []unix.Iovec // the reader's
	lowWater           int          // as last set; 0 is the default
	unwaited           int          // reads since the reader last had to wait
}

// Adopt takes over conn, which must be a bare TCP or unix connection. Whatever
// it returns, conn is no longer the caller's to use.
func Adopt(conn net.Conn) (*Socket, error) {
	s := &Socket{owner: conn}
	var err error
	switch c := conn.(type) {
	case *net.TCPConn:
		s.raw, err = c.SyscallConn()
	case *net.UnixConn:
		err = s.leavePoller(c)
	default:
		err = errors.ErrUnsupported
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// sendBuffer lets a large transfer cross a unix socket in few wake-ups.
const sendBuffer = 1 << 20

func (s *Socket) leavePoller(c *net.UnixConn) error {
	c.SetWriteBuffer(sendBuffer)
	fd, err := detach(c)
	if err != nil {
		return err
	}
	unix.SetNonblock(fd, false) // or NewFile would put it back
	file := os.NewFile(uintptr(fd), "socket")
	unix.SetNonblock(fd, true)
	s.owner = file
	if s.raw, err = file.SyscallConn(); err != nil {
		return err
	}
	if s.readable, err = newBell(); err != nil {
		return err
	}
	if s.writable, err = newBell(); err != nil {
		return err
	}
	return s.readable.control(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN)
}

// detach closes conn, and returns its socket, which the runtime no longer polls.
func detach(conn net.Conn) (fd int, err error) {
	defer conn.Close()
	c, ok := conn.(syscall.Conn)
	if !ok {
		return -1, errors.ErrUnsupported
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return -1, err
	}
	fd = -1
	if raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); fd < 0 {
		return -1, errors.Join(net.ErrClosed, err)
	}
	return fd, nil
}

// Close ends any call in progress.
func (s *Socket) Close() error {
	s.readable.close()
	s.writable.close()
	return s.owner.Close()
}

// CloseWrite ends the stream to the peer, and any write in progress.
func (s *Socket) CloseWrite() { s.shutDown(unix.SHUT_WR) }

// CloseRead ends the stream from the peer of a unix socket. The peer's reads do not notice.
func (s *Socket) CloseRead() { s.shutDown(unix.SHUT_RD) }

func (s *Socket) shutDown(how int) { s.raw.Control(func(fd uintptr) { unix.Shutdown(int(fd), how) }) }

// A bell is an epoll instance that watches one socket for one event, and which
// the runtime's poller watches in turn.
type bell struct {
	file *os.File
	raw  syscall.RawConn
}

func newBell() (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	unix.SetNonblock(fd, true)
	b := &bell{file: os.NewFile(uintptr(fd), "epoll")}
	b.raw, err = b.file.SyscallConn()
	return b, err
}

func (b *bell) control(op, fd int, events uint32) (err error) {
	closed := b.raw.Control(func(epoll uintptr) { err = unix.EpollCtl(int(epoll), op, fd, &unix.EpollEvent{Events: events}) })
	return errors.Join(closed, err)
}

func (b *bell) close() {
	if b != nil {
		b.file.Close()
	}
}
