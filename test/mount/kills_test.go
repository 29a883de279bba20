package mount

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shoal/internal/mount/mounttest"
)

// These tests end programs while their mount is cut off.

// A pythonJob is a script in a process group of its own. It calls step() to wait for the test.
type pythonJob struct {
	scene
	*exec.Cmd
	input  io.Writer
	output io.Reader
}

const jobPrelude = `
import ctypes, os, signal, sys, threading, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def mapped(file, size):
    pages = (ctypes.c_char * size).from_address(libc.mmap(None, ctypes.c_size_t(size), 3, 1, file, ctypes.c_long(0)))
    pages[:]
    return pages
def step():
    os.write(1, b"%10d" % os.getpid())
    os.read(0, 1)
`

func (s scene) startJob(script string, args ...string) pythonJob {
	s.requireProgram("python3")
	cmd := exec.Command("python3", append([]string{"-c", jobPrelude + script}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Stderr = os.Stderr
	j := pythonJob{s, cmd, must(cmd.StdinPipe()), must(cmd.StdoutPipe())}
	s.check(cmd.Start())
	s.Cleanup(func() { cmd.Process.Kill() })
	return j
}

// awaitStep returns the process that has come to one.
func (j pythonJob) awaitStep() int {
	number := make([]byte, 10)
	must(io.ReadFull(j.output, number))
	return must(strconv.Atoi(strings.TrimSpace(string(number))))
}

// finishStep is awaitStep for awaitEnd.
func (j pythonJob) finishStep() error {
	_, err := io.ReadFull(j.output, make([]byte, 10))
	return err
}

func (j pythonJob) goOn() { must(j.input.Write([]byte("\n"))) }

func (j pythonJob) kill() { j.check(syscall.Kill(-j.Process.Pid, syscall.SIGKILL)) }

func (s scene) awaitExiting(process int) {
	s.eventually("the process is exiting", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process))
		return !bytes.Contains(status, []byte("VmSize"))
	})
}

// rerun saves the files on the other machine, heals the network, and checks that they stay as they are.
func (s scene) rerun(network *network, content []byte, names ...string) {
	s.Helper()
	s.rerunBefore(func() error { return nil }, network, content, names...)
}

// rerunBefore is rerun beside a program that can end only once its mapped pages are stored or refused.
func (s scene) rerunBefore(end func() error, network *network, content []byte, names ...string) {
	s.Helper()
	time.Sleep(time.Second) // Changes that are closer together may go in either order.
	for _, name := range names {
		s.write(s.there+"/"+name, content)
	}
	network.heal()
	s.awaitEnd("the first run", end)
	for _, name := range names {
		must(os.Stat(s.here + "/" + name)) // which waits for whatever the mount still holds
		s.wantContent(s.there+"/"+name, content)
	}
}

// Nothing but the loss of its parent shows that the job has been killed: the two share no file.
func TestAProgramThatWasExitingWhenItsJobWasKilledOverwritesNothingNewer(t *testing.T) {
	const script = `
if os.fork():
    time.sleep(600)
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
step()
os.write(file, b"old")
os._exit(0)
`
	s, network := newLoneDistantScene(t)
	job := s.startJob(script, s.here+"/file")
	program := job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	s.awaitExiting(program)
	job.kill()
	s.awaitEnd("the job", job.Wait)
	s.rerun(network, []byte("NEWER"), "file")
}

// A worker's exit status stands for its close. Bytes that were disowned would be
// dropped, for the chmod here as for their age in a long outage.
func TestAWorkerThatExitsKeepsItsBytesAlthoughAHelperIsKilled(t *testing.T) {
	const script = `
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
helper = os.fork()
if helper == 0:
    time.sleep(600)
closed, report = os.pipe()
worker = os.fork()
if worker == 0:
    os.read(closed, 1)
    step()
    os.write(file, b"result")
    os._exit(0)
os.close(file)
os.write(1, b"%10d" % helper)
os.write(report, b".")
os.waitpid(helper, 0)
os.write(1, b"%10d" % helper)
sys.exit(os.waitpid(worker, 0)[1] != 0)
`
	s, network := newLoneDistantScene(t)
	job := s.startJob(script, s.here+"/file")
	helper, worker := job.awaitStep(), job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	s.awaitExiting(worker)
	s.check(syscall.Kill(helper, syscall.SIGKILL))
	job.awaitStep()

	time.Sleep(time.Second)
	s.check(os.Chmod(s.there+"/file", 0o600))
	network.heal()
	s.check(job.Wait())
	s.wantContent(s.there+"/file", []byte("result"))
}

