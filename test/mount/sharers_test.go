package mount

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"shoal/internal/mount/mounttest"
)

// These tests kill one of several programs that map a file, while their mount is cut off.

func TestThePagesOfAKilledChildOfALivingMapperOverwriteNothingNewer(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.rerunAfterAChildIsKilled(network, "NEW")
}

// The rerun writes what the page held before the child's store, so its twin shows no change.
func TestAKilledChildsPageDoesNotGoOverBytesThatWereWrittenAgain(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.rerunAfterAChildIsKilled(network, "---")
}

func TestAKilledChildsPageDoesNotGoIntoTheHoleThatARerunLeaves(t *testing.T) {
	s, network := newLoneDistantScene(t)
	zeros := make([]byte, 3)
	job := s.killAChildInAnOutage(network, zeros)
	time.Sleep(time.Second) // Changes that are closer together may go in either order.
	s.check(os.Truncate(s.there+"/file", 0))
	s.check(os.Truncate(s.there+"/file", 3))
	network.heal()
	s.awaitEnd("the child", job.finishStep)
	must(os.Stat(s.here + "/file")) // which waits for whatever the mount still holds
	s.wantContent(s.there+"/file", zeros)
}

func (s scene) rerunAfterAChildIsKilled(network *network, content string) {
	job := s.killAChildInAnOutage(network, []byte("---"))
	s.rerunBefore(job.finishStep, network, []byte(content), "file")
}

// The child has only the mapping, and so makes no call that names it. The job's next step comes when it has ended.
func (s scene) killAChildInAnOutage(network *network, content []byte) pythonJob {
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 3)
os.close(file)
step()
if os.fork() == 0:
    pages[:] = b"old"
    os.write(1, b"%10d" % os.getpid())
    os.kill(os.getpid(), signal.SIGKILL)
os.wait()
step()
`
	s.write(s.there+"/file", content)
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	s.awaitExiting(job.awaitStep())
	return job
}

// The page has left the kernel before the kill, so the child ends at once, and is reaped between two looks.
func TestThePagesOfAChildThatIsKilledUnseenOverwriteNothingNewerOnOldLinux(t *testing.T) {
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 3)
step()
child = os.fork()
if child == 0:
    os.close(file)
    pages[:] = b"old"
    libc.munmap(pages, 3)
    step()
os.wait()
step()
`
	s, network := newLoneDistantScene(t)
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--as-on-old-linux").Dir
	t.Cleanup(network.heal)
	s.write(s.there+"/file", []byte("---"))
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	child := job.awaitStep()
	time.Sleep(1250 * time.Millisecond) // Before Linux 6.16, munmap only starts the write-back.
	s.check(syscall.Kill(child, syscall.SIGKILL))
	job.awaitStep()
	s.rerun(network, []byte("NEW"), "file")
}

// The first 128 pages are stored. The others have waited for room, and come in only after the outage.
func TestTheWaitingPagesOfAKilledProgramOverwriteNothingNewer(t *testing.T) {
	const script = scatter + `
pages = mapped(os.open(sys.argv[1], os.O_RDWR), 4 << 20)
step()
scatter(pages, b"o")
step()
`
	const tail = 160 * 8192
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", make([]byte, 4*mib))
	job, living := s.startJob(script, s.here+"/file"), s.startJob(script, s.here+"/file")
	job.awaitStep()
	living.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	job.kill()
	s.awaitExiting(job.Process.Pid)

	time.Sleep(2 * time.Second)
	rerun := s.open(s.there+"/file", os.O_WRONLY)
	must(rerun.WriteAt(bytes.Repeat([]byte("N"), 4*mib-tail), tail))
	s.check(rerun.Close())
	network.heal()
	s.awaitEnd("the job", job.Wait)
	if old := bytes.Count(must(os.ReadFile(s.here + "/file"))[tail:], []byte("o")); old > 0 {
		t.Errorf("%d pages have gone over newer bytes", old)
	}
}

