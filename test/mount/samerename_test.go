package mount

import (
	"bytes"
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// loseRename has the other machine make the same rename, between this one's lookups of the two names.
func (s scene) loseRename(network *network, from, to string) {
	s.Helper()
	win := sync.OnceValue(func() error { return unix.Rename(s.there+from, s.there+to) })
	network.beforeLookup.Store(new(func(call []byte) {
		if bytes.Contains(call, []byte("claimed")) {
			win()
		}
	}))
	defer network.beforeLookup.Store(nil)
	err := unix.Rename(s.here+from, s.here+to)
	s.check(win())
	if err != unix.ENOENT {
		s.Errorf("the second rename of %s gives %v", from, err)
	}
	must(os.Stat(s.here + to))
}

// That is how workers claim a task.
func TestOnlyOneOfTwoMachinesMakesTheSameRename(t *testing.T) {
	s, network := newDistantScene(t)
	s.loseRenames(network)
}

func TestOnlyOneOfTwoMachinesMakesTheSameRenameInACachedDirectory(t *testing.T) {
	for _, option := range []string{"dir-cache", "cache"} {
		t.Run(option, func(t *testing.T) {
			s, network := newDistantScene(t)
			s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--"+option, "1h").Dir
			s.loseRenames(network)

			// This time the kernel has seen both names before the rename begins.
			s.check(unix.Rename(s.there+"/todo/claimed1", s.there+"/todo/done"))
			must(os.Stat(s.here + "/todo/done"))
			s.wantError(unix.Rename(s.here+"/todo/claimed1", s.here+"/todo/done"), unix.ENOENT)
		})
	}
}

func TestOnlyOneOfTwoMachinesMakesTheSameRenameForACallerThatTheMountCannotSee(t *testing.T) {
	s, network := newDistantScene(t)
	confined := s.binaryUnder("unshare", "--pid --kill-child")
	s.here = mounttest.Start(t, confined, "nfs://"+network.listener.Addr().String()+"/").Dir
	s.loseRenames(network)
}

// The kernel locks directories, and joins the ends of a FIFO, by its own inodes.
func TestWhatIsRenamedInACachedDirectoryStaysOneInode(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	s.mkdirs(s.here, "/dir")
	s.check(unix.Mkfifo(s.here+"/fifo", 0o644))
	s.lockDirectory(s.here + "/dir")
	s.open(s.here+"/fifo", os.O_RDONLY|unix.O_NONBLOCK)
	for _, name := range []string{"/dir", "/fifo"} {
		s.check(unix.Rename(s.there+name, s.there+name+"2"))
	}
	s.wantLocked(s.here + "/dir2")
	s.open(s.here+"/fifo2", os.O_WRONLY|unix.O_NONBLOCK) // which fails if it finds no reader
}

func (s scene) loseRenames(network *network) {
	s.mkdirs(s.there, "/todo", "/running", "/todo/dir1", "/todo/dir2")
	for _, name := range []string{"1", "2", "3", "claimed3"} {
		s.write(s.there+"/todo/"+name, []byte(name))
	}
	s.loseRename(network, "/todo/1", "/todo/claimed1")
	s.loseRename(network, "/todo/2", "/running/claimed2")
	s.open(s.here+"/todo/claimed3", os.O_RDONLY)
	s.loseRename(network, "/todo/3", "/todo/claimed3")
	s.wantContent(s.here+"/todo/claimed3", []byte("3"))
	s.loseRename(network, "/todo/dir1", "/todo/claimed-dir1")
	s.loseRename(network, "/todo/dir2", "/running/claimed-dir2")
}

// The same thread meets one file under two names, and no rename has been lost.
func TestAFileThatIsMetUnderTwoNamesStaysOneFile(t *testing.T) {
	s, _ := newDistantScene(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, here := range []string{s.here, mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir} {
		s.write(s.there+"/first", []byte("bytes"))
		must(os.Stat(here + "/first"))
		s.check(unix.Rename(s.there+"/first", s.there+"/second"))
		s.check(unix.Rename(here+"/second", here+"/third"))

		s.check(unix.Link(s.there+"/third", s.there+"/link"))
		s.check(unix.Rename(here+"/third", here+"/link")) // which does nothing
		for _, name := range []string{"/third", "/link"} {
			s.wantContent(here+name, []byte("bytes"))
			s.check(unix.Unlink(here + name))
		}
	}
}
