package mount

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A log is emptied by its rotation on another machine, and grows again.
func TestSendfileFollowsAFileThatShrankAndGrew(t *testing.T) {
	s, _ := newDistantScene(t)
	s.write(s.there+"/log", randomBytes(20000))
	log, sink := s.open(s.here+"/log", os.O_RDONLY), s.open(t.TempDir()+"/sink", os.O_WRONLY|os.O_CREATE)
	for _, size := range []int{100, 9000} {
		s.write(s.there+"/log", randomBytes(size))
		s.eventually("sendfile gives the whole file", func() bool {
			return must(unix.Sendfile(int(sink.Fd()), int(log.Fd()), new(int64), mib)) == size
		})
	}
}

// A library that two machines use is replaced on one, as by an upgrade.
func TestAProgramKeepsItsMappedPagesWhenTheFileIsRemovedElsewhere(t *testing.T) {
	const script = `
import mmap, sys
file = open(sys.argv[1])
pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
before = pages[:]
print(flush=True)
input()
assert pages[:] == before
`
	s, _ := newDistantScene(t)
	s.requireProgram("python3")
	s.write(s.there+"/library", randomBytes(mib))
	job := exec.Command("python3", "-c", script, s.here+"/library")
	input, output := must(job.StdinPipe()), must(job.StdoutPipe())
	s.check(job.Start())
	must(output.Read(make([]byte, 1)))

	user := s.open(s.there+"/library", os.O_RDONLY)
	s.check(os.Remove(s.there + "/library"))
	time.Sleep(3 * time.Second) // The mount checks its open files every second.
	s.check(user.Close())
	s.eventually("the file has gone", func() bool { return len(s.names(s.here)) == 0 })
	must(input.Write([]byte("\n")))
	s.check(job.Wait())
}

func TestAWriteWithRWFNoAppendGoesToItsOffset(t *testing.T) {
	s, _ := newDistantScene(t)
	if os.Geteuid() != 0 {
		t.Skip("the mount must be allowed to trace its caller")
	}
	s.write(s.here+"/file", []byte("0123"))
	file := s.open(s.here+"/file", os.O_WRONLY|os.O_APPEND)
	if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("XX")}, 0, unix.RWF_NOAPPEND); err != nil {
		t.Skip(err) // Linux has had it since 6.9.
	}
	s.check(file.Close())
	s.wantContent(s.there+"/file", []byte("XX23"))
}
