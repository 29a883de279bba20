package mount

import (
	"bytes"
	"os"
	"testing"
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
