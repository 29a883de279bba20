package mount

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/test/testtier"
)

// A program that is killed closes its files as it dies, and the kernel never
// interrupts that close. It must end all the same, and its bytes must not be dropped.
func TestAProgramCanBeKilledWhileTheClusterIsDown(t *testing.T) {
	mounttest.Require(t)
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	t.Parallel()
	binary := localtest.Binary(t)
	s := scene{T: t, Cluster: localtest.Start(t, local.Options{Binary: binary, Shape: local.Shape{Frontends: 1}})}
	dir := mounttest.Start(t, binary, s.source()).Dir

	// cat copies its input to the file, which only it has open.
	file := s.open(dir+"/file", os.O_WRONLY|os.O_CREATE)
	program := exec.Command("cat")
	program.Stdout = file
	input := must(program.StdinPipe())
	s.check(program.Start())
	s.check(file.Close())
	// The first bytes take it past its start, where it asks what kind of file it has.
	must(input.Write([]byte("before ")))
	s.eventually("cat has started", func() bool { return must(os.Stat(dir+"/file")).Size() > 0 })

	s.Frontends[0].Kill()
	// The pipe holds far less than this, so cat has written most of it on return.
	during := randomBytes(mib)
	must(input.Write(during))
	s.check(program.Process.Kill())
	program.Wait()

	s.check(s.Frontends[0].Start(t.Context()))
	got := must(os.ReadFile(dir + "/file"))
	if len(got) < mib/2 || !bytes.HasPrefix(append([]byte("before "), during...), got) {
		t.Errorf("the file holds %d bytes, which are not those that were written", len(got))
	}
}

// Front-ends hold a large file's latest writes in memory, so the mount must send those
// again when it loses them, and close must not return before it has.
func TestAClosedFileSurvivesFrontendsThatFailedDuringItsWrites(t *testing.T) {
	mounttest.Require(t)
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	binary := localtest.Binary(t)
	s := scene{T: t, Cluster: localtest.Start(t, local.Options{Binary: binary, Shape: local.Shape{Frontends: 2}})}
	path := mounttest.Start(t, binary, s.source()).Dir + "/file"
	restartAll := func(end func(*local.Node)) {
		for _, frontend := range s.Frontends {
			end(frontend)
		}
		for _, frontend := range s.Frontends {
			s.check(frontend.Start(t.Context()))
		}
	}

	// Another process has the file open. A front-end would inherit it from this one,
	// and would have to flush it before it could start.
	writer := exec.Command("dd", "of="+path, "bs=1M", "status=none")
	input := must(writer.StdinPipe())
	s.check(writer.Start())
	var want []byte
	write := func() {
		more := randomBytes(12*mib + 1)
		must(input.Write(more))
		want = append(want, more...)
	}
	write()
	restartAll((*local.Node).Kill)
	write()
	restartAll((*local.Node).Stop)
	// The file is with one of the two. What that held must not cover newer bytes when it wakes.
	for _, frontend := range s.Frontends {
		file := s.open(path, os.O_WRONLY)
		start := len(want)
		write()
		frontend.Freeze()
		newer := want[start:][:6*mib] // The writer is surely past these.
		copy(newer, randomBytes(len(newer)))
		must(file.WriteAt(newer, int64(start)))
		s.check(file.Close())
		frontend.Thaw()
	}
	write()
	s.check(errors.Join(input.Close(), writer.Wait()))
	restartAll((*local.Node).Kill)
	s.wantContent(path, want)
}

// The reply is lost, and another machine replaces the file. After ESTALE the kernel would make the call again, on the new one.
func TestATruncationWhoseReplyIsLostSparesTheFileThatHasReplacedItsOwn(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", []byte("old"))
	s.write(s.there+"/next", []byte("new"))
	replaced := make(chan error, 1)
	network.afterSetAttr.Store(new(func() {
		replaced <- os.Rename(s.there+"/next", s.there+"/file")
		network.hangUp()
	}))
	s.check(os.Truncate(s.here+"/file", 1))
	s.check(<-replaced)
	s.wantContent(s.there+"/file", []byte("new"))
	s.wantContent(s.here+"/file", []byte("new"))
}

// The reply to the repetition has no attributes, and the kernel keeps whichever it is given in their place.
func TestALinkWhoseReplyIsLostLeavesACachedFileItsSize(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--cache", "24h").Dir
	s.write(s.here+"/file", []byte("saved"))
	network.afterLink.Store(new(network.hangUp))
	s.check(os.Link(s.here+"/file", s.here+"/link"))
	s.wantContent(s.here+"/file", []byte("saved"))

	// Nor may a file that has gone meanwhile seem to be empty.
	s.write(s.here+"/doomed", []byte("saved"))
	removed := make(chan error, 1)
	network.afterLink.Store(new(func() {
		removed <- errors.Join(os.Remove(s.there+"/doomed"), os.Remove(s.there+"/doomed link"))
		network.hangUp()
	}))
	s.check(os.Link(s.here+"/doomed", s.here+"/doomed link"))
	s.check(<-removed)
	if got, err := os.ReadFile(s.here + "/doomed"); err == nil && string(got) != "saved" {
		s.Errorf("the removed file reads as %q", got)
	}
}

func TestAFatalSignalEndsTheWaitForAFrontend(t *testing.T) {
	const start = `
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 16 << 20)
`
	// A program with dirty pages would end only once those are stored.
	const lock = `
pages = mmap.mmap(file, 0)
pages[0]
os.lockf(file, os.F_LOCK, 0)
`
	for name, c := range map[string]struct {
		before, during string
		signal         syscall.Signal
	}{
		"SIGQUIT in fstat":     {"", "os.fstat(file)", syscall.SIGQUIT},
		"SIGKILL in an unlock": {lock, "os.lockf(file, os.F_ULOCK, 0)", syscall.SIGKILL},
	} {
		t.Run(name, func(t *testing.T) {
			s, network := newLoneDistantScene(t)
			s.requireProgram("python3")
			program := exec.Command("python3", "-c", start+c.before+"print(flush=True)\ninput()\n"+c.during, s.here+"/file")
			input, output := must(program.StdinPipe()), must(program.StdoutPipe())
			s.check(program.Start())
			must(output.Read(make([]byte, 1)))
			network.isCut.Store(true)
			must(input.Write([]byte("\n")))
			time.Sleep(time.Second)
			s.check(program.Process.Signal(c.signal))
			s.awaitEnd("the program", program.Wait)
		})
	}
}
