package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
	"shoal/test/openbug"
)

// These tests are of the size, rights and pages that the kernel keeps of a file that is open.
func TestTheKernelIsKeptCurrent(t *testing.T) {
	all, _ := newDistantScene(t)
	for name, test := range map[string]func(scene){
		"AMappingIsCurrentAfterAStatThatFindsANewMode":           aMappingIsCurrentAfterAStatThatFindsANewMode,
		"AnAppendUnderALockTellsWhereItWentAfterATruncation":     anAppendUnderALockTellsWhereItWentAfterATruncation,
		"AnMtimeOutlastsAnEarlierStoreIntoAMapping":              anMtimeOutlastsAnEarlierStoreIntoAMapping,
		"ALockDestroysNoByteOfAMapping":                          aLockDestroysNoByteOfAMapping,
		"AWriteBackZeroesNothingThatWasReadBeyondTheKernelsSize": aWriteBackZeroesNothingThatWasReadBeyondTheKernelsSize,
		"ZerosAreStoredAfterALookupOfAFileThatHasGrown":          zerosAreStoredAfterALookupOfAFileThatHasGrown,
		"AStatTellsTheKernelDespiteABusyWriter":                  aStatTellsTheKernelDespiteABusyWriter,
		"SendfileFollowsAFileThatThisMountKeepsWriting":          sendfileFollowsAFileThatThisMountKeepsWriting,
	} {
		t.Run(name, func(t *testing.T) {
			s := scene{t, all.Cluster, all.binary, "/" + name, all.here + "/" + name, all.there + "/" + name}
			s.check(os.Mkdir(s.here, 0o755))
			test(s)
		})
	}
}

func aMappingIsCurrentAfterAStatThatFindsANewMode(s scene) {
	put := func(content string, mode os.FileMode) {
		when := time.Unix(1_700_000_000, 0)
		file := s.open(s.there+"/file", os.O_WRONLY|os.O_CREATE)
		must(file.WriteString(content))
		s.check(errors.Join(file.Chmod(mode), file.Close(), os.Chtimes(s.there+"/file", when, when)))
	}
	put("old", 0o644)
	file := s.open(s.here+"/file", os.O_RDONLY)
	pages := s.mapFile(file, len("old"))
	if got := pages.load(0, 3); string(got) != "old" {
		s.Fatalf("got %q", got)
	}
	put("new", 0o600)
	if mode := must(file.Stat()).Mode(); mode != 0o600 {
		s.Errorf("the mode is %v", mode)
	}
	if got := pages.load(0, 3); string(got) != "new" {
		s.Errorf("after a stat, the mapping still holds %q", got)
	}
}

func anAppendUnderALockTellsWhereItWentAfterATruncation(s scene) {
	log := s.lockTruncatedLog()
	must(log.WriteString("abc"))
	if at := must(log.Seek(0, io.SeekCurrent)); at != 3 {
		s.Fatalf("the position is %d in a file of 3 bytes", at)
	}
}

// runPython gives a script the scene's one file as here and there have it. Mappings are best left
// to another process, since a page fault in this one would keep Go from collecting garbage.
func (s scene) runPython(script string) {
	const prelude = `
import ctypes, fcntl, os, sys, threading, time
here, there = sys.argv[1:]
libc = ctypes.CDLL(None) # Python's own mmap would stat the file, and map no more than its size.
libc.mmap.restype = ctypes.c_void_p
def mapped(file, size):
    return (ctypes.c_char * size).from_address(libc.mmap(None, ctypes.c_size_t(size), 3, 1, file, ctypes.c_long(0)))
def msync(pages):
    assert libc.msync(pages, ctypes.c_size_t(len(pages)), 4) == 0
def write(path, data, mode="wb"):
    with open(path, mode) as file: file.write(data)
def read(path):
    with open(path, "rb") as file: return file.read()
def keep_doing(step):
    parent = os.getpid()
    if os.fork() == 0:
        file = os.open(here, os.O_RDWR)
        while os.getppid() == parent: step(file)
        os._exit(0)
def keep_writing(file):
    os.pwrite(file, b"x", 10)
    time.sleep(0.001)
`
	s.Helper()
	s.requireProgram("python3")
	if output, err := exec.Command("python3", "-c", prelude+script, s.here+"/file", s.there+"/file").CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, output)
	}
}

func aLockDestroysNoByteOfAMapping(s scene) {
	s.runPython(`
write(here, b"H")
def lock(file):
    fcntl.flock(file, fcntl.LOCK_SH)
    fcntl.flock(file, fcntl.LOCK_UN)
keep_doing(lock)
keep_doing(lock)
file = os.open(here, os.O_RDWR)
pages = mapped(file, 4096)
for size in range(2, 60):
    os.truncate(there, size)
    os.fstat(file)
    pages[size - 1] = b"x"
msync(pages)
assert read(there) == b"H" + b"x" * 58, read(there)
`)
}

