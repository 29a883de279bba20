package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
	"shoal/test/openbug"
)

func TestTheParentOfAnOpenDirectoryFollowsItsMove(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/old", "/old/dir", "/old/dir/below", "/new")
	dir := s.open(s.here+"/old/dir", os.O_RDONLY)
	below := s.open(s.here+"/old/dir/below", os.O_RDONLY)
	s.check(unix.Rename(s.there+"/old/dir", s.there+"/new/dir"))
	s.check(unix.Mkdirat(int(dir.Fd()), "../sibling", 0o755))
	s.check(unix.Rmdir(s.there + "/new/sibling"))

	s.mkdirs(s.there, "/new/deeper")
	s.check(unix.Rename(s.there+"/new/dir", s.there+"/new/deeper/renamed"))
	s.check(unix.Mkdirat(int(below.Fd()), "../../uncle", 0o755))
	s.check(unix.Rmdir(s.there + "/new/deeper/uncle"))

	s.write(s.there+"/new/deeper/renamed/result", []byte("1"))
	s.check(unix.Rename(s.there+"/new/deeper/renamed", s.there+"/top"))
	s.check(unix.Renameat(int(dir.Fd()), "result", int(dir.Fd()), "../result"))
	s.wantContent(s.there+"/result", []byte("1"))
}

// openDirectoryThatLeaves returns a descriptor of one that another machine has since moved out of its mount.
func (s scene) openDirectoryThatLeaves() int {
	s.mkdirs(s.there, "/mounted", "/mounted/dir", "/outside")
	s.path = "/mounted"
	dir := int(s.open(mounttest.Start(s, s.binary, s.source()).Dir+"/dir", os.O_RDONLY).Fd())
	s.check(unix.Rename(s.there+"/mounted/dir", s.there+"/outside/dir"))
	return dir
}

func TestTheParentOfADirectoryThatHasLeftTheMountIsRefusedToOPath(t *testing.T) {
	openbug.OnRequest(t, "GUEST10", `got <nil>, want stale`)
	s, _ := newDistantScene(t)
	parent, err := unix.Openat(s.openDirectoryThatLeaves(), "..", unix.O_PATH|unix.O_CLOEXEC, 0)
	unix.Close(parent)
	s.wantError(err, unix.ESTALE)
}

func TestGetcwdFollowsARenameOnceACallHasReachedTheMount(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.there, "/old", "/old/d")
	const script = `cd "$1/old/d" && mv "$2/old/d" "$2/old/e" && touch f && env pwd -P`
	got := string(must(exec.Command("sh", "-c", script, "sh", s.here, s.there).Output()))
	must(os.Stat(s.there + "/old/e/f"))
	if got != s.here+"/old/e\n" {
		t.Errorf("getcwd gives %s", got)
	}
}

func TestTheParentOfADirectoryThatHasLeftTheMountIsRefused(t *testing.T) {
	s, _ := newDistantScene(t)
	dir := s.openDirectoryThatLeaves()
	s.wantError(unix.Mkdirat(dir, "../sibling", 0o755), unix.ESTALE)
	s.wantError(unix.Fchmodat(dir, "..", 0o700, 0), unix.ESTALE)
	s.check(unix.Mkdirat(dir, "child", 0o755))
	must(os.Stat(s.there + "/outside/dir/child"))
}

func TestAParentIsFollowedIntoADirectoryThatRootMayNotSearch(t *testing.T) {
	const owner = 1234
	s := newPrivateHome(t, owner)
	home := s.there + "/export/home"
	job := exec.Command("sh", "-c", "read line; cat ../witness")
	job.Dir = mounttest.Start(t, s.binary, s.source()).Dir + "/home/run"
	job.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner, Gid: owner}}
	input := must(job.StdinPipe())
	s.check(job.Start())
	err := errors.Join(os.Mkdir(home+"/done", 0o755), os.WriteFile(home+"/done/witness", nil, 0o644), unix.Rename(home+"/run", home+"/done/run"))
	s.check(errors.Join(err, input.Close(), job.Wait()))
}

// The workers hold the locks that the mount's own lookup needs.
func TestAParentIsNeverWrongWhileRenamesGoOn(t *testing.T) {
	const workers = 8
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/todo", "/todo/job", "/done")
	job, done := int(s.open(s.here+"/todo/job", os.O_RDONLY).Fd()), int(s.open(s.here+"/done", os.O_RDONLY).Fd())
	for worker := range workers {
		s.write(fmt.Sprint(s.here, "/todo/job/", worker), nil)
	}
	var renames atomic.Int64
	stop := s.repeatInBackground(workers, func(worker int) {
		name := fmt.Sprint(worker)
		if err := errors.Join(unix.Renameat(job, name, done, name), unix.Renameat(done, name, job, name)); err != nil {
			t.Error(err)
		}
		renames.Add(1)
	})
	awaitRenames := func() {
		target := renames.Load() + 2*workers
		s.eventually("the renames go on", func() bool { return renames.Load() >= target })
	}
	awaitRenames()
	s.check(unix.Rename(s.there+"/todo/job", s.there+"/done/job"))
	made := make(chan error, 1)
	go func() { made <- unix.Mkdirat(job, "../sibling", 0o755) }()
	awaitRenames()
	stop()
	if err := <-made; err != nil {
		s.wantError(err, unix.ESTALE)
		s.eventually("the move is followed", func() bool { return unix.Mkdirat(job, "../sibling", 0o755) == nil })
	}
	s.check(unix.Rmdir(s.there + "/done/sibling"))
}
