package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// These tests are of stores into mappings, which must be saved whoever has made them, and whether or not that still runs.

func TestAStoreIntoWhatAnotherMachineHasJustAddedIsSaved(t *testing.T) {
	onOldAndNewLinux(t, `
def append(size): write(there, b"-" * 8, "ab")
def extend(size): os.truncate(there, size)
def allocate(size): os.posix_fallocate(os.open(there, os.O_WRONLY), 0, size)
write(there, b"-" * 8)
page = mapped(os.open(here, os.O_RDWR), 4096)
for i, grow in enumerate([append, extend, allocate] * 2, 1):
    grow(8 * i + 8)
    page[8 * i] = b"s"
    msync(page)
    assert read(there)[8 * i:][:1] == b"s", (grow, read(there))
`, "--cache", "1h") // Otherwise the check of each second might show the growth first.
}

// Each rank has closed its descriptor, and calls no msync.
func TestRanksThatFillOneFileAndExitKeepAllTheirStores(t *testing.T) {
	const ranks, size = 4, 4 * mib
	const script = `
rank, ranks, size = map(int, sys.argv[2:])
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, size)
os.close(file)
step()
for offset in range(rank * 64, size, ranks * 64):
    pages[offset:offset + 64] = b"s" * 64
libc.munmap(pages, ctypes.c_size_t(size))
os._exit(0)
`
	s, _ := newDistantScene(t)
	s.write(s.there+"/file", make([]byte, size))
	var jobs []pythonJob
	var mounts []string
	for rank := range ranks {
		mounts = append(mounts, mounttest.Start(t, s.binary, s.source()).Dir)
		jobs = append(jobs, s.startJob(script, mounts[rank]+"/file", fmt.Sprint(rank), fmt.Sprint(ranks), fmt.Sprint(size)))
		jobs[rank].awaitStep()
	}
	for _, job := range jobs {
		job.goOn()
	}
	for rank, job := range jobs {
		s.check(job.Wait())
		must(os.Stat(mounts[rank] + "/file")) // which waits for an old kernel's pages
	}
	s.wantContent(s.there+"/file", bytes.Repeat([]byte("s"), size))
}

// The kernel sends pages under the descriptor that was mapped last.
func TestAnOldFailureOfAnotherDescriptorCostsAMappingNothing(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.runPython(`
write(there, b"-")
failed = os.open(here, os.O_RDWR) # Every descriptor that is open shares the conflict.
page = mapped(os.open(here, os.O_RDWR), 1)
page[0] = b"h"
write(there, b"t", "r+b")
assert libc.msync(page, 1, 4) != 0, "the conflict has not been reported"
libc.munmap(page, 1)

file = os.open(here, os.O_RDWR)
page = mapped(file, 1)
view = mapped(failed, 1)
page[0] = b"s"
msync(page)
assert read(there) == b"s", read(there)
`)
}

func TestReadersAreServedWhileTheirOwnMachineShortensTheFile(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", bytes.Repeat([]byte("-"), 3000))
	reader := s.startJob(`
step()
file = os.open(sys.argv[1], os.O_RDONLY)
os.fstat(file)
os.sendfile(os.open("/dev/null", os.O_WRONLY), file, 0, 100)
`, s.here+"/file")
	reader.awaitStep()
	file := s.open(s.here+"/file", os.O_WRONLY)
	read := make(chan error, 1)
	network.afterSetAttr.Store(new(func() {
		reader.goOn()
		read <- reader.Wait()
	}))
	s.check(file.Truncate(1000))
	s.check(<-read)
}

