package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

func TestAsOnOldLinux(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux").Dir
	stoppable := mounttest.Start(t, s.binary, s.source())
	for name, test := range map[string]func(scene){
		"AWriteOutlastsARefetchOfItsPage":      func(s scene) { aWriteOutlastsARefetchOfItsPage(s, stoppable) },
		"AnUnlockWaitsForWriteBacks":           anUnlockWaitsForWriteBacks,
		"AnUnlockWaitsForPagesThatWereNotRead": anUnlockWaitsForPagesThatWereNotRead,
		"ALastCloseWaitsForWriteBacks":         aLastCloseWaitsForWriteBacks,
		"AWriteToPartOfAnUncachedPageEnds":     aWriteToPartOfAnUncachedPageEnds,
		"AppendsAndPlainWritesGoRoundThePages": appendsAndPlainWritesGoRoundThePages,
	} {
		t.Run(name, func(t *testing.T) {
			s := s
			s.T = t
			test(s)
		})
	}
}

// The write's second page comes from a mount that is stopped. That holds it up after the kernel has copied the first.
func aWriteOutlastsARefetchOfItsPage(s scene, stoppable mounttest.Mount) {
	const script = `
here, stoppable, server = sys.argv[1], sys.argv[2], int(sys.argv[3])
file = os.open(here + "/file", os.O_RDWR)
pages = mapped(file, 8192)
source = os.open(stoppable + "/source", os.O_RDONLY)
late = (ctypes.c_char * 4096).from_address(libc.mmap(None, ctypes.c_size_t(4096), 1, 2, source, ctypes.c_long(0)))
os.kill(server, signal.SIGSTOP)
def is_stopped(thread): return "stopped" in open(f"/proc/{server}/task/{thread}/status").read()
while not all(map(is_stopped, os.listdir(f"/proc/{server}/task"))): time.sleep(0.01)
writer = threading.Thread(target=os.pwritev, args=(file, [b"n" * 4096, late], 0))
writer.start()
while "D (disk sleep)" not in open(f"/proc/self/task/{writer.native_id}/status").read(): time.sleep(0.01)
time.sleep(0.1)
os.open(here + "/file", os.O_RDONLY) # which drops the pages
pages[0] = b"n"
os.kill(server, signal.SIGCONT)
writer.join()
sys.exit(libc.msync(pages, 8192, 4) != 0)
`
	s.write(s.there+"/file", make([]byte, 8192))
	s.write(s.there+"/source", bytes.Repeat([]byte("n"), 4096))
	s.check(s.startJob(script, s.here, stoppable.Dir, strconv.Itoa(stoppable.Process.Pid)).Wait())
	s.wantContent(s.there+"/file", bytes.Repeat([]byte("n"), 8192))
}

// The mount takes the page for cached, but the writer has it locked.
func aWriteToPartOfAnUncachedPageEnds(s scene) {
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
reader = threading.Thread(target=os.pread, args=(file, 3, 0))
reader.start()
reader.join()
os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
os.pwrite(file, b"new", 0)
os.close(file)
`
	s.write(s.there+"/part", []byte("old bytes"))
	s.check(s.startJob(script, s.here+"/part").Wait())
	s.wantContent(s.there+"/part", []byte("new bytes"))
}

// No reader can then find bytes in a page that the file does not have there, or zeros in their place.
func appendsAndPlainWritesGoRoundThePages(s scene) {
	for _, flags := range []int{os.O_WRONLY, os.O_RDWR | os.O_APPEND} {
		s.write(s.there+"/log", nil)
		writer, reader := s.open(s.here+"/log", flags), s.open(s.here+"/log", os.O_RDONLY)
		must(writer.Write(randomBytes(2 * os.Getpagesize())))
		mapping := must(unix.Mmap(int(reader.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED))
		var isCached byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&isCached)))
		s.check(errors.Join(unix.Munmap(mapping), writer.Close(), reader.Close()))
		if errno != 0 || isCached != 0 {
			s.Errorf("with the flags %#x, the write has gone through a page (%v)", flags, errno)
		}
	}
}

// A newer kernel would wait for them anyway. So the test looks for what makes an older one wait: the mount opens the file.
func anUnlockWaitsForWriteBacks(s scene) {
	const script = `
import fcntl
IN_OPEN = 0x20
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 3)
fcntl.flock(file, fcntl.LOCK_EX)
pages[:] = b"new"
if sys.argv[3] == "unmapped":
    libc.munmap(ctypes.byref(pages), ctypes.c_size_t(3))
opens = libc.inotify_init1(os.O_NONBLOCK)
libc.inotify_add_watch(opens, sys.argv[1].encode(), IN_OPEN)
fcntl.flock(file, fcntl.LOCK_UN)
assert libc.read(opens, ctypes.create_string_buffer(4096), 4096) > 0, "nothing has waited for the write-backs"
assert open(sys.argv[2], "rb").read() == b"new"
`
	for _, name := range []string{"mapped", "unmapped"} {
		s.write(s.there+"/"+name, []byte("old"))
		s.check(s.startJob(script, s.here+"/"+name, s.there+"/"+name, name).Wait())
	}
}

// watchingOpens goes by the same sign as anUnlockWaitsForWriteBacks.
const watchingOpens = `
import fcntl
def watch_opens():
    IN_OPEN = 0x20
    opens = libc.inotify_init1(os.O_NONBLOCK)
    libc.inotify_add_watch(opens, sys.argv[1].encode(), IN_OPEN)
    return opens
