package mount

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// withDirtyHeader runs do while a program has stored into its mapping of a file's first six bytes.
func withDirtyHeader(s scene, file *os.File, do func()) {
	const script = `
import mmap
header = mmap.mmap(3, 6)
header[:] = b"HEADER"
print(flush=True)
input()
header.flush()
`
	s.requireProgram("python3")
	job := exec.Command("python3", "-c", script)
	job.ExtraFiles = []*os.File{file}
	input, output := must(job.StdinPipe()), must(job.StdoutPipe())
	s.check(job.Start())
	must(output.Read(make([]byte, 1)))
	do()
	must(input.Write([]byte("\n")))
	s.awaitEnd("the job", job.Wait)
}

// A program keeps a header in a mapping, and another machine appends to the file.
func TestADirtyHeaderZeroesNothingThatWasAppendedElsewhere(t *testing.T) {
	const want = "HEADER and a record"
	s, _ := newDistantScene(t)
	sink := s.open(t.TempDir()+"/sink", os.O_WRONLY|os.O_CREATE)
	waysToLearnTheSize := map[string]func(*os.File){
		"stat": func(file *os.File) { must(file.Stat()) },
		"lock": func(file *os.File) { s.check(flock(file, unix.F_WRLCK, true)) },
		"wait": func(file *os.File) {
			s.eventually("the kernel has the new size", func() bool {
				return must(unix.Sendfile(int(sink.Fd()), int(file.Fd()), new(int64), mib)) == len(want)
			})
		},
	}
	for name, learnSize := range waysToLearnTheSize {
		s.write(s.there+"/"+name, []byte("header"))
		file := s.open(s.here+"/"+name, os.O_RDWR)
		withDirtyHeader(s, file, func() {
			appender := s.open(s.there+"/"+name, os.O_WRONLY|os.O_APPEND)
			must(appender.WriteString(" and a record"))
			s.check(appender.Close())
			learnSize(file)
		})
		if got := string(must(os.ReadFile(s.there + "/" + name))); got != want {
			t.Errorf("after a %s, the file holds %q", name, got)
		}
	}
}