// The page is read after the append, and before the kernel has learnt the new size.
func aWriteBackZeroesNothingThatWasReadBeyondTheKernelsSize(s scene) {
	s.runPython(`
for learn_size in os.utime, os.fstat, lambda file: os.ftruncate(file, 100):
    write(there, b"header")
    file = os.open(here, os.O_RDWR)
    page = mapped(file, 4096)
    write(there, b" and a record", "ab")
    page[:6] = b"HEADER"
    learn_size(file)
    msync(page)
    assert read(there).startswith(b"HEADER and a record"), read(there)
    page[7:10] = bytes(3)
    msync(page)
    assert read(there).startswith(b"HEADER \0\0\0 a record"), read(there)
`)
}

func anMtimeOutlastsAnEarlierStoreIntoAMapping(s scene) {
	s.runPython(`
write(there, b"old")
pages = mapped(os.open(here, os.O_RDWR), 4096)
pages[:3] = b"new"
os.utime(here, (5, 5))
msync(pages)
assert (read(there), os.stat(there).st_mtime) == (b"new", 5), os.stat(there)
`)
}

// The zeros are stored by a read, which fails where a plain store would get SIGBUS.
func zerosAreStoredAfterALookupOfAFileThatHasGrown(s scene) {
	s.runPython(`
write(there, b"header")
file = os.open(here, os.O_RDWR)
pages = mapped(file, 12288)
write(there, b"x" * 12000, "ab")
os.open(here, os.O_PATH)
def clear():
    return libc.read(os.open("/dev/zero", os.O_RDONLY), ctypes.byref(pages, 9000), 4) == 4
if not clear():
    os.fstat(file)
    assert clear()
msync(pages)
assert read(there)[8999:9005] == b"x\0\0\0\0x", read(there)[8999:9005]
`)
}

// The kernel ignores a reply to a stat that a write has overlapped.
func aStatTellsTheKernelDespiteABusyWriter(s scene) {
	s.runPython(`
write(there, bytes(200))
file = os.open(here, os.O_RDWR)
page = mapped(file, 4096)
keep_doing(keep_writing)
sink = os.memfd_create("sink")
for size in 300, 400, 250, 500, 220, 600:
    os.truncate(there, size)
    write(there, b"%d" % size, "r+b")
    assert os.lseek(file, 0, os.SEEK_END) == size
    assert os.sendfile(sink, file, 0, 4096) == size
    assert page[:3] == b"%d" % size
    page[size - 1] = b"!"
    msync(page)
    assert read(there).endswith(b"!")

def may_open():
    if os.fork() == 0:
        os.setuid(1234)
        try: os.open(here, os.O_RDONLY)
        except PermissionError: os._exit(1)
        os._exit(0)
    return os.wait()[1] == 0
for mode in 0o600, 0o644, 0o600, 0o644:
    os.chmod(there, mode)
    assert may_open() == (mode == 0o644), oct(mode)
`)
}

func TestAStatTellsTheKernelDespiteABusyWriterThatTheMountMayNotLookAt(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = s.mountWithout("-sys_ptrace,-dac_read_search")
	aStatTellsTheKernelDespiteABusyWriter(s)
}

func TestAnUnprivilegedMountOpensNoFileByItsOldMode(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = s.mountWithout("-sys_ptrace,-dac_read_search")
	s.runPython(`
write(there, bytes(200))
page = mapped(os.open(here, os.O_RDWR), 200)
for _ in range(3):
    keep_doing(keep_writing)
for _ in range(50):
    os.chmod(there, 0o644)
    os.stat(here)
    page[:]
    os.chmod(there, 0o600)
    os.seteuid(1234)
    try: os.open(here, os.O_RDONLY)
    except PermissionError: os.seteuid(0)
    else: sys.exit("another user has opened the file")
`)
}

func sendfileFollowsAFileThatThisMountKeepsWriting(s scene) {
	s.write(s.there+"/file", bytes.Repeat([]byte("o"), 2*os.Getpagesize()))
	file := s.open(s.here+"/file", os.O_RDWR)
	sent(file)
	must(s.open(s.there+"/file", os.O_WRONLY|os.O_SYNC).WriteString("new"))
	s.eventually("sendfile gives the new bytes", func() bool {
		must(file.WriteAt([]byte("x"), int64(os.Getpagesize())+1))
		return sent(file)[:3] == "new"
	})
}

// At 64 files a second, as it once was, the last of these would be checked after 15 s.
func TestSendfileIsSoonCurrentAmongManyOpenFiles(t *testing.T) {
	const files, changed, soon = 1000, 20, 8 * time.Second
	s, _ := newLoneDistantScene(t)
	var open []*os.File
	for i := range files {
		open = append(open, s.open(fmt.Sprint(s.here, "/", i), os.O_RDONLY|os.O_CREATE))
	}
	for i := range changed {
		s.write(fmt.Sprint(s.there, "/", i*files/changed), []byte("new"))
	}
	start := time.Now()
	for i := range changed {
		s.eventually("sendfile gives the new bytes", func() bool { return sent(open[i*files/changed]) == "new" })
	}
	if took := time.Since(start); took > soon {
		t.Errorf("the changes took %v to show", took)
	}
}

