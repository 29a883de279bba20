package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
	"shoal/test/openbug"
)

func TestAnAppendWithoutALockTellsWhereItWent(t *testing.T) {
	openbug.OnRequest(t, "USER3", `the record ends at 20, but its writer is told 10`)
	s, _ := newDistantScene(t)
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	must(s.open(s.there+"/log", os.O_WRONLY|os.O_APPEND).WriteString("0123456789"))
	must(log.WriteString("0123456789"))
	if end := must(log.Seek(0, io.SeekCurrent)); end != 20 {
		t.Errorf("the record ends at 20, but its writer is told %d", end)
	}
}

// It needs "test/clients/with-linux-nfs --install", whose kernel is older than 6.12.
func TestAnOlderLinuxKeepsItsNeighboursBytes(t *testing.T) {
	openbug.OnRequest(t, "CLIENT5", `1000 acked bytes have become zeros`)
	const ranks = `
import os
files = [os.open(f"/mnt/{rank}/file", os.O_CREAT | os.O_WRONLY) for rank in (0, 1)]
for rank, file in enumerate(files):
    os.pwrite(file, b"x" * 1000, rank * 1000)
    os.close(file)
`
	s, _ := newDistantScene(t)
	s.onTwoLinuxMounts("sloppy,noalignwrite", ranks)
	if zeros := bytes.Count(must(os.ReadFile(s.there+"/file")), []byte{0}); zeros > 0 {
		t.Errorf("%d acked bytes have become zeros", zeros)
	}
}

// It needs "test/clients/with-linux-nfs --install". In the control, the idle descriptor is only for reading.
func TestAnOpenOnLinuxSeesNewBytesBesideAnIdleWriter(t *testing.T) {
	openbug.OnRequest(t, "MOOR8", `a new open reads b'old \\x00\\x00'`)
	const script = `
import os, pathlib, sys
for flags in os.O_RDONLY, os.O_WRONLY:
    here, there = (pathlib.Path(f"/mnt/{machine}/file{flags}") for machine in (0, 1))
    there.write_bytes(b"old ")
    os.open(here, flags)
    here.read_bytes()
    there.write_bytes(b"new B ")
    if (got := here.read_bytes()) != b"new B ":
        sys.exit(f"a new open reads {got}" if flags == os.O_WRONLY else f"the control reads {got}")
`
	s, _ := newDistantScene(t)
	s.onTwoLinuxMounts("lookupcache=none,actimeo=0,sloppy,noalignwrite", script)
}

// It needs "test/clients/with-linux-nfs --install". In the control, the target is closed.
func TestARenameOnLinuxOntoAnOpenFileIsAtomic(t *testing.T) {
	openbug.OnRequest(t, "EXPORT4", `the name was missing \d+ times`)
	const script = `
import os, pathlib, sys, threading
here, new = pathlib.Path("/mnt/0/file"), pathlib.Path("/mnt/0/new")
def save(keeps_open):
    for _ in range(100):
        new.write_bytes(b"new")
        with open(here if keeps_open else os.devnull):
            new.rename(here)
here.write_bytes(b"old")
for keeps_open in False, True:
    saver, missing = threading.Thread(target=save, args=[keeps_open]), 0
    saver.start()
    while saver.is_alive():
        try:
            os.stat("/mnt/1/file")
        except OSError as error:
            missing += isinstance(error, FileNotFoundError)
    if missing:
        sys.exit(f"the name was missing {missing} times" if keeps_open else "the control missed the name")
`
	s, _ := newDistantScene(t)
	s.onTwoLinuxMounts("lookupcache=none,actimeo=0", script)
}

// onTwoLinuxMounts runs a Python script with Linux's own client at /mnt/0 and /mnt/1.
func (s scene) onTwoLinuxMounts(options, script string) {
	s.Helper()
	_, port, _ := strings.Cut(s.File.Frontends[0].NFS, ":")
	guest := exec.Command("../clients/with-linux-nfs", "-o", options, port+","+port, "/", "--", "/usr/bin/python3", "-c", script)
	if output, err := guest.CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, output)
	}
}

