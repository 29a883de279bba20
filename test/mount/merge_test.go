package mount

import (
	"bytes"
	"os"
	"testing"

	"shoal/internal/mount/mounttest"
)

// These tests are of mapped pages that another machine changes too.

// onOldAndNewLinux is runPython on each kind of mount.
func onOldAndNewLinux(t *testing.T, script string, flags ...string) {
	s, _ := newDistantScene(t)
	for _, kind := range []string{"--as-on-old-linux=false", "--as-on-old-linux"} {
		t.Log(kind)
		s.here = mounttest.Start(t, s.binary, s.source(), append(flags, kind)...).Dir
		s.runPython(script)
	}
}

func TestTwoMachinesKeepEachOthersBytesInAMappedPage(t *testing.T) {
	onOldAndNewLinux(t, `
write(there, b"-" * 100)
def fill(path, first):
    pages = mapped(os.open(path, os.O_RDWR), 100)
    for i in range(first, 100, 2):
        pages[i] = b"x"
        msync(pages)
threads = [threading.Thread(target=fill, args=args) for args in [(here, 0), (there, 1)]]
for thread in threads: thread.start()
for thread in threads: thread.join()
assert read(there) == b"x" * 100, read(there)
`)
}

func TestAConflictFailsTheMsyncAndSparesOtherPages(t *testing.T) {
	onOldAndNewLinux(t, `
write(there, b"-" * 8192)
rival = os.open(there, os.O_WRONLY) # A later open would have an old kernel's pages stored first.
pages = mapped(os.open(here, os.O_RDWR), 8192)
pages[0] = pages[4096] = b"h"
os.write(rival, b"t")
os.close(rival)
assert libc.msync(pages, 8192, 4) != 0, "msync has succeeded"
assert read(there)[::4096] == b"th", read(there)[::4096]
`, "--cache", "1h") // Otherwise the check of each second might send the pages first.
}

func TestAStoreOfWhatAPageAlreadyShowsGoesOverAnotherMachinesByte(t *testing.T) {
	onOldAndNewLinux(t, `
write(there, b"-")
page = mapped(os.open(here, os.O_RDWR), 1)
assert page[0] == b"-"
write(there, b"t", "r+b")
page[0] = b"-"
msync(page)
assert read(there) == b"-", f"the file holds {read(there)}"
`, "--cache", "1h")
}

func TestAStoreOfTheOldValueFollowsEveryKindOfAckedChange(t *testing.T) {
	s, _ := newDistantScene(t)
	// Without a cache, the check of each second could show the kernel the empty file between the two truncations.
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.runPython(`
size = 2 << 20
def store():
    pages = mapped(os.open(there, os.O_RDWR), 2)
    pages[:] = b"tt"
    msync(pages)
def stream(): write(there, b"t" * size, "r+b") # Only its COMMIT has attributes.
def truncate():
    os.truncate(there, 0)
    os.truncate(there, size)
for change, old in (store, b"--"), (stream, b""), (truncate, b"--"):
    here, there = here + "x", there + "x"
    write(there, old)
    os.truncate(there, size)
    page = mapped(os.open(here, os.O_RDWR), 2)
    shown = page[0]
    change()
    neighbour = read(there)[1:2]
    page[0] = shown
    msync(page)
    assert read(there)[:2] == shown + neighbour, (change, read(there)[:2])
`)
}