def check(opens):
    assert libc.read(opens, ctypes.create_string_buffer(4096), 4096) > 0, "nothing has waited for the write-backs"
    assert open(sys.argv[2], "rb").read(3) == b"new"
`

// A write of a whole page leaves it cached, so the mapping needs no READ.
func anUnlockWaitsForPagesThatWereNotRead(s scene) {
	const script = watchingOpens + `
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
fcntl.flock(file, fcntl.LOCK_EX)
os.write(file, bytes(os.sysconf("SC_PAGESIZE")))
mapped(file, 3)[:] = b"new"
opens = watch_opens()
fcntl.flock(file, fcntl.LOCK_UN)
check(opens)
`
	s.check(s.startJob(script, s.here+"/written", s.there+"/written").Wait())
}

// The lock goes with the munmap. The page is written back under the other open file, which was mapped last.
func aLastCloseWaitsForWriteBacks(s scene) {
	const script = watchingOpens + `
file, other = os.open(sys.argv[1], os.O_RDWR), os.open(sys.argv[1], os.O_RDWR)
fcntl.flock(file, fcntl.LOCK_EX)
pages, idle = mapped(file, 3), mapped(other, 3)
os.close(file)
if sys.argv[3] == "both-closed":
    os.close(other)
pages[:] = b"new"
opens = watch_opens()
libc.munmap(ctypes.byref(pages), ctypes.c_size_t(3))
fcntl.flock(os.open(sys.argv[2], os.O_RDWR), fcntl.LOCK_EX)
check(opens)
`
	for _, name := range []string{"one-closed", "both-closed"} {
		s.write(s.there+"/"+name, []byte("old"))
		s.check(s.startJob(script, s.here+"/"+name, s.there+"/"+name, name).Wait())
	}
}

// Each thread waits for the cluster, so none ends during the cut. No file may take the places of others.
func TestLastClosesTakeFewThreadsOnOldLinux(t *testing.T) {
	const script = `
import fcntl
paths = [f"{sys.argv[1]}/{i % int(sys.argv[2])}" for i in range(24)]
for path in set(paths):
    idle = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(idle, b"old")
    os.fsync(idle)
readers = [os.open(path, os.O_RDONLY) for path in paths]
for reader in readers:
    fcntl.flock(reader, fcntl.LOCK_SH)
    os.read(reader, 3)
step()
for reader in readers:
    os.close(reader)
step()
for path in set(paths):
    fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
`
	s, network := newLoneDistantScene(t)
	old := mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--as-on-old-linux")
	t.Cleanup(network.heal)
	for _, c := range []struct{ files, threads int }{{1, 1}, {24, 16}} {
		dir := fmt.Sprint("/", c.files)
		s.mkdirs(s.there, dir)
		job := s.startJob(script, old.Dir+dir, strconv.Itoa(c.files))
		job.awaitStep()
		network.isCut.Store(true)
		job.goOn()
		job.awaitStep()
		s.eventually("the closes wait for write-backs", func() bool { return countOpeningThreads(old.Process) >= c.threads })
		time.Sleep(500 * time.Millisecond) // for any more to start
		if got := countOpeningThreads(old.Process); got > c.threads {
			t.Errorf("the closes of %d files have taken %d threads, want %d", c.files, got, c.threads)
		}
		network.heal()
		job.goOn()
		s.check(job.Wait())
	}
}

// countOpeningThreads counts those that wait in an open.
func countOpeningThreads(process *os.Process) (count int) {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", process.Pid))) {
		call, _ := os.ReadFile(path) // It may have ended.
		if bytes.HasPrefix(call, fmt.Appendf(nil, "%d ", unix.SYS_OPENAT)) {
			count++
		}
	}
	return count
}

func TestAnUnmountLeavesTheKernelItsWriteBacksOnOldLinux(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	old := mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux")
	s.unmountBeforeALastClose(old.Dir, old.Process)
}

// A newer kernel has sent the pages when munmap returns. So this looks for what an older one needs: the file system
// outlasts the unmount, if the mount has yet to hear of a last close. That is so here because it has been stopped.
func (s scene) unmountBeforeALastClose(dir string, server *os.Process) {
	const script = `