// Its first thread looks like a process that is exiting, and has lost its parent.
func TestADaemonKeepsItsBytesAlthoughItsFirstThreadHasEnded(t *testing.T) {
	const script = `
if os.fork():
    time.sleep(600)
def work():
    file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
    step()
    os.write(file, b"result")
    step()
    try: os.close(file)
    finally: step(); os._exit(0)
threading.Thread(target=work).start()
libc.pthread_exit(0)
`
	s, network := newLoneDistantScene(t)
	job := s.startJob(script, s.here+"/file")
	defer job.Wait()
	defer job.kill()
	s.awaitExiting(job.awaitStep())
	s.check(job.Process.Kill())
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()

	time.Sleep(time.Second)
	s.check(os.Chmod(s.there+"/file", 0o600))
	network.heal()
	job.goOn()
	job.awaitStep()
	s.wantContent(s.there+"/file", []byte("result"))
}

// A dying process closes its files one at a time.
func TestAKilledProgramWithManyFilesOverwritesNothingNewer(t *testing.T) {
	const script = `
if os.fork():
    time.sleep(600)
files = [os.open(sys.argv[1] + "/" + name, os.O_WRONLY | os.O_CREAT) for name in sys.argv[2:]]
step()
for file in files:
    os.write(file, b"old")
step()
`
	s, network := newLoneDistantScene(t)
	var names []string
	for i := range 40 {
		names = append(names, strconv.Itoa(i))
	}
	job := s.startJob(script, append([]string{s.here}, names...)...)
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	job.kill()
	s.awaitEnd("the job", job.Wait)
	s.rerun(network, []byte("NEWER"), names...)
}

// The program's first close is on another mount, and takes half a second to be given up. The file
// is saved again meanwhile, and must not seem older than the second close.
func TestAKilledProgramThatIsSlowToReachItsCloseOverwritesNothingNewer(t *testing.T) {
	const script = `
files = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in sys.argv[1:]]
step()
for file in files:
    os.write(file, b"old")
step()
`
	s, network := newLoneDistantScene(t)
	other := mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/").Dir
	t.Cleanup(network.heal)
	job := s.startJob(script, other+"/first", s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	job.kill()
	time.Sleep(300 * time.Millisecond) // The clocks may differ by less.
	s.write(s.there+"/file", []byte("NEW"))
	s.awaitEnd("the job", job.Wait)

	time.Sleep(time.Second) // A copy that is younger has its grace.
	network.heal()
	must(os.Stat(s.here + "/file")) // which waits for whatever the mount still holds
	s.wantContent(s.there+"/file", []byte("NEW"))
}

// scatter dirties more pages than write-behind takes of one file.
const scatter = `
def scatter(pages, letter):
    for i in range(300):
        pages[i * 8192] = letter
`

// The thread that opened the file has ended. The kernel's reports in the background wait behind a neighbour's pages.
func TestTheMappedPagesOfAKilledProgramOverwriteNothingNewer(t *testing.T) {
	const script = scatter + `
def load():
    global pages
    pages = mapped(os.open(sys.argv[1], os.O_RDWR), 4 << 20)
thread = threading.Thread(target=load)
thread.start()
thread.join()
step()
scatter(pages, b"o")
step()
libc.msync(pages, 4 << 20, 4)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", make([]byte, 4*mib))
	s.write(s.there+"/other", make([]byte, 4*mib))
	job, neighbour := s.startJob(script, s.here+"/file"), s.startJob(script, s.here+"/other")
	job.awaitStep()
	neighbour.awaitStep()
	network.isCut.Store(true)
	for _, j := range []pythonJob{job, neighbour} {
		j.goOn()
		j.awaitStep()
	}
	job.kill()
	s.awaitExiting(job.Process.Pid)
	neighbour.goOn()

	newer := bytes.Repeat([]byte("N"), 4*mib)
	time.Sleep(time.Second)
	s.rerun(network, newer, "file")
	s.awaitEnd("the job", job.Wait)
	s.check(neighbour.Wait())
	must(os.Stat(s.here + "/file"))
	s.wantContent(s.there+"/file", newer)
}

// The dying program has all the file's pages written back, under its own open file.
func TestAKilledProgramLosesNoneOfAnothersMappedPages(t *testing.T) {
	const script = scatter + `
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 4 << 20)
step()
scatter(pages, b"L")
step()
libc.munmap(pages, 4 << 20)
os.close(file)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", make([]byte, 4*mib))
	living := s.startJob(script, s.here+"/file")
	living.awaitStep()
	victim := s.startJob(script, s.here+"/file")
	victim.awaitStep()
	living.goOn()
	living.awaitStep()
	network.isCut.Store(true)
	victim.kill()
	s.awaitExiting(victim.Process.Pid)

	network.heal()
	s.awaitEnd("the killed program", victim.Wait)
	living.goOn()
	s.check(living.Wait())
	if saved := bytes.Count(must(os.ReadFile(s.there+"/file")), []byte("L")); saved != 300 {
		t.Errorf("%d pages of 300 were saved", saved)
	}
}

