package mount

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// The mount has no options, and so is not made by mounttest.
func TestSyncfsLeavesNoWriteInTheMount(t *testing.T) {
	s, _ := newDistantScene(t)
	dir := mounttest.Dir(t)
	s.check(exec.Command(s.binary, "mount", s.source(), dir, "--wait", "2m").Run())
	file := s.open(dir+"/file", os.O_WRONLY|os.O_CREATE)
	var written []byte
	for _, size := range []int{5, 3 * mib, 5} {
		part := randomBytes(size)
		written = append(written, part...)
		must(file.Write(part))
		s.check(unix.Syncfs(int(file.Fd())))
		s.wantContent(s.there+"/file", written)
	}
}
