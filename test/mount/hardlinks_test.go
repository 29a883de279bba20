package mount

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// repeatInBackground has some goroutines call work again and again, until stop is called or the test ends.
func (s scene) repeatInBackground(count int, work func(worker int)) (stop func()) {
	var isStopping atomic.Bool
	var workers sync.WaitGroup
	for worker := range count {
		workers.Go(func() {
			for !isStopping.Load() {
				work(worker)
			}
		})
	}
	stop = func() {
		isStopping.Store(true)
		workers.Wait()
	}
	s.Cleanup(stop)
	return stop
}

// writeWithTwoNames makes a file here that holds "old".
func (s scene) writeWithTwoNames(first, second string) {
	s.write(s.here+first, []byte("old"))
	s.check(unix.Link(s.here+first, s.here+second))
}

// The kernel would take the two names for one file, and so send no RENAME.
func TestACachedMountRenamesANameThatIsNoLongerALinkToItsTarget(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.there, "/dir")
	for _, kernel := range []string{"--as-on-old-linux=false", "--as-on-old-linux"} {
		s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h", kernel).Dir
		for next, latest := range map[string]string{"/next": "/latest" + kernel, "/dir/next": "/above" + kernel} {
			s.check(unix.Mknod(s.here+next, unix.S_IFREG|0o644, 0))
			s.check(unix.Link(s.here+next, s.here+latest))
			s.check(unix.Unlink(s.there + next))
			s.write(s.there+next, []byte("new"))
			s.check(unix.Rename(s.here+next, s.here+latest))
			s.wantContent(s.there+latest, []byte("new"))
			s.eventually("the new name leads to the new file", func() bool { return string(must(os.ReadFile(s.here+latest))) == "new" })

			s.check(unix.Link(s.here+latest, s.here+next))
			s.check(unix.Unlink(s.there + latest))
			err := unix.Rename(s.here+latest, s.here+next)
			for err == unix.EINTR { // The close of the file may not have reached the mount yet.
				err = unix.Rename(s.here+latest, s.here+next)
			}
			s.wantError(err, unix.ENOENT)
			s.check(unix.Unlink(s.here + next))
		}
	}
}

// renameOpenLinkAfterLoss checks that a descriptor keeps its path.
func (s scene) renameOpenLinkAfterLoss(flags ...string) {
	s.here = mounttest.Start(s, s.binary, s.source(), append(flags, "--cache", "1h")...).Dir
	s.writeWithTwoNames("/removed", "/kept")
	file := s.open(s.here+"/kept", os.O_RDONLY)
	s.check(unix.Unlink(s.there + "/removed"))
	s.check(unix.Rename(s.here+"/kept", s.here+"/moved"))
	if path := must(os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))); path != s.here+"/moved" {
		s.Errorf("the descriptor's path is %s", path)
	}
}

func TestAnOpenLinkKeepsItsPathWhenAnotherIsRemoved(t *testing.T) {
	s, _ := newDistantScene(t)
	var major, minor int
	must(fmt.Sscanf(string(must(os.ReadFile("/proc/sys/kernel/osrelease"))), "%d.%d", &major, &minor))
	if slices.Compare([]int{major, minor}, []int{6, 6}) < 0 {
		t.Skip("this kernel is not told to stop caching a name")
	}
	s.renameOpenLinkAfterLoss()
}

func TestAnOldKernelRenamesAnOpenLinkWhenAnotherIsRemoved(t *testing.T) {
	s, _ := newDistantScene(t)
	s.renameOpenLinkAfterLoss("--as-on-old-linux")
}

// The readers' replies can bring the new count of links before the kernel takes one off by itself.
func TestAFileCanBeLinkedJustAfterItHasLostAnotherName(t *testing.T) {
	s, network := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--cache", "1h").Dir
	s.writeWithTwoNames("/kept", "/spare")
	file := int(s.open(s.here+"/kept", unix.O_PATH).Fd())
	wantLinks := func(want uint32) {
		var stat unix.Statx_t
		err := unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_NLINK, &stat)
		if err != nil || stat.Nlink != want {
			t.Errorf("statx gives %d links and %v, want %d", stat.Nlink, err, want)
		}
	}
	for _, loseName := range []func() error{
		func() error {
			network.afterRemove.Store(new(func() { wantLinks(1) }))
			return unix.Unlink(s.here + "/spare")
		},
		func() error {
			s.write(s.here+"/other", nil)
			network.afterRename.Store(new(func() { wantLinks(1) }))
			return unix.Rename(s.here+"/other", s.here+"/spare")
		},
	} {
		s.check(loseName())
		s.check(unix.Linkat(file, "", unix.AT_FDCWD, s.here+"/new", unix.AT_EMPTY_PATH)) // Like a cached name, that needs no lookup.
		wantLinks(2)
		s.check(unix.Rename(s.here+"/new", s.here+"/spare"))
	}
}

func TestAnOpenLinkInACachedDirectoryIsUnlinkedAfterAnotherWasReplaced(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	s.runPython(`
write(here, b"old")
os.link(here, here + "2")
os.stat(here)
file = os.open(here + "2", os.O_RDONLY)
write(there + ".new", b"new")
os.rename(there + ".new", there)
os.unlink(here + "2")
`)
}

// An unlink holds the top's lock, while the mount tells the kernel of the new mode by a lookup of its own.
func TestTheKernelIsToldOfANewModeWhileTheTopIsLocked(t *testing.T) {
	s, network := newDistantScene(t)
	s.mkdirs(s.here, "/dir")
	s.write(s.here+"/spare", nil)
	file := s.open(s.here+"/dir/file", os.O_WRONLY|os.O_CREATE)
	s.check(os.Chmod(s.there+"/dir/file", 0o600))
	statTook := make(chan time.Duration, 1)
	network.afterRemove.Store(new(func() {
		began := time.Now()
		must(file.Stat())
		statTook <- time.Since(began)
	}))
	s.check(unix.Unlink(s.here + "/spare"))
	const ownLookupLimit = 10 * time.Second
	if <-statTook >= ownLookupLimit {
		t.Error("the mount's lookup has waited for the lock until it gave up")
	}
}

func TestAnOpenLinkIsUnlinkedThroughAMountThatMayNotTrace(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = s.mountUntracing("--dir-cache", "1h")
	s.runPython(`
write(here, b"old")
os.link(here, here + "2")
file = os.open(here + "2", os.O_RDONLY)
os.stat(here)
write(there + ".new", b"new")
os.rename(there + ".new", there)
os.unlink(here + "2")
`)
}

// The kernel has not looked that name up, and would keep the old count for as long as it may.
func TestACachedFileLosesALinkThatIsUnlinkedHere(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.mkdirs(s.there, "/dir")
	s.write(s.there+"/dir/kept", nil)
	s.check(unix.Link(s.there+"/dir/kept", s.there+"/dir/spare"))
	file := s.open(s.here+"/dir/kept", os.O_RDONLY)
	s.check(unix.Unlink(s.here + "/dir/spare"))
	var stat unix.Stat_t
	s.check(unix.Fstat(int(file.Fd()), &stat))
	if stat.Nlink != 1 {
		t.Errorf("the file has %d links", stat.Nlink)
	}
}
