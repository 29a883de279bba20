package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// newPrivateHome returns a scene whose export squashes root, and has a /home that only its owner may search.
func newPrivateHome(t *testing.T, owner int) scene {
	s, _ := newDistantScene(t)
	s.mkdirs(s.there, "/export", "/export/home", "/export/home/run")
	s.write(s.there+"/export/home/file", nil)
	s.write(s.there+"/export/home/run/file", nil)
	s.check(errors.Join(os.Chown(s.there+"/export/home", owner, owner), os.Chmod(s.there+"/export/home", 0o700)))
	s.path = "/export"
	s.operate("export", "add", s.path, "--network", "127.0.0.0/8")
	s.eventually("root is squashed", func() bool {
		os.Remove(s.there + "/export/probe")
		return errors.Is(os.Mkdir(mounttest.Start(s, s.binary, s.source()).Dir+"/probe", 0o755), unix.EACCES)
	})
	return s
}

// A newer kernel keeps the entry anyway. So the test also looks for what makes an older one keep it: the refusal is ENOMEM.
func TestARefusedRootTakesNoDirectoryFromItsUser(t *testing.T) {
	const owner = 1234
	s := newPrivateHome(t, owner)
	for _, cache := range []string{"0", "24h"} {
		home := mounttest.Start(s, s.binary, s.source(), "--as-on-old-linux", "--cache", cache).Dir + "/home"
		job := exec.Command("cat")
		job.Dir = home + "/run"
		job.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner, Gid: owner}}
		input := must(job.StdinPipe())
		s.check(job.Start())
		defer job.Wait()
		defer input.Close()

		s.wantError(unix.Stat(job.Dir, new(unix.Stat_t)), unix.ENOMEM)
		s.wantError(unix.Chmod(job.Dir, 0o777), unix.ENOMEM)
		s.wantError(unix.Mkdir(job.Dir, 0o777), unix.ENOMEM)
		s.wantError(unix.Stat(home+"/absent", new(unix.Stat_t)), unix.EACCES)
		for _, path := range []string{job.Dir, job.Dir + "/file"} {
			for _, flags := range []int{unix.O_RDONLY, unix.O_PATH} {
				_, err := os.OpenFile(path, flags, 0)
				s.wantError(err, unix.ENOMEM)
			}
		}
		if got := must(os.Readlink(fmt.Sprintf("/proc/%d/cwd", job.Process.Pid))); got != job.Dir {
			s.Errorf("the job is now in %s", got)
		}
	}
}

// A statfs asks for no attributes, so only the lookup can refuse it.
func TestACallerWhoCannotBecomeTheOwnerIsRefusedAtOnce(t *testing.T) {
	const owner, stranger = 1234, 1235
	s := newPrivateHome(t, owner)
	home := mounttest.Start(s, s.binary, s.source(), "--as-on-old-linux").Dir + "/home"
	reach := func(path string) error {
		cmd := exec.Command("stat", "--file-system", path)
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Credential:  &syscall.Credential{Uid: stranger, Gid: stranger},
			AmbientCaps: []uintptr{unix.CAP_DAC_OVERRIDE},
		}
		return cmd.Run()
	}
	s.check(runAs(owner, "stat", home+"/run"))
	s.check(reach(home))
	if reach(home+"/run") == nil {
		t.Error("the stranger has reached a private directory")
	}
}

func TestARefusedRootTakesNoFileFromItsUser(t *testing.T) {
	const owner = 1234
	s := newPrivateHome(t, owner)
	file := mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux").Dir + "/home/file"
	const script = `
path, owner = sys.argv[1], int(sys.argv[2])
os.seteuid(owner)
file = os.open(path, os.O_RDONLY)
os.rename(path, path + "2")
os.seteuid(0)
if os.path.exists(path + "2"): sys.exit("root has reached a private file")
if (now := os.readlink(f"/proc/self/fd/{file}")) != path + "2": sys.exit(f"the file is now {now}")
`
	s.check(s.startJob(script, file, strconv.Itoa(owner)).Wait())
}

func TestARefusedRootMayStillUseTheDirectoryThatItIsIn(t *testing.T) {
	const owner = 1234
	s := newPrivateHome(t, owner)
	run := mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux").Dir + "/home/run"
	const script = `
run, owner = sys.argv[1], int(sys.argv[2])
os.seteuid(owner)
os.chdir(run)
os.seteuid(0)
os.stat("file")
try: os.mkdir(run)
except OSError: pass
if not os.path.exists("file"): sys.exit("root is refused its own directory")
`
	s.check(s.startJob(script, run, strconv.Itoa(owner)).Wait())
}

func TestASquashedRootReadsNothingBelowAPrivateDirectory(t *testing.T) {
	const owner = 1234
	s := newPrivateHome(t, owner)
	run := mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux").Dir + "/home/run"
	s.check(runAs(owner, "stat", run))
	dir, err := unix.Open(run, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(dir)
	for range 2 {
		if file, err := unix.Openat(dir, "file", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			unix.Close(file)
			t.Fatal("root has opened a private file")
		}
	}
}
