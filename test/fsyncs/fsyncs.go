// Package fsyncs shows a test the fsync and fdatasync calls that its code makes
// to the real kernel, and lets it fail them.
//
// A fake disk can show that a sync is needed, but not that the code beneath the
// fake's interface makes it.
package fsyncs

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A notice and a verdict are seccomp_notif and seccomp_notif_resp of seccomp_unotify(2).
type notice struct {
	id   uint64
	_    [24]byte
	args [6]uint64
}

type verdict struct {
	id    uint64
	_     int64
	errno int32 // negated
	_     uint32
}

// Intercept runs code, and calls sync in place of each sync that its goroutine
// makes, with the file's path. A signal can make one come twice. If the kernel
// does not allow this, the test is skipped.
func Intercept(t testing.TB, sync func(path string) unix.Errno, code func()) {
	listening, done := make(chan error), make(chan struct{})
	var listener int
	go func() {
		defer close(done)
		runtime.LockOSThread() // and never unlocked, so the thread ends with its filter
		var err error
		listener, err = listen()
		if listening <- err; err == nil {
			code()
		}
	}()
	if err := <-listening; err != nil {
		t.Skipf("cannot intercept system calls: %v", err)
	}
	defer unix.Close(listener)
	for {
		select {
		case <-done:
			return
		default:
			serve(listener, sync)
		}
	}
}

// listen diverts this thread's syncs to the descriptor that it returns.
func listen() (int, error) {
	const load, equals, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET
	filter := []unix.SockFilter{
		{Code: load}, // the call's number
		{Code: equals, K: unix.SYS_FSYNC, Jt: 2},
		{Code: equals, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
		{Code: give, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

// serve answers one call, if one comes soon. A call that a signal cuts short
// makes either ioctl fail, and is made again.
func serve(listener int, sync func(path string) unix.Errno) {
	const waitMillis = 10
	events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	if unix.Poll(events, waitMillis); events[0].Revents&unix.POLLIN == 0 {
		return
	}
	var n notice
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&n))); errno != 0 {
		return
	}
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", n.args[0]))
	v := verdict{id: n.id, errno: -int32(sync(path))}
	unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&v)))
}