// That is how a pool of workers ends. The second version of the page must not be refused for the first.
func TestAParentKeepsThePagesOfKilledChildrenIfNobodyElseWrites(t *testing.T) {
	const script = `
pages = mapped(os.open(sys.argv[1], os.O_RDWR), 3)
step()
for version in b"one", b"two":
    child = os.fork()
    if child == 0:
        pages[:] = version
        os.kill(os.getpid(), signal.SIGTERM)
    os.write(1, b"%10d" % child)
    os.wait()
sys.exit(libc.msync(pages, 3, 4) != 0)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", []byte("---"))
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	s.awaitExiting(job.awaitStep())
	time.Sleep(time.Second) // The mount takes this for an outage.
	network.heal()
	s.check(job.Wait())
	s.wantContent(s.there+"/file", []byte("two"))
}

// Before Linux 6.16 a program ends without waiting for its pages. So they may wait for room in the mount, or in
// the kernel, long after it has gone. On any kernel, a child that still has the mapping can send them so late.
// It stores before the cut. In the cut, a store into a page that the kernel has evicted would wait for the
// network to return, and so rightly go over the rerun's bytes.
func TestPagesThatOutlastTheirProgramOverwriteNothingNewerOnOldLinux(t *testing.T) {
	const script = scatter + `
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 4 << 20)
os.close(file)
step()
unmapped, unmapping = os.pipe()
helper = os.fork()
if helper == 0 or os.fork():
    libc.munmap(pages, 4 << 20)
    os.close(unmapping)
    time.sleep(600)
os.close(unmapping)
os.read(unmapped, 1) # A later munmap would send the pages.
scatter(pages, b"o")
os.write(1, b"%10d" % helper)
os.read(0, 1)
libc.msync(pages, 4 << 20, 4)
os.write(1, b"%10d" % 0)
os._exit(0)
`
	for _, victim := range []string{"opener", "child"} {
		t.Run(victim, func(t *testing.T) {
			const tail = 160 * 8192 // The pages before it find room.
			s, network := newLoneDistantScene(t)
			s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--as-on-old-linux").Dir
			t.Cleanup(network.heal)
			s.write(s.there+"/file", make([]byte, 4*mib))
			job := s.startJob(script, s.here+"/file")
			defer job.Wait()
			defer job.kill()
			process := job.awaitStep()
			job.goOn()
			if helper := job.awaitStep(); victim == "child" {
				process = helper
			}
			network.isCut.Store(true)
			job.goOn()
			time.Sleep(2 * time.Second)
			s.check(syscall.Kill(process, syscall.SIGKILL))
			s.awaitExiting(process)

			time.Sleep(2 * time.Second)
			rerun := s.open(s.there+"/file", os.O_WRONLY)
			must(rerun.WriteAt(bytes.Repeat([]byte("N"), 4*mib-tail), tail))
			s.check(rerun.Close())
			network.heal()
			job.awaitStep()
			if old := bytes.Count(must(os.ReadFile(s.here + "/file"))[tail:], []byte("o")); old > 0 {
				t.Errorf("%d pages have gone over newer bytes", old)
			}
		})
	}
}

// The opener has ended before the outage, but the mount finds that out only when the first page is touched.
func TestADaemonKeepsWhatItStoresAfterAnOutageOnOldLinux(t *testing.T) {
	const script = `
import mmap
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 3)
opener = os.getpid()
if os.fork():
    os._exit(0)
while os.getppid() == opener:
    time.sleep(0.01)
step()
pages[:] = b"own"
try:
    pages.flush()
finally:
    step()