// Its blocks are too old for the cluster when the network returns, and its own earlier ones have changed the file.
func TestTheBytesOfAnEndedProgramAreStoredUnlessTheirOwnRangeHasChanged(t *testing.T) {
	const script = `
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(file, b"first ")
os.fsync(file)
step()
os.write(file, b"second")
step()
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", nil)
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	job.kill()
	s.awaitEnd("the job", job.Wait)
	time.Sleep(time.Second) // Changes that are closer together may go in either order.
	neighbour := s.open(s.there+"/file", os.O_WRONLY)
	must(neighbour.WriteString("F"))
	s.check(errors.Join(neighbour.Chmod(0o600), neighbour.Close()))
	network.heal()
	must(os.Stat(s.here + "/file")) // which waits for whatever the mount still holds
	s.wantContent(s.there+"/file", []byte("First second"))
}

func TestAPageThatWasSentBeforeAKillDoesNotGoOverBytesThatWereWrittenAgain(t *testing.T) {
	s, network := newLoneDistantScene(t)
	rerunWhileAPageIsOnItsWay(s, network, "child", "munmap")
}

// A child is really killed. Its page is answered before it is stored, so it ends as soon as it would on an old kernel.
func TestAKilledProgramsSlowPageDoesNotGoOverBytesThatWereWrittenAgainOnOldLinux(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.remount(network, "--as-on-old-linux")
	rerunWhileAPageIsOnItsWay(s, network, "child", "store")
}

// Each kernel holds its dirty page back until its truncation is answered, so the answers must not both wait for those.
func TestTwoMachinesShortenAFileAtOnceAndKeepTheirUnsavedStores(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", bytes.Repeat([]byte("-"), 100))
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 100)
step()
pages[int(sys.argv[2])] = b"s"
os.ftruncate(file, int(sys.argv[3]))
sys.exit(libc.msync(pages, 100, 4) != 0)
`
	first, second := s.startJob(script, s.here+"/file", "0", "50"), s.startJob(script, s.there+"/file", "1", "10")
	first.awaitStep()
	second.awaitStep()
	network.afterSetAttr.Store(new(func() {
		second.goOn()
		time.Sleep(100 * time.Millisecond)
	}))
	first.goOn()
	if errors.Join(first.Wait(), second.Wait()) != nil {
		t.Fatal("an msync has failed")
	}
	s.wantContent(s.there+"/file", []byte("ss--------"))
}

