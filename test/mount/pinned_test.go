package mount

import (
	"bytes"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// readIntoMapping has the mapped page dropped while the read waits for the network.
func readIntoMapping(s scene, network *network, sourceDir string, opensSourceFirst bool) {
	const script = `
def open_source(): return os.open(sys.argv[3] + "/source", os.O_RDONLY)
source = sys.argv[2] == "first" and open_source()
file = os.open(sys.argv[1] + "/file", os.O_RDWR)
pages = mapped(file, 4096)
source = source or open_source()
step()
reader = threading.Thread(target=libc.read, args=(source, pages, 4096))
reader.start()
time.sleep(0.5)
libc.mmap(None, ctypes.c_size_t(4096), 3, 1, file, ctypes.c_long(0))
os.write(1, b"%10d" % 0)
reader.join()
sys.exit(libc.msync(pages, 4096, 4) != 0)
`
	sample := randomBytes(4096)
	s.write(s.there+"/source", sample)
	s.write(s.there+"/file", make([]byte, 4096))
	job := s.startJob(script, s.here, map[bool]string{true: "first", false: "last"}[opensSourceFirst], sourceDir)
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	network.heal()
	s.check(job.Wait())
	if !bytes.Equal(must(os.ReadFile(s.there+"/file")), sample) {
		s.Error("the bytes that were read into the mapping are lost")
	}
}

func TestBytesThatAreReadIntoAMappingAreKept(t *testing.T) {
	s, network := newLoneDistantScene(t)
	readIntoMapping(s, network, s.here, false)
}

func TestBytesThatAreReadIntoAMappingFromAnotherMountAreKept(t *testing.T) {
	requireMappingQueries(t)
	s, network := newLoneDistantScene(t)
	source := s.here
	s.here = s.there
	readIntoMapping(s, network, source, false)
}

func requireMappingQueries(t *testing.T) {
	const procmapQuery = 0xc0686611
	maps := must(os.Open("/proc/self/maps"))
	defer maps.Close()
	if _, _, err := unix.Syscall(unix.SYS_IOCTL, maps.Fd(), procmapQuery, 0); err == unix.ENOTTY || os.Geteuid() != 0 {
		t.Skip("needs Linux 6.11, and a mount that may trace its caller")
	}
}

// The reader waits at the end of the log with sendfile, which reads the same pages as read does, but asks the
// mount nothing. So it copies as soon as the kernel's size is raised. A long log makes dropping it all slow.
func TestTimedAReaderWithAMappingFindsNoZerosAtTheEndOfAGrowingLog(t *testing.T) {
	requireQuietMachine(t)
	const script = `
line = b"a line of the log"
index = os.open(sys.argv[1] + "/index", os.O_RDWR)
pages = mapped(index, 4096)
file = os.open(sys.argv[1] + "/log", os.O_RDONLY)
log = os.open(sys.argv[2] + "/log", os.O_WRONLY | os.O_APPEND)
output, input = os.pipe()
for raises in [os.fstat, lambda file: os.fchmod(file, 0o644)] * 5:
    os.lseek(file, 0, os.SEEK_SET)
    end = 0
    while got := os.read(file, 1 << 20): end += len(got)
    os.write(log, line)
    call = threading.Thread(target=raises, args=(file,))
    call.start()
    while os.sendfile(input, file, end, 100) == 0: pass
    if (got := os.read(output, 100)) != line:
        sys.exit(f"the reader has found {got}")
    call.join()
`
	s, _ := newDistantScene(t)
	s.write(s.there+"/index", make([]byte, 4096))
	s.write(s.there+"/log", randomBytes(4<<20+1))
	s.check(s.startJob(script, s.here, s.there).Wait())
}

// The reader keeps the last page cached, and so has it in its pipe when the kernel takes in the reply.
func TestTimedAChangeOfAttributesShowsNoZerosInAGrowingLog(t *testing.T) {
	requireQuietMachine(t)
	const script = `
line = b"a line of the log"
file = os.open(sys.argv[1] + "/log", os.O_RDONLY)
writer = os.open(sys.argv[1] + "/log", os.O_WRONLY)
log = os.open(sys.argv[2] + "/log", os.O_WRONLY | os.O_APPEND)
output, input = os.pipe()
def extend(): os.ftruncate(writer, end + len(line))
def chmod(): os.fchmod(writer, 0o644)
for change in [extend, chmod] * 200:
    end = os.fstat(file).st_size
    os.write(log, line)
    call = threading.Thread(target=change)
    call.start()
    while os.sendfile(input, file, end - 1, 100) == 1: os.read(output, 1)
    if (got := os.read(output, 100)[1:]) != line:
        sys.exit(f"during {change.__name__}, the reader has found {got}")
    call.join()
`
	s, _ := newDistantScene(t)
	s.write(s.there+"/log", []byte("."))
	s.check(s.startJob(script, s.here, s.there).Wait())
}

// The kernel writes no page back during a truncation, so a drop would wait until it was given up.
func TestTimedAFileWithADirtyPageIsExtendedAtOnce(t *testing.T) {
	requireQuietMachine(t)
	const script = `
file = os.open(sys.argv[1] + "/file", os.O_RDWR)
pages = mapped(file, 100)
with open(sys.argv[2] + "/file", "ab") as other: other.write(b"appended")
pages[0] = 1
began = time.time()
os.ftruncate(file, 200)
assert time.time() - began < 0.9, "the ftruncate has waited"
`
	s, _ := newDistantScene(t)
	s.write(s.there+"/file", make([]byte, 100))
	s.check(s.startJob(script, s.here, s.there).Wait())
}

// The source is opened first, so the kernel would pin the mapped pages.
func TestAReadThatWouldPinAMappedPageIsRefused(t *testing.T) {
	s, _ := newDistantScene(t)
	if os.Geteuid() != 0 {
		t.Skip("the mount must be allowed to trace its caller")
	}
	s.runPython(`
import mmap
write(there + "-source", b"s" * 8192)
write(there, bytes(4096))
is_old = tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6)
sources = [os.open(here + "-source", flags) for flags in [os.O_DIRECT] + [os.O_RDONLY, os.O_RDWR] * (not is_old)]
file = os.open(here, os.O_RDWR)
pages = mapped(file, 4096)
for source in sources:
    for elsewhere in bytearray(4096), mmap.mmap(-1, 4096), mmap.mmap(file, 4096, mmap.MAP_PRIVATE):
        assert os.preadv(source, [elsewhere], 0) == 4096
    assert libc.read(source, pages, 4096) < 0, "a read into the mapping has succeeded"
    try: os.preadv(source, [bytearray(10), pages], 0)
    except OSError: continue
    sys.exit("a read into the heap and the mapping has succeeded")
`)
}

func TestAReadIntoAMappingOfAnotherMountIsRefused(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
import errno, mmap
write(there, b"-" * 4096)
write(here + ".source", b"s" * 4096)
source = os.open(here + ".source", os.O_RDONLY)
pages = mmap.mmap(os.open(there, os.O_RDWR), 4096)
shared_memory = mmap.mmap(-1, 4096)
assert os.preadv(source, [shared_memory], 0) == 4096
try: os.preadv(source, [pages], 0)
except OSError as refusal: assert refusal.errno == errno.EIO
else: assert tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6), "the read has pinned the page" # Such a kernel copies.
`)
}
