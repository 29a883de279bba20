package mount

import (
	"fmt"
	"io"
	"os"
	"os/exec"
)

// No test may map a file of a mount into this process, in which the networks run. Go cannot stop a goroutine that is in
// a page fault, so a collection would stop the network that must bring the page, and wait for ever.
// A munmap that waits for its pages likewise keeps the process from getting memory.

// A mapper is a child process that maps an open file, and uses the mapping as it is told.
type mapper struct {
	input  io.Writer
	output io.Reader
}

const mapperScript = `
import ctypes, fcntl, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
protection = 3 if fcntl.fcntl(3, fcntl.F_GETFL) & os.O_RDWR else 1
for line in sys.stdin.buffer:
    verb, offset, size = (int(word) if word.isdigit() else word for word in line.split())
    if verb == b"map":
        address = libc.mmap(None, ctypes.c_size_t(size), protection, 1, 3, ctypes.c_long(0))
        pages = (ctypes.c_char * size).from_address(address)
    elif verb == b"load":
        sys.stdout.buffer.write(pages[offset:offset + size])
    elif verb == b"store":
        pages[offset:offset + size] = sys.stdin.buffer.read(size)
    elif verb == b"unmap":
        assert libc.munmap(pages, ctypes.c_size_t(len(pages))) == 0
    sys.stdout.buffer.write(b".")
    sys.stdout.buffer.flush()
`

// startMapper returns one that shares the open file until the test ends. Its mappings are writable if that is.
func (s scene) startMapper(file *os.File) mapper {
	s.requireProgram("python3")
	cmd := exec.Command("python3", "-c", mapperScript)
	cmd.ExtraFiles = []*os.File{file}
	cmd.Stderr = os.Stderr
	input, output := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	s.check(cmd.Start())
	s.Cleanup(func() {
		input.Close()
		s.awaitEnd("the mapper", cmd.Wait)
	})
	m := mapper{input, output}
	m.ask("start", 0, 0, nil, 0)
	return m
}

// mapFile is startMapper and mapFirst.
func (s scene) mapFile(file *os.File, size int) mapper {
	m := s.startMapper(file)
	m.mapFirst(size)
	return m
}

func (m mapper) mapFirst(size int)             { m.ask("map", 0, size, nil, 0) }
func (m mapper) unmap()                        { m.ask("unmap", 0, 0, nil, 0) }
func (m mapper) load(offset, size int) []byte  { return m.ask("load", offset, size, nil, size) }
func (m mapper) store(offset int, data []byte) { m.ask("store", offset, len(data), data, 0) }

func (m mapper) ask(verb string, offset, size int, data []byte, answerSize int) []byte {
	must(fmt.Fprintf(m.input, "%s %d %d\n%s", verb, offset, size, data))
	answer := make([]byte, answerSize+len("."))
	must(io.ReadFull(m.output, answer))
	return answer[:answerSize]
}
