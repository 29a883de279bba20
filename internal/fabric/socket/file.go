package socket

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeHeader writes p, and lets a TCP socket keep it for the packet of the bytes that must follow.
func (s *Socket) writeHeader(p []byte) error {
	sendto := func(fd uintptr) (int, syscall.Errno) {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_MORE|unix.MSG_NOSIGNAL, 0, 0)
		return int(n), errno
	}
	for len(p) > 0 {
		n, err := s.send(sendto)
		if err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

func (s *Socket) writeFile(file *os.File, offset int64, length int) error {
	from := file.Fd()
	sendfile := func(fd uintptr) (int, syscall.Errno) {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDFILE, fd, from, uintptr(unsafe.Pointer(&offset)), uintptr(length), 0, 0)
		return int(n), errno
	}
	for length > 0 {
		n, err := s.send(sendfile)
		if err != nil {
			return err
		} else if n == 0 {
			return io.ErrUnexpectedEOF
		}
		length -= n
	}
	return nil
}

// WriteWithDescriptor writes p to a unix socket, and passes a copy of file's descriptor with it.
func (s *Socket) WriteWithDescriptor(p []byte, file *os.File) error {
	n, err := s.send(func(fd uintptr) (int, syscall.Errno) {
		n, err := unix.SendmsgN(int(fd), p, unix.UnixRights(int(file.Fd())), nil, unix.MSG_NOSIGNAL)
		errno, _ := err.(syscall.Errno)
		return n, errno
	})
	if err == nil {
		_, err = s.Write(p[n:])
	}
	return err
}