func TestAMountThatHasLostItsMapLeaseMergesNothing(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", bytes.Repeat([]byte("-"), 8192))
	job := s.startJob(`
pages = mapped(os.open(sys.argv[1], os.O_RDWR), 8192)
pages[:]
step()
pages[:2], pages[4096] = b"-h", b"h"
step()
assert libc.msync(pages, 8192, 4) != 0, "msync has succeeded"
`, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	writer := s.open(s.there+"/file", os.O_WRONLY)
	must(writer.WriteString("t"))
	s.check(writer.Close())
	job.goOn()
	job.awaitStep()
	network.heal()
	job.goOn()
	s.check(job.Wait())
	want := bytes.Repeat([]byte("-"), 8192)
	want[0], want[4096] = 't', 'h'
	s.wantContent(s.there+"/file", want)
}

func TestAStoreFromBeforeATruncationDoesNotLandInTheHoleThatFollows(t *testing.T) {
	onOldAndNewLinux(t, `
write(there, bytes(100))
pages = mapped(os.open(here, os.O_RDWR), 100)
pages[50] = b"h"
os.truncate(there, 0)
os.truncate(there, 100)
libc.msync(pages, 100, 4)
assert read(there) == bytes(100), read(there)
`, "--cache", "1h")
}

func TestALinkWhoseReplyIsLostDropsNoMappedPage(t *testing.T) {
	s, network := newLoneDistantScene(t)
	network.afterLink.Store(new(network.hangUp))
	s.runPython(`
file = os.open(here, os.O_RDWR | os.O_CREAT)
os.write(file, bytes(8192))
pages = mapped(file, 8192)
pages[4096] = b"h"
assert libc.linkat(file, b"", -100, here.encode() + b".link", 0x1000) == 0 # AT_EMPTY_PATH
msync(pages)
assert read(there)[::4096] == b"\0h", read(there)[::4096]
`)
}

func TestAMappedPageUndoesNoTruncation(t *testing.T) {
	onOldAndNewLinux(t, `
write(there, bytes(100))
pages = mapped(os.open(here, os.O_RDWR), 100)
pages[50] = b"h"
os.truncate(there, 10)
assert libc.msync(pages, 100, 4) != 0, "msync has succeeded"
assert read(there) == bytes(10), read(there)
`, "--cache", "1h")
}

// The twins of the first pages have lost their bytes by the time that those are written and truncated.
func TestThisMountsOwnChangesAreNoConflictForALargeMapping(t *testing.T) {
	onOldAndNewLinux(t, `
size = 8 << 20
write(there, b"-" * size)
writer, file = os.open(here, os.O_WRONLY), os.open(here, os.O_RDWR)
pages = mapped(file, size)
pages[:]
for page in range(4): pages[page * 4096] = b"s"
os.pwrite(file, b"w", 4097)
os.pwrite(writer, b"w", 8193)
os.ftruncate(file, 3 * 4096 + 2)
os.fsync(file)
assert (read(there)[::4096], read(there)[1::4096]) == (b"ssss", b"-ww-")
`, "--memory", "8MiB")
}

// A page that is dropped loses whatever is being read straight into it.
func TestOpensAndStatsDropNoPageThatOnlyThisMountHasChanged(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6): sys.exit() # Such a kernel reads through its pages, and drops them.
write(there, b"-" * 4096)
pages = mapped(os.open(here, os.O_RDWR), 4096)
for letter in b"abc":
    pages[0] = letter
    msync(pages)
    os.stat(here)
    for flags in os.O_RDONLY, os.O_WRONLY, os.O_RDWR: os.close(os.open(here, flags))
    is_cached = ctypes.c_byte()
    assert libc.mincore(pages, 4096, ctypes.byref(is_cached)) == 0 and is_cached, "the page has been dropped"
write(there, b"t", "r+b")
os.stat(here)
assert pages[0] == b"t"
`)
}

func TestALargeMappingIsRewritten(t *testing.T) {
	onOldAndNewLinux(t, `
size = (4 << 20) + 1
write(there, b"-" * size)
pages = mapped(os.open(here, os.O_RDWR), size)
for content in os.urandom(size), bytes(size):
    pages[:] = content
    msync(pages)
    assert read(there) == content
`)
}

func TestAWriteBeyondTheEndShowsNoZerosInPlaceOfAnotherMachinesBytes(t *testing.T) {
	onOldAndNewLinux(t, `
for flags in 0, os.O_DIRECT:
    write(there, b".")
    file = os.open(here, os.O_RDWR | flags)
    fcntl.fcntl(file, fcntl.F_SETFL, 0)
    page = mapped(os.open(here, os.O_RDWR), 5)
    def start(size):
        try: return os.pread(file, size, 0)
        except OSError: assert flags # Only a descriptor that has lost O_DIRECT is refused the last page.
        return page[:size]
    start(1)
    write(there, b"bbb", "ab")
    os.pwrite(file, b"a", 4)
    got = start(5)
    assert got == b".bbba", got
    os.close(file)
`)
}