func TestSyncfsMakesMappedPagesDurable(t *testing.T) {
	openbug.OnRequest(t, "APP7", `syncfs has returned, and the cluster has "---"`)
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
mapped(file, 3)[:] = b"new"
libc.syncfs(file)
step()
`
	s, _ := newDistantScene(t)
	s.write(s.there+"/file", []byte("---"))
	s.startJob(script, s.here+"/file").awaitStep()
	if got := string(must(os.ReadFile(s.there + "/file"))); got != "new" {
		t.Errorf("syncfs has returned, and the cluster has %q", got)
	}
}

func TestBytesThatAreReadIntoAMappingFromAMountThatMayNotTraceAreKept(t *testing.T) {
	openbug.OnRequest(t, "GUEST6", `the bytes that were read into the mapping are lost`)
	s, network := newLoneDistantScene(t)
	confined := s.binaryUnder("unshare", "--pid --kill-child")
	source := mounttest.Start(t, confined, "nfs://"+network.listener.Addr().String()+"/").Dir
	t.Cleanup(network.heal)
	s.here = s.there
	readIntoMapping(s, network, source, true)
}

func TestACachedDirectoryThatWasMadeAgainCanBeEntered(t *testing.T) {
	openbug.OnRequest(t, "GULL1", `stale (NFS )?file handle`)
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "-o", "ro,dir-cache=24h").Dir
	s.remakeCachedDirectory()
	dir := s.open(s.here+"/top/dir", unix.O_PATH) // which asks the mount no more than chdir does
	s.check(unix.Fstatat(int(dir.Fd()), "old", new(unix.Stat_t), 0))
}

// The fchmod, which the mount cannot see, gets its reply and then waits for a core while the log grows. When it goes
// on, the kernel clears the new line in a page that the reader has in its pipe already.
func TestAReaderFindsNoZerosAfterAnUnseenChmodThatWasHeldUp(t *testing.T) {
	openbug.OnRequest(t, "DOCK4", `the reader has found b'\\x00`)
	const script = `
line = b"a line of the log"
file = os.open(sys.argv[1] + "/log", os.O_RDONLY)
log = os.open(sys.argv[2] + "/log", os.O_WRONLY | os.O_APPEND)
output, input = os.pipe()
core = min(os.sched_getaffinity(0))
parent = os.getpid()
for child in range(5):
    if os.fork() == 0:
        os.sched_setaffinity(0, [core])
        if child == 0:
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while os.getppid() == parent:
            if child == 0:
                os.fchmod(file, 0o644)
        os._exit(0)
deadline = time.time() + 100
while time.time() < deadline:
    end = os.fstat(log).st_size
    os.write(log, line)
    os.fstat(file)
    count = os.sendfile(input, file, end, 100)
    time.sleep(0.1)
    if count and (got := os.read(output, count)) != line:
        sys.exit(f"the reader has found {got}")
`
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binaryUnder("unshare", "--pid --kill-child"), s.source()).Dir
	s.write(s.there+"/log", []byte("."))
	s.check(s.startJob(script, s.here, s.there).Wait())
}