`
	s, network := newLoneDistantScene(t)
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--as-on-old-linux").Dir
	s.write(s.there+"/file", []byte("---"))
	job := s.startJob(script, s.here+"/file")
	defer job.Wait()
	defer job.kill()
	job.awaitStep()
	network.isCut.Store(true)
	time.AfterFunc(3*time.Second, network.heal)
	s.write(s.here+"/other", nil) // which notices the outage, and waits for its end
	time.Sleep(2 * time.Second)
	// It does not truncate. If the mount saw the file empty, the store would meet NATIVE1, and get SIGBUS.
	other := s.open(s.there+"/file", os.O_WRONLY)
	must(other.WriteString("new"))
	s.check(other.Close())
	job.goOn()
	job.awaitStep()
	s.wantContent(s.there+"/file", []byte("own"))
}

// Before Linux 6.16, a killed program's page can come just after its end. On any kernel, a child can send one then.
// The other machine must write at once, since the page is dated only a little after it came.
func TestAPageThatComesJustAfterItsProgramEndedOverwritesNothingNewerOnOldLinux(t *testing.T) {
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 3)
os.close(file)
unmapped, unmapping = os.pipe()
if os.fork():
    libc.munmap(pages, 3)
    os.close(unmapping)
    time.sleep(600)
os.close(unmapping)
os.read(unmapped, 1)
pages[:] = b"old"
step()
libc.msync(pages, 3, 4)
step()
`
	s, network := newLoneDistantScene(t)
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--as-on-old-linux").Dir
	t.Cleanup(network.heal)
	s.write(s.there+"/file", []byte("---"))
	rerun := s.open(s.there+"/file", os.O_WRONLY)
	job := s.startJob(script, s.here+"/file")
	defer job.Wait()
	defer job.kill()
	job.awaitStep()
	network.isCut.Store(true)
	time.Sleep(time.Second)
	s.check(job.Process.Kill())
	must(job.Process.Wait())
	job.goOn()
	time.Sleep(20 * time.Millisecond) // for the page to come
	must(rerun.WriteAt([]byte("NEW"), 0))
	s.check(rerun.Close())
	time.Sleep(2 * time.Second)
	network.heal()
	job.awaitStep()
	s.wantContent(s.there+"/file", []byte("NEW"))
}

func TestThePagesOfAChildThatWasNeverSeenOverwriteNothingNewerOnOldLinux(t *testing.T) {
	rerunAfterAnUnseenChildIsKilled(t, "NEW")
}

// The rerun writes what the page held before the child's store, so its twin shows no change.
func TestAnUnseenChildsPageDoesNotGoOverBytesThatWereWrittenAgainOnOldLinux(t *testing.T) {
	rerunAfterAnUnseenChildIsKilled(t, "---")
}

// Before Linux 6.16, the page of a killed child can wait in the kernel behind other files' pages.
// On any kernel, its parent can send one so late, and the mount cannot tell the difference.
func rerunAfterAnUnseenChildIsKilled(t *testing.T, content string) {
	const script = `
pages = mapped(os.open(sys.argv[1], os.O_RDWR), 3)
step()
if os.fork() == 0:
    os.kill(os.getpid(), signal.SIGKILL)
os.wait()
pages[:] = b"old"
step()
libc.msync(pages, 3, 4)
step()
`
	s, network := newLoneDistantScene(t)
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "--as-on-old-linux").Dir
	t.Cleanup(network.heal)
	s.write(s.there+"/file", []byte("---"))
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.isCut.Store(true)
	job.goOn()
	job.awaitStep()
	job.goOn()
	s.rerun(network, []byte(content), "file")
}

