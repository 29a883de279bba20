package mount

import (
	"bytes"
	"io"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// The mapping is another process's. A page fault in this one would keep Go from collecting garbage.
func writesSurviveAMappingOfTheirPage(s scene) {
	const counter = `
import mmap, os, sys, time
page = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096)
print(flush=True)
for count in range(1 << 62):
    page[:8] = count.to_bytes(8, "little")
    time.sleep(0.0001)
`
	const start, writes = 2048, 200
	s.requireProgram("python3")
	s.write(s.here+"/file", make([]byte, 4096))
	program := exec.Command("python3", "-c", counter, s.here+"/file")
	output := must(program.StdoutPipe())
	s.check(program.Start())
	defer program.Wait()
	defer program.Process.Kill()
	must(output.Read(make([]byte, 1)))

	file := s.open(s.here+"/file", os.O_WRONLY)
	for i := range int64(writes) {
		must(file.WriteAt([]byte("x"), start+i))
		s.check(file.Sync())
	}
	s.check(file.Close())
	if kept := bytes.Count(must(os.ReadFile(s.there + "/file"))[start:], []byte("x")); kept != writes {
		s.Errorf("%d of %d writes were kept", kept, writes)
	}
}

// sent returns a short file as sendfile gives it.
func sent(file *os.File) string {
	reader, writer, err := os.Pipe()
	if err != nil {
		panic(err)
	}
	defer reader.Close()
	must(unix.Sendfile(int(writer.Fd()), int(file.Fd()), new(int64(0)), 4096))
	writer.Close()
	return string(must(io.ReadAll(reader)))
}

func sendfileSeesWhatWasAckedElsewhere(s scene) {
	s.write(s.there+"/file", nil)
	file, other := s.open(s.here+"/file", os.O_RDONLY), s.open(s.there+"/file", os.O_WRONLY|os.O_SYNC)
	for _, content := range []string{"first", "other", "a longer one"} {
		must(other.WriteAt([]byte(content), 0))
		s.eventually("sendfile gives "+content, func() bool { return sent(file) == content })
	}

	const last = "the longest, under a lock"
	must(other.WriteAt([]byte(last), 0))
	s.check(flock(file, unix.F_RDLCK, true))
	if got := sent(file); got != last {
		s.Errorf("under a lock, sendfile gives %q", got)
	}
}