func TestAKilledWriterEndsAlthoughAPageIsBeingReadForALivingProgram(t *testing.T) {
	openbug.OnRequest(t, "SWELL4", `the killed program has not ended`)
	const script = `
file = os.open(sys.argv[1], os.O_RDWR)
page = libc.mmap(None, ctypes.c_size_t(4096), 1, 1, file, ctypes.c_long(0))
step()
os.pwrite(file, b"new", 0) if sys.argv[2] == "writes" else ctypes.string_at(page, 3)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", []byte("old"))
	reader, writer := s.startJob(script, s.here+"/file", "reads"), s.startJob(script, s.here+"/file", "writes")
	reader.awaitStep()
	writer.awaitStep()
	network.isCut.Store(true)
	for _, job := range []pythonJob{reader, writer} {
		job.goOn()
		time.Sleep(time.Second)
	}
	writer.kill()
	s.awaitEnd("the killed program", writer.Wait)
}

// The rename never reaches the cluster, and nothing else changes. It takes two minutes.
func TestAChangeThatWasInFlightOutlivesALongOutage(t *testing.T) {
	openbug.OnRequest(t, "MOUNT5", `input/output error`)
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/draft", nil)
	network.beforeRename.Store(new(func() {
		network.isCut.Store(true)
		time.AfterFunc(2*time.Minute, network.heal)
	}))
	s.check(unix.Rename(s.here+"/draft", s.here+"/file"))
}

func TestAnUntracedTruncationToTheSizeThatTheKernelKnowsSucceeds(t *testing.T) {
	openbug.OnRequest(t, "GROMMET2", `input/output error`)
	s, _ := newDistantScene(t)
	file := s.open(s.mountUntracing()+"/file", os.O_WRONLY|os.O_CREATE)
	s.write(s.there+"/file", []byte("saved"))
	s.check(file.Truncate(0))
}

// A child is really killed. Its page is answered before it is stored, so it ends as soon as it would on an old kernel.
func TestAKilledProgramsSlowPageDoesNotGoOverWhatAnEarlierOpenWritesOnOldLinux(t *testing.T) {
	openbug.OnRequest(t, "GAFF2", `watched-store holds "old"`)
	s, network := newLoneDistantScene(t)
	s.remount(network, "--as-on-old-linux")
	rerunWhileAPageIsOnItsWay(s, network, "watched", "store")
}

func TestAnAsynchronousReadSeesGrowthOnceFcntlHasMadeItDirect(t *testing.T) {
	openbug.OnRequest(t, "GUEST2", `a read of what was just saved gives 0`)
	s, _ := newDistantScene(t)
	s.followAsynchronously(os.O_RDONLY)
}

// The first rank of a shared checkpoint sends the same, and its bytes belong in the hole.
func TestAnUntracedWriteWithRWFAppendGoesBeyondANewHole(t *testing.T) {
	openbug.OnRequest(t, "FUSE6", `holds 10 bytes that are not the 14 written`)
	s, _ := newDistantScene(t)
	file := s.open(s.mountUntracing("--cache", "1h")+"/file", os.O_WRONLY|os.O_CREATE)
	s.check(os.Truncate(s.there+"/file", 10))
	s.asynchronously(aioWrite, file, []byte("here"), 0, unix.RWF_APPEND)
	s.check(file.Close())
	s.wantContent(s.there+"/file", append(make([]byte, 10), "here"...))
}

func TestTheModeOfAnUnlinkedFIFOCanBeChanged(t *testing.T) {
	openbug.OnRequest(t, "PIPE1", `stale file handle`)
	s, _ := newDistantScene(t)
	s.check(unix.Mkfifo(s.here+"/fifo", 0o644))
	fifo := s.open(s.here+"/fifo", os.O_RDWR)
	s.check(os.Remove(s.here + "/fifo"))
	s.check(fifo.Chmod(0o600))
}

// The first try finds the name taken, and the second finds its file gone. The kernel makes no third.
func TestACreateOfANameThatComesAndGoesSucceeds(t *testing.T) {
	openbug.OnRequest(t, "CREATE1", `stale (NFS )?file handle`)
	s, network := newDistantScene(t)
	s.mkdirs(s.here, "/dir")
	s.write(s.there+"/dir/name", nil)
	network.beforeAccess.Store(new(func() { os.Remove(s.there + "/dir/name") }))
	s.check(create(s.here+"/dir/name", unix.O_TRUNC))
}

// The kernel is kept from taking the new mode until the unlinks have been told of their success.
func TestNobodyEntersADirectoryThatIsClosedDuringItsUnlinks(t *testing.T) {
	openbug.OnRequest(t, "RIGHTS1", `a stranger has entered`)
	const files, stranger = 16, 1234
	s, network := newLoneDistantScene(t)
	s.fill(s.there+"/dir", files)
	var removed atomic.Int32
	network.afterEachRemove.Store(new(func() {
		time.Sleep(20 * time.Millisecond)
		if removed.Add(1) == files/2 {
			os.Chmod(s.there+"/dir", 0o700)
			if runAs(stranger, "env", "--chdir", s.here+"/dir", "true") == nil {
				t.Error("a stranger has entered")
			}
		}
	}))
	inParallel(files, func(i int) error { return unix.Unlink(fmt.Sprint(s.here, "/dir/", i)) })
}

func TestALargeAppendThatTheMountCannotSeeIsWholeOrFails(t *testing.T) {
	openbug.OnRequest(t, "LIMIT9", `the record is torn`)
	s, network := newLoneDistantScene(t)
	here := mounttest.Start(t, s.binaryUnder("unshare", "--pid --kill-child"), "nfs://"+network.listener.Addr().String()+"/").Dir
	log := s.open(here+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	rival := s.open(s.there+"/log", os.O_WRONLY|os.O_APPEND)
	network.beforeWrite.Store(new(func() {
		network.beforeWrite.Store(new(func() { must(rival.WriteString("t")) }))
	}))
	record := bytes.Repeat([]byte("h"), 2*mib)
	if _, err := log.Write(record); err == nil && !bytes.Contains(must(os.ReadFile(s.there+"/log")), record) {
		t.Error("the record is torn")
	}
}

// The kernel clears the end of a page while the reader is copying it.
func TestAReaderThatHasLostODirectFindsNoZerosDuringATruncation(t *testing.T) {
	openbug.OnRequest(t, "LOG26", `a read has found zeros`)
	s, _ := newDistantScene(t)
	s.runPython(`
import mmap
size, deadline = 64 << 10, time.time() + 60
writer = os.open(here, os.O_WRONLY | os.O_CREAT)
os.pwrite(writer, b"x" * size, 0)
def shorten(_):
    os.ftruncate(writer, size - 4000)
    os.pwrite(writer, b"x" * 4000, size - 4000)
    time.sleep(0.01)
keep_doing(shorten)
file = os.open(here, os.O_RDWR | os.O_DIRECT)
fcntl.fcntl(file, fcntl.F_SETFL, 0)
while time.time() < deadline:
    buffer = mmap.mmap(-1, size) # Its faults make the copy slow.
    try: length = os.preadv(file, [buffer], 0)
    except OSError: continue
    assert 0 not in buffer[size - 4096:length], "a read has found zeros"
`)
}

func TestADirectoryThatAnotherMachineHasRemovedHasNoNames(t *testing.T) {
	openbug.OnRequest(t, "WEEK7", `stale file handle`)
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/dir")
	dir := s.open(s.here+"/dir", os.O_RDONLY)
	s.check(unix.Rmdir(s.there + "/dir"))
	s.wantError(unix.Unlinkat(int(dir.Fd()), "file", 0), unix.ENOENT)
}

func TestAnOpenFileKeepsItsRightsWhenItsOwnerChanges(t *testing.T) {
	openbug.OnRequest(t, "WEEK9", `Permission denied`)
	s, _ := newDistantScene(t)
	s.runPython(`
write(there, b"")
os.chown(there, 1234, 1234)
os.seteuid(1234)
log = os.open(here, os.O_WRONLY | os.O_SYNC)
os.seteuid(0)
os.chown(there, 4321, 4321)
os.write(log, b"line")
`)
}

// The mount's thread sleeps in the kernel until the page's write-back is answered, and keeps the connection open.
func TestAMountThatIsKilledWhileItDropsADirtyPageEnds(t *testing.T) {
	var major, minor int
	must(fmt.Sscanf(string(must(os.ReadFile("/proc/sys/kernel/osrelease"))), "%d.%d", &major, &minor))
	if major*100+minor >= 703 {
		t.Skip("this kernel lets that thread be killed")
	}
	openbug.OnRequest(t, "KERN6", `the program still waits`)
	const script = `
import fcntl
file = os.open(sys.argv[1], os.O_RDWR)
mapped(file, 3)[:] = b"new"
step()
try: fcntl.flock(file, fcntl.LOCK_SH)
except OSError: pass
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", []byte("old"))
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.keepsWrite.Store(true)
	job.goOn()
	<-network.keptWrite
	network.mount.Kill()
	abort := time.AfterFunc(10*time.Second, func() { unix.Unmount(s.here, unix.MNT_FORCE) })
	job.Wait()
	if !abort.Stop() {
		t.Error("the program still waits, until the mount is forced off")
	}
}

