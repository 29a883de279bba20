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