// A write to a later page extends the file, and leaves the kernel its padded page.
func TestStoresIntoWhatWasPaddingAreKept(t *testing.T) {
	const script = `
import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
header = mmap.mmap(file, 6)
header[:] = b"HEADER"
os.pwrite(file, b"end", 1 << 16)
page = mmap.mmap(file, 12)
for record in b"a\0bc\0d", b"\0x\0c\0\0":
    page[6:] = record
    page.flush()
    assert open(sys.argv[2], "rb").read(12) == b"HEADER" + record
`
	s, _ := newDistantScene(t)
	s.requireProgram("python3")
	s.write(s.there+"/file", []byte("header"))
	if output, err := exec.Command("python3", "-c", script, s.here+"/file", s.there+"/file").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

// A store that repeats an earlier one changes nothing in its page. If another machine has written in between, it must be written or refused.
func TestWhatWasPaddingIsOrdinaryOnceAWriteHasExtendedTheFile(t *testing.T) {
	const script = `
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None) # Python's own mmap would stat the file, and map no more than its size.
libc.mmap.restype = ctypes.c_void_p
file = os.open(sys.argv[1], os.O_RDWR)
address = libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0))
page = (ctypes.c_char * 4096).from_address(address)
def store():
    page[100:104] = b"here"
    return libc.msync(page, ctypes.c_size_t(4096), 4) == 0 # MS_SYNC
assert page[:6] == b"header"
os.pwrite(file, b"end", 1 << 16)
assert store()
for learns_of_it in True, False:
    other = os.open(sys.argv[2], os.O_RDWR)
    os.pwrite(other, b"away", 100)
    os.close(other)
    if learns_of_it: os.fstat(file)
    is_saved = store()
    assert is_saved or not learns_of_it, "msync has failed"
    assert open(sys.argv[2], "rb").read()[100:104] == (b"here" if is_saved else b"away"), "the last acked bytes are lost"
`
	s, _ := newDistantScene(t)
	s.requireProgram("python3")
	s.write(s.there+"/file", []byte("header"))
	if output, err := exec.Command("python3", "-c", script, s.here+"/file", s.there+"/file").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

// Another machine fills a file that this one has seen empty, and gives it the name that this one is about to create.
func TestZerosAreStoredAfterACreateHasFoundAFileThatHasGrown(t *testing.T) {
	const script = `
os.open(sys.argv[1] + "/draft", os.O_PATH)
step()
file = os.open(sys.argv[1] + "/file", os.O_RDWR | os.O_CREAT)
pages = mapped(file, 16384)
assert pages[:] == b"x" * 16384
pages[:] = bytes(16384)
sys.exit(libc.msync(pages, 16384, 4) != 0)
`
	s, network := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--cache", "24h").Dir
	s.write(s.there+"/draft", nil)
	job := s.startJob(script, s.here)
	job.awaitStep()
	s.write(s.there+"/draft", bytes.Repeat([]byte("x"), 16384))
	network.beforeCreate.Store(new(func() { unix.Rename(s.there+"/draft", s.there+"/file") }))
	job.goOn()
	s.check(job.Wait())
	s.wantContent(s.there+"/file", make([]byte, 16384))
}

// Its plain writes must go on working: dd removes the flag for its last block.
func TestADescriptorThatHasLostODirectNeitherReadsPaddingNorAppends(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6): sys.exit() # There all descriptors go through the pages.
write(there, b"-" * 4097)
file = os.open(here, os.O_RDWR | os.O_DIRECT)
assert os.pread(file, 10, 4096) == b"-"
fcntl.fcntl(file, fcntl.F_SETFL, 0)
assert os.pread(file, 1, 0) == b"-"
assert libc.pread(file, ctypes.create_string_buffer(1), 1, ctypes.c_long(4096)) < 0, "the last page has been read"
os.pwrite(file, b"w", 4097)
fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
assert libc.write(file, b"a", 1) < 0, "an append has gone through the pages"
os.close(file)
assert read(there)[4096:] == b"-w"
`)
}

// elsewhere reads a byte into the kernel's pages, on a thread that then stays, and reports whether it could.
const withDirectDescriptor = `
import concurrent.futures
if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6): sys.exit()
write(there, b"-" * 4097)
file, other = os.open(here, os.O_RDWR | os.O_DIRECT), os.open(here, os.O_RDONLY)
thread = concurrent.futures.ThreadPoolExecutor(1)
def elsewhere(offset): return thread.submit(os.sendfile, os.pipe()[1], other, offset, 1).exception() is None
def can_read(offset): return libc.pread(file, ctypes.create_string_buffer(9), 9, ctypes.c_long(offset)) >= 0
`

func TestADescriptorThatHasLostODirectMeetsNoPaddingThatAnotherHasCached(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(withDirectDescriptor + `
assert elsewhere(4096)
fcntl.fcntl(file, fcntl.F_SETFL, 0)
assert not can_read(4096), "a read beyond the end has had the cached page"
assert not elsewhere(4096), "the page was cached while that read may have been under way"
os.close(file)
deadline = time.time() + 60 # The kernel reports a last close later.
while not elsewhere(4096): assert time.time() < deadline
`)
}

func TestADescriptorThatHasLostODirectMeetsNoPageThatAChmodMayYetClear(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(withDirectDescriptor + `
fcntl.fcntl(file, fcntl.F_SETFL, 0)
thread.submit(os.fchmod, other, 0o600).result()
write(there, b"+" * 8191, "ab")
os.fstat(file)
assert not can_read(4096), "the page was cached while the chmod may have been held up"
assert elsewhere(4096) and can_read(4096)
`)
}

func TestAFileThatIsOpenWithODirectCanBeMappedToItsEnd(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(withDirectDescriptor + `
pages = mapped(file, 4097)
assert os.lseek(file, 0, os.SEEK_END) == 4097
pages[4096] = b"m"
assert os.pread(file, 4096, 4096) == b"m"
assert elsewhere(4096)
`)
}
