package mount

import (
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
pages = mapped(os.open(here, os.O_RDWR), 8192)
pages[0] = pages[4096] = b"h"
write(there, b"t", "r+b")
assert libc.msync(pages, 8192, 4) != 0, "msync has succeeded"
assert read(there)[::4096] == b"th", read(there)[::4096]
`, "--cache", "1h") // Otherwise the check of each second might send the pages first.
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