// The page must wait for its own earlier version, and is the living program's to keep.
func TestKilledProgramsEndAfterAnOutageAndKeepAnothersStores(t *testing.T) {
	const dirtier = `
pages = mapped(os.open(sys.argv[1], os.O_RDWR), 4096)
step()
for version in b"one", b"two":
    pages[:3] = version
    step()
sys.exit(libc.msync(pages, 3, 4) != 0)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", []byte("---"))
	var jobs []pythonJob
	for range 3 {
		jobs = append(jobs, s.startJob(dirtier, s.here+"/file"))
		jobs[len(jobs)-1].awaitStep()
	}
	living := jobs[0]
	for _, victim := range jobs[1:] {
		living.goOn()
		living.awaitStep()
		network.isCut.Store(true)
		victim.kill()
		s.awaitExiting(victim.Process.Pid)
		network.heal()
		s.awaitEnd("the killed program", victim.Wait)
	}
	living.goOn()
	s.check(living.Wait())
	s.wantContent(s.there+"/file", []byte("two"))
}

// rerunWhileAPageIsOnItsWay has a program store into a page that a living one maps too, and be killed. It has only the mapping,
// and so makes no close. The page is slow, but there is no outage. The rerun writes what the page held before.
func rerunWhileAPageIsOnItsWay(s scene, network *network, victim, lastStep string) {
	const script = `
def map_file():
    file = os.open(sys.argv[1], os.O_RDWR)
    pages = mapped(file, 3)
    os.close(file)
    return pages
pages = map_file()
step()
if os.fork() == 0:
    if sys.argv[2] == "opener":
        libc.munmap(pages, 3)
        pages = map_file()
    pages[:] = b"old"
    if sys.argv[3] == "munmap": libc.munmap(pages, 3)
    os.kill(os.getpid(), signal.SIGKILL)
os.wait()
step()
`
	name := "/" + victim + "-" + lastStep
	s.write(s.there+name, []byte("---"))
	openRerun := sync.OnceValue(func() *os.File { return s.open(s.there+name, os.O_WRONLY) })
	if victim == "watched" { // The rerun has the file open all along.
		openRerun()
	}
	job := s.startJob(script, s.here+name, victim, lastStep)
	job.awaitStep()
	hasEnded := make(chan struct{})
	network.beforeWrite.Store(new(func() {
		select {
		case <-hasEnded:
			time.Sleep(700 * time.Millisecond) // for the rerun, whose ack waits for this page
		case <-time.After(300 * time.Millisecond):
		}
	}))
	job.goOn()
	job.awaitStep()
	close(hasEnded)
	time.Sleep(300 * time.Millisecond) // Changes that are closer together may go in either order.
	rerun := openRerun()
	must(rerun.WriteString("---"))
	s.check(rerun.Close())
	must(os.Stat(s.here + name)) // which waits for whatever the mount still holds
	if got := string(must(os.ReadFile(s.there + name))); got != "---" {
		s.Errorf("%s holds %q", name, got)
	}
	job.goOn()
	s.check(job.Wait())
}

func TestAKilledProgramsSlowPageDoesNotGoOverBytesThatWereWrittenAgain(t *testing.T) {
	var major, minor int
	must(fmt.Sscanf(string(must(os.ReadFile("/proc/sys/kernel/osrelease"))), "%d.%d", &major, &minor))
	if major*100+minor < 616 {
		t.Skip("on this kernel a program ends without waiting for its pages")
	}
	s, network := newLoneDistantScene(t)
	for _, victim := range []string{"child", "opener"} {
		rerunWhileAPageIsOnItsWay(s, network, victim, "store")
	}
}

// That is how a pool of workers ends. The page is slow, and another machine writes beside it meanwhile.
func TestTimedAParentKeepsTheSlowPageOfAKilledWorkerBesideAnotherMachinesBytes(t *testing.T) {
	requireQuietMachine(t)
	const script = `
pages = mapped(os.open(sys.argv[1], os.O_RDWR), 2)
step()
if os.fork() == 0:
    pages[0] = b"h"
    os.kill(os.getpid(), signal.SIGTERM)
os.wait()
sys.exit(libc.msync(pages, 2, 4) != 0)
`
	s, network := newLoneDistantScene(t)
	for _, kind := range []string{"--as-on-old-linux=false", "--as-on-old-linux"} {
		s.remount(network, kind)
		s.write(s.there+"/file", []byte("--"))
		neighbour := s.open(s.there+"/file", os.O_WRONLY) // A later open would wait for an old kernel's page.
		job := s.startJob(script, s.here+"/file")
		job.awaitStep()
		isOnItsWay := make(chan struct{})
		network.beforeWrite.Store(new(func() {
			close(isOnItsWay)
			time.Sleep(1200 * time.Millisecond)
		}))
		job.goOn()
		<-isOnItsWay
		time.Sleep(300 * time.Millisecond)
		must(neighbour.WriteString("-t")) // A mapping sends its whole page too.
		s.check(neighbour.Close())
		s.check(job.Wait())
		s.wantContent(s.there+"/file", []byte("ht"))
	}
}
