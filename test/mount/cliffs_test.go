package mount

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// These tests count the calls of work whose cost once grew with something that should not matter.

func TestRanksThatMapOneFileFetchItOnce(t *testing.T) {
	const size = 8 << 20
	s, network := newLoneDistantScene(t)
	content := randomBytes(size)
	s.write(s.there+"/weights", content)
	mapAndCompare := func() []byte {
		mapping := must(unix.Mmap(int(s.open(s.here+"/weights", os.O_RDONLY).Fd()), 0, size, unix.PROT_READ, unix.MAP_PRIVATE))
		t.Cleanup(func() { unix.Munmap(mapping) })
		if s.copyOf(mapping) != string(content) {
			t.Fatal("a mapping has the wrong bytes")
		}
		return mapping
	}
	first := mapAndCompare()
	s.wantCalls(network, "a second rank", 6, func() {
		mapAndCompare()
		s.copyOf(first)
	})

	content = randomBytes(size)
	must(s.open(s.there+"/weights", os.O_WRONLY|os.O_SYNC).Write(content))
	mapAndCompare()
	s.wantContent(s.here+"/weights", content)
}

func TestAnUnlockCostsNoCallForAMappedFileThatIsClean(t *testing.T) {
	s, network := newLoneDistantScene(t)
	job := s.startJob(`
import fcntl
lock = os.open(sys.argv[1] + "/lock", os.O_RDWR | os.O_CREAT)
tables = []
for i in range(20):
    file = os.open(f"{sys.argv[1]}/{i}", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 4096)
    tables.append(mapped(file, 4096))
for dirty in [], tables[7:8]:
    fcntl.flock(lock, fcntl.LOCK_EX)
    for table in dirty:
        table[0] = b"x"
    step()
    fcntl.flock(lock, fcntl.LOCK_UN)
    step()
`, s.here)
	for _, limit := range []int64{2, 4} {
		job.awaitStep()
		s.wantCalls(network, "an unlock", limit, func() {
			job.goOn()
			job.awaitStep()
		})
		job.goOn()
	}
	if stored := must(os.ReadFile(s.there + "/7")); stored[0] != 'x' {
		t.Error("a store has outlasted its lock")
	}
	s.check(job.Wait())
}

func TestManySmallHolesCostFewSeeksAndHideNoData(t *testing.T) {
	const slots, slotSize = 400, 8192
	s, _ := newDistantScene(t)
	writer := s.open(s.there+"/slots", os.O_WRONLY|os.O_CREATE)
	s.check(writer.Truncate(1 << 30))
	want := make([]byte, slots*slotSize)
	for at := 0; at < len(want); at += slotSize {
		copy(want[at:], randomBytes(slotSize/2))
		must(writer.WriteAt(want[at:at+slotSize/2], int64(at)))
	}
	s.check(writer.Sync())

	file := s.open(s.here+"/slots", os.O_RDONLY)
	var got []byte
	runs := 0
	for start, err := file.Seek(0, unix.SEEK_DATA); err == nil; start, err = file.Seek(int64(len(got)), unix.SEEK_DATA) {
		end := must(file.Seek(start, unix.SEEK_HOLE))
		if end > 4*int64(len(want)) {
			t.Fatalf("the large hole is taken for data up to %d", end)
		}
		got = append(got, make([]byte, end-int64(len(got)))...)
		must(file.ReadAt(got[start:], start))
		runs++
	}
	if runs > 20 || !bytes.Equal(bytes.TrimRight(got, "\x00"), bytes.TrimRight(want, "\x00")) {
		t.Errorf("the file has %d runs of data, which hold %d bytes", runs, len(got))
	}
}

func TestADenseFileIsNotSearchedForHoles(t *testing.T) {
	s, _ := newDistantScene(t)
	s.write(s.there+"/text", randomBytes(100_000))
	file := s.open(s.here+"/text", os.O_RDONLY)
	creates := s.served("create|seek")
	if end, searches := must(file.Seek(0, unix.SEEK_HOLE)), s.served("create|seek")-creates; end != 100_000 || searches > 0 {
		t.Errorf("its first hole is at %d, which took %d searches", end, searches)
	}
}

func TestAppendsElsewhereDoNotCostAReaderItsReadAhead(t *testing.T) {
	const size, piece = 16 << 20, 128 << 10
	s, network := newLoneDistantScene(t)
	content := randomBytes(size)
	s.write(s.there+"/log", content)
	writer := s.open(s.there+"/log", os.O_WRONLY|os.O_APPEND)
	got := make([]byte, size)
	// A busy machine may make the reader so slow that its read-ahead grows old.
	s.awaitCalls(network, "the read", size/piece/2, func() {
		reader := s.open(s.here+"/log", os.O_RDONLY)
		for at := 0; at < size; at += piece {
			must(fmt.Fprintln(writer, at))
			must(io.ReadFull(reader, got[at:at+piece]))
		}
	})
	if !bytes.Equal(got, content) {
		t.Error("the reader has the wrong bytes")
	}
}

// Its files share what write-behind needs, so none of them may ever be written.
func TestAReadOnlyMountStaysSoWhenItIsRemounted(t *testing.T) {
	s, _ := newDistantScene(t)
	s.write(s.there+"/file", []byte("old"))
	dir := mounttest.Start(t, s.binary, s.source(), "-o", "ro").Dir
	s.check(unix.Mount("", dir, "", unix.MS_REMOUNT, ""))
	s.wantError(os.WriteFile(dir+"/file", nil, 0o644), unix.EROFS)
	s.wantError(os.WriteFile(dir+"/new", nil, 0o644), unix.EROFS)
	s.wantError(os.Truncate(dir+"/file", 0), unix.EROFS)
	s.wantContent(dir+"/file", []byte("old"))
}

// A file that is made here has a provisional id for as long as the kernel knows it, and the handle shows that.
func TestAMountForgetsTheFilesThatAreOutOfUse(t *testing.T) {
	const files = 300
	var system unix.Utsname
	var major, minor int
	unix.Uname(&system)
	if fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor); major*100+minor < 618 {
		t.Skip("needs Linux 6.18")
	}
	s, _ := newDistantScene(t)
	dir := mounttest.Start(t, s.binary, s.source(), "--memory", "8MiB").Dir + "/dir"
	s.fill(dir, 1)
	handleOf := func(name string) string {
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir+name, 0)
		s.check(err)
		return string(handle.Bytes())
	}
	open := s.open(dir+"/open", os.O_RDWR|os.O_CREATE)
	idleHandle, openHandle := handleOf("/0"), handleOf("/open")
	s.eventually("the first file is forgotten", func() bool {
		// Each try begins with too many, and leaves that file alone for long enough.
		time.Sleep(1100 * time.Millisecond)
		s.fill(fmt.Sprint(dir, "/", time.Now().UnixNano()), files)
		time.Sleep(1100 * time.Millisecond)
		return handleOf("/0") != idleHandle
	})
	if handleOf("/open") != openHandle {
		t.Error("an open file has been forgotten")
	}
	must(open.WriteString("still open"))
	s.check(open.Close())
	s.wantContent(s.there+"/dir/open", []byte("still open"))
}
