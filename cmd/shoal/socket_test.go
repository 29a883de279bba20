package main

import (
	"net"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric/socket"
)

// listenAsNobody does what any local user can, since an abstract name has no owner.
func listenAsNobody(t *testing.T, name string) {
	const nobody, unchanged = 65534, ^uintptr(0)
	unix.RawSyscall(unix.SYS_SETRESUID, unchanged, nobody, unchanged) // only for this thread
	l, err := net.Listen("unix", name)
	unix.RawSyscall(unix.SYS_SETRESUID, unchanged, 0, unchanged)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
}

func TestAnEnclosureIsReachedThoughAnotherUserHasTakenItsSocket(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil || os.Geteuid() != 0 {
		t.Skipf("it needs root, and a network namespace of its own: %v", err)
	}
	listenAsNobody(t, defaultSocket)
	listenAsNobody(t, defaultSocket+"/stand-in/decoy")
	l, err := listenForServers(defaultSocket)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := socket.Dial(defaultSocket)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, want := conn.RemoteAddr().String(), l.Addr().String(); got != want {
		t.Errorf("a server reaches %s, and not %s", got, want)
	}
	if second, err := listenForServers(defaultSocket); err == nil {
		second.Close()
		t.Error("a second enclosure has started with the same name")
	}
}