IN_UNMOUNT = 0x2000
here, server = sys.argv[1], int(sys.argv[2])
file = os.open(here + "/file", os.O_RDWR)
pages = mapped(file, 3)
os.close(file)
unmounts = libc.inotify_init1(os.O_NONBLOCK)
assert libc.inotify_add_watch(unmounts, here.encode(), IN_UNMOUNT) >= 0
os.kill(server, signal.SIGSTOP)
def is_stopped(thread): return "stopped" in open(f"/proc/{server}/task/{thread}/status").read()
while not all(map(is_stopped, os.listdir(f"/proc/{server}/task"))): time.sleep(0.01)
libc.munmap(ctypes.byref(pages), ctypes.c_size_t(3))
assert libc.umount(here.encode()) == 0, "the unmount has failed"
assert libc.read(unmounts, ctypes.create_string_buffer(4096), 4096) < 0, "the unmount has ended the kernel's connection"
`
	s.write(s.there+"/file", []byte("old"))
	s.check(s.startJob(script, dir, strconv.Itoa(server.Pid)).Wait())
}

func (s scene) mountOldAt(dir string) mounttest.Mount {
	s.check(os.Mkdir(dir, 0o755))
	return mounttest.StartAt(s, s.binary, s.source(), dir, "--as-on-old-linux")
}

// The mount's way to its own directory leads through itself, whose root the kernel locks for a create.
func TestAMountThatIsBoundOverItsParentOpensFilesOnOldLinux(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	top := mounttest.Dir(t)
	old := s.mountOldAt(top + "/stage")
	s.check(unix.Mount(old.Dir, top, "", unix.MS_BIND, ""))
	// Nothing but a forced unmount would end the deadlock.
	defer time.AfterFunc(patience, func() { unix.Unmount(top, unix.MNT_FORCE) }).Stop()
	defer unix.Unmount(top, unix.MNT_DETACH)
	s.check(s.startJob(`os.close(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT))`, top+"/file").Wait())
}

func TestAMountInOneThatIsCutOffOpensFilesOnOldLinux(t *testing.T) {
	const script = `
os.chdir(sys.argv[1])
step()
os.close(os.open("file", os.O_RDWR | os.O_CREAT))
`
	s, network := newLoneDistantScene(t)
	job := s.startJob(script, s.mountOldAt(s.here+"/inner").Dir)
	job.awaitStep()
	network.isCut.Store(true)
	healing := time.AfterFunc(patience, network.heal)
	job.goOn()
	err := job.Wait()
	if !healing.Stop() {
		t.Fatal("the open has waited for the outer mount")
	}
	network.heal()
	s.check(err)
}

// As in aLastCloseWaitsForWriteBacks, but neither a descriptor nor the mount's directory leads to the file.
func TestALastCloseAfterAnUnmountWaitsForWriteBacksOnOldLinux(t *testing.T) {
	const script = watchingOpens + `
MNT_DETACH = 2
file, other = os.open(sys.argv[1], os.O_RDWR), os.open(sys.argv[1], os.O_RDWR)
fcntl.flock(file, fcntl.LOCK_EX)
pages, idle = mapped(file, 3), mapped(other, 3)
os.close(file)
os.close(other)
pages[:] = b"new"
opens = watch_opens()
assert libc.umount2(os.path.dirname(sys.argv[1]).encode(), MNT_DETACH) == 0
libc.munmap(ctypes.byref(pages), ctypes.c_size_t(3))
fcntl.flock(os.open(sys.argv[2], os.O_RDWR), fcntl.LOCK_EX)
check(opens)
`
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux").Dir
	s.write(s.there+"/file", []byte("old"))
	s.check(s.startJob(script, s.here+"/file", s.there+"/file").Wait())
}

func TestAnUnprivilegedUnlockWaitsForWriteBacksOnOldLinux(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = s.mountWithout("-sys_ptrace,-dac_read_search", "--as-on-old-linux")
	anUnlockWaitsForWriteBacks(s)
}

func TestTheUnmountOfABoundMountLeavesTheKernelItsWriteBacksOnOldLinux(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	old, bound := mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux"), mounttest.Dir(t)
	s.check(unix.Mount(old.Dir, bound, "", unix.MS_BIND, ""))
	mounttest.Unmount(old.Dir)
	s.unmountBeforeALastClose(bound, old.Process)
}

// It could not keep the kernel's connection until the file's pages had come.
func TestADetachedMountOpensNothingThatCanBeMappedForWritingOnOldLinux(t *testing.T) {
	const script = `
MNT_DETACH = 2
os.chdir(sys.argv[1])
assert libc.umount2(sys.argv[1].encode(), MNT_DETACH) == 0
os.close(os.open("file", os.O_WRONLY | os.O_CREAT))
assert libc.open(b"file", os.O_RDWR) < 0, "the file has been opened"
`
	s, _ := newLoneDistantScene(t)
	s.check(s.startJob(script, mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux").Dir).Wait())
}

func TestAMappedFileThatWasRemovedElsewhereCanBeUnlockedOnOldLinux(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux").Dir
	s.runPython(`
write(there, b"old")
file = os.open(here, os.O_RDWR)
fcntl.flock(file, fcntl.LOCK_EX)
assert mapped(file, 3)[:] == b"old"
os.unlink(there)
fcntl.flock(file, fcntl.LOCK_UN)
`)
}
