package main

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/test/openbug"
)

// An abstract name has no owner, so any user can do what this test does.
func TestAnEnclosureStartsThoughItsDefaultSocketIsTaken(t *testing.T) {
	openbug.OnRequest(t, "LIMIT18", "the enclosure has ended: .* is taken")
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("it needs a network namespace of its own: %v", err)
	}
	squatter, err := net.Listen("unix", "@shoal/enclosure")
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	keyFile := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(keyFile, []byte(strings.Repeat("ab", 32)), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	out, _ := exec.CommandContext(ctx, binary, "enclosure", "--key-file", keyFile, "--drive-size", "256MiB", "--drive", t.TempDir()).CombinedOutput()
	if ctx.Err() == nil {
		t.Errorf("the enclosure has ended: %q", out)
	}
}
