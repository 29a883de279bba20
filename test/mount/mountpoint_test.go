package mount

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// An operator replaces a mount that is in use: umount -l, mount again, and end the old process.
func sigtermUnmountsOnlyItsOwnMount(s scene) {
	s.write(s.there+"/file", []byte("in the cluster"))
	logs := s.TempDir()
	oldLog, newLog := filepath.Join(logs, "old"), filepath.Join(logs, "new")
	logHas := func(path, text string) bool {
		log, _ := os.ReadFile(path)
		return strings.Contains(string(log), text)
	}
	dir := mounttest.Dir(s)
	old := exec.Command(s.binary, "mount", s.source(), dir, "--wait", "2m", "--log-file", oldLog, "--foreground")
	s.check(old.Start())
	defer old.Wait()
	defer mounttest.Unmount(dir)
	s.eventually("the old mount has begun", func() bool { return logHas(oldLog, "msg=mounted") })
	user := s.open(dir+"/file", os.O_RDONLY)
	defer user.Close()
	s.check(unix.Unmount(dir, unix.MNT_DETACH))
	s.check(exec.Command(s.binary, "mount", s.source(), dir, "--wait", "2m", "--log-file", newLog).Run())

	s.check(old.Process.Signal(syscall.SIGTERM))
	s.eventually("the signal has been heeded", func() bool { return logHas(oldLog, "still mounted") || logHas(newLog, "unmounted") })
	s.wantContent(dir+"/file", []byte("in the cluster"))
	mounttest.Unmount(dir)
	s.eventually("the new mount ends", func() bool { return logHas(newLog, "unmounted") })
}

// mount -a makes another mount unless it finds the very text that is in fstab.
func aMountIsNamedAsItWasGiven(s scene) {
	source := strings.Replace(s.source(), s.path, ",127.0.0.1"+s.path, 1) // The second address has no port.
	dir := mounttest.Start(s, s.binary, source).Dir
	if mounts := string(must(os.ReadFile("/proc/self/mounts"))); !strings.Contains(mounts, source+" "+dir+" ") {
		s.Errorf("%s is not among:\n%s", source, mounts)
	}
}
