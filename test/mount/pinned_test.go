package mount

import (
	"bytes"
	"os"
	"testing"

	"shoal/test/openbug"
)

// readIntoMapping has the mapped page dropped while the read waits for the network.
func readIntoMapping(t *testing.T, opensSourceFirst bool) {
	const script = `
def open_source(): return os.open(sys.argv[1] + "/source", os.O_RDONLY)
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
	s, network := newLoneDistantScene(t)
	sample := randomBytes(4096)
	s.write(s.there+"/source", sample)
	s.write(s.there+"/file", make([]byte, 4096))
	job := s.startJob(script, s.here, map[bool]string{true: "first", false: "last"}[opensSourceFirst])
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	network.heal()
	s.check(job.Wait())
	if !bytes.Equal(must(os.ReadFile(s.there+"/file")), sample) {
		t.Error("the bytes that were read into the mapping are lost")
	}
}

func TestBytesThatAreReadIntoAMappingAreKept(t *testing.T) { readIntoMapping(t, false) }

// The reader waits at the end of the log with sendfile, which reads the same pages as read does, but asks the
// mount nothing. So it copies as soon as the kernel's size is raised. A long log makes dropping it all slow.
// What is left of the bug needs a busy machine.
func TestAReaderWithAMappingFindsNoZerosAtTheEndOfAGrowingLog(t *testing.T) {
	openbug.OnRequest(t, "DOCK4", `the reader has found b'\\x00`)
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
