package socket

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// turnSize is the most that a loop moves for one connection before the next.
	turnSize  = 64 << 10
	maxEvents = 64
	// A loop yields once in a spell, or the runtime would take it for a hog and
	// keep its monitor thread awake to watch it.
	spell = 4 * time.Millisecond
	// With fewer than busyTurns in a spell, a loop leaves the waiting to the
	// runtime. Rousing the monitor would cost more than it saves.
	busyTurns = 3
	// longestSleep lies beyond the kernel's next tick, so that no timer is reprogrammed.
	longestSleep = 20 * time.Millisecond
)

// A Loop relays small messages for many connections on one thread. While busy it
// sleeps in the kernel rather than in the runtime. A message then costs a read, a
// write and at most one wake-up; none if the loop is still awake from another.
//
// It never waits for a peer. What one will not take is kept, and its source is
// not read meanwhile.
type Loop struct {
	epoll   int
	bell    *bell // watches epoll while the loop dozes
	events  [maxEvents]unix.EpollEvent
	stopped chan struct{}
	buffer  []byte

	mu   sync.Mutex     // held except while the loop sleeps
	ends map[int32]*end // by descriptor
}

// An end is one of two joined sockets.
type end struct {
	fd      int
	peer    *end
	moved   func(bytes float64) // is told what has been read from fd
	unsent  []byte              // for fd
	watched uint32              // the events that epoll reports
	parted  chan struct{}       // shared with peer
}

// NewLoop starts a loop.
func NewLoop() (*Loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &Loop{epoll: epoll, stopped: make(chan struct{}), buffer: make([]byte, turnSize), ends: make(map[int32]*end)}
	if l.bell, err = newBell(); err != nil {
		unix.Close(epoll)
		return nil, err
	}
	go l.run()
	return l, nil
}

// Close ends the loop, once every Join has returned.
func (l *Loop) Close() {
	l.bell.close()
	<-l.stopped
	unix.Close(l.epoll)
}

// Join takes over two bare connections, and moves bytes between them until
// either fails or ctx ends. It tells fromA and fromB of each lot.
func (l *Loop) Join(ctx context.Context, a, b net.Conn, fromA, fromB func(bytes float64)) error {
	parted := make(chan struct{})
	x := &end{moved: fromA, watched: unix.EPOLLIN, parted: parted}
	y := &end{moved: fromB, watched: unix.EPOLLIN, parted: parted}
	x.peer, y.peer = y, x
	var errA, errB error
	x.fd, errA = detach(a)
	y.fd, errB = detach(b)
	defer unix.Close(x.fd)
	defer unix.Close(y.fd)

	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.part(x)
	l.ends[int32(x.fd)], l.ends[int32(y.fd)] = x, y
	err := errors.Join(errA, errB, l.control(unix.EPOLL_CTL_ADD, x.fd, x.watched), l.control(unix.EPOLL_CTL_ADD, y.fd, y.watched))
	if err == nil {
		l.mu.Unlock()
		select {
		case <-parted:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	return err
}

// part makes the loop forget e and its peer, if it has not yet.
func (l *Loop) part(e *end) {
	select {
	case <-e.parted:
	default:
		for _, e := range [...]*end{e, e.peer} {
			l.control(unix.EPOLL_CTL_DEL, e.fd, 0)
			delete(l.ends, int32(e.fd))
		}
		close(e.parted)
	}
}

func (l *Loop) control(op, fd int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)}))
}

func (l *Loop) run() {
	defer close(l.stopped)
	for !l.doze() {
		for l.hurry() {
			runtime.Gosched()
		}
	}
}

// doze takes turns at the runtime's call, until there are many or l is closed.
func (l *Loop) doze() (closed bool) {
	if err := l.bell.control(unix.EPOLL_CTL_ADD, l.epoll, unix.EPOLLIN); err != nil {
		return !errors.As(err, new(syscall.Errno)) // it can do without dozing
	}
	defer l.bell.control(unix.EPOLL_CTL_DEL, l.epoll, 0)
	began, turns := time.Now(), 0
	return l.bell.raw.Read(func(uintptr) (busy bool) {
		if time.Since(began) > spell {
			began, turns = time.Now(), 0
		}
		for ; turns < 3*busyTurns; turns++ {
			if !l.turn(unix.RawSyscall6, 0) {
				return false
			}
		}
		return true
	}) != nil
}

// hurry takes turns for a spell, and reports whether there were many.
func (l *Loop) hurry() (busy bool) {
	turns := 0
	for began := time.Now(); time.Since(began) < spell; turns++ {
		l.turn(unix.Syscall6, longestSleep)
	}
	return turns >= busyTurns
}

// A trap makes a system call, with or without telling the runtime.
type trap func(number, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, errno syscall.Errno)

// turn attends to the sockets that are ready, and reports whether there were any.
func (l *Loop) turn(call trap, patience time.Duration) bool {
	n, _, errno := call(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), maxEvents, uintptr(patience.Milliseconds()), 0, 0)
	if errno != 0 { // a signal
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, event := range l.events[:n] {
		// The event may be for an earlier owner of the descriptor. Trying is harmless.
		if e := l.ends[event.Fd]; e != nil && !l.attend(e, event.Events) {
			l.part(e)
		}
	}
	return n > 0
}

// attend reports whether the pair is still of use.
func (l *Loop) attend(e *end, events uint32) bool {
	if len(e.unsent) > 0 && !e.send(e.unsent) {
		return false
	}
	switch hungUp := events&(unix.EPOLLERR|unix.EPOLLHUP) != 0; {
	case len(e.peer.unsent) > 0:
		if hungUp { // which epoll reports even unasked, and would do for ever
			return false
		}
	case events != unix.EPOLLOUT:
		n, errno := transfer(unix.SYS_RECVFROM, e.fd, l.buffer)
		if errno == unix.EAGAIN {
			break
		}
		if n <= 0 || !e.peer.send(l.buffer[:n]) {
			return false
		}
		e.moved(float64(n))
	}
	return l.watch(e) && l.watch(e.peer)
}

// send keeps what the socket will not take now.
func (e *end) send(p []byte) (ok bool) {
	n, errno := transfer(unix.SYS_SENDTO, e.fd, p)
	if e.unsent = nil; n < len(p) {
		e.unsent = slices.Clone(p[max(n, 0):])
	}
	return errno == 0 || errno == unix.EAGAIN
}

// watch asks for the events that e can now act on.
func (l *Loop) watch(e *end) (ok bool) {
	var wanted uint32
	if len(e.unsent) > 0 {
		wanted |= unix.EPOLLOUT
	}
	if len(e.peer.unsent) == 0 {
		wanted |= unix.EPOLLIN
	}
	if wanted == e.watched {
		return true
	}
	e.watched = wanted
	return l.control(unix.EPOLL_CTL_MOD, e.fd, wanted) == nil
}

// transfer never waits, and so is never interrupted.
func transfer(number uintptr, fd int, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(number, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}
