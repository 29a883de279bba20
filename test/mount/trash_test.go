package mount

import (
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// enterProject moves the scene into a new project.
func (s *scene) enterProject(flags ...string) {
	s.path = "/project"
	s.here += s.path
	s.there += s.path
	s.operate(append([]string{"project", "add", s.path}, flags...)...)
}

// The last close gives up the lock, and is still waiting for that answer when the name goes.
func TestAFileThatWasClosedWithItsLockKeepsItsNameInTheTrash(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.enterProject("--trash", "1d")
	s.write(s.here+"/file", []byte("kept"))
	file := s.open(s.here+"/file", os.O_RDWR)
	s.check(flock(file, unix.F_WRLCK, false))
	var isUnlocking atomic.Bool
	network.afterLock.Store(new(func() {
		isUnlocking.Store(true)
		time.Sleep(time.Second)
	}))
	s.check(file.Close())
	s.eventually("the mount has heard of the last close", isUnlocking.Load)
	s.check(unix.Unlink(s.here + "/file"))
	s.operate("trash", "restore", s.path+"/file")
	s.wantContent(s.there+"/file", []byte("kept"))
}

// The kernel reports only 64 last closes at a time, and here as many are waiting to give up their locks.
func TestAFileThatWasClosedInABacklogKeepsItsNameInTheTrash(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.enterProject("--trash", "1d")
	files := make([]*os.File, 65)
	for i := range files {
		files[i] = s.open(s.here+"/"+strconv.Itoa(i), readWrite)
		s.check(flock(files[i], unix.F_WRLCK, false))
	}
	network.afterLock.Store(new(func() { time.Sleep(2 * time.Second) }))
	for _, file := range files {
		s.check(file.Close())
	}
	s.check(unix.Unlink(s.here + "/64"))
	s.eventually("the file has gone", func() bool { return len(s.names(s.there)) == 64 })
	s.operate("trash", "restore", s.path+"/64")
}

func TestAnUnlinkedFileKeepsItsReplacedDirectoryInTheTrash(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	s.enterProject("--trash", "1d")
	s.mkdirs(s.here, "/top", "/top/old", "/top/new")
	file := s.open(s.here+"/top/old/file", readWrite)
	s.check(unix.Unlink(s.here + "/top/old/file"))
	s.check(unix.Rename(s.here+"/top/new", s.here+"/top/old"))
	s.check(file.Close())
	s.eventually("the file has gone", func() bool { return len(s.names(s.there+"/top")) == 1 })
	s.operate("trash", "restore", s.path+"/top")
	if names := s.names(s.there + "/top"); len(names) != 1 {
		t.Errorf("the restore has brought back %q", names)
	}
}