// Linux turns SIGTERM into SIGKILL only for a thread that has no signal pending.
func TestAFatalSignalEndsAWaitThatAHandledOneHasInterrupted(t *testing.T) {
	const script = `
signal.signal(signal.SIGUSR1, lambda *_: None)
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
step()
os.write(file, b"bytes")
os.write(1, b"%10d" % 0)
os.fsync(file)
`
	s, network := newLoneDistantScene(t)
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	for _, signal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGTERM} {
		time.Sleep(time.Second)
		s.check(job.Process.Signal(signal))
	}
	s.awaitEnd("the program", job.Wait)
}

// The write waits in the kernel for a page that is being read for a program that has gone.
func TestAKilledWriterEndsAlthoughAPageIsBeingReadForAnother(t *testing.T) {
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
page = libc.mmap(None, ctypes.c_size_t(4096), 1, 1, file, ctypes.c_long(0))
step()
reader = threading.Thread(target=libc.madvise, args=(ctypes.c_void_p(page), ctypes.c_size_t(4096), 3)) # MADV_WILLNEED
reader.start()
reader.join()
step()
if sys.argv[2] == "writes":
    os.pwrite(file, b"new", 0)
sys.exit(ctypes.string_at(page, 3) != b"old")
`
	s, network := newLoneDistantScene(t)
	var jobs []pythonJob
	for _, role := range []string{"writes", "reads"} {
		s.write(s.there+"/"+role, []byte("old"))
		jobs = append(jobs, s.startJob(script, s.here+"/"+role, role))
		jobs[len(jobs)-1].awaitStep()
	}
	network.isCut.Store(true)
	for _, job := range jobs {
		job.goOn()
		job.awaitStep()
		job.goOn()
	}
	writer, reader := jobs[0], jobs[1]
	time.Sleep(200 * time.Millisecond) // If the write has not begun by then, the test shows nothing.
	writer.kill()
	s.awaitEnd("the killed program", writer.Wait)
	network.heal()
	s.check(reader.Wait())
}

func TestAThreadThatEndsWhileItsPageArrivesBreaksNoConnection(t *testing.T) {
	const script = `
file = os.open(sys.argv[1], os.O_RDONLY)
page = libc.mmap(None, ctypes.c_size_t(4096), 1, 1, file, ctypes.c_long(0))
step()
reader = threading.Thread(target=libc.madvise, args=(ctypes.c_void_p(page), ctypes.c_size_t(4096), 3)) # MADV_WILLNEED
reader.start()
reader.join()
sys.exit(ctypes.string_at(page, 4096) != b"x" * 4096)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", bytes.Repeat([]byte("x"), 4096))
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.stallsPage.Store(true)
	job.goOn()
	s.check(job.Wait())
	if err := <-network.stalled; err != nil {
		t.Errorf("the mount has hung up on a healthy front-end: %v", err)
	}
}

// The mount cannot tell whether the rename has taken effect.
func TestAnOpenFileOutlivesARenameOverItThatIsKilledInAnOutage(t *testing.T) {
	s, network := newLoneDistantScene(t)
	cut := func() { network.isCut.Store(true) }
	for want, hook := range map[string]*atomic.Pointer[func()]{"old": &network.beforeRename, "new": &network.afterRename} {
		s.write(s.there+"/file", []byte("old"))
		s.write(s.there+"/draft", []byte("new"))
		job := s.startJob(`step(); os.rename(*sys.argv[1:])`, s.here+"/draft", s.here+"/file")
		job.awaitStep()
		file := s.open(s.here+"/file", os.O_RDONLY)
		hook.Store(&cut)
		job.goOn()
		s.eventually("the network is cut", network.isCut.Load)
		job.kill()
		network.hangUp()
		s.awaitEnd("the killed program", job.Wait)
		network.heal()
		if got, err := io.ReadAll(file); string(got) != "old" {
			t.Errorf("the open file reads as %q, %v", got, err)
		}
		s.check(file.Close())
		s.wantContent(s.here+"/file", []byte(want))
	}
}

func TestAKilledOpenEndsBehindTheLastCloseOfAnUnlinkedFile(t *testing.T) {
	const script = `
file, path = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[1], os.O_PATH)
os.unlink(sys.argv[1])
os.fstat(file)
step()
os.close(file)
time.sleep(0.3)
step()
os.open(f"/proc/self/fd/{path}", os.O_RDONLY)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", nil)
	cached := mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--cache", "1h").Dir
	t.Cleanup(network.heal)
	job := s.startJob(script, cached+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	job.goOn()
	time.Sleep(300 * time.Millisecond) // If the open has not begun by then, the test shows nothing.
	job.kill()
	s.awaitEnd("the killed program", job.Wait)
}