// The kernel answers from the modes, and does not ask the mount.
func TestASnapshotBelowALiveMountDoesNotClaimToBeWritable(t *testing.T) {
	openbug.OnRequest(t, "PUB5", `access says that it can be written`)
	s, _ := newDistantScene(t)
	s.snapshotCommand("project", "add", "/p")
	s.snapshotCommand("snapshot", "create", "/p", "v1")
	s.wantError(unix.Mkdir(s.here+"/p/.snapshot/v1/dir", 0o755), unix.EROFS)
	if unix.Access(s.here+"/p/.snapshot/v1", unix.W_OK) == nil {
		t.Error("access says that it can be written")
	}
}

func TestTwoUntracedProgramsCanSaveOneFileAtOnce(t *testing.T) {
	openbug.OnRequest(t, "TRIAL1", `input/output error`)
	s, _ := newDistantScene(t)
	file := s.open(s.mountUntracing()+"/config", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	s.write(s.there+"/config", []byte("rank 0"))
	_, err := file.WriteString("RANK 1")
	s.check(errors.Join(err, file.Close()))
	s.wantContent(s.there+"/config", []byte("RANK 1"))
}

func TestGetcwdGivesNoMadeUpNameWhileALookupFindsAMove(t *testing.T) {
	openbug.OnRequest(t, "PLUG3", `getcwd has given a made-up name`)
	const script = `
here, there = sys.argv[1:]
old, new = "/a/run", "/b/run"
os.chdir(here + old)
parent = os.getpid()
if (mover := os.fork()) == 0:
    while os.getppid() == parent:
        os.rename(there + old, there + new)
        os.stat(here + new)
        old, new = new, old
    os._exit(0)
deadline = time.time() + 60
try:
    while time.time() < deadline:
        try: path = os.getcwd()
        except OSError: continue
        assert path in (here + old, here + new), f"getcwd has given a made-up name: {path}"
finally:
    os.kill(mover, signal.SIGKILL)
    os.wait()
`
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/a", "/a/run", "/b")
	s.check(s.startJob(script, s.here, s.there).Wait())
}

func TestAnAppendTellsWhereItWentAfterATruncationElsewhere(t *testing.T) {
	openbug.OnRequest(t, "USER3", `the record ends at 10, but its writer is told 20`)
	s, _ := newDistantScene(t)
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	must(log.WriteString("0123456789"))
	s.check(os.Truncate(s.there+"/log", 0))
	must(log.WriteString("0123456789"))
	if end := must(log.Seek(0, io.SeekCurrent)); end != 10 {
		t.Errorf("the record ends at 10, but its writer is told %d", end)
	}
}

func TestAStoreIntoAPageThatAnotherMachineHasJustAddedSucceeds(t *testing.T) {
	openbug.OnRequest(t, "NATIVE1", `signal: bus error`)
	s, _ := newDistantScene(t)
	s.runPython(`
write(there, bytes(4096))
pages = mapped(os.open(here, os.O_RDWR), 4 * 4096)
for end in range(4096, len(pages), 4096):
    write(there, bytes(4096), "ab")
    pages[end] = b"s"
`)
}

func TestAMappingOfWritesThatWereAcceptedCanBeRead(t *testing.T) {
	openbug.OnRequest(t, "PUB7", `signal: bus error`)
	s, _ := newLoneDistantScene(t)
	s.enterProject("--quota", "1MiB")
	s.write(s.here+"/file", nil)
	os.WriteFile(s.here+"/large", make([]byte, 2<<20), 0o644) // Its end may be refused.
	s.eventually("the quota holds", func() bool {
		unix.Rmdir(s.here + "/probe")
		return unix.Mkdir(s.here+"/probe", 0o755) == unix.EDQUOT
	})
	s.runPython(`
file = os.open(here, os.O_RDWR)
try:
    os.write(file, bytes(8192))
except OSError:
    sys.exit(0) # It has been told in time.
mapped(file, 8192)[4096]
`)
}

// A remount has the kernel drop this mount's unused names, as a shortage of memory would.
func TestTheKernelIsToldOfANewModeAfterItHasDroppedItsNames(t *testing.T) {
	openbug.OnRequest(t, "RECORD8", `the mount's lookup has waited for the lock until it gave up`)
	s, network := newDistantScene(t)
	s.mkdirs(s.here, "/dir")
	s.write(s.here+"/spare", nil)
	file := s.open(s.here+"/dir/file", os.O_WRONLY|os.O_CREATE)
	s.check(os.Chmod(s.there+"/dir/file", 0o600))
	s.check(unix.Mount("", s.here, "", unix.MS_REMOUNT, ""))
	statTook := make(chan time.Duration, 1)
	network.afterRemove.Store(new(func() {
		began := time.Now()
		must(file.Stat())
		statTook <- time.Since(began)
	}))
	s.check(unix.Unlink(s.here + "/spare"))
	if <-statTook >= 10*time.Second {
		t.Error("the mount's lookup has waited for the lock until it gave up")
	}
}

// An append to a log that other machines share sends the same.
func TestAnUntracedWriteWithRWFNoAppendGoesToTheOldEnd(t *testing.T) {
	openbug.OnRequest(t, "FUSE6", `holds 6 bytes that are not the 5 written`)
	s, _ := newDistantScene(t)
	file := s.open(s.mountUntracing("--cache", "1h")+"/file", appending|os.O_CREATE)
	s.write(s.there+"/file", []byte("saved"))
	if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("S")}, 0, unix.RWF_NOAPPEND); err == unix.EOPNOTSUPP {
		t.Skip("needs Linux 6.9")
	}
	s.check(file.Close())
	s.wantContent(s.there+"/file", []byte("Saved"))
}

func TestAnUnseenReaderOfAGrowingFileFindsNoZerosOnOldLinux(t *testing.T) {
	openbug.OnRequest(t, "LIMIT28", `the reader has found b'\\x00`)
	s, network := newLoneDistantScene(t)
	unseeing := s.binaryUnder("unshare", "--pid --kill-child")
	s.here = mounttest.Start(t, unseeing, "nfs://"+network.listener.Addr().String()+"/", "--as-on-old-linux").Dir
	s.readGrowingFileBesideChmod(100)
}

// A mount in another namespace of processes can read nothing of its callers in /proc.
func TestALockFileCoversTheMappingOfAnUnseenHolder(t *testing.T) {
	openbug.OnRequest(t, "LIMIT8", `store is not there`)
	s, network := newLoneDistantScene(t)
	unseeing := s.binaryUnder("unshare", "--pid --kill-child")
	s.here = mounttest.Start(t, unseeing, "nfs://"+network.listener.Addr().String()+"/").Dir
	s.storeIntoAnInheritedMappingUnderALockFile()
}
