package mount

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

var growthSeconds = flag.Int("growth-seconds", 6, "how long a reader follows a growing file")

func TestAPlainReaderOfAGrowingFileFindsNoZerosOnOldLinux(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.remount(network, "--as-on-old-linux")
	s.readGrowingFileBesideChmod(*growthSeconds)
}

// An fchmod gets its reply, and then waits for a core while the log grows. When it goes on, the kernel would clear the new
// line in a page that the reader is copying. That copy waits for a buffer on a mount that is stopped.
func (s scene) readGrowingFileBesideChmod(seconds int) {
	const script = `
here, there, stoppable, server = *sys.argv[1:4], int(sys.argv[4])
line = b"a line of the log"
file = os.open(here + "/log", os.O_RDONLY)
log = os.open(there + "/log", os.O_WRONLY | os.O_APPEND)
core, parent = min(os.sched_getaffinity(0)), os.getpid()
for child in range(5):
    if os.fork() == 0:
        os.sched_setaffinity(0, [core])
        if child == 0: os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while os.getppid() == parent:
            if child == 0: os.fchmod(file, 0o644)
        os._exit(0)
deadline = time.time() + int(sys.argv[5])
while time.time() < deadline:
    source = os.open(stoppable + "/buffer", os.O_RDONLY) # which drops its pages
    buffer = (ctypes.c_char * 100).from_address(libc.mmap(None, ctypes.c_size_t(100), 3, 2, source, ctypes.c_long(0)))
    end = os.fstat(log).st_size
    os.write(log, line)
    os.fstat(file)
    os.kill(server, signal.SIGSTOP)
    waker = threading.Timer(0.1, os.kill, (server, signal.SIGCONT))
    waker.start()
    try: count = os.preadv(file, [buffer], end)
    finally: waker.join()
    if count and buffer[:count] != line:
        sys.exit(f"the reader has found {buffer[:count]}")
    libc.munmap(buffer, ctypes.c_size_t(100))
    os.close(source)
`
	stoppable := mounttest.Start(s, s.binary, s.source())
	s.write(s.there+"/log", []byte("."))
	s.write(s.there+"/buffer", bytes.Repeat([]byte("-"), 100))
	s.check(s.startJob(script, s.here, s.there, stoppable.Dir, fmt.Sprint(stoppable.Process.Pid), fmt.Sprint(seconds)).Wait())
}

// The kernel has copied the record into its page, at the end that it knew.
func TestAnAppendThatGotItsFlagFromFcntlShowsOnlyInItsPlaceOnOldLinux(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--as-on-old-linux", "--cache", "1h").Dir // Nothing then watches the file.
	first, second := strings.Repeat("1", os.Getpagesize()), strings.Repeat("2", os.Getpagesize())
	log := s.open(s.here+"/log", os.O_RDWR|os.O_CREATE)
	must(unix.FcntlInt(log.Fd(), unix.F_SETFL, unix.O_APPEND))
	s.write(s.there+"/log", []byte(first))
	must(log.WriteString(second))
	page := must(unix.Mmap(int(log.Fd()), 0, len(first), unix.PROT_READ, unix.MAP_SHARED))
	defer unix.Munmap(page)
	if got := s.copyOf(page); got != first {
		t.Errorf("the file begins with %.8q", got)
	}
}

// copyOf has the kernel read a mapping, since a fault of Go's own code would keep its processor.
func (s scene) copyOf(mapping []byte) string {
	path := s.TempDir() + "/copy"
	s.write(path, mapping)
	return string(must(os.ReadFile(path)))
}