func TestAnUnprivilegedMountLearnsOfATruncationDespiteBusyWriters(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = s.mountWithout("-sys_ptrace,-dac_read_search")
	s.runPython(`
write(there, bytes(200))
file, sink = os.open(here, os.O_RDWR), os.memfd_create("sink")
for _ in range(3):
    keep_doing(keep_writing)
for _ in range(300):
    for size in 200, 100:
        os.truncate(there, size)
        os.fstat(file)
        count = os.sendfile(sink, file, 0, 4096)
        assert count == size, f"sendfile gives {count} bytes of {size}"
`)
}

// newDetachedScene has a mount that is at no directory, and so cannot look up its own files.
func newDetachedScene(t *testing.T) scene {
	s, _ := newDistantScene(t)
	dir := mounttest.Start(t, s.binary, s.source()).Dir
	s.here = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), s.open(dir, os.O_RDONLY).Fd())
	mounttest.Unmount(dir)
	return s
}

func TestADetachedMountGivesNoWrongPositionUnderALock(t *testing.T) {
	s := newDetachedScene(t)
	s.write(s.there+"/log", randomBytes(1000))
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_APPEND)
	s.check(os.Truncate(s.there+"/log", 0))
	s.check(flock(log, unix.F_WRLCK, true))
	_, err := log.WriteString("abc")
	s.wantError(err, unix.EIO)
	s.eventually("a stat has told the kernel", func() bool {
		must(log.Stat())
		_, err := log.WriteString("abc")
		return err == nil
	})
	if at := must(log.Seek(0, io.SeekCurrent)); at != 3 {
		s.Fatalf("the position is %d in a file of 3 bytes", at)
	}
}

func TestADetachedMountAppendsUnderALockToATruncatedFile(t *testing.T) {
	openbug.OnRequest(t, "APP1", `input/output error`)
	s := newDetachedScene(t)
	_, err := s.lockTruncatedLog().WriteString("abc")
	s.check(err)
}

// lockTruncatedLog returns a file that the other machine has emptied since it was opened.
func (s scene) lockTruncatedLog() *os.File {
	s.write(s.there+"/log", randomBytes(1000))
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_APPEND)
	s.check(os.Truncate(s.there+"/log", 0))
	s.check(flock(log, unix.F_WRLCK, true))
	return log
}

func TestADetachedMountGivesNoZerosForATruncatedFile(t *testing.T) {
	s := newDetachedScene(t)
	s.runPython(`
import errno
write(there, bytes(200))
file, sink = os.open(here, os.O_RDWR), os.memfd_create("sink")
for _ in range(3):
    keep_doing(keep_writing)
for size in (200, 100) * 100:
    os.truncate(there, size)
    os.fstat(file)
    try: count = os.sendfile(sink, file, 0, 4096)
    except OSError as refusal: assert refusal.errno == errno.EIO
    else: assert count == size, f"sendfile gives {count} bytes of {size}"
`)
}

// That is how sqlite shares its index of the log.
func TestMappingsShareTheirPagesAfterChangesElsewhere(t *testing.T) {
	s, _ := newDistantScene(t)
	for _, s.here = range []string{s.here, mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir} {
		s.runPython(`
write(there, bytes(200))
first = mapped(os.open(here, os.O_RDWR), 100)
def check(path, mark):
    later = mapped(os.open(path, os.O_RDWR), 100)
    first[:], later[:]
    first[0] = later[1] = mark
    assert first[:2] == later[:2] == 2 * mark, (first[:2], later[:2])
    msync(later)
os.truncate(there, 100)
check(here, b"t")
os.chmod(there, 0o600)
check(here, b"m")
os.rename(there, there + "2")
check(here + "2", b"r")
`)
	}
}

func TestAMountThatIsKilledInItsOwnLookupEnds(t *testing.T) {
	s, network := newLoneDistantScene(t)
	doomed := mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/")
	s.mkdirs(s.there, "/dir")
	s.write(s.there+"/dir/file", []byte("bytes"))
	file := s.open(doomed.Dir+"/dir/file", os.O_RDONLY)
	// The mount's own lookup passes its root, and so asks the cluster about that. An fstat does not.
	network.beforeView.Store(new(doomed.Kill))
	s.check(os.Truncate(s.there+"/dir/file", 0))
	var err error
	s.awaitEnd("the fstat", func() error {
		_, err = file.Stat()
		return nil
	})
	if err == nil {
		t.Error("the mount has not been killed")
	}
}
