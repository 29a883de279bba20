package mount

import (
	"os"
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
