package main

import (
	"bufio"
	"cmp"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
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
	keyFile := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(keyFile, []byte(strings.Repeat("ab", 32)), 0o600); err != nil {
		t.Fatal(err)
	}
	enclosure := exec.Command(binary, "enclosure", "--key-file", keyFile, "--drive-size", "256MiB", "--drive", t.TempDir())
	log, err := enclosure.StderrPipe()
	if err = cmp.Or(err, enclosure.Start()); err != nil {
		t.Fatal(err)
	}
	defer enclosure.Wait()
	defer enclosure.Process.Kill()
	var line string
	for lines := bufio.NewScanner(log); !strings.Contains(line, "enclosure serves"); line = lines.Text() {
		if !lines.Scan() {
			t.Fatalf("the enclosure has ended: %q", line)
		}
	}
	conn, err := socket.Dial(defaultSocket)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got := conn.RemoteAddr().String(); !slices.Contains(strings.Fields(line), "socket="+got) {
		t.Errorf("a server reaches %s, but the enclosure says %q", got, line)
	}
	if second, err := listenForServers(defaultSocket); err == nil {
		second.Close()
		t.Error("a second enclosure has started with the same name")
	}
}
