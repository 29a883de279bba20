package mount

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel divides these appends.

func TestLargeAppendsFromTwoMachinesStayWhole(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
for pieces, size in (1, 3 << 20), (301, 4):
    write(there, b"")
    errors = []
    def append(path, letter):
        file = os.open(path, os.O_WRONLY | os.O_APPEND)
        for _ in range(4):
            try: os.writev(file, [letter * size for _ in range(pieces)])
            except OSError as error: errors.append(error)
    threads = [threading.Thread(target=append, args=args) for args in [(here, b"h"), (there, b"t")]]
    for thread in threads: thread.start()
    for thread in threads: thread.join()
    log, record = read(there), pieces * size
    assert not errors and len(log) == 8 * record, (errors, len(log))
    assert all(len(set(log[at:at + record])) == 1 for at in range(0, len(log), record)), "a record is torn"
`)
}

// A write to an offset does not wait for the appends' turn.
func TestALargeAppendThatIsTornFails(t *testing.T) {
	s, network := newLoneDistantScene(t)
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	rival := s.open(s.there+"/log", os.O_WRONLY|os.O_SYNC)
	network.beforeWrite.Store(new(func() {
		network.beforeWrite.Store(new(func() { must(rival.WriteAt([]byte("t"), must(rival.Stat()).Size())) }))
	}))
	_, err := log.Write(bytes.Repeat([]byte("h"), 2*mib))
	s.wantError(errors.Join(err, log.Close()), unix.EIO)
}

// The answer to a part that is sent again has the file's present size.
func TestAnAppendWhoseReplyIsLostIsWholeOrFails(t *testing.T) {
	s, network := newLoneDistantScene(t)
	pieces := slices.Repeat([][]byte{[]byte("h")}, 300)
	for _, between := range []string{"", "t"} {
		name := "/log" + between
		log := s.open(s.here+name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		rival := s.open(s.there+name, os.O_WRONLY|os.O_SYNC)
		network.keepsWrite.Store(true)
		appended := make(chan error, 1)
		go func() {
			_, err := unix.Writev(int(log.Fd()), pieces)
			appended <- errors.Join(err, log.Sync())
		}()
		s.deliver(<-network.keptWrite)
		must(rival.WriteAt([]byte(between), must(rival.Stat()).Size()))
		network.hangUp()
		if err := <-appended; (err == nil) != (between == "") {
			t.Errorf("with %q after its first part, the append gives %v", between, err)
		}
	}
}

func TestAnAppendThatEndsShortDoesNotFailTheNext(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
write(there, b"")
log = os.open(here, os.O_WRONLY | os.O_APPEND)
private_and_anonymous = 0x22
record = libc.mmap(None, ctypes.c_size_t(3 << 20), 1, private_and_anonymous, -1, ctypes.c_long(0))
assert libc.mprotect(ctypes.c_void_p(record + (1 << 20)), ctypes.c_size_t(2 << 20), 0) == 0
assert libc.write(log, ctypes.c_void_p(record), ctypes.c_size_t(3 << 20)) == 1 << 20
write(there, b"there", "ab")
os.write(log, b"here")
os.close(log)
assert read(there)[1 << 20:] == b"therehere"
`)
}
