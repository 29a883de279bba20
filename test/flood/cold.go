package main

import (
	"errors"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hidingTheCache calls start on a thread whose children cannot ask the kernel what is cached.
// An enclosure then treats all as uncached, as a corpus of petabytes is.
func hidingTheCache(start func() error) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := refuseCalls(unix.SYS_MINCORE, unix.SYS_CACHESTAT)
		if err == nil {
			err = start()
		}
		started <- err
		select {} // The children would end with the thread.
	}()
	return <-started
}

// refuseCalls makes some system calls fail in the calling thread, as if the kernel lacked them.
func refuseCalls(numbers ...uint32) error {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for _, number := range numbers {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: number, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errors.Join(err, errno)
	}
	return nil
}
