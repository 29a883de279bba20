package mount

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// These tests rename by unix.Rename, since os.Rename might stat a name first.

// withAndWithoutCache runs a test twice, each time in an empty directory.
func (s scene) withAndWithoutCache(test func(scene)) {
	for name, here := range map[string]string{"plain": s.here, "cached": mounttest.Start(s, s.binary, s.source(), "--cache", "24h").Dir} {
		s.Run(name, func(t *testing.T) {
			s := scene{t, s.Cluster, s.binary, "/" + name, here + "/" + name, s.there + "/" + name}
			s.check(os.Mkdir(s.here, 0o755))
			test(s)
		})
	}
}

func (s scene) mkdirs(top string, dirs ...string) {
	s.Helper()
	for _, dir := range dirs {
		s.check(os.Mkdir(top+dir, 0o755))
	}
}

// operate runs one of the operator's commands.
func (s scene) operate(args ...string) {
	s.Helper()
	if output, err := exec.Command(s.binary, append(args, "--cluster", s.Path)...).CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, output)
	}
}

func TestAnOpenDirectoryThatAnotherMachineHasMovedCanBeMovedOn(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = s.mountUntracing()
	s.moveOpenDirectoriesOn()
}

func (s scene) moveOpenDirectoriesOn() {
	s.mkdirs(s.here, "/todo", "/running", "/done", "/todo/first", "/todo/job", "/todo/job/logs")
	s.open(s.here+"/todo/first", os.O_RDONLY)
	s.check(unix.Rename(s.there+"/todo/first", s.there+"/running/first"))
	s.check(unix.Rename(s.here+"/running/first", s.here+"/done/first"))

	s.write(s.here+"/todo/job/result.tmp", []byte("1"))
	job := s.open(s.here+"/todo/job", os.O_RDONLY)
	s.open(s.here+"/todo/job/logs", os.O_RDONLY)
	s.check(unix.Flock(int(job.Fd()), unix.LOCK_EX))
	s.check(unix.Rename(s.there+"/todo/job", s.there+"/running/job"))

	s.check(unix.Rename(s.here+"/running/job/result.tmp", s.here+"/running/job/result"))
	s.wantError(unix.Fstatat(int(job.Fd()), "result.tmp", new(unix.Stat_t), 0), unix.ENOENT)
	s.check(unix.Rename(s.here+"/running/job/logs", s.here+"/done/logs"))
	s.check(unix.Rename(s.here+"/running/job", s.here+"/todo/again"))
	s.check(unix.Rename(s.here+"/todo/again", s.here+"/done/job"))
	s.wantContent(s.here+"/done/job/result", []byte("1"))
	// The kernel locks directories by itself, so this shows that it has only one again.
	s.wantError(unix.Flock(int(s.open(s.here+"/done/job", os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)

	s.mkdirs(s.there, "/todo/listed")
	must(os.ReadDir(s.here + "/todo"))
	s.check(unix.Rename(s.there+"/todo/listed", s.there+"/running/listed"))
	s.check(unix.Rename(s.here+"/running/listed", s.here+"/done/listed"))
}

// wantLocked checks that the kernel takes path for a directory that lockDirectory has locked.
func (s scene) wantLocked(path string) {
	s.Helper()
	s.wantError(unix.Flock(int(s.open(path, os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
}

func (s scene) lockDirectory(path string) {
	s.check(unix.Flock(int(s.open(path, os.O_RDONLY).Fd()), unix.LOCK_EX))
}

func TestADirectoryThatWasMovedAsideIsNotTakenForReplaced(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/current", "/new")
	s.lockDirectory(s.here + "/current")
	s.check(unix.Rename(s.there+"/current", s.there+"/old"))
	s.check(unix.Rename(s.here+"/new", s.here+"/current"))
	s.wantLocked(s.here + "/old")
}

// A lookup that the cluster has answered before a rename can end after it.
func TestLookupsThatOverlapItsRenamesSplitNoDirectory(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/current", "/aside", "/kept")
	var isStopping atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isStopping.Store(true)
	for range 4 {
		readers.Go(func() {
			for !isStopping.Load() {
				os.Stat(s.here + "/current")
			}
		})
	}
	for i := range 30 {
		s.mkdirs(s.here, "/new")
		s.lockDirectory(s.here + "/current")
		aside, kept := fmt.Sprint(s.here, "/aside/", i), fmt.Sprint(s.here, "/kept/", i)
		s.check(unix.Rename(s.here+"/current", aside))
		s.check(unix.Rename(s.here+"/new", s.here+"/current"))
		s.check(unix.Rename(aside, kept))
		s.wantLocked(kept)
	}
}

func TestADirectoryThatWasRemovedWhileOpenCanBeUsedOnceItIsRestored(t *testing.T) {
	s, _ := newDistantScene(t)
	s.withAndWithoutCache(func(s scene) {
		s.operate("project", "add", s.path, "--trash", "1d")
		dir := s.here + "/w"
		s.check(os.Mkdir(dir, 0o755))
		s.write(dir+"/result", []byte("1"))
		for _, remove := range []func(){
			func() { s.check(unix.Rmdir(dir)) },
			func() {
				s.mkdirs(s.here, "/other")
				s.check(unix.Rename(s.here+"/other", dir))
				s.check(unix.Rename(dir, s.here+"/other"))
			},
		} {
			s.open(dir, os.O_RDONLY)
			s.check(os.Remove(dir + "/result"))
			remove()
			s.operate("trash", "restore", s.path+"/w")
			if entries, _ := os.ReadDir(dir); len(entries) != 1 {
				s.Fatalf("the restored directory lists %v", entries)
			}
			s.check(os.Remove(dir + "/result"))
			s.write(dir+"/result", []byte("2"))
		}
	})
}

func TestATreeThatIsRestoredWhileItsFileIsOpenCanBeUsed(t *testing.T) {
	s, _ := newDistantScene(t)
	s.withAndWithoutCache(func(s scene) {
		s.operate("project", "add", s.path, "--trash", "1d")
		s.mkdirs(s.here, "/run", "/run/logs")
		s.write(s.here+"/run/logs/idle", []byte("1"))
		log := s.open(s.here+"/run/logs/log", os.O_RDWR|os.O_CREATE)
		for range 2 {
			s.check(os.RemoveAll(s.here + "/run"))
			s.operate("trash", "restore", s.path+"/run")
			s.wantContent(s.here+"/run/logs/idle", []byte("1"))
			s.write(s.here+"/run/logs/new", []byte("2"))
		}
		must(log.WriteString("3"))
		s.check(log.Close())
		s.wantContent(s.there+"/run/logs/log", []byte("3"))
		s.wantContent(s.there+"/run/logs/new", []byte("2"))
	})
}

func TestAMountThatMayNotTraceCanMoveAMovedDirectoryOn(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = s.mountUntracing()
	for _, dir := range []string{"/todo", "/running", "/done", "/todo/job"} {
		s.check(unix.Mkdir(s.here+dir, 0o755))
	}
	s.check(unix.Rename(s.there+"/todo/job", s.there+"/running/job"))
	s.check(unix.Rename(s.here+"/running/job", s.here+"/done/job")) // os.Rename might stat it first.
}

func TestACachedDirectoryThatAnotherMachineHasMovedCanBeMovedOn(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "24h").Dir
	s.mkdirs(s.here, "/todo", "/running", "/done", "/todo/job", "/todo/job/logs")
	for _, next := range []string{"/todo/job", "/done/job"} {
		s.check(unix.Rename(s.there+"/todo/job", s.there+"/running/job"))
		s.check(unix.Rename(s.here+"/running/job", s.here+next))
	}
	s.mkdirs(s.there, "/todo/listed")
	must(os.ReadDir(s.here + "/todo"))
	s.check(unix.Rename(s.there+"/todo/listed", s.there+"/running/listed"))
	s.check(unix.Rename(s.here+"/running/listed", s.here+"/done/listed"))
}

func TestAnOpenCachedDirectoryThatAnotherMachineHasMovedCanBeMovedOn(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "24h").Dir
	s.moveOpenDirectoriesOn()
}