// The child has stored nothing, and the other machine changes only the mode.
func TestAParentKeepsItsMappedPagesAlthoughAHelperIsKilledInAnOutage(t *testing.T) {
	const script = `
pages = mapped(os.open(sys.argv[1], os.O_RDWR), 3)
helper = os.fork()
if helper == 0:
    time.sleep(600)
step()
pages[:] = b"own"
threading.Timer(1, os.kill, (helper, signal.SIGKILL)).start()
if libc.msync(pages, 3, 4) != 0:
    sys.exit("msync has failed")
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", []byte("---"))
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	time.Sleep(3 * time.Second)
	s.check(os.Chmod(s.there+"/file", 0o600))
	network.heal()
	s.check(job.Wait())
}

func TestALockFileCoversAMappedFileBesideIt(t *testing.T) {
	onOldAndNewLinux(t, `
write(there, bytes(1))
machines = [(os.open(path + ".lock", os.O_RDWR | os.O_CREAT), mapped(os.open(path, os.O_RDWR), 1)) for path in (here, there)]
for lock, counter in machines * 5:
    fcntl.flock(lock, fcntl.LOCK_EX)
    counter[0] = counter[0][0] + 1
    fcntl.flock(lock, fcntl.LOCK_UN)
assert read(here) == bytes([10]), read(here)
`)
}

func TestAHolderWhoseLockIsBrokenCannotStoreIntoAFileBesideIt(t *testing.T) {
	s, _ := newDistantScene(t)
	s.write(s.there+"/file", []byte("new"))
	job := s.startJob(`
import fcntl
fcntl.flock(os.open(sys.argv[1] + "/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
pages = mapped(os.open(sys.argv[1] + "/file", os.O_RDWR), 3)
step()
pages[:] = b"old"
assert libc.msync(pages, 3, 4) != 0, "msync has succeeded"
`, s.here)
	job.awaitStep()
	s.operate("locks", "break", "/lock")
	job.goOn()
	s.check(job.Wait())
	s.wantContent(s.there+"/file", []byte("new"))
}

func TestATruncationThatIsRefusedBesideODirectChangesNothing(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.runPython(`
write(there, b"-" * 5000)
file = os.open(here, os.O_RDWR)
mapped(file, 1)[0]
os.open(here, os.O_RDWR | os.O_DIRECT)
write(there, b"+" * 5000, "ab")
try:
    os.ftruncate(file, 7000)
    size = 7000
except OSError:
    size = 10000
assert len(read(there)) == size, (len(read(there)), size)
`)
}

// The kernel sends at most 64 last closes and write-backs at once. The first page is held until all the closes have been sent.
func TestManyLastClosesOfLockFilesLeaveRoomForThePagesThatTheyAwait(t *testing.T) {
	const script = `
import fcntl
pages = mapped(os.open(sys.argv[1] + "/table", os.O_RDWR), 8192)
locks = [os.open(f"{sys.argv[1]}/{i}", os.O_WRONLY | os.O_CREAT) for i in range(80)]
for lock in locks: fcntl.flock(lock, fcntl.LOCK_EX)
pages[0] = pages[4096] = b"s"
step()
for lock in locks: os.close(lock)
step()
sys.exit(libc.msync(pages, 8192, 4) != 0)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/table", make([]byte, 8192))
	job := s.startJob(script, s.here)
	t.Cleanup(func() {
		if t.Failed() {
			unix.Unmount(s.here, unix.MNT_FORCE) // Nothing else ends such a deadlock.
		}
	})
	job.awaitStep()
	areClosed := make(chan struct{})
	network.beforeWrite.Store(new(func() { <-areClosed }))
	job.goOn()
	job.awaitStep()
	close(areClosed)
	job.goOn()
	s.awaitEnd("the job", job.Wait)
}

func TestAnUnlockShowsItsWritesToAMappingElsewhere(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
write(there, bytes(1))
lock, kept = os.open(here + ".lock", os.O_RDWR | os.O_CREAT), os.open(here, os.O_WRONLY)
seen = mapped(os.open(there, os.O_RDWR), 1)
def by_write(value): os.pwrite(kept, value, 0)
def by_mapping(value):
    file = os.open(here, os.O_RDWR)
    page = mapped(file, 1)
    os.close(file)
    page[0] = value
    libc.munmap(page, 1)
    os.stat(here + ".lock") # The kernel reports the last close meanwhile.
for i, save in enumerate([by_write, by_mapping] * 2, 1):
    seen[0]
    fcntl.flock(lock, fcntl.LOCK_EX)
    save(bytes([i]))
    fcntl.flock(lock, fcntl.LOCK_UN)
    assert seen[0] == bytes([i]), (save, seen[0])
`)
}

// A page that is dropped loses whatever is being read straight into it.
func TestTheUnlockOfAnotherFileSavesAMappedPageAndKeepsIt(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6): sys.exit() # Such a kernel drops its pages at a new mtime.
write(there, b"-" * 4096)
lock = os.open(here + ".lock", os.O_RDWR | os.O_CREAT)
pages = mapped(os.open(here, os.O_RDWR), 4096)
fcntl.flock(lock, fcntl.LOCK_EX)
pages[0] = b"s"
fcntl.flock(lock, fcntl.LOCK_UN)
is_cached = ctypes.c_byte()
assert libc.mincore(pages, 4096, ctypes.byref(is_cached)) == 0 and is_cached, "the page has been dropped"
assert read(there)[:1] == b"s"
`)
}

// The kernel sends pages under whichever open file was mapped last.
func TestAnOwnersStoresAreSavedAfterAnotherMapperHasLostItsRight(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
def map_as(user):
    os.setegid(500)
    os.seteuid(user)
    pages = mapped(os.open(here, os.O_RDWR), 5)
    os.seteuid(0)
    return pages
write(there, b".....")
os.chown(there, 1001, 500)
os.chmod(there, 0o664)
owners, members = map_as(1001), map_as(1002)
os.chmod(here, 0o644)
owners[:] = b"saved"
msync(owners)
assert read(there) == b"saved", read(there)
`)
}

func TestALockFileCoversAMappingFromAParentThatHasEnded(t *testing.T) {
	s, _ := newDistantScene(t)
	s.storeIntoAnInheritedMappingUnderALockFile()
}

// In the control, the parent lives on.
func (s scene) storeIntoAnInheritedMappingUnderALockFile() {
	s.runPython(`
def is_flushed(suffix, is_orphan):
    write(there + suffix, b"0")
    (hear, tell), (wait, release) = os.pipe(), os.pipe()
    if (parent := os.fork()) == 0:
        os.close(release)
        file = os.open(here + suffix, os.O_RDWR)
        page = mapped(file, 1)
        os.close(file)
        parent = os.getpid()
        if os.fork() == 0:
            while is_orphan and os.getppid() == parent: time.sleep(0.01)
            lock = os.open(here + ".lock", os.O_RDWR | os.O_CREAT)
            fcntl.flock(lock, fcntl.LOCK_EX)
            page[0] = b"1"
            fcntl.flock(lock, fcntl.LOCK_UN)
            os.write(tell, b".")
            os.read(wait, 1)
        elif not is_orphan:
            os.wait()
        os._exit(0)
    os.close(tell)
    assert os.read(hear, 1)
    seen = read(there + suffix)
    os.close(release)
    os.waitpid(parent, 0)
    return seen == b"1"
if not is_flushed("1", False): sys.exit("the control's store is not there")
if not is_flushed("2", True): sys.exit("the orphan's store is not there after its unlock")
`)
}
